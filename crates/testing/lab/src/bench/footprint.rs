//! `memory` and `life`: what the nodes take of their machines, during one large job and after many.

use std::{collections::BTreeMap, os::unix::fs::MetadataExt, path::Path, process::Command, time::Duration};

use anyhow::Result;
use serde_json::{Value, json};
use walkdir::WalkDir;

use super::{
    confine,
    timed::{Timed, Widths},
    workload::Workload,
};
use crate::{
    Assay, Cluster, Role,
    binary::RunToEnd,
    cluster::{pid_registry::PidRegistry, process::memory_bytes},
    waiting::pause,
};

const CORES: usize = 8;
const ROLES: [Role; 3] = [Role::Coordinator, Role::Notary, Role::Worker];
/// The store collects its garbage every 15 s, and an idle log is compacted sooner than that.
const SETTLING: Duration = Duration::from_secs(35);
/// The folder in which the store keeps a job's result.
const RESULTS: &str = "result";

#[derive(clap::Args)]
pub struct Memory {
    #[arg(long, default_value = "5G")]
    bases: String,
    #[arg(long, default_value = "genome", value_parser = ["genome", "metagenome", "hot"])]
    shape: String,
    /// Submit the reads as one gzip file
    #[arg(long)]
    gzip: bool,
}

#[derive(clap::Args)]
pub struct Life {
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(2..))]
    jobs: u64,
    /// For each job
    #[arg(long, default_value = "20M")]
    bases: String,
}

pub fn memory(assay: &Assay, seed: u64, options: &Memory) -> Result<Value> {
    confine(CORES)?;
    let mut workload = Workload::make(assay, &options.bases, &options.shape, seed)?;
    if options.gzip {
        Command::new("gzip").arg("-1").arg(&workload.reads).succeed()?;
        workload.reads.add_extension("gz");
    }
    let (mut cluster, mut peak) = (start(assay, seed)?, 0);
    let timed = Timed::run(&mut cluster, &workload.reads, &Widths::default(), |cluster, _| {
        // The registry has the client too.
        let everybody = PidRegistry::of(cluster.dir()).running();
        peak = everybody.into_iter().filter_map(|pid| memory_bytes(pid, "VmHWM")).fold(peak, u64::max);
        Ok(())
    })?;
    let peaks = ROLES.map(|role| (role.name(), megabytes(cluster.peak_rss_bytes(role))));
    Ok(json!({
        "profile": "memory",
        "correct": timed.gives(&workload),
        "simulated": false,
        "largest_process_mb": megabytes(peak),
        "peak_rss_mb": BTreeMap::from(peaks),
        "grid": timed.figures(),
    }))
}

/// The first job loads code and fills pools. A leak is what grows from then on.
pub fn life(assay: &Assay, seed: u64, options: &Life) -> Result<Value> {
    confine(CORES)?;
    let mut cluster = start(assay, seed)?;
    let (mut footprints, mut is_correct) = (vec![footprint(&cluster, 0)], true);
    for job in 1..=options.jobs {
        let workload = Workload::make(assay, &options.bases, "genome", seed.wrapping_add(job))?;
        let timed = Timed::run(&mut cluster, &workload.reads, &Widths::default(), |_, _| Ok(()))?;
        is_correct &= timed.gives(&workload);
        if [1, options.jobs / 2, options.jobs].contains(&job) || job % 1000 == 0 {
            pause(SETTLING)?;
            footprints.push(footprint(&cluster, job));
        }
    }
    Ok(json!({"profile": "life", "correct": is_correct, "simulated": false, "footprints": footprints}))
}

fn start(assay: &Assay, seed: u64) -> Result<Cluster> {
    Cluster::start(assay, &format!("--workers {CORES} --seed {seed}").parse()?)
}

/// For each role, the most that any one node has.
fn footprint(cluster: &Cluster, jobs: u64) -> Value {
    let mut figures = json!({"jobs": jobs});
    for role in ROLES {
        let resident = cluster.nodes(role).filter_map(|node| memory_bytes(node.pid, "VmRSS"));
        let disk = cluster.nodes(role).map(|node| disk_bytes_but_results(&node.dir));
        figures[role.name()] = json!({
            "rss_mb": resident.max().map(megabytes),
            "disk_mb": disk.max().map(megabytes),
        });
    }
    figures
}

fn disk_bytes_but_results(dir: &Path) -> u64 {
    let entries = WalkDir::new(dir).into_iter().filter_entry(|entry| entry.file_name() != RESULTS);
    entries.flatten().flat_map(|entry| entry.metadata()).map(|file| file.blocks() * 512).sum()
}

fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}
