//! What goes into the scheduler, and what comes out.

use std::{sync::Arc, time::Duration};

use assay_commitment::NodeId;
use assay_dataflow::{JobId, TaskId};
use assay_ledger::{AccountId, Change, Command, Outcome, UnixTime};
use assay_protocol::{
    Assignment, AttemptError, AttemptId, Build, FetchCapability, Inventory, Prefetch, Report, ToRunner,
};
use serde::{Deserialize, Serialize};

/// Something that happened. Every signature in it has been checked, and the ledger passed with it is at least as new.
#[derive(Debug)]
pub enum SchedulerEvent {
    /// An admitted runner has a session.
    Present {
        /// Who it is.
        runner: NodeId,
        /// Whether the roster lists it as a notary.
        notary: bool,
        /// Its release, and the programs that it can run.
        build: Arc<Build>,
        /// All that it runs and holds.
        inventory: Inventory,
    },
    /// A runner said something.
    Report {
        /// Who said it.
        runner: NodeId,
        /// What it said.
        report: Report,
    },
    /// The runner has fallen silent, or its coordinator was lost. It may well be back.
    Suspect(NodeId),
    /// A suspect runner has spoken again, on the same session. No message was lost either way.
    Alive(NodeId),
    /// The runner's session is closed for good.
    Gone(NodeId),
    /// The ledger changed.
    Changed(Change),
    /// The fate of an [`Effect::Propose`].
    Decided {
        /// Which proposal.
        proposal: ProposalId,
        /// `None` if it is unknown whether the command was logged.
        outcome: Option<Outcome>,
    },
    /// The sessions' present heartbeat interval, which says how long a runner may take to find a new coordinator.
    Heartbeat(Duration),
}

/// Something for the scheduler's owner to do.
#[derive(Debug)]
pub enum Effect {
    /// Send a runner this assignment, with a signed capability to fetch its inputs.
    Assign {
        /// The runner.
        to: NodeId,
        /// What it is to do.
        assignment: Assignment,
    },
    /// Send a worker this prefetch, with a signed capability to fetch its bytes.
    Prefetch {
        /// The worker.
        to: NodeId,
        /// What it is to fetch.
        prefetch: Prefetch,
    },
    /// An open attempt's capability will expire soon. Sign this one, which lasts longer, and send it to its bearer.
    Renew(FetchCapability),
    /// Send one message to several runners.
    Send {
        /// The runners.
        to: Vec<NodeId>,
        /// The message.
        message: ToRunner,
    },
    /// Append the command to the log, in this order, and report back with [`SchedulerEvent::Decided`].
    Propose {
        /// What to name in that event.
        proposal: ProposalId,
        /// What to log.
        command: Command,
    },
}

/// Names a proposed command by what it is for, so that its outcome can be matched with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProposalId {
    /// An attempt's answer or finding.
    Outcome(AttemptId),
    /// The draw of a task's auditors.
    Draw(JobId, TaskId),
    /// The end of an account's audit, without an answer.
    EndAudit(JobId, TaskId, AccountId),
    /// The failure of a job.
    Fail(JobId),
    /// More room in the store for a job.
    Grow(JobId),
    /// The check of a seal whose outputs are too long.
    WaiveLength(JobId, TaskId),
    /// The note that nobody can run the jobs whose room others wait for.
    Unrunnable,
    /// The note of the shuffles' passes, for the next leader.
    Passes,
    /// The timing of a worker's uplink.
    Timing(NodeId),
    /// The note of the backstop's waits, for the next leader.
    Waits,
    /// The note of the accounts that are in the draw, for the next leader.
    Accounts,
}

/// What a new leader starts from, besides the ledger.
pub struct TermStart {
    /// The leader's term. It keeps attempts' names apart from those of other leaders.
    pub term: u64,
    /// The terms whose attempts it may take over. Those from before a restore are not among them: their job may have another
    /// plan now, under which an honest answer would be a lie.
    pub predecessors: Vec<u64>,
    /// Secret and fresh: whoever knows it knows the draws.
    pub seed: [u8; 32],
    /// The date when `now` is zero.
    pub unix_time: UnixTime,
}

/// The transient failure that a job is waiting out. It is forgotten as soon as any of the job's attempts succeeds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// The latest failure. A notary's is never displaced by a worker's, which is only a claim.
    pub error: AttemptError,
    /// Whether a notary reported it.
    pub is_from_notary: bool,
    /// When this leader heard of the first failure.
    pub since: UnixTime,
    /// When it heard of the latest.
    pub latest: UnixTime,
}

impl Outage {
    /// Whether the job waits because the scheduler has panicked at it. A runner's failure of that kind is never waited out.
    pub fn is_schedulers_bug(&self) -> bool {
        self.error.kind == assay_protocol::FailureKind::Program
    }
}
