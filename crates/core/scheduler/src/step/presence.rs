//! A runner that has lost its session, and one that is gone for good.

use std::time::Duration;

use assay_commitment::NodeId;
use assay_ledger::Ledger;
use assay_protocol::{AttemptId, AttemptKind};

use super::{attempts, prefetch};
use crate::{
    params::{SILENCE_TOLERATED_MAX, SILENCE_TOLERATED_SHARE},
    state::{AttemptState, State},
};

/// Takes note that a runner's session has ended. A notary is given up at once, since another can stand in for it.
pub(crate) fn lose_session(state: &mut State, ledger: &Ledger, id: NodeId) {
    if state.fleet.get(id).is_some_and(|runner| !runner.is_notary()) {
        state.silences.begin(id, state.now);
    }
    give_up_what_is_due(state, ledger, id);
}

/// Gives up as much of an absent runner's work as has been waited for long enough, and notes when to look again.
///
/// An overloaded worker misses heartbeats too. If that cost it its work, the work would be done again elsewhere and add
/// to the overload. So it loses its work in two steps:
///
/// 1. Its outputs and audits, which others are waiting for, after the fleet's [patience](crate::state::Silences).
/// 2. Its other attempts, after a time in proportion to the work that they have done.
///
/// Meanwhile the rule for slowness applies as usual, so a worker gains nothing by silence that it could not by stalling.
pub(crate) fn give_up_what_is_due(state: &mut State, ledger: &Ledger, id: NodeId) {
    let Some(silent_since) = state.silences.began(id) else { return remove(state, ledger, id) };
    let outputs_due = silent_since + state.silences.patience(state.now);
    if state.now < outputs_due {
        return state.fleet.update(id, |runner| runner.away_until = Some(outputs_due));
    }

    let is_worth_keeping =
        |attempt: &AttemptState| attempt.kind == AttemptKind::Produce && !attempt.is_reported;
    let (kept, lost): (Vec<_>, Vec<_>) =
        state.attempts_of(id).into_iter().partition(|attempt| is_worth_keeping(&state.attempts[attempt]));
    let ages = kept.iter().map(|attempt| silent_since.saturating_sub(state.attempts[attempt].started));
    let tolerated = ages.max().unwrap_or_default().mul_f64(SILENCE_TOLERATED_SHARE);
    let attempts_due = silent_since + tolerated.min(SILENCE_TOLERATED_MAX);
    if state.now >= attempts_due {
        return remove(state, ledger, id);
    }
    // Without cores it is not drawn as an auditor. Its next inventory gives them back.
    state.fleet.update(id, |runner| (runner.cores, runner.away_until) = (0, Some(attempts_due)));
    lost.into_iter().for_each(|attempt| fail_even_if_reported(state, ledger, attempt));
    forget_outputs(state, id);
}

/// Forgets a runner, with all that it runs and holds.
pub(crate) fn remove(state: &mut State, ledger: &Ledger, id: NodeId) {
    state.attempts_of(id).into_iter().for_each(|attempt| fail_even_if_reported(state, ledger, attempt));
    forget_outputs(state, id);
    for job in state.jobs.values_mut() {
        job.shuffle_workers_lost += usize::from(job.shuffle_group.remove(&id));
    }
    state.fleet.remove(id);
}

/// An answer that is on its way into the log may still be accepted, but the attempt counts as failed, since the output
/// left with its runner. Otherwise a worker could answer and hang up for ever, and always be first in line for the retry.
fn fail_even_if_reported(state: &mut State, ledger: &Ledger, attempt: AttemptId) {
    state.attempts.entry(attempt).and_modify(|attempt| attempt.is_reported = false);
    attempts::fail(state, ledger, attempt);
}

fn forget_outputs(state: &mut State, id: NodeId) {
    for (job, task) in state.holdings_of(id) {
        state.fleet.penalize(id, state.now, Duration::ZERO);
        state.remove_holder(job, task, id);
    }
    state.jobs.values_mut().for_each(|job| _ = job.backlogs.remove(&id));
    prefetch::remove_worker(state, id);
}
