//! What a run is told: how much load, on which grid.

use std::time::Duration;

use rand::{SeedableRng, rngs::StdRng};

#[derive(clap::Args)]
pub(crate) struct LoadOptions {
    /// How long faults and new jobs keep coming. Waiting for jobs to end comes on top
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Decides the jobs and the faults, though not their timing
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Each runs one k-mer job at a time. Two more, with tokens of their own, run pipelines, and one makes studies
    #[arg(long, default_value_t = 8)]
    pub clients: usize,
    /// The size of the largest job
    #[arg(long, default_value_t = 4_000_000)]
    pub bases: u64,
    /// After the other faults, two notaries are down for this long, and then all disks are full [default: a quarter of --seconds]
    #[arg(long, value_name = "SECONDS")]
    outage: Option<u64>,
    /// Seconds without recovery that count as a stall
    #[arg(long, value_name = "SECONDS", default_value_t = 180)]
    recovery_timeout: u64,
}

/// Passed on to `lab up`.
#[derive(clap::Args)]
#[command(next_help_heading = "The grid, as for `lab up`")]
pub(crate) struct ClusterOptions {
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..))]
    coordinators: u8,
    /// Start with one host instead. Between periods of faults, grow, retire hosts and rotate secrets, each at least once
    #[arg(long, conflicts_with = "coordinators")]
    pub changes: bool,
    /// Between periods of faults, play full disks, wrong clocks, late commands, deletion, a restore and more, each at least once
    #[arg(long, conflicts_with = "changes")]
    pub scenarios: bool,
    /// Keep the notaries' disks unequal and well filled, and hold them against the ledger's room after each period
    #[arg(long)]
    pub full_stores: bool,
    /// Two PCs move no pieces until each period's jobs have ended, and some pipelines shuffle twice
    #[arg(long)]
    pub stalls: bool,
    /// Deal the notaries to this many sites
    #[arg(long, value_name = "N")]
    sites: Option<u8>,
    /// The share of the workers whose pieces all pass through a notary, within its caps
    #[arg(long, value_name = "PERCENT")]
    relayed: Option<u8>,
    #[arg(long, default_value_t = 16)]
    workers: usize,
    /// The first liars. Each that is thrown out is followed by one of a random kind
    #[arg(long, default_value = "always=1,once=1,corrupt=1,accuser=1")]
    liars: String,
    /// Slow links make small jobs last, so that faults find them in every stage
    #[arg(long, default_value = "40/10")]
    link: String,
    /// The link of all notaries together. With 3, --bases 16000000 and --clients 2, workers keep many copies of the input
    #[arg(long, value_name = "MBIT")]
    notary_link: Option<f64>,
    /// What each worker offers. With under a 50th of --bases, the largest jobs run in passes
    #[arg(long, value_name = "SIZE")]
    disk: Option<String>,
    #[arg(long, default_value = "sealed")]
    assurance: String,
    /// With a few in place of 26, a short outage shows whether its failures are counted against a job
    #[arg(long, value_name = "N", default_value_t = 26)]
    failures_max: u8,
}

/// The parts of a run that have a [stream](LoadOptions::stream) of their own.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    SlowUploads = 1,
    Datasets,
    Studies,
    LargeBuckets,
    SlowNotaries,
    DamagedParts,
}

impl LoadOptions {
    pub fn outage(&self) -> Duration {
        Duration::from_secs(self.outage.unwrap_or(self.seconds / 4))
    }

    /// Random numbers for one part of the run. A part that draws from a stream of its own changes no seed's other jobs and faults.
    pub fn stream(&self, part: Stream) -> StdRng {
        StdRng::seed_from_u64(self.seed.rotate_left(32) ^ part as u64)
    }

    pub fn recovery_timeout(&self) -> Duration {
        Duration::from_secs(self.recovery_timeout)
    }
}

impl ClusterOptions {
    pub fn options(&self, seed: u64) -> String {
        let Self { coordinators, changes, workers, liars, link, assurance, failures_max, .. } = self;
        let trusted = if *changes { "1 --notaries 1".to_owned() } else { coordinators.to_string() };
        let nodes = format!("--coordinators {trusted} --workers {workers} --liars {liars}");
        let disk = self.disk.as_ref().map_or_else(String::new, |size| format!(" --disk {size}"));
        let sites = self.sites.map_or_else(String::new, |sites| format!(" --sites {sites}"));
        let relayed = self.relayed.map_or_else(String::new, |relayed| format!(" --relayed {relayed}"));
        let scarce = self.notary_link.map_or_else(String::new, |mbit| format!(" --notary-link {mbit}"));
        format!(
            "{nodes}{disk}{sites}{relayed}{scarce} --link {link} --assurance {assurance} --failures-max {failures_max} --seed {seed}"
        )
    }
}
