//! For how long a job has not moved, and what has been tried since. `standstill` decides what follows.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{AccountId, UnixTime};
use assay_protocol::{AttemptId, AttemptKind};

use crate::params::PATIENCE_DOUBLINGS_MAX;

/// One job's watch.
#[derive(Default)]
pub(crate) struct Watch {
    /// How much of the job's patience has been spent since it last moved, or since the last step.
    pub spent: f64,
    /// When it last moved, for people to read.
    pub moved_on: UnixTime,
    pub looked_at: Duration,

    /// How often false alarms have doubled its patience.
    pub doublings: u32,
    pub alarm: Option<Alarm>,
    /// The notaries' attempts that an alarm has started. They may outlast it.
    pub helpers: BTreeSet<AttemptId>,
    /// Until when an account gets the job's tasks only for want of another.
    pub left_out: BTreeMap<AccountId, Duration>,
    /// No reducer starts before all its inputs have holders.
    pub holds_readers: bool,
    pub arrivals: Arrivals,
}

/// One standstill, from its first step until the job moves by itself.
#[derive(Default)]
pub(crate) struct Alarm {
    pub raised: Duration,
    /// The tasks that helpers have finished, and those that only follow from them.
    pub helped: BTreeSet<TaskId>,
    /// Attempts have been ended, or accounts left out.
    pub has_intervened: bool,
    /// A helper has made a mapper's output. Until then, the workers that waited for it can show that they need no more.
    pub readers_due: Duration,
    pub step: Step,
}

/// One patience of an [`Alarm`].
#[derive(Default)]
pub(crate) struct Step {
    /// The first is 1.
    pub number: u32,
    /// It is the third or a later one, and nothing was finished in the one before.
    pub is_last_resort: bool,
    /// What helpers are to do next, the last first, and when that is worked out again.
    pub to_help: Vec<(TaskId, AttemptKind)>,
    pub list_at: Duration,
    pub tried: BTreeSet<(TaskId, AttemptKind)>,
    /// The notaries that have failed to help by a fault of their own, and whether that was a want of room.
    pub failed: BTreeMap<NodeId, bool>,
    pub has_helped: bool,
    pub accounts_left_out: usize,
}

/// What has reached the notaries since the job last moved.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// All tries at one read count together, so bytes that come a second time are worth nothing.
    pub reads: BTreeMap<(TaskId, AttemptKind), WatchedRead>,
    /// For each account that holds something which they lack, the time that its bytes have not paid for.
    pub unpaid: BTreeMap<AccountId, Duration>,
}

/// One read of the notaries.
#[derive(Default)]
pub(crate) struct WatchedRead {
    /// The least share that has been missing of each output.
    pub least_missing: Vec<(u32, f64)>,
    pub unpaid: Duration,
}

impl Watch {
    /// The job has moved by itself. If it `was_only_slow`, it gets more time from now on than it has just needed.
    pub fn reset(&mut self, was_only_slow: bool) {
        if let Some(alarm) = self.alarm.take().filter(|_| was_only_slow) {
            self.doublings = PATIENCE_DOUBLINGS_MAX.min(self.doublings + alarm.step.number.ilog2() + 1);
        }
        self.spent = 0.0;
        self.arrivals = Arrivals::default();
    }

    /// Begins the next step, which raises the alarm if need be, and returns its number.
    pub fn begin_step(&mut self, now: Duration) -> u32 {
        let alarm = self.alarm.get_or_insert_with(|| Alarm { raised: now, ..Alarm::default() });
        // The notaries may be out for hours, and need not be tried every minute.
        if !alarm.step.failed.is_empty() && !alarm.step.has_helped && alarm.step.number >= 3 {
            self.doublings = PATIENCE_DOUBLINGS_MAX.min(self.doublings + 1);
        }
        let is_last_resort = alarm.step.number >= 2 && !alarm.step.has_helped;
        alarm.step = Step { number: alarm.step.number.saturating_add(1), is_last_resort, ..Step::default() };
        self.spent = 0.0;
        alarm.step.number
    }

    pub fn leave_out(&mut self, account: AccountId, until: Duration) {
        self.left_out.insert(account, until);
        self.arrivals.unpaid.remove(&account);
        self.alarm.iter_mut().for_each(|alarm| alarm.has_intervened = true);
    }

    pub fn is_left_out(&self, account: AccountId, now: Duration) -> bool {
        self.left_out.get(&account).is_some_and(|&until| now < until)
    }
}
