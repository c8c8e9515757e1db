//! Asks holders for no more than the worker's line can spare.
//!
//! Bytes are paid for when they are asked for, and not when they are read, since by then they have queued on the line. A
//! request pays for the start of its reply, and [credit](crate::transfer::Credited) pays for the rest.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_limits::{BURST, RateLimiter, TokenBucket};
use tokio::time::Instant;

use crate::transfer::FIRST_CREDIT_BYTES;

/// It does nothing until it is told the line's rate.
pub struct DownloadPacer {
    /// Replies take turns here.
    limiter: RateLimiter,
    /// How many are waiting for their turn.
    replies: AtomicUsize,
    /// Requests cannot wait in line, since their timeouts would run. They are held back instead, and together get the share of one reply.
    requests: Mutex<TokenBucket>,
    /// What has come without credit, and the waiting replies have yet to make room for.
    unasked_bytes: AtomicUsize,
}

impl Default for DownloadPacer {
    fn default() -> Self {
        let (limiter, replies, unasked_bytes) = Default::default();
        Self { limiter, replies, requests: TokenBucket::of_time(BURST).into(), unasked_bytes }
    }
}

impl DownloadPacer {
    pub fn set_bytes_per_second(&self, rate: u64) {
        self.limiter.set_line_bytes_per_second(rate);
    }

    pub fn bytes_per_second(&self) -> Option<u64> {
        self.limiter.line_bytes_per_second()
    }

    pub fn bytes_in(&self, time: Duration) -> Option<u64> {
        Some((self.bytes_per_second()? as f64 * time.as_secs_f64()) as u64)
    }

    /// How much may arrive in one burst.
    pub fn quantum_bytes(&self) -> u64 {
        self.limiter.quantum() as u64
    }

    pub(super) fn requests_held_until(&self) -> Option<Instant> {
        self.requests.lock().unwrap().debt_ends()
    }

    pub(super) fn charge_request(&self, bytes: u64) {
        let Some(rate) = self.bytes_per_second() else { return };
        let shares = self.replies.load(Relaxed) as u64 + 1;
        self.requests.lock().unwrap().spend((bytes.min(FIRST_CREDIT_BYTES) * shares) as f64 / rate as f64);
    }

    /// A reply of this length has begun. The others make room for what it sends unasked.
    pub fn note_reply(&self, bytes: u64) {
        if self.replies.load(Relaxed) > 0 {
            self.unasked_bytes.fetch_add(bytes.min(FIRST_CREDIT_BYTES) as usize, Relaxed);
        }
    }

    /// Waits until a reply may be allowed this many more bytes.
    pub async fn take(&self, bytes: u64) {
        self.replies.fetch_add(1, Relaxed);
        let _waiting = Waiting(&self.replies);
        self.limiter.take(bytes as usize + self.unasked_bytes.swap(0, Relaxed)).await;
    }
}

struct Waiting<'a>(&'a AtomicUsize);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
