//! One count of all that a node puts on its line, by any transport.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::watch;

/// The bytes that have crossed a node's line, headers included. Each of its sockets adds to the same count.
#[derive(Debug, Default)]
pub struct WireBytes {
    sent: AtomicU64,
    received: AtomicU64,
    allowed_bytes: watch::Sender<Option<u64>>,
}

impl WireBytes {
    /// Counts more traffic.
    pub fn add(&self, sent_bytes: u64, received_bytes: u64) {
        self.sent.fetch_add(sent_bytes, Relaxed);
        self.received.fetch_add(received_bytes, Relaxed);
    }

    /// Makes transfers wait whenever both directions together have reached this count, or with `None` never.
    pub fn allow_up_to(&self, bytes: Option<u64>) {
        self.allowed_bytes.send_replace(bytes);
    }

    pub(crate) async fn until_allowed(&self) {
        let has_room = |allowed: &Option<u64>| allowed.is_none_or(|it| self.sent() + self.received() < it);
        if !has_room(&self.allowed_bytes.borrow()) {
            // Boxed, since every transfer would otherwise carry the room for this rare wait.
            let _ = Box::pin(self.allowed_bytes.subscribe().wait_for(has_room)).await;
        }
    }

    /// All bytes sent so far.
    pub fn sent(&self) -> u64 {
        self.sent.load(Relaxed)
    }

    /// All bytes received so far.
    pub fn received(&self) -> u64 {
        self.received.load(Relaxed)
    }
}
