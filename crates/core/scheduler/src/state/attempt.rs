//! One runner's try at one kind of attempt.

use std::time::Duration;

use assay_commitment::{NodeId, Root};
use assay_dataflow::{JobId, TaskId};
use assay_ledger::{AccountId, UnixTime};
use assay_protocol::{AttemptId, AttemptKind};

use super::{ReadProgress, SlotPool};

pub(crate) struct AttemptState {
    pub id: AttemptId,
    pub job: JobId,
    pub task: TaskId,
    pub kind: AttemptKind,
    pub pool: SlotPool,
    pub runner: NodeId,
    /// `None` for a notary.
    pub account: Option<AccountId>,
    /// The task's current output when the attempt began.
    pub root: Option<Root>,
    /// How many of the job's outputs had been replaced by then.
    pub recomputed: u64,
    pub started: Duration,
    /// Since when it has had all its inputs, by its own word. It says how long tasks compute, and buys the attempt nothing.
    pub fetched: Option<Duration>,
    pub capability_expires: UnixTime,
    pub cost: AttemptCost,
    /// What it lacks of other runners' outputs. `None` if it reads none, or if what it says is not to count.
    pub reading: Option<ReadProgress>,
    /// Whether it may be reading from other workers, who could make it fail.
    pub reads_from_workers: bool,
    /// Something that it reads has had to be made again. That is allowed for once, however often it happens.
    pub has_waited_for_repair: bool,
    /// When reducers that started after it began to finish before it.
    pub overtaken_at: Option<Duration>,
    /// It may go on, but is no longer counted on.
    pub is_late: bool,
    /// Its outcome is on its way into the log.
    pub is_reported: bool,
}

/// What an attempt is expected to take of its runner, in bytes.
#[derive(Clone, Copy, Default)]
pub(crate) struct AttemptCost {
    /// To send its output to those who read it.
    pub uplink: u64,
    /// For its inputs, its scratch files and its output.
    pub disk: u64,
}

impl AttemptState {
    /// Whether a worker is counted on to make the task's output by it.
    pub fn is_making(&self) -> bool {
        matches!(self.kind, AttemptKind::Produce | AttemptKind::Restore) && !self.is_late
    }
}
