//! A byte rate shared by many streams.
//!
//! Over any period, no more passes than the rate allows for that period plus [`BURST`]. Waiting streams take
//! turns of one small quantum, so a short transfer is never stuck behind a long one.
//!
//! With a [`Meter`], a turn also pays for what has crossed the wire without asking: headers, acknowledgements,
//! handshakes, the session. None of those ever waits, so they cannot be starved; the streams make way instead.

use std::{
    io,
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
    time::Duration,
};

use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::Mutex,
    time::Instant,
};

/// How much unused allowance is kept. It makes up for timers that fire late, and for nothing more.
const BURST: Duration = Duration::from_millis(25);
/// On a fast link a turn lasts 5 ms, which is 62 kB at 100 Mbit/s.
const TURNS_PER_SECOND_MAX: u64 = 200;
/// Each turn wakes both ends and draws an acknowledgement, so on a slower link it has 16 packets...
const QUANTUM_PACKETS: u64 = 16;
/// ...unless that is over 40 ms of the link. A turn leaves as one burst, which the volunteer's own traffic waits behind.
const TURNS_PER_SECOND_MIN: u64 = 25;
const QUANTUM_PACKETS_MIN: u64 = 4;
/// The stream bytes that fit in one packet on any path.
const PACKET_PAYLOAD_BYTES: u64 = 1150;
const QUANTUM_BYTES_MAX: u64 = 256 << 10;
/// A turn pays at most this many quanta of debt, so that streams keep moving under any burst of dials.
const DEBT_QUANTA_PER_TURN: usize = 2;
/// Twice what 2,000 dials cost at 2 Mbit/s. More is written off, or a stranger's flood could slow us for days.
const DEBT_MAX: Duration = Duration::from_secs(120);

/// Clones share the allowance and the count. The default only counts.
#[derive(Clone)]
pub struct Limiter(Arc<Inner>);

struct Inner {
    pace: Pace,
    is_limited: AtomicBool,
    bytes: AtomicU64,
}

impl Default for Limiter {
    fn default() -> Self {
        Self::new(None)
    }
}

struct Pace {
    bytes_per_second: AtomicU64,
    meter: Option<Meter>,
    /// The lock's queue is the order of turns.
    paid: Mutex<Paid>,
    /// A copy of `Paid::bytes`, to be read without waiting for a turn.
    paid_bytes: AtomicU64,
}

struct Paid {
    bytes: u64,
    until: Instant,
}

/// Reads how many bytes have really crossed the wire.
pub struct Meter {
    pub direction: Direction,
    pub read: Box<dyn Fn() -> u64 + Send + Sync>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// A turn's bytes reach the meter after it.
    Up,
    /// They have passed the meter already.
    Down,
}

impl Limiter {
    /// Limits only the bytes that ask.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self::paced(bytes_per_second, None)
    }

    pub fn metered(bytes_per_second: Option<u64>, meter: Meter) -> Self {
        Self::paced(bytes_per_second, Some(meter))
    }

    fn paced(bytes_per_second: Option<u64>, meter: Option<Meter>) -> Self {
        let paid = Mutex::new(Paid { bytes: 0, until: Instant::now() });
        let pace = Pace { bytes_per_second: 1.into(), meter, paid, paid_bytes: 0.into() };
        let is_limited = bytes_per_second.is_some().into();
        let limiter = Self(Arc::new(Inner { pace, is_limited, bytes: 0.into() }));
        limiter.set_bytes_per_second(bytes_per_second);
        limiter
    }

    /// `None` while it only counts.
    fn pace(&self) -> Option<&Pace> {
        self.0.is_limited.load(Acquire).then_some(&self.0.pace)
    }

    pub fn bytes_per_second(&self) -> Option<u64> {
        self.pace().map(|pace| pace.bytes_per_second.load(Relaxed))
    }

    /// Changes the rate from the next turn on. With `None` it only counts.
    pub fn set_bytes_per_second(&self, rate: Option<u64>) {
        let pace = &self.0.pace;
        if let Some(rate) = rate {
            pace.bytes_per_second.store(rate.max(1), Relaxed);
        }
        // What crossed the wire while there was no limit is no debt.
        if let (None, Some(meter), Ok(mut paid)) = (self.pace(), &pace.meter, pace.paid.try_lock()) {
            paid.bytes = (meter.read)();
            pace.paid_bytes.store(paid.bytes, Relaxed);
        }
        self.0.is_limited.store(rate.is_some(), Release);
    }

    /// How many bytes have asked, and passed.
    pub fn bytes(&self) -> u64 {
        self.0.bytes.load(Relaxed)
    }

    /// The bytes that have crossed the wire, and are yet to be paid for.
    pub fn debt_bytes(&self) -> u64 {
        let Some(Pace { meter: Some(meter), paid_bytes, .. }) = self.pace() else { return 0 };
        (meter.read)().saturating_sub(paid_bytes.load(Relaxed))
    }

    /// The most that passes in one turn.
    pub fn quantum(&self) -> usize {
        let rate = self.bytes_per_second().unwrap_or(u64::MAX);
        let packets =
            (rate / TURNS_PER_SECOND_MIN / PACKET_PAYLOAD_BYTES).clamp(QUANTUM_PACKETS_MIN, QUANTUM_PACKETS);
        (rate / TURNS_PER_SECOND_MAX).clamp(packets * PACKET_PAYLOAD_BYTES, QUANTUM_BYTES_MAX) as usize
    }

    /// Waits until this many bytes may pass. If cancelled, it has used only the turns that it finished.
    pub async fn take(&self, mut bytes: usize) {
        let debt_bytes_max = DEBT_QUANTA_PER_TURN * self.quantum();
        while bytes > 0 {
            let turn = bytes.min(self.quantum());
            if let Some(pace) = self.pace() {
                pace.pay(turn as u64, debt_bytes_max as u64).await;
            }
            self.0.bytes.fetch_add(turn as u64, Relaxed);
            bytes -= turn;
        }
    }

    /// Lets idle time pay off debt, and forgets payments for bytes that were never sent. Call it now and then.
    pub(crate) async fn settle(&self) {
        let Some(pace @ Pace { meter: Some(meter), .. }) = self.pace() else { return };
        let mut paid = pace.paid.lock().await;
        let (idle, metered) = (paid.skip_idle_time(), (meter.read)());
        let least = metered.saturating_sub(pace.bytes_in(DEBT_MAX));
        paid.bytes = (paid.bytes + pace.bytes_in(idle)).clamp(least, metered);
        pace.paid_bytes.store(paid.bytes, Relaxed);
    }

    pub async fn write_all(&self, to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
        for chunk in bytes.chunks(self.quantum()) {
            self.take(chunk.len()).await;
            to.write_all(chunk).await?;
        }
        Ok(())
    }
}

impl Pace {
    async fn pay(&self, bytes: u64, debt_bytes_max: u64) {
        let mut paid = self.paid.lock().await;
        let price = self.price(bytes, paid.bytes).min(bytes + debt_bytes_max);
        paid.skip_idle_time();
        let until =
            paid.until + Duration::from_secs_f64(price as f64 / self.bytes_per_second.load(Relaxed) as f64);
        if until > Instant::now() {
            tokio::time::sleep_until(until).await;
        }
        *paid = Paid { bytes: paid.bytes + price, until };
        self.paid_bytes.store(paid.bytes, Relaxed);
    }

    /// What it takes to be out of debt after a turn of this many bytes.
    fn price(&self, bytes: u64, paid_bytes: u64) -> u64 {
        let Some(meter) = &self.meter else { return bytes };
        let debt = (meter.read)().saturating_sub(paid_bytes);
        if meter.direction == Direction::Up { debt + bytes } else { debt }
    }

    fn bytes_in(&self, time: Duration) -> u64 {
        (time.as_secs_f64() * self.bytes_per_second.load(Relaxed) as f64) as u64
    }
}

impl Paid {
    /// Gives up the unused allowance beyond [`BURST`], and says how much that was.
    fn skip_idle_time(&mut self) -> Duration {
        let idle = self.until.elapsed().saturating_sub(BURST);
        self.until += idle;
        idle
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_streams_together_get_the_rate_and_idling_saves_nothing_up() {
        for rate in [250_000, 12_500_000, 1_250_000_000] {
            let limiter = Limiter::new(Some(rate));
            tokio::time::sleep(Duration::from_secs(60)).await;
            let start = Instant::now();
            futures::future::join_all((0..10).map(|_| limiter.take(rate as usize))).await;
            assert!((9.97..10.01).contains(&start.elapsed().as_secs_f64()), "{rate}: {:?}", start.elapsed());
            assert_eq!(limiter.bytes(), 10 * rate);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_transfer_does_not_wait_for_a_long_one() {
        let limiter = Limiter::new(Some(250_000));
        tokio::select! {
            biased;
            () = limiter.take(30_000) => panic!("the long transfer went first"),
            () = limiter.take(10_000) => {}
        }
    }

    fn metered(direction: Direction) -> (Limiter, Arc<AtomicU64>) {
        let wire = Arc::new(AtomicU64::new(0));
        let counter = wire.clone();
        let meter = Meter { direction, read: Box::new(move || counter.load(Relaxed)) };
        (Limiter::metered(Some(250_000), meter), wire)
    }

    async fn send(up: &Limiter, wire: &AtomicU64, turns: u32, overhead_bytes: u64) {
        for _ in 0..turns {
            up.take(4000).await;
            wire.fetch_add(4000 + overhead_bytes, Relaxed);
        }
    }

    async fn seconds(work: impl Future<Output = ()>) -> f64 {
        let start = Instant::now();
        work.await;
        (start.elapsed().as_secs_f64() * 10.0).round() / 10.0
    }

    #[tokio::test(start_paused = true)]
    async fn streams_make_way_for_the_bytes_that_never_ask() {
        let (up, wire) = metered(Direction::Up);
        assert_eq!(seconds(send(&up, &wire, 500, 1000)).await, 10.0);

        // However early the bytes arrive, they are paid for once.
        let (down, wire) = metered(Direction::Down);
        wire.store(2_500_000, Relaxed);
        assert_eq!(seconds(down.take(2_000_000)).await, 10.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_slows_streams_to_a_third_and_not_for_ever() {
        let (up, wire) = metered(Direction::Up);
        wire.store(1 << 40, Relaxed);
        // Whole turns, since a short one repays as much debt as a full one. These take a second without debt.
        let turns = 250_000 / up.quantum() * up.quantum();
        assert_eq!(seconds(up.take(turns)).await, 3.0);
        up.settle().await;
        tokio::time::sleep(DEBT_MAX).await;
        up.settle().await;
        assert_eq!(seconds(up.take(250_000)).await, 1.0);
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_that_were_paid_for_and_never_sent_buy_no_others() {
        let (up, wire) = metered(Direction::Up);
        up.take(250_000).await;
        up.settle().await;
        wire.store(250_000, Relaxed);
        assert_eq!(seconds(send(&up, &wire, 125, 0)).await, 3.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_limit_can_be_lifted_and_set_again_and_the_time_between_leaves_no_debt() {
        let (up, wire) = metered(Direction::Up);
        up.set_bytes_per_second(None);
        assert_eq!(seconds(send(&up, &wire, 5000, 0)).await, 0.0);
        up.set_bytes_per_second(Some(125_000));
        assert_eq!(seconds(send(&up, &wire, 125, 0)).await, 4.0);
    }
}
