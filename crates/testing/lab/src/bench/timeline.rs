//! A timed job's progress and the times of its stages, printed on stderr.

use std::time::{Duration, Instant};

use assay_api::JobStatus;
use assay_sim::EtaErrors;

const PROGRESS_EVERY: Duration = Duration::from_secs(10);
const MARKS: [f64; 4] = [f64::MIN_POSITIVE, 0.5, 0.95, 1.0];

/// When each stage's first, middle, 95th-percentile and last task was committed, and when they were proven.
pub struct StageTimes {
    pub began: Instant,
    label: Option<String>,
    told: Instant,
    acknowledged: Option<f64>,
    /// Each ETA that was seen, and how long after the acknowledgement.
    etas: Vec<(f64, Option<u64>)>,
    stages: Vec<[[Option<f64>; MARKS.len()]; 2]>,
}

impl StageTimes {
    pub fn begin(label: Option<&str>) -> Self {
        let now = Instant::now();
        Self {
            began: now,
            label: label.map(String::from),
            told: now,
            acknowledged: None,
            etas: Vec::new(),
            stages: Vec::new(),
        }
    }

    pub fn see(&mut self, status: &JobStatus) {
        let now = self.began.elapsed().as_secs_f64();
        let acknowledged = *self.acknowledged.get_or_insert(now);
        if !status.phase.is_final() {
            self.etas.push((now - acknowledged, status.activity.eta_s));
        }
        self.stages.resize(status.stages.len(), Default::default());
        for (at, (stage, rows)) in status.stages.iter().zip(&mut self.stages).enumerate() {
            let proven = status.activity.stages.get(at).map_or(0, |activity| activity.proven);
            for (count, row) in [stage.committed, proven].into_iter().zip(rows) {
                let share = f64::from(count) / f64::from(stage.tasks);
                row.iter_mut().zip(MARKS).filter(|&(_, mark)| share >= mark).for_each(|(when, _)| {
                    when.get_or_insert(now);
                });
            }
        }
        if let Some(label) = &self.label
            && self.told.elapsed() >= PROGRESS_EVERY
        {
            self.told = Instant::now();
            let stages = status.stages.iter().zip(&status.activity.stages);
            let counts = stages.map(|(stage, now)| format!("{} {}/{}", stage.name, now.proven, now.current));
            let (counts, activity) = (counts.collect::<Vec<_>>().join(", "), &status.activity);
            let (running, workers) = (activity.running, activity.workers_online);
            let done = activity.work_done_percent.unwrap_or(0);
            let eta =
                activity.eta_s.map_or("unknown".into(), |eta_s| format!("at {:.0} s", now + eta_s as f64));
            eprintln!(
                "{label}  {now:5.0} s  {done:2}%, end {eta}; proven/current: {counts}; {running} attempts on {workers} workers"
            );
        }
    }

    /// How good the ETAs were, for a job that ended so long after the timeline began.
    pub fn eta_errors(&self, ended: Duration) -> EtaErrors {
        EtaErrors::of(&self.etas, ended.as_secs_f64() - self.acknowledged.unwrap_or_default())
    }

    pub fn print(&self, status: &JobStatus) {
        let times = |row: &[Option<f64>]| -> String {
            row.iter().map(|when| when.map_or(format!("{:>7}", "-"), |when| format!("{when:7.1}"))).collect()
        };
        let Some(label) = &self.label else { return };
        let _whole_table = std::io::stderr().lock();
        eprintln!("{label}  acknowledged at {:.1} s", self.acknowledged.unwrap_or_default());
        eprintln!(
            "  stage       tasks  redone  committed:  first   half    95%    all  proven:  first   half    95%    all"
        );
        for (stage, [committed, proven]) in status.stages.iter().zip(&self.stages) {
            let (name, tasks, redone) = (&stage.name, stage.tasks, stage.recomputed);
            eprintln!("  {name:10}{tasks:7}{redone:8}{:12}{}{:9}{}", "", times(committed), "", times(proven));
        }
    }
}
