//! One count of all that a node puts on its line, by any transport.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The bytes that have crossed a node's line, headers included. Each of its sockets adds to the same count.
#[derive(Debug, Default)]
pub struct WireBytes {
    sent: AtomicU64,
    received: AtomicU64,
}

impl WireBytes {
    /// Counts more traffic.
    pub fn add(&self, sent_bytes: u64, received_bytes: u64) {
        self.sent.fetch_add(sent_bytes, Relaxed);
        self.received.fetch_add(received_bytes, Relaxed);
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
