//! When an upload's parts are saved, if the client's real window admits them and the notaries share one link by need.
//!
//! The parts that are on their way share the link evenly. Each then takes a notary's core for a time, while the link carries others.

use std::{collections::VecDeque, time::Duration};

use assay_fetch::{SaveTime, UploadWindow};

/// A client with its input, and the notaries that it sends to.
pub(crate) struct Sender {
    pub notaries: usize,
    pub threads: usize,
    pub parts: usize,
    pub part_bytes: usize,
    /// How long the client's cores, together, take to read and pack one part.
    pub cut_seconds: f64,
    /// How long the link takes to carry a part, if it carries no other.
    pub send_seconds: f64,
    /// How long a notary takes over a part that has arrived.
    pub save_seconds: f64,
}

struct Part {
    began: f64,
    /// While it is being sent, the seconds that it would still need alone on the link. Then, the seconds until it is saved.
    seconds_left: f64,
}

impl Sender {
    /// The seconds after which one part is saved, two are, and so on.
    pub fn saved_at(&self) -> Vec<f64> {
        let mut window = UploadWindow::new(self.notaries, self.threads);
        let (mut sending, mut saving) = (VecDeque::<Part>::new(), VecDeque::<Part>::new());
        let (mut now, mut next_cut, mut unsent, mut saved) = (0.0, self.cut_seconds, self.parts, Vec::new());
        while saved.len() < self.parts {
            let sharing = sending.len() as f64;
            let to_arrive = sending.front().map_or(f64::INFINITY, |part| part.seconds_left * sharing);
            let to_save = saving.front().map_or(f64::INFINITY, |part| part.seconds_left);
            let to_send = if unsent > 0 && window.has_room() { next_cut - now } else { f64::INFINITY };
            let first = to_arrive.min(to_save).min(to_send);
            let span = first.max(0.0);
            now += span;
            sending.iter_mut().for_each(|part| part.seconds_left -= span / sharing);
            saving.iter_mut().for_each(|part| part.seconds_left -= span);
            if first == to_save {
                let part = saving.pop_front().expect("it ends first");
                let whole = Duration::from_secs_f64(now - part.began);
                let on_link = whole.saturating_sub(Duration::from_secs_f64(self.save_seconds));
                window.end(self.part_bytes, Some(SaveTime { whole, on_link }));
                saved.push(now);
            } else if first == to_arrive {
                let part = sending.pop_front().expect("it arrives first");
                saving.push_back(Part { seconds_left: self.save_seconds, ..part });
            } else {
                window.begin(self.part_bytes);
                sending.push_back(Part { began: now, seconds_left: self.send_seconds });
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
    fn an_upload_keeps_the_slower_of_the_link_and_the_cores_busy() {
        for (notaries, mbit) in [(3, 100.0), (3, 1e3), (48, 100.0), (48, 1e3), (48, 1e4)] {
            let send_seconds = 537.0 / mbit;
            for cut_seconds in [send_seconds / 2.0, send_seconds * 2.0] {
                let (parts, part_bytes, save_seconds) = (1000, 64 << 20, 1.0);
                let saved = Sender {
                    notaries,
                    threads: 16,
                    parts,
                    part_bytes,
                    cut_seconds,
                    send_seconds,
                    save_seconds,
                }
                .saved_at();
                let busy = 1000.0 * f64::max(send_seconds, cut_seconds) / saved[999];
                assert!(saved.is_sorted() && (0.9..1.0).contains(&busy), "{notaries}, {mbit}: {busy}");
            }
        }
    }

    #[test]
    fn a_large_client_fills_ten_gigabits_with_a_pipes_largest_parts() {
        let (parts, part_bytes, send_seconds, save_seconds) = (2000, 80 << 20, 0.07, 2.7);
        let cut_seconds = send_seconds / 2.0;
        let sender =
            Sender { notaries: 10, threads: 32, parts, part_bytes, cut_seconds, send_seconds, save_seconds };
        assert!(2000.0 * send_seconds / sender.saved_at()[1999] > 0.9);
    }
}
