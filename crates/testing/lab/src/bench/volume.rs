//! `pilot` and `miniature`: jobs that keep their links full for minutes.
//!
//! Each leg is the same job on a fresh fleet with the same lines. Links bound them all, so legs and whole runs can
//! share a machine, as long as `cores_used` stays well under 1.

use std::{path::PathBuf, thread, time::Duration};

use anyhow::Result;
use assay_sim::EtaErrors;
use bytesize::ByteSize;
use serde_json::{Map, Value, json};

use super::{
    dataset::Dataset,
    leg::{Leg, LegOutcome, Payload},
    timed::Widths,
};
use crate::{Assay, ChurnRate, LinkRates, Spec, cluster::bytes_per_second, reads::BaseCount};

pub const LIARS: &str = "always=1,once@count=1,once@shuffle=1,once@graph=1";

/// A young grid, where uplinks are scarce.
pub const PILOT: Setup = Setup {
    name: "pilot",
    workers: 60,
    link: LinkRates { down_mbit: 10.0, up_mbit: 2.0 },
    link_spread: 0.5,
    notary_mbit: Some(200.0),
    bases: BaseCount(6_000_000_000),
    legs: LegKind::ALL,
};

/// The full-size job's proportions, where the notaries' link is scarce.
pub const MINIATURE: Setup = Setup {
    name: "miniature",
    workers: 125,
    link: LinkRates { down_mbit: 100.0, up_mbit: 20.0 },
    notary_mbit: Some(50.0),
    bases: BaseCount(4_000_000_000),
    ..PILOT
};

/// Where the unchecked leg's time is not known, churn is paced as if it were this many times the estimated floor.
pub const ASSUMED_T_VS_FLOOR: f64 = 1.25;

/// A fleet and the size of its job.
#[derive(Clone, Copy)]
pub struct Setup {
    pub name: &'static str,
    pub workers: usize,
    pub link: LinkRates,
    pub link_spread: f64,
    pub notary_mbit: Option<f64>,
    pub bases: BaseCount,
    pub legs: &'static [LegKind],
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    legs: Legs,
    /// Run the legs at once
    #[arg(long)]
    side_by_side: bool,
    /// Give each worker this many times an even share of the job's outputs as its disk
    #[arg(long, value_name = "TIMES")]
    disk_factor: Option<f64>,
    /// In every leg, make a tenth of the lines very slow; and in each `T`, halve a quarter of the lines, and put a
    /// tenth of the PCs to sleep for a minute
    #[arg(long)]
    failing_lines: bool,
    /// In each leg, time a job of 1 MB that is submitted in mid-shuffle
    #[arg(long)]
    small_job: bool,
    /// Cancel a job that has run for this long
    #[arg(long, value_name = "SECONDS")]
    limit: Option<u64>,
    /// Further flags of `lab up` for every leg, as in --with='--notaries 5'
    #[arg(long, value_name = "FLAGS", default_value = "", allow_hyphen_values = true)]
    with: String,
    #[command(flatten)]
    common: Common,
}

/// Which legs to run, and how hostile the last one is.
#[derive(clap::Args)]
pub struct Legs {
    /// Only these legs
    #[arg(long, value_delimiter = ',')]
    legs: Vec<LegKind>,
    /// The unchecked leg's time in an earlier run, which paces the churn. Without that leg before it, or this, the
    /// hostile leg assumes 1.25 times the floor
    #[arg(long, value_name = "SECONDS")]
    pub t: Option<f64>,
    /// In the hostile leg
    #[arg(long, default_value = LIARS)]
    liars: String,
    /// The percentage of the workers that the hostile leg replaces in each `T`
    #[arg(long, default_value_t = 20.0)]
    pub churn: f64,
}

/// The options of every benchmark that runs legs.
#[derive(clap::Args)]
pub struct Common {
    /// Another size of job
    #[arg(long)]
    pub bases: Option<BaseCount>,
    /// Another size of fleet
    #[arg(long)]
    pub workers: Option<usize>,
    /// Keep the reads and their root in this folder, and use them again
    #[arg(long, value_name = "DIR")]
    pub cache: Option<PathBuf>,
    /// Keep the nodes' logs in this folder
    #[arg(long, value_name = "DIR")]
    pub logs: Option<PathBuf>,
    #[command(flatten)]
    pub widths: Widths,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum LegKind {
    /// No checks, liars or churn. Its time is `T`
    Unchecked,
    /// Sealed, with no liars or churn
    Calm,
    /// Sealed, with liars and churn
    Hostile,
}

pub fn run(assay: &Assay, seed: u64, setup: Setup, options: &Options) -> Result<Value> {
    let setup = setup.resized(&options.common);
    let dataset = Dataset::get(assay, setup.bases, seed, options.common.cache.as_deref())?;
    let kinds = options.legs.or(setup.legs);
    let run_leg = |kind: LegKind, t: Option<f64>| {
        let floor_seconds = setup.estimated_floor_seconds();
        let t = t.or(options.legs.t).unwrap_or(ASSUMED_T_VS_FLOOR * floor_seconds);
        let leg = Leg {
            name: kind.name(),
            is_quiet: false,
            assay,
            spec: options.spec(setup, kind, seed, t)?,
            dataset: &dataset,
            widths: &options.common.widths,
            small_job_after: options.small_job.then(|| Duration::from_secs_f64(floor_seconds / 2.0)),
            limit: options.limit.map(Duration::from_secs),
            logs: options.common.logs.as_deref(),
        };
        anyhow::Ok((kind, leg.run()?))
    };

    let mut legs = Vec::new();
    if options.side_by_side {
        legs = thread::scope(|scope| {
            let threads: Vec<_> = kinds.map(|kind| scope.spawn(move || run_leg(kind, None))).collect();
            threads.into_iter().map(|leg| leg.join().expect("a leg does not panic")).collect::<Result<_>>()
        })?;
    } else {
        for kind in kinds {
            legs.push(run_leg(kind, find(&legs, LegKind::Unchecked).map(|leg| leg.timed.seconds))?);
        }
    }
    Ok(figures(setup, &legs, options.legs.t))
}

fn find(legs: &[(LegKind, LegOutcome)], wanted: LegKind) -> Option<&LegOutcome> {
    legs.iter().find_map(|(kind, outcome)| (*kind == wanted).then_some(outcome))
}

fn figures(setup: Setup, legs: &[(LegKind, LegOutcome)], t: Option<f64>) -> Value {
    let [unchecked, calm, hostile] =
        [LegKind::Unchecked, LegKind::Calm, LegKind::Hostile].map(|kind| find(legs, kind));
    let seconds = |leg: &LegOutcome| leg.timed.seconds;
    let t = unchecked.map(seconds).or(t);
    let small_jobs = legs.iter().filter_map(|(_, leg)| leg.small_job_seconds);
    let worst_eta = |error: fn(EtaErrors) -> f64| {
        legs.iter().map(|(_, leg)| error(leg.timed.eta_errors)).reduce(f64::max)
    };
    json!({
        "profile": setup.name,
        "correct": legs.iter().all(|(_, leg)| leg.is_correct == Some(true)),
        "simulated": false,
        "price_of_trust": hostile.zip(t).map(|(leg, t)| seconds(leg) / t),
        "time_vs_floor": hostile.map(LegOutcome::time_vs_floor),
        "calm_time_vs_floor": calm.map(LegOutcome::time_vs_floor),
        "time_vs_roofline": hostile.map(LegOutcome::time_vs_roofline),
        "calm_time_vs_roofline": calm.map(LegOutcome::time_vs_roofline),
        "t_vs_floor": unchecked.map(LegOutcome::time_vs_floor),
        "calm_regenerated_share": calm.map(LegOutcome::regenerated_share),
        "input_sent_times": hostile.map(LegOutcome::input_sent_times),
        "small_job_seconds": small_jobs.reduce(f64::max),
        "eta_error_of_total": worst_eta(|errors| errors.worst_of_total),
        "eta_error_of_remaining": worst_eta(|errors| errors.worst_of_remaining),
        "seconds": hostile.map(seconds),
        "seconds_calm": calm.map(seconds),
        "seconds_unchecked": t,
        "workers": setup.workers,
        "bases": setup.bases.0,
        "legs": legs.iter().map(|(kind, leg)| (kind.name().into(), leg.figures())).collect::<Map<_, _>>(),
    })
}

impl Options {
    fn spec(&self, setup: Setup, kind: LegKind, seed: u64, t: f64) -> Result<Spec> {
        let flags = match kind {
            LegKind::Unchecked => "--assurance none".into(),
            LegKind::Calm | LegKind::Hostile => self.legs.liar_flags(kind),
        };
        let failing =
            self.failing_lines.then(|| format!("--slow-lines 10 --halving 25/{t} --sleeping 10/{t}"));
        let mut spec = setup.spec(seed, &format!("{flags} {} {}", failing.unwrap_or_default(), self.with))?;
        if kind == LegKind::Hostile {
            spec.churn = Some(ChurnRate { percent: self.legs.churn, period: Duration::from_secs_f64(t) });
        }
        if let Some(factor) = self.disk_factor {
            let Payload { shuffle, tables, result, .. } = Payload::estimate(setup.bases.0);
            spec.disk = Some(ByteSize((factor * (shuffle + tables + result) / setup.workers as f64) as u64));
        }
        Ok(spec)
    }
}

impl Setup {
    pub fn resized(self, common: &Common) -> Self {
        Self {
            bases: common.bases.unwrap_or(self.bases),
            workers: common.workers.unwrap_or(self.workers),
            ..self
        }
    }

    /// This fleet, with further `flags` of `lab up`. Those win where they name a link, or more sites than one.
    pub fn spec(self, seed: u64, flags: &str) -> Result<Spec> {
        let spec: Spec = format!("--workers {} --seed {seed} {flags}", self.workers).parse()?;
        Ok(Spec {
            link: spec.link.or(Some(self.link)),
            link_spread: spec.link_spread.or(Some(self.link_spread)),
            notary_link: spec.notary_link.or(self.notary_mbit),
            sites: spec.sites.or(Some(1)),
            ..spec
        })
    }

    pub fn estimated_floor_seconds(self) -> f64 {
        let mean_up_mbit = self.link.up_mbit * (self.link_spread.powi(2) / 2.0).exp();
        let uplinks = bytes_per_second(mean_up_mbit) * self.workers as f64;
        Payload::estimate(self.bases.0)
            .floor_seconds(uplinks, self.notary_mbit.map_or(f64::INFINITY, bytes_per_second))
    }
}

impl Legs {
    /// The legs that were asked for, or else `usual`, in the order in which they run.
    pub fn or<'a>(&'a self, usual: &'a [LegKind]) -> impl Iterator<Item = LegKind> + Send {
        let asked = if self.legs.is_empty() { usual } else { &self.legs };
        LegKind::ALL.iter().copied().filter(|kind| asked.contains(kind))
    }

    /// The flags of `lab up` for this leg's liars.
    pub fn liar_flags(&self, kind: LegKind) -> String {
        let has_liars = kind == LegKind::Hostile && !self.liars.is_empty();
        if has_liars { format!("--liars {}", self.liars) } else { String::new() }
    }
}

impl LegKind {
    pub const ALL: &[Self] = &[Self::Unchecked, Self::Calm, Self::Hostile];

    pub fn name(self) -> &'static str {
        match self {
            Self::Unchecked => "unchecked",
            Self::Calm => "calm",
            Self::Hostile => "hostile",
        }
    }
}
