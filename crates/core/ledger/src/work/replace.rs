//! How an answer, a worker's or a notary's, becomes a task's output.
//!
//! When an output replaces an earlier one, only the readers of the pieces that changed run again. Finding those pieces
//! takes both piece tables. The ledger holds a table of up to [`INLINE_PIECES_MAX`] pieces, and compares those itself. A
//! longer one is in the store, so a notary compares it, and lists the changed pieces in its table acknowledgement. That
//! list counts only if the notary compared the new table with the task's present one.

use assay_commitment::Root;
use assay_dataflow::{ProofMethod, TaskId};
use assay_protocol::{Answer, INLINE_PIECES_MAX, TableLocation};

use super::Work;
use crate::{Output, OutputStatus, Phase, SealState, Task};

/// An output ready to be installed, and how it differs from the one before.
pub(super) struct Replacement {
    output: Output,
    pub changed_pieces: Vec<u32>,
}

/// Why an answer cannot become its task's output.
pub(super) enum ReplacementError {
    /// The answer comes without its root's table, or that was compared with an output that has since been replaced.
    /// The answer is ignored, and nobody is blamed.
    Outdated,
    /// The table is the root's own, and no honest run gives such a table: it has the wrong number of pieces, a piece
    /// that cannot exist, or more bytes than the stage allows. A worker's answer then opens a dispute. A notary's is ignored.
    Malformed,
}

impl Work<'_> {
    /// Checks that an answer can become its task's output, and finds the pieces that would change. It changes nothing.
    pub(super) fn replacement(&self, id: TaskId, answer: &Answer) -> Result<Replacement, ReplacementError> {
        let (root, pieces) = (answer.commitment.body.root, self.job.pipeline.pieces(id));
        // Nobody can have read an earlier rejection, so it counts as no output.
        let earlier = self.job.task(id).output.as_ref().filter(|earlier| earlier.root != Root::REJECTED);
        let (output, changed_pieces) = match (&answer.table, earlier) {
            (_, Some(earlier)) if earlier.root == root => (earlier.clone(), Vec::new()),
            _ if root == Root::REJECTED => {
                (Output { root, table: None, bytes: 0, witness_bytes: 0 }, (0..pieces).collect())
            }
            (TableLocation::Omitted, _) => return Err(ReplacementError::Outdated),
            (TableLocation::Inline(table), _) => {
                let is_inline = table.0.len() <= INLINE_PIECES_MAX as usize;
                let is_well_formed = table.0.len() == pieces as usize && table.has_possible_names();
                check_table(is_inline && table.root() == root, is_well_formed)?;
                let changed =
                    earlier.and_then(|earlier| earlier.table.as_ref()).map(|t| table.changed_since(t));
                let witness_bytes = self.job.pipeline.witness_bytes(id, table);
                (
                    Output { root, table: Some(table.clone()), bytes: table.bytes(), witness_bytes },
                    changed.unwrap_or_default(),
                )
            }
            (TableLocation::Stored(ack), _) => {
                let ack = &ack.body;
                let is_long = ack.pieces > INLINE_PIECES_MAX;
                check_table(is_long && (ack.job, ack.root) == (self.job.id, root), ack.pieces == pieces)?;
                let changed = match (earlier, &ack.changed) {
                    (None, _) => Vec::new(),
                    (Some(earlier), Some((compared, changed))) if *compared == earlier.root => {
                        changed.clone()
                    }
                    (Some(_), _) => return Err(ReplacementError::Outdated),
                };
                (Output { root, table: None, bytes: ack.bytes, witness_bytes: ack.witness_bytes }, changed)
            }
        };
        if output.bytes > self.job.pipeline.stage(id.stage).output_bytes_max {
            return Err(ReplacementError::Malformed);
        }
        Ok(Replacement { output, changed_pieces })
    }

    /// Makes an output the task's own, as yet signed by nobody, and invalidates the readers of its changed pieces.
    pub(super) fn install(&mut self, id: TaskId, Replacement { output, changed_pieces }: Replacement) {
        let (stage, task) = (self.job.pipeline.stage(id.stage), self.job.task(id));
        let (earlier, taint) = (task.output.as_ref().map(|earlier| earlier.root), task.taint);
        let is_same = earlier == Some(output.root);
        // A rejection conserves nothing, so its seal is broken without anybody having to look.
        let is_broken = stage.proof_method == ProofMethod::Seal && output.root == Root::REJECTED;
        // The revision dates the result's files, so that a listing of earlier ones is refused.
        self.job.revision += u64::from(stage.writes_result() && !is_same);
        self.count_commitment(id, earlier.is_some());
        self.update(id, |task| {
            // Signers, audits and checks were of the earlier output, so they are reset. A dispute and its dissenters, who
            // signed another root, stay. They concern the present inputs, since a change of input removes them.
            *task = Task {
                output: Some(output),
                status: OutputStatus::Current,
                seal: if is_broken { SealState::Broken } else { SealState::Unchecked },
                stored: task.stored && is_same,
                dissenters: std::mem::take(&mut task.dissenters),
                // The taints that have counted this task, so that none counts it twice.
                counted_by: std::mem::take(&mut task.counted_by),
                disputed: task.disputed,
                // The new output does not inherit the proof. `update` works this out afresh, and needs the old value to
                // see whether it has changed.
                proven: task.proven,
                retries: task.retries.saturating_add(earlier.is_some().into()),
                ..Task::default()
            };
        });
        self.invalidate_readers(id, &changed_pieces, taint);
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

/// A malformed table opens a dispute only if it is the table of the signed root, since only then does it show
/// that the root is false. Otherwise a worker could sign the true root and attach a bad table. Each of its tasks would
/// cost a notary a run, and it would never be convicted.
fn check_table(matches_root: bool, is_well_formed: bool) -> Result<(), ReplacementError> {
    match (matches_root, is_well_formed) {
        (false, _) => Err(ReplacementError::Outdated),
        (true, false) => Err(ReplacementError::Malformed),
        (true, true) => Ok(()),
    }
}
