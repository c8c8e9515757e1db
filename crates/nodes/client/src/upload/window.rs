//! Waiting for room in an upload's window. The rule is [`assay_fetch::UploadWindow`].

use tokio::{sync::watch, time::Instant};

#[derive(Clone)]
pub struct UploadWindow {
    state: watch::Sender<assay_fetch::UploadWindow>,
}

/// A part's place in the window, until this is dropped.
pub struct InFlight {
    window: UploadWindow,
    bytes: usize,
    began: Instant,
}

impl UploadWindow {
    pub fn new(notaries: usize) -> Self {
        Self { state: watch::Sender::new(assay_fetch::UploadWindow::new(notaries)) }
    }

    /// Waits for room. Only one caller may wait at a time.
    pub async fn admit(self, bytes: usize) -> InFlight {
        self.state.subscribe().wait_for(|window| window.has_room()).await.expect("we hold a sender");
        self.state.send_modify(|window| window.begin(bytes));
        InFlight { window: self, bytes, began: Instant::now() }
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        self.window.state.send_modify(|window| window.end(self.bytes, self.began.elapsed()));
    }
}

#[cfg(test)]
mod tests {
    use assay_fetch::{QUICK_SAVE, STEADY_SAVE};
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
