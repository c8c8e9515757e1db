//! A byte rate shared by many streams.
//!
//! Over any period, no more passes than the rate allows for that period plus [`BURST`]. Waiting streams take
//! turns of one small quantum, so a short transfer is never stuck behind a long one.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::Mutex,
    time::Instant,
};

/// How much unused allowance is kept. It makes up for timers that fire late, and for nothing more.
const BURST: Duration = Duration::from_millis(25);
/// A turn lasts 5 ms, which is 62 kB at 100 Mbit/s. Each wakes both ends, so even the slowest has three packets.
const TURNS_PER_SECOND: u64 = 200;
const QUANTUM_BYTES_MIN: u64 = 4200;
const QUANTUM_BYTES_MAX: u64 = 256 << 10;

/// Clones share the allowance and the count. The default only counts.
#[derive(Clone, Debug, Default)]
pub struct Limiter(Arc<Inner>);

#[derive(Debug, Default)]
struct Inner {
    pace: Option<Pace>,
    bytes: AtomicU64,
}

#[derive(Debug)]
struct Pace {
    bytes_per_second: u64,
    /// When the bytes let through so far are paid for. The lock's queue is the order of turns.
    paid_until: Mutex<Instant>,
}

impl Limiter {
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        let pace = |rate: u64| Pace { bytes_per_second: rate.max(1), paid_until: Mutex::new(Instant::now()) };
        Self(Arc::new(Inner { pace: bytes_per_second.map(pace), bytes: AtomicU64::new(0) }))
    }

    pub fn bytes_per_second(&self) -> Option<u64> {
        self.0.pace.as_ref().map(|pace| pace.bytes_per_second)
    }

    /// How many bytes have passed.
    pub fn bytes(&self) -> u64 {
        self.0.bytes.load(Relaxed)
    }

    /// The most that passes in one turn.
    pub fn quantum(&self) -> usize {
        let turn = self.bytes_per_second().map_or(u64::MAX, |rate| rate / TURNS_PER_SECOND);
        turn.clamp(QUANTUM_BYTES_MIN, QUANTUM_BYTES_MAX) as usize
    }

    /// Waits until this many bytes may pass. If cancelled, it has used only the turns that it finished.
    pub async fn take(&self, mut bytes: usize) {
        while bytes > 0 {
            let turn = bytes.min(self.quantum());
            if let Some(pace) = &self.0.pace {
                pace.pay(turn).await;
            }
            self.0.bytes.fetch_add(turn as u64, Relaxed);
            bytes -= turn;
        }
    }

    pub async fn write_all(&self, to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
        for chunk in bytes.chunks(self.quantum()) {
            self.take(chunk.len()).await;
            to.write_all(chunk).await?;
        }
        Ok(())
    }

    /// Pays for bytes once they have arrived, so that a stalled peer uses up nothing.
    pub async fn read_exact(&self, from: &mut (impl AsyncRead + Unpin), into: &mut [u8]) -> io::Result<()> {
        for chunk in into.chunks_mut(self.quantum()) {
            from.read_exact(chunk).await?;
            self.take(chunk.len()).await;
        }
        Ok(())
    }
}

impl Pace {
    async fn pay(&self, bytes: usize) {
        let mut paid_until = self.paid_until.lock().await;
        let now = Instant::now();
        let start = now.checked_sub(BURST).unwrap_or(now).max(*paid_until);
        let due = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        if due > now {
            tokio::time::sleep_until(due).await;
        }
        *paid_until = due;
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
}
