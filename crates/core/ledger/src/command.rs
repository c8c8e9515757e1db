//! What goes into the log, and what comes out.

use assay_commitment::{Hash, NodeId, PieceRef, Root};
use assay_dataflow::{JobId, TaskId};
use assay_protocol::{Answer, AttemptKind, Finding, Project};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::{AccountId, AcmeUpdate, Admin, Format, Quota, Retention, SignUp, Submission, Upload};

/// Seconds since 1970, by the proposer's clock. For people and for expiry; no result depends on it.
pub type UnixTime = u64;

/// Applying a command twice is harmless, so one whose fate is unknown may be proposed again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Admin(Admin),
    /// Binds a worker to the account of an invitation, named by the hash of its secret.
    Enroll {
        worker: NodeId,
        invitation: Hash,
        at: UnixTime,
    },
    /// Starts an upload, or finds the upload or job that has the same key.
    Open(Box<Upload>),
    /// Gives up an upload that is not yet a job, and frees its key.
    Abandon(JobId),
    /// Turns an upload into a job. Once this is committed, the job is acknowledged.
    Submit(Box<Submission>),
    /// Ends a job without a result: it was cancelled, or even the notaries cannot do one of its tasks.
    Fail {
        job: JobId,
        reason: String,
        at: UnixTime,
    },
    /// A worker's signed answer.
    Answer {
        answer: Box<Answer>,
        kind: AttemptKind,
    },
    /// A notary's word on a task.
    Finding {
        job: JobId,
        task: TaskId,
        finding: Finding,
        at: UnixTime,
    },
    /// Who audits a commitment, if anybody. Only the first draw to be logged counts.
    Draw {
        job: JobId,
        task: TaskId,
        root: Root,
        auditors: Vec<AccountId>,
    },
    /// Ends an audit that has no answer.
    EndAudit {
        job: JobId,
        task: TaskId,
        auditor: AccountId,
        why: Silence,
    },
    /// Replaces the project's description.
    SetProject(Box<Project>),
    SignUp(SignUp),
    Acme(Box<AcmeUpdate>),
    /// Migrates the ledger to the format after the active one. The proposer has checked that every node supports it.
    Activate(Format),
    /// Frees all that the store holds for a job that has ended.
    Delete(JobId),
    SetRetention(Option<Retention>),
    /// Moves the retention clock on, and deletes the results that are due.
    Expire {
        now: UnixTime,
    },
    /// Replaces the limits of the submitter with this name.
    SetQuota {
        owner: String,
        quota: Quota,
    },
    /// Counts a part or an attachment against its submitter's quota, before a notary stores it.
    Charge {
        upload: JobId,
        piece: PieceRef,
    },
}

impl Command {
    /// Whether this is one of the two commands by which jobs usually end, and let go of their tasks.
    pub fn may_end_a_job(&self) -> bool {
        matches!(self, Self::Fail { .. } | Self::Finding { finding: Finding::Published { .. }, .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Silence {
    /// The auditor left, or failed for a reason that no other worker could have given it. The audit is still owed.
    Unanswered,
    /// The auditor failed while it read from workers, who may have seen to that, or it lacks the job's program. A new
    /// draw would favour colluders, so a notary takes the task.
    Starved,
    /// The audit is late, and a seal has proven the output meanwhile.
    Overdue,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    /// The upload or job that the key names, which may be older than the command.
    Opened(JobId),
    /// The command is about a state of affairs that has passed. Nothing changed.
    Stale,
    Refused(Refusal),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("there is no such job")]
    UnknownJob,
    #[error("the job has already ended")]
    JobEnded,
    #[error("this key was used for other input or parameters, or by another submitter; choose another key")]
    KeyReused,
    #[error("the job cannot run: {0}")]
    InvalidJob(String),
    #[error("this worker has not enrolled")]
    UnknownWorker,
    #[error("this grid does not know the invitation; ask its operator for one")]
    UnknownInvitation,
    #[error("the invitation has expired; ask the operator for a new one")]
    InvitationExpired,
    #[error("the invitation was revoked; ask the operator for a new one")]
    InvitationRevoked,
    #[error("the invitation has admitted all the workers that it may; ask the operator for a new one")]
    InvitationSpent,
    #[error("the account is suspended, because one of its workers signed a wrong result; ask the operator")]
    Suspended,
    #[error("there is no such account")]
    UnknownAccount,
    #[error("there is no such token")]
    UnknownToken,
    #[error("the grid's operator has suspended the account; ask the operator")]
    SuspendedByOperator,
    #[error("this project is not taking requests for accounts at present")]
    SignUpClosed,
    #[error(
        "many requests from your network are waiting already; try again once the operator has answered them"
    )]
    TooManyRequestsFromNetwork,
    #[error("the queue of requests is full; try again in a few days")]
    TooManyRequests,
    #[error("the job is still running; wait for it to end, or cancel it")]
    JobRunning,
    #[error(
        "your quota allows {limit} running jobs and unfinished uploads at a time; `assay quota list` shows them, and \
         `assay job delete` gives up an upload"
    )]
    OverJobQuota { limit: u32 },
    #[error(
        "your quota is {} and you use {}, counting what you have uploaded so far. That leaves no room for {} more; free \
         some with `assay job delete`, or ask the grid's operator", ByteSize(*.limit).display().si(), ByteSize(*.used).display().si(), ByteSize(*.wanted).display().si()
    )]
    OverByteQuota { used: u64, wanted: u64, limit: u64 },
}

/// Something for the scheduler to look at again. It says where, not what: the ledger has the facts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// A job began or ended, or an upload was abandoned.
    Job(JobId),
    Task(JobId, TaskId),
    /// Some of the account's workers may no longer be admitted.
    Account(AccountId),
}
