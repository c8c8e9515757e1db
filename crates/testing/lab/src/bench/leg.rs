//! One leg of a benchmark: a job of minutes on a fresh grid with slow links, and its time over the *floor*, which is the
//! least time that those links allow.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::Result;
use assay_api::JobStatus;
use assay_sim::{
    WireOverhead,
    roofline::{Demand, Links, Roofline, SERVER_OVERHEAD},
};
use serde_json::{Value, json};

use super::{
    dataset::Dataset,
    gauges::{Gauges, operator_bytes},
    timed::{JobToTime, Timed, Widths},
    workload::Workload,
};
use crate::{Assay, Cluster, RunToEnd, Spec, WorkerFaults, cluster::bytes_per_second, waiting::block_on};

/// 1 MB of FASTQ.
const SMALL_JOB_BASES: &str = "480K";

/// Everything about one run.
pub struct Leg<'a> {
    pub name: &'a str,
    /// Print no timeline.
    pub is_quiet: bool,
    pub assay: &'a Assay,
    pub spec: Spec,
    pub dataset: &'a Dataset,
    pub widths: &'a Widths,
    /// Submit a small job so long after the large one was acknowledged, and time it.
    pub small_job_after: Option<Duration>,
    /// Cancel the job after this long.
    pub limit: Option<Duration>,
    /// Copy the nodes' logs to a folder in this one.
    pub logs: Option<&'a Path>,
}

/// The payload that a job cannot help moving, in bytes.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Payload {
    pub input: f64,
    pub shuffle: f64,
    /// What notaries read besides the result: whole tables, or only the weak k-mers if the seals are joint.
    pub tables: f64,
    pub result: f64,
}

pub struct LegOutcome {
    pub timed: Timed,
    /// `None` if the job was cancelled at its limit, and so has no root to check.
    pub is_correct: Option<bool>,
    pub floor_seconds: f64,
    roofline: Roofline,
    pub small_job_seconds: Option<f64>,
    pub lies: usize,
    payload: Payload,
    operator_bytes: BTreeMap<String, f64>,
    gauges: Gauges,
    given_up: GivenUp,
    workers_replaced: usize,
}

#[derive(Clone, Copy, Default)]
pub struct GivenUp {
    pub attempts: usize,
    for_disk: usize,
}

impl Payload {
    /// What each base of `natural` reads comes to, as measured at 6 Gbases. Runs are planned by this, and never judged by it.
    pub const NATURAL: Self = Self { input: 0.25, shuffle: 0.5, tables: 0.072, result: 0.033 };

    /// For so many bases of `natural` reads.
    pub fn estimate(bases: u64) -> Self {
        Self::NATURAL.times(bases)
    }

    pub fn times(self, bases: u64) -> Self {
        let each = [self.input, self.shuffle, self.tables, self.result];
        let [input, shuffle, tables, result] = each.map(|each| each * bases as f64);
        Self { input, shuffle, tables, result }
    }

    /// The input comes down while the shuffle goes across, and only then can the result go up. Links are in bytes a
    /// second.
    pub fn floor_seconds(self, uplinks: f64, notary_link: f64) -> f64 {
        (self.input / notary_link).max(self.shuffle / uplinks) + self.result / notary_link.min(uplinks)
    }

    /// What the roofline counts of it.
    pub fn demand(self, workers: usize) -> Demand {
        Demand { upload: self.input, shuffle: self.shuffle, sealed: self.tables + self.result, workers }
    }

    /// For a grid whose only lines are its own rate limits. The notaries' limit counts payload alone, and so does `carried` there.
    pub fn roofline_under_limits(self, spec: &Spec, limits: Links, carried: &[(f64, Links)]) -> Roofline {
        let on_the_wire =
            |links: Links| Links { notaries: links.notaries * (1.0 + SERVER_OVERHEAD), ..links };
        let carried: Vec<_> = carried.iter().map(|&(time, links)| (time, on_the_wire(links))).collect();
        let upload = (self.input + self.result) * spec.times_taken_in() - self.result;
        Roofline::of(
            Demand { upload, ..self.demand(spec.workers) },
            on_the_wire(limits),
            WireOverhead::MEASURED,
            &carried,
        )
    }

    /// One copy of all that workers must send.
    pub fn sent_by_workers(self) -> f64 {
        self.shuffle + self.tables + self.result
    }

    /// Call it once, when the job has ended, with the notaries' byte counters. Under joint seals, what graph tasks wrote besides the
    /// result is witnesses, and the tables stayed where they were made. A packed witness holds its shard, which is counted only as result.
    pub fn set_apart_witnesses(&mut self, status: &JobStatus, operator_bytes: &BTreeMap<String, f64>) {
        let [stored, restored] =
            ["result", "restored"].map(|it| operator_bytes.get(it).copied().unwrap_or_default());
        let [tables, shards] = [1, 2].map(|stage| status.stages.get(stage).map_or(0, |it| it.tasks));
        if assay_tidewater::plan::is_sealed_jointly(tables, shards) && stored > 0.0 {
            self.tables = (self.result - stored - restored).max(0.0);
            self.result = self.result.min(stored);
        }
    }

    /// Takes the size of each stage at the last moment when all of its outputs were current.
    pub fn see(&mut self, status: &JobStatus) {
        let stages = status.stages.iter().zip(&status.activity.stages);
        for ((stage, now), bytes) in stages.zip([&mut self.shuffle, &mut self.tables, &mut self.result]) {
            let seen = now.bytes as f64;
            *bytes = if now.current == stage.tasks && seen > 0.0 { seen } else { bytes.max(seen) };
        }
    }
}

impl Leg<'_> {
    pub fn run(&self) -> Result<LegOutcome> {
        self.run_on(&mut Cluster::start(self.assay, &self.spec)?)
    }

    /// Figures of bytes are right only for a cluster's first job.
    pub fn run_on(&self, cluster: &mut Cluster) -> Result<LegOutcome> {
        let small = self
            .small_job_after
            .map(|_| Workload::make(self.assay, SMALL_JOB_BASES, "genome", self.spec.seed));
        let small = small.transpose()?;
        let mut worker_faults = WorkerFaults::begin(cluster);
        let (mut gauges, mut payload, began) = (Gauges::begin(), Payload::default(), Instant::now());
        let (mut acknowledged, mut small_job, mut is_cancelled) = (None, None, false);

        let label = (!self.is_quiet).then_some(self.name);
        let submission =
            JobToTime { label, files: &self.dataset.files, widths: self.widths, source: None, flags: &[] };
        let timed = Timed::of(cluster, &submission, |cluster, status| {
            gauges.tick(cluster, status);
            worker_faults.tick(cluster)?;
            let Some(status) = status else { return Ok(()) };
            payload.see(status);
            let running = acknowledged.get_or_insert_with(Instant::now).elapsed();
            if let Some(small) = &small
                && self.small_job_after.is_some_and(|after| running >= after)
            {
                small_job.get_or_insert_with(|| time_beside(cluster, small.reads.clone()));
            }
            if !is_cancelled && self.limit.is_some_and(|limit| began.elapsed() > limit) {
                is_cancelled = block_on(cluster.client().cancel(status.id)).is_ok();
            }
            Ok(())
        });
        if let Some(logs) = self.logs {
            copy_files(&cluster.dir().join("logs"), &logs.join(self.name))?;
        }
        let timed = timed?;
        let carried = gauges.carried_by(cluster, timed.seconds)?;
        if !self.is_quiet {
            eprint!("{}, {:.1} s:\n{}", self.name, timed.seconds, gauges.table(&timed.status));
        }

        let small_job =
            small_job.map(|job| job.join().expect("the client's thread does not panic")).transpose()?;
        let is_small_right =
            small_job.as_ref().is_none_or(|(_, status)| status.root == small.map(|it| it.root));
        let operator_bytes = operator_bytes(cluster);
        payload.see(&timed.status);
        payload.set_apart_witnesses(&timed.status, &operator_bytes);
        payload.input = operator_bytes.get("input").copied().unwrap_or_default();
        let uplinks = gauges.mean(|sample| sample.uplinks).unwrap_or_else(|| cluster.uplinks());
        let notary_link = self.spec.notary_link.map_or(f64::INFINITY, bytes_per_second);
        let given_up = GivenUp::in_logs(&cluster.dir().join("logs"))?;
        let lies = cluster.lies()?.iter().filter(|lie| lie.job == timed.status.id).count();
        let is_blameless = cluster.wrongly_convicted()?.is_empty() && cluster.panicked().is_empty();
        let is_correct = match timed.status.root {
            None if is_cancelled && is_blameless => None,
            _ => Some(is_blameless && is_small_right && self.dataset.is_answered_by(&timed.status)?),
        };
        let limits = Links { uplinks, notaries: notary_link };
        Ok(LegOutcome {
            roofline: payload.roofline_under_limits(&self.spec, limits, &carried),
            timed,
            is_correct,
            floor_seconds: payload.floor_seconds(uplinks, notary_link),
            small_job_seconds: small_job.map(|(seconds, _)| seconds),
            payload,
            operator_bytes,
            gauges,
            given_up,
            lies,
            workers_replaced: worker_faults.replaced(),
        })
    }
}

/// Runs another job on a thread of its own. Gives its seconds and its last status.
fn time_beside(cluster: &Cluster, reads: PathBuf) -> JoinHandle<Result<(f64, JobStatus)>> {
    let [mut submit, mut wait, mut status] =
        ["submit", "wait", "status"].map(|verb| cluster.command(["job", verb]));
    thread::spawn(move || {
        let began = Instant::now();
        let job = submit.arg("--json").arg(reads).json::<assay_api::Acknowledged>()?.id.to_string();
        wait.arg(&job).succeed()?;
        Ok((began.elapsed().as_secs_f64(), status.args([&job, "--json"]).json()?))
    })
}

pub fn copy_files(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        fs::copy(entry.path(), to.join(entry.file_name()))?;
    }
    Ok(())
}

impl GivenUp {
    /// Counts them in the logs, because a worker's own counter is lost when churn kills it.
    pub fn in_logs(logs: &Path) -> Result<Self> {
        let mut count = Self::default();
        for entry in fs::read_dir(logs)? {
            let log = String::from_utf8_lossy(&fs::read(entry?.path())?).into_owned();
            for line in log.lines().filter(|line| line.contains("gave up an attempt")) {
                count.attempts += 1;
                count.for_disk += usize::from(line.contains("disk"));
            }
        }
        Ok(count)
    }
}

impl LegOutcome {
    pub fn time_vs_floor(&self) -> f64 {
        self.timed.seconds / self.floor_seconds
    }

    pub fn time_vs_roofline(&self) -> f64 {
        self.timed.seconds / self.roofline.seconds
    }

    pub fn regenerated_share(&self) -> f64 {
        let progress = self.timed.status.progress;
        progress.regenerated as f64 / progress.tasks as f64
    }

    /// All that notaries sent to workers, over one copy of the input.
    pub fn input_sent_times(&self) -> f64 {
        self.operator_bytes.get("to_workers").copied().unwrap_or_default() / self.payload.input
    }

    pub fn figures(&self) -> Value {
        let whole = |(name, bytes): (&String, &f64)| (name.clone(), *bytes as u64);
        let disks = self.gauges.samples.iter().map(|sample| sample.fullest_worker_disk_bytes);
        let Value::Object(mut figures) = self.timed.figures() else { unreachable!("figures have names") };
        let Value::Object(more) = json!({
            "correct": self.is_correct,
            "floor_seconds": self.floor_seconds,
            "time_vs_floor": self.time_vs_floor(),
            "time_vs_roofline": self.time_vs_roofline(),
            "roofline": self.roofline,
            "regenerated_share": self.regenerated_share(),
            "input_sent_times": self.input_sent_times(),
            "attempts_given_up": self.given_up.attempts,
            "attempts_given_up_for_disk": self.given_up.for_disk,
            "lies": self.lies,
            "workers_replaced": self.workers_replaced,
            "small_job_seconds": self.small_job_seconds,
            "payload_bytes": self.payload,
            "operator_bytes": self.operator_bytes.iter().map(whole).collect::<BTreeMap<_, _>>(),
            "fullest_worker_disk_bytes": disks.max(),
            "uplinks_used": self.gauges.mean(|sample| sample.uplinks_used),
            "cores_used": self.gauges.mean(|sample| sample.cores_used),
        }) else {
            unreachable!("figures have names")
        };
        figures.extend(more);
        figures.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_floor_is_the_slower_of_input_and_shuffle_and_then_the_result() {
        let payload = Payload { input: 1_000.0, shuffle: 3_000.0, tables: 500.0, result: 200.0 };
        assert_eq!(payload.floor_seconds(10.0, 100.0), 300.0 + 20.0);
        assert_eq!(payload.floor_seconds(100.0, 10.0), 100.0 + 20.0);
        assert_eq!(payload.floor_seconds(10.0, f64::INFINITY), 300.0 + 20.0);
    }
}
