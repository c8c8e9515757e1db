//! `surge`: ten times as many workers come as the coordinators have room for, while those that are in run jobs.
//!
//! The coordinators are given little room, so that one machine can overfill them. The newcomers have cores of their own,
//! as they would have PCs of their own, so a job is slowed only by what they cost the servers.

use std::time::Instant;

use anyhow::Result;
use serde_json::{Value, json};

use super::{
    host::{ARRIVALS_AT_ONCE, Swarm},
    swarm,
    timed::{Timed, Widths},
};
use crate::{
    Assay, Cluster, Metrics, Spec,
    cluster::cores::{allow, allowed},
};

const COORDINATORS: usize = 3;
const NOTARIES: usize = 3;
const ATTEMPTS_AT_ONCE: u32 = 64;

#[derive(clap::Args)]
pub struct Options {
    /// How many sessions each of the three coordinators has room for
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(20..))]
    room: u32,
    /// How many newcomers there are for each place
    #[arg(long, default_value_t = 10)]
    times: usize,
    /// How many of them come each second
    #[arg(long, default_value_t = 5000)]
    per_second: u32,
    /// How many jobs are timed before the surge, and how many from its start on
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    jobs: u32,
}

pub fn run(assay: &Assay, seed: u64, &Options { room, times, per_second, jobs }: &Options) -> Result<Value> {
    let workers = COORDINATORS * room as usize - NOTARIES;
    let (widths, workload) = swarm::job_for(assay, workers as u32, &Widths::default(), seed)?;
    let cores = allowed()?;
    let (of_grid, of_newcomers) = cores.split_at(cores.len() - cores.len() / 4);
    allow(of_grid)?;
    let spec = format!("--workers 0 --coordinators {COORDINATORS} --notaries {NOTARIES} --seed {seed}");
    let mut cluster =
        Cluster::start(assay, &Spec { cores_apart: true, sessions_max: Some(room), ..spec.parse()? })?;
    let _members = Swarm::start(&mut cluster, &vec![None; workers], ATTEMPTS_AT_ONCE)?;
    allow(if of_newcomers.is_empty() { of_grid } else { of_newcomers })?;
    let mut newcomers = Swarm::with_room_for(&mut cluster, times * workers, workers, ATTEMPTS_AT_ONCE)?;
    allow(of_grid)?;

    let mut leg = |arrivals: usize| -> Result<(bool, Value)> {
        let (leg_began, mut arrived) = (Instant::now(), 0);
        let mut job = || {
            let (put_off_before, began) = (put_off(&cluster)?, Instant::now());
            let timed = Timed::quietly(&mut cluster, &workload.reads, &widths, |cluster, _| {
                let due = (leg_began.elapsed().as_secs_f64() * f64::from(per_second)) as usize;
                let now = (due.min(arrivals) - arrived).min(ARRIVALS_AT_ONCE);
                arrived += now;
                if now > 0 { newcomers.add(cluster, &vec![None; now]) } else { Ok(()) }
            })?;
            let figures = json!({
                "seconds": timed.seconds,
                "arrived": arrived,
                "coordinator_cpu_seconds": timed.cpu.coordinators,
                "put_off_per_s": (put_off(&cluster)? - put_off_before) / began.elapsed().as_secs_f64(),
            });
            eprintln!("{figures}");
            Ok((timed.gives(&workload), figures))
        };
        let (are_correct, figures): (Vec<_>, Vec<_>) = (0..jobs).map(|_| job()).collect::<Result<_>>()?;
        Ok((!are_correct.contains(&false), figures.into()))
    };
    let ((is_calm_correct, calm), (is_surge_correct, surge)) = (leg(0)?, leg(times * workers)?);
    let seconds = |leg: &Value| -> f64 {
        leg.as_array().into_iter().flatten().filter_map(|job| job["seconds"].as_f64()).sum()
    };
    Ok(json!({
        "profile": "surge",
        "correct": is_calm_correct && is_surge_correct,
        "simulated": false,
        "workers": workers,
        "newcomers": times * workers,
        "put_off": put_off(&cluster)?,
        "time_vs_calm": seconds(&surge) / seconds(&calm),
        "legs": {"calm": calm, "surge": surge},
    }))
}

/// How often workers have been told to come back later.
fn put_off(cluster: &Cluster) -> Result<f64> {
    cluster.manifest().api.iter().map(|url| Metrics::scrape(url)?.get("assay_dials_put_off_total")).sum()
}
