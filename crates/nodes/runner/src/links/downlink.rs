//! A runner's downlink, shared evenly among the transfers that are delivering.
//!
//! A download limit is kept by reading slowly, so that flow control holds the sender back. But the first window
//! of each reply arrives as fast as its holder likes, and most replies are no longer than that. So requests are paced
//! too, at the rate at which the limit would pass their first windows.
//!
//! Pacing alone would let requests pile up at a holder that has stalled, to be answered all at once while the link is
//! already full. So each open request also keeps room for one window in what the limit has left of the last
//! ten seconds, and requests slow down while there is none.

use std::sync::{
    Arc,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use assay_limits::{RateLimiter, TokenBucket};
use tokio::{sync::Mutex, time::Instant};

use super::download_pacer::DownloadPacer;
use crate::params::{DOWNLINK_BURST, UNUSED_CREDIT_MAX};

/// A request is charged for at most this much of its reply, which is QUIC's window under the lowest limit.
const UNPACED_BYTES_MAX: u64 = 32 << 10;
/// Once the wire is further ahead, or has no room for the replies that are awaited, requests slow down by this factor.
/// They never stop, or a stranger's flood or a few silent holders could stop them.
const SLOWDOWN: f64 = 3.0;

/// The receiving side of a runner's link.
pub struct Downlink {
    /// Everything but pieces passes through it directly.
    pub limiter: RateLimiter,
    /// Keeps to what the line can spare, as the rest keeps to the limit that a person has set.
    pub line: DownloadPacer,
    /// Only one transfer of pieces waits at the limiter at a time. The rest wait here, so that peers' requests overtake
    /// them.
    pieces: Mutex<()>,
    transfers: AtomicUsize,
    /// Paces requests. Each spends the time that the link needs for the first window of its reply.
    requests: std::sync::Mutex<TokenBucket>,
    /// One window for each open request.
    awaited_bytes: Arc<AtomicU64>,
}

impl From<RateLimiter> for Downlink {
    fn from(limiter: RateLimiter) -> Self {
        let requests = TokenBucket::of_time(DOWNLINK_BURST).into();
        Self {
            limiter,
            line: DownloadPacer::default(),
            pieces: Mutex::default(),
            transfers: 0.into(),
            requests,
            awaited_bytes: Arc::default(),
        }
    }
}

impl Downlink {
    /// When another request may be sent, or `None` if one may be sent now.
    pub fn requests_held_until(&self) -> Option<Instant> {
        self.requests.lock().unwrap().debt_ends().max(self.line.requests_held_until())
    }

    /// Counts a request for this many bytes. Keep the result while the request is open, since a holder can stall in
    /// the middle of a reply too.
    pub fn charge_request(&self, bytes: u64) -> AwaitedReply {
        self.line.charge_request(bytes);
        let bytes = bytes.min(UNPACED_BYTES_MAX);
        let awaited_bytes = self.awaited_bytes.fetch_add(bytes, Relaxed) + bytes;
        if let Some(rate) = self.limiter.target_bytes_per_second() {
            let is_ahead = self.limiter.deficit() > DOWNLINK_BURST
                || self.limiter.spare_bytes().is_some_and(|spare_bytes| spare_bytes < awaited_bytes);
            let slowdown = if is_ahead { SLOWDOWN } else { 1.0 };
            self.requests.lock().unwrap().spend(bytes as f64 / rate as f64 * slowdown);
        }
        AwaitedReply { bytes, total: self.awaited_bytes.clone() }
    }

    /// How far one holder may send ahead of what has been read, if there is a limit or the line's rate is known.
    ///
    /// Under a limit, all transfers share one [`DOWNLINK_BURST`]. The transport's windows cannot do that: each transfer has a whole one, and
    /// they keep the size that they had at the start.
    pub fn unused_credit_bytes_max(&self) -> Option<u64> {
        let burst_bytes = |rate: u64| (rate as f64 * DOWNLINK_BURST.as_secs_f64()) as u64;
        let share =
            |rate| (burst_bytes(rate) / self.transfers.load(Relaxed).max(1) as u64).max(UNPACED_BYTES_MAX);
        self.limiter
            .bytes_per_second()
            .map(share)
            .into_iter()
            .chain(self.line.bytes_in(UNUSED_CREDIT_MAX))
            .min()
    }

    /// Counts a transfer as delivering, for as long as the result lives.
    pub fn share(&self) -> DownlinkShare<'_> {
        self.transfers.fetch_add(1, Relaxed);
        DownlinkShare(self)
    }

    /// How busy the link is, for a plan that weighs one more request.
    pub fn load(&self) -> assay_fetch::DownlinkLoad {
        let bytes_per_second =
            self.limiter.bytes_per_second().into_iter().chain(self.line.bytes_per_second()).min();
        assay_fetch::DownlinkLoad { bytes_per_second, transfers: self.transfers.load(Relaxed) }
    }
}

/// The room that one request keeps for a window of its reply.
pub struct AwaitedReply {
    bytes: u64,
    total: Arc<AtomicU64>,
}

impl Drop for AwaitedReply {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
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
    use std::{ops::Range, time::Duration};

    use assay_limits::{LinkDirection, WireBytes};

    use super::*;

    /// The least limit that a worker accepts. Less its headroom, it is 100 kB a second.
    const LIMIT: u64 = 125_000;

    /// How many requests of this size go out in ten seconds, at 100 kB/s.
    async fn requests_sent(bytes: u64, deficit_bytes: u64) -> usize {
        let wire = Arc::<WireBytes>::default();
        wire.add(0, deficit_bytes);
        let link = Downlink::from(RateLimiter::metered(Some(LIMIT), wire, LinkDirection::Down));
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

    /// The bytes that arrive in each ten seconds of a minute, at 100 kB/s. Each request is for 10 kB. Those of the
    /// `stalled` seconds are all answered at second 35, and the others at once.
    async fn bytes_in_each_period(stalled: Range<u64>) -> Vec<u64> {
        let wire = Arc::<WireBytes>::default();
        let link =
            Arc::new(Downlink::from(RateLimiter::metered(Some(LIMIT), wire.clone(), LinkDirection::Down)));
        let (mut awaited, mut counts) = (Vec::new(), Vec::new());
        for hundredths in 0..6000 {
            let second = hundredths / 100;
            if hundredths % 100 == 0 {
                let link = link.clone();
                tokio::spawn(async move { link.limiter.settle().await });
            }
            while link.requests_held_until().is_none() {
                let due = if stalled.contains(&second) { 35 } else { second };
                awaited.push((due, link.charge_request(10_000)));
            }
            for _ in awaited.extract_if(.., |(due, _)| *due <= second) {
                wire.add(0, 10_000);
                let link = link.clone();
                tokio::spawn(async move { link.share().pay(10_000).await });
            }
            counts.push(wire.received());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        counts.iter().zip(&counts[1000..]).map(|(before, after)| after - before).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_holder_that_stalls_and_then_answers_everything_at_once_does_not_break_the_limit() {
        for stalled in [20..21, 20..23, 15..20, 28..33] {
            let most = bytes_in_each_period(stalled.clone()).await.into_iter().max().unwrap();
            assert!(most <= 1_050_000, "{stalled:?}: {most}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn holders_that_answer_at_once_nearly_fill_the_limit_and_silent_ones_only_slow_the_rest() {
        let least = bytes_in_each_period(0..0).await.into_iter().min().unwrap();
        assert!(least >= 880_000, "{least}");
        // Until second 35, more is awaited than the limit passes in ten seconds.
        let from_second_20 = bytes_in_each_period(0..20).await[2000];
        assert!(from_second_20 >= 300_000, "{from_second_20}");
    }
}
