//! Giving up on the workers that `policy::redo::withheld` finds, and noting those that serve well.

use assay_commitment::NodeId;
use assay_ledger::{Job, Ledger};
use assay_protocol::{AttemptId, AttemptKind};

use super::attempts;
use crate::{
    params::SCANNED_MAX,
    policy::{redo::withheld, seals},
    state::{AttemptState, State},
    waste::{self, DiscardRule, Outputs},
};

/// Passes a starved read to another notary, or gives up on its holders if this is the second.
pub(super) fn review(state: &mut State, ledger: &Ledger, job: &Job, id: AttemptId) {
    let attempt = &state.attempts[&id];
    let (&AttemptState { task, runner, starved_since, .. }, now) = (attempt, state.now);
    let holders = withheld::starving_holders(state, job, attempt);
    let since = holders.as_ref().map(|_| starved_since.unwrap_or(now));
    state.attempts.entry(id).and_modify(|attempt| attempt.starved_since = since);
    let Some((holders, since)) = holders.zip(since) else { return };
    if now < since + withheld::patience(state, job, task.stage) {
        return;
    }
    state.avoid(job.id, task, runner);
    state.end_attempt(id);
    let has_starved = &mut state.task_mut(job.id, task).has_starved_a_notary;
    *has_starved = !*has_starved;
    if !*has_starved {
        for holder in holders {
            state.fleet.penalize(holder, now, 2 * (now - since));
            let inputs = format!("a read for task {task:?} has starved for {:.0?}", now - since);
            waste::note(state, DiscardRule::Withheld, Outputs::of(job.id).on(holder), inputs);
            leave_job(state, ledger, job, holder);
        }
    }
}

fn leave_job(state: &mut State, ledger: &Ledger, job: &Job, worker: NodeId) {
    state.job_mut(job.id).served.has_met_withholders = true;
    for id in state.attempts_of(worker) {
        if state.attempts[&id].job == job.id {
            attempts::fail(state, ledger, id);
        }
    }
    for (_, task) in state.holdings_of(worker).into_iter().filter(|&(of, _)| of == job.id) {
        state.discard(job.id, task, worker);
        state.count_failure(job.id, task, worker);
    }
}

/// An attempt's outcome has been logged. If it was a notary's read from one worker, that has served.
pub(crate) fn note_outcome(state: &mut State, job: &Job, id: AttemptId) {
    let attempt = &state.attempts[&id];
    let Some(rate) = withheld::rate_of_read(state, job, attempt) else { return };
    let holders = state.holders(job, seals::first_read(job, attempt.task, attempt.kind));
    let workers: Vec<_> = holders.filter(|it| !it.is_notary()).map(|it| (it.id(), it.account)).collect();
    let (now, &AttemptState { task, kind, started, .. }) = (state.now, attempt);
    state.task_mut(job.id, task).has_starved_a_notary = false;
    let [(sender, account)] = workers[..] else { return };
    if kind == AttemptKind::Seal {
        state.stage_mut(job.id, task.stage).seal_time.push(account, now - started);
    }
    let served = &mut state.job_mut(job.id).served;
    served.rate.push(account, rate);
    served.last_at = now;
    served.senders.retain(|&other| other != sender);
    if served.rate.get().is_some_and(|usual| rate >= usual / 2) {
        served.senders.push_back(sender);
    }
    if served.senders.len() > SCANNED_MAX {
        served.senders.pop_front();
    }
}
