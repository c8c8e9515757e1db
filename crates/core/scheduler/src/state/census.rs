//! The figures of the whole fleet, kept true as each runner changes, so that nobody has to visit them all.

use assay_protocol::Reach;

use super::{RunnerState, SlotPool, quantiles::Quantiles};
use crate::params::TYPICAL_UPLINK_MIN;

/// The workers, counted and summed.
#[derive(Default, PartialEq)]
pub(crate) struct Census {
    /// Those that take work, how many of them are on probation, and how many have each [`Reach`].
    pub working: u32,
    pub on_probation: u32,
    pub by_reach: [u32; Reach::ALL.len()],
    /// Their cores, as far as those are believed.
    pub cores: u64,
    /// Those that are paused, leaving, or between coordinators.
    pub resting: u32,
    /// The rest is of the workers that may be given work now. So many have no record of their uplinks.
    pub unmeasured: u32,
    pub serving_cores: u64,
    /// The uplinks of those in good standing that have one, and of those that readers have seen.
    pub measured_rates: Quantiles,
    pub seen_rates: Quantiles,
    /// What notaries have timed the first of those at.
    pub timed_rates: Quantiles,
    /// How many of those deliver far less than their lines were timed at.
    pub underused: u32,
    /// A whole number, so that taking a worker out undoes putting it in.
    total_rate: u128,
    /// The same as far as shares of a job can use it, for all and for those that have a record.
    usable_rate: u128,
    measured_rate: u128,
    disks: Quantiles,
    disk_bytes: u128,
}

/// The disks of the workers that take work, by their own word.
#[derive(Clone, Copy, Default)]
pub(crate) struct FleetDisks {
    pub workers: u64,
    pub total_bytes: u64,
    pub largest_bytes: u64,
    pub median_bytes: u64,
}

/// All that the census counts of one worker.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct CensusEntry {
    takes_work: bool,
    serves: bool,
    is_on_probation: bool,
    reach: Reach,
    cores: u32,
    disk_bytes: u64,
    rate: f64,
    share_rate: f64,
    timed_rate: Option<f64>,
    is_measured: bool,
    is_seen_by_readers: bool,
    is_underused: bool,
}

impl CensusEntry {
    /// `None` for a notary.
    pub fn of(runner: &RunnerState) -> Option<Self> {
        (!runner.is_notary()).then(|| Self {
            takes_work: runner.takes_work(),
            serves: runner.serves(SlotPool::Narrow),
            is_on_probation: runner.is_on_probation,
            reach: runner.peer.reach,
            cores: runner.credible_cores(),
            disk_bytes: runner.disk_bytes,
            rate: runner.uplink.rate(),
            share_rate: runner.uplink.share_rate(),
            timed_rate: runner.uplink.timed_rate(),
            is_measured: runner.uplink.record().is_some(),
            is_seen_by_readers: runner.uplink.is_seen_by_readers(),
            is_underused: runner.uplink.is_underused(),
        })
    }
}

impl Census {
    /// How many workers may be given work now.
    pub fn serving(&self) -> usize {
        self.disks.len()
    }

    /// What their uplinks carry together, in bytes a second.
    pub fn total_rate(&self) -> f64 {
        self.total_rate as f64
    }

    /// What their shares of a job can use of that.
    pub fn usable_rate(&self) -> f64 {
        self.usable_rate as f64
    }

    /// The same, if the lines that have not been measured are like those that have.
    pub fn measured_rate(&self) -> f64 {
        match self.serving() - self.unmeasured as usize {
            0 => self.usable_rate(),
            measured => self.measured_rate as f64 * self.serving() as f64 / measured as f64,
        }
    }

    pub fn disks(&self) -> FleetDisks {
        FleetDisks {
            workers: self.serving() as u64,
            total_bytes: self.disk_bytes.try_into().unwrap_or(u64::MAX),
            largest_bytes: self.disks.greatest().unwrap_or(0.0) as u64,
            median_bytes: self.disks.median().unwrap_or(0.0) as u64,
        }
    }

    pub(super) fn replace(&mut self, before: Option<CensusEntry>, after: Option<CensusEntry>) {
        if before != after {
            before.into_iter().for_each(|entry| self.count(entry, -1));
            after.into_iter().for_each(|entry| self.count(entry, 1));
        }
    }

    fn count(&mut self, worker: CensusEntry, sign: i32) {
        let add = |figure: &mut u32, is: bool| *figure = figure.strict_add_signed(sign * i32::from(is));
        let sum = |figure: &mut u128, value: u64| {
            *figure = figure.strict_add_signed(i128::from(sign) * i128::from(value))
        };
        if !worker.takes_work {
            return add(&mut self.resting, true);
        }
        add(&mut self.working, true);
        add(&mut self.on_probation, worker.is_on_probation);
        add(&mut self.by_reach[worker.reach as usize], true);
        self.cores = self.cores.strict_add_signed(i64::from(sign) * i64::from(worker.cores));
        if !worker.serves {
            return;
        }
        self.serving_cores = self.serving_cores.strict_add_signed(i64::from(sign) * i64::from(worker.cores));
        add(&mut self.unmeasured, !worker.is_measured);
        sum(&mut self.total_rate, worker.rate.max(TYPICAL_UPLINK_MIN) as u64);
        let share_rate = worker.share_rate.max(TYPICAL_UPLINK_MIN) as u64;
        sum(&mut self.usable_rate, share_rate);
        sum(&mut self.measured_rate, if worker.is_measured { share_rate } else { 0 });
        sum(&mut self.disk_bytes, worker.disk_bytes);
        self.disks.count(worker.disk_bytes as f64, sign);
        if worker.is_measured && !worker.is_on_probation {
            self.measured_rates.count(worker.rate, sign);
            worker.timed_rate.into_iter().for_each(|rate| self.timed_rates.count(rate, sign));
            add(&mut self.underused, worker.is_underused);
        }
        if worker.is_seen_by_readers && !worker.is_on_probation {
            self.seen_rates.count(worker.rate, sign);
        }
    }
}
