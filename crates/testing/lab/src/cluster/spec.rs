//! What a cluster is made of. Tests write it as `lab up` takes it: `"--workers 4 --liars once=1".parse()`.

use std::str::FromStr;

use anyhow::{Result, ensure};
use assay_client::cli::UsageError;
use assay_coordinator::Assurance;
use assay_sim::lines;
use bytesize::ByteSize;
use clap::Parser;
use serde::{Deserialize, Serialize};

use super::ChurnRate;
use crate::{Liar, LiarGroup};

/// The nodes of a cluster, their links and their faults. These are the flags of `assay lab up`.
#[derive(Clone, Debug, Parser)]
#[command(no_binary_name = true, about = None, long_about = None)]
pub struct Spec {
    /// They keep the ledger, and a majority of them must be up
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=7))]
    pub coordinators: u8,
    /// They keep the input and the results, and check the workers
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=20))]
    pub notaries: u8,
    /// Each has an account of its own
    #[arg(long, default_value_t = 16)]
    pub workers: usize,
    /// How many tasks each worker runs at once
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub cores: u32,
    /// Workers offer to take the longest and largest tasks, of an hour and 4 GiB
    #[arg(long)]
    pub heavy_tasks: bool,
    /// Decides the lies, and who leaves. Keys and audit draws are always fresh
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Some of the workers lie, and all of those collude. `assay lab worker --help` lists the kinds
    #[arg(long, value_name = "KIND[@STAGE]=N,...", value_delimiter = ',')]
    pub liars: Vec<LiarGroup>,
    /// Kill this share of the workers in this time, disks and all, and start new ones. Liars stay
    #[arg(long, value_name = "PERCENT/SECONDS")]
    pub churn: Option<ChurnRate>,
    /// Each worker's link, in Mbit/s
    #[arg(long, value_name = "DOWN/UP")]
    pub link: Option<LinkRates>,
    /// Make the lines log-normal around --link, with this standard deviation of their logarithm
    #[arg(long, value_name = "SIGMA", value_parser = sigma)]
    pub link_spread: Option<f64>,
    /// Give this share of the workers a line of between a twentieth and a fifth of --link
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=100))]
    pub slow_lines: u8,
    /// Halve the lines of this share of the workers in this time
    #[arg(long, value_name = "PERCENT/SECONDS")]
    pub halving: Option<ChurnRate>,
    /// Put this share of the workers to sleep in this time, with SIGSTOP
    #[arg(long, value_name = "PERCENT/SECONDS")]
    pub sleeping: Option<ChurnRate>,
    /// How long a worker sleeps, give or take a half
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub nap: u32,
    /// Each worker's limit on disk, as in 500MB
    #[arg(long, value_name = "SIZE")]
    pub disk: Option<ByteSize>,
    /// The link of all notaries together, in Mbit/s each way
    #[arg(long, value_name = "MBIT", value_parser = |text: &str| positive(text).ok_or("expected Mbit/s"))]
    pub notary_link: Option<f64>,
    /// Deal the notaries to this many sites. Copies within a site use none of that link [default: one for each]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    pub sites: Option<u8>,
    /// How many cores each notary uses [default: all]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub notary_cores: Option<u32>,
    /// An S3 server that asks for no keys. Jobs may import from its bucket `lab`, as `s3://lab/` or as `URL/lab/`
    #[arg(long, value_name = "URL")]
    pub bucket: Option<String>,
    /// Audit every task at this rate, from 0 to 1
    #[arg(long, value_name = "R", value_parser = fraction)]
    pub audit_rate: Option<f64>,
    /// sealed, audited:D, sampled or none. Only the first keeps every lie out of a result
    #[arg(long, default_value = "sealed")]
    pub assurance: Assurance,
    /// Fail a job after this many failures of one task that waiting cannot mend, instead of 26
    #[arg(long, value_name = "N")]
    pub failures_max: Option<u8>,
    /// Have the scheduler panic at each job that has this many mappers
    #[arg(long, hide = true)]
    pub fatal_mappers: Option<u32>,
    /// Each coordinator is full with this many sessions
    #[arg(long, value_name = "N")]
    pub sessions_max: Option<u32>,
    /// Workers open no UDP socket, so a notary forwards all that they send each other
    #[arg(long)]
    pub relay_only: bool,
    /// Only about this share of the workers do so
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=100))]
    pub relayed: u8,
    /// Honest workers carry the lab's hooks too, so that their audits and answers can be held.
    #[arg(skip)]
    pub has_hooks: bool,
    /// Coordinators, notaries and workers do not compete for cores.
    #[arg(skip)]
    pub cores_apart: bool,
}

impl Spec {
    /// For each worker, how it lies.
    pub fn roles(&self) -> Result<Vec<Option<Liar>>> {
        let liars = self.liars.iter().fold(0, |sum: usize, alike| sum.saturating_add(alike.count));
        ensure!(
            liars <= self.workers,
            UsageError(format!("{liars} liars do not fit among {} workers", self.workers))
        );
        let shapes_lines = self.link_spread.is_some() || self.slow_lines > 0 || self.halving.is_some();
        ensure!(
            self.link.is_some() || !shapes_lines,
            UsageError("--link-spread, --slow-lines and --halving need --link".into())
        );
        let mut roles = vec![None; self.workers - liars];
        roles.extend(self.liars.iter().flat_map(|alike| vec![Some(alike.liar.clone()); alike.count]));
        Ok(roles)
    }

    /// How often a stored byte comes in over the notaries' links.
    pub fn times_taken_in(&self) -> f64 {
        assay_sim::roofline::times_taken_in(self.notaries.into(), self.sites.unwrap_or(self.notaries).into())
    }

    /// Whether the worker with this number uses no UDP.
    pub fn is_relayed(&self, worker: u64) -> bool {
        self.relay_only || 100.0 * lines::draw(self.seed, "relayed", worker) <= f64::from(self.relayed)
    }

    /// The line of the worker with this number. It depends on the seed alone, so every run of a seed has the same.
    pub fn line(&self, worker: u64) -> Option<LinkRates> {
        let spread = self.link_spread.unwrap_or(0.0);
        Some(self.link?.scaled(lines::factor(self.seed, worker, spread, self.slow_lines.into())))
    }
}

impl FromStr for Spec {
    type Err = clap::Error;

    fn from_str(flags: &str) -> Result<Self, clap::Error> {
        Self::try_parse_from(flags.split_whitespace())
    }
}

/// The rates of a worker's internet connection, its *line*.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkRates {
    /// Towards the worker, in Mbit/s.
    pub down_mbit: f64,
    /// From the worker, in Mbit/s.
    pub up_mbit: f64,
}

impl LinkRates {
    /// The slowest line that a worker accepts.
    const SLOWEST: Self = Self { down_mbit: 1.0, up_mbit: 0.1 };

    pub(super) fn halved(self) -> Self {
        Self { down_mbit: self.down_mbit / 2.0, up_mbit: self.up_mbit / 2.0 }
    }

    /// Faster or slower by one factor both ways, to the nearest kbit/s.
    pub fn scaled(self, factor: f64) -> Self {
        let scale = |mbit: f64, least: f64| ((mbit * factor * 1e3).round() / 1e3).max(least.min(mbit));
        Self {
            down_mbit: scale(self.down_mbit, Self::SLOWEST.down_mbit),
            up_mbit: scale(self.up_mbit, Self::SLOWEST.up_mbit),
        }
    }
}

impl FromStr for LinkRates {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (down_mbit, up_mbit) = positive_pair(text).ok_or("expected DOWN/UP in Mbit/s, such as 10/2")?;
        Ok(Self { down_mbit, up_mbit })
    }
}

/// Converts from Mbit/s.
pub fn bytes_per_second(mbit: f64) -> f64 {
    mbit * 1e6 / 8.0
}

pub(super) fn positive_pair(text: &str) -> Option<(f64, f64)> {
    let (first, second) = text.split_once('/')?;
    positive(first).zip(positive(second))
}

fn positive(text: &str) -> Option<f64> {
    text.parse().ok().filter(|&number: &f64| number > 0.0 && number.is_finite())
}

fn fraction(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|rate| (0.0..=1.0).contains(rate)).ok_or("expected a number from 0 to 1")
}

fn sigma(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|sigma| (0.0..=3.0).contains(sigma)).ok_or("expected a number from 0 to 3")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_log_normal_around_the_link() {
        let spec: Spec = "--link 100/20 --link-spread 0.5".parse().unwrap();
        let mut ups: Vec<_> = (0..10_000).map(|worker| spec.line(worker).unwrap().up_mbit).collect();
        ups.sort_by(f64::total_cmp);
        // The median, and one standard deviation either side of it.
        for (rank, sigmas) in [(1_587, -1.0), (5_000, 0.0), (8_413, 1.0)] {
            assert!(((ups[rank] / 20.0).ln() - 0.5 * sigmas).abs() < 0.03, "{} at {rank}", ups[rank]);
        }
        assert_eq!("--link 100/20".parse::<Spec>().unwrap().line(7), "100/20".parse().ok());
    }

    #[test]
    fn a_tenth_of_the_lines_can_be_very_slow() {
        let spec: Spec = "--link 100/20 --slow-lines 10".parse().unwrap();
        assert_eq!((0..60).filter(|&worker| spec.line(worker).unwrap().up_mbit <= 4.0).count(), 6);
    }
}
