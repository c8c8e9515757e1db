//! Runs that only a notary can make, and what it keeps of them.
//!
//! Nothing grants a notary the room for a task's output. But the ledger needs only its root, so a notary that has had no room hashes
//! the output and keeps none of it. A worker then makes it again for that root, as if it had been lost.
//!
//! A user's task that a notary runs in a worker's place is treated alike. A hostile worker can bring such a run about, so its want of
//! room fails a job only if the notary would have lacked that room anyway.
//!
//! If even that run has no room, and its only cause is that the output is too long, the seal reads the output after all.

use assay_dataflow::TaskId;
use assay_ledger::{Job, OutputStatus};
use assay_protocol::{AttemptKind, PieceRange, PlanId};

use super::{estimate, needs::TaskNeeds, outflow, passes, seals, suspects};
use crate::{
    params::MINOR_DISK_ONE_IN,
    state::{AttemptState, SlotPool, State},
};

/// The pieces that such a notary keeps.
pub(crate) const NO_PIECES: PieceRange = PieceRange { start: 0, end: 0 };

/// Whether an attempt that starts now is to keep nothing of its output. A run that is there to restore the output must keep it.
///
/// For want of room it is the last resort, after each notary has had its turn, and the job has asked for the room of those that wait (`step::eviction`).
pub(crate) fn keeps_nothing(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    let has_lacked_room = usize::from(state.task(job.id, id).runs_without_room)
        > state.fleet.ranked(job.id, SlotPool::Notary).len();
    // A mapper writes over twice what it reads, so less crosses the link if a worker makes it again.
    let is_dear_to_serve = outflow::is_scarce(state, job, id.stage);
    (has_lacked_room || is_dear_to_serve) && needs_only_root(state, job, id, kind)
}

/// Whether such an attempt could do without its output.
fn needs_only_root(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    // Hashing a user's output shows whether it has an end. One that has none fails its job, for passing its declared limit.
    let may_be_endless =
        job.task(id).status != OutputStatus::Current && job.pipeline.stage(id.stage).budget.is_some();
    kind == AttemptKind::Adjudicate && (may_be_endless || TaskNeeds::of(state, job, id).is_verdict)
}

/// Whether the job cannot end unless some notary finds the room that this attempt has lacked, whatever the workers do.
pub(crate) fn is_room_indispensable(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let AttemptState { task, kind, keeps_nothing, runner, cost, .. } = *attempt;
    if kind != AttemptKind::Adjudicate {
        return true;
    }
    if TaskNeeds::of(state, job, task).is_verdict {
        return keeps_nothing;
    }
    // Had a worker made the output, the notary would need no room for the task's input, nor for its earlier runs.
    let is_alone = state.fleet.get(runner).is_some_and(|notary| {
        let beside = notary.used_bytes().saturating_sub(cost.disk);
        beside.saturating_add(estimate::input_bytes(state, job, task.stage))
            <= notary.disk_bytes / MINOR_DISK_ONE_IN
    });
    is_alone && (job.pipeline.must_store(task.stage) || seals::is_read(job, task.stage))
}

/// Whether the task's seal is to fetch what it reads, however long that is.
pub(crate) fn is_read_at_any_length(state: &State, job: &Job, id: TaskId) -> bool {
    let waived = state.jobs[&job.id].waived_lengths.get(&id);
    job.seals_only_notaries_runs(id) || waived.is_some_and(|&root| job.sealed_root(id) == Some(root))
}

/// Whether the task is a member of a joint seal, and a notary has made what it reads, from pieces that tally.
pub(crate) fn reads_a_notarys_run(state: &State, job: &Job, id: TaskId) -> bool {
    job.pipeline.joint_sealer(id).is_some_and(|sealer| {
        job.task(sealer).adjudicated && !suspects::may_come_of_false_pieces(state, job, sealer)
    })
}

/// The `plan` of an attempt's capability. No later leader may adopt one that keeps nothing, since it would take its notary for a holder.
pub(crate) fn plan_of(state: &State, job: &Job, attempt: &AttemptState) -> PlanId {
    let plan = passes::mix_into(state, job, attempt.task, job.plan_id());
    if attempt.keeps_nothing { PlanId(plan.0.map(|byte| !byte)) } else { plan }
}
