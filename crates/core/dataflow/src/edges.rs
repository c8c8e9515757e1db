//! Who reads what. No other crate works this out from stages' numbers.
//!
//! Every function here expects a validated pipeline, and a task that it contains.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use assay_commitment::PieceTable;

use crate::{Edge, Extra, Pipeline, ProofMethod, TaskId};

/// A task's input: the same piece of each of a range of producers. In the first stage they are input parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSet {
    /// The producers' indexes in their stage.
    pub producers: Range<u32>,
    /// Which piece of each producer's output is read. It is 0 for input parts.
    pub piece: u32,
}

/// The `index`th of `ways` near-equal, consecutive shares of `0..total`.
pub fn share(index: u32, ways: u32, total: u32) -> Range<u32> {
    let edge = |index: u64| (index * u64::from(total) / u64::from(ways)) as u32;
    edge(index.into())..edge(u64::from(index) + 1)
}

/// The inverse of [`share`]: whose share holds `item`.
fn owner(item: u32, ways: u32, total: u32) -> u32 {
    (((u64::from(item) + 1) * u64::from(ways) - 1) / u64::from(total)) as u32
}

/// Between stages.
impl Pipeline {
    /// The stage whose output `stage` reads, or `None` if it reads the job's input.
    pub fn producer_stage(&self, stage: u8) -> Option<u8> {
        stage.checked_sub(1)
    }

    /// The stage that reads `stage`'s output, or `None` if it is the last.
    pub fn consumer_stage(&self, stage: u8) -> Option<u8> {
        stage.checked_add(1).filter(|&next| usize::from(next) < self.stages.len())
    }

    /// The stage that reads the job's input.
    pub fn input_stage(&self) -> u8 {
        0
    }

    /// If `stage` is the reducing side of an all-to-all shuffle, the stage of its mappers.
    pub fn shuffled_from(&self, stage: u8) -> Option<u8> {
        self.producer_stage(stage).filter(|_| self.stage(stage).edge == Edge::AllToAll)
    }

    /// If `stage` is the mapping side of an all-to-all shuffle, the stage of its reducers.
    pub fn shuffled_to(&self, stage: u8) -> Option<u8> {
        self.consumer_stage(stage).filter(|&consumer| self.stage(consumer).edge == Edge::AllToAll)
    }

    /// How many tasks, or input parts, `stage` reads from in all.
    pub fn producer_count(&self, stage: u8) -> u32 {
        self.producer_stage(stage).map_or(self.parts, |producer| self.stage(producer).tasks)
    }

    /// Whether `stage` reads a stage that has no proof of its own, and so is sealed against the job's input.
    pub fn is_sealed_against_input(&self, stage: u8) -> bool {
        self.producer_stage(stage)
            .is_some_and(|producer| self.stage(producer).proof_method == ProofMethod::NextSeal)
    }

    /// Whether the seals of `stage` read the next stage's outputs: see [`ProofMethod::JointSeal`].
    pub fn has_joint_seals(&self, stage: u8) -> bool {
        self.consumer_stage(stage).is_some_and(|next| self.stage(next).proof_method == ProofMethod::JointSeal)
    }
}

/// Between tasks.
impl Pipeline {
    /// Which piece of which producers `task` reads. For the first stage this is only the plan: the job's
    /// [`Splits`](crate::Splits) decide.
    pub fn reads(&self, task: TaskId) -> ReadSet {
        let (stage, producers) = (self.stage(task.stage), self.producer_count(task.stage));
        match stage.edge {
            Edge::AllToAll => ReadSet { producers: 0..producers, piece: task.index },
            Edge::FanIn if task.stage == self.input_stage() && !self.input_ends.is_empty() => {
                let end_of = |index: u32| self.input_ends[index as usize];
                ReadSet {
                    producers: task.index.checked_sub(1).map_or(0, end_of)..end_of(task.index),
                    piece: 0,
                }
            }
            Edge::FanIn => ReadSet { producers: share(task.index, stage.tasks, producers), piece: 0 },
            Edge::FanOut => {
                let producer = owner(task.index, producers, stage.tasks);
                let piece = task.index - share(producer, producers, stage.tasks).start;
                ReadSet { producers: producer..producer + 1, piece }
            }
        }
    }

    /// The tasks whose output `task` reads. There are none in the first stage.
    pub fn producers(&self, task: TaskId) -> impl Iterator<Item = TaskId> + Clone + use<> {
        let (stage, indexes) =
            self.producer_stage(task.stage).map_or((0, 0..0), |stage| (stage, self.reads(task).producers));
        indexes.map(move |index| TaskId::new(stage, index))
    }

    /// The tasks that read `task`'s output. The `n`th of them reads its `n`th piece.
    pub fn consumers(&self, task: TaskId) -> impl ExactSizeIterator<Item = TaskId> + Clone + use<> {
        let width = self.stage(task.stage).tasks;
        let stage = self.consumer_stage(task.stage);
        let indexes = stage.map(|stage| self.stage(stage)).map_or(0..0, |next| match next.edge {
            Edge::AllToAll => 0..next.tasks,
            Edge::FanOut => share(task.index, width, next.tasks),
            Edge::FanIn => {
                let consumer = owner(task.index, next.tasks, width);
                consumer..consumer + 1
            }
        });
        indexes.map(move |index| TaskId::new(stage.expect("there is a consumer"), index))
    }

    /// The stage, and the tasks of it, whose outputs the seal of `task` reads.
    pub fn sealed_tasks(&self, task: TaskId) -> (u8, Range<u32>) {
        match self.consumer_stage(task.stage).filter(|_| self.has_joint_seals(task.stage)) {
            Some(next) => (next, share(task.index, self.stage(task.stage).tasks, self.stage(next).tasks)),
            None => (task.stage, task.index..task.index + 1),
        }
    }

    /// The task whose joint seal reads the output of `task`, if there is one.
    pub fn joint_sealer(&self, task: TaskId) -> Option<TaskId> {
        let is_joint = self.stage(task.stage).proof_method == ProofMethod::JointSeal;
        is_joint.then(|| self.producers(task).next()).flatten()
    }

    /// How many pieces `task` writes.
    pub fn pieces(&self, task: TaskId) -> u32 {
        (self.consumers(task).len() + self.stage(task.stage).extras.len()) as u32
    }

    /// Whether this piece of `task`'s output is a witness.
    pub fn is_witness(&self, task: TaskId, piece: u32) -> bool {
        self.extras(task).any(|(at, extra)| at == piece && *extra == Extra::Witness)
    }

    /// The size of the witnesses in a table of `task`'s output.
    pub fn witness_bytes(&self, task: TaskId, table: &PieceTable) -> u64 {
        let witnesses = self.extras(task).filter(|(_, extra)| **extra == Extra::Witness);
        witnesses
            .filter_map(|(at, _)| table.0.get(at as usize))
            .fold(0, |sum, it| sum.saturating_add(it.bytes))
    }

    /// The piece in a table of `task`'s output that its joint seal makes from the others, so that it need not be fetched.
    ///
    /// A stage that writes one file and two witnesses may put all that the file holds into the second, and otherwise leaves that empty.
    pub fn restored_piece(&self, task: TaskId, table: &PieceTable) -> Option<u32> {
        let (stage, file) = (self.stage(task.stage), self.consumers(task).len());
        let may_be = stage.proof_method == ProofMethod::JointSeal
            && matches!(stage.extras[..], [Extra::File(_), Extra::Witness, Extra::Witness]);
        (may_be && table.0.get(file + 2)?.bytes > 0).then_some(file as u32)
    }

    /// The size of that piece, or 0.
    pub fn restored_bytes(&self, task: TaskId, table: &PieceTable) -> u64 {
        self.restored_piece(task, table).map_or(0, |at| table.0[at as usize].bytes)
    }

    /// The pieces of `task` that no stage reads, each with its place in the piece table.
    pub fn extras(&self, task: TaskId) -> impl Iterator<Item = (u32, &Extra)> {
        (self.consumers(task).len() as u32..).zip(&self.stage(task.stage).extras)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_lies_in_its_owners_share() {
        for ways in 1..40 {
            for total in 1..40 {
                assert!((0..total).all(|item| share(owner(item, ways, total), ways, total).contains(&item)));
            }
        }
    }
}
