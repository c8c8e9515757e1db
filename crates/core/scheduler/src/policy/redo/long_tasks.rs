//! Telling a user's long task from a slow worker.
//!
//! A built-in task's time follows from its bytes, so its stage's median fits it. A user's may compute for an hour on one byte, and a
//! hundred times as long as its neighbour. Until its declared fuel would have run out, a run that is late by the median may therefore be
//! healthy, and its rival wasted. So such a run is also held to the other runs of *its own task*, and a stage has few races at once.
//!
//! The leader has measured all these times itself. No worker can put a rival off beyond what the submitter declared (journal/long-tasks.md).

use std::time::Duration;

use assay_ledger::Job;
use assay_protocol::{AttemptId, AttemptKind};

use crate::{
    params::{HOSTILE_ONE_IN, SPECULATION_MARGIN},
    state::{AttemptState, State},
};

/// The seconds in which a desktop's core uses all the fuel of one of a stage's tasks. A built-in stage has none.
pub(super) fn fuel_s(job: &Job, stage: u8) -> f64 {
    job.pipeline.stage(stage).budget.map_or(0.0, |budget| budget.kernel_seconds.into())
}

/// The least that the attempt should be expected to take, whatever its stage's median is.
pub(super) fn least_s(state: &State, job: &Job, attempt: &AttemptState) -> f64 {
    let fuel_s = fuel_s(job, attempt.task.stage);
    if fuel_s == 0.0 {
        return 0.0;
    }
    if let Some(took) = state.task(job.id, attempt.task).run_time {
        return took.as_secs_f64().min(fuel_s);
    }
    // With nothing to compare it with, it is late when its fuel would have run out.
    let longest_s = fuel_s / (1.0 + SPECULATION_MARGIN);
    if state.stage(job.id, attempt.task.stage).run_time.get().is_none() {
        return longest_s;
    }
    // A rival that is slow too is far more likely a long task than a second staller. It is expected to take the geometric mean of
    // what the first run had taken and the fuel's time. That says nothing if the first is known to be slow.
    let is_evidence = |it: &&AttemptState| it.is_late && !is_outrun(state, it);
    let earlier = state.attempts_at(job.id, attempt.task).filter(is_evidence);
    let taken = earlier.map(|it| attempt.started.saturating_sub(it.started)).max().unwrap_or_default();
    (taken.as_secs_f64() * fuel_s).sqrt().min(longest_s)
}

/// Whether a late attempt has to wait for its rival until one of its stage's races has ended. A staller's race ends as soon as its rival
/// finishes, and its account then needs no turn. A healthy task's lasts as long as the task, for which the stage has to wait anyway.
pub(super) fn awaits_its_turn(state: &State, job: &Job, attempt: &AttemptState, waited: Duration) -> bool {
    let (stage, soft) = (job.pipeline.stage(attempt.task.stage), state.stage(job.id, attempt.task.stage));
    let races_max = (stage.runs() / u64::from(HOSTILE_ONE_IN)).max(1);
    attempt.kind != AttemptKind::Audit
        && waited.as_secs_f64() < fuel_s(job, attempt.task.stage)
        && u64::from(soft.late) >= races_max
        && !is_outrun(state, attempt)
}

fn is_outrun(state: &State, attempt: &AttemptState) -> bool {
    attempt
        .account
        .is_some_and(|account| state.stage(attempt.job, attempt.task.stage).outrun.contains(&account))
}

/// Notes how long a task's finished run `took`, and whose late attempts it has beaten.
pub(crate) fn note_run(state: &mut State, job: &Job, attempt: AttemptId, took: Duration) {
    let AttemptState { task, started, kind, .. } = state.attempts[&attempt];
    if fuel_s(job, task.stage) == 0.0 || kind == AttemptKind::Audit {
        return;
    }
    let beaten = state.attempts_at(job.id, task).filter(|it| it.is_late && it.started < started);
    let beaten: Vec<_> = beaten.filter_map(|it| it.account).collect();
    state.stage_mut(job.id, task.stage).outrun.extend(beaten);
    state.task_mut(job.id, task).run_time = Some(took);
}
