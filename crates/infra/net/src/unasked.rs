//! Receive windows that follow what we have asked for.
//!
//! A connection starts with a small window, which grows by the size of each reply that is expected on it. Credit
//! cannot be taken back, so what a cancelled request leaves unused is counted until later replies use it up.

use std::sync::atomic::Ordering::Relaxed;

use crate::{
    Connection,
    connection::{BASE_WINDOW_BYTES, CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES},
};

/// A reply that may arrive ahead of our reading, for as long as this lives.
pub struct Awaited {
    connection: Connection,
    bytes: u64,
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.connection.accounted.awaited.fetch_sub(self.bytes, Relaxed);
        self.connection.resize_window();
    }
}

impl Connection {
    /// Counts part of a reply that has been read. While a window is oversized, QUIC does not renew that credit.
    pub fn count_reply(&self, bytes: usize) {
        let awaited = self.accounted.awaited.load(Relaxed);
        let used = |credit: u64| Some(credit.saturating_sub(bytes as u64).max(awaited));
        let _ = self.accounted.credit.fetch_update(Relaxed, Relaxed, used);
    }

    pub fn await_reply(&self, bytes: u64) -> Awaited {
        let bytes = bytes.min(STREAM_WINDOW_BYTES.into());
        let awaited = self.accounted.awaited.fetch_add(bytes, Relaxed) + bytes;
        self.accounted.credit.fetch_max(awaited, Relaxed);
        self.resize_window();
        Awaited { connection: self.clone(), bytes }
    }

    fn resize_window(&self) {
        let awaited = self.accounted.awaited.load(Relaxed).min(CONNECTION_WINDOW_BYTES.into());
        self.set_receive_window(BASE_WINDOW_BYTES + awaited as u32);
    }

    pub fn awaits_reply(&self) -> bool {
        self.accounted.awaited.load(Relaxed) > 0
    }

    /// What the peer could send without being asked, beyond the base window.
    pub fn unused_credit_bytes(&self) -> usize {
        self.accounted.credit.load(Relaxed).saturating_sub(self.accounted.awaited.load(Relaxed)) as usize
    }
}

/// What QUIC may hold for sending on one connection. `ASSAY_SEND_WINDOW` sets it, for measuring.
pub fn send_window_bytes() -> u32 {
    std::env::var("ASSAY_SEND_WINDOW").ok().and_then(|bytes| bytes.parse().ok()).unwrap_or(512 << 10)
}
