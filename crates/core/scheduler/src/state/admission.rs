//! Each job's place in the one order of jobs, and whether it may be given work (`policy::admit`).

use std::ops::AddAssign;

use assay_dataflow::JobId;
use assay_ledger::Job;
use serde::{Deserialize, Serialize};

use super::State;

/// A job's place in the order. The fields are compared in turn, and the least has the first claim to every disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub class: JobClass,
    pub ticket: Ticket,
}

/// Jobs that wait for something else go last, or they would block those that they wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum JobClass {
    Runnable,
    NoWorkerCanRun,
    /// It has outgrown its claim. It may be waiting for a job of the class before, which notaries can still finish.
    WaitsForStore,
    OpenUpload,
}

/// Orders the jobs of one class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    /// [`Job::number`], or that of the job behind which this one was sent.
    number: u64,
    /// Orders those that were sent behind the same job.
    sent_back: u64,
}

/// Whether workers are given a job's tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Admitted,
    /// Admitted, and so small that notaries could run all of it in seconds. It waits for no other job's end.
    Tiny,
    Waits(WaitReason),
}

/// Why a job waits for earlier ones. It goes on when they end, or when there is more room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitReason {
    /// They are its submitter's, and fill the fleet. It gets only repairs meanwhile.
    Turn {
        /// The one that has the turn.
        first: JobId,
    },
    /// They need the workers' disks.
    WorkersDisks,
    /// They need the notaries' scratch space.
    NotariesScratch,
}

/// Jobs of one submitter that run in turn (`policy::turns`).
#[derive(Default)]
pub(crate) struct Lane {
    /// In order.
    pub jobs: Vec<JobId>,
    pub is_blocked: bool,
    /// The size of the largest.
    pub size_s: f64,
    /// What those that are admitted keep busy together.
    pub load: FleetLoad,
}

/// The shares of the fleet's resources that are kept busy.
#[derive(Clone, Copy, Default)]
pub(crate) struct FleetLoad {
    pub uplinks: f64,
    pub cores: f64,
    pub notaries: f64,
}

impl FleetLoad {
    pub fn is_full(self) -> bool {
        // Five fifths must add up to a whole.
        self.uplinks.max(self.cores).max(self.notaries) > 0.999
    }
}

impl AddAssign for FleetLoad {
    fn add_assign(&mut self, other: Self) {
        self.uplinks += other.uplinks;
        self.cores += other.cores;
        self.notaries += other.notaries;
    }
}

impl Place {
    pub fn of_new(job: &Job) -> Self {
        let class = if job.is_open() { JobClass::OpenUpload } else { JobClass::Runnable };
        Self { class, ticket: Ticket { number: job.number, sent_back: 0 } }
    }
}

impl State {
    pub fn place(&self, job: JobId) -> Place {
        self.jobs[&job].place
    }

    pub fn is_admitted(&self, job: JobId) -> bool {
        !matches!(self.jobs[&job].admission, Admission::Waits(_))
    }

    /// Puts a job behind all of its class that are active now, and ahead of those that are yet to come.
    pub fn send_to_back(&mut self, job: JobId) {
        let last = self.jobs.values().map(|other| other.place.ticket).max().expect("the job is active");
        self.job_mut(job).place.ticket = Ticket { sent_back: last.sent_back + 1, ..last };
    }
}
