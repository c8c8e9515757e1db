//! One job of any size on a planned grid. The reads are made as they are sent, and never stored.

use std::{
    fs::{self, File},
    io::Write,
    num::NonZero,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use assay_api::{JobStatus, Phase};
use assay_tidewater::lab::Shape;
use nix::{sys::stat::Mode, unistd::mkfifo};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{HostsPlan, record::unix_time};
use crate::{
    Assay, Cluster, Process, RunToEnd, ScratchDir,
    bench::{JobToTime, Payload, Source, Timed, Upload, Widths, operator_bytes},
    check::{self, Comparison, Sampling},
    cluster::{bytes_per_second, pid_registry::PidRegistry},
    reads::{BaseCount, Recipe, WorkShare},
    waiting::block_on,
};

pub const PROGRESS_FILE: &str = "progress.jsonl";
pub const PROFILE_FILE: &str = "profile.json";
const RECORD_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Gets logs/progress.jsonl and logs/profile.json, and the result if that is checked
    dir: PathBuf,
    #[arg(long, value_name = "FILE")]
    plan: PathBuf,
    /// How many bases of reads, as in 480G
    #[arg(long)]
    bases: BaseCount,
    /// What kind of reads, as for `assay lab reads`
    #[arg(long, default_value = "natural")]
    shape: Shape,
    /// Decides the reads
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many pipes the reads are sent through
    #[arg(long, default_value = "8")]
    pipes: NonZero<usize>,
    /// Afterwards, fetch the result and do all of `assay lab check` on this machine
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    widths: Widths,
    #[command(flatten)]
    source: Option<Source>,
    /// Flags of `assay job submit`, as in: -- --result-size 500GB
    #[arg(last = true)]
    flags: Vec<String>,
}

/// One line of [`PROGRESS_FILE`].
#[derive(Serialize, Deserialize)]
pub struct ProgressLine {
    /// Unix time.
    pub time: f64,
    /// None until the upload is acknowledged.
    pub status: Option<JobStatus>,
}

pub fn run(assay: &Assay, args: &Args) -> Result<()> {
    let scratch = ScratchDir::new(assay)?;
    let mut cluster = Cluster::start_host(
        assay,
        scratch.path(),
        HostsPlan::read(&args.plan)?.host_spec(scratch.path(), "")?,
    )?;
    // Hundreds of machines that all watched the job would be the coordinators' main load.
    if args.source.as_ref().is_some_and(|source| !source.share.is_first()) {
        let (pipes, _generator) = args.stream_reads(assay, scratch.path())?;
        let (job, cost) = Upload::new(&cluster, &args.job(&pipes)).run(scratch.path())?;
        println!("{}", json!({"job": job, "upload_seconds": cost.wall.as_secs_f64()}));
        return Ok(());
    }
    let spec = cluster.spec().clone();
    cluster.await_trusted()?;
    // Liars who were convicted in an earlier job stay away.
    let jobs = block_on(cluster.client().jobs())?;
    cluster.await_workers(spec.workers.saturating_sub(jobs.iter().map(|job| job.convicted.len()).sum()))?;
    eprintln!("The grid is ready, with {} workers.", spec.workers);

    fs::create_dir_all(args.dir.join("logs"))?;
    let mut log = File::create(args.dir.join("logs").join(PROGRESS_FILE))?;
    let mut record = |status: Option<&JobStatus>| -> Result<f64> {
        let progress = ProgressLine { time: unix_time(), status: status.cloned() };
        log.write_all((serde_json::to_string(&progress)? + "\n").as_bytes())?;
        Ok(progress.time)
    };
    let (pipes, _generator) = args.stream_reads(assay, scratch.path())?;
    let (mut recorded, mut payload) = (record(None)?, Payload::default());
    let timed = Timed::of(&mut cluster, &args.job(&pipes), |_, status| {
        status.iter().for_each(|status| payload.see(status));
        if status.is_some() && unix_time() - recorded >= RECORD_EVERY.as_secs_f64() {
            recorded = record(status)?;
        }
        Ok(())
    })?;
    record(Some(&timed.status))?;
    let profile = block_on(cluster.client().profile(timed.status.id, true))?;
    fs::write(args.dir.join("logs").join(PROFILE_FILE), serde_json::to_vec(&profile)?)?;

    let operator_bytes = operator_bytes(&cluster);
    payload.see(&timed.status);
    payload.set_apart_witnesses(&timed.status, &operator_bytes);
    payload.input = operator_bytes.get("input").copied().unwrap_or_default();
    let uplink = |worker| spec.line(worker).map_or(f64::INFINITY, |line| bytes_per_second(line.up_mbit));
    let uplinks = (0..spec.workers as u64).map(uplink).sum();
    let notaries = spec.notary_link.map_or(f64::INFINITY, bytes_per_second);
    let floor_seconds = payload.floor_seconds(uplinks, notaries);
    // The hosts' timeline has what the links carried.
    let roofline =
        payload.roofline_under_limits(&spec, assay_sim::roofline::Links { uplinks, notaries }, &[]);
    let mut figures = timed.figures();
    // Only the client's own time is known here. The timeline has the nodes'.
    figures["cpu_seconds"] = json!({"client": timed.cpu.client});
    figures["job"] = json!(timed.status.id);
    figures["root"] = json!(timed.status.root);
    figures["floor_seconds"] = floor_seconds.into();
    figures["time_vs_floor"] = (timed.seconds / floor_seconds).into();
    figures["time_vs_roofline"] = (timed.seconds / roofline.seconds).into();
    figures["input_sent_times"] = operator_bytes.get("to_workers").map(|sent| sent / payload.input).into();
    figures["payload_bytes"] = json!(payload);
    figures["operator_bytes"] = json!(operator_bytes);
    println!("{figures}");
    ensure!(timed.status.phase == Phase::Finalized, "the job failed");

    if args.check {
        let comparison = args.check_result(&cluster, &timed.status)?;
        println!("{}", serde_json::to_string(&comparison)?);
        ensure!(comparison.correct, "the result differs from an independent count of the reads");
    }
    Ok(())
}

impl Args {
    fn job<'a>(&'a self, files: &'a [PathBuf]) -> JobToTime<'a> {
        JobToTime {
            label: Some(""),
            files,
            widths: &self.widths,
            source: self.source.as_ref(),
            flags: &self.flags,
        }
    }

    /// Named pipes in `scratch`, and the process that fills them.
    fn stream_reads(&self, assay: &Assay, scratch: &Path) -> Result<(Vec<PathBuf>, Process)> {
        let pipes: Vec<_> =
            (0..self.pipes.get()).map(|number| scratch.join(format!("reads-{number}.fa"))).collect();
        pipes.iter().try_for_each(|pipe| mkfifo(pipe, Mode::S_IRWXU)).context("cannot make a named pipe")?;
        let (bases, seed) = (self.bases.to_string(), self.seed.to_string());
        let mut reads = assay.command([
            "lab",
            "reads",
            "--shape",
            &self.shape.to_string(),
            "--fasta",
            "--bases",
            &bases,
            "--seed",
            &seed,
        ]);
        reads.args(self.source.iter().map(|it| format!("--share={}/{}", it.share.index, it.share.of)));
        let generator =
            Process::spawn(reads.args(PidRegistry::of(scratch).flag()).arg("--out").args(&pipes))?;
        Ok((pipes, generator))
    }

    fn check_result(&self, cluster: &Cluster, status: &JobStatus) -> Result<Comparison> {
        let result = self.dir.join(format!("result-{}", status.id));
        eprintln!("Fetching the result into {}, and counting the reads again.", result.display());
        cluster.command(["job", "fetch", &status.id.to_string(), "--out"]).arg(&result).succeed()?;
        let recipe = Recipe { bases: self.bases, seed: self.seed, shape: self.shape };
        let sampling = Sampling::for_bases(self.bases.0);
        check::compare(
            &result,
            vec![sampling.count_reads(recipe, WorkShare::WHOLE)?, sampling.search_result(&result)?],
        )
    }
}
