//! A runner's downlink, shared evenly among the transfers that are delivering.
//!
//! A download limit is kept by reading slowly, so that QUIC's flow control holds the sender back. But the first window
//! of each reply arrives as fast as its holder likes, and most replies are no longer than that. So requests are paced
//! too, at the rate at which the limit would pass their first windows.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use assay_limits::{RateLimiter, TokenBucket};
use tokio::{sync::Mutex, time::Instant};

/// A request is charged for at most this much of its reply, which is QUIC's window under the lowest limit.
const UNPACED_BYTES_MAX: u64 = 32 << 10;
/// How far requests may run ahead of the limit, and the wire ahead of what has been paid for.
const BURST: Duration = Duration::from_millis(200);
/// Once the wire is further ahead, requests slow down by this factor. They never stop, or a stranger's flood could
/// stop them.
const SLOWDOWN_IN_DEFICIT: f64 = 3.0;

/// The receiving side of a runner's link.
pub struct Downlink {
    /// Everything but pieces passes through it directly.
    pub limiter: RateLimiter,
    /// Only one transfer of pieces waits at the limiter at a time. The rest wait here, so that peers' requests overtake
    /// them.
    pieces: Mutex<()>,
    transfers: AtomicUsize,
    /// Paces requests. Each spends the time that the link needs for the first window of its reply.
    requests: std::sync::Mutex<TokenBucket>,
}

impl From<RateLimiter> for Downlink {
    fn from(limiter: RateLimiter) -> Self {
        let requests = TokenBucket::of_time(BURST).into();
        Self { limiter, pieces: Mutex::default(), transfers: 0.into(), requests }
    }
}

impl Downlink {
    /// When another request may be sent, or `None` if one may be sent now.
    pub fn requests_held_until(&self) -> Option<Instant> {
        self.requests.lock().unwrap().debt_ends()
    }

    /// Counts a request for this many bytes.
    pub fn charge_request(&self, bytes: u64) {
        let Some(rate) = self.limiter.bytes_per_second() else { return };
        let slowdown = if self.limiter.deficit() > BURST { SLOWDOWN_IN_DEFICIT } else { 1.0 };
        self.requests.lock().unwrap().spend(bytes.min(UNPACED_BYTES_MAX) as f64 / rate as f64 * slowdown);
    }

    /// Counts a transfer as delivering, for as long as the result lives.
    pub fn share(&self) -> DownlinkShare<'_> {
        self.transfers.fetch_add(1, Relaxed);
        DownlinkShare(self)
    }

    /// How busy the link is, for a plan that weighs one more request.
    pub fn load(&self) -> assay_fetch::DownlinkLoad {
        let (bytes_per_second, transfers) = (self.limiter.bytes_per_second(), self.transfers.load(Relaxed));
        assay_fetch::DownlinkLoad { bytes_per_second, transfers }
    }
}

/// One delivering transfer's use of the downlink.
pub struct DownlinkShare<'a>(&'a Downlink);

impl DownlinkShare<'_> {
    /// Waits until the limit allows for bytes that have been read. Others wait meanwhile, so they should be few.
    pub async fn pay(&self, bytes: usize) {
        let Downlink { limiter, pieces, .. } = self.0;
        let _turn = if limiter.bytes_per_second().is_some() { Some(pieces.lock().await) } else { None };
        limiter.take(bytes).await;
    }
}

impl Drop for DownlinkShare<'_> {
    fn drop(&mut self) {
        self.0.transfers.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use assay_limits::{LinkDirection, WireCounter};

    use super::*;

    /// How many requests of this size go out in ten seconds, at 100 kB/s.
    async fn requests_sent(bytes: u64, deficit_bytes: u64) -> usize {
        let counter = WireCounter { direction: LinkDirection::Down, read: Box::new(move || deficit_bytes) };
        let link = Downlink::from(RateLimiter::metered(Some(100_000), counter));
        let (end, mut sent) = (Instant::now() + Duration::from_millis(9999), 0);
        while sent < 10_000 && link.requests_held_until().is_none_or(|until| until < end) {
            tokio::time::sleep_until(link.requests_held_until().unwrap_or_else(Instant::now)).await;
            link.charge_request(bytes);
            sent += 1;
        }
        sent
    }

    #[tokio::test(start_paused = true)]
    async fn requests_ask_for_no_more_unpaced_bytes_than_the_limit_and_a_flood_only_slows_them() {
        assert_eq!(requests_sent(10_000, 0).await, 102);
        assert_eq!(requests_sent(1 << 30, 0).await, 32);
        assert_eq!(requests_sent(10_000, 1 << 30).await, 34);
    }
}
