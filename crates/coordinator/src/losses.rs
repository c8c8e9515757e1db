//! The jobs that notaries say have lost data.
//!
//! This is not in the ledger, because it can be undone: an operator may restore a backup. The notaries repeat it while it
//! is true, and it lapses when they stop.

use std::{
    collections::BTreeMap,
    sync::Mutex,
    time::{Duration, Instant},
};

use assay_dataflow::JobId;
use assay_protocol::LOSSES_TOLD_EVERY;

/// Long enough that a few missed reports do not hide a loss.
const LAPSE: Duration = LOSSES_TOLD_EVERY.saturating_mul(5);

/// When each job was last reported.
#[derive(Default)]
pub(crate) struct Losses(Mutex<BTreeMap<JobId, Instant>>);

impl Losses {
    pub fn note(&self, jobs: Vec<JobId>) {
        self.0.lock().unwrap().extend(jobs.into_iter().map(|job| (job, Instant::now())));
    }

    pub fn contains(&self, job: JobId) -> bool {
        self.0.lock().unwrap().get(&job).is_some_and(|reported| reported.elapsed() < LAPSE)
    }
}
