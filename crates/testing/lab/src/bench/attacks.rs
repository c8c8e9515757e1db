//! `attacks`: the longest that 2% of the workers can make a job take, against the same job with nobody hostile.
//!
//! No attack can change a result, so all that they aim at is time. Each gets a fresh fleet, in which it runs a job of
//! about a second several times over, or one job of about ten minutes.

use std::{sync::Mutex, thread, time::Duration};

use anyhow::Result;
use clap::ValueEnum;
use serde_json::{Map, Value, json};

use super::{
    dataset::Dataset,
    leg::{Leg, LegOutcome},
    volume::{Common, PILOT, Setup},
};
use crate::{Assay, Cluster, Liar, LinkRates, reads::BaseCount};

/// 21 kB/s and 140 B/s were each just above a rate at which readers once gave up on a holder.
const ATTACKS: &str = "reconnect,pad@shuffle:21000+reconnect,respell@count:21000+reconnect,confess+reconnect,\
                       three@count+reconnect,slow:140+reconnect,slow:21000,stall,silent@shuffle+reconnect,\
                       sink@shuffle+reconnect";
const LIARS_PERCENT: usize = 2;
/// An attacked job should take no more than this many times the calm one, plus [`ALLOWANCE_SECONDS`].
const SLOWDOWN_MAX: f64 = 1.5;
const ALLOWANCE_SECONDS: f64 = 30.0;
/// A short job may give the liars no task, so it is run until they have struck in this many.
const SHORT_JOBS: usize = 3;
const SHORT_JOBS_MAX: usize = 12;

const SHORT: Setup = Setup {
    name: "short",
    workers: 100,
    link: LinkRates { down_mbit: 100.0, up_mbit: 20.0 },
    link_spread: 0.0,
    notary_mbit: None,
    bases: BaseCount(8_000_000),
    ..PILOT
};

/// The lines are slow so that ten minutes are only 3 Gbases, and several attacks fit on one machine.
const LONG: Setup = Setup {
    name: "long",
    workers: 50,
    link: LinkRates { down_mbit: 5.0, up_mbit: 0.5 },
    bases: BaseCount(3_000_000_000),
    ..PILOT
};

#[derive(clap::Args)]
pub struct Options {
    /// Which sizes of job
    #[arg(long, value_delimiter = ',', default_value = "short,long")]
    jobs: Vec<JobSize>,
    /// Each is what 2% of the workers do in one run. `assay lab worker --help` lists the kinds
    #[arg(long, value_name = "LIAR,...", value_delimiter = ',', default_value = ATTACKS)]
    attacks: Vec<Liar>,
    /// How many attacks run at once, each on its own fleet
    #[arg(long, default_value = "1")]
    parallel: std::num::NonZero<usize>,
    /// The calm job's time in an earlier run, so that it need not run again. Give one size of job with it
    #[arg(long, value_name = "SECONDS")]
    calm: Option<f64>,
    /// Cancel a job when it has taken this many times the target
    #[arg(long, value_name = "TIMES", default_value_t = 2.0)]
    cancel_at: f64,
    #[command(flatten)]
    common: Common,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum JobSize {
    /// About a second: 8 Mbases, on 100 workers at 100/20 Mbit/s
    Short,
    /// About ten minutes: 3 Gbases, on 50 workers with uneven lines around 5/0.5 Mbit/s
    Long,
}

/// The runs of one size of job.
struct Trials<'a> {
    assay: &'a Assay,
    options: &'a Options,
    size: JobSize,
    setup: Setup,
    dataset: Dataset,
    seed: u64,
}

pub fn run(assay: &Assay, seed: u64, options: &Options) -> Result<Value> {
    let mut jobs = Map::new();
    for &size in &options.jobs {
        let setup = if size == JobSize::Short { SHORT } else { LONG }.resized(&options.common);
        let dataset = Dataset::get(assay, setup.bases, seed, options.common.cache.as_deref())?;
        jobs.insert(setup.name.into(), Trials { assay, options, size, setup, dataset, seed }.run()?);
    }
    let worst = jobs.values().filter_map(|job| job["worst_vs_target"].as_f64()).reduce(f64::max);
    Ok(json!({
        "profile": "attacks",
        "correct": jobs.values().all(|job| job["correct"] == true),
        "simulated": false,
        "worst_vs_target": worst,
        "jobs": jobs,
    }))
}

impl Trials<'_> {
    fn run(&self) -> Result<Value> {
        let mut calm = if self.options.calm.is_none() { self.jobs(None, None)? } else { Vec::new() };
        calm.sort_by(|one, other| one.timed.seconds.total_cmp(&other.timed.seconds));
        let calm_seconds = self.options.calm.unwrap_or_else(|| calm[calm.len() / 2].timed.seconds);
        let target = SLOWDOWN_MAX * calm_seconds + ALLOWANCE_SECONDS;
        eprintln!("{}, calm: {calm_seconds:.1} s, so the target is {target:.1} s", self.setup.name);

        let waiting = Mutex::new(self.options.attacks.iter());
        let next = || waiting.lock().unwrap().next();
        let take_turns =
            || std::iter::from_fn(next).map(|liar| self.attack(liar, target)).collect::<Vec<_>>();
        let attacks: Map<_, _> = thread::scope(|scope| {
            let threads: Vec<_> = (0..self.options.parallel.get()).map(|_| scope.spawn(take_turns)).collect();
            threads
                .into_iter()
                .flat_map(|it| it.join().expect("an attack does not panic"))
                .collect::<Result<_>>()
        })?;
        let worst = attacks.values().filter_map(|attack| attack["worst_seconds"].as_f64()).reduce(f64::max);
        let is_calm_right = calm.iter().all(|job| job.is_correct == Some(true));
        Ok(json!({
            "correct": is_calm_right && attacks.values().all(|attack| attack["correct"] == true),
            "calm_seconds": calm_seconds,
            "target_seconds": target,
            "worst_seconds": worst,
            "worst_vs_target": worst.map(|worst| worst / target),
            "attacks": attacks,
        }))
    }

    fn attack(&self, liar: &Liar, target: f64) -> Result<(String, Value)> {
        let jobs = self.jobs(Some(liar), Some(Duration::from_secs_f64(self.options.cancel_at * target)))?;
        let worst = jobs.iter().max_by(|one, other| one.timed.seconds.total_cmp(&other.timed.seconds));
        let worst = worst.expect("at least one job was run");
        let (seconds, is_cancelled) = (worst.timed.seconds, worst.is_correct.is_none());
        let struck = jobs.iter().filter(|job| job.lies > 0).count();
        eprintln!(
            "{}, {liar}: {}{seconds:.1} s at worst, against {target:.1}; the liars struck in {struck} of {} jobs",
            self.setup.name,
            if is_cancelled { "cancelled after " } else { "" },
            jobs.len(),
        );
        let figures = json!({
            "correct": jobs.iter().all(|job| job.is_correct != Some(false)),
            "worst_seconds": seconds,
            "cancelled": is_cancelled,
            "seconds": jobs.iter().map(|job| job.timed.seconds).collect::<Vec<_>>(),
            "jobs_struck": struck,
            "convicted": jobs.iter().map(|job| job.timed.status.convicted.len()).sum::<usize>(),
            "worst_progress": worst.timed.status.progress,
        });
        Ok((liar.to_string(), figures))
    }

    /// Runs jobs on one fresh fleet, until the liars have shown what they can do.
    fn jobs(&self, liar: Option<&Liar>, limit: Option<Duration>) -> Result<Vec<LegOutcome>> {
        let liars = (self.setup.workers * LIARS_PERCENT / 100).max(1);
        let flags = liar.map(|liar| format!("--liars {liar}={liars}")).unwrap_or_default();
        let leg = Leg {
            name: &format!("{}-{}", self.setup.name, liar.map_or("calm".into(), Liar::to_string)),
            is_quiet: self.size == JobSize::Short,
            assay: self.assay,
            spec: self.setup.spec(self.seed, &flags)?,
            dataset: &self.dataset,
            widths: &self.options.common.widths,
            small_job_after: None,
            limit,
            logs: self.options.common.logs.as_deref(),
        };
        let (mut cluster, mut jobs) = (Cluster::start(self.assay, &leg.spec)?, Vec::<LegOutcome>::new());
        loop {
            jobs.push(leg.run_on(&mut cluster)?);
            let telling = jobs.iter().filter(|job| liar.is_none() || job.lies > 0).count();
            let convicted: usize = jobs.iter().map(|job| job.timed.status.convicted.len()).sum();
            let is_settled = convicted >= liars || jobs.iter().any(|job| job.is_correct != Some(true));
            if self.size == JobSize::Long
                || is_settled
                || telling == SHORT_JOBS
                || jobs.len() == SHORT_JOBS_MAX
            {
                return Ok(jobs);
            }
        }
    }
}
