//! `home`: the price of trust, on a fleet whose links are the bottleneck.
//!
//! The same job runs on a fresh fleet three times: with no checks, liars or churn, which takes `T`; sealed, with
//! liars and with a fifth of the workers replaced in each `T`; and likewise with every task simply run twice.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use assay_api::JobStatus;
use serde_json::{Value, json};

use super::{
    timed::{Timed, Widths},
    volume::LIARS,
    workload::Workload,
};
use crate::{Assay, Churn, ChurnRate, Cluster, LinkRates, Metrics, Spec, traffic::WorkerTraffic};

const LINK: LinkRates = LinkRates { down_mbit: 10.0, up_mbit: 2.0 };
/// The notaries have 1 Mbit/s each way for each worker: 200 in all.
const NOTARY_MBIT_PER_WORKER: f64 = 1.0;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value = "1G")]
    bases: String,
    /// The notaries' link is scaled along
    #[arg(long, default_value_t = 200)]
    workers: usize,
    #[arg(long, value_delimiter = ',', default_value = "unchecked,sealed,twice")]
    legs: Vec<HomeLeg>,
    /// `T` from an earlier run, if the unchecked leg is left out
    #[arg(long, value_name = "SECONDS")]
    t: Option<f64>,
    /// Run the sealed leg once more, and kill the leader when half of the mappers have committed
    #[arg(long)]
    kill_leader: bool,
    #[arg(long, default_value = LIARS)]
    liars: String,
    /// The percentage of the workers that is replaced in each `T`
    #[arg(long, default_value_t = 20.0)]
    churn: f64,
    #[command(flatten)]
    widths: Widths,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum HomeLeg {
    Unchecked,
    Sealed,
    Twice,
}

struct HomeBench<'a> {
    assay: &'a Assay,
    options: &'a Options,
    workload: Workload,
    seed: u64,
}

struct HomeOutcome {
    timed: Timed,
    floor_seconds: f64,
    /// Between notaries and workers, both ways.
    trusted_bytes: f64,
    lies: usize,
    replaced: usize,
    traffic: WorkerTraffic,
}

pub fn run(assay: &Assay, seed: u64, options: &Options) -> Result<Value> {
    let workload = Workload::make(assay, &options.bases, "metagenome", seed)?;
    let fastq_bytes = fs::metadata(&workload.reads)?.len() as f64;
    let home = HomeBench { assay, options, workload, seed };
    let wants = |leg| options.legs.contains(&leg);

    let unchecked = wants(HomeLeg::Unchecked).then(|| home.leg("none", None, false)).transpose()?;
    let t = unchecked.as_ref().map(|leg| leg.timed.seconds).or(options.t);
    let t = t.context("the churn is set by T: run the unchecked leg, or give --t")?;
    let sealed = wants(HomeLeg::Sealed).then(|| home.leg("sealed", Some(t), false)).transpose()?;
    let twice = wants(HomeLeg::Twice).then(|| home.leg("audited:1", Some(t), false)).transpose()?;
    let leader_killed = options.kill_leader.then(|| home.leg("sealed", Some(t), true)).transpose()?;

    let [unchecked, sealed, twice, leader_killed] =
        [&unchecked, &sealed, &twice, &leader_killed].map(Option::as_ref);
    let is_right = |leg: &HomeOutcome| leg.timed.gives(&home.workload);
    let seconds = |leg: Option<&HomeOutcome>| leg.map(|leg| leg.timed.seconds);
    let ratio = |over: Option<f64>, under: Option<f64>| Some(over? / under?);
    let cpu = |leg: Option<&HomeOutcome>| leg.map(|leg| leg.timed.cpu.total());
    // Running twice is the design that we compare with, and colluders may defeat it. That is reported, and voids nothing.
    let correct = [unchecked, sealed, leader_killed].into_iter().flatten().all(is_right);
    Ok(json!({
        "profile": "home",
        "correct": correct,
        "run_twice_correct": twice.map(is_right),
        "simulated": false,
        "price_of_trust": ratio(seconds(sealed), Some(t)),
        "price_run_twice": ratio(seconds(twice), Some(t)),
        "t_vs_floor": unchecked.map(|leg| t / leg.floor_seconds),
        "work_ratio": ratio(cpu(sealed), cpu(unchecked)),
        "trusted_bytes_per_fastq_byte": sealed.map(|leg| leg.trusted_bytes / fastq_bytes),
        "leader_kill_added_time": ratio(seconds(leader_killed), seconds(sealed)).map(|ratio| ratio - 1.0),
        "lies": sealed.map(|leg| leg.lies),
        "seconds": seconds(sealed),
        "seconds_unchecked": t,
        "seconds_run_twice": seconds(twice),
        "workers": options.workers,
        "legs": {
            "unchecked": unchecked.map(HomeOutcome::figures),
            "sealed": sealed.map(HomeOutcome::figures),
            "twice": twice.map(HomeOutcome::figures),
            "leader_killed": leader_killed.map(HomeOutcome::figures),
        },
    }))
}

impl HomeBench<'_> {
    /// With `t`, there are liars and churn.
    fn leg(&self, assurance: &str, t: Option<f64>, mut kill_leader: bool) -> Result<HomeOutcome> {
        eprintln!("assurance {assurance}{}:", if kill_leader { ", leader killed" } else { "" });
        let Options { workers, liars, churn, widths, .. } = self.options;
        let notary_mbit = NOTARY_MBIT_PER_WORKER * *workers as f64;
        let liars = if t.is_some() { format!("--liars {liars}") } else { String::new() };
        let spec: Spec =
            format!("--workers {workers} --seed {} --assurance {assurance} {liars}", self.seed).parse()?;
        let spec = Spec { link: Some(LINK), notary_link: Some(notary_mbit), has_hooks: true, ..spec };
        let mut cluster = Cluster::start(self.assay, &spec)?;

        let rate = t.map(|t| ChurnRate { percent: *churn, period: Duration::from_secs_f64(t) });
        let mut churn = rate.map(|rate| Churn::begin(rate, *workers));
        let timed = Timed::run(&mut cluster, &self.workload.reads, widths, |cluster, status| {
            if kill_leader && status.is_some_and(is_at_peak) {
                kill_leader = false;
                cluster.kill(&cluster.leader()?);
            }
            churn.as_mut().map_or(Ok(()), |churn| churn.tick(cluster))
        })?;

        let traffic = WorkerTraffic::read(cluster.dir())?;
        let floors = traffic.stages.values().map(|stage| stage.floor_seconds(*workers, LINK, notary_mbit));
        Ok(HomeOutcome {
            timed,
            floor_seconds: floors.sum(),
            trusted_bytes: trusted_bytes(&cluster)?,
            lies: cluster.lies()?.len(),
            replaced: churn.map_or(0, |churn| churn.replaced()),
            traffic,
        })
    }
}

/// Mappers commit, their audits are drawn and the shuffle flows, all at once.
fn is_at_peak(status: &JobStatus) -> bool {
    status.stages.first().is_some_and(|mappers| 2 * mappers.committed >= mappers.tasks)
}

/// By the notaries' own count, which misses nothing that a killed worker moved.
fn trusted_bytes(cluster: &Cluster) -> Result<f64> {
    let of = |metrics: Metrics| {
        Ok(metrics.get("assay_notary_to_workers_bytes_total")?
            + metrics.get("assay_notary_from_workers_bytes_total")?)
    };
    cluster.roster().notaries.iter().map(|notary| Metrics::scrape(&notary.url).and_then(of)).sum()
}

impl HomeOutcome {
    fn figures(&self) -> Value {
        let mut figures = self.timed.figures();
        figures["floor_seconds"] = self.floor_seconds.into();
        figures["trusted_bytes"] = (self.trusted_bytes as u64).into();
        figures["lies"] = self.lies.into();
        figures["workers_replaced"] = self.replaced.into();
        figures["bytes_by_stage"] = json!(self.traffic.stages);
        figures
    }
}
