//! Where each task's time goes, for `job profile`. No decision reads any of it.

use std::time::Duration;

use assay_dataflow::{JobId, TaskId};
use assay_protocol::{AttemptId, AttemptKind};
use serde::{Deserialize, Serialize};

use crate::state::{AttemptState, SlotPool, State};

/// Laps beyond this many are dropped, unless somebody takes them. The leader does so five times a second.
const LAPS_MAX: usize = 1 << 16;

/// A part of a task's life that has ended. Times are in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lap {
    /// It has been run, and its output is committed.
    Ran {
        /// All the time from when it could begin that the run which finished did not spend on the other two.
        queueing_ms: u32,
        /// By its runner's word.
        fetching_ms: u32,
        /// Likewise.
        computing_ms: u32,
    },
    /// One more check of its output has ended.
    Checked {
        /// The time since its commitment.
        sealing_ms: u32,
    },
}

/// Which lap a task is on, and since when.
#[derive(Clone, Copy, Default)]
pub(crate) enum Stopwatch {
    #[default]
    Stopped,
    Running(Duration),
    Checking(Duration),
}

impl Stopwatch {
    /// The task lacks an output, and may be run now.
    pub fn start(&mut self, now: Duration) {
        if !matches!(self, Self::Running(_)) {
            *self = Self::Running(now);
        }
    }
}

/// Laps, in the order in which they ended.
pub type Laps = Vec<(JobId, TaskId, Lap)>;

/// Notes an attempt whose outcome the ledger has taken.
pub(crate) fn note_outcome(state: &mut State, attempt: AttemptId) {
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
    let stopwatch = &mut soft.task_mut(task).stopwatch;
    let lap = match *stopwatch {
        Stopwatch::Running(since) if is_run => ran(since),
        // An earlier leader began it.
        Stopwatch::Stopped if is_run && root.is_none() => ran(started),
        Stopwatch::Checking(since) if is_check => Lap::Checked { sealing_ms: millis(now - since) },
        _ => return,
    };
    if matches!(lap, Lap::Ran { .. }) {
        *stopwatch = Stopwatch::Checking(now);
    }
    if state.laps.len() < LAPS_MAX {
        state.laps.push((job, task, lap));
    }
}
