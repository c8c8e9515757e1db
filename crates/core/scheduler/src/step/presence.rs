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

/// Takes note that a runner's session has ended.
///
/// An overloaded worker misses heartbeats too. If that cost it its attempts, they would be begun again elsewhere and add
/// to the overload. So they are kept for a time in proportion to the work that they have done, in case it returns.
/// Meanwhile they can run late like any other, so a worker gains nothing by silence that it could not by stalling.
///
/// Its outputs count as lost at once, since readers are waiting for those. So do its audits, which nobody else may make.
pub(crate) fn lose_session(state: &mut State, ledger: &Ledger, id: NodeId) {
    let is_worth_keeping = |attempt: &AttemptState| {
        attempt.account.is_some() && attempt.kind == AttemptKind::Produce && !attempt.is_reported
    };
    let (kept, lost): (Vec<_>, Vec<_>) =
        state.attempts_of(id).into_iter().partition(|attempt| is_worth_keeping(&state.attempts[attempt]));
    let Some(oldest) = kept.iter().map(|attempt| state.attempts[attempt].started).min() else {
        return remove(state, ledger, id);
    };
    let until = state.now + (state.now - oldest).mul_f64(SILENCE_TOLERATED_SHARE).min(SILENCE_TOLERATED_MAX);
    // Without cores it is not drawn as an auditor. Its next inventory gives them back.
    state.fleet.update(id, |runner| (runner.cores, runner.away_until) = (0, Some(until)));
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
