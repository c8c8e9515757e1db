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
        if self.store.format() < 7 {
            return;
        }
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
        let granted = |(job, &bytes): (_, &u64)| suspicion.grants.get(job).map_or(0, |&it| it.min(bytes));
        let left_bytes = disk_bytes.saturating_sub(folders.iter().map(granted).sum());
        if left_bytes < suspicion.bytes {
            let grants = Ask::digest_of_grants(&suspicion.grants);
            self.asker.ask(&Ask::Filled { left_bytes, grants }).await.ok();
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
