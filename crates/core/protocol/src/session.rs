//! The conversation between a runner and a coordinator.
//!
//! Any message may be lost with its connection, or with a leader. One step repairs everything: the coordinator
//! asks for an [`Inventory`], and the runner then repeats the last report of each attempt not yet ended.

use std::{sync::Arc, time::Duration};

use assay_commitment::{Hash, Root, Signed};
use assay_dataflow::{JobId, TaskId};
use serde::{Deserialize, Serialize};

use crate::{
    Answer, Assignment, AttemptError, AttemptId, Build, FetchCapability, Finding, Incompatible, Peer,
    Prefetch, Progress, Roster, Source, StorageAck,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToCoordinator {
    /// The first message, answered by `Welcome`, `Refused` or `Incompatible`.
    Join(Join),
    /// Sent when nothing else was for one heartbeat.
    Heartbeat,
    Inventory(Inventory),
    Report(Report),
}

/// A runner's first message. It is sent before a protocol is agreed, so every release must be able to read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    /// The runner's release and platform, and the versions that it supports.
    pub build: Build,
    /// The secret of a worker's invitation. Notaries are known from the roster.
    pub invitation: Option<Hash>,
}

/// All the soft state that concerns one runner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    pub peer: Peer,
    /// How many kernels it runs at once; 0 while paused. It is given more attempts, to fetch ahead.
    pub cores: u32,
    /// The most that it will keep on disk. It is given no more work than fits.
    pub disk_bytes: u64,
    pub running: Vec<Signed<FetchCapability>>,
    pub holding: Vec<Holding>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub job: JobId,
    pub task: TaskId,
    pub root: Root,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// The runner holds the output that it answers with.
    Answer(Box<Answer>),
    Finding {
        attempt: AttemptId,
        finding: Finding,
    },
    Copied {
        attempt: AttemptId,
        root: Root,
    },
    /// The attempt ended without an outcome. Nothing is signed.
    GaveUp {
        attempt: AttemptId,
        error: AttemptError,
    },
    /// What the runner's attempts still lack, for those whose fetch has moved since their last report. It steers work,
    /// and convicts nobody.
    Progress(Vec<Progress>),
    /// An output rotted, or was evicted.
    Dropped {
        job: JobId,
        task: TaskId,
    },
    /// The runner was paused (0) or resumed.
    Cores(u32),
    /// The runner wants to go. It keeps serving until `Released`, or until its own patience ends.
    Leaving,
    /// The runner wants no more work, but will finish the attempts that it has. `Cores` ends this.
    Draining,
    /// Its owner has changed the most that it will keep on disk, to this many bytes.
    DiskLimit(u64),
    /// Notaries only: a part of an upload has been saved, and can be prefetched. If this is lost, the part is not.
    Saved(StorageAck),
    /// All that a [`Prefetch`] named has arrived.
    Prefetched(AttemptId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToRunner {
    /// Retrying will not help, and the text says what will. First, so that every version can read it.
    Refused(String),
    /// The two releases cannot work together. The runner waits, and tries again. Second, for the same reason.
    Incompatible(Incompatible),
    Welcome(Welcome),
    /// Sent when nothing else was for one heartbeat. It carries the heartbeat, which lengthens as the fleet grows.
    Heartbeat(Duration),
    TakeInventory,
    Assign {
        assignment: Box<Assignment>,
        capability: Box<Signed<FetchCapability>>,
    },
    /// News of outputs of one stage, for every attempt that reads them: first commitments, new holders and
    /// replaced roots. Each source supersedes what was known of it.
    Sources {
        job: JobId,
        stage: u8,
        sources: Arc<Vec<Source>>,
    },
    /// The attempt is over, whether recorded or no longer wanted. Stop it, and keep its pieces.
    End(AttemptId),
    /// The job is over. Delete all that is held for it.
    Forget(JobId),
    /// Nothing depends on a leaving runner any more.
    Released,
    /// Takes the place of an open attempt's fetch capability.
    Renewed(Box<Signed<FetchCapability>>),
    /// Delete this output, to make room. Another runner holds it, or nothing will read it again.
    Discard {
        job: JobId,
        task: TaskId,
    },
    /// Fetch some of an upload, and keep it until the attempt is ended or the room is needed.
    Prefetch {
        prefetch: Box<Prefetch>,
        capability: Box<Signed<FetchCapability>>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    /// The version of the protocol for the rest of this session.
    pub protocol: u32,
    /// The coordinator's own build, from which a runner can tell that it is out of date.
    pub build: Build,
    pub roster: Box<Roster>,
    pub heartbeat: Duration,
    /// In seconds since 1970. Capabilities expire by this, since a volunteer's own clock may say anything.
    pub time: u64,
}

impl Welcome {
    /// After this many silent heartbeats, either side takes the other for gone.
    pub const HEARTBEATS_MISSED_MAX: u32 = 4;
}
