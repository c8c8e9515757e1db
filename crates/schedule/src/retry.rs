//! What follows when a runner gives up an attempt.
//!
//! An outage is a wait of any length: a transient failure is retried for ever, with a bounded back-off, and counts
//! against neither the task nor the job. Only a notary's failure that waiting cannot mend counts towards failing a job.

use std::time::Duration;

use assay_commit::NodeId;
use assay_dataflow::{Cover, JobId, TaskId};
use assay_ledger::{Command, Job, Ledger, UnixTime};
use assay_protocol::{AttemptError, AttemptId, Duty, FailureKind};
use serde::{Deserialize, Serialize};

use crate::{Attempt, Proposal, Scheduler, fleet::Pool, patience::credible_bytes};

/// Even a failure that looks permanent is retried for about ten minutes, in case it was taken for the wrong kind.
pub(crate) const NOTARY_FAILURES_MAX: u8 = 26;
const RETRY_DELAY_MIN: Duration = Duration::from_millis(250);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(30);

/// The transient failure that a job is waiting out. It is forgotten as soon as any of the job's attempts succeeds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// The latest failure. A notary's is never displaced by a worker's, which is only a claim.
    pub error: AttemptError,
    /// Whether a notary reported it.
    pub is_from_notary: bool,
    /// When this leader heard of the first failure.
    pub since: UnixTime,
    /// When it heard of the latest.
    pub latest: UnixTime,
}

impl Scheduler {
    /// Fails a job sooner, so that a short test shows whether the failures of an outage are counted.
    pub fn set_failures_max(&mut self, failures: u8) {
        self.failures_max = failures;
    }

    pub(crate) fn on_gave_up(&mut self, ledger: &Ledger, runner: NodeId, id: AttemptId, error: AttemptError) {
        let Some(&Attempt { job, task, duty, pool, .. }) = self.open_attempt(runner, id) else { return };
        let is_notary = pool == Pool::Notary;
        // A worker's own trouble is mended by choosing another. So is a false claim of an outage, only more slowly.
        let must_wait = is_notary || error.kind == FailureKind::Unavailable && duty != Duty::Audit;
        if !is_notary {
            self.fleet.update(runner, |runner| runner.is_doubtful = true);
        }
        if !must_wait {
            return self.on_breakdown(ledger, id);
        }
        self.end(id);
        self.retry_later(job, task, runner);
        let Some(job) = ledger.running_job(job) else { return };
        let failures_max = self.failures_max;
        let slot = self.board(job.id).slot_mut(task);
        if !error.kind.is_transient() || is_suspiciously_large(job, task, duty, error.kind) {
            slot.notary_failures = slot.notary_failures.saturating_add(1);
        }
        if error.kind.is_transient() {
            self.note_outage(job.id, error, is_notary);
        } else if slot.notary_failures >= failures_max && !may_be_cured(job, task) {
            let stage = &job.pipeline.stage(task.stage).name;
            let reason =
                format!("the notaries cannot finish task {} of stage \"{stage}\": {error}", task.index);
            self.propose_once(Proposal::Fail(job.id), Command::Fail { job: job.id, reason, at: self.date() });
        }
    }

    /// Backs off, and prefers another runner for the next attempt.
    fn retry_later(&mut self, job: JobId, task: TaskId, runner: NodeId) {
        let now = self.now;
        let party = self.fleet.get(runner).map(|runner| (runner.party(), runner.account.is_none()));
        let slot = self.board(job).slot_mut(task);
        slot.retry_at = now + (RETRY_DELAY_MIN * (1 << slot.retries.min(10))).min(RETRY_DELAY_MAX);
        slot.retries = slot.retries.saturating_add(1);
        match party {
            // Notaries are few, so all would soon be on the list, and the same one would be chosen each time.
            Some((notary, true)) => slot.avoid = vec![notary],
            Some((worker, false)) if !slot.avoid.contains(&worker) => slot.avoid.push(worker),
            _ => {}
        }
    }

    fn note_outage(&mut self, job: JobId, error: AttemptError, is_from_notary: bool) {
        let (latest, outage) = (self.date(), &mut self.board(job).outage);
        if is_from_notary || outage.as_ref().is_none_or(|outage| !outage.is_from_notary) {
            let since = outage.as_ref().map_or(latest, |outage| outage.since);
            *outage = Some(Outage { error, is_from_notary, since, latest });
        }
    }

    /// Whether the notaries are gone, or have lately said that they cannot work. A late worker is then not at fault.
    pub(crate) fn are_notaries_out(&self, job: JobId) -> bool {
        let is_fresh = |outage: &Outage| self.date() <= outage.latest + 2 * RETRY_DELAY_MAX.as_secs();
        let outage = self.boards[&job].outage.as_ref().filter(|outage| outage.is_from_notary);
        outage.is_some_and(|outage| outage.error.kind == FailureKind::Unavailable && is_fresh(outage))
            || self.fleet.ranked(Pool::Notary).next().is_none()
    }
}

/// Whether a notary may have run out of room because the output that it read is a lie, and far too large.
fn is_suspiciously_large(job: &Job, task: TaskId, duty: Duty, kind: FailureKind) -> bool {
    matches!(kind, FailureKind::DiskFull | FailureKind::OutOfMemory)
        && !duty.runs_kernel()
        && job.task(task).output.as_ref().is_some_and(|output| output.bytes > credible_bytes(job, task.stage))
}

/// Whether the task reads an output that has yet to meet its own cover, and so may be a lie that will be replaced.
fn may_be_cured(job: &Job, task: TaskId) -> bool {
    !job.inputs_proven(task) && job.pipeline.stage(task.stage - 1).cover != Cover::NextSeal
}
