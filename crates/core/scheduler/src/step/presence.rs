//! A runner that may be gone, and one that is.
//!
//! An overloaded runner misses heartbeats too. If that cost it its work, the work would be done again elsewhere and add
//! to the overload. So suspicion only stops new work. Its attempts end when its connection is closed,
//! or when its lease ends, and its outputs are waited for a little longer. Meanwhile the rule for slowness applies (`policy::redo`), so it gains nothing by silence that it could
//! not by stalling. No runner's silence changes how long another is waited for.

use std::time::Duration;

use assay_commitment::NodeId;
use assay_ledger::Ledger;
use assay_liveness::LEASE;
use assay_protocol::{AttemptId, ToRunner};

use super::{attempts, prefetch};
use crate::{
    policy::redo::outputs,
    state::{RunnerState, State},
};

pub(crate) fn suspect(state: &mut State, id: NodeId) {
    let now = state.now;
    state.fleet.update(id, |runner| _ = runner.suspect_since.get_or_insert(now));
}

pub(crate) fn clear_suspicion(state: &mut State, id: NodeId) {
    match state.fleet.get(id) {
        Some(_) => state.fleet.update(id, |runner| runner.suspect_since = None),
        // Its lease has ended here, and not yet at its gateway, which may have been frozen.
        None => state.send(vec![id], ToRunner::TakeInventory),
    }
}

/// A gateway closes a session whose lease has ended. This is for runners whose gateway has itself been lost.
pub(crate) fn has_lease_ended(runner: &RunnerState, now: Duration) -> bool {
    runner.suspect_since.is_some_and(|since| now >= since + LEASE)
}

/// Forgets a runner, with all that it runs and holds.
pub(crate) fn remove(state: &mut State, ledger: &Ledger, id: NodeId) {
    state.attempts_of(id).into_iter().for_each(|attempt| fail_even_if_reported(state, ledger, attempt));
    forget_outputs(state, ledger, id);
    state.jobs.values_mut().flat_map(|job| &mut job.stages).for_each(|stage| _ = stage.given.remove(&id));
    state.fleet.remove(id);
}

/// An answer that is on its way into the log may still be accepted, but the attempt counts as failed, since the output
/// left with its runner. Otherwise a worker could answer and hang up for ever, and always be first in line for the retry.
fn fail_even_if_reported(state: &mut State, ledger: &Ledger, attempt: AttemptId) {
    state.attempts.entry(attempt).and_modify(|attempt| attempt.is_reported = false);
    attempts::fail(state, ledger, attempt);
}

fn forget_outputs(state: &mut State, ledger: &Ledger, id: NodeId) {
    let Some(runner) = state.fleet.get(id) else { return };
    let left_at = runner.suspect_since.unwrap_or(state.now);
    let may_be_rebooting =
        outputs::do_leavers_return(state) && !runner.leaving && ledger.members().admit(id).is_ok();
    let account = runner.account;
    for (job, task) in state.holdings_of(id) {
        state.fleet.penalize(id, state.now, Duration::ZERO);
        state.remove_holder(job, task, id);
        let Some(job) = ledger.running_job(job).filter(|it| state.holders(it, task).next().is_none()) else {
            continue;
        };
        state.task_mut(job.id, task).absence.begin(left_at);
        state.are_leavers_gone.push(account, true);
        if may_be_rebooting && outputs::may_return(state, job, task) {
            let patience = outputs::patience(state, job, task.stage);
            state.task_mut(job.id, task).absence.awaited_until = left_at + patience;
        }
    }
    state.throughput.forget_holder(id);
    prefetch::remove_worker(state, id);
}
