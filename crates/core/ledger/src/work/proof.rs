//! What counts as proof, and the entries that finalize a job.
//!
//! This file is the whole of the promise that no lie reaches a result. Audits only find liars sooner.

use assay_commitment::{Hash, PieceRef, Root};
use assay_dataflow::{ProofMethod, TaskId};
use assay_protocol::Finalization;

use super::Work;
use crate::{Ending, Job, Outcome, Phase, SealState, UnixTime};

impl Job {
    /// Whether the task's output is proven, given which of its producers' are.
    fn meets_proof_method(&self, id: TaskId) -> bool {
        let task = self.task(id);
        task.is_readable()
            && (task.stored || !self.pipeline.feeds_seal_unsealed(id.stage))
            && match self.pipeline.stage(id.stage).proof_method {
                ProofMethod::NextSeal => false,
                ProofMethod::Seal => task.seal == SealState::Holds && self.is_anchored(id),
                ProofMethod::JointSeal => task.seal == SealState::Holds,
                ProofMethod::NotaryRun | ProofMethod::FullAudit(_) => {
                    self.is_confirmed(id) && self.inputs_proven(id)
                }
            }
    }

    /// Whether the task's output follows from its inputs, going by a notary's run or by all the auditors of a full audit.
    pub fn is_confirmed(&self, id: TaskId) -> bool {
        let task = self.task(id);
        let is_audited = matches!(self.pipeline.stage(id.stage).proof_method, ProofMethod::FullAudit(_));
        let is_unanimous = task.promised.is_some() && task.auditors.is_empty() && !task.disputed;
        task.adjudicated || is_audited && is_unanimous && task.vouchers() >= self.vouchers_needed(id)
    }

    /// Whether seals have proven the output, so that its signers no longer matter: its own seal, or those of all its
    /// readers.
    pub fn is_sealed(&self, id: TaskId) -> bool {
        match self.pipeline.stage(id.stage).proof_method {
            ProofMethod::NextSeal => self.is_proven_by_next(id.stage),
            // Only an audit can show that a user's seal is unsound, so one that was drawn must be finished.
            _ if self.pipeline.has_user_seals() && !self.task(id).auditors.is_empty() => false,
            _ => self.task(id).seal == SealState::Holds,
        }
    }

    /// Whether what the task's seal is checked against, a tally or the inputs themselves, comes from proven bytes.
    pub fn is_anchored(&self, id: TaskId) -> bool {
        self.pipeline.stage(id.stage).proof_method == ProofMethod::Seal
            && (self.pipeline.is_sealed_against_input(id.stage) || self.inputs_proven(id))
    }

    /// Whether only its length keeps an output from a seal that is sound at any length. A user's may rely on its limit.
    pub fn may_waive_length(&self, id: TaskId) -> bool {
        let task = self.task(id);
        task.is_oversized && task.seal == SealState::Broken && !self.pipeline.has_user_seals()
    }

    /// Whether every file of the result is proven and stored, going by the stages' figures.
    pub fn is_complete(&self) -> bool {
        let mut stages = self.pipeline.stages.iter().zip(&self.stages);
        stages.all(|(stage, counts)| {
            !stage.writes_result() || (counts.proven, counts.stored) == (stage.tasks, stage.tasks)
        })
    }

    /// Whether the task leaves nothing in the way of finalizing. It trusts no running figure.
    pub fn is_finished(&self, id: TaskId) -> bool {
        let (task, is_result) = (self.task(id), self.pipeline.stage(id.stage).writes_result());
        task.auditors.is_empty()
            && !task.disputed
            && (!is_result || (task.stored && self.meets_proof_method(id)))
    }

    /// The rule itself: every task is finished. Visiting 400,000 would stall the log, so it goes by the stages'
    /// figures. The result's tasks were each asked too, when they were listed for the notary.
    fn may_finalize(&self) -> bool {
        let may = self.is_complete() && self.stages.iter().all(|stage| stage.auditing + stage.disputed == 0);
        debug_assert_eq!(may, self.pipeline.tasks().all(|id| self.is_finished(id)));
        may
    }
}

impl Work<'_> {
    /// Brings a task's `proven` up to date, and then that of all tasks whose proof rests on it.
    pub(super) fn review_proof(&mut self, id: TaskId) {
        let proven = self.job.meets_proof_method(id);
        if proven == self.job.task(id).proven {
            return;
        }
        let was_whole = self.job.stage_proven(id.stage);
        self.write(id, |task| task.proven = proven);
        // Readers across a shuffle care only for the stage as a whole. This spares four million visits.
        if !self.job.feeds_a_shuffle(id.stage) || was_whole != self.job.stage_proven(id.stage) {
            self.job.pipeline.consumers(id).for_each(|consumer| self.review_proof(consumer));
        }
    }

    pub fn sealed(&mut self, id: TaskId, root: Root, tally_round: u8, holds: bool, at: UnixTime) -> Outcome {
        let task = self.job.task(id);
        let is_current = self.job.sealed_root(id) == Some(root) && tally_round == self.job.tally_round;
        if !is_current || task.seal != SealState::Unchecked || !self.job.is_anchored(id) {
            return Outcome::Stale;
        }
        if !holds {
            self.break_seal(id, false);
            return Outcome::Done;
        }
        if task.has_displaced_sealed {
            let cause = format!("it accepts two different outputs of {}", self.job.describe(id));
            return self.fail_as_unsound(&cause, at);
        }
        for sealed in self.job.members(id).chain([id]) {
            let stored = self.job.pipeline.stage(sealed.stage).writes_result();
            self.update(sealed, |task| {
                task.seal = SealState::Holds;
                task.is_oversized = false;
                task.stored |= stored;
            });
        }
        Outcome::Done
    }

    /// Has a notary run the task, as a broken seal does. If that run agrees, the seal is checked after all.
    pub fn oversized(&mut self, id: TaskId, root: Root) -> Outcome {
        let task = self.job.task(id);
        let is_due = task.seal == SealState::Unchecked && self.job.is_anchored(id);
        if self.job.sealed_root(id) != Some(root) || !is_due || self.job.seals_only_notaries_runs(id) {
            return Outcome::Stale;
        }
        if task.adjudicated {
            self.dispute_members(id);
        } else {
            self.break_seal(id, true);
        }
        Outcome::Done
    }

    /// Takes back a finding that an output is too long. That proves nothing: the seal still has to hold.
    pub fn waive_length(&mut self, id: TaskId) -> Outcome {
        if !self.job.may_waive_length(id) {
            return Outcome::Stale;
        }
        self.update(id, |task| (task.seal, task.is_oversized) = (SealState::Unchecked, false));
        Outcome::Done
    }

    pub fn persisted(&mut self, id: TaskId, root: Root) -> Outcome {
        if self.job.task(id).root() != Some(root) {
            return Outcome::Stale;
        }
        self.update(id, |task| task.stored = true);
        Outcome::Done
    }

    /// The listing must be of the outputs as they are now, which are then the ones that are proven.
    pub fn finalize(
        &mut self,
        revision: u64,
        root: Hash,
        listing: PieceRef,
        bytes: u64,
        at: UnixTime,
    ) -> Outcome {
        if revision != self.job.revision || !self.job.may_finalize() {
            return Outcome::Stale;
        }
        self.end_with_result(root, listing, bytes, at)
    }

    /// Repeats what [`finalize`](Self::finalize) decided before a restore. That proof holds for the same input and pipeline.
    pub fn finalize_again(&mut self, record: Finalization, at: UnixTime) -> Outcome {
        if self.job.is_open() || record.plan != self.job.plan() {
            return Outcome::Stale;
        }
        // Who ran the tasks is forgotten, but a finalized job must not be shown as half done.
        self.job.progress.committed = self.job.progress.tasks;
        for (stage, counts) in self.job.pipeline.stages.iter().zip(&mut self.job.stages) {
            (counts.current, counts.committed, counts.proven) = (stage.tasks, stage.tasks, stage.tasks);
            (counts.auditing, counts.disputed, counts.broken) = (0, 0, 0);
            if stage.writes_result() {
                counts.stored = stage.tasks;
            }
        }
        // Only proven runs earn credit, and these were never checked against that result.
        (self.job.earnings, self.job.vouching_runs) = Default::default();
        self.end_with_result(record.root, record.listing, record.bytes, at)
    }

    fn end_with_result(&mut self, root: Hash, listing: PieceRef, bytes: u64, at: UnixTime) -> Outcome {
        (self.job.phase, self.job.result_bytes) = (Phase::Finalized, bytes);
        self.job.ending = Some(Ending::Finalized { root, listing, at });
        Outcome::Done
    }
}
