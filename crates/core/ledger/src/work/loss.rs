//! What the store has lost of a running job is made again, from the input if need be.
//!
//! Both findings only take proof away, so one that is late or mistaken costs some work and nothing else.

use assay_commitment::Root;
use assay_dataflow::TaskId;
use assay_protocol::INLINE_PIECES_MAX;

use super::Work;
use crate::{Job, Outcome, Output, OutputStatus, SealState};

impl Job {
    /// The tasks whose latest output has this root, and its piece table in the store.
    pub fn tasks_with_stored_table(&self, root: Root) -> impl Iterator<Item = TaskId> {
        // The tasks of a stage differ by one piece at most. This spares a visit to the 400,000 that write two.
        let has_long_tables = |&stage: &u8| self.pipeline.pieces(TaskId::new(stage, 0)) >= INLINE_PIECES_MAX;
        let stages = (0..self.pipeline.stages.len() as u8).filter(has_long_tables);
        let tasks = stages
            .flat_map(|stage| (0..self.pipeline.stage(stage).tasks).map(move |at| TaskId::new(stage, at)));
        let is_it =
            move |output: &Output| output.root == root && output.table.is_none() && root != Root::REJECTED;
        tasks.filter(move |&id| self.task(id).output.as_ref().is_some_and(is_it))
    }
}

impl Work<'_> {
    /// A notary stores an output when it seals it, or once it is confirmed. So that step is taken again.
    pub fn lost(&mut self, tasks: Vec<TaskId>) -> Outcome {
        // Another notary may have listed the result before the loss.
        self.job.revision += 1;
        for id in tasks {
            if !self.job.can_finish(id) {
                continue;
            }
            self.update(id, |task| {
                task.stored = false;
                if task.seal == SealState::Holds {
                    task.seal = SealState::Unchecked;
                }
            });
        }
        Outcome::Done
    }

    /// Nobody can read an output without its table, and a table is stored only by a run that commits it.
    pub fn table_lost(&mut self, root: Root) -> Outcome {
        for id in self.job.tasks_with_stored_table(root).collect::<Vec<_>>() {
            if self.job.task(id).status == OutputStatus::Current {
                self.invalidate(id, OutputStatus::Stale, None);
            }
        }
        Outcome::Done
    }
}
