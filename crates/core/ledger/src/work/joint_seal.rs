//! One seal for a task, the *sealer*, and its consumers, the *members*. In the k-mer job they are a reducer and its graph tasks.
//!
//! The seal reads the members' outputs together, and holds them against the job's input. A member is proven by a finding that
//! names its root, and by nothing else. The sealer's own output is never read. Its `seal` is the state of the group:
//!
//! - `Holds` once every member's does. The sealer and the mappers are then needed no more. Its output may still be false.
//! - `Broken` if the members' present outputs have failed the check, or one is a rejection.
//! - `Unchecked` otherwise.
//!
//! A broken seal convicts nobody. A notary runs the sealer, and names the mappers at fault. If that finds no liar, it runs the
//! members, from the output that it has just made. `journal/joint-seal.md` has the argument.

use assay_commitment::Root;
use assay_dataflow::TaskId;
use assay_protocol::manifest;

use super::Work;
use crate::{Job, SealState, Task};

impl Job {
    /// What a finding about the task's seal must name: the root of its output, or the manifest of its members' outputs.
    pub fn sealed_root(&self, id: TaskId) -> Option<Root> {
        if !self.pipeline.has_joint_seals(id.stage) {
            return self.task(id).root();
        }
        let roots = self.pipeline.consumers(id).filter_map(|member| self.task(member).root());
        self.are_members_ready(id).then(|| Root(manifest(roots)))
    }

    /// Whether the sealer and all its members have outputs, and none of the members' is in dispute.
    pub fn are_members_ready(&self, sealer: TaskId) -> bool {
        let (stage, members) = self.pipeline.sealed_tasks(sealer);
        // They mostly finish in order, so this seldom looks at more than one.
        let mut last_first = members.rev().map(|index| self.task(TaskId::new(stage, index)));
        self.task(sealer).is_readable() && last_first.all(|member| member.is_readable() && !member.disputed)
    }

    /// Whether a notary's own runs gave all that the task's seal reads.
    pub fn seals_only_notaries_runs(&self, id: TaskId) -> bool {
        let (stage, mut tasks) = self.pipeline.sealed_tasks(id);
        tasks.all(|index| self.task(TaskId::new(stage, index)).adjudicated)
    }

    /// The tasks that share this one's seal.
    pub(super) fn members(&self, sealer: TaskId) -> impl Iterator<Item = TaskId> + use<> {
        let has_members = self.pipeline.has_joint_seals(sealer.stage);
        self.pipeline.consumers(sealer).take_while(move |_| has_members)
    }
}

/// A rejection that a notary is about to settle breaks nothing yet.
fn breaks_the_seal(member: &Task) -> bool {
    member.is_rejection() && !member.disputed
}

impl Work<'_> {
    /// Brings a group's state up to date after a change to one of its tasks, whose root was `before`.
    pub(super) fn review_joint_seal(&mut self, id: TaskId, before: Option<Root>) {
        let sealer = self.job.pipeline.joint_sealer(id);
        let head = sealer.unwrap_or(id);
        if !self.job.pipeline.has_joint_seals(head.stage) || !self.job.task(head).is_readable() {
            return;
        }
        let (task, state) = (self.job.task(id), self.job.task(head).seal);
        let mut members = self.job.members(head).map(|member| self.job.task(member));
        let next = match (sealer, state) {
            (Some(_), SealState::Holds) if task.seal != SealState::Holds => SealState::Unchecked,
            (Some(_), SealState::Broken) if task.root() != before => SealState::Unchecked,
            (Some(_), SealState::Unchecked) if breaks_the_seal(task) => SealState::Broken,
            (None, SealState::Unchecked) if members.any(breaks_the_seal) => SealState::Broken,
            (None, SealState::Unchecked) if self.are_members_sealed(head) => SealState::Holds,
            _ => return,
        };
        self.update(head, |task| {
            task.seal = next;
            task.is_oversized = false;
        });
    }

    fn are_members_sealed(&self, sealer: TaskId) -> bool {
        self.job.members(sealer).all(|member| self.job.task(member).seal == SealState::Holds)
    }

    /// Has a notary run each member that none has run on its present input, and puts the seal off until then. Returns whether
    /// there was one.
    pub(super) fn dispute_members(&mut self, sealer: TaskId) -> bool {
        let is_suspect = |task: &Task| task.root().is_some() && !task.adjudicated;
        let suspects: Vec<_> = self.job.members(sealer).filter(|&it| is_suspect(self.job.task(it))).collect();
        for &suspect in &suspects {
            self.update(suspect, |task| task.disputed = true);
        }
        if !suspects.is_empty() {
            self.update(sealer, |task| task.seal = SealState::Unchecked);
        }
        !suspects.is_empty()
    }

    /// A member whose input a notary's own run has rejected.
    pub(super) fn rejecting_member(&self, sealer: TaskId) -> Option<TaskId> {
        self.job.members(sealer).find(|&it| self.job.task(it).is_rejection() && self.job.task(it).adjudicated)
    }
}
