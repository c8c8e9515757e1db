//! Where a job's time went, and which resource was the limit when.
//!
//! The figures are the leader's estimates, and partly the workers' word. They promise nothing. Each coordinator keeps them in
//! memory, so one that has restarted knows only what it has seen since.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The reply to `GET /v1/jobs/ID/profile`. Times count from the job's acknowledgement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobProfile {
    /// How long the job has run so far, or in all.
    pub seconds: u64,
    /// Whether it has ended.
    pub has_ended: bool,
    /// The resource that the job has needed longest. `None` until its work has been measured.
    pub roofline: Option<Roofline>,
    /// How much each resource has been used.
    pub resources: Vec<ResourceUse>,
    /// What limited the job when, in order.
    pub periods: Vec<Period>,
    /// The runs that no task's times include.
    #[serde(default)]
    pub dropped: DroppedRuns,
    /// In the pipeline's order.
    pub stages: Vec<StageProfile>,
    /// If they were asked for, up to [`ProfileQuery::TASKS_MAX`] finished tasks, in the pipeline's order.
    pub tasks: Vec<TaskProfile>,
}

/// Runs that were assigned, and ended with no recorded answer: a rival won, the worker left, or they failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DroppedRuns {
    /// How many there were.
    pub runs: u64,
    /// How long they went on, in all.
    pub milliseconds: u64,
}

/// Which tasks to list in a [`JobProfile`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ProfileQuery {
    /// List each finished task's times, leaving out so many tasks at the start of the pipeline.
    pub tasks_from: Option<u64>,
}

impl ProfileQuery {
    /// The most tasks in one reply.
    pub const TASKS_MAX: usize = 10_000;
}

/// The least time that the work done so far could have taken on this fleet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Roofline {
    /// The resource that sets it.
    pub resource: Limit,
    /// The same in words.
    pub description: String,
    /// What that resource would have needed at its full capacity, with no work lost.
    pub seconds: f64,
    /// The job's time over that. 1 is the best there is.
    pub time_vs_roofline: f64,
}

/// One resource, over the whole job.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ResourceUse {
    /// Which one.
    pub resource: Limit,
    /// The seconds that the job's work has needed of it, at its full capacity.
    pub busy_s: f64,
}

/// A stretch of time in which one thing limited the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Period {
    /// When it began.
    pub from_s: u64,
    /// When it ended.
    pub to_s: u64,
    /// What the job waited for.
    pub limit: Limit,
    /// The same in words.
    pub description: String,
    /// The share of its capacity that the busiest resource gave this job, from 0 to 1.
    pub utilization: f64,
}

/// What limits a job: a resource that it keeps busy, or the reason why it keeps none busy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "`describe` has a phrase for each")]
pub enum Limit {
    WorkerUplinks,
    NotariesOutbound,
    NotariesInbound,
    WorkerCores,
    NotaryCores,
    FirstStage,
    FewTasks,
    OtherJobs,
    Turn,
    WorkersDisks,
    NotariesScratch,
    StoreRoom,
    NoWorkers,
    Outage,
    #[default]
    Unmeasured,
}

impl Limit {
    /// What the job waits for, in a few words.
    pub fn describe(self) -> &'static str {
        match self {
            Self::WorkerUplinks => "the volunteers' uplinks",
            Self::NotariesOutbound => "the notaries' link, outwards",
            Self::NotariesInbound => "the notaries' link, inwards",
            Self::WorkerCores => "the volunteers' cores",
            Self::NotaryCores => "the notaries' cores",
            Self::FirstStage => "the first stage's downloads and runs",
            Self::FewTasks => "a few tasks or lines, with most of the fleet idle",
            Self::OtherJobs => "other jobs, which share the fleet",
            Self::Turn => "its submitter's earlier jobs",
            Self::WorkersDisks => "room on the volunteers' disks",
            Self::NotariesScratch => "room in the notaries' scratch space",
            Self::StoreRoom => "room in the store",
            Self::NoWorkers => "a worker that can run it",
            Self::Outage => "the end of an outage",
            Self::Unmeasured => "not measured",
        }
    }
}

/// The times of one stage's tasks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StageProfile {
    /// The stage's name.
    pub name: String,
    /// How many tasks it has.
    pub tasks: u32,
    /// How many of them have finished and were timed.
    pub timed: u32,
    /// The mean over those.
    pub mean: TaskTimes,
    /// When those first had an output.
    #[serde(default)]
    pub first_output: Milestones,
    /// When they were last run or checked.
    #[serde(default)]
    pub finished: Milestones,
    /// The few that took longest, the longest first.
    pub slowest: Vec<TaskProfile>,
}

/// When a stage's tasks got somewhere, in seconds. Times during the upload are negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Milestones {
    /// Half of them.
    pub half_s: i64,
    /// Nine tenths of them.
    pub most_s: i64,
    /// The last of them.
    pub all_s: i64,
}

impl Milestones {
    /// From each task's time. All are 0 if there is none.
    pub fn of(times: impl Iterator<Item = i64>) -> Self {
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        let at = |percent: usize| {
            times.get((times.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or_default()
        };
        Self { half_s: at(50), most_s: at(90), all_s: at(100) }
    }
}

/// The times of one task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TaskProfile {
    /// Its stage's name.
    pub stage: String,
    /// Its place in the stage.
    pub index: u32,
    /// How many of its runs gave its output. It is over 1 if the output was lost or false.
    #[serde(default)]
    pub runs: u32,
    /// When it first had an output. Times during the upload are negative.
    #[serde(default)]
    pub first_output_s: i64,
    /// When it was last run or checked.
    #[serde(default)]
    pub finished_s: i64,
    /// The times of its latest run.
    #[serde(flatten)]
    pub times: TaskTimes,
}

/// Where a task's time went, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TaskTimes {
    /// Waiting for a worker and then for a core. Runs that were lost count here.
    pub queueing_s: f64,
    /// Getting its inputs, which includes waiting for those that were not made yet.
    pub fetching_s: f64,
    /// Running its kernel.
    pub computing_s: f64,
    /// From its commitment until it was sealed, audited or stored.
    pub sealing_s: f64,
}

impl TaskTimes {
    /// All four together.
    pub fn total_s(self) -> f64 {
        self.queueing_s + self.fetching_s + self.computing_s + self.sealing_s
    }
}
