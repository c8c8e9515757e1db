//! `crowd`: a thousand workers ask one notary, which has one core, for a part of the input at the same moment.
//!
//! The job is uploaded before any worker joins, so only the notary has its parts. Each worker is held as it begins its
//! first mapper, and then all are let go together.

use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use assay_api::NodeState;
use serde_json::{Value, json};

use super::{
    confine,
    dataset::Dataset,
    gauges::operator_bytes,
    host::{Swarm, WORKERS_PER_HOST, attempt_hold},
    leg::GivenUp,
};
use crate::{
    Assay, Cluster, Role,
    cluster::{
        cores::{allowed, pin},
        process::memory_bytes,
    },
    reads::BaseCount,
    waiting::{block_on, until},
};

/// The workers are let go when all have a mapper, or when no more have been given one for this long.
const GATHERED_AFTER: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(900);
/// Few, since the shuffle is not what is measured.
const REDUCERS: usize = 16;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 1000)]
    workers: usize,
    /// Four bases take a byte, so by default each worker asks for a megabyte
    #[arg(long, default_value = "4G")]
    bases: BaseCount,
    /// Keep the reads and their root in this folder, and use them again
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
}

pub fn run(assay: &Assay, seed: u64, &Options { workers, bases, ref cache }: &Options) -> Result<Value> {
    let dataset = Dataset::get(assay, bases, seed, cache.as_deref())?;
    let cores = allowed()?;
    confine((cores.len() - 1).max(1))?;
    let mut cluster = Cluster::start(assay, &"--workers 0 --notaries 1 --notary-cores 1".parse()?)?;
    let notary = cluster.nodes(Role::Notary).next().context("a cluster has a notary")?.pid;
    pin(notary, cores[cores.len() - 1])?;
    let widths = [format!("--mappers={workers}"), format!("--reducers={REDUCERS}")];
    let job = cluster.submit(widths.map(PathBuf::from).iter().chain(&dataset.files))?;

    fs::write(attempt_hold(cluster.dir()), "")?;
    let _swarm = Swarm::start(&mut cluster, &vec![None; workers], WORKERS_PER_HOST as u32)?;
    let (mut asking, mut last_rose) = (0, Instant::now());
    until("the workers to be given mappers", TIMEOUT, || {
        let running = cluster.status(job)?.activity.stages[0].running as usize;
        if running > asking {
            last_rose = Instant::now();
        }
        asking = running;
        Ok((running >= workers || running > 0 && last_rose.elapsed() > GATHERED_AFTER).then_some(()))
    })?;

    // This resets the kernel's record of the process's peak, which the upload has set.
    fs::write(format!("/proc/{notary}/clear_refs"), "5")?;
    let sent_bytes =
        |cluster: &Cluster| operator_bytes(cluster).get("to_workers").copied().unwrap_or_default();
    let (sent_before, cpu_before) = (sent_bytes(&cluster), cluster.cpu(Role::Notary));
    let (began, mut stayed_ready, mut slowest_answer) = (Instant::now(), true, Duration::ZERO);
    fs::remove_file(attempt_hold(cluster.dir()))?;
    until("the mappers to commit", TIMEOUT, || {
        let asked = Instant::now();
        stayed_ready &= block_on(cluster.client().cluster())?.notaries[0].state == NodeState::Ready;
        slowest_answer = slowest_answer.max(asked.elapsed());
        let status = cluster.status(job)?;
        Ok((status.phase.is_final() || status.stages[0].committed == status.stages[0].tasks).then_some(()))
    })?;
    let figures = json!({
        "profile": "crowd",
        "simulated": false,
        "workers": workers,
        "asked_at_once": asking,
        "attempts_given_up": GivenUp::in_logs(&cluster.dir().join("logs"))?.attempts,
        "notary_stayed_ready": stayed_ready,
        "notary_rss_mb": memory_bytes(notary, "VmHWM").context("the notary has died")? as f64 / 1e6,
        "notary_cpu_seconds": (cluster.cpu(Role::Notary) - cpu_before).as_secs_f64(),
        "notary_sent_mb": (sent_bytes(&cluster) - sent_before) / 1e6,
        "slowest_health_check_ms": slowest_answer.as_secs_f64() * 1e3,
        "seconds_to_map": began.elapsed().as_secs_f64(),
    });
    eprintln!("{figures}\nwaiting for the job's end, to check its root");
    let Value::Object(mut figures) = figures else { unreachable!("figures have names") };
    figures.insert("correct".into(), dataset.is_answered_by(&cluster.wait(job)?)?.into());
    Ok(figures.into())
}
