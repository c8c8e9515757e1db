//! What a client submits.

use assay_commit::{Hash, PieceRef};
use serde::{Deserialize, Serialize};

use crate::TaskId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pipeline {
    pub program: ProgramRef,
    /// How many parts the input was cut into. The first stage reads them.
    pub parts: u32,
    pub stages: Vec<Stage>,
    pub risk: Risk,
}

/// Which code runs, exactly. The engine passes it on and never looks inside.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramRef {
    pub name: String,
    /// Changes whenever any output byte could.
    pub version: u32,
    /// JSON, so that a receipt can show it.
    pub params: String,
    /// Code that is not built in. It is stored and delivered like the input.
    pub attachments: Vec<PieceRef>,
}

impl ProgramRef {
    pub fn digest(&self) -> Hash {
        Hash::of_value("assay program", self)
    }
}

/// A task's pieces are first those that the next stage reads, then the stage's `extras`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    pub name: String,
    pub tasks: u32,
    /// How this stage reads the one before it.
    pub edge: Edge,
    pub extras: Vec<Extra>,
    /// The most that one task may write. A run that would write more is a rejection, everywhere.
    pub output_bytes_max: u64,
    pub cover: Cover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Edge {
    /// Every task reads one piece from every producer.
    AllToAll,
    /// Every producer writes one piece for each of its own share of the tasks.
    FanOut,
    /// Every task reads the one piece of each of its share of the producers. With equal widths, one to one.
    FanIn,
}

/// A piece that no later stage reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Extra {
    /// Only the stage's seal reads it.
    Witness,
    /// A file of the result. `{}` in the path stands for the task's index.
    File(String),
    /// The result's root, 32 bytes, for programs that keep it independent of the plan.
    Root,
}

/// How a stage's output comes to be proven.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cover {
    /// Not by itself: the next stage is sealed directly against the job's input.
    NextSeal,
    /// A notary checks its form, and that it conserves a secret tally.
    Seal,
    /// A notary runs it again from proven inputs.
    NotaryRun,
    /// This many drawn accounts run it again from proven inputs, and all agree.
    FullAudit(u8),
}

/// The terms on which a full audit counts as proof.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Risk {
    /// The chance of a wrong result that the client accepts.
    pub accepted: f64,
    /// The share of answering accounts assumed to collude.
    pub hostile_share: f64,
}

impl Default for Risk {
    fn default() -> Self {
        Self { accepted: 1e-6, hostile_share: 0.02 }
    }
}

impl Risk {
    /// The chance that some task's producer and all its auditors collude.
    pub fn with(&self, tasks: u64, auditors: u8) -> f64 {
        // Plain multiplication, unlike `powi`, gives the same bits on every machine.
        (0..=auditors).fold(tasks as f64, |chance, _| chance * self.hostile_share)
    }

    /// The fewest auditors a task that bring `tasks` tasks under the accepted risk.
    pub fn auditors(&self, tasks: u64) -> Option<u8> {
        (1..=64).find(|&auditors| self.with(tasks, auditors) < self.accepted)
    }
}

impl Pipeline {
    pub fn stage(&self, stage: u8) -> &Stage {
        &self.stages[usize::from(stage)]
    }

    pub fn contains(&self, task: TaskId) -> bool {
        self.stages.get(usize::from(task.stage)).is_some_and(|stage| task.index < stage.tasks)
    }

    pub fn task_count(&self) -> u64 {
        self.stages.iter().map(|stage| u64::from(stage.tasks)).sum()
    }

    /// Every task, producers before their consumers.
    pub fn tasks(&self) -> impl Iterator<Item = TaskId> + '_ {
        (0..).zip(&self.stages).flat_map(|(at, stage)| (0..stage.tasks).map(move |i| TaskId::new(at, i)))
    }
}

impl Stage {
    /// Whether the stage writes part of the result, which must reach the store.
    pub fn is_kept(&self) -> bool {
        self.extras.iter().any(|extra| *extra != Extra::Witness)
    }
}
