//! Giving up the copies of a result that have moved: to notaries that were added, or back from a stand-in to its owner.
//!
//! A notary gives a copy up only once each of the object's owners has read its own back. An owner gives up nothing, so two
//! notaries that have the same settings cannot rely on each other's copy. Of two that do not, the one with the older waits.

use std::collections::BTreeSet;

use assay_commitment::Hash;
use assay_dataflow::JobId;
use futures::{FutureExt, StreamExt, future::join_all, stream};
use tokio::time::sleep;

use crate::{
    Error, Key, Kind, LedgerQueries, Store,
    checklist::{Chore, Size},
    holdings::{HoldingsQuery, ListScope},
    params::{SHED_EVERY, SHED_RETRY_AFTER},
};

const CONFIRMATIONS_AT_ONCE: usize = 4;

impl Store {
    pub(crate) async fn keep_shedding(&self, ledger: &dyn LedgerQueries) {
        loop {
            sleep(SHED_RETRY_AFTER).await;
            // A full disk may get the rest of its share only by this.
            let is_full = self.repair_state.lock().unwrap().is_full;
            if (is_full || self.health().is_complete()) && self.shed(ledger).await == Ok(true) {
                sleep(SHED_EVERY).await;
            }
        }
    }

    /// Deletes this notary's copies of results that are not its share, and that all their owners have. Returns whether none
    /// is left. A draining notary keeps everything. One job's trouble, such as no room to rewrite its pack, holds up no other.
    pub async fn shed(&self, ledger: &dyn LedgerQueries) -> Result<bool, Error> {
        let (mut is_done, placement) = (Ok(true), self.placement_digest());
        if self.peers.len() >= self.copies(Kind::Result) && !self.draining.contains(&self.me) {
            for (job, needed) in ledger.jobs().await? {
                if needed.listing().is_some() {
                    let shed = self.shed_job(job, placement, ledger).await;
                    is_done = is_done.and_then(|so_far| Ok(so_far & shed?));
                }
            }
        }
        is_done
    }

    async fn shed_job(&self, job: JobId, placement: Hash, ledger: &dyn LedgerQueries) -> Result<bool, Error> {
        let check = self.volume.checklist.begin(job, Chore::Shed, placement).await;
        if check.done().is_some() {
            return Ok(true);
        }
        let mut surplus = self.volume.good_copies(job, Kind::Result).await?;
        surplus.retain(|&key, _| !self.owns(key));
        if surplus.is_empty() {
            if placement == self.placement_digest() {
                check.finish(Size::default());
            }
            return Ok(true);
        }
        let count = surplus.len();
        let confirm =
            |(key, bytes)| self.is_with_owners(key, bytes).map(move |has_moved| has_moved.then_some(key));
        let confirmed: Vec<_> =
            stream::iter(surplus).map(confirm).buffer_unordered(CONFIRMATIONS_AT_ONCE).collect().await;
        let moved: BTreeSet<Key> = confirmed.into_iter().flatten().collect();

        // The empty question is for the revision that comes with its answer.
        let query = HoldingsQuery { jobs: Vec::new(), scope: ListScope::Results };
        for answer in join_all(self.peers.iter().map(|peer| peer.holdings(&query, &[]))).await {
            answer?;
        }
        // In this order: a backup that begins later saves the owners' copies.
        if moved.is_empty() || self.peers.iter().any(|peer| peer.is_ahead()) || ledger.is_backing_up().await?
        {
            return Ok(false);
        }
        tracing::info!(%job, objects = moved.len(), "deleting copies that have moved to other notaries");
        self.volume.prune_kind(job, Kind::Result, |key| !moved.contains(&key)).await?;
        Ok(moved.len() == count)
    }

    async fn is_with_owners(&self, key: Key, bytes: u64) -> bool {
        let mut owners = self.writable(key.name);
        owners.truncate(self.copies(key.kind));
        for owner in owners {
            if owner.peer().is_none() || owner.confirm(key, bytes).await.is_err() {
                return false;
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use assay_commitment::{PieceRef, SecretKey};
    use assay_protocol::{Fate, Finalization, Peer};
    use futures::future::{BoxFuture, pending};

    use super::*;
    use crate::Needed;

    /// Notes that a round has begun, and answers nothing.
    #[derive(Default)]
    struct SilentLedger(AtomicBool);

    impl LedgerQueries for SilentLedger {
        fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>> {
            self.0.store(true, Relaxed);
            pending().boxed()
        }
        fn of(&self, _: JobId) -> BoxFuture<'_, Result<Needed, Error>> {
            pending().boxed()
        }
        fn input(&self, _: JobId) -> BoxFuture<'_, Result<(Needed, Vec<PieceRef>), Error>> {
            pending().boxed()
        }
        fn is_backing_up(&self) -> BoxFuture<'_, Result<bool, Error>> {
            pending().boxed()
        }
        fn fate(&self, _: JobId) -> BoxFuture<'_, Result<Fate, Error>> {
            pending().boxed()
        }
        fn finalize_again(&self, _: Finalization) -> BoxFuture<'_, Result<(), Error>> {
            pending().boxed()
        }
        fn is_contested(&self) -> BoxFuture<'_, bool> {
            pending().boxed()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_notary_that_lacks_copies_gives_up_its_surplus_only_if_it_is_full() {
        let keys: Vec<_> = (0..4).map(|seed| SecretKey::from_bytes([seed; 32])).collect();
        let peers: Vec<_> = keys.iter().map(|key| Peer::open(key.id(), Vec::new())).collect();
        for is_full in [false, true] {
            let (dir, ledger) = (tempfile::tempdir().unwrap(), SilentLedger::default());
            let store = Store::on_disks(dir.path(), &keys[0], &peers).unwrap();
            store.repair_state.lock().unwrap().is_full = is_full;
            tokio::time::timeout(2 * SHED_RETRY_AFTER, store.keep_shedding(&ledger)).await.unwrap_err();
            assert_eq!(ledger.0.load(Relaxed), is_full);
        }
    }
}
