//! `homes`: the grid where volunteers live, behind NATs and on slow lines with delay and loss.
//!
//! The other profiles are limited only by the program's own rate limiter, and believe its own counters. Here workers
//! have their default settings, and the kernel shapes and counts their packets. See [`internet`].

pub mod commons;
mod delay;
mod grid;
mod internet;
mod leg;
mod namespace;
mod owners;
mod starvation;
mod timeline;

use std::{
    env,
    ffi::OsString,
    os::unix::process::CommandExt,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use assay_client::cli::UsageError;
use assay_protocol::Reach;
use assay_sim::lines;
use assay_tidewater::lab::Shape;
use serde_json::{Map, Value, json};

use self::{
    grid::Grid,
    internet::{Nat, RouterOptions, Site},
    leg::Leg,
};
use super::{
    dataset::Dataset,
    leg::Payload,
    volume::{ASSUMED_T_VS_FLOOR, Common, LegKind, Legs},
};
use crate::{
    Assay, Churn, ChurnRate, LinkRates, Spec,
    cluster::bytes_per_second,
    reads::{BaseCount, Recipe},
};

const HOMES: Setup = Setup {
    name: "homes",
    shape: Shape::Natural,
    payload_per_base: Payload::NATURAL,
    bases: BaseCount(5_000_000_000),
    workers: 150,
    site: None,
    churn_period: None,
    client_cores: None,
    submit_flags: &[],
    is_upload_only: false,
};

/// What tells the profiles on this network apart.
#[derive(Clone, Copy)]
struct Setup<'a> {
    name: &'static str,
    shape: Shape,
    payload_per_base: Payload,
    bases: BaseCount,
    workers: usize,
    /// With none, there are three servers, and no limit on their link.
    site: Option<Site>,
    /// By default it is the unchecked leg's time.
    churn_period: Option<Duration>,
    client_cores: Option<usize>,
    submit_flags: &'a [String],
    is_upload_only: bool,
}

#[derive(clap::Args)]
pub struct Options {
    /// The median line, in Mbit/s
    #[arg(long, value_name = "DOWN/UP", default_value = "10/2")]
    link: LinkRates,
    /// The standard deviation of the logarithm of the lines' rates
    #[arg(long, value_name = "SIGMA", default_value_t = 0.5)]
    link_spread: f64,
    /// The share of the homes whose NAT gives a socket another port for each peer
    #[arg(long, value_name = "PERCENT", default_value_t = 10)]
    symmetric: u8,
    /// The share of the homes that block UDP. The rest have a port-restricted NAT
    #[arg(long, value_name = "PERCENT", default_value_t = 3)]
    no_udp: u8,
    /// Stop a leg that has taken this many times its floor. Its figures are then over an estimate of the payload
    #[arg(long, value_name = "TIMES")]
    stop_at: Option<f64>,
    #[command(flatten)]
    routers: RouterOptions,
    #[command(flatten)]
    legs: Legs,
    #[command(flatten)]
    starvation: starvation::TrialOptions,
    #[command(flatten)]
    common: Common,
}

/// Each home's line and NAT, which depend only on the seed and the home's number, as in the simulator.
#[derive(Clone, Copy)]
struct Fleet {
    seed: u64,
    link: LinkRates,
    link_spread: f64,
    symmetric_percent: u8,
    no_udp_percent: u8,
    routers: RouterOptions,
}

pub fn run(assay: &Assay, seed: u64, options: &Options) -> Result<Value> {
    run_legs(assay, seed, HOMES, options)
}

fn run_legs(assay: &Assay, seed: u64, setup: Setup, options: &Options) -> Result<Value> {
    let &Options { link, link_spread, symmetric, no_udp, routers, .. } = options;
    ensure!(symmetric.saturating_add(no_udp) <= 100, UsageError("the kinds of NAT come to over 100%".into()));
    forget_proxies()?;
    // First of all, so that no thread that makes a request can be outside.
    namespace::leave_the_machines_network()?;
    let fleet =
        Fleet { seed, link, link_spread, symmetric_percent: symmetric, no_udp_percent: no_udp, routers };
    let (workers, bases) =
        (options.common.workers.unwrap_or(setup.workers), options.common.bases.unwrap_or(setup.bases));
    let setup = Setup { workers, bases, ..setup };
    let dataset =
        Dataset::of(assay, Recipe { bases, seed, shape: setup.shape }, options.common.cache.as_deref())?;

    let (mut legs, mut t) = (Map::new(), options.legs.t);
    for kind in options.legs.or(if setup.is_upload_only { &[LegKind::Calm] } else { LegKind::ALL }) {
        let began = Instant::now();
        let spec: Spec = format!("--workers {workers} {}", options.legs.liar_flags(kind)).parse()?;
        let mut grid = Grid::start(assay, fleet, setup.site, kind != LegKind::Unchecked, &spec.roles()?)?;
        let floor_seconds = setup.estimated_floor_seconds(grid.uplinks());
        let (name, took) = (kind.name(), began.elapsed().as_secs());
        eprintln!("{name}: {workers} homes joined in {took} s. The floor is about {floor_seconds:.0} s");

        let period = setup
            .churn_period
            .unwrap_or_else(|| Duration::from_secs_f64(t.unwrap_or(ASSUMED_T_VS_FLOOR * floor_seconds)));
        let rate = ChurnRate { percent: options.legs.churn, period };
        let churn = (kind == LegKind::Hostile).then(|| Churn::begin(rate, workers));
        let figures = Leg { name, options, dataset: &dataset, setup, churn }.run(&mut grid)?;
        if kind == LegKind::Unchecked {
            t = figures["seconds"].as_f64();
        }
        legs.insert(name.into(), figures);
    }
    Ok(figures(legs, t, setup))
}

/// No proxy can be reached from the small internet, so with one in the environment this program starts again without it.
fn forget_proxies() -> Result<()> {
    let is_proxy = |name: &OsString| name.to_string_lossy().to_lowercase().ends_with("_proxy");
    if !env::vars_os().any(|(name, _)| is_proxy(&name)) {
        return Ok(());
    }
    let mut again = Command::new(env::current_exe()?);
    again.args(env::args_os().skip(1)).env_clear().envs(env::vars_os().filter(|(name, _)| !is_proxy(name)));
    Err(again.exec().into())
}

/// The figures of the lines are those of the hardest leg that was run.
fn figures(legs: Map<String, Value>, t: Option<f64>, setup: Setup) -> Value {
    let of = |kind: LegKind, figure: &str| legs.get(kind.name()).map(|leg| leg[figure].clone());
    let of_hardest = |figure| LegKind::ALL.iter().rev().find_map(|&kind| of(kind, figure));
    let any_is = |figure: &str, value: Value| legs.values().any(|leg| leg[figure] == value);
    let seconds = of(LegKind::Hostile, "seconds").and_then(|seconds| seconds.as_f64());
    let is_wrong = any_is("correct", false.into());
    let worst_eta =
        |error: &str| legs.values().filter_map(|leg| leg["eta_errors"][error].as_f64()).reduce(f64::max);
    json!({
        "profile": setup.name,
        "correct": (is_wrong || !any_is("correct", Value::Null)).then_some(!is_wrong),
        "simulated": false,
        "machine_was_the_limit": any_is("machine_was_the_limit", true.into()),
        "price_of_trust": seconds.zip(t).map(|(seconds, t)| seconds / t),
        "time_vs_floor": of(LegKind::Hostile, "time_vs_floor"),
        "calm_time_vs_floor": of(LegKind::Calm, "time_vs_floor"),
        "time_vs_roofline": of(LegKind::Hostile, "time_vs_roofline"),
        "calm_time_vs_roofline": of(LegKind::Calm, "time_vs_roofline"),
        "t_vs_floor": of(LegKind::Unchecked, "time_vs_floor"),
        "calm_regenerated_share": of(LegKind::Calm, "regenerated_share"),
        "input_sent_times": of_hardest("input_sent_times"),
        "wire_over_payload": of_hardest("wire_over_payload"),
        "lost_at_lines": of_hardest("lost_at_lines"),
        "added_delay_ms": of_hardest("added_delay_ms"),
        "operator_sent_times": of_hardest("operator_sent_times"),
        "trusted_share": of_hardest("trusted_share"),
        "bytes_per_base": of_hardest("bytes_per_base"),
        "upload_seconds": of_hardest("upload_seconds"),
        "upload_share_of_link": of_hardest("upload_share_of_link"),
        "notary_run_share": of_hardest("notary_run_share"),
        "eta_error_of_total": worst_eta("worst_of_total"),
        "eta_error_of_remaining": worst_eta("worst_of_remaining"),
        "seconds": seconds,
        "seconds_calm": of(LegKind::Calm, "seconds"),
        "seconds_unchecked": t,
        "workers": setup.workers,
        "bases": setup.bases.0,
        "legs": legs,
    })
}

impl Setup<'_> {
    fn estimate(self) -> Payload {
        self.payload_per_base.times(self.bases.0)
    }

    fn estimated_floor_seconds(self, uplinks: f64) -> f64 {
        if self.is_upload_only {
            return self.estimate().input / self.notary_link();
        }
        self.estimate().floor_seconds(uplinks, self.notary_link())
    }

    /// In bytes a second.
    fn notary_link(self) -> f64 {
        self.site.map_or(f64::INFINITY, |site| bytes_per_second(site.mbit))
    }
}

impl Fleet {
    fn line(self, home: usize) -> LinkRates {
        self.link.scaled(lines::factor(self.seed, home as u64, self.link_spread, 0))
    }

    fn nat(self, home: usize) -> Nat {
        match lines::reach(self.seed, home as u64, self.symmetric_percent.into(), self.no_udp_percent.into())
        {
            Reach::None => Nat::NoUdp,
            Reach::Hard => Nat::Symmetric,
            Reach::Punchable | Reach::Open => Nat::PortRestricted,
        }
    }
}
