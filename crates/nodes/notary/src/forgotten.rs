//! The jobs of which the store has files and the ledger knows nothing, as after a restore.
//!
//! Nothing deletes those by itself, since the operator may still choose a ledger that has them. They are shown in the status.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use assay_dataflow::JobId;
use assay_protocol::Trouble;
use tokio::time::Instant;

/// Each round of garbage collection asks about such a job again, unless its folder has gone.
const LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct ForgottenJobs(Mutex<BTreeMap<JobId, Instant>>);

impl ForgottenJobs {
    pub fn note(&self, job: JobId, is_forgotten: bool) {
        let mut jobs = self.0.lock().unwrap();
        _ = if is_forgotten { jobs.insert(job, Instant::now()) } else { jobs.remove(&job) };
    }

    pub fn jobs(&self) -> Vec<JobId> {
        self.0.lock().unwrap().keys().copied().collect()
    }

    /// The first few. The others take their places as those are deleted.
    pub fn report(&self) -> Option<Trouble> {
        let mut jobs = self.0.lock().unwrap();
        jobs.retain(|_, noted| noted.elapsed() < LIFETIME);
        (!jobs.is_empty()).then(|| Trouble::Forgotten(jobs.keys().copied().take(Trouble::JOBS_MAX).collect()))
    }
}
