//! When a seal is needed, and what it reads.
//!
//! Most seals read their own task's output. A joint seal is an attempt at a reducer, the *sealer*, that reads the outputs of that
//! reducer's consumers, its *members*. So an output may await a seal that is not its own task's attempt.

use assay_dataflow::{ProofMethod, TaskId};
use assay_ledger::{Job, SealState};
use assay_protocol::AttemptKind;

use crate::{
    params::BROKEN_SEALS_TOLERATED,
    state::{RunnerState, SlotPool, State},
};

/// Whether a notary should check the task's seal.
pub(crate) fn is_due(job: &Job, id: TaskId) -> bool {
    let task = job.task(id);
    task.is_readable()
        && task.seal == SealState::Unchecked
        && job.is_anchored(id)
        && (!job.pipeline.has_joint_seals(id.stage) || job.are_members_ready(id))
}

/// Whether a seal that is due, or that only waits for other members, has to read the task's output.
pub(crate) fn will_read(job: &Job, id: TaskId) -> bool {
    match job.pipeline.joint_sealer(id) {
        Some(sealer) => job.task(id).is_readable() && job.task(sealer).seal == SealState::Unchecked,
        None => !job.pipeline.has_joint_seals(id.stage) && is_due(job, id),
    }
}

/// Whether seals read this stage's outputs.
pub(crate) fn is_read(job: &Job, stage: u8) -> bool {
    matches!(job.pipeline.stage(stage).proof_method, ProofMethod::Seal | ProofMethod::JointSeal)
        && !job.pipeline.has_joint_seals(stage)
}

/// The tasks whose outputs an attempt reads, if it does not run the kernel. There is at least one.
pub(crate) fn outputs_read(
    job: &Job,
    id: TaskId,
    kind: AttemptKind,
) -> impl ExactSizeIterator<Item = TaskId> + Clone + use<> {
    let (stage, tasks) = kind.outputs_read(&job.pipeline, id);
    tasks.map(move |index| TaskId::new(stage, index))
}

/// The first of those, which stands for all: members are run where their input is, so they mostly have one holder.
pub(crate) fn first_read(job: &Job, id: TaskId, kind: AttemptKind) -> TaskId {
    outputs_read(job, id, kind).next().expect("every task has a member")
}

/// The task whose attempts may read this output without running a kernel, and then the output's own task.
pub(crate) fn reading_tasks(job: &Job, id: TaskId) -> impl Iterator<Item = TaskId> + use<> {
    job.pipeline.joint_sealer(id).into_iter().chain([id])
}

/// The task that would have to be run elsewhere to get this output from another worker. For a member that is its sealer, unless
/// somebody else holds the sealer's output: a copy of the member alone would read that over the very line that is too slow.
pub(crate) fn redone_for_a_copy(state: &State, job: &Job, id: TaskId) -> TaskId {
    let holds_member = |holder| state.holders(job, id).any(|it| it.id() == holder);
    let has_no_other_holder = |&sealer: &TaskId| state.holders(job, sealer).all(|it| holds_member(it.id()));
    job.pipeline.joint_sealer(id).filter(|_| will_read(job, id)).filter(has_no_other_holder).unwrap_or(id)
}

/// Whether a member should wait for the copy of its input that is being made.
pub(crate) fn awaits_copy_of_input(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    let is_copied = |sealer| state.task(job.id, sealer).wants_copy;
    kind == AttemptKind::Restore && job.pipeline.joint_sealer(id).is_some_and(is_copied)
}

/// Whether a member reads what a notary has made and holds. On a worker it would send that across the notaries' link, and back.
pub(crate) fn follows_a_notarys_run(state: &State, job: &Job, id: TaskId) -> bool {
    let is_on_a_notary =
        |sealer| job.task(sealer).adjudicated && state.holders(job, sealer).any(|it| it.is_notary());
    job.pipeline.joint_sealer(id).is_some_and(is_on_a_notary)
}

/// Whether a member's input is only with workers that have failed at it. Another worker would read it from those, and could not
/// show that they withhold it. A notary can, and takes in no more than the seal would have.
pub(crate) fn reads_from_a_suspect(state: &State, job: &Job, id: TaskId) -> bool {
    let avoided = &state.task(job.id, id).avoided;
    let is_suspect = |holder: &RunnerState| avoided.contains(&holder.principal());
    job.pipeline.joint_sealer(id).is_some_and(|sealer| {
        let table = state.task(job.id, sealer);
        table.is_held && !table.wants_copy && state.holders(job, sealer).all(is_suspect)
    })
}

/// The sealer of a member that [`reads_from_a_suspect`], if a worker is here that could make it again.
pub(crate) fn sealer_to_copy(state: &State, job: &Job, member: TaskId) -> Option<TaskId> {
    let sealer = job.pipeline.joint_sealer(member).filter(|_| reads_from_a_suspect(state, job, member))?;
    let mut workers = state.fleet.ranked(job.id, SlotPool::of(job, sealer, AttemptKind::Restore));
    workers.any(|worker| state.holders(job, sealer).all(|it| it.id() != worker.id())).then_some(sealer)
}

/// Whether an attempt should wait because the stage's seals are breaking. One lying mapper may be the cause of all, so
/// notaries run only a few of the broken tasks at a time to find it, and stop sealing while most seals break.
///
/// But there may be hundreds of liars, and each search takes minutes. So each conviction that a broken seal may have led to
/// counts as a sign of another liar. The searches then double in size, and take a logarithmic number of rounds.
pub(crate) fn awaits_diagnosis(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    let Some(mappers) = job.pipeline.shuffled_from(id.stage) else { return false };
    let counts = job.counts(id.stage);
    let (last_suspects, _) = job.pipeline.sealed_tasks(id);
    let liars: u32 = (mappers..=last_suspects).map(|stage| job.counts(stage).convictions).sum();
    match kind {
        AttemptKind::Seal => counts.broken > counts.proven.max(BROKEN_SEALS_TOLERATED * (1 + liars)),
        AttemptKind::Adjudicate if job.task(id).seal == SealState::Broken => {
            state.stage(job.id, id.stage).adjudicating >= BROKEN_SEALS_TOLERATED + liars
        }
        _ => false,
    }
}
