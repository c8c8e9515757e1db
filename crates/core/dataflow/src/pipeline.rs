//! The description of a job that a client submits.

use assay_commitment::{Hash, PieceRef};
use serde::{Deserialize, Serialize};

use crate::{Budget, Risk, TaskId};

/// A job's program and its chain of stages. Before the input has been cut, it is called a *draft*, and has no parts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pipeline {
    /// The code that every task runs.
    pub program: ProgramRef,
    /// How many parts the input was cut into. The first stage reads them.
    pub parts: u32,
    /// For each task of the first stage, how many parts there are up to its last. If this is empty, they get equal shares.
    #[serde(default)]
    pub input_ends: Vec<u32>,
    /// In the order in which data flows through them. Each reads the one before it.
    pub stages: Vec<Stage>,
    /// The terms for the stages that are proven by a full audit.
    pub risk: Risk,
}

/// Which code runs, exactly. The engine passes it on, and reads only its [`scratch_bytes`](Self::scratch_bytes).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramRef {
    /// The program's name in a runner's catalog: `wasm` for every user's pipeline.
    pub name: String,
    /// Changes whenever any output byte could.
    pub version: u32,
    /// The program's own settings. They are JSON so that a receipt can show them.
    pub params: String,
    /// Code that is not built in, and side inputs. They are stored and delivered like the input.
    pub attachments: Vec<PieceRef>,
    /// The attachments that hold the submitter's own seals. A built-in program has none. Nobody has vouched for such
    /// a seal, so the ledger watches for evidence that it is unsound, and the receipt names it.
    pub seals: Vec<Hash>,
}

impl ProgramRef {
    /// The hash that stands for this program in a commitment.
    pub fn digest(&self) -> Hash {
        Hash::of_value("assay program", self)
    }
}

/// A set of tasks that run the same kernel on different inputs.
///
/// Each task writes one piece for each task of the next stage that reads it, and then one for each of the stage's
/// `extras`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    /// What messages and the dashboard call it.
    pub name: String,
    /// How many tasks it has, which is also called its width.
    pub tasks: u32,
    /// How this stage reads the one before it.
    pub edge: Edge,
    /// The pieces that each task writes besides those for the next stage.
    pub extras: Vec<Extra>,
    /// The most that one task may write. Every runner rejects a task that would write more.
    pub output_bytes_max: u64,
    /// The time and memory that a user's task may use. A built-in program's follow from the bytes that it reads.
    pub budget: Option<Budget>,
    /// How its outputs are proven.
    #[serde(rename = "cover")]
    pub proof_method: ProofMethod,
}

impl Stage {
    /// How many runs it takes to make and prove its outputs, if nothing goes wrong.
    pub fn runs(&self) -> u64 {
        let auditors = if let ProofMethod::FullAudit(auditors) = self.proof_method { auditors } else { 0 };
        u64::from(self.tasks) * (1 + u64::from(auditors))
    }
}

/// How the tasks of a stage read those of the stage before it, which are their *producers*.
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
    /// Only the stage's seal reads it, and a seal need not admit only one.
    Witness,
    /// A file of the result. `{}` in the path stands for the task's index.
    File(String),
    /// The result's root, 32 bytes, for programs that keep it independent of the plan.
    Root,
}

/// How a stage's output comes to be proven.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ProofMethod {
    /// The stage is not proven by itself, because the next stage is sealed directly against the job's input.
    NextSeal,
    /// A notary checks its form, and either that it conserves a secret tally or that it fits its proven inputs.
    Seal,
    /// A notary runs it again from proven inputs.
    NotaryRun,
    /// This many drawn accounts run it again from proven inputs, and all agree. Retries take more: see [`Risk`].
    FullAudit(u8),
    /// The seal of each task of the stage before reads the outputs of that task's consumers, all together, in place of its
    /// own. That proves those outputs, and says nothing of what they were made from.
    JointSeal,
}

impl Pipeline {
    /// The stage at this position. Panics if there is none.
    pub fn stage(&self, stage: u8) -> &Stage {
        &self.stages[usize::from(stage)]
    }

    /// Whether the pipeline has such a task.
    pub fn contains(&self, task: TaskId) -> bool {
        self.stages.get(usize::from(task.stage)).is_some_and(|stage| task.index < stage.tasks)
    }

    /// The number of tasks in all stages together.
    pub fn task_count(&self) -> u64 {
        self.stages.iter().map(|stage| u64::from(stage.tasks)).sum()
    }

    /// Whether the seals are the submitter's own code.
    pub fn has_user_seals(&self) -> bool {
        !self.program.seals.is_empty()
    }

    /// Whether notaries must copy `stage`'s outputs to the store: for the result, or for [the next stage's
    /// seal](Self::feeds_seal_unsealed).
    pub fn must_store(&self, stage: u8) -> bool {
        self.stage(stage).writes_result() || self.feeds_seal_unsealed(stage)
    }

    /// Whether `stage` is proven by running it again, and read by a sealed stage. No notary has tallied its outputs,
    /// so that stage's seal has to read them.
    pub fn feeds_seal_unsealed(&self, stage: u8) -> bool {
        matches!(self.stage(stage).proof_method, ProofMethod::NotaryRun | ProofMethod::FullAudit(_))
            && self
                .consumer_stage(stage)
                .is_some_and(|consumer| self.stage(consumer).proof_method == ProofMethod::Seal)
    }

    /// Whether any stage before `stage` is proven by a full audit. Such a proof rests on workers' answers, so it can be
    /// overturned.
    pub fn descends_from_audits(&self, stage: u8) -> bool {
        std::iter::successors(self.producer_stage(stage), |&stage| self.producer_stage(stage))
            .any(|stage| matches!(self.stage(stage).proof_method, ProofMethod::FullAudit(_)))
    }

    /// A bound on the chance that colluding auditors get a wrong result finalized. It leaves out the chance of forging a
    /// seal, which is 2^-64 for each try.
    pub fn collusion_risk(&self) -> f64 {
        self.proof_terms().collusion()
    }

    /// Every task, producers before their consumers.
    pub fn tasks(&self) -> impl Iterator<Item = TaskId> + '_ {
        (0..).zip(&self.stages).flat_map(|(at, stage)| (0..stage.tasks).map(move |i| TaskId::new(at, i)))
    }
}

impl Stage {
    /// Whether the stage writes part of the result, which must reach the store.
    pub fn writes_result(&self) -> bool {
        self.extras.iter().any(|extra| *extra != Extra::Witness)
    }
}
