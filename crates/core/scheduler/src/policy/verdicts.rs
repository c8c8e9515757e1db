//! Runs that only a notary can make, and what it keeps of them.
//!
//! Nothing grants a notary the room for a task's output. But the ledger needs only its root, so a notary that has had no room hashes
//! the output and keeps none of it. A worker then makes it again for that root, as if it had been lost.
//!
//! If even that run has no room, and its only cause is that the output is too long, the seal reads the output after all.

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::{AttemptKind, PieceRange, PlanId};

use super::{needs::TaskNeeds, passes};
use crate::state::{AttemptState, SlotPool, State};

/// The pieces that such a notary keeps.
pub(crate) const NO_PIECES: PieceRange = PieceRange { start: 0, end: 0 };

/// Whether an attempt that starts now is to keep nothing of its output. A run that is there to make the output must keep it.
///
/// It is the last resort, after each notary has had its turn, and the job has asked for the room of those that wait (`step::eviction`).
pub(crate) fn keeps_nothing(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    usize::from(state.task(job.id, id).runs_without_room) > state.fleet.ranked(job.id, SlotPool::Notary).len()
        && needs_only_root(state, job, id, kind)
}

/// Whether such an attempt could do without its output.
pub(crate) fn needs_only_root(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    kind == AttemptKind::Adjudicate && TaskNeeds::of(state, job, id).is_verdict
}

/// Whether the task's seal is to fetch what it reads, however long that is.
pub(crate) fn is_read_at_any_length(state: &State, job: &Job, id: TaskId) -> bool {
    let waived = state.jobs[&job.id].waived_lengths.get(&id);
    job.seals_only_notaries_runs(id) || waived.is_some_and(|&root| job.sealed_root(id) == Some(root))
}

/// The `plan` of an attempt's capability. No later leader may adopt one that keeps nothing, since it would take its notary for a holder.
pub(crate) fn plan_of(state: &State, job: &Job, attempt: &AttemptState) -> PlanId {
    let plan = passes::mix_into(state, job, attempt.task, job.plan_id());
    if attempt.keeps_nothing { PlanId(plan.0.map(|byte| !byte)) } else { plan }
}
