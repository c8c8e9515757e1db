//! Finding the outputs that have to be forwarded, and at whose cost, as [`reach`] decides.

use std::{collections::BTreeSet, time::Duration};

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::{AttemptId, AttemptKind};

use crate::{
    policy::{reach, speculation},
    state::{AttemptState, RunnerState, State},
};

/// Readers come and go without waking the outputs that they read, so each tick looks at all that are awaited.
pub(super) fn tick(state: &mut State, job: &Job, stage: u8) {
    let awaited = state.stage(job.id, stage).demand.active().map(|index| TaskId::new(stage, index));
    let mut unconnectable = None;
    for id in awaited.collect::<Vec<_>>() {
        if reach::may_be_out_of_reach(state, job, id) {
            let unconnectable = unconnectable.get_or_insert_with(|| unconnectable_readers(state, job));
            let undialled = state.holders(job, id).flat_map(|holder| holder.undialled_by(state.now));
            let readers: Vec<_> = undialled.chain(unconnectable.iter().copied()).collect();
            serve_stranded_readers(state, job, id, &readers);
        }
        if reach::has_stranded_reader(state, job, id)
            && state.attempts_at(job.id, id).all(|it| it.kind != AttemptKind::Forward)
        {
            state.dirty.insert((job.id, id));
        }
    }
}

fn unconnectable_readers(state: &State, job: &Job) -> BTreeSet<NodeId> {
    let is_unconnectable = |it: &&AttemptState| {
        it.job == job.id && it.reading.as_ref().and_then(|it| it.reach).is_some_and(|it| !it.is_connectable())
    };
    state.attempts.values().filter(is_unconnectable).map(|it| it.runner).collect()
}

/// Has the output forwarded at the cost of the first of these workers that cannot reach it, and is within its cap.
fn serve_stranded_readers(state: &mut State, job: &Job, id: TaskId, readers: &[NodeId]) {
    let bytes = reach::readers_cost_bytes(state, job, id);
    for attempt in readers.iter().flat_map(|&reader| state.attempts_of(reader)).collect::<Vec<_>>() {
        let attempt = &state.attempts[&attempt];
        let is_stranded = attempt.job == job.id && reach::cannot_reach(state, job, id, attempt);
        let Some(account) = attempt.account.filter(|_| is_stranded) else { continue };
        let is_barred =
            |worker: &RunnerState| reach::is_barred_from(state, job, attempt.task, attempt.pool, worker);
        let is_at_fault = || {
            state.fleet.get(attempt.runner).is_some_and(is_barred)
                || reach::has_line_failed(state, job, attempt)
        };
        if attempt.is_making() && is_at_fault() {
            replace_reducer(state, job, attempt.id);
        } else if reach::is_within_readers_cap(state, job, account, attempt.task.stage, bytes) {
            *state.job_mut(job.id).forwarded_for_bytes.entry(account).or_default() += bytes;
            state.task_mut(job.id, id).is_forwarded_for_a_reader = true;
            return;
        }
    }
}

/// A reducer's worker has ceased to be connectable. A rival moves one reducer's bytes again, and forwarding would move those of
/// all. The attempt keeps what it has, in case its worker's line comes back.
fn replace_reducer(state: &mut State, job: &Job, id: AttemptId) {
    let attempt = &state.attempts[&id];
    let (task, runner, since) =
        (attempt.task, attempt.runner, speculation::unhindered_since(state, job, attempt));
    state.count_failure(job.id, task, runner);
    // Or a staller could escape its probation by saying that it has lost UDP.
    state.fleet.penalize(
        runner,
        state.now,
        since.map_or(Duration::ZERO, |since| state.now.saturating_sub(since)),
    );
    state.mark_late(id);
}
