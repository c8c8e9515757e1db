//! Queries to a coordinator, and the signed statements that a client carries between coordinators and notaries.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use assay_commitment::{Hash, NodeId, PieceRef, PieceTable, Root, Statement};
use assay_dataflow::{JobId, PartContents, Pipeline, TaskId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Copies, Needed, Project, StorageState};

/// A query from a notary or a worker. Each gets one [`Reply`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ask {
    /// Notaries only: what the store should hold for this job. Read linearizably.
    Job(JobId),
    /// Notaries only: the outputs of the stages that write the result, a page at a time, in task order.
    Persisted {
        /// The job whose result is being listed.
        job: JobId,
        /// How many outputs the earlier pages had.
        skip: u64,
    },
    /// Workers only: the credit of the asking worker's account.
    Credit,
    /// Notaries only: every upload and job that the store must hold something for. Read linearizably.
    StoredJobs,
    /// Notaries only: which of them have a session, as the leader last reported.
    NotariesOnline,
    /// Notaries only: the outputs that a task reads, a page at a time, if all are proven.
    Producers {
        /// The job that the task belongs to.
        job: JobId,
        /// The task whose inputs are wanted.
        task: TaskId,
        /// How many outputs the earlier pages had.
        skip: u64,
    },
    /// Notaries only: an alert, which is sent to every coordinator.
    Note(Trouble),
    /// Notaries only: the grid's active format, as far as this coordinator has heard.
    Format,
    /// Workers only: what a running job is called, to show to the volunteer.
    JobName(JobId),
    /// Notaries only: grant the room for this piece of an upload, within its submitter's quota.
    Charge {
        /// The upload that the piece belongs to.
        upload: JobId,
        /// The part or attachment that is about to be stored.
        piece: PieceRef,
    },
    /// Notaries only: what one mapper of an open upload's early job reads. Read linearizably.
    EarlyMapper {
        /// The upload.
        job: JobId,
        /// The mapper's index.
        index: u32,
    },
    /// Notaries only: every notary has answered that it lacks this piece table. The root may be a worker's invention.
    TableLost {
        /// The job under which it was looked for.
        job: JobId,
        /// The table's hash.
        root: Root,
    },
    /// Notaries only: the backup that is under way. Read linearizably.
    Backup,
    /// Notaries only: this one's store has been saved for the backup with this id.
    BackedUp(u64),
    /// Notaries only: what has become of this job's result. Read linearizably.
    Fate(JobId),
    /// Notaries only: a ledger once gave this record, and the result is still whole.
    FinalizeAgain(Finalization),
    /// Notaries only: whether this very coordinator shares the others' ledger.
    Standing,
    /// Notaries only: the ids of the tokens that have been revoked. Read linearizably.
    RevokedTokens,
    /// Notaries only: the newest roster that any coordinator has.
    Roster,
    /// Notaries only: the size of this one's disk.
    Measured {
        /// What its own files take, and what it could still write. `None` if the store is in a bucket.
        disk_bytes: Option<u64>,
        /// How many copies the store makes.
        copies: Copies,
        /// One of the notaries that it has written off, if there are any.
        written_off: Option<NodeId>,
    },
    /// Notaries only: grant the room to store a proven output that is larger than its assignment allows.
    Grow {
        /// The job that the task belongs to.
        job: JobId,
        /// The task.
        task: TaskId,
        /// The size of what is to be stored.
        bytes: u64,
    },
    /// Notaries only: the backup with this id began before this one had copied its stores into the bucket, so end it.
    SpoiledBackup(u64),
    /// Notaries only: this very coordinator's incarnation, if it is ready. It is answered whatever the notary's is.
    Incarnation,
    /// Notaries only, to every coordinator: this other notary does not answer. Has it lately said the same of the one that asks?
    Misses(NodeId),
    /// Notaries only, from format 6: as [`Measured`](Self::Measured), for a store on disks.
    MeasuredAt {
        /// What its own files take, and what it could still write.
        disk_bytes: u64,
        /// How many copies the store makes.
        copies: Copies,
        /// One of the notaries that it has written off, if there are any.
        written_off: Option<NodeId>,
        /// The first notary of its site.
        site: NodeId,
        /// What the disk would hold without any other program's files.
        empty_bytes: u64,
    },
    /// Notaries only, from format 6: the most that a disk should hold of each job. Read linearizably.
    Grants,
    /// Notaries only, from format 6: this one holds files of a result for an open upload.
    FoundOutputs {
        /// The upload.
        upload: JobId,
        /// What they take of its disk.
        bytes: u64,
    },
    /// Notaries only, from format 7: the workers that were admitted, and no longer are. Read linearizably.
    BarredWorkers {
        /// The [hash](barred_workers_hash) of the list that the notary has.
        known: Hash,
    },
    /// Notaries only, from format 7: this one's disk has refused a write, and is full of files that have grants.
    Filled {
        /// What it could still take, were all gone that gives way.
        left_bytes: u64,
        /// The [digest](Self::digest_of_grants) of the grants that it went by.
        grants: Hash,
    },
    /// Notaries only, from format 7: this one could not save an object, for want of room.
    Unsaved {
        /// Whose it is.
        job: JobId,
        /// Its size.
        bytes: u64,
    },
}

impl Ask {
    /// Names an answer to [`Grants`](Self::Grants).
    pub fn digest_of_grants(grants: &BTreeMap<JobId, u64>) -> Hash {
        Hash::of_value("assay grants", grants)
    }
}

/// Names a list of [`Reply::BarredWorkers`].
pub fn barred_workers_hash(workers: &[NodeId]) -> Hash {
    Hash::of_value("assay barred workers", &workers)
}

/// Something that a notary wants operators and submitters to see. Nothing in the ledger rests on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trouble {
    /// No copy is left of some file of each of these jobs' results.
    Lost(Vec<JobId>),
    /// The notary that sends it has files of these jobs, of which the ledger knows nothing.
    Forgotten(Vec<JobId>),
    /// The notary that sends it is not ready, or with `None`, is ready again.
    NotReady {
        /// The notary that sends it.
        notary: NodeId,
        /// The reason, in words for an operator.
        why: Option<String>,
    },
    /// No copy is left of something that each of these jobs needs while it runs.
    LostWhileRunning(Vec<JobId>),
    /// Too few others reach this notary, and are reached by it, for it to be on a side that can save.
    Unreached(NodeId),
    /// No copy is left of some part of the inputs that were uploaded for these jobs. Format 4 tells that as [`Lost`](Self::Lost).
    LostInput(Vec<JobId>),
}

impl Trouble {
    /// How often an alert is repeated, for as long as it is true.
    pub const TOLD_EVERY: Duration = Duration::from_secs(2);
    /// The most jobs in one message. At up to ten bytes each, they fit in the 256 that a question may have.
    pub const JOBS_MAX: usize = 24;
    /// Likewise, the longest reason.
    pub const WHY_BYTES_MAX: usize = 200;
}

/// A coordinator's answer to an [`Ask`]. Most variants have the name of the query that they answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// Ask another coordinator, or ask later.
    Unavailable(String),
    /// What the store should hold for the job. It also answers [`Ask::Persisted`], if the job is not running.
    Job(StorageState),
    /// One page of the result's outputs. An empty page is the last.
    Persisted {
        /// The job's revision. All pages of one listing must have the same.
        revision: u64,
        /// The outputs, in task order.
        outputs: Vec<PersistedOutput>,
    },
    /// The account's credit. It is all zeros for a worker that has no account.
    Credit(Credit),
    /// Every stored job. At 45 bytes a job, a reply has room for 1.4 million.
    StoredJobs(Vec<(JobId, Needed)>),
    /// The notaries, as the leader knows them.
    NotariesOnline {
        /// Those that have a session.
        online: Vec<NodeId>,
        /// Those that its settings drain.
        draining: Vec<NodeId>,
        /// Those that have lately said that they are [unreached](Trouble::Unreached).
        unreached: Vec<NodeId>,
    },
    /// One page of the outputs that the task reads, or `None` unless all of them are proven.
    Producers(Option<Vec<PersistedOutput>>),
    /// The alert or the measure has been recorded, or the spoiled backup has ended.
    Noted,
    /// The number of the active format.
    Format(u32),
    /// The job's name, or `None` if it has none or is not running.
    JobName(Option<String>),
    /// Whether the piece or the output may be stored, and if not, why not.
    Granted(Result<(), Denial>),
    /// `None` if the upload is not open, or has no such mapper running.
    EarlyMapper(Option<EarlyMapper>),
    /// Whether the table is that of an output, which is then being made again.
    TableLost(bool),
    /// While there is a backup, nothing may be deleted from the store.
    Backup(Option<OpenBackup>),
    /// False if that backup had ended, so that the store may have lost objects before it was saved.
    BackedUp(bool),
    /// What has become of the job's result. It also answers [`Ask::FinalizeAgain`].
    Fate(Fate),
    /// Whether this coordinator shares the others' ledger.
    Standing(Standing),
    /// Every token that has been revoked. Only an operator can add to them.
    RevokedTokens(Vec<Hash>),
    /// The newest roster. The ledger does not know its signing key to be retired.
    Roster {
        /// Without its notaries: each of them asks often, and only for the keys.
        roster: Box<crate::Roster>,
        /// How often the store has been moved to another place.
        store_moves: u32,
    },
    /// The incarnation of the grid that is at work.
    Incarnation(crate::Incarnation),
    /// Whether each of the two notaries misses the other, so that both are alive.
    Misses {
        /// False also if the other has not told this coordinator.
        is_mutual: bool,
    },
    /// The bytes of every job that has any room.
    Grants(Vec<(JobId, u64)>),
    /// The workers of suspended accounts and of revoked invitations, in order. `None` if that is the list that the notary has.
    BarredWorkers(Option<Vec<NodeId>>),
}

/// The ledger's record that a job is finalized. Notaries store it, because a restore can make the ledger forget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finalization {
    /// The job.
    pub job: JobId,
    /// The hash of its input and pipeline. An upload that a restore has opened again may be closed with others.
    pub plan: Hash,
    /// The checksum of the whole result.
    pub root: Hash,
    /// The name of the result's listing.
    pub listing: PieceRef,
    /// The size of one copy of the result.
    pub bytes: u64,
}

/// What the ledger says of a job's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// The job is running, with this [plan](Finalization::plan).
    Awaited(Hash),
    /// The result exists.
    Finalized(Finalization),
    /// A user or the retention period has deleted the job, or a user its upload.
    Deleted,
    /// The ledger knows of no result: the job is unknown, still being uploaded, expired as an upload, or failed.
    NoResult,
    /// From format 6: the job failed, and the input that it kept has been deleted.
    InputDeleted,
}

/// Whether a coordinator shares the others' ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It does.
    Ready,
    /// It is not ready, and may yet find that it does not.
    Unsure,
    /// It has entries that the others lost, or is of another incarnation. The operator has yet to choose between the two ledgers.
    StaysOut,
}

/// A backup that is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenBackup {
    /// Tells it from every other.
    pub id: u64,
    /// Whether every coordinator has copied its ledger. No store may be saved before that.
    pub has_ledgers: bool,
    /// The grid's active format. No store may be saved while it is being migrated to that.
    pub format: u32,
}

/// All that a notary needs in order to serve and check one mapper, while its job's input is still being uploaded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlyMapper {
    /// The early job's pipeline.
    pub pipeline: Arc<Pipeline>,
    /// The draft for which the parts were tallied.
    pub draft: Arc<Pipeline>,
    /// The parts that the mapper reads.
    pub split: Vec<PieceRef>,
}

/// Why something may not be stored, in words for its submitter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Denial {
    /// Running jobs have the room, and will free it.
    ForNow(String),
    /// Waiting will not help.
    Final(String),
}

/// A task's output, as a notary needs it to find the pieces in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PersistedOutput {
    /// The task that wrote it.
    pub task: TaskId,
    /// The hash of its piece table.
    pub root: Root,
    /// That table, if it is short enough to be in the ledger. Otherwise it is in the store.
    pub table: Option<PieceTable>,
}

/// An account's proven work: its runs whose output went into a finalized result.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// The account's name.
    pub account: String,
    /// What those runs were worth. Ranks go by this.
    pub points: u64,
    /// How many such runs it has made.
    pub tasks: u64,
    /// The total size of their outputs.
    pub bytes: u64,
    /// The account's place on the leaderboard, from 1. It has none until it has credit.
    pub rank: Option<u64>,
    /// How many accounts have a rank.
    pub ranked_accounts: u64,
    /// The team that the account belongs to, if any.
    pub team: Option<String>,
    /// What the work was for.
    pub project: Project,
}

/// Permission for a client to upload or download one job's data at the notaries. A coordinator signs it with the grid
/// key, and anybody who holds it may use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientCapability {
    /// The only job that it is good for.
    pub job: JobId,
    /// What it allows.
    pub access: Access,
    /// For an upload, the name of the token that asked for it. Notaries share their capacity fairly between these
    /// names. Since 0.4.0 the token's id follows it: see [`holder`](Self::holder).
    pub submitter: String,
    /// When it stops being valid, in seconds since 1970.
    pub expires: u64,
}

impl ClientCapability {
    /// What [`submitter`](Self::submitter) has for a token. No name has a line break, and the type's fields are fixed.
    pub fn holder(name: &str, token: Hash) -> String {
        format!("{name}\n{token}")
    }

    /// The name of the token that asked for it.
    pub fn name(&self) -> &str {
        self.submitter.split_once('\n').map_or(&self.submitter, |(name, _)| name)
    }

    /// The id of that token, if it says.
    pub fn token(&self) -> Option<Hash> {
        self.submitter.split_once('\n')?.1.parse().ok()
    }
}

/// What a [`ClientCapability`] allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Storing the job's input parts and attachments.
    Upload,
    /// Reading the job's finalized result.
    Download,
    /// Asking how large some objects in a bucket are. It is for no job.
    Measure,
}

impl Statement for ClientCapability {
    const DOMAIN: &'static str = "assay pass";
}

/// A notary's acknowledgement that an input part or an attachment is saved in the store. A job is accepted only with a
/// signed one for each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct StorageAck {
    /// The upload that the piece was stored for.
    pub job: JobId,
    /// The part or attachment.
    pub piece: PieceRef,
    /// What the part holds, if the client has asked. It may ask from format 8 on. Without this, the signed bytes are as before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contents: Option<PartContents>,
}

impl StorageAck {
    /// One that says nothing of the piece's contents.
    pub fn bare(job: JobId, piece: PieceRef) -> Self {
        Self { job, piece, contents: None }
    }

    /// The piece's [unpacked size](PartContents::unpacked_bytes). A notary takes a compressed part only from a client that asks for that.
    pub fn unpacked_bytes(&self) -> u64 {
        self.contents.map_or(self.piece.bytes, |contents| contents.unpacked_bytes)
    }
}

impl Serialize for StorageAck {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, to)
    }
}

/// Acknowledgements travel only as JSON. Their binary form is what is signed, and it is read only to compare its schema with the releases'.
impl<'de> Deserialize<'de> for StorageAck {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(rename = "StorageAck")]
        struct Bare {
            job: JobId,
            piece: PieceRef,
        }
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        Bare::deserialize(from).map(|Bare { job, piece }| Self::bare(job, piece))
    }
}

impl Statement for StorageAck {
    const DOMAIN: &'static str = "assay saved";
}
