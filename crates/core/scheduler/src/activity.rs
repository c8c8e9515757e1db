//! Figures that rise and fall, for people to watch. They are the leader's view, and promise nothing.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use assay_commitment::NodeId;
use assay_dataflow::{JobId, TaskId};
use assay_ledger::{Job, Ledger};
use assay_protocol::{AttemptKind, Build, FailureKind, PieceRange, Reach};
use serde::{Deserialize, Serialize};

use crate::{
    Forecast, Outage,
    forecast::ResourceNeeds,
    params::{ACTIVE_JOBS_MAX, ACTIVE_TASKS_OF_SUBMITTER_MAX},
    state::{Admission, Awaited, JobState, SlotPool, StageState, State, WaitReason},
};

/// To show which tasks are running, a stage is divided into at most this many ranges of consecutive tasks.
pub const TASK_RANGES: u32 = 96;

/// The range that holds the task with this index, in a stage of `tasks` tasks.
pub fn task_range(index: u32, tasks: u32) -> u32 {
    (u64::from(index) * u64::from(tasks.min(TASK_RANGES)) / u64::from(tasks)) as u32
}

/// How many of its submitter's earlier jobs must end before this one becomes active. See [`ACTIVE_JOBS_MAX`].
pub fn jobs_to_wait_for(ledger: &Ledger, job: &Job) -> usize {
    (jobs_ahead(ledger, job).count() + 1).saturating_sub(ACTIVE_JOBS_MAX)
}

/// Whether there are any [`jobs_to_wait_for`]. It looks at no more jobs than it takes to tell.
pub fn waits_for_turn(ledger: &Ledger, job: &Job) -> bool {
    jobs_ahead(ledger, job).nth(ACTIVE_JOBS_MAX - 1).is_some()
}

/// Whether the running jobs have so many tasks that one which is not active is waiting for the leader's memory.
pub fn may_wait_for_task_room(ledger: &Ledger) -> bool {
    ledger.unfinished_tasks() > ACTIVE_TASKS_OF_SUBMITTER_MAX
}

fn jobs_ahead<'a>(ledger: &'a Ledger, job: &Job) -> impl Iterator<Item = &'a Job> {
    let is_ahead = |other: &&Job| {
        other.number < job.number
            && (other.owner_name(), other.is_open()) == (job.owner_name(), job.is_open())
    };
    ledger.running_jobs().filter(is_ahead)
}

/// The fleet, and what each running job is doing on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetActivity {
    /// Workers that take work.
    pub workers: u32,
    /// Their cores, as far as those are believed.
    pub cores: u64,
    /// How many of them have each kind of [`Reach`], from best to worst.
    pub workers_by_reach: [u32; Reach::ALL.len()],
    /// What notaries have passed between workers under this leader.
    pub forwarded_bytes: u64,
    /// The workers' accounts.
    pub accounts: u32,
    /// Workers that are paused, leaving, or between coordinators.
    pub resting: u32,
    /// Workers that take work, and get it only when others have no room.
    pub on_probation: u32,
    /// The median worker's uplink, in bytes a second.
    pub typical_uplink: u64,
    /// The median worker's disk.
    pub typical_disk_bytes: u64,
    /// The largest disk of any runner.
    pub largest_disk_bytes: u64,
    /// What the notaries' links carry together, in bytes a second.
    pub notary_rate: u64,
    /// What workers could send to each of the notaries' cores in a second, or zero if no line has been timed.
    pub notary_core_rate: u64,
    /// Notaries that take work.
    pub notaries: u32,
    /// The notaries that workers cannot connect to.
    pub cut_off_notaries: Vec<NodeId>,
    /// The build of each notary that has a session.
    pub notary_builds: BTreeMap<NodeId, Arc<Build>>,
    /// Every running job, but for those that [wait for their turn](jobs_to_wait_for).
    pub jobs: BTreeMap<JobId, JobActivity>,
}

/// What one job is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobActivity {
    /// Attempts that wait for a free worker.
    pub queued_for_workers: u32,
    /// Attempts that wait for a free notary.
    pub queued_for_notaries: u32,
    /// Workers that take work, have the job's version of its program, and offer what its tasks need.
    pub able_workers: u32,
    /// The same for notaries.
    pub able_notaries: u32,
    /// In the pipeline's order.
    pub stages: Vec<StageActivity>,
    /// What the job is waiting out, if anything.
    pub outage: Option<Outage>,
    /// If it waits for room on the notaries, what open uploads hold of one notary's disk.
    pub uploads_in_the_way_bytes: Option<u64>,
    /// Why it waits for earlier jobs, if it does.
    pub waits_for: Option<WaitReason>,
    /// How often this leader has left one of its tasks to the notaries, because no worker had room for it.
    pub tasks_left_to_notaries: u64,
    /// `None` until this leader has had a look at the job.
    pub forecast: Option<Forecast>,
    /// The task that it has waited for longest.
    pub longest_wait: Option<LongestWait>,
}

/// A task that a job is waiting for, and whose turn it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongestWait {
    /// The task.
    pub task: TaskId,
    /// What is awaited of it.
    pub awaited: Awaited,
    /// For how long this leader has waited for that.
    pub seconds: u64,
    /// The workers that owe it: those who run the task, or audit it, or hold its output.
    pub workers: Vec<NodeId>,
    /// Whether its deadline has passed, and others have been told to run it too.
    pub is_rescued: bool,
    /// Whether a notary has all the bytes that it needs, and is computing on them or waiting to.
    pub is_with_notary: bool,
}

/// What one stage is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageActivity {
    /// Attempts of every kind.
    pub running: u32,
    /// How many attempts and held outputs this leader has had redone because they were slow.
    pub speculated: u32,
    /// Outputs that somebody holds.
    pub held: u32,
    /// If the shuffle that it feeds is too large for the workers' disks, the reducers of the present pass.
    pub pass: Option<PieceRange>,
    /// A bit for each [`task_range`], which is set if a worker is running one of its tasks.
    pub running_ranges: u128,
}

/// A link whose rate is not stated may be shared by all notaries. So it counts for no more than timings have shown: one worker's line.
fn notary_core_rate(state: &State) -> f64 {
    let line_rate = state.fleet.census().timed_rates.median().unwrap_or(0.0);
    let notaries = state.fleet.notaries().filter(|it| it.serves(SlotPool::Notary));
    let links: f64 = notaries.map(|it| it.link_limit.map_or(line_rate, |limit| limit as f64)).sum();
    links.min(state.throughput.fleet().timed_total_rate) / state.cores.notaries.max(1) as f64
}

impl FleetActivity {
    pub(crate) fn of(state: &State) -> Self {
        let jobs = state.jobs.iter().map(|(&id, job)| (id, JobActivity::of(state, id, job))).collect();
        let census = state.fleet.census();
        let mut activity = Self {
            workers: census.working,
            cores: census.cores,
            workers_by_reach: census.by_reach,
            resting: census.resting,
            on_probation: census.on_probation,
            accounts: state.fleet.eligible_accounts().len() as u32,
            forwarded_bytes: state.forwarded_bytes,
            typical_uplink: state.throughput.fleet().typical_rate as u64,
            notary_rate: state.throughput.fleet().notary_rate as u64,
            notary_core_rate: notary_core_rate(state) as u64,
            typical_disk_bytes: state.disks.median_bytes,
            largest_disk_bytes: state.disks.largest_bytes,
            jobs,
            ..Self::default()
        };
        for notary in state.fleet.notaries() {
            activity.largest_disk_bytes = activity.largest_disk_bytes.max(notary.disk_bytes);
            if notary.suspect_since.is_none() {
                activity.notary_builds.insert(notary.id(), notary.build.clone());
            }
            activity.cut_off_notaries.extend(notary.is_cut_off().then_some(notary.id()));
            activity.notaries += u32::from(notary.takes_work());
        }
        for attempt in state.attempts.values().filter(|attempt| attempt.is_making()) {
            let Some(job) = activity.jobs.get_mut(&attempt.job) else { continue };
            let tasks = state.stage(attempt.job, attempt.task.stage).tasks.len() as u32;
            job.stages[usize::from(attempt.task.stage)].running_ranges |=
                1 << task_range(attempt.task.index, tasks);
        }
        for (job, until) in state.quarantine.iter() {
            let (able_workers, able_notaries) = (activity.workers, activity.notaries);
            let outage = Some(in_quarantine(state, until));
            activity
                .jobs
                .insert(job, JobActivity { able_workers, able_notaries, outage, ..JobActivity::default() });
        }
        activity
    }
}

fn in_quarantine(state: &State, until: Duration) -> Outage {
    let error = FailureKind::Program.because(format!(
        "The job is set aside, because a bug in assay makes the scheduler fail at it. It is tried again within {} minutes, and \
         nothing of it is lost. Ask the operator to report the panic in the leader's log.",
        until.saturating_sub(state.now).as_secs() / 60 + 1
    ));
    Outage { error, is_from_notary: false, since: state.date(), latest: state.date() }
}

/// Measures each job that is due for it. A new leader waits until its runners are back, or their return would look like progress.
pub(crate) fn renew_forecasts(state: &mut State, ledger: &Ledger) {
    if state.now != state.last_tick || state.is_expecting_runners() {
        return;
    }
    let now = state.now;
    for job in state.active_jobs(ledger) {
        if !job.is_open() && state.jobs[&job.id].forecaster.is_due(now) {
            let workload = ResourceNeeds::of(state, job);
            state.job_mut(job.id).forecaster.observe(now, workload);
        }
    }
    let lanes: Vec<_> =
        state.lanes.iter().flatten().filter(|it| it.jobs.len() > 1).map(|it| it.jobs.clone()).collect();
    for lane in lanes {
        let mut jobs = lane.iter().filter_map(|&id| ledger.running_job(id)).filter(|job| !job.is_open());
        let Some(first) = jobs.next() else { continue };
        let forecaster = &state.jobs[&first.id].forecaster;
        let Some(mut ahead_s) = forecaster.latest().and_then(|it| Some(it.eta_s? as f64)) else { continue };
        // A job that has not begun has only guesses at its sizes.
        let seconds_per_byte = forecaster.size_s() / first.input.bytes.max(1) as f64;
        for job in jobs {
            let is_alike = job.pipeline.program.name == first.pipeline.program.name;
            let size_s = is_alike.then_some(seconds_per_byte * job.input.bytes as f64);
            ahead_s = state.job_mut(job.id).forecaster.follow(now, ahead_s, size_s);
        }
    }
}

impl JobActivity {
    fn of(state: &State, id: JobId, job: &JobState) -> Self {
        let [narrow, wide, notary] = job.queues.each_ref().map(|queue| queue.len() as u32);
        let stage = |stage: &StageState| StageActivity {
            running: stage.running,
            speculated: stage.speculated,
            held: stage.available,
            pass: stage.pass.is_partial().then_some(stage.pass.reducers),
            running_ranges: 0,
        };
        Self {
            queued_for_workers: narrow + wide,
            queued_for_notaries: notary,
            able_workers: state.fleet.ranked(id, SlotPool::Narrow).len() as u32,
            able_notaries: state.fleet.ranked(id, SlotPool::Notary).len() as u32,
            stages: job.stages.iter().map(stage).collect(),
            outage: job.outage.clone(),
            uploads_in_the_way_bytes: job.uploads_in_the_way_bytes,
            waits_for: match job.admission {
                Admission::Waits(reason) => Some(reason),
                Admission::Admitted | Admission::Tiny => None,
            },
            tasks_left_to_notaries: job.tasks_left_to_notaries,
            forecast: job.forecaster.latest(),
            longest_wait: LongestWait::of(state, id, job),
        }
    }
}

impl LongestWait {
    fn of(state: &State, id: JobId, job: &JobState) -> Option<Self> {
        let of_stages = (0..).zip(&job.stages).filter_map(|(at, stage)| Some((at, stage.waits.longest()?)));
        let (stage, (index, wait)) = of_stages.min_by_key(|(_, (_, wait))| wait.since)?;
        let task = TaskId::new(stage, index);
        let runners =
            |kind| state.attempts_at(id, task).filter(|it| it.kind == kind).map(|it| it.runner).collect();
        let mut workers: Vec<NodeId> = match wait.awaited {
            Awaited::Answer => runners(AttemptKind::Produce),
            Awaited::Audits => runners(AttemptKind::Audit),
            Awaited::Bytes => job.task(task).holders.iter().map(|&(holder, _)| holder).collect(),
            Awaited::NotaryRun => Vec::new(),
        };
        workers.retain(|&worker| state.fleet.get(worker).is_some_and(|it| !it.is_notary()));
        let (seconds, is_rescued) =
            ((state.now - wait.since).as_secs(), job.stage(stage).waits.rescues.contains_key(&index));
        let is_with_notary =
            state.attempts_at(id, task).any(|it| it.pool == SlotPool::Notary && it.fetched.is_some());
        Some(Self { task, awaited: wait.awaited, seconds, workers, is_rescued, is_with_notary })
    }
}
