//! Timing each task, for `job profile`.

use std::time::Duration;

use assay_ledger::Job;
use assay_protocol::{AttemptId, AttemptKind};

use crate::{
    policy::seals,
    state::{AttemptState, SlotPool, State},
    stopwatch::{LAPS_MAX, Lap, Stopwatch},
};

/// Notes an attempt whose outcome the ledger has taken.
pub(super) fn note_outcome(state: &mut State, running: &Job, attempt: AttemptId) {
    let &AttemptState { job, task, kind, pool, started, spent, root, .. } = &state.attempts[&attempt];
    let now = state.now;
    let fetching = spent.fetching.min(now - started);
    let computing = spent.computing.min(now - started - fetching);
    let millis = |time: Duration| u32::try_from(time.as_millis()).unwrap_or(u32::MAX);
    let ran = |since: Duration| Lap::Ran {
        queueing_ms: millis(now - since.min(started) - fetching - computing),
        fetching_ms: millis(fetching),
        computing_ms: millis(computing),
    };
    let is_run = matches!(kind, AttemptKind::Produce | AttemptKind::Adjudicate);
    let is_check = !matches!(kind, AttemptKind::Produce | AttemptKind::Restore | AttemptKind::Publish);
    let soft = state.job_mut(job);
    if pool == SlotPool::Notary {
        soft.notary_cpu += computing;
    } else if kind == AttemptKind::Produce && root.is_none() {
        let stage = soft.stage_mut(task.stage);
        stage.computed = (stage.computed.0 + computing, stage.computed.1 + 1);
    }
    // A joint seal checks its task's consumers too.
    let members = (kind == AttemptKind::Seal).then(|| seals::outputs_read(running, task, kind));
    for task in members.into_iter().flatten().filter(|&member| member != task).chain([task]) {
        let stopwatch = &mut state.task_mut(job, task).stopwatch;
        let lap = match *stopwatch {
            Stopwatch::Running(since) if is_run => ran(since),
            // An earlier leader began it.
            Stopwatch::Stopped if is_run && root.is_none() => ran(started),
            Stopwatch::Checking(since) if is_check => Lap::Checked { sealing_ms: millis(now - since) },
            _ => continue,
        };
        if matches!(lap, Lap::Ran { .. }) {
            *stopwatch = Stopwatch::Checking(now);
        }
        if state.laps.len() < LAPS_MAX {
            state.laps.push((job, task, lap));
        }
    }
}
