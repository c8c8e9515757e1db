//! Which parts of a job's input each task of its first stage reads.

use std::ops::Range;

use assay_commitment::PieceRef;
use serde::{Deserialize, Serialize};

use crate::{Pipeline, TaskId};

/// A job's input parts, divided among the tasks of its first stage. What one task reads is its *split*.
///
/// Usually the pipeline decides them. A job that begins during its upload has them in the order in which its parts
/// were saved, so this is the only place that says what its mappers read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splits {
    parts: Vec<PieceRef>,
    /// For each task, how many parts there are up to its last.
    ends: Vec<u32>,
}

impl Splits {
    /// The splits that `pipeline` makes of these parts, which must be as many as it says.
    pub fn planned(pipeline: &Pipeline, parts: Vec<PieceRef>) -> Self {
        let stage = pipeline.input_stage();
        let end = |index| pipeline.reads(TaskId::new(stage, index)).producers.end;
        Self { parts, ends: (0..pipeline.stage(stage).tasks).map(end).collect() }
    }

    /// Gives the next task these parts.
    pub fn push(&mut self, split: impl IntoIterator<Item = PieceRef>) {
        self.parts.extend(split);
        self.ends.push(self.parts.len() as u32);
    }

    /// How many tasks have a split.
    pub fn count(&self) -> u32 {
        self.ends.len() as u32
    }

    /// The parts of all splits, in order.
    pub fn parts(&self) -> &[PieceRef] {
        &self.parts
    }

    /// Where the split of the task with this index is among [`parts`](Self::parts), if it has one.
    pub fn range(&self, task: u32) -> Option<Range<u32>> {
        let end = *self.ends.get(task as usize)?;
        Some(task.checked_sub(1).map_or(0, |before| self.ends[before as usize])..end)
    }

    /// The split of the task with this index, if it has one.
    pub fn get(&self, task: u32) -> Option<&[PieceRef]> {
        self.range(task).map(|range| &self.parts[range.start as usize..range.end as usize])
    }
}
