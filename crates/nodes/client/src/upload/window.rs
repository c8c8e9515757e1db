//! How many parts may be in flight.
//!
//! A notary tallies each part on one core, so it takes many parts to keep all the notaries busy. But on a slow line,
//! more parts only share it more thinly: each is saved later, and more is lost if the client is killed. So the window
//! is wide only for as long as parts are saved quickly.

use std::time::Duration;

use tokio::{sync::watch, time::Instant};

use crate::params::{QUICK_SAVE, STEADY_SAVE};

/// The narrow window. A wide window allows this much for each notary.
const NARROW: PartsAndBytes = PartsAndBytes { parts: 16, bytes: 256 << 20 };
/// At 64 MiB a part this keeps 32 cores busy, which tally 20 Gbit/s.
const NOTARIES_COUNTED_MAX: usize = 8;

#[derive(Clone, Copy, Default)]
struct PartsAndBytes {
    parts: usize,
    bytes: usize,
}

#[derive(Default)]
struct WindowState {
    in_flight: PartsAndBytes,
    last_took: Option<Duration>,
}

#[derive(Clone)]
pub struct UploadWindow {
    state: watch::Sender<WindowState>,
    notaries: usize,
}

/// A part's place in the window, until this is dropped.
pub struct InFlight {
    state: watch::Sender<WindowState>,
    bytes: usize,
    began: Instant,
}

impl UploadWindow {
    pub fn new(notaries: usize) -> Self {
        Self { state: watch::Sender::default(), notaries: notaries.clamp(1, NOTARIES_COUNTED_MAX) }
    }

    /// Waits for room. Only one caller may wait at a time.
    pub async fn admit(self, bytes: usize) -> InFlight {
        let has_room = |&WindowState { in_flight, last_took }: &WindowState| {
            let times = |limit| if last_took.is_some_and(|took| took < limit) { self.notaries } else { 1 };
            in_flight.parts < NARROW.parts * times(STEADY_SAVE)
                && in_flight.bytes < NARROW.bytes * times(QUICK_SAVE)
        };
        self.state.subscribe().wait_for(has_room).await.expect("we hold a sender");
        self.state.send_modify(|WindowState { in_flight, .. }| {
            *in_flight = PartsAndBytes { parts: in_flight.parts + 1, bytes: in_flight.bytes + bytes };
        });
        InFlight { state: self.state, bytes, began: Instant::now() }
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        self.state.send_modify(|WindowState { in_flight, last_took }| {
            *in_flight = PartsAndBytes { parts: in_flight.parts - 1, bytes: in_flight.bytes - self.bytes };
            *last_took = Some(self.began.elapsed());
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn fill(window: &UploadWindow, in_flight: &mut Vec<InFlight>, part_bytes: usize) -> usize {
        in_flight.extend(std::iter::from_fn(|| window.clone().admit(part_bytes).now_or_never()));
        in_flight.len()
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_is_wide_only_while_parts_are_saved_quickly() {
        for (part_bytes, narrow, too_slow) in [(1 << 20, 16, STEADY_SAVE), (64 << 20, 4, QUICK_SAVE)] {
            let (window, parts) = (UploadWindow::new(3), &mut Vec::new());
            assert_eq!(fill(&window, parts, part_bytes), narrow);
            parts.pop();
            assert_eq!(fill(&window, parts, part_bytes), 3 * narrow);
            tokio::time::sleep(too_slow).await;
            parts.clear();
            assert_eq!(fill(&window, parts, part_bytes), narrow);
        }
    }
}
