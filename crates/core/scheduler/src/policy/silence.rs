//! The rule for slowness, as it applies to a runner that says nothing.
//!
//! It may be back in a moment, or never. Its work is waited for until the silence has lasted as long as redoing that work
//! would take, which is the break-even rule of the ski-rental problem. So a task of a second does not wait out a lease,
//! and a task of minutes is not redone for a hiccup. Nothing is cancelled, and the stage's budget for speculation raises
//! the price as usual, so that a fleet that is silent from overload is not given ever more to do.

use std::time::Duration;

use assay_dataflow::TaskId;
use assay_ledger::Job;

use super::{estimate, needs, shuffle, speculation::waste_factor};
use crate::state::{AttemptState, RunnerState, State};

/// If the attempt should get a rival because its runner is silent, how long that has been waited for.
pub(crate) fn lateness(state: &State, job: &Job, attempt: &AttemptState) -> Option<Duration> {
    let since = state.fleet.get(attempt.runner)?.suspect_since?;
    // A rival has to repeat only what this attempt had done.
    let done_s = since.saturating_sub(attempt.started).as_secs_f64();
    // While first tries still wait for a worker, it would have to wait too.
    let stage = state.stage(job.id, attempt.task.stage);
    let queue_factor = 1.0 + f64::from(stage.queued) / f64::from(stage.making.max(1));
    let redo_s = queue_factor * done_s.min(estimate::typical_attempt_s(state, job, attempt.task.stage));
    let redo_s = redo_s.min(shuffle::last_resort_s(state, job, attempt.task.stage).unwrap_or(f64::INFINITY));
    has_outlasted(state, job, attempt.task.stage, since, redo_s).then(|| state.now - since)
}

/// Whether an output should be made again because all its holders are silent.
pub(crate) fn is_copy_due(state: &State, job: &Job, id: TaskId) -> bool {
    let by_notary_s = shuffle::last_resort_s(state, job, id.stage).unwrap_or(f64::INFINITY);
    let make_s = estimate::quickest_attempt_s(state, job, id.stage).min(by_notary_s);
    let is_overdue = |holder: &RunnerState| {
        holder.suspect_since.is_some_and(|since| has_outlasted(state, job, id.stage, since, make_s))
    };
    let soft = state.task(job.id, id);
    let is_needed = needs::need_to_read(job, id).is_some() || needs::is_wanted(state, job, id);
    soft.is_held && !soft.wants_copy && is_needed && state.holders(job, id).all(is_overdue)
}

/// Whether one of the task's inputs has only silent holders, and so is as good as lost to it.
pub(crate) fn has_silent_input(state: &State, job: &Job, id: TaskId) -> bool {
    let is_silent = |holder: &RunnerState| holder.suspect_since.is_some();
    job.pipeline.producers(id).any(|producer| state.holders(job, producer).all(is_silent))
}

fn has_outlasted(state: &State, job: &Job, stage: u8, suspect_since: Duration, redo_s: f64) -> bool {
    (state.now - suspect_since).as_secs_f64() >= waste_factor(state, job, stage) * redo_s
}
