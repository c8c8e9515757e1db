//! What notaries report to be wrong with them or with the store, for operators and submitters to see.
//!
//! None of it is in the ledger, because all of it can be temporary: even a lost file may come back from a backup. A
//! notary repeats each alert while it is true, and the alert expires when the notary stops.

use std::{collections::BTreeMap, sync::Mutex, time::Instant};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_ledger::{Job, Ledger};
use assay_protocol::Trouble;

use crate::params::ALERT_LIFETIME;

/// The latest alerts, each with the time at which it came.
#[derive(Default)]
pub(crate) struct NotaryAlerts {
    lost: Mutex<BTreeMap<JobId, Instant>>,
    lost_while_running: Mutex<BTreeMap<JobId, Instant>>,
    lost_input: Mutex<BTreeMap<JobId, Instant>>,
    not_ready: Mutex<BTreeMap<NodeId, (Option<String>, Instant)>>,
    forgotten: Mutex<BTreeMap<JobId, Instant>>,
    unreached: Mutex<BTreeMap<NodeId, Instant>>,
    /// By the notary that has told, and the one that it misses.
    missed: Mutex<BTreeMap<(NodeId, NodeId), Instant>>,
}

impl NotaryAlerts {
    pub fn note(&self, trouble: Trouble) {
        let now = Instant::now();
        match trouble {
            Trouble::Lost(jobs) => self.lost.lock().unwrap().extend(jobs.into_iter().map(|job| (job, now))),
            Trouble::LostWhileRunning(jobs) => {
                self.lost_while_running.lock().unwrap().extend(jobs.into_iter().map(|job| (job, now)))
            }
            Trouble::LostInput(jobs) => {
                self.lost_input.lock().unwrap().extend(jobs.into_iter().map(|job| (job, now)))
            }
            Trouble::NotReady { notary, why } => {
                _ = self.not_ready.lock().unwrap().insert(notary, (why, now))
            }
            Trouble::Unreached(notary) => _ = self.unreached.lock().unwrap().insert(notary, now),
            Trouble::Forgotten(jobs) => {
                self.forgotten.lock().unwrap().extend(jobs.into_iter().map(|job| (job, now)))
            }
        }
    }

    /// A job is finalized only with all its files, so an alert from the time when it was running says nothing of its result.
    pub fn has_lost_data(&self, job: JobId, is_finalized: bool) -> bool {
        is_in(&self.lost, job) || !is_finalized && is_in(&self.lost_while_running, job)
    }

    /// Whether a part is lost of the input that was uploaded for this job, or of one that it includes.
    pub fn has_lost_input(&self, ledger: &Ledger, job: JobId) -> bool {
        let is_lost = |&id: &JobId| is_in(&self.lost_input, id);
        ledger.closed_input(job).is_some_and(|input| input.includes.iter().chain([&job]).any(is_lost))
    }

    /// Whether a part is lost of the dataset as which the job's input is kept.
    pub fn has_lost_dataset(&self, ledger: &Ledger, job: &Job) -> bool {
        let kept = job.dataset.and_then(|name| ledger.kept_input(name).ok());
        kept.is_some_and(|kept| self.has_lost_input(ledger, kept.job))
    }

    /// Some of the jobs of which notaries have files, and this ledger knows nothing.
    pub fn forgotten_jobs(&self, ledger: &Ledger) -> Vec<JobId> {
        let mut jobs = self.forgotten.lock().unwrap();
        jobs.retain(|&job, told| told.elapsed() < ALERT_LIFETIME && ledger.is_unknown(job));
        jobs.keys().copied().collect()
    }

    pub fn unreached(&self) -> Vec<NodeId> {
        let mut notaries = self.unreached.lock().unwrap();
        notaries.retain(|_, told| told.elapsed() < ALERT_LIFETIME);
        notaries.keys().copied().collect()
    }

    /// Records that `notary` misses `other`, and returns whether that has lately said the same of it.
    pub fn note_missed(&self, notary: NodeId, other: NodeId) -> bool {
        let mut missed = self.missed.lock().unwrap();
        missed.insert((notary, other), Instant::now());
        missed.get(&(other, notary)).is_some_and(|told| told.elapsed() < ALERT_LIFETIME)
    }

    pub fn why_not_ready(&self, notary: NodeId) -> Option<String> {
        self.not_ready
            .lock()
            .unwrap()
            .get(&notary)
            .filter(|(_, told)| told.elapsed() < ALERT_LIFETIME)?
            .0
            .clone()
    }
}

fn is_in(alerts: &Mutex<BTreeMap<JobId, Instant>>, job: JobId) -> bool {
    alerts.lock().unwrap().get(&job).is_some_and(|told| told.elapsed() < ALERT_LIFETIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_job_lost_while_it_ran_is_no_loss_once_it_is_finalized() {
        let alerts = NotaryAlerts::default();
        alerts.note(Trouble::LostWhileRunning(vec![JobId(1)]));
        alerts.note(Trouble::Lost(vec![JobId(2)]));
        let asked = [(1, false), (1, true), (2, true)];
        assert_eq!(
            asked.map(|(job, is_finalized)| alerts.has_lost_data(JobId(job), is_finalized)),
            [true, false, true]
        );
    }
}
