//! What a runner is asked to do, and the capability that lets it fetch the data for that.

use std::{ops::Range, sync::Arc};

use assay_commitment::{NodeId, PieceTable, Root, Statement};
use assay_dataflow::{JobId, Pipeline, ProofMethod, ReadSet, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Peer, PieceRange};

/// Identifies one attempt: one runner's try at one piece of work. It is unique across leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId(pub u64);

/// What an attempt is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AttemptKind {
    /// Run a task that has no current output. Ends in an [`Answer`](crate::Answer) with its table.
    Produce,
    /// Run a task again as its drawn auditor. Ends in an `Answer`, whose table may be left out.
    Audit,
    /// Run a task again because its output was lost. Ends like an audit.
    Restore,
    /// Fetch a task's whole output, and hold it. Ends in [`Report::Copied`](crate::Report::Copied).
    Copy,
    /// Notaries only: run a task, and so settle what its output is. Ends in `Finding::Ran`.
    Adjudicate,
    /// Notaries only: tally a few random pieces of a mapper's output. Ends in `Finding::SpotChecked`.
    SpotCheck,
    /// Notaries only: fetch a task's output, or its consumers' for a joint seal, and check its seal. Ends in `Finding::Sealed` or `Oversized`.
    Seal,
    /// Notaries only: fetch a task's result files into the store. Ends in `Finding::Persisted`.
    Persist,
    /// Notaries only: list the whole result and store the listing. Ends in `Finding::Published`.
    Publish,
    /// As an [`Assignment`]: fetch a mapper's input from other workers, and keep it. As a [`Prefetch`](crate::Prefetch): the same for
    /// an upload's attachments. Ends in [`Report::Prefetched`](crate::Report::Prefetched).
    Prefetch,
}

impl AttemptKind {
    /// Whether it reads the task's inputs and runs the kernel, rather than reading the task's output.
    pub fn runs_kernel(self) -> bool {
        matches!(self, Self::Produce | Self::Audit | Self::Restore | Self::Adjudicate)
    }

    /// Whether it fetches what the task reads.
    pub fn reads_inputs(self) -> bool {
        self.runs_kernel() || self == Self::Prefetch
    }

    /// Whether it reads the outputs of the task's consumers.
    pub fn is_joint_seal(self, pipeline: &Pipeline, task: TaskId) -> bool {
        self == Self::Seal && pipeline.has_joint_seals(task.stage)
    }

    /// For an attempt that does not run the kernel: the stage, and the tasks of it, whose outputs it reads.
    pub fn outputs_read(self, pipeline: &Pipeline, task: TaskId) -> (u8, Range<u32>) {
        match self {
            Self::Seal => pipeline.sealed_tasks(task),
            _ => (task.stage, task.index..task.index + 1),
        }
    }

    /// Whether a job can finalize without it: a copy, a prefetch, or an audit of an output that is proven in another
    /// way.
    pub fn is_background(self, pipeline: &Pipeline, task: TaskId) -> bool {
        let is_proof = matches!(pipeline.stage(task.stage).proof_method, ProofMethod::FullAudit(_));
        // Only an audit can show that a user's seal is unsound, so the job waits for those too.
        matches!(self, Self::Copy | Self::Prefetch)
            || self == Self::Audit && !is_proof && !pipeline.has_user_seals()
    }
}

/// How many of a mapper's pieces a spot check reads: 32 of 2,000. The lie that does most harm then spoils 63 pieces,
/// and passes one time in three.
pub fn spot_check_pieces(reducers: u32) -> u32 {
    reducers.div_ceil(64)
}

/// The leader's order to a runner to make one attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// The job that the task belongs to.
    pub job: JobId,
    /// The task to run, or whose output to fetch.
    pub task: TaskId,
    /// Names the attempt in reports, and when it is ended.
    pub attempt: AttemptId,
    /// What to do.
    pub kind: AttemptKind,
    /// The job's stages and program.
    pub pipeline: Arc<Pipeline>,
    /// For a reducer of a job whose input is still being uploaded. It reads every mapper, and `pipeline` has only a ceiling on
    /// their number. It collects their pieces, but runs and signs nothing before [`InputClosed`](crate::ToRunner::InputClosed).
    pub awaits_close: bool,
    /// The outputs to fetch: the task's producers if the attempt runs the kernel, and otherwise [`AttemptKind::outputs_read`]. An
    /// all-to-all task may start before all are known: the rest follow in
    /// [`ToRunner::Sources`](crate::ToRunner::Sources).
    pub sources: Arc<Vec<Source>>,
    /// The pieces of the task's output that the attempt is to keep, copy or spot-check. A kernel's others are only hashed.
    pub kept: PieceRange,
    /// For `Produce` and `Adjudicate`: the task's earlier output, which a stored table is compared with.
    pub replaces: Option<Root>,
    /// Which of the job's tally keys is in force. It changes only if a seal breaks with nobody to blame.
    pub tally_round: u8,
    /// For `Adjudicate`: the seal is broken or the output cannot be read, so tally each input piece and name the producers at fault.
    pub diagnose: bool,
    /// For `Seal`: a notary's own run gave this output, so it is read however long it is. For `Adjudicate`: a notary's run gave its input, so its
    /// temporary files have no limit. For `Audit`: it waits for the workers that have its
    /// parts, before it asks a notary. A worker of 0.8.0 ignores that.
    pub is_patient: bool,
    /// For `Seal` and `Persist`: how much of the output may be stored. More takes an [`Ask::Grow`](crate::Ask::Grow).
    pub granted_bytes: u64,
    /// Workers that probably have the program's large attachments. The notaries are the last resort.
    pub attachment_holders: Vec<Peer>,
    /// For its [capability](FetchCapability::plan).
    pub plan: PlanId,
}

/// A committed output, and who serves it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// Its index in its stage. For the first stage's sources, the index of an input part.
    pub index: u32,
    /// The root that was committed to. Every fetched byte is checked against it.
    pub root: Root,
    /// The piece table, if it is short. A long one is in the store, and any notary can say what is in it.
    pub table: Option<PieceTable>,
    /// If the first is a notary, a reader should prefer it; otherwise workers. Empty for an output that is being
    /// restored. For an input part these are volunteers that probably have it, best first, and the notaries are the
    /// last resort.
    pub holders: Vec<Peer>,
}

/// The start of a hash of what a job computes. An upload keeps its id when the ledger goes back in time, and may then be
/// closed with another input or other widths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanId(pub [u8; 8]);

/// Permission for one runner to fetch what one attempt needs. A coordinator signs it with the grid key, and holders
/// serve no worker without one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchCapability {
    /// The job that the attempt belongs to.
    pub job: JobId,
    /// What that job was then, and a mapper's pass. A later leader takes the attempt over only if it still is.
    pub plan: PlanId,
    /// The attempt's task.
    pub task: TaskId,
    /// The attempt that it was issued for.
    pub attempt: AttemptId,
    /// What the attempt is for.
    pub kind: AttemptKind,
    /// The only node that may use it. A holder compares this with the key of the connection.
    pub bearer: NodeId,
    /// Which bytes it may fetch.
    pub grant: Grant,
    /// No job waits for the attempt, so holders serve it only when nobody else is waiting.
    pub is_background: bool,
    /// In seconds since 1970, by the grid's clock. The leader renews it for as long as the attempt is open, so a
    /// worker that is convicted, or has finished, is soon served no more.
    pub expires: u64,
}

/// Which bytes a [`FetchCapability`] gives access to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    /// The task's inputs, and so never the output that an auditor is checking.
    Inputs {
        /// The stage whose outputs the task reads, or `None` if it reads parts of the job's input.
        stage: Option<u8>,
        /// Which producers it reads, and which piece of each.
        reads: ReadSet,
    },
    /// Every piece of the task's own output.
    Output,
    /// An upload's attachments, and none of its parts.
    Attachments,
    /// Every piece of the outputs that a joint seal reads.
    JointOutputs {
        /// The stage after the task's.
        stage: u8,
        /// The task's consumers.
        tasks: Range<u32>,
    },
}

impl Statement for FetchCapability {
    const DOMAIN: &'static str = "assay ticket";
}

impl Assignment {
    /// Whether it waits for the workers that are listed for its parts, before it asks a notary.
    pub fn spares_notaries(&self) -> bool {
        self.kind.is_background(&self.pipeline, self.task)
            || self.kind == AttemptKind::Audit && self.is_patient
    }

    /// The capability for this assignment, if it is given to `bearer` at the Unix time `time`.
    pub fn capability(&self, bearer: NodeId, time: u64) -> FetchCapability {
        FetchCapability::new(
            &self.pipeline,
            (self.job, self.plan, self.task),
            self.attempt,
            self.kind,
            bearer,
            time,
        )
    }
}

impl Grant {
    /// What an attempt of this kind needs to fetch.
    pub fn of(kind: AttemptKind, pipeline: &Pipeline, task: TaskId) -> Self {
        match kind.reads_inputs() {
            true => Self::Inputs { stage: pipeline.producer_stage(task.stage), reads: pipeline.reads(task) },
            false if kind.is_joint_seal(pipeline, task) => {
                let (stage, tasks) = pipeline.sealed_tasks(task);
                Self::JointOutputs { stage, tasks }
            }
            false => Self::Output,
        }
    }
}

impl FetchCapability {
    /// How long a capability is valid. It is renewed after a third of this, and so outlasts ten minutes without a
    /// leader. For 100,000 long attempts that is 330 signatures a second.
    pub const LIFETIME_SECONDS: u64 = 15 * 60;

    /// A capability that is issued at the Unix time `time`.
    pub fn new(
        pipeline: &Pipeline,
        (job, plan, task): (JobId, PlanId, TaskId),
        attempt: AttemptId,
        kind: AttemptKind,
        bearer: NodeId,
        time: u64,
    ) -> Self {
        let (grant, is_background) = (Grant::of(kind, pipeline, task), kind.is_background(pipeline, task));
        Self {
            job,
            plan,
            task,
            attempt,
            kind,
            bearer,
            grant,
            is_background,
            expires: time + Self::LIFETIME_SECONDS,
        }
    }

    /// The stage whose outputs the attempt fetches, or `None` if it fetches parts of the job's input.
    pub fn fetched_stage(&self) -> Option<u8> {
        match self.grant {
            Grant::Inputs { stage, .. } => stage,
            Grant::Output => Some(self.task.stage),
            Grant::JointOutputs { stage, .. } => Some(stage),
            Grant::Attachments => None,
        }
    }

    /// Whether the bearer may read this piece of `producer`'s output.
    pub fn allows(&self, producer: TaskId, piece: u32) -> bool {
        match &self.grant {
            Grant::Output => producer == self.task,
            Grant::JointOutputs { stage, tasks } => {
                *stage == producer.stage && tasks.contains(&producer.index)
            }
            Grant::Attachments => false,
            Grant::Inputs { stage, reads } => {
                *stage == Some(producer.stage)
                    && reads.producers.contains(&producer.index)
                    && reads.piece == piece
            }
        }
    }
}
