//! Invalidating what a lie has reached, and nothing else.
//!
//! Taint spreads one step at a time, and only along pieces that really changed. A conviction voids the liar's own
//! outputs and touches nothing downstream. When one is redone its table is compared with the old, and only the
//! readers of differing pieces go stale; when those are redone, the same again. A sealed output stops it.

use assay_commitment::NodeId;
use assay_dataflow::TaskId;

use super::Work;
use crate::{AccountId, Job, OutputStatus, SealState, Taint};

impl Job {
    /// Whether one lie in this stage can reach every task of the next.
    pub fn feeds_a_shuffle(&self, stage: u8) -> bool {
        self.pipeline.shuffled_to(stage).is_some()
    }

    /// Whether the task's seal, and not a change of its inputs, decides if its output is redone.
    ///
    /// A user's tally may not tell a mapper's pieces from another encoding of the same items. Such a lie passes every check
    /// and changes no reducer's output, but its mapper could have all reducers begin again by letting it be found. Their
    /// seals are held against the job's input, so they need no mapper to be right.
    pub fn is_left_to_its_seal(&self, id: TaskId) -> bool {
        self.pipeline.has_user_seals() && self.pipeline.is_sealed_against_input(id.stage)
    }

    /// Whether the output was made from inputs that have been replaced since, so that nobody answers for it.
    pub(super) fn is_unsigned(&self, id: TaskId) -> bool {
        self.is_left_to_its_seal(id) && self.task(id).signers.is_empty() && !self.task(id).adjudicated
    }
}

impl Work<'_> {
    pub(super) fn invalidate_readers(
        &mut self,
        producer: TaskId,
        changed_pieces: &[u32],
        taint: Option<u32>,
    ) {
        // They are consecutive. Walking to each of 65,536 would hold up the log for a minute.
        let mut consumers = self.job.pipeline.consumers(producer);
        let (count, Some(first)) = (consumers.len(), consumers.next()) else { return };
        for &piece in changed_pieces.iter().filter(|&&piece| (piece as usize) < count) {
            let reader = TaskId::new(first.stage, first.index + piece);
            let task = self.job.task(reader);
            // A seal that was held against audited outputs is worth nothing once one of those is overturned.
            let is_spared =
                task.seal == SealState::Holds && !self.job.pipeline.descends_from_audits(reader.stage);
            let is_tainted = task.status == OutputStatus::Current && !is_spared;
            let is_in_doubt = task.seal == SealState::Unchecked && self.job.is_left_to_its_seal(reader);
            if task.output.is_some() || task.disputed {
                self.update(reader, |task| task.clear_answers());
            }
            if is_tainted && is_in_doubt {
                self.update(reader, |task| task.taint = taint);
            } else if is_tainted {
                self.invalidate(reader, OutputStatus::Stale, taint);
            }
        }
    }

    /// Removes a convicted account from every task. An output that no other worker, notary or seal confirms becomes
    /// void.
    pub fn withdraw(&mut self, account: AccountId, worker: NodeId, conviction: usize) {
        let ever = self
            .job
            .involvements
            .range((account, TaskId::new(0, 0))..=(account, TaskId::new(u8::MAX, u32::MAX)));
        let touched: Vec<_> =
            ever.map(|&(_, id)| id).filter(|&id| self.job.task(id).involves(account)).collect();
        for id in touched {
            let had_signed = self.job.task(id).signers.iter().any(|signer| signer.account == account);
            self.update(id, |task| {
                task.signers.retain(|signer| signer.account != account);
                task.auditors.retain(|&auditor| auditor != account);
            });
            if had_signed {
                let (taint, task) = (self.taint_for(worker, conviction), self.job.task(id));
                if task.signers.is_empty() && !task.adjudicated && !self.job.is_sealed(id) {
                    self.invalidate(id, OutputStatus::Void, Some(taint));
                } else {
                    self.job.taints[taint as usize].spared += 1;
                }
            }
        }
    }

    /// Records that a seal is broken. If nobody answers for the output, a worker simply runs the task again.
    pub(super) fn break_seal(&mut self, id: TaskId, is_oversized: bool) {
        if self.job.is_unsigned(id) {
            self.invalidate(id, OutputStatus::Stale, self.job.task(id).taint);
        } else {
            self.update(id, |task| (task.seal, task.is_oversized) = (SealState::Broken, is_oversized));
        }
    }

    pub(super) fn invalidate(&mut self, id: TaskId, status: OutputStatus, taint: Option<u32>) {
        self.update(id, |task| {
            (task.status, task.seal) = (status, SealState::Unchecked);
            task.auditors.clear();
        });
        taint.into_iter().for_each(|taint| self.blame_on(id, taint));
    }

    /// Records which conviction a task's output is being replaced for.
    pub(super) fn blame_on(&mut self, id: TaskId, taint: u32) {
        let is_new = !self.job.task(id).counted_by.contains(&taint);
        if is_new {
            self.job.taints[taint as usize].add(id);
        }
        self.update(id, |task| {
            task.taint = Some(taint);
            task.counted_by.extend(is_new.then_some(taint));
        });
    }

    /// The job's record of a conviction, begun if there is none.
    pub(super) fn taint_for(&mut self, worker: NodeId, conviction: usize) -> u32 {
        let taints = &mut self.job.taints;
        taints.iter().rposition(|taint| taint.conviction == conviction).unwrap_or_else(|| {
            let tainted = vec![0; self.job.stages.len()];
            taints.push_back(Taint { conviction, worker, tainted, sample: Vec::new(), spared: 0 });
            taints.len() - 1
        }) as u32
    }
}
