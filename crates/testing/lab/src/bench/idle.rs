//! `idle`: what a fleet with no work costs its leader and a volunteer, how long a tiny job takes among so many, and how
//! soon all are back when the leader dies.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use assay_runner::RunnerStatus;
use serde_json::{Value, json};

use super::{
    host::Swarm,
    timed::{Timed, Widths},
    workload::Workload,
};
use crate::{
    Assay, Cluster, Metrics, Role, RunToEnd, Spec,
    cluster::process::memory_bytes,
    waiting::{pause, until},
};

const MONTH_S: f64 = 31.0 * 24.0 * 3600.0;
const TINY_JOB_BASES: &str = "1M";
const TINY_JOBS: usize = 10;
/// As in the service that `assay init` writes.
const RESTART_DELAY: Duration = Duration::from_secs(2);
const RETURN_TIMEOUT: Duration = Duration::from_secs(300);
/// Each look is a scrape of every coordinator.
const RETURN_POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Options {
    /// The coordinators need an open file for each, and 4,096 more apiece
    #[arg(long, default_value_t = 15_000, value_parser = clap::value_parser!(u32).range(1..))]
    workers: u32,
    /// With more than one, the leader is killed at the end
    #[arg(long, default_value_t = 1)]
    coordinators: u8,
    /// For how long the idle fleet is watched
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
    watch: u64,
}

pub fn run(assay: &Assay, seed: u64, &Options { workers, coordinators, watch }: &Options) -> Result<Value> {
    let workload = Workload::make(assay, TINY_JOB_BASES, "genome", seed)?;
    let spec = format!("--coordinators {coordinators} --notaries 3 --workers 0").parse()?;
    let mut cluster = Cluster::start(assay, &Spec { cores_apart: true, ..spec })?;
    let (rss_before, began) = (cluster.peak_rss_bytes(Role::Coordinator), Instant::now());
    // One worker is a process of its own, so that it can be asked what it has moved.
    cluster.add_workers(&[None])?;
    let _swarm = Swarm::start(&mut cluster, &vec![None; workers as usize - 1], 1)?;
    cluster.await_workers(workers as usize)?;
    eprintln!("{workers} workers joined in {:.0?}", began.elapsed());

    let (leader, watched) = (cluster.leader()?, Duration::from_secs(watch));
    let leaders_metric = |cluster: &Cluster, name| Metrics::scrape(url_of(cluster, &leader)?)?.get(name);
    let mut status = assay.command(["worker", "status", "--json", "--dir"]);
    status.arg(&cluster.node("worker-0")?.dir);
    let mut moved_bytes = || status.json().map(|it: RunnerStatus| (it.sent_bytes + it.received_bytes) as f64);
    // Each look at the status makes the worker ask for its credit, which is no part of being idle.
    let [_, one_look_earlier, before] = [moved_bytes()?, moved_bytes()?, moved_bytes()?];
    let scheduling = || leaders_metric(&cluster, "assay_scheduling_microseconds_total");
    let (cpu_before, scheduling_before) = (cluster.cpu_of(&leader), scheduling()?);
    pause(watched)?;
    let (cpu, scheduling_us) = (cluster.cpu_of(&leader) - cpu_before, scheduling()? - scheduling_before);
    let bytes = moved_bytes()? - before - (before - one_look_earlier);
    let have_all_stayed = leaders_metric(&cluster, "assay_workers")? == f64::from(workers);

    let tiny_job = |_| Timed::quietly(&mut cluster, &workload.reads, &Widths::default(), |_, _| Ok(()));
    let jobs = (0..TINY_JOBS).map(tiny_job).collect::<Result<Vec<_>>>()?;
    let mut job_seconds: Vec<_> = jobs.iter().map(|job| job.seconds).collect();
    job_seconds.sort_by(f64::total_cmp);
    let rss = memory_bytes(cluster.node(&leader)?.pid, "VmHWM").context("the leader has died")?;
    let mut figures = json!({
        "profile": "idle",
        "correct": have_all_stayed && jobs.iter().all(|job| job.gives(&workload)),
        "simulated": false,
        "workers": workers,
        "coordinators": coordinators,
        "coordinator_rss_mb": rss as f64 / 1e6,
        "coordinator_kb_per_worker": rss.saturating_sub(rss_before) as f64 / 1e3 / f64::from(workers),
        "coordinator_cores": cpu.div_duration_f64(watched),
        "scheduler_cores": scheduling_us / 1e6 / watched.as_secs_f64(),
        "false_alarms": leaders_metric(&cluster, "assay_false_alarms_total")?,
        "worker_mb_per_month": bytes / watched.as_secs_f64() * MONTH_S / 1e6,
        "tiny_job_s": job_seconds[TINY_JOBS / 2],
        "slowest_tiny_job_s": job_seconds[TINY_JOBS - 1],
    });
    if coordinators > 1 {
        eprintln!("{figures}\nkilling the leader");
        let [new_leader, all_back] = fail_over(&mut cluster, &leader, workers)?;
        figures["new_leader_s"] = new_leader.as_secs_f64().into();
        figures["all_back_s"] = all_back.as_secs_f64().into();
        figures["rss_mb_after_failover"] = (cluster.peak_rss_bytes(Role::Coordinator) as f64 / 1e6).into();
    }
    Ok(figures)
}

/// Kills the leader, and restarts it as its service would. Returns when there was a new leader, and when that had every worker.
fn fail_over(cluster: &mut Cluster, leader: &str, workers: u32) -> Result<[Duration; 2]> {
    let (killed_at, mut has_restarted, mut new_leader) = (Instant::now(), false, None);
    cluster.kill(leader);
    until("every worker to be back", RETURN_TIMEOUT, || {
        pause(RETURN_POLL)?;
        if !has_restarted && killed_at.elapsed() >= RESTART_DELAY {
            cluster.restart(leader)?;
            has_restarted = true;
        }
        let mut all = cluster.manifest().api.iter().flat_map(|url| Metrics::scrape(url));
        let Some(metrics) = all.find(|it| it.get("assay_leader").is_ok_and(|leads| leads > 0.0)) else {
            return Ok(None);
        };
        let new_leader = *new_leader.get_or_insert(killed_at.elapsed());
        Ok((metrics.get("assay_workers")? >= f64::from(workers)).then(|| [new_leader, killed_at.elapsed()]))
    })
}

fn url_of<'a>(cluster: &'a Cluster, coordinator: &str) -> Result<&'a str> {
    let member = cluster.roster().coordinators.iter().find(|member| member.name == coordinator);
    Ok(&member.with_context(|| format!("the roster has no {coordinator}"))?.url)
}
