//! Questions to a coordinator, and the papers that a client carries between coordinators and notaries.

use std::{sync::Arc, time::Duration};

use assay_commitment::{Hash, NodeId, PieceRef, PieceTable, Root, Statement};
use assay_dataflow::{JobId, Pipeline, TaskId};
use serde::{Deserialize, Serialize};

use crate::Project;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ask {
    /// Notaries only. Read linearizably.
    Job(JobId),
    /// Notaries only: the outputs of the stages that write the result, a page at a time, in task order.
    Persisted { job: JobId, skip: u64 },
    /// The asking worker's standing.
    Credit,
    /// The relay only: whether this node is a member, or could enrol with this invitation's secret.
    Admits { node: NodeId, invitation: Option<Hash> },
    /// Notaries only: every upload and job that the store must hold something for. Read linearizably.
    StoredJobs,
    /// Notaries only: which of them have a session, by the leader's latest word.
    NotariesOnline,
    /// Notaries only: the outputs that a task reads, a page at a time, if all are proven.
    Producers { job: JobId, task: TaskId, skip: u64 },
    /// Notaries only, and news rather than a question. It is told to every coordinator.
    Note(Trouble),
    /// Notaries only: the grid's active format, as far as this coordinator has heard.
    Format,
    /// Workers only: what a running job is called, to show to the volunteer.
    JobName(JobId),
    /// Notaries only: count this piece against the quota of the upload's submitter, if there is room.
    Charge { upload: JobId, piece: PieceRef },
}

/// Something that a notary wants operators and submitters to see. No decision rests on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trouble {
    /// No copy is left of some file of each of these jobs.
    Lost(Vec<JobId>),
    /// The notary that sends it is not ready, or with `None`, is ready again.
    NotReady { notary: NodeId, why: Option<String> },
}

impl Trouble {
    /// How often it is repeated, for as long as it is true.
    pub const TOLD_EVERY: Duration = Duration::from_secs(2);
    /// The most jobs in one message. At up to ten bytes each, they fit in the 256 that a question may have.
    pub const JOBS_MAX: usize = 24;
    /// Likewise, the longest reason.
    pub const WHY_BYTES_MAX: usize = 200;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// Ask another coordinator, or ask later.
    Unavailable(String),
    Job(StorageState),
    /// An empty page is the last. All pages of one listing must have the same revision.
    Persisted {
        revision: u64,
        outputs: Vec<PersistedOutput>,
    },
    Credit(Credit),
    /// If not, why not.
    Admits(Result<(), String>),
    /// Each with its listing, if it is finalized. At 45 bytes a job, a reply has room for 1.4 million.
    StoredJobs(Vec<(JobId, Option<PieceRef>)>),
    NotariesOnline(Vec<NodeId>),
    /// `None` unless all are proven.
    Producers(Option<Vec<PersistedOutput>>),
    Noted,
    Format(u32),
    /// `None` if the job has no name, or is not running.
    JobName(Option<String>),
    /// If the piece may not be stored, why not.
    Charged(Result<(), String>),
}

/// What the store should hold for a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StorageState {
    /// Never heard of. That is no reason to delete anything.
    Unknown,
    /// The program is final, and the first sealed stage can only be narrowed to a divisor of its width.
    Uploading {
        draft: Arc<Pipeline>,
        /// Whether each piece takes an [`Ask::Charge`] before it is stored.
        is_metered: bool,
    },
    Running {
        pipeline: Arc<Pipeline>,
        /// What the parts were tallied for.
        draft: Arc<Pipeline>,
        parts: Arc<Vec<PieceRef>>,
    },
    /// Only the listing, and the files that it names, are still needed.
    Finalized { listing: PieceRef },
    /// Failed, cancelled, abandoned or deleted. Nothing is needed.
    Discarded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PersistedOutput {
    pub task: TaskId,
    pub root: Root,
    pub table: Option<PieceTable>,
}

/// Proven work: runs whose output went into a finalized result.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    pub account: String,
    pub tasks: u64,
    pub bytes: u64,
    /// The account's place on the leaderboard, from 1. It has none until it has credit.
    pub rank: Option<u64>,
    /// How many accounts have a rank.
    pub ranked_accounts: u64,
    pub team: Option<String>,
    /// What the work was for.
    pub project: Project,
}

/// Signed by the grid: its bearer may use the notaries for this job, until this Unix time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientCapability {
    pub job: JobId,
    pub access: Access,
    /// The name of the token that got a pass to upload. Notaries share themselves out by it.
    pub submitter: String,
    pub expires: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    Upload,
    Download,
}

impl Statement for ClientCapability {
    const DOMAIN: &'static str = "assay pass";
}

/// Signed by a notary: this input part or attachment is saved in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageAck {
    pub job: JobId,
    pub piece: PieceRef,
}

impl Statement for StorageAck {
    const DOMAIN: &'static str = "assay saved";
}
