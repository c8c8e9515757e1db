//! The soft state of one running job: a slot for each task, and a few figures for each stage.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use assay_commit::{NodeId, Root};
use assay_dataflow::TaskId;
use assay_ledger::{AccountId, Job};
use assay_protocol::{AttemptId, Duty, Source};

use crate::{
    Outage,
    fleet::{POOLS, Party},
};

pub(crate) struct Board {
    pub stages: Vec<StageBoard>,
    /// Needs that wait for a runner, by pool. The least goes first.
    pub queues: [BTreeSet<Queued>; POOLS.len()],
    /// Attempts under way, by pool. The job with the fewest is served next.
    pub running: [u32; POOLS.len()],
    /// Once the whole result is proven and stored: whether audits or disputes were still open, when last seen.
    pub closing: Option<bool>,
    pub crew: Crew,
    pub outage: Option<Outage>,
}

/// The workers that make or read the pieces of a job's shuffles.
#[derive(Default)]
pub(crate) struct Crew {
    pub members: BTreeSet<NodeId>,
    lost: usize,
}

impl Crew {
    pub fn lose(&mut self, worker: NodeId) {
        self.lost += usize::from(self.members.remove(&worker));
    }

    /// Whether one in a hundred has gone. Home PCs do that in six minutes, and a rack of servers never.
    pub fn is_losing_members(&self) -> bool {
        self.lost * 100 > self.members.len()
    }

    /// Whether, besides, too many have gone for it to be one accident in a small fleet.
    pub fn has_churn(&self) -> bool {
        self.is_losing_members() && self.lost >= 8
    }
}

/// Repairs go before first tries, and producers before their readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Queued {
    pub is_routine: bool,
    pub task: TaskId,
    pub duty: Duty,
}

#[derive(Default)]
pub(crate) struct StageBoard {
    pub slots: Vec<Slot>,
    /// How many of its slots are `available`, and how many `wants_inputs`.
    pub available: u32,
    pub wanting: u32,
    pub running: u32,
    pub hedged: u32,
    pub judging: u32,
    /// How many runs have produced an output under this leader, the time that they took in all, and how much of
    /// it came after they could fetch all their inputs.
    pub finished: u32,
    pub time_taken: Duration,
    pub time_unblocked: Duration,
    /// Likewise, how many outputs notaries have read, and the time that those took.
    pub read: u32,
    pub time_reading: Duration,
    /// If it feeds a shuffle: since when each of its tasks has had an output, even if that was later lost.
    pub all_committed: Option<Duration>,
    /// What its readers across a shuffle last saw of it.
    pub outlook: Outlook,
    /// The first of those readers has committed.
    pub is_ending: bool,
    /// Outputs whose holders or root have changed since those readers were told, and when that was.
    pub news: BTreeSet<u32>,
    pub last_bulletin: Duration,
    /// All its sources, shared by the assignments of those readers until one changes.
    pub sources: Option<Arc<Vec<Source>>>,
}

/// All that a reader across a shuffle needs to know of its producers. While this stays the same, a change to one
/// of 2,000 producers wakes none of 2,000 readers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Outlook {
    pub has_begun: bool,
    pub all_standing: bool,
    pub all_available: bool,
    pub all_proven: bool,
    pub is_undisputed: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Slot {
    /// Runners that say they hold an output of the task. Only those with the ledger's root count.
    pub holders: Vec<(NodeId, Root)>,
    /// The account behind each holder that came of an inventory, and not of an attempt.
    pub claims: Vec<AccountId>,
    pub attempts: Vec<AttemptId>,
    pub was_tried: bool,
    /// Who has failed at this task, and how often workers have. Enough failures send it to a notary.
    pub avoid: Vec<Party>,
    pub failures: u8,
    /// How many of those failures were attempts that ran late. Each doubles the patience with the next.
    pub hedges: u8,
    pub stale_answers: u8,
    pub notary_failures: u8,
    /// How often it has backed off, and the time before which nobody tries again.
    pub retries: u8,
    pub retry_at: Duration,
    /// Until when a drawn auditor that is between coordinators is waited for.
    pub auditor_due: Option<Duration>,
    /// The last worker to run it, which still has its inputs.
    pub last_worker: Option<NodeId>,
    /// The root that its readers were told of, and whether its holders have changed since.
    pub announced: Option<Root>,
    pub holders_changed: bool,
    /// It has a readable output, and a holder that can be counted on.
    pub is_held: bool,
    /// It is held, and cleared for its readers.
    pub available: bool,
    /// Somebody is to run it, so its inputs must be kept available.
    pub wants_inputs: bool,
}

impl Board {
    pub fn new(job: &Job) -> Self {
        let stage =
            |tasks: u32| StageBoard { slots: vec![Slot::default(); tasks as usize], ..Default::default() };
        Self {
            stages: job.pipeline.stages.iter().map(|of| stage(of.tasks)).collect(),
            queues: Default::default(),
            running: Default::default(),
            closing: None,
            crew: Crew::default(),
            outage: None,
        }
    }

    pub fn stage(&self, stage: u8) -> &StageBoard {
        &self.stages[usize::from(stage)]
    }

    pub fn stage_mut(&mut self, stage: u8) -> &mut StageBoard {
        &mut self.stages[usize::from(stage)]
    }

    pub fn slot(&self, task: TaskId) -> &Slot {
        &self.stage(task.stage).slots[task.index as usize]
    }

    pub fn slot_mut(&mut self, task: TaskId) -> &mut Slot {
        &mut self.stage_mut(task.stage).slots[task.index as usize]
    }
}
