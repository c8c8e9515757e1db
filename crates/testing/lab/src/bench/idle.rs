//! `idle`: what a fleet with no work costs its one coordinator, and a volunteer.

use std::{thread, time::Duration};

use anyhow::{Context, Result};
use assay_runner::RunnerStatus;
use serde_json::{Value, json};

use super::host::Swarm;
use crate::{Assay, Cluster, Metrics, Role, RunToEnd};

const WATCHED_FOR: Duration = Duration::from_secs(60);
const MONTH_S: f64 = 31.0 * 24.0 * 3600.0;

#[derive(clap::Args)]
pub struct Options {
    /// The coordinator needs an open file for each, and 4,096 more
    #[arg(long, default_value_t = 15_000, value_parser = clap::value_parser!(u32).range(1..))]
    workers: u32,
}

pub fn run(assay: &Assay, &Options { workers }: &Options) -> Result<Value> {
    let mut cluster = Cluster::start(assay, &"--coordinators 1 --notaries 1 --workers 0".parse()?)?;
    let rss_before = cluster.peak_rss_bytes(Role::Coordinator);
    let _swarm = Swarm::start(&mut cluster, &vec![None; workers as usize - 1], 1)?;
    cluster.add_workers(&[None])?;
    cluster.await_workers(workers as usize)?;

    let mut status = assay.command(["worker", "status", "--json", "--dir"]);
    status.arg(&cluster.node("worker-0")?.dir);
    let mut moved_bytes = || status.json().map(|it: RunnerStatus| (it.sent_bytes + it.received_bytes) as f64);
    // Each look at the status makes the worker ask for its credit, which is no part of being idle.
    let [_, one_look_earlier, before] = [moved_bytes()?, moved_bytes()?, moved_bytes()?];
    let cpu_before = cluster.cpu(Role::Coordinator);
    thread::sleep(WATCHED_FOR);
    let (bytes, cpu) =
        (moved_bytes()? - before - (before - one_look_earlier), cluster.cpu(Role::Coordinator) - cpu_before);

    let metrics = Metrics::scrape(cluster.manifest().api.first().context("a cluster has a coordinator")?)?;
    let rss = cluster.peak_rss_bytes(Role::Coordinator);
    Ok(json!({
        "profile": "idle",
        "correct": metrics.get("assay_workers")? == f64::from(workers),
        "simulated": false,
        "workers": workers,
        "coordinator_rss_mb": rss as f64 / 1e6,
        "coordinator_kb_per_worker": (rss - rss_before) as f64 / 1e3 / f64::from(workers),
        "coordinator_cores": cpu.div_duration_f64(WATCHED_FOR),
        "false_alarms": metrics.get("assay_false_alarms_total")?,
        "worker_mb_per_month": bytes / WATCHED_FOR.as_secs_f64() * MONTH_S / 1e6,
    }))
}
