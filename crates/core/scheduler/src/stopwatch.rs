//! Where each task's time goes, for `job profile`. No decision reads any of it.

use std::time::Duration;

use assay_dataflow::{JobId, TaskId};
use serde::{Deserialize, Serialize};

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
    /// A run of it has ended with no recorded answer: a rival won, its worker left, or it failed. It is sent from format 8 on.
    Dropped {
        /// The time since it was assigned.
        took_ms: u32,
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

/// Laps beyond this many are dropped, unless somebody takes them. The leader does so five times a second.
pub(crate) const LAPS_MAX: usize = 1 << 16;

/// Laps, in the order in which they ended.
pub type Laps = Vec<(JobId, TaskId, Lap)>;
