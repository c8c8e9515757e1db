//! Which notaries to pass over because their disks are full.
//!
//! A notary shares its disk with the store, so only a failed write shows that it is full. It then looks idle, and would be chosen first.
//! What fails is remembered for one stage and kind of attempt, since those are of about one size. So one job's large tasks keep no
//! other work from a notary.

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::AttemptKind;

use super::{reach, standing};
use crate::{
    params::RETRY_DELAY_MAX,
    state::{AttemptState, RunnerState, SlotPool, State},
};

/// Whether a notary gets such an attempt only if no other can. Now and then it gets a single one, which shows if it has room again.
pub(crate) fn is_passed_over(
    state: &State,
    job: &Job,
    task: TaskId,
    kind: AttemptKind,
    notary: &RunnerState,
) -> bool {
    let is_alike = |it: &AttemptState| (it.job, it.task.stage, it.kind) == (job.id, task.stage, kind);
    state.stage(job.id, task.stage).full_notaries.get(&(notary.id(), kind)).is_some_and(|&failed_at| {
        state.now < failed_at + RETRY_DELAY_MAX
            || notary.attempts.iter().any(|id| is_alike(&state.attempts[id]))
    })
}

/// Whether another notary could be given the task, and is not known to be too full for such an attempt.
pub(crate) fn may_another_have_room(state: &State, job: &Job, failed: &AttemptState) -> bool {
    let full = &state.stage(job.id, failed.task.stage).full_notaries;
    let mut notaries = state.fleet.ranked(job.id, SlotPool::Notary).filter(|it| {
        !standing::is_closed_to(state, job.id, it) && !reach::is_passed_over(state, job, failed.task, it)
    });
    failed.pool == SlotPool::Notary
        && notaries.any(|it| it.id() != failed.runner && !full.contains_key(&(it.id(), failed.kind)))
}
