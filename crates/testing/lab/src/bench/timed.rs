//! One job against the clock, from the start of `job submit` until `job wait` returns.

use std::{
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use assay_api::{JobStatus, Phase};
use assay_dataflow::JobId;
use assay_sim::EtaErrors;
use serde_json::{Value, json};

use super::{
    timeline::StageTimes,
    upload::{Source, Upload},
    workload::{Cost, Workload},
};
use crate::{
    Cluster, Role,
    cluster::pid_registry::PidRegistry,
    waiting::{block_on, pause},
};

/// How often the job is looked at. That costs the coordinators a little, and is counted against them.
const WATCH: Duration = Duration::from_millis(100);
const STORIES_MAX: usize = 5;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Widths {
    /// Overrides the planner
    #[arg(long)]
    pub mappers: Option<u32>,
    /// Overrides the planner
    #[arg(long)]
    pub reducers: Option<u32>,
    /// Overrides the planner
    #[arg(long)]
    pub graph_tasks: Option<u32>,
}

impl Widths {
    pub(super) fn flags(&self) -> impl Iterator<Item = String> {
        let flags =
            [("mappers", self.mappers), ("reducers", self.reducers), ("graph-tasks", self.graph_tasks)];
        flags.into_iter().filter_map(|(flag, width)| Some(format!("--{flag}={}", width?)))
    }
}

/// A job to be timed.
pub struct JobToTime<'a> {
    /// Marks its lines on stderr, where several jobs run at once. With none, nothing is printed.
    pub label: Option<&'a str>,
    pub files: &'a [PathBuf],
    pub widths: &'a Widths,
    /// Where the files are only this machine's share of the input.
    pub source: Option<&'a Source>,
    /// More flags for `job submit`, or for `job open`.
    pub flags: &'a [String],
}

pub struct Timed {
    pub status: JobStatus,
    pub seconds: f64,
    pub upload_seconds: f64,
    pub cpu: Cpu,
    /// Requests that failed count too, for as long as they took.
    pub status_p99_ms: f64,
    pub status_median_ms: f64,
    pub eta_errors: EtaErrors,
}

/// In seconds.
#[derive(Clone, Copy, serde::Serialize)]
pub struct Cpu {
    pub coordinators: f64,
    pub notaries: f64,
    pub workers: f64,
    pub client: f64,
}

impl Cpu {
    pub fn trusted(self) -> f64 {
        self.coordinators + self.notaries
    }

    pub fn total(self) -> f64 {
        self.trusted() + self.workers + self.client
    }
}

impl Timed {
    /// [`Timed::of`] a job with one file.
    pub fn run(
        cluster: &mut Cluster,
        reads: &Path,
        widths: &Widths,
        on_poll: impl FnMut(&mut Cluster, Option<&JobStatus>) -> Result<()>,
    ) -> Result<Self> {
        Self::of(
            cluster,
            &JobToTime { label: Some(""), files: &[reads.into()], widths, source: None, flags: &[] },
            on_poll,
        )
    }

    /// The same, with nothing printed.
    pub fn quietly(
        cluster: &mut Cluster,
        reads: &Path,
        widths: &Widths,
        on_poll: impl FnMut(&mut Cluster, Option<&JobStatus>) -> Result<()>,
    ) -> Result<Self> {
        Self::of(
            cluster,
            &JobToTime { label: None, files: &[reads.into()], widths, source: None, flags: &[] },
            on_poll,
        )
    }

    /// Runs the job until it is finalized or has failed. `on_poll` is called often, with the job's status from its
    /// acknowledgement on.
    pub fn of(
        cluster: &mut Cluster,
        submission: &JobToTime,
        mut on_poll: impl FnMut(&mut Cluster, Option<&JobStatus>) -> Result<()>,
    ) -> Result<Self> {
        let roles = [Role::Coordinator, Role::Notary, Role::Worker];
        let (label, upload) = (submission.label, Upload::new(cluster, submission));
        let mut wait = cluster.command(["job", "wait"]);
        wait.args(PidRegistry::of(cluster.dir()).flag());
        let (before, dir) = (roles.map(|role| cluster.cpu(role)), cluster.dir().to_owned());
        let mut timeline = StageTimes::begin(label);

        // The client has a thread to itself, so that nothing below can delay the reading of the clock.
        let (began, (acknowledge, acknowledged)) = (timeline.began, std::sync::mpsc::channel());
        let client = thread::spawn(move || -> Result<_> {
            let (job, upload) = upload.run(&dir)?;
            acknowledge.send(job)?;
            let waiting = Cost::of(wait.arg(job.to_string()), &dir);
            Ok((job, began.elapsed(), upload, waiting))
        });
        let (mut job, mut latencies) = (None::<JobId>, Vec::new());
        while !client.is_finished() {
            job = job.or(acknowledged.try_recv().ok());
            let asked = Instant::now();
            let status = job.and_then(|job| cluster.status(job).ok());
            latencies.extend(job.map(|_| asked.elapsed()));
            status.iter().for_each(|status| timeline.see(status));
            on_poll(cluster, status.as_ref())?;
            pause(WATCH)?;
        }
        let spent = |at: usize| (cluster.cpu(roles[at]) - before[at]).as_secs_f64();
        let (coordinators, notaries, workers) = (spent(0), spent(1), spent(2));
        let (job, wall, upload, waiting) = client.join().expect("the client's thread does not panic")?;

        let status = cluster.status(job)?;
        let client = match waiting {
            Ok((waiting, _)) => upload.cpu + waiting.cpu,
            Err(_) if status.phase == Phase::Failed => upload.cpu,
            Err(error) => return Err(error),
        };
        timeline.see(&status);
        timeline.print(&status);
        let explanation = block_on(cluster.client().explain(job))?;
        for taint in explanation.convictions.iter().take(if label.is_some() { STORIES_MAX } else { 0 }) {
            eprintln!("  {}", taint.story.replace('\n', "\n    "));
        }
        let cpu = Cpu { coordinators, notaries, workers, client: client.as_secs_f64() };
        latencies.sort();
        let [status_median_ms, status_p99_ms] = [50, 99].map(|percent| {
            latencies.get(latencies.len() * percent / 100).map_or(0.0, |it| it.as_secs_f64() * 1e3)
        });
        Ok(Self {
            status,
            seconds: wall.as_secs_f64(),
            upload_seconds: upload.wall.as_secs_f64(),
            cpu,
            status_p99_ms,
            status_median_ms,
            eta_errors: timeline.eta_errors(wall),
        })
    }

    pub fn gives(&self, workload: &Workload) -> bool {
        self.status.phase == Phase::Finalized && self.status.root == Some(workload.root)
    }

    pub fn figures(&self) -> Value {
        let widths: Vec<_> = self.status.stages.iter().map(|stage| stage.tasks).collect();
        json!({
            "seconds": self.seconds,
            "upload_seconds": self.upload_seconds,
            "cpu_seconds": self.cpu,
            "status_p99_ms": self.status_p99_ms,
            "status_median_ms": self.status_median_ms,
            "eta_errors": self.eta_errors,
            "failure": self.status.failure,
            "widths": widths,
            "progress": self.status.progress,
            "convicted": self.status.convicted.len(),
        })
    }
}
