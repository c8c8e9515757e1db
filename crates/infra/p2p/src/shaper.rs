//! Holds QUIC's packets to the rate of the line.
//!
//! Streams already pass the worker's rate limiter, but that is not when their bytes leave. A new connection keeps them
//! until its congestion window has grown, and then several catch up at once. Handshakes, when hundreds of readers dial
//! together, pass no limiter at all. Here such bursts wait in the PC, where the owner's packets need not wait behind them.

use std::{
    fmt, io,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, ready},
};

use assay_limits::{BURST, RateLimiter, TokenBucket};
use futures::{FutureExt, future::BoxFuture};
use quinn::UdpPoller;
use tokio::time::sleep_until;

/// Packets may leave a little faster than the limiter lets bytes in, so that a backlog shrinks.
const CATCHING_UP: f64 = 1.05;

pub(crate) struct Shaper {
    up: RateLimiter,
    /// The line's time.
    bucket: Mutex<TokenBucket>,
}

impl Shaper {
    pub fn new(up: RateLimiter) -> Self {
        Self { up, bucket: TokenBucket::of_time(BURST).into() }
    }

    /// The most that one connection should send in its turn.
    pub fn turn_bytes(&self) -> usize {
        self.up.line_bytes_per_second().map_or(usize::MAX, |_| self.up.quantum())
    }

    pub fn charge(&self, bytes: u64) {
        if let Some(rate) = self.up.line_bytes_per_second() {
            self.bucket.lock().unwrap().spend(bytes as f64 / (rate as f64 * CATCHING_UP));
        }
    }

    async fn turn(self: Arc<Self>) {
        let _first_in_line = self.up.socket_queue().lock().await;
        let debt_ends = || self.bucket.lock().unwrap().debt_ends();
        while let Some(paid_at) = debt_ends() {
            sleep_until(paid_at).await;
        }
    }
}

/// QUIC asks this before each of a connection's transmissions.
pub(crate) struct ShapedPoller {
    pub shaper: Arc<Shaper>,
    pub socket: Pin<Box<dyn UdpPoller>>,
    /// In a mutex only because QUIC wants it `Sync`.
    pub turn: Mutex<Option<BoxFuture<'static, ()>>>,
}

impl UdpPoller for ShapedPoller {
    fn poll_writable(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let Self { shaper, socket, turn } = self.get_mut();
        if shaper.up.line_bytes_per_second().is_some() {
            let turn = turn.get_mut().unwrap();
            ready!(turn.get_or_insert_with(|| shaper.clone().turn().boxed()).poll_unpin(cx));
            *turn = None;
        }
        socket.as_mut().poll_writable(cx)
    }
}

impl fmt::Debug for Shaper {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Shaper").finish_non_exhaustive()
    }
}

impl fmt::Debug for ShapedPoller {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("ShapedPoller").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::Instant;

    use super::*;

    const RATE: u64 = 250_000;

    fn shaper() -> Arc<Shaper> {
        let up = RateLimiter::default();
        up.set_line_bytes_per_second(RATE);
        Shaper::new(up).into()
    }

    /// Otherwise the queue would grow until handshakes timed out in it.
    #[tokio::test(start_paused = true)]
    async fn no_piece_is_let_in_while_packets_wait_at_the_socket() {
        let (shaper, began) = (shaper(), Instant::now());
        shaper.charge(2 * RATE);
        let piece = async {
            shaper.up.take(1000).await;
            began.elapsed()
        };
        let ((), waited) = tokio::join!(biased; shaper.clone().turn(), piece);
        assert!(waited > Duration::from_secs(1), "{waited:?}");
    }

    /// A worker that seldom gets a core would otherwise let pieces in faster than its packets leave.
    #[tokio::test(start_paused = true)]
    async fn what_the_limiter_lets_in_at_once_after_a_pause_leaves_at_once() {
        let (shaper, mut bytes) = (shaper(), 0);
        tokio::time::sleep(Duration::from_secs(1)).await;
        while shaper.up.take(100).now_or_never().is_some() {
            bytes += 100;
        }
        shaper.charge(bytes);
        assert!(bytes > RATE / 50 && shaper.turn().now_or_never().is_some(), "{bytes}");
    }
}
