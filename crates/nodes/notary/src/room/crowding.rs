//! Telling the ledger that granted room is not there, so that the job does not wait for ever.
//!
//! A disk also refuses writes for garbage, surplus copies and scratch, none of which may fail a job. So a notary calls its disk filled
//! only once it has had the chance to delete the first two, and it counts the third as room.

use std::{collections::BTreeMap, time::Instant};

use assay_dataflow::JobId;
use assay_protocol::{Ask, Reply};
use assay_store::Store;
use tokio::sync::broadcast::{Receiver, error::TryRecvError};

use crate::notary::Notary;

/// What this notary has heard of writes that had no room.
pub(super) struct Refusals {
    writes_here: Receiver<(JobId, u64)>,
    saves: Receiver<(JobId, u64)>,
    suspicion: Option<Suspicion>,
}

/// The disk has refused a write. That is proof only if its files all have these `grants`, and those still hold.
pub(super) struct Suspicion {
    bytes: u64,
    grants: BTreeMap<JobId, u64>,
    since: Instant,
    /// The round of garbage collection in which the grants were read.
    round: usize,
}

impl Suspicion {
    fn finding(&self, disk_bytes: u64, folders: &BTreeMap<JobId, u64>) -> Option<Ask> {
        let granted = |(job, &bytes): (_, &u64)| self.grants.get(job).map_or(0, |&it| it.min(bytes));
        let left_bytes = disk_bytes.saturating_sub(folders.iter().map(granted).sum());
        (left_bytes < self.bytes)
            .then(|| Ask::Filled { left_bytes, grants: Ask::digest_of_grants(&self.grants) })
    }
}

impl Refusals {
    pub fn of(store: &Store) -> Self {
        Self { writes_here: store.refused_writes(), saves: store.refused_saves(), suspicion: None }
    }

    /// The suspicion that the next measure will decide, if all that could be deleted since it arose has been.
    pub fn take_ripe(&mut self, store: &Store) -> Option<Suspicion> {
        self.suspicion.take_if(|it| store.collections() >= it.round + 2 && store.has_shed_since(it.since))
    }
}

impl Notary {
    /// Passes on the saves that have failed, and looks into the writes that this disk has refused.
    pub(super) async fn follow_refusals(&self, refusals: &mut Refusals) {
        let [here, saves] = [&mut refusals.writes_here, &mut refusals.saves].map(largest_by_job);
        for (job, bytes) in saves {
            self.asker.ask(&Ask::Unsaved { job, bytes }).await.ok();
        }
        let Some(bytes) = here.into_values().max() else { return };
        if let Some(suspicion) = &mut refusals.suspicion {
            suspicion.bytes = suspicion.bytes.max(bytes);
        } else if let Ok(Reply::Grants(grants)) = self.asker.ask(&Ask::Grants).await {
            let (grants, round) = (grants.into_iter().collect(), self.store.collections());
            refusals.suspicion = Some(Suspicion { bytes, grants, since: Instant::now(), round });
        }
    }

    /// Tells the ledger if the refused write does not fit a disk of this size beside what is granted of the jobs' `folders`.
    pub(super) async fn report_if_filled(
        &self,
        suspicion: Suspicion,
        disk_bytes: u64,
        folders: &BTreeMap<JobId, u64>,
    ) {
        if let Some(filled) = suspicion.finding(disk_bytes, folders) {
            self.asker.ask(&filled).await.ok();
        }
    }
}

/// One that is missed comes again, since the write is retried.
fn largest_by_job(heard: &mut Receiver<(JobId, u64)>) -> BTreeMap<JobId, u64> {
    let mut largest = BTreeMap::new();
    for _ in 0..=heard.len() {
        match heard.try_recv() {
            Ok((job, bytes)) => _ = largest.insert(job, bytes.max(largest.get(&job).copied().unwrap_or(0))),
            Err(TryRecvError::Lagged(_)) => {}
            Err(_) => break,
        }
    }
    largest
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use assay_commitment::{Piece, PieceRef, SecretKey};
    use assay_protocol::{Fate, Finalization, Peer};
    use assay_store::{Error, Kind, LedgerQueries, Needed};
    use futures::future::{BoxFuture, FutureExt, ready};
    use tokio::time::sleep;

    use super::*;

    /// A write of 10 bytes was refused, and job 1 is granted 95.
    fn suspicion(round: usize) -> Suspicion {
        Suspicion { bytes: 10, grants: [(JobId(1), 95)].into(), since: Instant::now(), round }
    }

    #[test]
    fn a_disk_is_filled_only_by_files_that_have_grants() {
        let left = |disk_bytes, job, stored| match suspicion(0)
            .finding(disk_bytes, &[(JobId(job), stored)].into())?
        {
            Ask::Filled { left_bytes, grants } if grants == Ask::digest_of_grants(&suspicion(0).grants) => {
                Some(left_bytes)
            }
            _ => panic!("the ledger would not take that"),
        };
        assert_eq!(left(100, 1, 91), Some(9));
        assert_eq!(left(100, 1, 90), None, "the write fits once the scratch has given way");
        assert_eq!(left(100, 2, 100), None, "that is garbage");
        assert_eq!(left(110, 1, 110), None, "so is what passes the grant");
    }

    struct RunningJob;

    impl LedgerQueries for RunningJob {
        fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>> {
            ready(Ok(vec![(JobId(1), Needed::Everything)])).boxed()
        }
        fn of(&self, _: JobId) -> BoxFuture<'_, Result<Needed, Error>> {
            ready(Ok(Needed::Everything)).boxed()
        }
        fn input(&self, _: JobId) -> BoxFuture<'_, Result<(Needed, Vec<PieceRef>), Error>> {
            ready(Ok((Needed::Everything, Vec::new()))).boxed()
        }
        fn fate(&self, _: JobId) -> BoxFuture<'_, Result<Fate, Error>> {
            ready(Err(Error::Unavailable("nobody says".into()))).boxed()
        }
        fn finalize_again(&self, _: Finalization) -> BoxFuture<'_, Result<(), Error>> {
            ready(Ok(())).boxed()
        }
        fn is_backing_up(&self) -> BoxFuture<'_, Result<bool, Error>> {
            ready(Ok(false)).boxed()
        }
        fn is_contested(&self) -> BoxFuture<'_, bool> {
            ready(false).boxed()
        }
    }

    #[tokio::test]
    async fn a_refusal_is_looked_into_once_garbage_and_surplus_have_had_their_rounds() {
        let (dir, key) = (tempfile::tempdir().unwrap(), SecretKey::from_bytes([0; 32]));
        let store = Arc::new(Store::on_disks(dir.path(), &key, &[Peer::open(key.id(), Vec::new())]).unwrap());
        let (mut refusals, since) = (Refusals::of(&store), Instant::now());
        // No clock is so coarse that the round begins at the same instant.
        sleep(Duration::from_millis(20)).await;
        store.shed_soon();
        let shedding = async {
            while !store.has_shed_since(since) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            () = shedding => {}
            () = store.maintain(&RunningJob) => unreachable!(),
        }
        store.save(JobId(1), Kind::Input, &Piece::from_bytes(vec![0; 10])).await.unwrap();
        let round = store.collections();
        let mut is_ripe = |since| {
            refusals.suspicion = Some(Suspicion { since, ..suspicion(round) });
            refusals.take_ripe(&store).is_some()
        };
        for _ in 0..2 {
            assert!(!is_ripe(since), "no whole round of collection has passed");
            store.collect(&RunningJob).await.unwrap();
        }
        assert!(is_ripe(since));
        assert!(!is_ripe(Instant::now()), "no surplus has been shed since");
    }
}
