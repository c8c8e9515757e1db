//! Workers' answers. Whatever an attempt was for, its answer has one of three effects: it becomes the output of a task
//! that has no current one, it agrees with the current one, or it dissents and opens a dispute.

use assay_commitment::Root;
use assay_dataflow::TaskId;
use assay_protocol::{Answer, AttemptKind, Commitment};

use super::{Work, replace::ReplacementError};
use crate::{AccountId, Outcome, OutputStatus, Signer, Task};

/// Speculative attempts and restorations add signers who were not drawn, and so prove nothing. Only this many are kept.
const UNDRAWN_SIGNERS_MAX: usize = 8;

impl Work<'_> {
    pub fn answer(&mut self, account: AccountId, answer: Answer, kind: AttemptKind) -> Outcome {
        let Commitment { task: id, attempt, root, .. } = answer.commitment.body;
        let task = self.job.task(id);
        if task.signers.iter().chain(&task.dissenters).any(|seen| seen.commitment.body.attempt == attempt) {
            return Outcome::Done;
        }
        if !self.is_current(id, &answer.commitment.body) {
            return self.overtaken_answer(id, &answer);
        }
        let is_auditor = task.auditors.contains(&account);
        let signer = Signer { account, vouches: is_auditor, commitment: answer.commitment.clone() };
        match task.root() {
            Some(current) if current == root => self.update(id, |task| task.record_answer(signer, true)),
            Some(_) => self.update(id, |task| task.record_answer(signer, false)),
            None => match self.replacement(id, &answer) {
                Ok(replacement) => {
                    self.install(id, replacement);
                    self.update(id, |task| task.signers = vec![Signer { vouches: true, ..signer }]);
                }
                Err(ReplacementError::Malformed) => self.update(id, |task| task.record_answer(signer, false)),
                Err(ReplacementError::Outdated) => return Outcome::Stale,
            },
        }
        let progress = &mut self.job.progress;
        progress.runs += 1;
        progress.audits += u64::from(is_auditor);
        progress.regenerated += u64::from(kind == AttemptKind::Restore);
        Outcome::Done
    }

    /// An answer for inputs that have been replaced is no evidence, but where the task's seal can prove it all the same, it
    /// becomes an output that nobody has signed. Only a task's first answer may, since a false one convicts nobody.
    /// The scheduler proposes one only if an input was replaced during its attempt.
    fn overtaken_answer(&mut self, id: TaskId, answer: &Answer) -> Outcome {
        let Commitment { job, program, root, .. } = answer.commitment.body;
        let is_overtaken = |mappers| self.job.counts(mappers).recomputed > 0;
        let may_stand = self.job.is_left_to_its_seal(id)
            && self.job.task(id).status == OutputStatus::Uncommitted
            && self.job.pipeline.producer_stage(id.stage).is_some_and(is_overtaken)
            && (job, program) == (self.job.id, self.job.program)
            && root != Root::REJECTED;
        match self.replacement(id, answer) {
            Ok(replacement) if may_stand => {
                self.install(id, replacement);
                self.job.progress.runs += 1;
                Outcome::Done
            }
            _ => Outcome::Stale,
        }
    }

    /// Whether a commitment is about this task, this program, and the inputs as they are now.
    pub(super) fn is_current(&self, id: TaskId, commitment: &Commitment) -> bool {
        (commitment.job, commitment.task, commitment.program) == (self.job.id, id, self.job.program)
            && self.job.manifest(id) == Some(commitment.manifest)
    }
}

impl Task {
    /// Records a further answer, which also closes its account's audit.
    fn record_answer(&mut self, signer: Signer, agrees: bool) {
        self.auditors.retain(|&auditor| auditor != signer.account);
        self.disputed |= !agrees;
        let side = if agrees { &mut self.signers } else { &mut self.dissenters };
        if signer.vouches || side.iter().filter(|signer| !signer.vouches).count() < UNDRAWN_SIGNERS_MAX {
            side.push(signer);
        }
    }
}
