//! How many parts of an upload may be in flight.
//!
//! A part spends time on the link, and then on a notary's core and disks, so it takes many parts to keep them all busy. But once
//! something is full, more parts only queue: each is saved later, and more is lost if the client is killed. So the window widens
//! while parts are saved nearly as fast as they ever were, and narrows otherwise, as TCP Vegas does.
//!
//! A slow save need not mean a full link, since each waits for the slowest of several notaries. So the window also widens until the
//! parts that are on the link would by themselves fill the narrowest window. `journal/full-link.md` has the measurements.

use std::{collections::BTreeMap, time::Duration};

/// The window narrows when a part takes this many times as long as the quickest of its size.
const QUEUEING_MAX: f64 = 3.0;
/// It narrows by this share of each such part. By all of it, one slow round would close it, and the link would idle while it widens again.
const NARROWING: f64 = 0.25;
/// The narrowest window. The widest allows this much for each notary.
const NARROW_PARTS: usize = 16;
const NARROW_BYTES: usize = 256 << 20;
/// At 64 MiB a part this keeps 32 cores busy, which tally 20 Gbit/s.
const NOTARIES_COUNTED_MAX: usize = 8;
/// A client with more threads than this makes parts faster than that many are saved, and has the memory for up to twice as many.
const THREADS_USUAL: usize = 16;

/// How long a part took to save.
#[derive(Clone, Copy, Debug)]
pub struct SaveTime {
    /// From its first request to its acknowledgement.
    pub whole: Duration,
    /// How much of that passed in sending its bytes.
    pub on_link: Duration,
}

/// The parts that a client has begun to send, and that are not yet saved.
#[derive(Clone, Debug)]
pub struct UploadWindow {
    /// In multiples of the narrowest window.
    width: f64,
    width_max: f64,
    parts: usize,
    bytes: usize,
    /// The least seconds a byte of any save, by the logarithm of the part's size. Small parts pay more for their round trips.
    quickest: BTreeMap<u32, f64>,
    /// Sums over the saves, in which about the last window's count. By Little's law, their ratio is the share of the parts that is on the link.
    recent: SaveTime,
}

impl UploadWindow {
    /// An empty window, for a grid with so many notaries, and a client with so many threads.
    pub fn new(notaries: usize, threads: usize) -> Self {
        let times = (threads as f64 / THREADS_USUAL as f64).clamp(1.0, 2.0);
        let width_max = notaries.clamp(1, NOTARIES_COUNTED_MAX) as f64 * times;
        let recent = SaveTime { whole: Duration::ZERO, on_link: Duration::ZERO };
        Self { width: 1.0, width_max, parts: 0, bytes: 0, quickest: BTreeMap::new(), recent }
    }

    /// Whether another part may be sent now.
    pub fn has_room(&self) -> bool {
        width_of(self.parts, self.bytes) < self.width
    }

    /// A part of this size is being sent.
    pub fn begin(&mut self, bytes: usize) {
        self.parts += 1;
        self.bytes += bytes;
    }

    /// It has been saved, which took so long, or `None` if the notaries had it already.
    pub fn end(&mut self, bytes: usize, took: Option<SaveTime>) {
        self.parts -= 1;
        self.bytes -= bytes;
        let step = width_of(1, bytes);
        if let Some(SaveTime { whole, on_link }) = took {
            let kept = (1.0 - step / self.width).max(0.0);
            self.recent.whole = self.recent.whole.mul_f64(kept) + whole;
            self.recent.on_link = self.recent.on_link.mul_f64(kept) + on_link;
        }
        let has_queued = took.is_some_and(|took| self.has_queued(bytes.max(1), took.whole));
        let is_link_supplied = self.recent.on_link.mul_f64(self.width) >= self.recent.whole;
        let step = if has_queued && is_link_supplied { -NARROWING * step } else { step };
        self.width = (self.width + step).clamp(1.0, self.width_max);
    }

    fn has_queued(&mut self, bytes: usize, took: Duration) -> bool {
        let pace = took.as_secs_f64() / bytes as f64;
        let quickest = self.quickest.entry(bytes.ilog2()).or_insert(pace);
        *quickest = quickest.min(pace);
        pace > QUEUEING_MAX * *quickest
    }
}

fn width_of(parts: usize, bytes: usize) -> f64 {
    (parts as f64 / NARROW_PARTS as f64).max(bytes as f64 / NARROW_BYTES as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round(window: &mut UploadWindow, part_bytes: usize, took: Option<Duration>) -> usize {
        round_of(window, part_bytes, took.map(|whole| SaveTime { whole, on_link: whole }))
    }

    /// Fills the window, saves all its parts, and returns how many they were.
    fn round_of(window: &mut UploadWindow, part_bytes: usize, took: Option<SaveTime>) -> usize {
        let mut parts = 0;
        while window.has_room() {
            window.begin(part_bytes);
            parts += 1;
        }
        (0..parts).for_each(|_| window.end(part_bytes, took));
        parts
    }

    #[test]
    fn the_window_widens_until_parts_queue_however_long_a_save_takes() {
        for (part_bytes, narrow) in [(1 << 20, 16), (64 << 20, 4)] {
            for quick in [Duration::from_millis(10), Duration::from_secs(1000)] {
                let window = &mut UploadWindow::new(3, 4);
                let widths = [1, 2, 2, 4, 4].map(|times| round(window, part_bytes, Some(times * quick)));
                assert_eq!(widths, [4, 8, 12, 12, 9].map(|quarters| quarters * narrow / 4));
                let later = (0..4).map(|_| round(window, part_bytes, Some(4 * quick)));
                assert_eq!(later.last(), Some(narrow));
            }
        }
    }

    #[test]
    fn parts_that_wait_at_notaries_leave_the_narrowest_window_to_the_link() {
        let (window, second) = (&mut UploadWindow::new(40, 8), Duration::from_secs(1));
        round(window, 10 << 20, Some(second / 10));
        for (whole, parts) in [(4, 64), (100, 128), (1, 16)] {
            let took = Some(SaveTime { whole: whole * second, on_link: second });
            let settled = (0..20).map(|_| round_of(window, 10 << 20, took)).last().unwrap();
            assert!(settled.abs_diff(parts) <= 2, "{settled} parts with saves of {whole} s");
        }
    }

    #[test]
    fn parts_that_were_saved_already_do_not_make_the_others_look_slow() {
        let (window, took) = (&mut UploadWindow::new(8, 4), Some(Duration::from_secs(60)));
        assert_eq!([None, took, took].map(|took| round(window, 64 << 20, took)), [4, 8, 16]);
    }
}
