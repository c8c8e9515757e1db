//! Workers' answers. Whatever an attempt was for, its answer meets one of three fates: it becomes the output
//! of a task that has none standing, it agrees with the standing one, or it dissents and opens a dispute.

use assay_commit::Root;
use assay_dataflow::{Cover, TaskId};
use assay_protocol::{Answer, Commitment, Duty, INLINE_PIECES_MAX, Table};

use super::Work;
use crate::{AccountId, Outcome, Output, Phase, SealState, Signer, Standing, Task};

/// Hedges and restorations add signers who prove nothing. A few are evidence enough.
const BYSTANDERS_MAX: usize = 8;

/// An output ready to be installed, and how it differs from the one before.
pub(super) struct Replacement {
    output: Output,
    changed_pieces: Vec<u32>,
}

pub(super) enum Unfit {
    /// The root's table was not shown, or was compared with an output that has since been replaced.
    Outdated,
    /// No honest run gives such a table.
    Malformed,
}

impl Work<'_> {
    pub fn answer(&mut self, account: AccountId, answer: Answer, duty: Duty) -> Outcome {
        let Commitment { task: id, attempt, root, .. } = answer.commitment.body;
        let task = self.job.task(id);
        if task.signers.iter().chain(&task.dissenters).any(|seen| seen.commitment.body.attempt == attempt) {
            return Outcome::Done;
        }
        if !self.is_current(id, &answer.commitment.body) {
            return Outcome::Stale;
        }
        let is_auditor = task.auditors.contains(&account);
        let signer = Signer { account, vouches: is_auditor, commitment: answer.commitment.clone() };
        match task.root() {
            Some(standing) if standing == root => self.update(id, |task| task.hear(signer, true)),
            Some(_) => self.update(id, |task| task.hear(signer, false)),
            None => match self.replacement(id, &answer) {
                Ok(replacement) => {
                    self.install(id, replacement);
                    self.update(id, |task| task.signers = vec![Signer { vouches: true, ..signer }]);
                }
                Err(Unfit::Malformed) => self.update(id, |task| task.hear(signer, false)),
                Err(Unfit::Outdated) => return Outcome::Stale,
            },
        }
        let progress = &mut self.job.progress;
        progress.runs += 1;
        progress.audits += u64::from(is_auditor);
        progress.regenerated += u64::from(duty == Duty::Restore);
        Outcome::Done
    }

    /// Whether a commitment is about this task, this program, and the inputs as they are pinned now.
    pub(super) fn is_current(&self, id: TaskId, commitment: &Commitment) -> bool {
        (commitment.job, commitment.task, commitment.program) == (self.job.id, id, self.job.program)
            && self.job.manifest(id) == Some(commitment.manifest)
    }

    pub(super) fn replacement(&self, id: TaskId, answer: &Answer) -> Result<Replacement, Unfit> {
        let (root, pieces) = (answer.commitment.body.root, self.job.pipeline.pieces(id));
        let earlier = self.job.task(id).output.as_ref().filter(|earlier| earlier.root != Root::REJECTED);
        let (output, changed_pieces) = match (&answer.table, earlier) {
            (_, Some(earlier)) if earlier.root == root => (earlier.clone(), Vec::new()),
            _ if root == Root::REJECTED => (Output { root, table: None, bytes: 0 }, (0..pieces).collect()),
            (Table::Omitted, _) => return Err(Unfit::Outdated),
            (Table::Inline(table), _) => {
                let is_inline = table.0.len() <= INLINE_PIECES_MAX as usize;
                check_table(is_inline && table.root() == root, table.0.len() == pieces as usize)?;
                let changed =
                    earlier.and_then(|earlier| earlier.table.as_ref()).map(|t| table.changed_since(t));
                (
                    Output { root, table: Some(table.clone()), bytes: table.bytes() },
                    changed.unwrap_or_default(),
                )
            }
            (Table::Deposited(deposit), _) => {
                let deposit = &deposit.body;
                let is_long = deposit.pieces > INLINE_PIECES_MAX;
                check_table(
                    is_long && (deposit.job, deposit.root) == (self.job.id, root),
                    deposit.pieces == pieces,
                )?;
                let changed = match (earlier, &deposit.changed) {
                    (None, _) => Vec::new(),
                    (Some(earlier), Some((compared, changed))) if *compared == earlier.root => {
                        changed.clone()
                    }
                    (Some(_), _) => return Err(Unfit::Outdated),
                };
                (Output { root, table: None, bytes: deposit.bytes }, changed)
            }
        };
        if output.bytes > self.job.pipeline.stage(id.stage).output_bytes_max {
            return Err(Unfit::Malformed);
        }
        Ok(Replacement { output, changed_pieces })
    }

    /// Makes an output the task's own, as yet signed by nobody, and unsettles the readers of its changed pieces.
    pub(super) fn install(&mut self, id: TaskId, Replacement { output, changed_pieces }: Replacement) {
        let (stage, task) = (self.job.pipeline.stage(id.stage), self.job.task(id));
        let (earlier, taint) = (task.output.as_ref().map(|earlier| earlier.root), task.taint);
        let is_same = earlier == Some(output.root);
        // A rejection conserves nothing, so its seal is broken without anybody having to look.
        let is_broken = stage.cover == Cover::Seal && output.root == Root::REJECTED;
        self.job.revision += u64::from(stage.is_kept() && !is_same);
        self.count_commitment(id, earlier.is_some());
        self.update(id, |task| {
            *task = Task {
                output: Some(output),
                standing: Standing::Good,
                seal: if is_broken { SealState::Broken } else { SealState::Unchecked },
                stored: task.stored && is_same,
                dissenters: std::mem::take(&mut task.dissenters),
                counted_by: std::mem::take(&mut task.counted_by),
                disputed: task.disputed,
                proven: task.proven,
                retries: task.retries.saturating_add(earlier.is_some().into()),
                ..Task::default()
            };
        });
        self.unsettle_readers(id, &changed_pieces, taint);
    }

    fn count_commitment(&mut self, id: TaskId, is_redone: bool) {
        let (counts, progress) = (&mut self.job.stages[usize::from(id.stage)], &mut self.job.progress);
        if is_redone {
            counts.recomputed += 1;
            progress.recomputed += 1;
        } else {
            counts.committed += 1;
            progress.committed += 1;
        }
        self.job.phase = if progress.committed == progress.tasks { Phase::Verifying } else { Phase::Running };
    }
}

/// Only the root's own table can show that the root is false. With any other, a worker that signed the true root
/// could have a notary run each of its tasks, and never be convicted.
fn check_table(is_the_roots: bool, has_right_length: bool) -> Result<(), Unfit> {
    match (is_the_roots, has_right_length) {
        (false, _) => Err(Unfit::Outdated),
        (true, false) => Err(Unfit::Malformed),
        (true, true) => Ok(()),
    }
}

impl Task {
    /// Records a further answer, which also closes its account's audit.
    fn hear(&mut self, signer: Signer, agrees: bool) {
        self.auditors.retain(|&auditor| auditor != signer.account);
        self.disputed |= !agrees;
        let side = if agrees { &mut self.signers } else { &mut self.dissenters };
        if signer.vouches || side.iter().filter(|signer| !signer.vouches).count() < BYSTANDERS_MAX {
            side.push(signer);
        }
    }
}
