//! A limit on the bytes a second that many streams may send, or read, together.
//!
//! Over any period, no more passes than the rate allows for that period plus [`BURST`]. Waiting streams pass one
//! small *quantum* each, round-robin, so a short transfer is never stuck behind a long one.
//!
//! A volunteer's limit must also hold for the bytes that no stream asks for: headers, acknowledgements, handshakes and
//! the session with a coordinator. Making those wait would break connections. So a limiter can be given a
//! [count of the wire](WireBytes). Whatever that has counted beyond the bytes paid for is the *deficit*, and each quantum
//! pays off some of it. The streams then slow down to make room for the overhead.
//!
//! The limit is the lower of two rates: the *ceiling* that a person has set, and what the *line* can spare just now.

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::{Mutex, Notify},
    time::{Instant, sleep_until},
};
use tokio_util::bytes::Bytes;

use crate::{
    TokenBucket, WireBytes,
    params::{AVERAGING_PERIOD, BURST, DEFICIT_MAX, LINE_DEFICIT_MAX},
};

/// On a fast link a quantum lasts 5 ms, which is 62 kB at 100 Mbit/s.
const QUANTA_PER_SECOND_MAX: u64 = 200;
/// Each quantum wakes both ends and draws an acknowledgement, so on a slower link it has 16 packets...
const QUANTUM_PACKETS: u64 = 16;
/// ...unless that is over 40 ms of the link. A quantum leaves as one burst, which the volunteer's own traffic waits behind.
const QUANTA_PER_SECOND_MIN: u64 = 25;
const QUANTUM_PACKETS_MIN: u64 = 4;
/// Where the line's own rate is known, a quantum takes no more than 10 ms of it, or else is one packet.
const LINE_QUANTA_PER_SECOND_MIN: u64 = 100;
/// The stream bytes that fit in one packet on any path.
const PACKET_PAYLOAD_BYTES: u64 = 1150;
const QUANTUM_BYTES_MAX: u64 = 256 << 10;
/// Each quantum pays off at most this many quanta of deficit, so that streams keep moving under any burst of dials.
const DEFICIT_QUANTA_PER_QUANTUM: u64 = 2;
/// A receiver cannot slow down what it has not asked for, such as other peers' dials. So it leaves this much of a
/// download limit unused, but no more than a fifth. That is room for a burst of 250 kB in any ten seconds.
const HEADROOM_BYTES_PER_SECOND: u64 = 25_000;
const HEADROOM_ONE_IN: u64 = 5;

/// One direction of a link, limited to a number of bytes a second. Clones share the limit and the count.
///
/// The default has no limit, and only counts.
#[derive(Clone)]
pub struct RateLimiter(Arc<Shared>, Arc<AtomicU64>);

struct Shared {
    /// In bytes a second. Each is zero while there is none.
    ceiling: AtomicU64,
    line: AtomicU64,
    /// What may pass beyond the limit just now, since [others leave it unused](crate::Lender).
    borrowed: AtomicU64,
    is_used: Notify,
    /// The link's time. The lock is first come, first served, which makes the round-robin.
    bucket: Mutex<TokenBucket>,
    /// See [`RateLimiter::socket_queue`].
    socket_queue: Mutex<()>,
    wire: Option<WireCounter>,
    /// How much of the wire's count has been paid for. It changes only under the bucket's lock.
    paid_bytes: AtomicU64,
    /// The wire's count at each settling, oldest first. Only the first is older than [`AVERAGING_PERIOD`].
    wire_history: std::sync::Mutex<VecDeque<(Instant, u64)>>,
}

/// One direction of a [`WireBytes`].
struct WireCounter {
    direction: LinkDirection,
    bytes: Arc<WireBytes>,
}

impl WireCounter {
    fn read(&self) -> u64 {
        if self.direction == LinkDirection::Up { self.bytes.sent() } else { self.bytes.received() }
    }
}

/// Both directions of a server's link. Clones share the limits.
#[derive(Clone, Default)]
pub struct Link {
    /// What it sends.
    pub up: RateLimiter,
    /// What it receives.
    pub down: RateLimiter,
}

/// A direction of a node's link to the internet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkDirection {
    /// Sending. A quantum is paid for before it reaches the wire.
    Up,
    /// Receiving. A quantum has crossed the wire before it is read and paid for.
    Down,
}

impl Default for RateLimiter {
    fn default() -> Self {
        Self::new(None)
    }
}

impl RateLimiter {
    /// Limits only the bytes that are passed to it. With `None` it only counts them.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self::with(bytes_per_second, None)
    }

    /// Limits all that `wire` counts, by slowing the bytes that are passed to it. Run
    /// [`keep_settling`](Self::keep_settling) beside it.
    pub fn metered(bytes_per_second: Option<u64>, wire: Arc<WireBytes>, direction: LinkDirection) -> Self {
        Self::with(bytes_per_second, Some(WireCounter { direction, bytes: wire }))
    }

    fn with(bytes_per_second: Option<u64>, wire: Option<WireCounter>) -> Self {
        let shared = Shared {
            ceiling: encode(bytes_per_second).into(),
            line: 0.into(),
            borrowed: 0.into(),
            is_used: Notify::new(),
            bucket: Mutex::new(TokenBucket::of_time(BURST)),
            socket_queue: Mutex::default(),
            wire,
            paid_bytes: 0.into(),
            wire_history: Default::default(),
        };
        Self(Arc::new(shared), Arc::default())
    }

    /// Shares this limit, and has a [count](Self::bytes) of its own.
    pub fn counted_apart(&self) -> Self {
        Self(self.0.clone(), Arc::default())
    }

    /// Passes a stream on a quantum at a time, so that it never falls silent for long, however many share the limit.
    pub fn pace<E: Send + 'static>(
        &self,
        chunks: impl Stream<Item = Result<Bytes, E>> + Send + 'static,
    ) -> BoxStream<'static, Result<Bytes, E>> {
        if self.bytes_per_second().is_none() {
            return chunks.boxed();
        }
        let limiter = self.clone();
        let in_quanta = move |chunk| {
            stream::unfold((limiter.clone(), chunk), |(limiter, mut rest): (Self, Bytes)| async move {
                let quantum = rest.split_to(limiter.quantum().min(rest.len()));
                limiter.take(quantum.len()).await;
                (!quantum.is_empty()).then(|| (Ok(quantum), (limiter, rest)))
            })
        };
        chunks.map_ok(in_quanta).try_flatten().boxed()
    }

    /// The limit, if there is one.
    pub fn bytes_per_second(&self) -> Option<u64> {
        decode(&self.0.ceiling).into_iter().chain(decode(&self.0.line)).min()
    }

    /// The limit, and what is [borrowed](crate::Lender) on top of it just now.
    pub fn bytes_per_second_with_loan(&self) -> Option<u64> {
        Some(self.bytes_per_second()?.saturating_add(self.0.borrowed.load(Relaxed)))
    }

    /// The rate that the limiter aims at: the limit, less the headroom that a metered download keeps under its ceiling.
    pub fn target_bytes_per_second(&self) -> Option<u64> {
        self.under_ceiling().into_iter().chain(decode(&self.0.line)).min()
    }

    fn under_ceiling(&self) -> Option<u64> {
        let limit = decode(&self.0.ceiling)?;
        let is_download = self.0.wire.as_ref().is_some_and(|wire| wire.direction == LinkDirection::Down);
        Some(if is_download { limit - HEADROOM_BYTES_PER_SECOND.min(limit / HEADROOM_ONE_IN) } else { limit })
    }

    /// Changes the ceiling from the next quantum on.
    pub fn set_bytes_per_second(&self, rate: Option<u64>) {
        // What crossed the wire while there was no limit is not a deficit.
        if let (None, Some(wire), Ok(_lock)) =
            (self.bytes_per_second(), &self.0.wire, self.0.bucket.try_lock())
        {
            self.0.paid_bytes.store(wire.read(), Relaxed);
        }
        self.0.ceiling.store(encode(rate), Relaxed);
    }

    /// What the line can spare, if that is known.
    pub fn line_bytes_per_second(&self) -> Option<u64> {
        decode(&self.0.line)
    }

    /// Says what the line can spare, from the next quantum on.
    pub fn set_line_bytes_per_second(&self, rate: u64) {
        self.0.line.store(encode(Some(rate)), Relaxed);
    }

    pub(crate) fn set_borrowed_bytes_per_second(&self, rate: u64) {
        self.0.borrowed.store(rate, Relaxed);
    }

    /// All that has passed the limit so far, whoever has counted it.
    pub fn paid_bytes(&self) -> u64 {
        self.0.paid_bytes.load(Relaxed)
    }

    /// Where packets that were not paid for in advance wait for the line, first come, first served. Each quantum passes it too.
    /// Otherwise streams would lengthen that queue whenever the socket fell behind, until handshakes timed out in it.
    pub fn socket_queue(&self) -> &Mutex<()> {
        &self.0.socket_queue
    }

    /// Waits until the next call of [`take`](Self::take).
    pub async fn used(&self) {
        self.0.is_used.notified().await;
    }

    /// How many bytes have been passed through [`take`](Self::take) so far. It leaves out the overhead on the wire.
    pub fn bytes(&self) -> u64 {
        self.1.load(Relaxed)
    }

    /// All that has crossed the wire in this direction, or zero without a count of it.
    pub fn wire_bytes(&self) -> u64 {
        self.0.wire.as_ref().map_or(0, WireCounter::read)
    }

    /// How long the link needs to pay for the bytes that have crossed the wire unpaid. It is zero without a limit.
    pub fn deficit(&self) -> Duration {
        let seconds = self.target_bytes_per_second().map(|rate| self.deficit_bytes() as f64 / rate as f64);
        Duration::try_from_secs_f64(seconds.unwrap_or(0.0)).unwrap_or(Duration::MAX)
    }

    /// How many more bytes could cross the wire at once, without taking the last ten seconds over the ceiling. It is
    /// `None` without one, or without a count of the wire.
    pub fn spare_bytes(&self) -> Option<u64> {
        let (rate, counted_bytes) = (self.under_ceiling()?, self.0.wire.as_ref()?.read());
        let earlier_bytes = self.0.wire_history.lock().unwrap().front().map_or(0, |&(_, bytes)| bytes);
        let allowed_bytes = rate.saturating_mul(AVERAGING_PERIOD.as_secs());
        Some(allowed_bytes.saturating_sub(counted_bytes.saturating_sub(earlier_bytes)))
    }

    fn record_wire_count(&self) {
        let Some(wire) = &self.0.wire else { return };
        let mut history = self.0.wire_history.lock().unwrap();
        history.push_back((Instant::now(), wire.read()));
        while history.get(1).is_some_and(|(at, _)| at.elapsed() >= AVERAGING_PERIOD) {
            history.pop_front();
        }
    }

    fn deficit_bytes(&self) -> u64 {
        self.0.wire.as_ref().map_or(0, |wire| wire.read().saturating_sub(self.0.paid_bytes.load(Relaxed)))
    }

    /// The most bytes that one stream passes before the next waiting stream goes.
    pub fn quantum(&self) -> usize {
        let rate = self.bytes_per_second_with_loan().unwrap_or(u64::MAX);
        let packets =
            (rate / QUANTA_PER_SECOND_MIN / PACKET_PAYLOAD_BYTES).clamp(QUANTUM_PACKETS_MIN, QUANTUM_PACKETS);
        let bytes = (rate / QUANTA_PER_SECOND_MAX).clamp(packets * PACKET_PAYLOAD_BYTES, QUANTUM_BYTES_MAX);
        let line_packets =
            decode(&self.0.line).unwrap_or(u64::MAX) / LINE_QUANTA_PER_SECOND_MIN / PACKET_PAYLOAD_BYTES;
        bytes.min(line_packets.max(1) * PACKET_PAYLOAD_BYTES) as usize
    }

    /// Waits until this many bytes may pass. If cancelled, it has used only the quanta that it finished.
    pub async fn take(&self, mut bytes: usize) {
        self.0.is_used.notify_waiters();
        while bytes > 0 {
            let quantum = bytes.min(self.quantum());
            if let Some(wire) = &self.0.wire {
                wire.bytes.until_allowed().await;
            }
            if let Some(rate) = self.target_bytes_per_second() {
                self.pay(quantum as u64, rate).await;
            }
            self.1.fetch_add(quantum as u64, Relaxed);
            bytes -= quantum;
        }
    }

    /// Writes `bytes` a quantum at a time, within the limit.
    pub async fn write_all(&self, to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
        for chunk in bytes.chunks(self.quantum()) {
            self.take(chunk.len()).await;
            to.write_all(chunk).await?;
            to.flush().await?;
        }
        Ok(())
    }

    /// Once a second, lets idle time pay off the deficit, and forgets payments for bytes that were never sent.
    pub async fn keep_settling(self) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            self.settle().await;
        }
    }

    /// One step of [`keep_settling`](Self::keep_settling).
    pub async fn settle(&self) {
        self.record_wire_count();
        let (Some(rate), Some(wire)) = (self.target_bytes_per_second(), &self.0.wire) else { return };
        let mut bucket = self.0.bucket.lock().await;
        let (idle_bytes, counted_bytes) = ((bucket.refill() * rate as f64) as u64, wire.read());
        // Some of what is paid for still waits for a connection's window, and would be charged again when it leaves.
        let waiting_bytes = if self.under_ceiling() == Some(rate) {
            0
        } else {
            (rate as f64 * LINE_DEFICIT_MAX.as_secs_f64()) as u64
        };
        let paid_bytes = self.0.paid_bytes.load(Relaxed);
        let settled_bytes = paid_bytes.saturating_add(idle_bytes).min(counted_bytes);
        self.0.paid_bytes.store(settled_bytes.max(paid_bytes.min(counted_bytes + waiting_bytes)), Relaxed);
        self.write_off_old_deficit(rate);
    }

    fn write_off_old_deficit(&self, rate: u64) {
        let remembered = if self.under_ceiling() == Some(rate) { DEFICIT_MAX } else { LINE_DEFICIT_MAX };
        let kept_bytes = (rate as f64 * remembered.as_secs_f64()) as u64;
        self.0.paid_bytes.fetch_add(self.deficit_bytes().saturating_sub(kept_bytes), Relaxed);
    }

    async fn pay(&self, bytes: u64, rate: u64) {
        let mut bucket = self.0.bucket.lock().await;
        drop(self.0.socket_queue.lock().await);
        self.write_off_old_deficit(rate);
        let price = self.price(bytes);
        // Spend from a copy, so that a caller who gives up during the wait has spent nothing.
        let mut after = *bucket;
        after.spend(price as f64 / rate.saturating_add(self.0.borrowed.load(Relaxed)) as f64);
        if let Some(paid_at) = after.debt_ends() {
            sleep_until(paid_at).await;
        }
        *bucket = after;
        self.0.paid_bytes.fetch_add(price, Relaxed);
    }

    /// What a quantum of this many bytes costs, with its share of the deficit.
    fn price(&self, bytes: u64) -> u64 {
        let owed = match self.0.wire.as_ref().map(|wire| wire.direction) {
            None => bytes,
            Some(LinkDirection::Up) => self.deficit_bytes() + bytes,
            Some(LinkDirection::Down) => self.deficit_bytes(),
        };
        owed.min(bytes + DEFICIT_QUANTA_PER_QUANTUM * self.quantum() as u64)
    }
}

/// A limit as it is stored: zero for none, and otherwise at least one.
fn encode(bytes_per_second: Option<u64>) -> u64 {
    bytes_per_second.map_or(0, |rate| rate.max(1))
}

fn decode(stored: &AtomicU64) -> Option<u64> {
    Some(stored.load(Relaxed)).filter(|&rate| rate > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_streams_together_get_the_rate_and_idling_saves_nothing_up() {
        for rate in [250_000, 12_500_000, 1_250_000_000] {
            let limiter = RateLimiter::new(Some(rate));
            tokio::time::sleep(Duration::from_secs(60)).await;
            let start = Instant::now();
            futures::future::join_all((0..10).map(|_| limiter.take(rate as usize))).await;
            assert!((9.97..10.01).contains(&start.elapsed().as_secs_f64()), "{rate}: {:?}", start.elapsed());
            assert_eq!(limiter.bytes(), 10 * rate);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_transfer_does_not_wait_for_a_long_one() {
        let limiter = RateLimiter::new(Some(250_000));
        tokio::select! {
            biased;
            () = limiter.take(30_000) => panic!("the long transfer went first"),
            () = limiter.take(10_000) => {}
        }
    }

    fn metered(direction: LinkDirection) -> (RateLimiter, Arc<WireBytes>) {
        let wire = Arc::<WireBytes>::default();
        (RateLimiter::metered(Some(250_000), wire.clone(), direction), wire)
    }

    async fn send(up: &RateLimiter, wire: &WireBytes, quanta: u32, overhead_bytes: u64) {
        for _ in 0..quanta {
            up.take(4000).await;
            wire.add(4000 + overhead_bytes, 0);
        }
    }

    async fn seconds(work: impl Future<Output = ()>) -> f64 {
        let start = Instant::now();
        work.await;
        (start.elapsed().as_secs_f64() * 10.0).round() / 10.0
    }

    #[tokio::test(start_paused = true)]
    async fn streams_make_way_for_the_bytes_that_never_ask() {
        let (up, wire) = metered(LinkDirection::Up);
        assert_eq!(seconds(send(&up, &wire, 500, 1000)).await, 10.0);

        // However early the bytes arrive, they are paid for once. A tenth of this limit is headroom.
        let (down, wire) = metered(LinkDirection::Down);
        wire.add(0, 2_250_000);
        assert_eq!(seconds(down.take(1_800_000)).await, 10.0);
    }

    #[tokio::test(start_paused = true)]
    async fn the_lower_of_the_ceiling_and_the_line_holds_and_the_line_soon_forgets_a_burst() {
        let (up, wire) = metered(LinkDirection::Up);
        up.set_line_bytes_per_second(1_000_000);
        assert_eq!(seconds(send(&up, &wire, 625, 0)).await, 10.0);
        up.set_line_bytes_per_second(125_000);
        assert_eq!(up.quantum(), 1150);
        wire.add(1 << 30, 0);
        assert_eq!(seconds(send(&up, &wire, 320, 0)).await, 10.5);
    }

    #[test]
    fn only_a_download_keeps_headroom_and_a_fast_one_hardly_any() {
        let target = |direction, limit| {
            let (limiter, _) = metered(direction);
            limiter.set_bytes_per_second(Some(limit));
            limiter.target_bytes_per_second().unwrap()
        };
        assert_eq!(target(LinkDirection::Up, 125_000), 125_000);
        assert_eq!(target(LinkDirection::Down, 125_000), 100_000);
        assert_eq!(target(LinkDirection::Down, 6_250_000), 6_225_000);
        assert_eq!(target(LinkDirection::Down, 1), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_slows_streams_to_a_third_and_not_for_ever() {
        let (up, wire) = metered(LinkDirection::Up);
        wire.add(1 << 40, 0);
        // Whole quanta, since a short one pays off as much deficit as a full one. Without a deficit these take a second.
        let quanta = 250_000 / up.quantum() * up.quantum();
        assert_eq!(seconds(up.take(quanta)).await, 3.0);
        up.settle().await;
        tokio::time::sleep(DEFICIT_MAX).await;
        up.settle().await;
        assert_eq!(seconds(up.take(250_000)).await, 1.0);
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_that_were_paid_for_and_never_sent_buy_no_others() {
        let (up, wire) = metered(LinkDirection::Up);
        up.take(250_000).await;
        up.settle().await;
        wire.add(250_000, 0);
        assert_eq!(seconds(send(&up, &wire, 125, 0)).await, 3.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_limit_can_be_lifted_and_set_again_and_the_time_between_leaves_no_deficit() {
        let (up, wire) = metered(LinkDirection::Up);
        up.set_bytes_per_second(None);
        assert_eq!(seconds(send(&up, &wire, 5000, 0)).await, 0.0);
        up.set_bytes_per_second(Some(125_000));
        assert_eq!(seconds(send(&up, &wire, 125, 0)).await, 4.0);
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_passes_beyond_the_count_that_is_allowed() {
        let (up, wire) = metered(LinkDirection::Up);
        for allowed_bytes in [20_000, 40_000] {
            wire.allow_up_to(Some(allowed_bytes));
            let _ = tokio::time::timeout(Duration::from_secs(60), send(&up, &wire, 100, 0)).await;
            assert_eq!(wire.sent(), allowed_bytes);
        }
        tokio::join!(send(&up, &wire, 100, 0), async { wire.allow_up_to(None) });
    }
}
