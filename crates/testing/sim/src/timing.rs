//! A notary times a worker's uplink.

use assay_protocol::{Report, UPLINK_TIMING, UPLINK_TIMING_BYTES_MAX};
use rand::RngExt;

use crate::{NodeIndex, Sim, event::SimEvent};

/// A timing is off by a factor in this range. It errs on the low side, since a sender starts slowly.
const ERROR: std::ops::Range<f64> = 0.8..1.05;
/// The worker is called, connects, and is told to begin.
const ROUND_TRIPS: u32 = 4;

impl Sim {
    /// A hostile worker is timed at its line's full rate, whatever it does to its readers.
    pub(crate) fn begin_timing(&mut self, notary: NodeIndex, worker: NodeIndex) {
        self.nodes[notary].timings += 1;
        let (rate, on_the_wire) = (self.timed_rate(notary, worker), self.wire_factor());
        let bytes = (rate * UPLINK_TIMING.as_secs_f64()).min(UPLINK_TIMING_BYTES_MAX as f64);
        self.totals.timing_bytes += bytes as u64;
        let sent = self.charge_uplink(worker, bytes * on_the_wire);
        self.at(sent + self.timing.round_trip * ROUND_TRIPS, SimEvent::Timed { notary, worker });
    }

    pub(crate) fn on_timed(&mut self, notary: NodeIndex, worker: NodeIndex) {
        let rate = self.timed_rate(notary, worker) * self.rng.random_range(ERROR);
        self.nodes[notary].timings -= 1;
        let bytes_per_second = self.nodes[worker].is_awake(self.now).then_some(rate as u64);
        self.report(notary, Report::UplinkTimed { worker: self.nodes[worker].id, bytes_per_second });
    }

    /// Timings that run at once share their notary's link.
    fn timed_rate(&self, notary: NodeIndex, worker: NodeIndex) -> f64 {
        let share_of_link =
            self.nodes[notary].machine.down_bytes_per_s() / f64::from(self.nodes[notary].timings);
        self.usable_uplink(worker).min(share_of_link) / self.wire_factor()
    }
}
