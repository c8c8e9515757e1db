//! Removing a runner that has gone.

use std::time::Duration;

use assay_commitment::NodeId;
use assay_ledger::Ledger;

use super::{attempts, prefetch};
use crate::state::State;

/// Forgets a runner, with all that it runs and holds.
pub(crate) fn remove(state: &mut State, ledger: &Ledger, id: NodeId) {
    // An answer that is on its way into the log may still be accepted, but the attempt counts as failed, since the
    // output left with its runner. Otherwise a worker could answer and hang up for ever, and always be first in line
    // for the retry.
    for attempt in state.attempts_of(id) {
        state.attempts.entry(attempt).and_modify(|attempt| attempt.is_reported = false);
    }
    attempts::fail_all_of(state, ledger, id);
    for (job, task) in state.holdings_of(id) {
        state.fleet.penalize(id, state.now, Duration::ZERO);
        state.remove_holder(job, task, id);
    }
    for job in state.jobs.values_mut() {
        job.shuffle_workers_lost += usize::from(job.shuffle_group.remove(&id));
        job.backlogs.remove(&id);
    }
    prefetch::remove_worker(state, id);
    state.fleet.remove(id);
}
