//! When it may be believed that nobody has an object.
//!
//! Notaries are not all asked at one instant. So an object that moves can be missed twice: at its new place before it arrives, and at
//! its old place after it has left. A search that has found nothing is therefore repeated, and counts only if nothing moved meanwhile.

use std::sync::atomic::Ordering::Relaxed;

use assay_dataflow::JobId;
use futures::future::try_join_all;

use crate::{Error, Kind, Store, surplus::SHED_KINDS};

impl Store {
    /// Whether an object of this kind can be somewhere else than it was a moment ago.
    pub(crate) fn can_move(&self, kind: Kind) -> bool {
        let has_elsewhere = !self.peers.is_empty() || self.takers.is_ours_unfinished.load(Relaxed);
        !self.volume.is_on_disk() || has_elsewhere && SHED_KINDS.contains(&kind)
    }

    /// Runs a `search` for objects of these jobs. It fails if the search may have missed one that was on the move.
    pub(crate) async fn while_nothing_moves<T>(
        &self,
        jobs: &[JobId],
        search: impl Future<Output = T>,
    ) -> Result<T, Error> {
        if !self.volume.is_on_disk() {
            // Another notary may be about to put it into the bucket, or may have just finished.
            self.check_all_is_taken_in().await?;
            return Ok(search.await);
        }
        let before = self.departures_everywhere(jobs).await?;
        let found = search.await;
        if before.contains(&None) || before != self.departures_everywhere(jobs).await? {
            return Err(Error::Unavailable("copies are moving between notaries".into()));
        }
        Ok(found)
    }

    async fn departures_everywhere(&self, jobs: &[JobId]) -> Result<Vec<Option<u64>>, Error> {
        let mut digests = try_join_all(self.peers.iter().map(|peer| peer.departures(jobs))).await?;
        digests.push(self.own_departures(jobs)?);
        Ok(digests)
    }

    /// It fails while a folder that this notary could not copy whole may have what is sought.
    pub(crate) fn own_departures(&self, jobs: &[JobId]) -> Result<Option<u64>, Error> {
        if self.takers.is_ours_unfinished.load(Relaxed) {
            let why = "a notary could not read all of a store in its folder `incoming`: mend that or move it away, and restart it";
            return Err(Error::Unavailable(why.into()));
        }
        Ok(self.volume.departures.digest(jobs))
    }
}
