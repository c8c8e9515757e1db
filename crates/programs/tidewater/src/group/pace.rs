//! Which parts to send plain, and when to close a window.
//!
//! Grouping holds reads back, which is free only while the grid has other bytes to move. So the rule is that **the grid is never
//! left idle**: a part is sent plain if the grid would be through with all that it has been sent, and is binned otherwise. With a
//! fast link or few cores every part goes plain, and with a slow link nearly none. `journal/grouping.md` has the alternatives.

use std::time::Duration;

/// Mappers write about this many times the bytes that they read, plain or grouped.
const SHUFFLE_OVER_INPUT: f64 = 2.3;

/// How fast the grid moves one uploader's bytes. All are in bytes a second, and zero if they are not known.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rates {
    /// Its share of the notaries' links.
    pub link: f64,
    /// Its share of all workers' uplinks.
    pub uplinks: f64,
    /// The uplink of one typical worker.
    pub one_uplink: f64,
}

impl Rates {
    /// The bytes of parts that the grid takes in and shuffles in a second.
    pub fn parts_rate(self) -> f64 {
        let known = [self.link, self.uplinks / SHUFFLE_OVER_INPUT].into_iter().filter(|&rate| rate > 0.0);
        known.fold(f64::MAX, f64::min)
    }

    /// How long to wait before the first plain part, of this size. Its mapper takes about so long to send its pieces, and a
    /// grouped part's half that. So any sooner, the plain part would end the job later.
    pub fn patience_s(self, part_bytes: u64) -> f64 {
        if self.one_uplink > 0.0 {
            SHUFFLE_OVER_INPUT * part_bytes as f64 / self.one_uplink / 2.0
        } else {
            0.0
        }
    }

    /// The share of a long input that goes plain, if the uploader reads and bins so many bytes of plain parts in a second.
    pub fn plain_share(self, binned_rate: f64) -> f64 {
        (self.parts_rate() / binned_rate).min(1.0)
    }
}

/// A token bucket of the bytes that the grid could have moved, and was not sent.
#[derive(Default)]
pub struct Pacer {
    rates: Rates,
    idle_bytes: f64,
    now: Duration,
}

impl Pacer {
    /// Moves on to this time since the upload began. While parts queue for the uploader's own line, nothing is idle.
    pub fn advance(&mut self, now: Duration, rates: Rates, is_backed_up: bool) {
        self.rates = rates;
        self.idle_bytes +=
            now.saturating_sub(self.now).as_secs_f64().min(1e9) * self.rates.parts_rate().min(1e15);
        self.now = self.now.max(now);
        if is_backed_up {
            self.idle_bytes = self.idle_bytes.min(0.0);
        }
    }

    /// Whether the grid has been idle for as long as so many `parts` would have kept it busy, with these `bytes` in all.
    pub fn has_time_for(&self, parts: u64, bytes: u64) -> bool {
        self.idle_bytes >= bytes as f64
            && self.now.as_secs_f64() >= self.rates.patience_s(bytes / parts.max(1))
    }

    pub fn note_sent(&mut self, bytes: u64) {
        self.idle_bytes -= bytes as f64;
    }
}
