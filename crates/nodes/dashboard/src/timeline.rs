//! The history of each job's throughput, for the dashboard's charts.
//!
//! Each coordinator keeps its own, in memory. So a timeline survives a change of leader, and after a restart it begins anew.

use std::collections::BTreeMap;

use assay_dataflow::JobId;
use assay_ledger::Ledger;
use assay_scheduler::JobActivity;
use serde::Serialize;

/// A longer timeline is thinned to half as many points, so that a job of a week takes no more room than one of two minutes.
const POINTS_MAX: usize = 96;
/// How many of the jobs that have ended keep their timelines, the newest first.
const ENDED_JOBS_MAX: usize = 100;

/// The timelines of the running jobs, and of the latest that have ended.
#[derive(Default)]
pub struct Timelines(BTreeMap<JobId, Timeline>);

/// One job's throughput, at even intervals.
#[derive(Clone, Default, Serialize)]
#[serde(transparent)]
pub struct Timeline {
    points: Vec<Point>,
    #[serde(skip)]
    interval_s: u64,
}

/// The seconds since the job was submitted, the bytes moved by then, and the runs under way in each stage.
#[derive(Clone, Serialize)]
struct Point(u64, u64, Vec<u32>);

impl Timelines {
    /// Adds the leader's latest figures. Call it about once a second, with the Unix time.
    pub fn record(&mut self, ledger: &Ledger, activities: &BTreeMap<JobId, JobActivity>, now: u64) {
        for (&id, activity) in activities {
            // Time is counted from the acknowledgement, so points from before it would hide those after it.
            let job = ledger.running_job(id).filter(|job| !job.is_open());
            let (Some(job), Some(forecast)) = (job, activity.forecast) else { continue };
            let running = activity.stages.iter().map(|stage| stage.running).collect();
            self.0.entry(id).or_default().add(Point(
                now.saturating_sub(job.submitted),
                forecast.bytes_moved,
                running,
            ));
        }
        let mut ended: Vec<_> =
            self.0.keys().copied().filter(|&id| ledger.running_job(id).is_none()).collect();
        ended.sort_by_key(|&id| ledger.job(id).map(|job| job.number));
        ended.iter().rev().skip(ENDED_JOBS_MAX).for_each(|id| _ = self.0.remove(id));
    }

    /// The job's timeline, which is empty if this coordinator never saw the job run.
    pub fn of(&self, job: JobId) -> Timeline {
        self.0.get(&job).cloned().unwrap_or_default()
    }
}

impl Timeline {
    fn add(&mut self, Point(seconds, bytes_moved, running): Point) {
        let last = self.points.last();
        if last.is_some_and(|last| seconds < last.0 + self.interval_s.max(1)) {
            return;
        }
        // The leader's figure falls when work is lost. A chart of throughput has no use for a negative rate.
        let bytes_moved = last.map_or(bytes_moved, |last| last.1.max(bytes_moved));
        self.points.push(Point(seconds, bytes_moved, running));
        if self.points.len() > POINTS_MAX {
            self.points = self.points.drain(..).step_by(2).collect();
            self.interval_s = 2 * self.interval_s.max(1);
        }
    }
}

#[test]
fn a_week_long_timeline_stays_short_and_covers_the_whole_week() {
    let (mut timeline, week) = (Timeline::default(), 7 * 24 * 3600);
    (0..week).for_each(|second| timeline.add(Point(second, second, Vec::new())));
    let times: Vec<u64> = timeline.points.iter().map(|point| point.0).collect();
    assert!((POINTS_MAX / 2..=POINTS_MAX).contains(&times.len()));
    assert!(times[0] == 0 && times.last().unwrap() + timeline.interval_s >= week);
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] == timeline.interval_s));
}
