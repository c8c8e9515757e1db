//! Churn: volunteers who leave without warning, and new ones who replace them.

use std::{
    str::FromStr,
    time::{Duration, Instant},
};

use anyhow::Result;
use assay_commitment::Hash;

use super::Cluster;
use crate::reads::WorkShare;

/// `PERCENT/SECONDS`: this share of the workers is replaced in this time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ChurnRate {
    /// Of the fleet's size at the start. It may be over 100.
    pub percent: f64,
    /// The time in which that many leave.
    pub period: Duration,
}

impl FromStr for ChurnRate {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (percent, seconds) = super::spec::positive_pair(text).ok_or(USAGE)?;
        Ok(Self { percent, period: Duration::try_from_secs_f64(seconds).map_err(|_| USAGE)? })
    }
}

const USAGE: &str = "expected PERCENT/SECONDS, such as 20/60";

/// Churn in progress. Departures are evenly spaced, so that two runs of one length lose as many workers.
pub struct Churn {
    rate: ChurnRate,
    workers: usize,
    began: Instant,
    replaced: usize,
    host: WorkShare,
}

impl Churn {
    /// Starts the clock now, for a fleet of `workers`.
    pub fn begin(rate: ChurnRate, workers: usize) -> Self {
        Self { rate, workers, began: Instant::now(), replaced: 0, host: WorkShare::WHOLE }
    }

    /// For one host of several. All keep the same schedule, and a hash says whose worker each departure is.
    pub(crate) fn on(self, host: WorkShare) -> Self {
        Self { host, ..self }
    }

    /// How many more workers should have left by now. They are counted as replaced.
    pub fn take_due(&mut self) -> usize {
        let periods = self.began.elapsed().div_duration_f64(self.rate.period);
        let total = (periods * self.rate.percent / 100.0 * self.workers as f64).round() as usize;
        let is_ours = |departure: &usize| {
            let [low, high, ..] =
                Hash::of_value("assay lab departure", &(departure, self.rate.percent.to_bits())).0;
            u64::from(u16::from_le_bytes([low, high])) % self.host.of == self.host.index
        };
        let due = (self.replaced..total).filter(is_ours).count();
        self.replaced = total;
        due
    }

    /// How many departures have been due so far, on all hosts together.
    pub fn replaced(&self) -> usize {
        self.replaced
    }

    /// Replaces the workers whose time has come. Call it often.
    pub fn tick(&mut self, cluster: &mut Cluster) -> Result<()> {
        match self.take_due() {
            0 => Ok(()),
            due => cluster.replace_workers(due),
        }
    }
}
