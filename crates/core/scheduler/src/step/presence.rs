//! A runner that may be gone, and one that is.
//!
//! An overloaded runner misses heartbeats too. If that cost it its work, the work would be done again elsewhere and add
//! to the overload. So suspicion only stops new work. Its attempts end when its connection is closed,
//! or when its lease ends, and its outputs are waited for a little longer. Meanwhile the rule for slowness applies (`policy::redo`), so it gains nothing by silence that it could
//! not by stalling. No runner's silence changes how long another is waited for.

use std::time::Duration;

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{Job, Ledger};
use assay_liveness::LEASE;
use assay_protocol::{AttemptId, AttemptKind, ToRunner};

use super::{attempts, prefetch};
use crate::{
    policy::{
        needs,
        redo::{attempts::awaited_until, outputs},
    },
    state::{AttemptState, Interruption, RunnerState, SlotPool, State},
    waste::{self, DiscardRule, Outputs},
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
    let may_be_rebooting = outputs::do_leavers_return(state)
        && state.fleet.get(id).is_some_and(|it| !it.leaving)
        && ledger.members().admit(id).is_ok();
    for attempt in state.attempts_of(id) {
        if may_be_rebooting {
            await_return(state, ledger, attempt);
        }
        fail_even_if_reported(state, ledger, attempt);
    }
    forget_outputs(state, ledger, id, may_be_rebooting);
    state.jobs.values_mut().flat_map(|job| &mut job.stages).for_each(|stage| _ = stage.given.remove(&id));
    state.fleet.remove(id);
}

/// Keeps an attempt's task for its worker. The attempt still counts as failed, which bounds how often that happens.
fn await_return(state: &mut State, ledger: &Ledger, id: AttemptId) {
    let attempt = &state.attempts[&id];
    let AttemptState {
        job,
        task,
        runner: worker,
        kind,
        started,
        clock_start,
        has_waited_for_repair,
        is_overtaken,
        ..
    } = *attempt;
    // A worker that was silent has been waited for already.
    let was_heard = state.fleet.get(worker).is_some_and(|it| it.suspect_since.is_none());
    let job = ledger.running_job(job).filter(|_| was_heard);
    if let Some((job, awaited_until)) = job.and_then(|job| Some((job, awaited_until(state, job, attempt)?))) {
        let interruption = Interruption {
            worker,
            kind,
            awaited_until,
            started,
            clock_start,
            has_waited_for_repair,
            is_overtaken,
        };
        state.task_mut(job.id, task).interruption = Some(interruption.into());
    }
}

/// Gives a task back to the worker that it is kept for, if that has returned, or gives up waiting.
pub(super) fn resume(state: &mut State, job: &Job, id: TaskId, needed: Option<AttemptKind>) {
    let Some(&it) = state.task(job.id, id).interruption.as_deref() else { return };
    let is_awaited = needed == Some(it.kind)
        && state.now < it.awaited_until
        && needs::is_ready(state, job, id, it.kind)
        && !state.attempts_at(job.id, id).any(AttemptState::is_making);
    let is_able = |worker: &RunnerState| worker.serves(SlotPool::Wide) && worker.can_run(&job.pipeline);
    if is_awaited && !state.fleet.get(it.worker).is_some_and(is_able) {
        return;
    }
    state.task_mut(job.id, id).interruption = None;
    if is_awaited {
        let attempt = attempts::assign(state, job, id, it.kind, it.worker);
        state.attempts.entry(attempt).and_modify(|attempt| {
            (attempt.started, attempt.clock_start) = (it.started, it.clock_start);
            (attempt.has_waited_for_repair, attempt.is_overtaken) =
                (it.has_waited_for_repair, it.is_overtaken);
        });
    }
}

/// An answer that is on its way into the log may still be accepted, but the attempt counts as failed, since the output
/// left with its runner. Otherwise a worker could answer and hang up for ever, and always be first in line for the retry.
fn fail_even_if_reported(state: &mut State, ledger: &Ledger, attempt: AttemptId) {
    state.attempts.entry(attempt).and_modify(|attempt| attempt.is_reported = false);
    attempts::fail(state, ledger, attempt);
}

fn forget_outputs(state: &mut State, ledger: &Ledger, id: NodeId, may_be_rebooting: bool) {
    let Some(runner) = state.fleet.get(id) else { return };
    let left_at = runner.suspect_since.unwrap_or(state.now);
    let account = runner.account;
    let rule = if runner.is_notary() { DiscardRule::NotaryGone } else { DiscardRule::WorkerGone };
    let inputs = format!("silent for {:.0?}, and waited for: {may_be_rebooting}", state.now - left_at);
    waste::note(state, rule, Outputs::default().on(id), inputs);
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
