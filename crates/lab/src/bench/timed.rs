//! One job against the clock, from the start of `job submit` until `job wait` returns.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use assay_api::{Acknowledged, JobStatus, Phase};
use assay_commit::Hash;
use assay_dataflow::JobId;
use serde_json::{Value, json};

use crate::{
    Assay, Cluster, Process, Role, Scratch,
    cluster::census::Census,
    waiting::{block_on, pause},
};

/// How often the job is looked at. That costs the coordinators a little, and is counted against them.
const WATCH: Duration = Duration::from_millis(100);
const STORIES_MAX: usize = 5;
const PROGRESS_EVERY: Duration = Duration::from_secs(10);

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
    fn flags(&self) -> impl Iterator<Item = String> {
        let flags =
            [("mappers", self.mappers), ("reducers", self.reducers), ("graph-tasks", self.graph_tasks)];
        flags.into_iter().filter_map(|(flag, width)| Some(format!("--{flag}={}", width?)))
    }
}

/// New reads, and the root that they must give.
pub struct Workload {
    pub reads: PathBuf,
    pub root: Hash,
    pub reference: Cost,
    pub scratch: Scratch,
}

impl Workload {
    pub fn make(assay: &Assay, bases: &str, shape: &str, seed: u64) -> Result<Self> {
        let scratch = Scratch::new(assay)?;
        let (reads, result) = (scratch.path().join("reads.fq"), scratch.path().join("reference"));
        assay.reads(bases, shape, seed, &reads)?;
        // Otherwise the kernel writes the file back in the middle of somebody's timing.
        File::open(&reads)?.sync_all()?;
        let mut reference = assay.command(["reference", "--json", "--out"]);
        let (reference, printed) = Cost::of(reference.arg(&result).arg(&reads), scratch.path())?;
        let root = serde_json::from_value(serde_json::from_str::<Value>(&printed)?["root"].take())?;
        fs::remove_dir_all(result)?;
        eprintln!("made {bases} bases ({shape}); the reference took {:.1} s", reference.wall.as_secs_f64());
        Ok(Self { reads, root, reference, scratch })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub wall: Duration,
    pub cpu: Duration,
}

impl Cost {
    /// Runs a command that must succeed. Returns what it cost, and what it printed.
    pub fn of(command: &mut Command, scratch: &Path) -> Result<(Self, String)> {
        let (out, said) = (scratch.join("stdout"), scratch.join("stderr"));
        command.stdin(Stdio::null()).stdout(File::create(&out)?).stderr(File::create(&said)?);
        let name = command.get_program().display().to_string();
        let began = Instant::now();
        let mut process = Process::spawn(command).with_context(|| format!("`{name}` cannot be run"))?;
        let (status, wall) = (process.wait(), began.elapsed());
        ensure!(status.success(), "`{name}` ended with {status}: {}", fs::read_to_string(said)?.trim());
        Ok((Self { wall, cpu: process.cpu() }, fs::read_to_string(out)?))
    }
}

pub struct Timed {
    pub status: JobStatus,
    pub seconds: f64,
    pub upload_seconds: f64,
    pub cpu: Cpu,
    /// Requests that failed count too, for as long as they took.
    pub status_p99_ms: f64,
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
    /// Runs the job. `meddle` is called often, with the job's status from its acknowledgement on.
    pub fn run(
        cluster: &mut Cluster,
        reads: &Path,
        widths: &Widths,
        mut meddle: impl FnMut(&mut Cluster, Option<&JobStatus>) -> Result<()>,
    ) -> Result<Self> {
        let roles = [Role::Coordinator, Role::Notary, Role::Worker];
        let census = Census::of(cluster.dir()).flag();
        let (mut submit, mut wait) = (cluster.command(["job", "submit"]), cluster.command(["job", "wait"]));
        submit.args(widths.flags()).arg("--json").arg(reads).args(&census);
        wait.args(&census);
        let (before, dir) = (roles.map(|role| cluster.cpu(role)), cluster.dir().to_owned());
        let mut timeline = Timeline::begin();

        // The client has a thread to itself, so that nothing below can delay the reading of the clock.
        let (began, (acknowledge, acknowledged)) = (timeline.began, std::sync::mpsc::channel());
        let client = thread::spawn(move || -> Result<_> {
            let (upload, printed) = Cost::of(&mut submit, &dir)?;
            let job = serde_json::from_str::<Acknowledged>(&printed)?.id;
            acknowledge.send(job)?;
            let (waiting, _) = Cost::of(wait.arg(job.to_string()), &dir)?;
            Ok((job, began.elapsed(), upload.wall, upload.cpu + waiting.cpu))
        });
        let (mut job, mut latencies) = (None::<JobId>, Vec::new());
        while !client.is_finished() {
            job = job.or(acknowledged.try_recv().ok());
            let asked = Instant::now();
            let status = job.and_then(|job| cluster.status(job).ok());
            latencies.extend(job.map(|_| asked.elapsed()));
            status.iter().for_each(|status| timeline.see(status));
            meddle(cluster, status.as_ref())?;
            pause(WATCH)?;
        }
        let spent = |at: usize| (cluster.cpu(roles[at]) - before[at]).as_secs_f64();
        let (coordinators, notaries, workers) = (spent(0), spent(1), spent(2));
        let (job, wall, upload, client) = client.join().expect("the client's thread does not panic")?;

        let status = cluster.status(job)?;
        timeline.see(&status);
        timeline.print(&status);
        let explanation = block_on(cluster.client().explain(job))?;
        for taint in explanation.convictions.iter().take(STORIES_MAX) {
            eprintln!("  {}", taint.story.replace('\n', "\n    "));
        }
        let cpu = Cpu { coordinators, notaries, workers, client: client.as_secs_f64() };
        latencies.sort();
        let status_p99_ms =
            latencies.get(latencies.len() * 99 / 100).map_or(0.0, |it| it.as_secs_f64() * 1e3);
        Ok(Self {
            status,
            seconds: wall.as_secs_f64(),
            upload_seconds: upload.as_secs_f64(),
            cpu,
            status_p99_ms,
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
            "widths": widths,
            "progress": self.status.progress,
            "convicted": self.status.convicted.len(),
        })
    }
}

/// When each stage's first, middle, 95th-percentile and last task was committed, and when they were proven.
struct Timeline {
    began: Instant,
    told: Instant,
    acknowledged: Option<f64>,
    stages: Vec<[[Option<f64>; MARKS.len()]; 2]>,
}

const MARKS: [f64; 4] = [f64::MIN_POSITIVE, 0.5, 0.95, 1.0];

impl Timeline {
    fn begin() -> Self {
        Self { began: Instant::now(), told: Instant::now(), acknowledged: None, stages: Vec::new() }
    }

    fn see(&mut self, status: &JobStatus) {
        let now = self.began.elapsed().as_secs_f64();
        self.acknowledged.get_or_insert(now);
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
        if self.told.elapsed() >= PROGRESS_EVERY {
            self.told = Instant::now();
            let stages = status.stages.iter().zip(&status.activity.stages);
            let counts = stages.map(|(stage, now)| format!("{} {}/{}", stage.name, now.proven, now.standing));
            let (counts, activity) = (counts.collect::<Vec<_>>().join(", "), &status.activity);
            let (running, workers) = (activity.running, activity.workers_online);
            eprintln!("  {now:5.0} s  proven/standing: {counts}; {running} attempts on {workers} workers");
        }
    }

    fn print(&self, status: &JobStatus) {
        let times = |row: &[Option<f64>]| -> String {
            row.iter().map(|when| when.map_or(format!("{:>7}", "-"), |when| format!("{when:7.1}"))).collect()
        };
        eprintln!("  acknowledged at {:.1} s", self.acknowledged.unwrap_or_default());
        eprintln!(
            "  stage       tasks  redone  committed:  first   half    95%    all  proven:  first   half    95%    all"
        );
        for (stage, [committed, proven]) in status.stages.iter().zip(&self.stages) {
            let (name, tasks, redone) = (&stage.name, stage.tasks, stage.recomputed);
            eprintln!("  {name:10}{tasks:7}{redone:8}{:12}{}{:9}{}", "", times(committed), "", times(proven));
        }
    }
}
