//! A runner's downlink, shared evenly among the transfers that are delivering.
//!
//! Reading slowly holds back only long replies, since the first window of each arrives as fast as its holder likes. So
//! under a download limit, requests are paced too: no more of those windows are asked for than the limit would pass.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use assay_net::Limiter;
use tokio::sync::Mutex;

/// A request is charged for at most this much of its reply, which is QUIC's window under the lowest limit.
const UNPACED_BYTES_MAX: u64 = 32 << 10;
/// How far requests may run ahead of the limit, and the wire ahead of what has been paid for.
const BURST: Duration = Duration::from_millis(200);
/// Once the wire is further ahead, requests slow down by this factor. They never stop, or a stranger's flood could
/// stop them.
const SLOWDOWN_IN_DEBT: u32 = 3;

/// The default has no limit.
#[derive(Default)]
pub struct Downlink {
    /// All but pieces use it directly.
    pub limiter: Limiter,
    /// Pieces queue here first, and together take the turn of one stream, so that peers' requests overtake them.
    pieces: Mutex<()>,
    transfers: AtomicUsize,
    /// When the limit will have passed all that requests were charged for.
    requested_until: std::sync::Mutex<Duration>,
}

impl From<Limiter> for Downlink {
    fn from(limiter: Limiter) -> Self {
        Self { limiter, ..Self::default() }
    }
}

impl Downlink {
    /// The earliest time for another request.
    pub fn next_request_at(&self) -> Duration {
        self.requested_until.lock().unwrap().saturating_sub(BURST)
    }

    /// Counts a request for this many bytes.
    pub fn charge_request(&self, now: Duration, bytes: u64) {
        let Some(rate) = self.limiter.bytes_per_second() else { return };
        let time_for = |bytes: u64| Duration::from_secs_f64(bytes as f64 / rate as f64);
        let slowdown = if time_for(self.limiter.debt_bytes()) > BURST { SLOWDOWN_IN_DEBT } else { 1 };
        let mut until = self.requested_until.lock().unwrap();
        *until = now.max(*until) + time_for(bytes.min(UNPACED_BYTES_MAX)) * slowdown;
    }

    /// Counts a transfer as delivering, for as long as the result lives.
    pub fn share(&self) -> Share<'_> {
        self.transfers.fetch_add(1, Relaxed);
        Share(self)
    }

    /// How busy the link is, for a plan that weighs one more request.
    pub fn load(&self) -> assay_fetch::Downlink {
        let (bytes_per_second, transfers) = (self.limiter.bytes_per_second(), self.transfers.load(Relaxed));
        assay_fetch::Downlink { bytes_per_second, transfers }
    }
}

/// One delivering transfer's use of the downlink.
pub struct Share<'a>(&'a Downlink);

impl Share<'_> {
    /// Waits until the limit allows for bytes that have been read. Others wait meanwhile, so they should be few.
    pub async fn pay(&self, bytes: usize) {
        let Downlink { limiter, pieces, .. } = self.0;
        let _turn = if limiter.bytes_per_second().is_some() { Some(pieces.lock().await) } else { None };
        limiter.take(bytes).await;
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.0.transfers.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use assay_net::{Direction, Meter};

    use super::*;

    /// How many requests of this size go out in ten seconds, at 100 kB/s.
    fn requests_sent(bytes: u64, debt_bytes: u64) -> usize {
        let meter = Meter { direction: Direction::Down, read: Box::new(move || debt_bytes) };
        let link = Downlink::from(Limiter::metered(Some(100_000), meter));
        let send = |_| link.charge_request(link.next_request_at(), bytes);
        (0..10_000).take_while(|_| link.next_request_at() < Duration::from_secs(10)).map(send).count()
    }

    #[tokio::test]
    async fn requests_ask_for_no_more_unpaced_bytes_than_the_limit_and_a_flood_only_slows_them() {
        assert_eq!(requests_sent(10_000, 0), 102);
        assert_eq!(requests_sent(1 << 30, 0), 32);
        assert_eq!(requests_sent(10_000, 1 << 30), 34);
    }
}
