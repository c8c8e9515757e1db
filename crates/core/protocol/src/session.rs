//! The conversation between a runner and a coordinator.
//!
//! Any message may be lost with its connection, or with a leader. One step repairs everything: the coordinator
//! asks for an [`Inventory`], and the runner then repeats the last report of each attempt not yet ended.

use std::{sync::Arc, time::Duration};

use assay_commitment::{Hash, NodeId, Root, Signed};
use assay_dataflow::{Capacity, JobId, Pipeline, TaskId};
use serde::{Deserialize, Serialize};

use crate::{
    Answer, Assignment, AttemptError, AttemptId, Build, FetchCapability, Finding, Incompatible, LargePiece,
    Peer, Prefetch, Progress, Roster, Source, TimeSpent,
};

/// A message from a runner on its session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToCoordinator {
    /// The first message, answered by `Welcome`, `Refused` or `Incompatible`.
    Join(Join),
    /// Sent when nothing else has been for one heartbeat interval.
    Heartbeat,
    /// The answer to [`ToRunner::TakeInventory`].
    Inventory(Inventory),
    /// A report about an attempt, or about the runner itself.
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

/// All that the leader needs to know of one runner. A new leader rebuilds its soft state from these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// The runner's key, and the addresses at which others may reach it.
    pub peer: Peer,
    /// How many kernels it runs at once; 0 while paused. It is given more attempts, to fetch ahead.
    pub cores: u32,
    /// The most that it will keep on disk. It is given no more work than fits.
    pub disk_bytes: u64,
    /// The heaviest tasks that it takes.
    pub offer: Capacity,
    /// The capabilities of its open attempts, which prove that it was given them.
    pub running: Vec<Signed<FetchCapability>>,
    /// The outputs on its disk. If this is a full [page](Self::PAGE), the others follow as [`Report::Holdings`].
    pub holding: Vec<Holding>,
}

impl Inventory {
    /// The most attempts that it may list. A coordinator takes half a second to check so many.
    pub const RUNNING_MAX: usize = 8192;
    /// How many outputs are listed at a time. That is under 50 kB, which arrives in time over 13 kbit/s.
    pub const PAGE: usize = 900;
}

/// An output that a runner has on its disk, and will serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// The job that the task belongs to.
    pub job: JobId,
    /// The task that wrote it.
    pub task: TaskId,
    /// Its root. If the task has been given another output since, this copy is of no use.
    pub root: Root,
    /// Which of its pieces are there.
    pub kept: crate::PieceRange,
}

impl Holding {
    /// Names a job of which the runner has only fetched pieces, so that it is told when to forget them. No job has this task.
    pub fn of_inputs(job: JobId) -> Self {
        Self { job, task: TaskId::new(u8::MAX, u32::MAX), root: Root::REJECTED, kept: Default::default() }
    }

    /// Says that the runner keeps the input of this mapper. These come first in an inventory.
    pub fn of_split(job: JobId, mapper: u32) -> Self {
        Self { task: TaskId::new(u8::MAX, mapper), ..Self::of_inputs(job) }
    }

    /// The mapper whose input this is, if it is no output.
    pub fn split(&self) -> Option<u32> {
        (self.task.stage == u8::MAX && self.task.index != u32::MAX).then_some(self.task.index)
    }
}

/// What one worker has cost a notary that passes a job's pieces between workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passed {
    /// The job.
    pub job: JobId,
    /// The worker.
    pub worker: NodeId,
    /// What it sent as a holder.
    pub sent_bytes: u64,
    /// What it got as a reader, and a dial's bytes for each of its requests.
    pub other_bytes: u64,
}

impl Passed {
    /// The most in one report.
    pub const PAGE: usize = 1000;
}

/// What a runner tells the leader between inventories.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// A worker has run a task, and holds the output that it answers with.
    Answer(Box<Answer>),
    /// Notaries only: an attempt has ended with a finding.
    Finding {
        /// The attempt that ended.
        attempt: AttemptId,
        /// What it found.
        finding: Finding,
    },
    /// A [`Copy`](crate::AttemptKind::Copy) attempt has ended, and the runner holds the output.
    Copied {
        /// The attempt that ended.
        attempt: AttemptId,
        /// The output that was copied.
        root: Root,
    },
    /// The attempt ended without an outcome. Nothing is signed.
    GaveUp {
        /// The attempt that ended.
        attempt: AttemptId,
        /// Why it failed.
        error: AttemptError,
    },
    /// What the runner's attempts still lack, for those whose fetch has moved since their last report. It steers work,
    /// and convicts nobody.
    Progress(Vec<Progress>),
    /// The runner no longer holds an output, because it was corrupted or evicted.
    Dropped {
        /// The job that the task belongs to.
        job: JobId,
        /// The task that wrote the output.
        task: TaskId,
    },
    /// The runner now has this many cores for work: 0 if it was paused.
    Cores(u32),
    /// The runner wants to stop. It keeps serving until `Released`, or until its own timeout.
    Leaving,
    /// The runner wants no more work, but will finish the attempts that it has. `Cores` ends this.
    Draining,
    /// Its owner has changed the most that it will keep on disk, to this many bytes.
    DiskLimit(u64),
    /// Its owner has changed the heaviest tasks that it takes.
    Offer(Capacity),
    /// Notaries only: a part has been saved for an upload that has large attachments. So those are stored, and worth prefetching.
    Saved(JobId),
    /// All that a prefetch named has arrived. A mapper whose input was slow to come says so too, before it runs.
    Prefetched(AttemptId),
    /// Notaries only: the answer to [`ToRunner::TimeUplink`].
    UplinkTimed {
        /// The worker that uploaded.
        worker: NodeId,
        /// The rate over the second half of the time, which leaves out the slow start. `None` if nothing came.
        bytes_per_second: Option<u64>,
    },
    /// Notaries only, after each inventory: its operator has limited what it takes in to this many bytes a second.
    LinkLimit(u64),
    /// Workers only: its address, its reach or its handles have changed since its inventory.
    Moved(Peer),
    /// Notaries only: it wants this worker to call it. The leader passes that on as [`ToRunner::Summoned`].
    Summon {
        /// The worker that has something to upload.
        worker: NodeId,
        /// The same for each repetition, so that the worker calls only once.
        id: u64,
    },
    /// Notaries only: what it has passed between workers since it last said so.
    Passed(Vec<Passed>),
    /// Notaries only. With `false`, a summons has gone unanswered, and no other worker has called since. That is repeated with
    /// the summons. With `true`, a worker has called after all.
    Called(bool),
    /// More of the outputs of the latest inventory. The first page that is not [full](Inventory::PAGE) is the last.
    Holdings(Vec<Holding>),
    /// Notaries only. Its own disk or the store has no room for this attempt. Next it gives that up, or reports a finding
    /// and keeps no copy of the output.
    NoRoom {
        /// The attempt.
        attempt: AttemptId,
        /// What uploads that are still open hold of this notary's store.
        upload_bytes: u64,
    },
    /// Notaries only. Its disk has had no room for a write to the store, so its scratch space should give way.
    StoreFull {
        /// Whose write it was.
        job: JobId,
        /// The size of the write.
        bytes: u64,
    },
    /// A user's kernel has ended, and its answer follows. This sets credit, and nothing else.
    Fuel {
        /// The attempt that ran it.
        attempt: AttemptId,
        /// The fuel that it used, as time on a desktop core.
        used: Duration,
    },
    /// A mapper's output is uneven, and its answer follows.
    LargePieces {
        /// The attempt that made it.
        attempt: AttemptId,
        /// At most [`LargePiece::REPORTED_MAX`].
        pieces: Vec<LargePiece>,
    },
    /// Where an attempt's time went. Its outcome follows. This is only shown to people.
    Spent {
        /// The attempt.
        attempt: AttemptId,
        /// Its times.
        time: TimeSpent,
    },
    /// Notaries only, from format 9 on. Its run has failed on inputs that are probably false. Next it gives that up.
    Suspects {
        /// The attempt.
        attempt: AttemptId,
        /// Those who made the inputs, by their numbers in their stage.
        producers: Vec<u32>,
    },
}

/// A message from a coordinator on a session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToRunner {
    /// Retrying will not help, and the text says what will. First, so that every version can read it.
    Refused(String),
    /// The two releases cannot work together. The runner waits, and tries again. Second, for the same reason.
    Incompatible(Incompatible),
    /// The runner is admitted.
    Welcome(Welcome),
    /// Sent when nothing else has been for one heartbeat interval. It carries the interval, and is sent too when
    /// that changes. The interval grows with the fleet, and is longest while there is no work.
    Heartbeat(Duration),
    /// Asks for an [`Inventory`], as each new leader must.
    TakeInventory,
    /// Starts an attempt.
    Assign {
        /// What to do.
        assignment: Box<Assignment>,
        /// What the runner shows to holders, to fetch the attempt's data.
        capability: Box<Signed<FetchCapability>>,
    },
    /// Updates about outputs of one stage, for every attempt that reads them: first commitments, new holders and
    /// replaced roots. Each source supersedes what was known of it.
    Sources {
        /// The job that the outputs belong to.
        job: JobId,
        /// The stage that wrote them.
        stage: u8,
        /// The outputs, with their present holders.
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
        /// The job that the task belongs to.
        job: JobId,
        /// The task that wrote the output.
        task: TaskId,
    },
    /// Fetch an upload's attachments, and keep them until the attempt is ended or the room is needed.
    Prefetch {
        /// What to fetch.
        prefetch: Box<Prefetch>,
        /// What the runner shows to holders, to fetch it.
        capability: Box<Signed<FetchCapability>>,
    },
    /// Notaries only: have this worker upload junk for [`UPLINK_TIMING`] or [`UPLINK_TIMING_BYTES_MAX`], whichever ends
    /// first, and answer with [`Report::UplinkTimed`].
    TimeUplink(Peer),
    /// Open a stream to this notary, and upload what it asks for. No server dials a worker.
    Summoned {
        /// The notary to call.
        notary: NodeId,
        /// As in [`Report::Summon`].
        id: u64,
    },
    /// The input of a job that began during its upload is complete. Reducers that are collecting its pieces go on under
    /// this pipeline, which says how many mappers there are.
    InputClosed {
        /// The job.
        job: JobId,
        /// Its final pipeline.
        pipeline: Arc<Pipeline>,
    },
    /// Takes the place of [`Welcome::time`]. It is sent when the coordinator's clock has been set, and now and then besides.
    Time(u64),
    /// Takes the place of [`Welcome::roster`], when some coordinator has been given newer settings.
    Roster(Box<Roster>),
    /// Notaries only: for one lease, pass none of the job's pieces to or from this worker, whose account is over its cap.
    StopPassing {
        /// The job.
        job: JobId,
        /// The worker.
        worker: NodeId,
    },
}

/// The text of [`ToRunner::Refused`] for a worker whose new invitation is for another account than its first. A key
/// keeps its account for life, so the worker needs a new key.
pub const KEY_OF_ANOTHER_ACCOUNT: &str =
    "this worker's key belongs to another account than its new invitation, so it needs a new key";

/// The text of [`ToRunner::Refused`] that ends a worker's session when a newer one has its key. It alone is not final: the
/// worker joins again, unless that keeps happening.
pub const KEY_IN_USE: &str = "another PC is using this worker's key, as happens when its folder is copied";

/// How long an uplink is timed for, from its first byte. It is 25 round trips across a continent.
pub const UPLINK_TIMING: Duration = Duration::from_secs(2);
/// The most that timing an uplink takes of a volunteer's data cap.
pub const UPLINK_TIMING_BYTES_MAX: u64 = 4 << 20;

/// A coordinator's answer to the [`Join`] of a runner that it admits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    /// The version of the protocol for the rest of this session.
    pub protocol: u32,
    /// The coordinator's own build, from which a runner can tell that it is out of date.
    pub build: Build,
    /// The grid's trusted nodes, by the newest settings that this coordinator has heard of.
    pub roster: Box<Roster>,
    /// The heartbeat interval, until a [`ToRunner::Heartbeat`] changes it.
    pub heartbeat: Duration,
    /// In seconds since 1970. Capabilities expire by this, since a volunteer's own clock may say anything.
    pub time: u64,
}
