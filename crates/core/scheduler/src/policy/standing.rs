//! Which runners a task can count on.

use assay_dataflow::{JobId, ProofMethod, TaskId};
use assay_ledger::Job;

use crate::state::{Admission, AttemptState, RunnerState, SlotPool, State};

/// Whether late attempts fill all of a runner's slots. They may wait for a withholder, and then never give them back.
pub(crate) fn is_clogged(state: &State, runner: &RunnerState, pool: SlotPool) -> bool {
    let attempts = runner.attempts.iter().map(|id| &state.attempts[id]);
    attempts.filter(|it| it.is_late && it.pool == pool).count() >= runner.slots(pool) as usize
}

/// Whether a job in passes does without this worker, if it can. One that finishes nothing always has the emptiest disk, and each
/// pass would wait for it. Once its probation is over, or an outage has excused it, it gets one task with which to show that it works.
pub(crate) fn sits_passes_out(state: &State, job: &Job, worker: &RunnerState) -> bool {
    worker.is_stalling
        && (worker.is_on_probation || !worker.attempts.is_empty())
        && state.jobs[&job.id].has_passes()
}

/// Whether a mapper that is run for a further pass had better go to another account than this worker's, which alone has signed it. Its spot
/// check could read only one pass's pieces, and it knew which. Another's run checks all the rest.
pub(crate) fn would_repeat_its_own_word(state: &State, job: &Job, id: TaskId, worker: &RunnerState) -> bool {
    state.stage(job.id, id.stage).pass.unmade.contains(&id.index)
        && job.pipeline.stage(id.stage).proof_method == ProofMethod::NextSeal
        && !job.task(id).adjudicated
        && job.task(id).signers.iter().all(|signer| Some(signer.account) == worker.account)
}

/// Whether a runner gets the task only if there is nobody else. Neither its slots nor its disk are worth waiting for.
pub(crate) fn has_failed(state: &State, job: &Job, id: TaskId, runner: &RunnerState) -> bool {
    state.task(job.id, id).avoided.contains(&runner.principal())
        || sits_passes_out(state, job, runner)
        || runner.account.is_some_and(|account| state.jobs[&job.id].watch.is_left_out(account, state.now))
}

/// Whether a task could go to this worker next, disk aside. A copy never goes to the holder whom it is to relieve.
pub(crate) fn could_take_over(state: &State, job: &Job, failed: &AttemptState, worker: &RunnerState) -> bool {
    !has_failed(state, job, failed.task, worker)
        && state.attempts_at(job.id, failed.task).all(|it| it.runner != worker.id())
        && state.holders(job, failed.task).all(|holder| holder.id() != worker.id())
}

/// Whether an earlier job has cleared this disk. Were later ones let back in, they could take the room before each of its retries.
pub(crate) fn is_closed_to(state: &State, job: JobId, runner: &RunnerState) -> bool {
    runner.cleared_for.is_some_and(|other| state.place(other) < state.place(job))
        && state.jobs[&job].admission != Admission::Tiny
}
