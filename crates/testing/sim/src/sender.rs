//! When an upload's parts are saved, if the client's real window admits them and each notary has an even share of the link.
//!
//! A part goes to the notary that owns its hash, which is one at random. The parts at a notary share its line evenly.

use std::{collections::VecDeque, time::Duration};

use assay_fetch::UploadWindow;
use rand::{RngExt, SeedableRng, rngs::StdRng};

/// A client with its input, and the notaries that it sends to.
pub(crate) struct Sender {
    pub notaries: usize,
    pub parts: usize,
    pub part_bytes: usize,
    /// How long the client's cores, together, take to read and pack one part.
    pub cut_seconds: f64,
    /// How long a notary takes to receive a part, if it receives no other.
    pub send_seconds: f64,
}

struct Part {
    began: f64,
    seconds_left_alone: f64,
}

impl Sender {
    /// The seconds after which one part is saved, two are, and so on.
    pub fn saved_at(&self, seed: u64) -> Vec<f64> {
        let (mut window, mut rng) = (UploadWindow::new(self.notaries), StdRng::seed_from_u64(seed));
        let mut lines: Vec<VecDeque<Part>> = (0..self.notaries).map(|_| VecDeque::new()).collect();
        let (mut now, mut next_cut, mut unsent, mut saved) = (0.0, self.cut_seconds, self.parts, Vec::new());
        while saved.len() < self.parts {
            let until_saved = |line: &VecDeque<Part>| {
                line.front().map_or(f64::INFINITY, |part| part.seconds_left_alone * line.len() as f64)
            };
            let waits = lines.iter().map(until_saved).enumerate();
            let (first, to_save) = waits.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there is a notary");
            let to_send = if unsent > 0 && window.has_room() { next_cut - now } else { f64::INFINITY };
            let span = to_save.min(to_send).max(0.0);
            now += span;
            for line in &mut lines {
                let share = span / line.len() as f64;
                line.iter_mut().for_each(|part| part.seconds_left_alone -= share);
            }
            if to_save <= to_send {
                let part = lines[first].pop_front().expect("it ends first");
                window.end(self.part_bytes, Duration::from_secs_f64(now - part.began));
                saved.push(now);
            } else {
                window.begin(self.part_bytes);
                let part = Part { began: now, seconds_left_alone: self.send_seconds };
                lines[rng.random_range(0..self.notaries)].push_back(part);
                (unsent, next_cut) = (unsent - 1, now + self.cut_seconds);
            }
        }
        saved
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_takes_as_long_as_the_slower_of_the_line_and_the_cores() {
        for (cut_seconds, send_seconds) in [(0.5, 2.0), (2.0, 0.5)] {
            let sender = Sender { notaries: 1, parts: 100, part_bytes: 64 << 20, cut_seconds, send_seconds };
            let saved = sender.saved_at(1);
            assert!(saved.is_sorted() && (saved[99] - 200.5).abs() < 1e-6, "{saved:?}");
        }
    }
}
