//! An attempt: one runner's try at one thing that a task needs.

use std::time::Duration;

use assay_commitment::{NodeId, Root};
use assay_dataflow::{JobId, TaskId};
use assay_ledger::{AccountId, UnixTime};
use assay_protocol::{AttemptId, AttemptKind, LargePiece, TimeSpent};

use super::{ReadProgress, SlotPool};

/// An open attempt, from its assignment until its outcome is logged or it is ended.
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
    /// The same for the stage that it reads.
    pub producers_recomputed: u32,
    /// Its outcome would count as its job moving (`standstill`).
    pub is_new_work: bool,
    pub started: Duration,
    /// When it reported that it had all its inputs. This is the worker's own word, so it is used only to learn how
    /// long tasks compute, and never gives the attempt more time.
    pub fetched: Option<Duration>,
    pub capability_expires: UnixTime,
    pub cost: AttemptCost,
    /// What it lacks of other runners' outputs. `None` if it reads none, or if what it says is not to count.
    pub reading: Option<ReadProgress>,
    /// Whether it may be reading from other workers, who could make it fail.
    pub reads_from_workers: bool,
    /// When it began, its worker or another had a copy of its input (`policy::splits`).
    pub has_copy_of_split: bool,
    /// That copy was another worker's.
    pub fetches_copy: bool,
    /// One of its inputs has had to be made again. The attempt gets extra time for that only once, or attackers could
    /// extend it for ever by losing inputs.
    pub has_waited_for_repair: bool,
    /// Reducers that started after it have finished before it, so its clock is no longer paused for busy uplinks.
    pub is_overtaken: bool,
    /// The moment from which it counts as waited for. A pause of its clock moves this forward.
    pub clock_start: Duration,
    /// For a notary's read: since when its holders have sent next to nothing.
    pub starved_since: Option<Duration>,
    /// It has run late. It may go on, and may still finish first, but the task gets a rival.
    pub is_late: bool,
    /// Its notary has said that it lacks room. If it succeeds all the same, the notary keeps no copy of the output.
    pub lacks_room: bool,
    /// Its notary has named inputs that are probably false, so its failure says nothing of its own task.
    pub has_suspects: bool,
    /// Its notary is to find the output's root, and keep none of its pieces (`policy::verdicts`).
    pub keeps_nothing: bool,
    /// Its outcome is on its way into the log.
    pub is_reported: bool,
    /// The fuel that its runner says it has used.
    pub fuel: Option<Duration>,
    /// What its runner says of its time. No decision reads it.
    pub spent: TimeSpent,
    /// What its runner says of its output.
    pub large_pieces: Vec<LargePiece>,
}

/// What an attempt is expected to take of its runner, in bytes.
#[derive(Clone, Copy, Default)]
pub(crate) struct AttemptCost {
    /// To send its output to those who read it.
    pub uplink: u64,
    /// For its inputs, its scratch files and its output.
    pub disk: u64,
    /// A second, of a notary's link ([`inflow`](crate::policy::inflow)).
    pub inflow: u64,
}

impl AttemptState {
    /// Whether the scheduler is counting on this attempt to make the task's output.
    pub fn is_making(&self) -> bool {
        matches!(self.kind, AttemptKind::Produce | AttemptKind::Restore) && !self.is_late
    }
}
