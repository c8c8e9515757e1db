//! Keeping tiny transfers on the connections that are open already.
//!
//! A connection costs more than a transfer of a few kilobytes. A stage of 400,000 tiny tasks that is spread evenly makes
//! three for each: to fetch its input, to have its output sealed, and to have that read. So neighbouring tiny tasks go to one
//! worker as a batch, and one notary reads all of a worker's tiny outputs. The order of reads (`state::read_order`)
//! keeps those together. `journal/swarm.md` has the measurements.

use assay_dataflow::{Edge, ProofMethod, Stage, TaskId};
use assay_ledger::Job;
use assay_protocol::{AttemptKind, DIAL_BYTES};

use super::estimate;
use crate::{
    params::{
        BATCH_FROM_TASKS_PER_ACCOUNT, BATCH_TASKS, JOINT_ATTEMPTS_MAX, OVERCOMMIT_FOR_REPAIR,
        TINY_ATTEMPTS_MAX, TINY_SOURCES_MAX,
    },
    state::{RunnerState, SlotPool, State, is_ordered_read},
};

/// The runner that would need no new connection for a tiny transfer, and how many times its usual attempts it may have.
pub(crate) fn connected_runner<'a>(
    state: &'a State,
    job: &Job,
    task: TaskId,
    kind: AttemptKind,
) -> Option<(&'a RunnerState, u32)> {
    if is_ordered_read(kind) {
        Some((notary_of_holder(state, job, task)?, 2))
    } else {
        // A batch may begin in a worker's last free slot, and must still fit.
        Some((worker_of_neighbour(state, job, task, kind)?, OVERCOMMIT_FOR_REPAIR + 1))
    }
}

/// Whether a stage of tiny tasks, or the one that gathers their outputs, has so many attempts under way that more would only
/// queue at the coordinators and the notaries.
pub(crate) fn has_enough_attempts(state: &State, job: &Job, stage: u8, kind: AttemptKind) -> bool {
    let under_way = match kind {
        AttemptKind::Produce => state.stage(job.id, stage).making,
        AttemptKind::Adjudicate => state.stage(job.id, stage).adjudicating,
        _ => return false,
    };
    let is_gathering = |producers: u8| {
        let sources_each = job.pipeline.stage(producers).tasks / job.pipeline.stage(stage).tasks;
        job.pipeline.stage(stage).edge == Edge::FanIn
            && job.pipeline.stage(stage).budget.is_none()
            && under_way.saturating_mul(sources_each) >= TINY_SOURCES_MAX
            && is_run_in_batches(state, job, producers)
    };
    let is_joint = job.pipeline.stage(stage).proof_method == ProofMethod::JointSeal;
    let attempts_max = if is_joint { JOINT_ATTEMPTS_MAX } else { TINY_ATTEMPTS_MAX };
    under_way >= attempts_max && is_run_in_batches(state, job, stage)
        || job.pipeline.producer_stage(stage).is_some_and(is_gathering)
}

/// Whether a notary should read the task's output together with its holder's others.
pub(crate) fn is_read_in_a_batch(state: &State, job: &Job, task: TaskId) -> bool {
    are_many_and_tiny(state, job, task.stage, estimate::credible_bytes(state, job, task))
}

/// A user's own modules may compute for hours on a few bytes, so they are batched only if they declare the least fuel.
fn is_run_in_batches(state: &State, job: &Job, stage: u8) -> bool {
    let Stage { edge, budget, .. } = job.pipeline.stage(stage);
    *edge == Edge::FanOut
        && budget.is_none_or(|it| it.kernel_seconds <= 1)
        && are_many_and_tiny(state, job, stage, estimate::input_bytes(state, job, stage))
}

fn are_many_and_tiny(state: &State, job: &Job, stage: u8, bytes_each: u64) -> bool {
    let many = (TINY_ATTEMPTS_MAX as usize)
        .max(BATCH_FROM_TASKS_PER_ACCOUNT * state.fleet.eligible_accounts().len());
    bytes_each < 2 * DIAL_BYTES && job.pipeline.stage(stage).tasks as usize >= many
}

/// The worker that has the task before this one, if both are of one batch and read the same output.
fn worker_of_neighbour<'a>(
    state: &'a State,
    job: &Job,
    task: TaskId,
    kind: AttemptKind,
) -> Option<&'a RunnerState> {
    if task.index.is_multiple_of(BATCH_TASKS)
        || !kind.runs_kernel()
        || !is_run_in_batches(state, job, task.stage)
    {
        return None;
    }
    let neighbour = TaskId::new(task.stage, task.index - 1);
    let reads_the_same = job.pipeline.reads(task).producers == job.pipeline.reads(neighbour).producers;
    let attempt =
        state.attempts_at(job.id, neighbour).find(|it| reads_the_same && it.kind == kind && !it.is_late)?;
    state.fleet.get(attempt.runner)
}

/// The notary for the output's holder, by rendezvous hashing: it stays the same while others come and go.
fn notary_of_holder<'a>(state: &'a State, job: &Job, task: TaskId) -> Option<&'a RunnerState> {
    let holder = state.holders(job, task).next().filter(|_| is_read_in_a_batch(state, job, task))?;
    let word =
        |it: &RunnerState| u64::from_le_bytes(*it.id().as_bytes().first_chunk().expect("an id is 32 bytes"));
    let notaries = state.fleet.ranked(job.id, SlotPool::Notary);
    notaries.max_by_key(|notary| word(holder).wrapping_mul(word(notary) | 1))
}
