//! Draws, and audits that get no answer.
//!
//! The scheduler draws auditors at random after it sees a commitment here, and the first draw to be logged stands. From
//! then on the task is owed that many vouchers: an auditor who is silent or convicted is replaced, never waived.

use assay_commitment::Root;
use assay_dataflow::{ProofMethod, Risk, TaskId};

use super::Work;
use crate::{AccountId, Job, Outcome, Silence};

/// After this many silent auditors a notary takes the task, so that colluders cannot force new draws until one suits
/// them. [`Risk`] counts on there being one new draw at most.
const SILENCES_MAX: u8 = 2;

impl Job {
    /// The least number of auditors to draw now, or `None` if no draw is due.
    pub fn auditors_owed(&self, id: TaskId) -> Option<usize> {
        let task = self.task(id);
        if !task.is_readable() || task.disputed || task.adjudicated || self.is_sealed(id) {
            return None;
        }
        let promised = usize::from(task.promised.unwrap_or(0)).max(self.vouchers_needed(id));
        let owed = promised.saturating_sub(task.vouchers() + task.auditors.len());
        (task.promised.is_none() || owed > 0).then_some(owed)
    }

    /// How many auditors the pipeline's risk demands for the task's present output, if audits prove it.
    pub fn auditors_needed(&self, id: TaskId) -> Option<usize> {
        let ProofMethod::FullAudit(auditors @ 1..) = self.pipeline.stage(id.stage).proof_method else {
            return None;
        };
        Some(usize::from(auditors) + usize::from(Risk::extra_auditors(self.task(id).retries)))
    }

    /// How many accounts must vouch for a task's output for that to prove it. A [narrowed](Risk) draw has one more, whose silence must not
    /// waive it. No release before format 8 drew more than it had to, so their logs mean what they did.
    pub(super) fn vouchers_needed(&self, id: TaskId) -> usize {
        match self.auditors_needed(id) {
            Some(auditors) => (1 + auditors).max(self.task(id).promised.unwrap_or(0).into()),
            None => matches!(self.pipeline.stage(id.stage).proof_method, ProofMethod::FullAudit(0)).into(),
        }
    }
}

impl Work<'_> {
    pub fn draw(&mut self, id: TaskId, root: Root, auditors: Vec<AccountId>) -> Outcome {
        if self.job.task(id).root() != Some(root) || self.job.auditors_owed(id).is_none() {
            return Outcome::Stale;
        }
        let needed = self.job.vouchers_needed(id);
        self.update(id, |task| {
            for account in auditors {
                if !task.involves(account) {
                    task.auditors.push(account);
                }
            }
            let promised = task.vouchers() + task.auditors.len();
            // Too few accounts were left to draw from, for the proof or to replace a silent auditor.
            task.disputed = promised < needed || (task.silences > 0 && task.auditors.is_empty());
            task.promised = Some(promised.try_into().unwrap_or(u8::MAX));
        });
        Outcome::Done
    }

    pub fn end_audit(&mut self, id: TaskId, auditor: AccountId, why: Silence) -> Outcome {
        let is_sealed = self.job.is_sealed(id);
        if !self.job.task(id).auditors.contains(&auditor) || (why == Silence::Overdue && !is_sealed) {
            return Outcome::Stale;
        }
        self.update(id, |task| {
            task.auditors.retain(|&open| open != auditor);
            if !is_sealed {
                task.silences = task.silences.saturating_add(1);
                task.disputed |= why == Silence::Starved || task.silences >= SILENCES_MAX;
            }
        });
        Outcome::Done
    }
}
