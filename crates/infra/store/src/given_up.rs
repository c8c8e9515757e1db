//! The jobs for which a write has lately failed, or been given up.
//!
//! Such a write may go on in a disk's thread or at the bucket, and land after its job's garbage has been collected. Nobody hears
//! of that, so collection keeps looking at the job for a while.

use std::{collections::BTreeMap, sync::Mutex};

use assay_dataflow::JobId;
use tokio::time::Instant;

use crate::params::LANDS_WITHIN;

#[derive(Default)]
pub(crate) struct GivenUp(Mutex<BTreeMap<JobId, Instant>>);

/// A write that counts as given up if it is dropped unfinished.
pub(crate) struct Write<'a>(&'a GivenUp, Option<JobId>);

impl GivenUp {
    pub fn begin(&self, job: JobId) -> Write<'_> {
        Write(self, Some(job))
    }

    /// The jobs whose writes may still land. The others are forgotten.
    pub fn jobs(&self) -> Vec<JobId> {
        let mut jobs = self.0.lock().unwrap();
        jobs.retain(|_, at| at.elapsed() < LANDS_WITHIN);
        jobs.keys().copied().collect()
    }
}

impl Write<'_> {
    pub fn finish(mut self) {
        self.1 = None;
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        self.0.0.lock().unwrap().extend(self.1.map(|job| (job, Instant::now())));
    }
}
