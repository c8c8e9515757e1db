//! The rate that keeps one direction of a line busy, and its queue nearly empty.
//!
//! While there is no queue, the rate rises: gently just after a cut, and then ever faster. When there is one, the rate is
//! set a little below what the line has just *delivered* for us, so that the queue drains. If the queue is our own, that
//! is the line's rate, and one cut is enough however far we overshot. If the owner keeps it full, the line delivers only
//! what we send, so each cut builds on the last, and we soon send next to nothing.

use std::{collections::VecDeque, time::Duration};

use crate::params::{DRAIN_TIME, PROBE_PERIOD, QUEUE_MAX, STALE_AFTER};

/// In bytes a second: 1 Mbit/s, which most lines can take.
const FIRST_RATE: f64 = 125_000.0;
/// 0.1 Mbit/s. A worker that sent nothing would look dead, and lose its work.
const RATE_MIN: f64 = 12_500.0;
/// A home's downlink is about five times its uplink, and a task that waits for its input leaves the uplink idle.
const DOWNLINK_RATE_MIN: f64 = 5.0 * RATE_MIN;
/// The share by which the rate rises at each probe, just after a cut, and [`STEPS_TO_FULL_GROWTH`] probes later.
const GROWTH_MIN: f64 = 0.005;
const GROWTH_MAX: f64 = 0.4;
const STEPS_TO_FULL_GROWTH: u32 = 32;
/// A rate that climbs back after a deep cut slows down at this share of its best, as in Cubic. At full growth it would be
/// twice the line's before the first probe could tell.
const NEAR_BEST: f64 = 0.85;
/// The rate rises only while this share of it is used. An empty queue says nothing about a rate that was not tried.
const USED_MIN: f64 = 0.8;
/// One cut divides the rate by no more than this, before the allowance for draining.
const CUT_FACTOR_MAX: f64 = 2.0;
/// Probes take this many turns in a round, each with a server of its own if there are enough. The median of a round's
/// waits ignores a stray delay, or one busy server.
pub const TURNS: usize = 3;

/// The line, as one probe found it.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Which of the [`TURNS`] it had.
    pub turn: usize,
    /// When the probe joined the queue.
    pub at: Duration,
    /// All that the worker had put into the queue until then.
    pub bytes: u64,
    /// The governor's rate until then.
    pub bytes_per_second: u64,
    /// How long it waited.
    pub queue: Duration,
}

/// Sets the rate for one direction of a line.
#[derive(Debug)]
pub struct Governor {
    rate: f64,
    rate_min: f64,
    steps_since_cut: u32,
    /// The most that the line has carried with no queue.
    best: f64,
    /// It has lately sent enough to have made a queue itself.
    is_busy: bool,
    /// The latest sample of each turn.
    samples: Vec<Sample>,
    /// The sample that had the median wait, after each of the last few arrivals.
    medians: VecDeque<Sample>,
}

impl Default for Governor {
    fn default() -> Self {
        Self {
            rate: FIRST_RATE,
            rate_min: RATE_MIN,
            steps_since_cut: STEPS_TO_FULL_GROWTH,
            best: 0.0,
            is_busy: false,
            samples: Vec::new(),
            medians: VecDeque::new(),
        }
    }
}

impl Governor {
    /// For what the worker receives. The default is for what it sends.
    pub fn for_downlink() -> Self {
        Self { rate_min: DOWNLINK_RATE_MIN, ..Self::default() }
    }

    /// The rate to keep to, headers included. Without samples it stays as it is.
    pub fn bytes_per_second(&self) -> u64 {
        self.rate as u64
    }

    /// What a wait says of the server's site. If queues of the workers' own making counted, each would let the others make longer ones.
    pub fn evidence(&self, wait: Duration) -> Option<Duration> {
        (!self.is_busy || wait <= QUEUE_MAX).then_some(wait)
    }

    /// Moves the rate.
    pub fn observe(&mut self, sample: Sample) {
        self.samples.retain(|other| other.at + STALE_AFTER > sample.at);
        // If only one server answers, the rate is measured from its previous answer.
        let previous = self.samples.extract_if(.., |other| other.turn == sample.turn).last();
        let oldest = self.samples.iter().copied().min_by_key(|other| other.at).or(previous).unwrap_or(sample);
        self.samples.push(sample);
        self.samples.sort_by_key(|sample| sample.queue);
        // Of two, the shorter counts: a queue on our own line delays both.
        let median = self.samples[(self.samples.len() - 1) / 2];
        if self.medians.len() == TURNS {
            self.medians.pop_front();
        }
        self.medians.push_back(median);

        let allowed = oldest.bytes_per_second.midpoint(sample.bytes_per_second) as f64;
        let sent = rate_between(oldest, sample);
        self.is_busy = sent.is_some_and(|sent| sent > allowed.max(FIRST_RATE) / CUT_FACTOR_MAX);
        // The first probe after a rest may have met a hiccup.
        let Some(sent) = sent else { return };
        if median.queue > QUEUE_MAX {
            // A worker that is sending little has little to yield, so it can wait to see that this is no hiccup.
            if sent < allowed / CUT_FACTOR_MAX && self.samples[0].queue <= QUEUE_MAX {
                return;
            }
            let left_at = |sample: Sample| Sample { at: sample.at + sample.queue, ..sample };
            if let Some(delivered) = rate_between(left_at(self.medians[0]), left_at(median)) {
                self.cut(median.queue, delivered);
            }
        } else {
            if self.samples.iter().all(|sample| sample.queue <= QUEUE_MAX) {
                // More than was allowed are acknowledgements of a download, which are only estimated.
                self.best = self.best.max(sent.min(allowed));
            }
            // A rate that was cut while there was little to send need not be used to come back.
            if sent >= allowed * USED_MIN || self.rate < self.best * NEAR_BEST {
                self.raise();
            }
        }
    }

    fn cut(&mut self, queue: Duration, delivered: f64) {
        // A worker that has had little to send has not measured the line.
        let share = delivered.clamp(self.rate / CUT_FACTOR_MAX, self.rate * CUT_FACTOR_MAX);
        let left = 1.0 - queue.div_duration_f64(DRAIN_TIME);
        (self.rate, self.steps_since_cut) = (self.rate_min.max(share * left.max(0.5)), 0);
    }

    fn raise(&mut self) {
        self.steps_since_cut = STEPS_TO_FULL_GROWTH.min(self.steps_since_cut + 1);
        let confidence = f64::from(self.steps_since_cut) / f64::from(STEPS_TO_FULL_GROWTH);
        let growth = GROWTH_MIN + (GROWTH_MAX - GROWTH_MIN) * confidence.powi(4);
        let (before, near_best) = (self.rate, self.best * NEAR_BEST);
        self.rate *= 1.0 + growth;
        if before < near_best && near_best < self.rate {
            (self.rate, self.steps_since_cut) =
                (near_best, self.steps_since_cut.min(STEPS_TO_FULL_GROWTH / 3));
        }
    }
}

/// In bytes a second, unless the samples are too close together to tell, or out of order.
fn rate_between(earlier: Sample, later: Sample) -> Option<f64> {
    let time = later.at.checked_sub(earlier.at).filter(|&time| time >= PROBE_PERIOD / 2)?;
    Some(later.bytes.checked_sub(earlier.bytes)? as f64 / time.as_secs_f64())
}
