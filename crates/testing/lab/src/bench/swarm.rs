//! `swarm`: the full-size job's shape on small reads, with a real connection for every worker.
//!
//! It runs three times. The *calm* run has no faults, and sets the pace of the churn and the usual rate of
//! messages. The *rough* one has liars and churn, and loses its leader at the peak. In the *storm*, 30% of the
//! workers vanish at once in mid-shuffle.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use assay_api::JobStatus;
use assay_dataflow::JobId;
use serde_json::{Value, json};

use super::{
    host::Swarm,
    timed::{Timed, Widths},
    workload::{Cost, Workload},
};
use crate::{Assay, Churn, ChurnRate, Cluster, Metrics, Role, Spec, traffic::WorkerTraffic, waiting::until};

/// 25,000 workers get a shuffle of 2,000 by 2,000, and 400,000 tasks.
const SHUFFLE_WIDTH_PER_WORKER: f64 = 0.08;
/// That of the simulated job of four times the size, on 100,000 workers.
const SHUFFLE_WIDTH_MAX: f64 = 4000.0;
/// A piece costs the workers about 4 kB while the job runs. So 100,000 of them get 1,000 mappers, and fit on one machine.
const PIECES_MAX: u32 = 4_000_000;
const TASKS_PER_WORKER: usize = 16;
/// About six runs of k-mers in each piece, so that hardly any is empty and spared its fetch.
const BASES_PER_PIECE: u64 = 80;
const BASES_MIN: u64 = 4_000_000;
const LIAR_SHARE: f64 = 0.02;
const CHURN_PERCENT: f64 = 20.0;
const VANISHING_SHARE: f64 = 0.3;
/// A scrape measures the size of the whole ledger, which is too costly to do much more often.
const SAMPLE_EVERY: Duration = Duration::from_millis(500);
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Options {
    /// The job's widths and its reads are scaled along. The coordinators need an open file for each, and 4,096 more apiece
    #[arg(long, default_value_t = 25_000, value_parser = clap::value_parser!(u32).range(50..))]
    workers: u32,
    #[arg(long, default_value_t = 3)]
    coordinators: u8,
    #[arg(long, default_value_t = 3)]
    notaries: u8,
    /// How many attempts of one stage the 250 workers of a process have under way at once
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..))]
    attempts_at_once: u32,
    /// Let the trusted nodes compete with the workers for cores
    #[arg(long)]
    share_cores: bool,
    #[arg(long, value_delimiter = ',', default_value = "calm,rough,storm")]
    legs: Vec<SwarmLeg>,
    /// The calm leg's time from an earlier run, if it is left out
    #[arg(long, value_name = "SECONDS")]
    t: Option<f64>,
    #[command(flatten)]
    widths: Widths,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum SwarmLeg {
    Calm,
    Rough,
    Storm,
}

struct SwarmBench<'a> {
    assay: &'a Assay,
    options: &'a Options,
    widths: Widths,
    workload: Workload,
    seed: u64,
}

struct SwarmOutcome {
    timed: Timed,
    coordinator_rss_mb: f64,
    /// In the storm, only from the vanishing on.
    busiest_second: f64,
    failover_s: Option<f64>,
    traffic: WorkerTraffic,
    lies: usize,
    /// Only the rough leg's result is fetched, and then verified.
    collection_s: Option<[f64; 2]>,
}

/// The full-size job's shape, for so many workers.
pub(super) fn job_for(assay: &Assay, workers: u32, given: &Widths, seed: u64) -> Result<(Widths, Workload)> {
    let width = (f64::from(workers) * SHUFFLE_WIDTH_PER_WORKER).round().min(SHUFFLE_WIDTH_MAX) as u32;
    let mappers = width.min(PIECES_MAX / width);
    let widths = Widths {
        mappers: given.mappers.or(Some(mappers)),
        reducers: given.reducers.or(Some(width)),
        graph_tasks: given.graph_tasks.or(Some(workers * TASKS_PER_WORKER as u32 - mappers - width)),
    };
    let bases = (pieces(&widths) * BASES_PER_PIECE).max(BASES_MIN);
    Ok((widths, Workload::make(assay, &bases.to_string(), "genome", seed)?))
}

fn pieces(widths: &Widths) -> u64 {
    [widths.mappers, widths.reducers].into_iter().flatten().map(u64::from).product()
}

pub fn run(assay: &Assay, seed: u64, options: &Options) -> Result<Value> {
    let (widths, workload) = job_for(assay, options.workers, &options.widths, seed)?;
    let bench = SwarmBench { assay, options, widths, workload, seed };

    let leg = |leg, t| options.legs.contains(&leg).then(|| bench.leg(leg, t)).transpose();
    let calm = leg(SwarmLeg::Calm, None)?;
    let t = calm.as_ref().map(|calm| calm.timed.seconds).or(options.t);
    let (rough, storm) = (leg(SwarmLeg::Rough, t)?, leg(SwarmLeg::Storm, t)?);

    let legs = [&rough, &calm, &storm].map(Option::as_ref);
    let all = || legs.into_iter().flatten();
    let main = all().next().context("no leg was run")?;
    Ok(json!({
        "profile": "swarm",
        "correct": all().all(|leg| leg.timed.gives(&bench.workload)),
        "simulated": false,
        "workers": options.workers,
        "tasks": main.timed.status.progress.tasks,
        "pieces": pieces(&bench.widths),
        "turns": options.attempts_at_once,
        "seconds": main.timed.seconds,
        "coordinator_rss_mb": all().map(|leg| leg.coordinator_rss_mb).fold(0.0, f64::max),
        "status_p99_ms": main.timed.status_p99_ms,
        "failover_s": main.failover_s,
        "storm_ratio": storm.as_ref().zip(calm.as_ref()).map(|(storm, calm)| storm.busiest_second / calm.busiest_second),
        "legs": {
            "calm": calm.as_ref().map(SwarmOutcome::figures),
            "rough": rough.as_ref().map(SwarmOutcome::figures),
            "storm": storm.as_ref().map(SwarmOutcome::figures),
        },
    }))
}

impl SwarmBench<'_> {
    fn leg(&self, leg: SwarmLeg, t: Option<f64>) -> Result<SwarmOutcome> {
        eprintln!("{leg:?}:");
        let Options { workers, coordinators, notaries, attempts_at_once, share_cores, .. } = *self.options;
        let workers = workers as usize;
        let spec =
            format!("--workers 0 --coordinators {coordinators} --notaries {notaries} --seed {}", self.seed);
        let mut cluster = Cluster::start(self.assay, &Spec { cores_apart: !share_cores, ..spec.parse()? })?;
        let mut swarm =
            Swarm::start(&mut cluster, &fleet(workers, leg == SwarmLeg::Rough)?.roles()?, attempts_at_once)?;
        let mut churn = match (leg, t) {
            (SwarmLeg::Rough, t) => {
                let period =
                    Duration::from_secs_f64(t.context("the churn's pace needs the calm leg, or --t")?);
                Some(Churn::begin(ChurnRate { percent: CHURN_PERCENT, period }, workers))
            }
            _ => None,
        };

        let (api, is_over) = (cluster.manifest().api.clone(), AtomicBool::new(false));
        let (mut rss_bytes, mut failover, mut vanished_at) = (0, None, None);
        let (timed, samples) = thread::scope(|scope| {
            let sampler = scope.spawn(|| sample_messages(&api, &is_over));
            let timed = Timed::run(&mut cluster, &self.workload.reads, &self.widths, |cluster, status| {
                rss_bytes = rss_bytes.max(cluster.peak_rss_bytes(Role::Coordinator));
                if leg == SwarmLeg::Rough && failover.is_none() && status.is_some_and(is_at_peak) {
                    failover = Some(kill_leader(cluster)?);
                }
                if leg == SwarmLeg::Storm && vanished_at.is_none() && status.is_some_and(is_in_mid_shuffle) {
                    vanished_at = Some(Instant::now());
                    swarm.drop_some((workers as f64 * VANISHING_SHARE) as usize)?;
                }
                let due = churn.as_mut().map_or(0, Churn::take_due);
                swarm.drop_some(due)?;
                swarm.add(cluster, &vec![None; due])
            });
            is_over.store(true, Relaxed);
            (timed, sampler.join().expect("the sampler does not panic"))
        });
        let timed = timed?;
        let failover =
            failover.map(|watcher| watcher.join().expect("the watcher does not panic")).transpose()?;
        let outcome = SwarmOutcome {
            collection_s: (leg == SwarmLeg::Rough).then(|| collect(&cluster, timed.status.id)).transpose()?,
            timed,
            coordinator_rss_mb: rss_bytes as f64 / 1e6,
            busiest_second: busiest_second(&samples, vanished_at),
            failover_s: failover.map(|time| time.as_secs_f64()),
            traffic: WorkerTraffic::read(cluster.dir())?,
            lies: cluster.lies()?.len(),
        };
        // The next leg may take a quarter of an hour.
        eprintln!("  {}", outcome.figures());
        Ok(outcome)
    }
}

fn collect(cluster: &Cluster, job: JobId) -> Result<[f64; 2]> {
    let out = cluster.dir().join("result");
    let time = |args: &[&str]| Cost::of(cluster.command(args).arg(&out), cluster.dir());
    let times = [time(&["job", "fetch", &job.to_string(), "--out"])?, time(&["result", "verify"])?];
    Ok(times.map(|(cost, _)| cost.wall.as_secs_f64()))
}

fn fleet(workers: usize, has_liars: bool) -> Result<Spec> {
    let each = if has_liars { (workers as f64 * LIAR_SHARE / 4.0).ceil() as usize } else { 0 };
    let liars = ["always", "once@count", "once@shuffle", "once@graph"].map(|liar| format!("{liar}={each}"));
    Ok(format!("--workers {workers} --liars {}", liars.join(",")).parse()?)
}

/// The graph stage is nearly all of the tasks, and so the coordinators' busiest time.
fn is_at_peak(status: &JobStatus) -> bool {
    4 * status.progress.committed >= status.progress.tasks
}

/// Every mapper's output is there to be lost, and the reducers are fetching.
fn is_in_mid_shuffle(status: &JobStatus) -> bool {
    status.stages[0].committed == status.stages[0].tasks
}

/// The thread gives the time from the kill until a new leader's first assignment reaches a runner's session.
pub(super) fn kill_leader(cluster: &mut Cluster) -> Result<thread::JoinHandle<Result<Duration>>> {
    let leader = cluster.leader()?;
    let survivors = cluster.roster().coordinators.iter().filter(|member| member.name != leader);
    let survivors: Vec<_> = survivors.map(|member| member.url.clone()).collect();
    let killed_at = Instant::now();
    cluster.kill(&leader);
    Ok(thread::spawn(move || {
        let sum =
            |name| survivors.iter().map(|url| Metrics::scrape(url)?.get(name)).sum::<Result<f64>>().ok();
        // Until there is a new leader, a rise could be the old one's last assignments still on their way.
        let mut before = None;
        until("scheduling to resume", FAILOVER_TIMEOUT, || {
            let (assigned, has_leader) = (sum("assay_assignments_total"), sum("assay_leader") > Some(0.0));
            let has_resumed = has_leader && before.is_some() && assigned > before;
            before = if has_leader { before.or(assigned) } else { assigned };
            Ok(has_resumed.then(|| killed_at.elapsed()))
        })
        .inspect(|time| eprintln!("  killed the leader; scheduling resumed after {time:.1?}"))
    }))
}

/// Messages from runners to all coordinators so far, at each moment. A dead coordinator keeps its last count.
fn sample_messages(api: &[String], is_over: &AtomicBool) -> Vec<(Instant, f64)> {
    let (mut counts, mut samples) = (vec![0.0; api.len()], Vec::new());
    while !is_over.load(Relaxed) {
        let at = Instant::now();
        thread::scope(|scope| {
            for (url, count) in api.iter().zip(&mut counts) {
                let scrape = || Metrics::scrape(url)?.get("assay_runner_messages_total");
                scope.spawn(move || *count = scrape().unwrap_or(*count));
            }
        });
        samples.push((at, counts.iter().sum()));
        thread::sleep(SAMPLE_EVERY.saturating_sub(at.elapsed()));
    }
    samples
}

fn busiest_second(samples: &[(Instant, f64)], since: Option<Instant>) -> f64 {
    let seconds = samples.windows(3).filter(|second| Some(second[2].0) >= since);
    let rates = seconds.map(|second| (second[2].1 - second[0].1) / (second[2].0 - second[0].0).as_secs_f64());
    rates.fold(0.0, f64::max)
}

impl SwarmOutcome {
    fn figures(&self) -> Value {
        let mut figures = self.timed.figures();
        figures["coordinator_rss_mb"] = self.coordinator_rss_mb.into();
        figures["messages_in_busiest_second"] = self.busiest_second.round().into();
        figures["shuffle_pieces_fetched"] = self.traffic.pieces_fetched(1).into();
        figures["dials"] = json!(self.traffic.dials);
        figures["failover_s"] = self.failover_s.into();
        figures["fetch_and_verify_s"] = json!(self.collection_s);
        figures["lies"] = self.lies.into();
        figures
    }
}
