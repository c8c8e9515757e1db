//! The history of each job, for the dashboard's charts and for `job profile`.
//!
//! Each coordinator keeps its own, in memory. So a timeline survives a change of leader, and after a restart it begins anew.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use assay_api::{DroppedRuns, JobProfile, ProfileQuery};
use assay_dataflow::JobId;
use assay_ledger::{Ending, Job, Ledger};
use assay_scheduler::{Busy, JobActivity, Lap, Laps};
use serde::{Serialize, Serializer};

use crate::{
    limits::{self, Usage},
    task_times::TaskRecords,
};

/// A longer timeline is thinned to half as many points, so that a job of a week takes no more room than one of two minutes.
const POINTS_MAX: usize = 96;
/// The jobs that have ended keep their timelines, the newest first, up to so many jobs and so many tasks. Each limit is
/// 20 to 30 MB.
const ENDED_JOBS_MAX: usize = 1000;
const ENDED_TASKS_MAX: usize = 1_000_000;

/// The timelines of the running jobs, and of the latest that have ended.
#[derive(Default)]
pub struct Timelines {
    jobs: BTreeMap<JobId, Timeline>,
    /// Whether some of them were running when last seen.
    may_have_ended: bool,
}

/// One job's throughput, at even intervals, and its tasks' times. It is serialized as the list of its points.
#[derive(Clone, Default)]
pub struct Timeline {
    points: Vec<Point>,
    interval_s: u64,
    /// Under all leaders together.
    usage: Usage,
    /// The latest leader's own count.
    reported: Busy,
    tasks: Arc<TaskRecords>,
    dropped: DroppedRuns,
}

/// The seconds since the job was submitted, the bytes moved by then, and the runs under way in each stage.
#[derive(Clone, Serialize)]
struct Point(u64, u64, Vec<u32>, #[serde(skip)] Usage);

impl Timelines {
    /// Adds the leader's latest figures. Call it at least once a second, with the Unix time.
    pub fn record(&mut self, ledger: &Ledger, activities: &BTreeMap<JobId, JobActivity>, now: u64) {
        let is_running = |it: &JobActivity| it.stages.iter().any(|stage| stage.running > 0);
        let running =
            activities.iter().filter(|(_, it)| is_running(it)).filter_map(|(&id, _)| ledger.running_job(id));
        let first_running = running.clone().map(|job| job.number).min();
        let owners: BTreeSet<_> = running.map(Job::owner_name).collect();
        for (&id, activity) in activities {
            // Time is counted from the acknowledgement, so points from before it would hide those after it.
            let job = ledger.running_job(id).filter(|job| !job.is_open());
            let (Some(job), Some(forecast)) = (job, activity.forecast) else { continue };
            let (timeline, at_s) = (self.jobs.entry(id).or_default(), now.saturating_sub(job.submitted));
            // A new leader counts from zero.
            let before = std::mem::replace(&mut timeline.reported, forecast.busy);
            let is_same_leader = forecast.busy.watched >= before.watched;
            timeline.usage.busy += if is_same_leader { forecast.busy - before } else { forecast.busy };
            timeline.usage.at_s = timeline.usage.at_s.max(at_s);
            // Its submitter's later jobs use only what it leaves idle.
            let has_rivals = first_running.is_some_and(|first| first < job.number)
                || owners.iter().any(|&owner| owner != job.owner_name());
            timeline.usage.otherwise = limits::other_cause(job, activity, has_rivals);
            let running = activity.stages.iter().map(|stage| stage.running).collect();
            timeline.add(Point(at_s, forecast.bytes_moved, running, timeline.usage));
        }
        if std::mem::replace(&mut self.may_have_ended, !activities.is_empty()) {
            self.forget_oldest(ledger);
        }
    }

    /// Adds the times of tasks. Call it with every report of the leader's, and the Unix time.
    pub fn note_laps(&mut self, laps: &Laps, now: u64) {
        for &(job, task, lap) in laps {
            let timeline = self.jobs.entry(job).or_default();
            if let Lap::Dropped { took_ms } = lap {
                timeline.dropped.runs += 1;
                timeline.dropped.milliseconds += u64::from(took_ms);
            }
            Arc::make_mut(&mut timeline.tasks).note(task, lap, now);
            self.may_have_ended = true;
        }
    }

    fn forget_oldest(&mut self, ledger: &Ledger) {
        let mut ended: Vec<_> =
            self.jobs.keys().copied().filter(|&id| ledger.running_job(id).is_none()).collect();
        ended.sort_by_cached_key(|&id| ledger.job(id).map(|job| job.number));
        let mut newer_tasks = 0;
        for (newer_jobs, id) in ended.iter().rev().enumerate() {
            if newer_jobs >= ENDED_JOBS_MAX || newer_tasks > ENDED_TASKS_MAX {
                self.jobs.remove(id);
            } else {
                newer_tasks += self.jobs[id].tasks.size();
            }
        }
    }

    /// The job's dropped runs, as far as this coordinator has seen them.
    pub fn dropped_runs(&self, job: JobId) -> DroppedRuns {
        self.jobs.get(&job).map(|timeline| timeline.dropped).unwrap_or_default()
    }

    /// The job's timeline, which is empty if this coordinator never saw the job run.
    pub fn of(&self, job: JobId) -> Timeline {
        self.jobs.get(&job).cloned().unwrap_or_default()
    }
}

impl Timeline {
    /// Where the job's time has gone by `now`, which is the Unix time. It visits every task.
    pub fn profile(&self, job: &Job, now: u64, query: ProfileQuery) -> JobProfile {
        let end =
            job.ending.as_ref().map_or(now, |&(Ending::Finalized { at, .. } | Ending::Failed { at, .. })| at);
        let seconds = end.saturating_sub(job.submitted);
        let latest = (!self.points.is_empty()).then_some(self.usage);
        let usages: Vec<_> = self.points.iter().map(|point| point.3).chain(latest).collect();
        let tasks = query.tasks_from.into_iter().flat_map(|from| self.tasks.tasks(job, from));
        JobProfile {
            seconds,
            has_ended: job.ending.is_some(),
            roofline: limits::roofline(self.usage.busy),
            resources: limits::resources(self.usage.busy),
            periods: limits::periods(&usages, seconds),
            dropped: self.dropped,
            stages: self.tasks.stages(job),
            tasks: tasks.take(ProfileQuery::TASKS_MAX).collect(),
        }
    }

    fn add(&mut self, Point(seconds, bytes_moved, running, usage): Point) {
        let last = self.points.last();
        if last.is_some_and(|last| seconds < last.0 + self.interval_s.max(1)) {
            return;
        }
        // The leader's figure falls when work is lost. A chart of throughput has no use for a negative rate.
        let bytes_moved = last.map_or(bytes_moved, |last| last.1.max(bytes_moved));
        self.points.push(Point(seconds, bytes_moved, running, usage));
        if self.points.len() > POINTS_MAX {
            self.points = self.points.drain(..).step_by(2).collect();
            self.interval_s = 2 * self.interval_s.max(1);
        }
    }
}

impl Serialize for Timeline {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.points.serialize(serializer)
    }
}

#[test]
fn a_week_long_timeline_stays_short_and_covers_the_whole_week() {
    let (mut timeline, week) = (Timeline::default(), 7 * 24 * 3600);
    (0..week).for_each(|second| timeline.add(Point(second, second, Vec::new(), Usage::default())));
    let times: Vec<u64> = timeline.points.iter().map(|point| point.0).collect();
    assert!((POINTS_MAX / 2..=POINTS_MAX).contains(&times.len()));
    assert!(times[0] == 0 && times.last().unwrap() + timeline.interval_s >= week);
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] == timeline.interval_s));
}
