//! What is known of each worker's uplink, and of all of them together.

use std::time::Duration;

use assay_ledger::UnixTime;

use crate::{
    meter::RateMeter,
    params::{FAR_SLOWER_BY, INFLOW_OVER_LINK, MEASUREMENT_LIFETIME, TIMING_LIFETIME, UPLINK_ASSUMED},
};

/// A worker's uplink, as a notary has timed it and as its readers have seen it. It is kept with its runner, whose rank
/// depends on it.
#[derive(Clone, Copy, Default)]
pub(crate) struct UplinkEstimate {
    /// What it is expected to carry, in bytes a second: its own record, or else the fleet's typical rate.
    pub(super) rate: f64,
    /// How far that is below the rate of the fastest third of the fleet, in steps of the square root of two.
    pub(super) slowness: u8,
    /// Its long-run rate, and when that was last measured.
    pub(super) record: Option<(f64, Duration)>,
    /// Whether any of that record comes from readers' reports.
    pub(super) is_seen_by_readers: bool,
    /// What a notary found when it last timed it, if anything, and when that was.
    pub(super) timed: Option<(Option<f64>, UnixTime)>,
    /// Its share of a stage is reckoned at no more than this rate.
    pub(super) rate_max: f64,
    pub(super) meter: RateMeter,
    /// What it sent for all jobs in the latest window, if it had a backlog all through that, and still has one.
    pub(super) backlogged_rate: Option<f64>,
    /// The bytes that running attempts say they wait for.
    pub(super) claimed_bytes: f64,
    /// All that it has yet to send of what it holds, to readers that have not started too.
    pub(super) unsent_bytes: f64,
}

impl UplinkEstimate {
    /// For a worker that has just come. It may be another PC than its account's last, so it inherits a slow record but
    /// not a fast one.
    pub fn inherited(record: Option<(f64, Duration)>, fleet: FleetUplinks) -> Self {
        let record = record.filter(|&(rate, _)| rate < fleet.typical_rate);
        let rate = record.map_or(fleet.typical_rate, |(rate, _)| rate.max(1.0));
        Self { rate, record, rate_max: fleet.fast_rate, ..Self::default() }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// The rate by which its share of a stage is reckoned.
    pub fn share_rate(&self) -> f64 {
        self.rate.min(self.rate_max)
    }

    pub fn slowness(&self) -> u8 {
        self.slowness
    }

    pub fn record(&self) -> Option<(f64, Duration)> {
        self.record
    }

    pub fn is_seen_by_readers(&self) -> bool {
        self.is_seen_by_readers
    }

    /// Whether its readers get far less than a notary did.
    pub fn is_underused(&self) -> bool {
        self.timed_rate().is_some_and(|timed| self.rate * FAR_SLOWER_BY < timed)
    }

    /// Whether it has nothing to send, and no measurement is under way.
    pub fn is_at_rest(&self) -> bool {
        self.meter.is_idle() && self.unsent_bytes == 0.0
    }

    pub fn unsent_bytes(&self) -> f64 {
        self.unsent_bytes
    }

    /// Corrects what it has yet to send, until the next tick measures that afresh.
    pub fn add_unsent(&mut self, bytes: f64) {
        self.unsent_bytes = (self.unsent_bytes + bytes).max(0.0);
    }

    /// Its rate, claimed bytes and unsent bytes, for a test to set.
    #[cfg(test)]
    pub fn figures_mut(&mut self) -> (&mut f64, &mut f64, &mut f64) {
        (&mut self.rate, &mut self.claimed_bytes, &mut self.unsent_bytes)
    }

    pub(super) fn is_due_for_timing(&self, date: UnixTime, typical_rate: f64) -> bool {
        let is_slow = self.timed_rate().is_some_and(|rate| rate * FAR_SLOWER_BY < typical_rate);
        let lifetime = if is_slow { MEASUREMENT_LIFETIME } else { TIMING_LIFETIME };
        self.timed.is_none_or(|(_, at)| date.abs_diff(at) >= lifetime.as_secs())
    }

    pub fn timed_rate(&self) -> Option<f64> {
        self.timed?.0
    }

    /// A worker can be fast for a notary and slow for its readers, so a timing does not lift a record that is recent.
    pub fn with_timing(self, bytes_per_second: Option<u64>, at: UnixTime, now: Duration) -> Self {
        let timed = bytes_per_second.map(|rate| rate.max(1) as f64);
        let Some(rate) = timed else { return Self { timed: Some((None, at)), ..self } };
        let slower =
            self.record.filter(|&(record, measured)| record < rate && now < measured + MEASUREMENT_LIFETIME);
        let record = slower.unwrap_or((rate, now));
        Self { timed: Some((timed, at)), record: Some(record), rate: record.0.max(1.0), ..self }
    }

    /// How long it should take over what it is asked for, in seconds.
    pub fn backlog_s(&self) -> f64 {
        self.claimed_bytes / self.rate
    }
}

/// The workers' uplinks as a whole, as of the last tick. Rates are in bytes a second.
#[derive(Clone, Copy)]
pub(crate) struct FleetUplinks {
    /// The median.
    pub typical_rate: f64,
    /// What the median line can carry. Readers' measurements lower it only while the lines are the limit.
    pub line_rate: f64,
    /// What all lines carry by their timings. Zero if none has been timed.
    pub timed_total_rate: f64,
    /// What readers can expect of a new holder. It is no more than the median.
    pub fresh_rate: f64,
    /// The slowest rate among the fastest third of the workers. Placement counts no uplink as faster than this, or
    /// attackers with very fast lines would be given the whole of a shuffle. This way, 2% of hostile workers get at
    /// most 6% of it.
    pub fast_rate: f64,
    pub total_rate: f64,
    /// What their shares of a job can use of that. So one very fast line makes no other seem superfluous.
    pub usable_rate: f64,
    /// The same, if the lines that have not been measured are like those that have. No decision reads it.
    pub measured_rate: f64,
    /// What the notaries' links carry together.
    pub notary_rate: f64,
    /// The seconds that the whole fleet needs for all that it has yet to send.
    pub unsent_s: f64,
    /// The seconds that the median worker needs for what it has yet to send, and for what it is making.
    pub typical_load_s: f64,
    /// How many workers have an idle uplink, and are not making a copy that will fill it.
    pub idle: u32,
    /// False if most lines deliver far less than they were timed at. Cores, disks or downlinks are the limit then, and the
    /// records say nothing about where work should go.
    pub are_the_limit: bool,
}

impl FleetUplinks {
    /// Whether the uplinks could swamp the notaries' links at all. If not, reads share their holders' lines, and their sum would mislead.
    pub fn is_notary_link_scarce(self) -> bool {
        self.total_rate.max(self.timed_total_rate) > INFLOW_OVER_LINK as f64 * self.notary_rate
    }
}

impl Default for FleetUplinks {
    fn default() -> Self {
        let rate = UPLINK_ASSUMED;
        Self {
            typical_rate: rate,
            line_rate: rate,
            timed_total_rate: 0.0,
            fresh_rate: rate,
            fast_rate: rate,
            total_rate: rate,
            usable_rate: rate,
            measured_rate: rate,
            notary_rate: 0.0,
            unsent_s: 0.0,
            typical_load_s: 0.0,
            idle: 0,
            are_the_limit: true,
        }
    }
}
