//! The commands that change the ledger, and what applying one returns.

use std::time::Duration;

use assay_commitment::{Hash, NodeId, PieceRef, Root};
use assay_dataflow::{Budget, DatasetName, JobId, TaskId};
use assay_protocol::{Answer, AttemptKind, Finalization, Finding, Project};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AcmeUpdate, Action, Admin, Extension, FinishedSource, Format, Order, Publication, Quota,
    Resource, Retention, SignUp, StoreMeasure, Submission, Terms, UplinkTiming, Upload,
};

/// Seconds since 1970, by the proposer's clock. For people and for invitations; no result depends on it.
pub type UnixTime = u64;

/// One entry of the replicated log. Applying a command twice is harmless, so one whose fate is unknown may be proposed
/// again. What a client asks for is logged as an [`Order`], so that it is harmless when it comes late, too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// An operator's change to accounts, invitations or tokens.
    Admin(Admin),
    /// Binds a worker to the account of an invitation.
    Enroll {
        /// The worker's key.
        worker: NodeId,
        /// The hash of the invitation's secret.
        invitation: Hash,
        /// Compared with the invitation's expiry.
        at: UnixTime,
    },
    /// As [`Begin`](Self::Begin), on the default terms.
    Open(Box<Upload>),
    /// Records all that one source of an upload has saved.
    FinishSource {
        /// The upload's id.
        upload: JobId,
        /// Which of its sources.
        index: u32,
        /// What it saved.
        source: Box<FinishedSource>,
    },
    /// Gives saved parts of an open upload to its early job, which this begins if there is none.
    Extend(Box<Extension>),
    /// Gives up an upload that is not yet a job, and frees its key.
    Abandon(JobId),
    /// Turns an upload into a job. Once this is committed, the job is acknowledged.
    Submit(Box<Submission>),
    /// Ends a job without a result: it was cancelled, or even the notaries cannot do one of its tasks.
    Fail {
        /// The job to end.
        job: JobId,
        /// What its submitter is told.
        reason: String,
        /// Recorded as the time of its end.
        at: UnixTime,
    },
    /// Records a worker's signed answer.
    Answer {
        /// The answer. Its signatures have been checked.
        answer: Box<Answer>,
        /// What its attempt was for. That affects only the job's statistics.
        #[serde(deserialize_with = "crate::format::attempt_kind")]
        kind: AttemptKind,
    },
    /// Records what a notary found.
    Finding {
        /// The job that the task belongs to.
        job: JobId,
        /// The task that the finding is about. For a listing, any task of the job.
        task: TaskId,
        /// The finding. The proposer has checked that it comes from a notary.
        finding: Finding,
        /// Recorded as the time of any conviction or ending that follows.
        at: UnixTime,
    },
    /// Records who was drawn to audit a commitment. Only the first draw to be logged counts.
    Draw {
        /// The job that the task belongs to.
        job: JobId,
        /// The task to audit.
        task: TaskId,
        /// The output that the draw was made for. If the task has another by now, the draw is stale.
        root: Root,
        /// Empty if the output was not chosen for an audit.
        auditors: Vec<AccountId>,
    },
    /// Ends an audit that has no answer.
    EndAudit {
        /// The job that the task belongs to.
        job: JobId,
        /// The task that was to be audited.
        task: TaskId,
        /// The account that did not answer.
        auditor: AccountId,
        /// Decides whether another auditor is drawn.
        why: Silence,
    },
    /// Replaces the project's description.
    SetProject(Box<Project>),
    /// Changes the queue of requests for accounts.
    SignUp(SignUp),
    /// Records a step in ordering the public page's certificate.
    Acme(Box<AcmeUpdate>),
    /// Migrates the ledger to this format. The proposer has checked that every node supports it.
    Activate(Format),
    /// Frees all that the store holds for a job that has ended.
    Delete(JobId),
    /// Gives a finalized job's result a public page, or with `None` takes it away.
    SetPublication(JobId, Option<Publication>),
    /// Only in logs of format 2. Sets how long results are kept. `None` keeps them until they are deleted.
    SetRetention(Option<Retention>),
    /// Only in logs of format 2. Moves the retention clock on, and deletes the results that are due.
    Expire {
        /// The leader's time, which the retention clock follows at a bounded pace.
        now: UnixTime,
    },
    /// Replaces the limits of the submitter with this name.
    SetQuota {
        /// The name of the submitter's tokens.
        owner: String,
        /// The new limits.
        quota: Quota,
    },
    /// Grants the room for a part or an attachment, and counts it against its submitter's quota, before a notary stores it.
    Charge {
        /// The upload that the piece belongs to.
        upload: JobId,
        /// The part or attachment. Each is charged once, however often it is sent.
        piece: PieceRef,
    },
    /// Records a notary's timing of a worker's uplink with its account, so that the next leader need not repeat it.
    Timed(UplinkTiming),
    /// Does what a client has asked for, unless that comes too late.
    Order(Box<Order>),
    /// Moves the ledger's clock on, and deletes the results and uploads that are due.
    Tick {
        /// The [clock](crate::Ledger::clock), as the leader read it. If it has moved since, the tick is stale.
        from: Duration,
        /// The time since that reading, by the leader's monotonic clock.
        elapsed: Duration,
    },
    /// Records that a notary's store has been saved.
    BackedUp {
        /// The [`Backup::id`](crate::Backup::id).
        backup: u64,
        /// The notary.
        node: NodeId,
    },
    /// Records that a coordinator has copied its ledger for a backup.
    LedgerCopied {
        /// Which one.
        coordinator: NodeId,
        /// The backup, as that coordinator's settings would have begun it.
        in_its_view: Box<crate::Backup>,
    },
    /// Records what the leader's successor has to know.
    HandOver(crate::HandoverNote),
    /// Ends the backup with this id, so that notaries delete again.
    EndBackup(u64),
    /// Records the secrets that a coordinator's settings have replaced.
    Retire(crate::Retired),
    /// Gives a running job the result that it had before the ledger went back in time.
    FinalizeAgain {
        /// What the ledger said then. The proposer has checked that it comes from a notary.
        record: Box<Finalization>,
        /// Recorded as the time of its end.
        at: UnixTime,
    },
    /// Only in logs of format 3. Pauses retention, since the log has begun this epoch. The second number is random.
    WentBack(u64, u64),
    /// Only in logs of format 3. Pauses retention, if the ledger lacks an edit that a notary had seen. The last number is random.
    Forgot(crate::format_3_pause::RetentionMark, u64),
    /// Voids the orders that are under way, and stops expiry until an operator [confirms](Action::Confirm) the ledger.
    ColdStart {
        /// The log's first term after it. It is random, so no two restores of one backup have the same.
        term: u64,
    },
    /// Starts an upload, or finds the upload or job that has the same key.
    Begin(Box<Upload>, Terms),
    /// Records the size of a notary's disk.
    Measured(StoreMeasure),
    /// Grants the room to store a task's output. If there is none, the job waits for it, or fails.
    Grow {
        /// The job that the task belongs to.
        job: JobId,
        /// The task.
        task: TaskId,
        /// The size of what is to be stored. It must be that of a proven output.
        bytes: u64,
        /// Recorded as the time of the job's end, if it fails for this.
        at: UnixTime,
    },
    /// Says that nobody can run these jobs, so that no job waits for their room.
    Unrunnable(Vec<JobId>),
    /// As [`Answer`](Self::Answer), for a stage that counts fuel.
    MeteredAnswer {
        /// The answer. Its signatures have been checked.
        answer: Box<Answer>,
        /// What its attempt was for.
        kind: AttemptKind,
        /// The fuel that its worker says it has used, if it has said.
        fuel: Option<std::time::Duration>,
    },
    /// As [`Measured`](Self::Measured), with what format 6 adds.
    MeasuredAt(Box<StoreMeasure>, crate::DiskFacts),
    /// Gives an upload that waits for room a place in the queue, or renews that.
    Wait(Box<crate::Waiter>),
    /// Counts the files of a result that a notary holds for an open upload.
    FoundOutputs {
        /// The upload.
        upload: JobId,
        /// The notary.
        notary: NodeId,
        /// What they take of its disk.
        bytes: u64,
    },
    /// Tells a ledger that has gone back what a coordinator has listed of an account or a result.
    Recall(crate::Barrable, crate::Standing),
    /// From format 7: a notary's disk has refused a write, and is full of files that have grants.
    Filled {
        /// The notary.
        notary: NodeId,
        /// What it could still take.
        left_bytes: u64,
        /// The [digest](assay_protocol::Ask::digest_of_grants) of the grants that it went by.
        grants: Hash,
    },
    /// From format 7: an object of a running job could not be saved, for want of room.
    Unsaved {
        /// The job.
        job: JobId,
        /// The object's size.
        bytes: u64,
        /// Recorded as the time of the job's failure, should it come to that.
        at: UnixTime,
    },
    /// From format 7: no notary has room to run a task whose output is too long, so its seal is to be checked after all.
    WaiveLength(JobId, TaskId),
}

impl Command {
    /// Whether this is one of the commands by which jobs usually end, and free their tasks.
    pub fn may_end_a_job(&self) -> bool {
        match self {
            Self::Order(order) => match &order.action {
                Action::Study(action) => matches!(**action, crate::StudyAction::Delete(..)),
                action => matches!(action, Action::Fail { .. }),
            },
            Self::FinalizeAgain { .. } => true,
            _ => matches!(self, Self::Fail { .. } | Self::Finding { finding: Finding::Published { .. }, .. }),
        }
    }
}

/// Why an audit ended without an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Silence {
    /// The auditor left, or failed for a reason that no other worker could have given it. The audit is still owed.
    Unanswered,
    /// The auditor failed while it read from workers, who may have caused that, or it lacks the job's program. A new
    /// draw would favour colluders, so a notary runs the task.
    Starved,
    /// The audit is late, and a seal has proven the output meanwhile.
    Overdue,
}

/// What applying a command returns to its proposer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The command has taken effect, now or earlier.
    Done,
    /// The upload or job that the key names, which may be older than the command.
    Opened(JobId),
    /// The command is about a state that has since changed. It had no effect.
    Stale,
    /// The command is not allowed. It had no effect, except that a wait for room may be noted.
    Refused(Refusal),
}

/// Why the ledger refused a command. Each message is written for the user who caused it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// No upload or job has this id.
    #[error("there is no such job")]
    UnknownJob,
    /// The job is finalized or has failed, and can no longer change.
    #[error("the job has already ended")]
    JobEnded,
    /// The idempotency key belongs to a different request.
    #[error("this key was used for other input or parameters, or by another submitter; choose another key")]
    KeyReused,
    /// These sources of an upload have not finished.
    #[error("the sources {0:?} have not finished; run `assay job add` for each")]
    SourcesUnfinished(Vec<u32>),
    /// This source has already finished, with other parts.
    #[error("source {0} has already been added, from other files")]
    SourceDiffers(u32),
    /// The pipeline or its input is invalid, for this reason.
    #[error("the job cannot run: {0}")]
    InvalidJob(String),
    /// The worker's key is bound to no account.
    #[error("this worker has not enrolled")]
    UnknownWorker,
    /// No invitation has this secret.
    #[error("this grid does not know the invitation; ask its operator for one")]
    UnknownInvitation,
    /// The invitation admits no new workers, because of its age.
    #[error("the invitation has expired; ask the operator for a new one")]
    InvitationExpired,
    /// The invitation was revoked, or the worker's own was and this one is for another account.
    #[error("the invitation was revoked; ask the operator for a new one")]
    InvitationRevoked,
    /// The invitation has reached its limit of workers.
    #[error("the invitation has admitted all the workers that it may; ask the operator for a new one")]
    InvitationSpent,
    /// The account was suspended by a conviction.
    #[error("the account is suspended, because one of its workers signed a wrong result; ask the operator")]
    Suspended,
    /// No account has this name.
    #[error("there is no such account")]
    UnknownAccount,
    /// No token has this hash or name.
    #[error("there is no such token")]
    UnknownToken,
    /// The account was suspended by hand.
    #[error("the grid's operator has suspended the account; ask the operator")]
    SuspendedByOperator,
    /// The operator has turned requests for accounts off.
    #[error("this project is not taking requests for accounts at present")]
    SignUpClosed,
    /// The applicant's address or provider has reached its limit of pending requests.
    #[error(
        "many requests from your network are waiting already; try again once the operator has answered them"
    )]
    TooManyRequestsFromNetwork,
    /// The queue of requests for accounts is full.
    #[error("the queue of requests is full; try again in a few days")]
    TooManyRequests,
    /// A job can be deleted only after it has ended.
    #[error("the job is still running; wait for it to end, or cancel it")]
    JobRunning,
    /// Only a result that exists can be published.
    #[error("the job has no result to publish: it is not finalized, or it was deleted")]
    NoResult,
    /// A published result cannot be deleted.
    #[error(
        "the result is published, and may have been cited; to delete it, first run `assay job unpublish`"
    )]
    Published,
    /// The submitter has as many jobs and uploads as the quota allows.
    #[error(
        "your quota allows {limit} running jobs and unfinished uploads at a time; `assay quota list` shows them, and \
         `assay job delete` gives up an upload"
    )]
    OverJobQuota {
        /// The most that the quota allows at a time.
        limit: u32,
    },
    /// The submitter's quota does not allow heavy tasks.
    #[error(
        "a task may compute for {} minutes in {} MiB, and its seal may declare {} s, unless the grid's operator allows you \
         more with `assay quota set YOUR-NAME --heavy-tasks yes`", Budget::ORDINARY.kernel_seconds / 60, Budget::ORDINARY.memory_bytes >> 20, Budget::ORDINARY.seal_seconds
    )]
    HeavyTasks,
    /// The submitter's quota has no room for the bytes.
    #[error(
        "your quota is {} and you use {}, counting what you have uploaded so far. That leaves no room for {} more; free \
         some with `assay job delete`, or ask the grid's operator", ByteSize(*.limit).display().si(), ByteSize(*.used).display().si(), ByteSize(*.wanted).display().si()
    )]
    OverByteQuota {
        /// The bytes that count against the quota now.
        used: u64,
        /// The further bytes that were asked for.
        wanted: u64,
        /// The quota, in bytes.
        limit: u64,
    },
    /// The order's token was revoked while it was on its way.
    #[error("the token was revoked; ask the grid's operator for a new one")]
    TokenRevoked,
    /// Another order about the same thing was decided after this one's sender had looked.
    #[error(
        "another command about the same thing, or a restart of the grid, came in between, so nothing was changed; look, and try again"
    )]
    Overtaken,
    /// A retention period would delete results at once, and the operator has not agreed to that.
    #[error(
        "this would delete {results} of the grid's results and datasets, which are older already; to go ahead, add --delete-older"
    )]
    ResultsOlder {
        /// How many.
        results: u64,
    },
    /// No job may be this large.
    #[error("the job has {wanted} {}, and a job may have {}; make it narrower, or split it", .resource.words(), .resource.bounds().job)]
    TooLarge {
        /// What it has too much of.
        resource: Resource,
        /// How much.
        wanted: u64,
    },
    /// The submitter has as much on the grid as one may.
    #[error(
        "the job counts for {wanted} {}, your others for {used}, and a submitter may have {}; submit it again once some {}",
        .resource.words(), .resource.bounds().submitter, .resource.remedy()
    )]
    SubmitterFull {
        /// What there is no room for.
        resource: Resource,
        /// How much of it the job needs.
        wanted: u64,
        /// How much the submitter's other jobs and uploads have.
        used: u64,
    },
    /// The grid holds as much as it can.
    #[error(
        "the job counts for {wanted} {}, all others for {used}, and the grid has room for {}; submit it again once some {}",
        .resource.words(), .resource.bounds().grid, .resource.remedy()
    )]
    GridFull {
        /// What there is no room for.
        resource: Resource,
        /// How much of it the job needs.
        wanted: u64,
        /// How much all other jobs and uploads have.
        used: u64,
    },
    /// Whoever asked for the account with this name may not be the person who is to be invited.
    #[error(
        "the account \"{0}\" may have been asked for on the public page, by anybody. Choose another name, or add --existing if \
         you know that it is this person's"
    )]
    ApplicantsAccount(String),
    /// The order does not say how much its sender had seen, and may have been overtaken.
    #[error(
        "if this request was held up, it could undo a later one, so nothing was changed. Use `assay` 0.4.0 or later, or send \
         the header Assay-Edit: see /v1/edits in /v1/openapi.json"
    )]
    Untagged,
    /// Release 0.3 named an imported file by its whole URL, and a receipt never changes.
    #[error(
        "this job's receipt has a URL's query or password, which may be a secret: submit it again, and publish that job"
    )]
    SecretInReceipt,
    /// The store would lack room even if every job ended.
    #[error(
        "the store is too full: it lacks {} for this job's input and result. Free some with `assay job delete` or `assay dataset \
         delete`, or ask the grid's operator{}", ByteSize(*.lacking).display().si(),
        if *.is_expiry_paused { ". Nothing has expired since the grid's restart, which `assay cluster confirm` ends" } else { "" }
    )]
    NoRoom {
        /// How many bytes.
        lacking: u64,
        /// Whether the ledger [awaits confirmation](crate::Ledger::awaits_confirmation).
        is_expiry_paused: bool,
    },
    /// The room is granted to jobs that will end.
    #[error("the store is full for now: the job needs {}, which running jobs will free", ByteSize(*.wanted).display().si())]
    RoomTaken {
        /// How many bytes.
        wanted: u64,
    },
    /// No kept input has this name.
    #[error("there is no dataset {0}; see `assay dataset list`")]
    UnknownDataset(DatasetName),
    /// A job would read this input twice.
    #[error("dataset {0} is given more than once, perhaps as a part of another")]
    DatasetRepeated(DatasetName),
    /// This job or upload reads the dataset.
    #[error(
        "job {0} reads the dataset; wait for it to end, or cancel it. If it is an unfinished upload, delete that"
    )]
    DatasetInUse(JobId),
    /// The dataset is part of this one.
    #[error("the dataset is part of dataset {0}; delete that one first")]
    DatasetIncluded(DatasetName),
    /// The order's token is neither the owner's nor an operator's.
    #[error("only its owner or an operator may change that, so nothing was changed")]
    NotPermitted,
    /// As [`RoomTaken`](Self::RoomTaken), while a backup keeps what has been deleted.
    #[error(
        "the store is full for now: the job needs {}, and nothing is freed until the backup that is under way has ended", ByteSize(*.wanted).display().si()
    )]
    RoomHeld {
        /// How many bytes.
        wanted: u64,
    },
    /// There is room, but an upload that has waited longer needs it.
    #[error("the store is full for now: the job needs {}, and one that has waited longer comes first", ByteSize(*.wanted).display().si())]
    RoomReserved {
        /// How many bytes.
        wanted: u64,
    },
    /// The ledger's sums could not hold this size.
    #[error(
        "a job's input, and its result, must each be smaller than {}",
        ByteSize(crate::room::GRANT_BYTES_MAX)
    )]
    BeyondAnyStore,
    /// The sizes that a submitter has given for their results would together pass their quota.
    #[error(
        "your quota is {}, you use {}, and your other jobs have claimed {} with --result-size. That leaves no room for {} more; \
         submit it again once they have ended, or ask the grid's operator", ByteSize(*.limit).display().si(),
        ByteSize(*.used).display().si(), ByteSize(*.claimed).display().si(), ByteSize(*.wanted).display().si()
    )]
    QuotaClaimed {
        /// The bytes that count against the quota now.
        used: u64,
        /// What the other jobs have claimed besides.
        claimed: u64,
        /// The size that was given for this job's result.
        wanted: u64,
        /// The quota, in bytes.
        limit: u64,
    },
    /// From format 8: a study's rules forbid it.
    #[error("{0}")]
    Study(crate::StudyRefusal),
}

impl Refusal {
    /// Whether it is for room that will come.
    pub fn is_for_now(&self) -> bool {
        matches!(self, Self::RoomTaken { .. } | Self::RoomHeld { .. } | Self::RoomReserved { .. })
    }
}

/// Something for the scheduler to look at again. It says where, not what: the ledger has the facts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// A job began, ended or was deleted, its input was closed, it began or ceased to wait for room, or an upload was abandoned.
    Job(JobId),
    /// Something about this task has changed.
    Task(JobId, TaskId),
    /// Some of the account's workers may no longer be admitted.
    Account(AccountId),
}
