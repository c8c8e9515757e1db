//! What it means when a runner gives up an attempt.
//!
//! An outage is a wait of any length: a transient failure is retried for ever, with a bounded back-off, and counts
//! against neither the task nor the job. Only a notary's failure that waiting cannot mend counts towards failing a job.

use std::time::Duration;

use assay_dataflow::{JobId, TaskId};
use assay_ledger::Job;
use assay_liveness::LEASE;
use assay_protocol::{AttemptKind, FailureKind};

use super::estimate;
use crate::{
    Outage,
    params::{
        HARMLESS_BYTES, HOSTILE_ONE_IN, MINOR_DISK_ONE_IN, RETRY_DELAY_MAX, RETRY_DELAY_MIN,
        SPECULATION_MARGIN,
    },
    state::{AttemptState, JobState, ReadProgress, RunnerState, SlotPool, State},
};

/// Whether the task should wait and be tried again, with nothing counted against it.
///
/// If the trouble is one worker's own, the task should go to another at once. A worker that falsely claims an outage
/// gains only the back-off, since the retry avoids it too.
pub(crate) fn is_waited_out(state: &State, attempt: &AttemptState, kind: FailureKind) -> bool {
    let is_disk_crowded = || {
        let worker = state.fleet.get(attempt.runner);
        worker.is_some_and(|it| it.free_disk_bytes() + attempt.cost.disk < it.disk_bytes / 2)
    };
    match kind {
        _ if attempt.pool == SlotPool::Notary => true,
        _ if attempt.kind == AttemptKind::Audit => false,
        FailureKind::Unavailable => true,
        // Room will come, or be made (`eviction`). A task that does not fit on a disk that is mostly empty counts, and ends up on a notary.
        FailureKind::DiskFull => is_disk_crowded(),
        _ => false,
    }
}

/// Whether an attempt replaces an output that had served for longer than an attempt is waited for, and was not slow. Then its PC
/// has only left, as all do in a long job, and the task's earlier failures are forgotten.
pub(crate) fn follows_churn(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let soft = state.task(job.id, attempt.task);
    let served = soft.absence.left_at().unwrap_or(state.now).saturating_sub(soft.held_since);
    let due_s = (1.0 + SPECULATION_MARGIN) * estimate::quickest_attempt_s(state, job, attempt.task.stage);
    matches!(attempt.kind, AttemptKind::Restore | AttemptKind::Copy)
        && soft.slow_for.is_zero()
        && served > estimate::duration(due_s) + LEASE
}

/// Whether a reducer still waits for an output that nobody holds. If it comes to nothing meanwhile, a notary would have done no better.
pub(crate) fn awaits_mappers(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let lacks_unheld = |reading: &ReadProgress| {
        reading.lacking().any(|index| !state.task(job.id, TaskId::new(reading.stage, index)).available)
    };
    attempt.pool == SlotPool::Wide && (job.is_open() || attempt.reading.as_ref().is_some_and(lacks_unheld))
}

/// The exponential back-off before the next try.
pub(crate) fn delay(retries: u8) -> Duration {
    (RETRY_DELAY_MIN * (1 << retries.min(10))).min(RETRY_DELAY_MAX)
}

/// A notary has arrived, which may end an outage. The tasks that were waiting it out are tried at once.
pub(crate) fn forget_back_offs(state: &mut State) {
    state.jobs.values_mut().filter(|job| job.outage.is_some()).for_each(JobState::forget_back_offs);
}

/// Whether a notary may have run out of room because the output that it read is a lie, and far too large.
pub(crate) fn may_be_padded(state: &State, job: &Job, task: TaskId, kind: AttemptKind) -> bool {
    let credible = HARMLESS_BYTES.max(estimate::credible_bytes(state, job, task));
    !kind.runs_kernel() && job.task(task).output.as_ref().is_some_and(|output| output.bytes > credible)
}

/// Whether a notary has failed because the true output of a user's task is too large for its disk, and not because that is
/// full, or because a user's module is too large to compile. A built-in program's output is bounded by its input, which the
/// operator has made room for.
pub(crate) fn is_too_large(job: &Job, task: TaskId, notary: &RunnerState, failure: FailureKind) -> bool {
    // A notary has the output as it came, and the copy that it stores. It can do without one for the next stage.
    let copies = 1 + u64::from(job.pipeline.must_store(task.stage));
    let cannot_take_in = job.is_confirmed(task)
        && job.task(task).output.as_ref().is_some_and(|output| output.bytes > notary.disk_bytes / copies);
    job.pipeline.stage(task.stage).budget.is_some()
        && !reads_unproven_input(job, task)
        && (matches!(failure, FailureKind::OutputTooLarge | FailureKind::ModuleTooLarge)
            || failure == FailureKind::DiskFull && cannot_take_in)
}

/// Whether a notary has failed to run a user's task because its scratch files would not fit even on an empty disk.
pub(crate) fn is_scratch_too_large(state: &State, attempt: &AttemptState, failure: FailureKind) -> bool {
    let bytes = state.stage(attempt.job, attempt.task.stage).declared_scratch_bytes;
    failure == FailureKind::DiskFull
        && attempt.kind.runs_kernel()
        && state.fleet.get(attempt.runner).is_some_and(|it| it.is_notary() && bytes > it.disk_bytes)
}

/// The size of a confirmed output that is to be stored, and has no grant yet. A notary that has no room even to fetch it
/// cannot ask for one.
pub(crate) fn ungranted_bytes(job: &Job, task: TaskId, kind: AttemptKind) -> Option<u64> {
    let bytes = job.task(task).output.as_ref()?.bytes;
    let is_true = job.is_confirmed(task) && !reads_unproven_input(job, task);
    (kind == AttemptKind::Persist && is_true && bytes > job.granted_bytes(task)).then_some(bytes)
}

/// Whether other jobs have so much of an attempt's disk that its want of room says nothing of its own size.
pub(crate) fn are_others_in_the_way(state: &State, attempt: &AttemptState) -> bool {
    state.fleet.get(attempt.runner).is_some_and(|runner| {
        runner.bytes_of(|job| job != attempt.job) > runner.disk_bytes / MINOR_DISK_ONE_IN
    })
}

/// Whether the task has been too large for every notary of the grid.
pub(crate) fn fits_no_notary(state: &State, job: &Job, task: TaskId) -> bool {
    let mut notaries = state.fleet.ranked(job.id, SlotPool::Notary);
    let refusals = state.jobs[&job.id].too_large_for.iter().filter(|&&(of, _)| of == task).count();
    refusals >= state.notaries_listed.max(1)
        && notaries.all(|it| state.jobs[&job.id].too_large_for.contains(&(task, it.id())))
}

/// Whether the task reads an output that has yet to be proven, and so may be a lie that will be replaced.
pub(crate) fn reads_unproven_input(job: &Job, task: TaskId) -> bool {
    match job.pipeline.joint_sealer(task) {
        Some(sealer) => !job.task(sealer).adjudicated,
        None => !job.inputs_proven(task) && !job.pipeline.is_sealed_against_input(task.stage),
    }
}

/// For how long a sign of an outage counts, and how far back it excuses delays. All who meet an outage try again within that time.
pub(crate) fn outage_window() -> Duration {
    2 * RETRY_DELAY_MAX
}

/// Whether the notaries are gone, or have lately said that they cannot work. A late worker is then not at fault.
pub(crate) fn are_notaries_out(state: &State, job: JobId) -> bool {
    let is_fresh = |outage: &Outage| state.date().abs_diff(outage.latest) <= outage_window().as_secs();
    let outage = state.jobs[&job].outage.as_ref().filter(|outage| outage.is_from_notary);
    outage.is_some_and(|outage| outage.error.kind == FailureKind::Unavailable && is_fresh(outage))
        && !does_retry_await_holders(state, job)
        || state.fleet.ranked(job, SlotPool::Notary).len() == 0
}

/// Whether the attempt that a notary last gave up is being made again, and now waits for workers. If those withhold, no
/// notary finishes anything, and so nothing else would show that the outage is over.
fn does_retry_await_holders(state: &State, job: JobId) -> bool {
    let mut attempts = state.jobs[&job].outage_task.into_iter().flat_map(|task| state.attempts_at(job, task));
    attempts.any(|it| {
        it.pool == SlotPool::Notary && it.reading.as_ref().is_some_and(ReadProgress::awaits_holders)
    })
}

/// Whether a worker that cannot get an answer from the notaries is to be believed, and not put on probation. Overloaded
/// notaries may not know that they are, so it is enough that more accounts have lately said so than could be lying.
pub(crate) fn is_outage_believed(state: &State, job: JobId) -> bool {
    let claims = state.jobs[&job].outage_claims.values();
    let recent = claims.filter(|&&at| state.now <= at + outage_window()).count();
    are_notaries_out(state, job)
        || recent > (state.fleet.eligible_accounts().len() / HOSTILE_ONE_IN as usize).max(1)
}
