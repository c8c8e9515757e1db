//! Blaming workers for delays, and lifting the blame for those that were not theirs.
//!
//! Work goes to the accounts that are not on probation. If an outage left most on it, the few others would get everything.

use std::time::Duration;

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::AttemptId;

use crate::{
    params::{BLAMED_IN_OUTAGE_MIN, few_of},
    policy::retry,
    state::{AttemptState, Blame, Excuse, RunnerState, State},
};

pub(super) fn tick(state: &mut State) {
    if is_outage(state) {
        excuse_outage(state);
    } else {
        state.fleet.lift_blames(state.now, |_| false);
    }
}

/// Whether a notary is silent, or none takes work, or more accounts have lately been blamed than could be at fault. Servers
/// that are overloaded may show no other sign than the last.
fn is_outage(state: &mut State) -> bool {
    let blamed = state.fleet.count_blamed_since(state.now.saturating_sub(retry::outage_window()));
    let notaries = || state.fleet.notaries();
    notaries().any(|notary| notary.suspect_since.is_some())
        || !notaries().any(RunnerState::takes_work)
        || blamed >= BLAMED_IN_OUTAGE_MIN && 2 * blamed > state.fleet.eligible_accounts().len()
}

/// The servers are at fault now, and may have been for a while.
pub(crate) fn excuse_outage(state: &mut State) {
    let now = state.now;
    state.fleet.lift_blames(now, |blame| is_recent(blame, now));
}

/// Enough accounts have said that the notaries are unavailable, so the first to say so were right too.
pub(crate) fn excuse_outage_claims(state: &mut State) {
    let now = state.now;
    state.fleet.lift_blames(now, |blame| blame.excuse == Excuse::OutageClaim && is_recent(blame, now));
}

fn is_recent(blame: &Blame, now: Duration) -> bool {
    now <= blame.at + retry::outage_window()
}

/// An output's holders have been found too slow, so those who waited for it were not.
pub(super) fn excuse_readers(state: &mut State, job: &Job, output: TaskId) {
    let has_waited = |blame: &Blame| matches!(&blame.excuse, Excuse::Lacked(of, lacked) if *of == job.id && lacked.contains(&output));
    state.fleet.lift_blames(state.now, has_waited);
}

/// Blames the worker of an attempt that has run late, unless it waits for a holder that is known to be at fault.
pub(super) fn blame_lateness(state: &mut State, job: &Job, id: AttemptId, delay: Duration) {
    let attempt = &state.attempts[&id];
    let (runner, lacked) = (attempt.runner, few_lacked(job, attempt));
    let excuse = if attempt.reads_from_workers
        && attempt.task.stage == job.pipeline.input_stage()
        && attempt.kind.runs_kernel()
    {
        Excuse::SharedInput
    } else if lacked.iter().any(|&output| state.task(job.id, output).wants_copy) {
        return;
    } else if lacked.is_empty() {
        Excuse::None
    } else {
        Excuse::Lacked(job.id, lacked)
    };
    state.fleet.blame(runner, state.now, delay, excuse);
}

/// The outputs that an attempt lacks, if they are few. A staller that says it lacks many would be excused by any slow holder.
fn few_lacked(job: &Job, attempt: &AttemptState) -> Vec<TaskId> {
    let Some(reading) = &attempt.reading else { return Vec::new() };
    let few = few_of(job.pipeline.producers(attempt.task).count() as u32) as usize;
    let lacked: Vec<_> =
        reading.lacking().map(|index| TaskId::new(reading.stage, index)).take(few + 1).collect();
    if lacked.len() <= few { lacked } else { Vec::new() }
}
