//! `homes`: the grid where volunteers live, behind NATs and on slow lines with delay and loss.
//!
//! The other profiles are limited only by the program's own rate limiter, and believe its own counters. Here workers
//! have their default settings, and the kernel shapes and counts their packets. See [`internet`].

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
use serde_json::{Map, Value, json};

use self::{
    grid::Grid,
    internet::{Nat, RouterOptions},
    leg::Leg,
};
use super::{
    dataset::Dataset,
    leg::Payload,
    volume::{ASSUMED_T_VS_FLOOR, Common, LegKind, Legs},
};
use crate::{Assay, Churn, ChurnRate, LinkRates, Spec, reads::BaseCount};

const WORKERS: usize = 150;
const BASES: BaseCount = BaseCount(5_000_000_000);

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
    let &Options { link, link_spread, symmetric, no_udp, routers, .. } = options;
    ensure!(symmetric.saturating_add(no_udp) <= 100, UsageError("the kinds of NAT come to over 100%".into()));
    forget_proxies()?;
    // First of all, so that no thread that makes a request can be outside.
    namespace::leave_the_machines_network()?;
    let fleet =
        Fleet { seed, link, link_spread, symmetric_percent: symmetric, no_udp_percent: no_udp, routers };
    let (workers, bases) = (options.common.workers.unwrap_or(WORKERS), options.common.bases.unwrap_or(BASES));
    let dataset = Dataset::get(assay, bases, seed, options.common.cache.as_deref())?;
    let estimate = Payload::estimate(bases.0);

    let (mut legs, mut t) = (Map::new(), options.legs.t);
    for kind in options.legs.or(LegKind::ALL) {
        let began = Instant::now();
        let spec: Spec = format!("--workers {workers} {}", options.legs.liar_flags(kind)).parse()?;
        let mut grid = Grid::start(assay, fleet, kind != LegKind::Unchecked, &spec.roles()?)?;
        let floor_seconds = estimate.floor_seconds(grid.uplinks(), f64::INFINITY);
        let (name, took) = (kind.name(), began.elapsed().as_secs());
        eprintln!("{name}: {workers} homes joined in {took} s. The floor is about {floor_seconds:.0} s");

        let period = Duration::from_secs_f64(t.unwrap_or(ASSUMED_T_VS_FLOOR * floor_seconds));
        let rate = ChurnRate { percent: options.legs.churn, period };
        let churn = (kind == LegKind::Hostile).then(|| Churn::begin(rate, workers));
        let figures = Leg { name, options, dataset: &dataset, workers, estimate, churn }.run(&mut grid)?;
        if kind == LegKind::Unchecked {
            t = figures["seconds"].as_f64();
        }
        legs.insert(name.into(), figures);
    }
    Ok(figures(legs, t, workers, bases))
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
fn figures(legs: Map<String, Value>, t: Option<f64>, workers: usize, bases: BaseCount) -> Value {
    let of = |kind: LegKind, figure: &str| legs.get(kind.name()).map(|leg| leg[figure].clone());
    let of_hardest = |figure| LegKind::ALL.iter().rev().find_map(|&kind| of(kind, figure));
    let any_is = |figure: &str, value: Value| legs.values().any(|leg| leg[figure] == value);
    let seconds = of(LegKind::Hostile, "seconds").and_then(|seconds| seconds.as_f64());
    let is_wrong = any_is("correct", false.into());
    json!({
        "profile": "homes",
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
        "seconds": seconds,
        "seconds_calm": of(LegKind::Calm, "seconds"),
        "seconds_unchecked": t,
        "workers": workers,
        "bases": bases.0,
        "legs": legs,
    })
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
