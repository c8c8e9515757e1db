//! What one stage is waiting for, and until when. `backstop` decides what goes in here, and what happens afterwards.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_dataflow::{JobId, TaskId};
use assay_ledger::{NotedWait, RescueStep};
use assay_protocol::AttemptId;
use serde::{Deserialize, Serialize};

/// The waits of one stage's tasks.
#[derive(Default)]
pub(crate) struct Waits {
    clock: StageTime,
    by_task: BTreeMap<u32, Wait>,
    /// The waits that have no rescue yet, the first to be overdue first.
    by_deadline: BTreeSet<(StageTime, u32)>,
    pub rescues: BTreeMap<u32, Overdue>,
    /// The outputs that a notary's overdue run of a later task has not received.
    pub lacked: BTreeSet<u32>,
}

/// Time on a stage's own clock, in billionths of its allowance. An allowance changes with the fleet, and time that has
/// passed must keep the worth that it had.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StageTime(u64);

/// One allowance, or one patience, in the units of a [`NotedWait`].
pub(crate) const WHOLE_WAIT: u64 = 1_000_000_000;

/// What a job waits for from one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaited {
    /// An output, from any runner.
    Answer,
    /// Its auditors' answers.
    Audits,
    /// Its output's bytes, which a notary has to read.
    Bytes,
    /// A notary's run of it.
    NotaryRun,
}

/// One task's wait.
#[derive(Clone, Copy)]
pub(crate) struct Wait {
    pub awaited: Awaited,
    pub since: Duration,
    deadline: StageTime,
}

/// What the backstop has done about an overdue wait.
#[derive(Default)]
pub(crate) struct Overdue {
    pub attempts: Vec<AttemptId>,
    pub step: RescueStep,
    /// When the next step is due.
    pub deadline: StageTime,
}

impl Waits {
    /// Moves the stage's clock on by this share of an allowance.
    pub fn advance(&mut self, allowances: f64) {
        self.clock.0 += (allowances * WHOLE_WAIT as f64) as u64;
    }

    pub fn has_passed(&self, deadline: StageTime) -> bool {
        deadline <= self.clock
    }

    /// The deadline of something that begins now.
    pub fn next_deadline(&self) -> StageTime {
        StageTime(self.clock.0 + WHOLE_WAIT)
    }

    pub fn awaited(&self, index: u32) -> Option<Awaited> {
        self.by_task.get(&index).map(|wait| wait.awaited)
    }

    pub fn tasks(&self) -> impl Iterator<Item = u32> {
        self.by_task.keys().copied()
    }

    /// Records what a task is now awaited for. It has one deadline for its answer, and one for all that follows.
    pub fn set(&mut self, index: u32, awaited: Option<Awaited>, now: Duration) {
        if let (Some(wait), Some(awaited)) = (self.by_task.get_mut(&index), awaited)
            && (wait.awaited == Awaited::Answer) == (awaited == Awaited::Answer)
        {
            wait.awaited = awaited;
            return;
        }
        if let Some(ended) = self.by_task.remove(&index) {
            self.by_deadline.remove(&(ended.deadline, index));
            self.rescues.remove(&index);
        }
        if let Some(awaited) = awaited {
            // The notary that lacks it has waited for an allowance already.
            let deadline = if self.lacked.contains(&index) { self.clock } else { self.next_deadline() };
            self.by_task.insert(index, Wait { awaited, since: now, deadline });
            self.by_deadline.insert((deadline, index));
        }
    }

    /// Begins rescues of the waits that have been overdue longest, until there are `rescues_max`.
    pub fn begin_rescues(&mut self, rescues_max: usize) {
        while self.rescues.len() < rescues_max
            && let Some(&(deadline, index)) = self.by_deadline.first()
            && self.has_passed(deadline)
        {
            self.by_deadline.pop_first();
            self.rescues.insert(index, Overdue::default());
        }
    }

    /// The rescues, and as many of the other waits as would be rescued next. Those behind them have to wait their turn anyway.
    pub fn notes(&self, job: JobId, stage: u8, rescues_max: usize) -> impl Iterator<Item = NotedWait> {
        let next = self.by_deadline.iter().take(rescues_max.saturating_sub(self.rescues.len()));
        self.rescues.keys().chain(next.map(|(_, index)| index)).map(move |index| {
            let (wait, rescue) = (self.by_task[index], self.rescues.get(index));
            let deadline = rescue.map_or(wait.deadline, |rescue| rescue.deadline);
            NotedWait {
                job,
                task: TaskId::new(stage, *index),
                is_for_answer: wait.awaited == Awaited::Answer,
                is_lacked: self.lacked.contains(index),
                left: deadline.0.saturating_sub(self.clock.0) as u32,
                rescue: rescue.map(|rescue| (rescue.step, rescue.attempts.clone())),
            }
        })
    }

    /// Goes on with an earlier leader's wait.
    pub fn resume(&mut self, noted: &NotedWait, now: Duration) {
        let (index, deadline) = (noted.task.index, StageTime(self.clock.0 + u64::from(noted.left)));
        let awaited = if noted.is_for_answer { Awaited::Answer } else { Awaited::Bytes };
        self.set(index, None, now);
        self.by_task.insert(index, Wait { awaited, since: now, deadline });
        self.lacked.extend(noted.is_lacked.then_some(index));
        match noted.rescue.clone() {
            Some((step, attempts)) => _ = self.rescues.insert(index, Overdue { attempts, step, deadline }),
            None => _ = self.by_deadline.insert((deadline, index)),
        }
    }

    /// The task that has been awaited longest, or nearly so.
    pub fn longest(&self) -> Option<(u32, Wait)> {
        let candidates = self.rescues.keys().chain(self.by_deadline.first().map(|(_, index)| index));
        candidates.map(|&index| (index, self.by_task[&index])).min_by_key(|(_, wait)| wait.since)
    }
}
