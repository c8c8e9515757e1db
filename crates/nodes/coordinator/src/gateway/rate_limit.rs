//! The limit on how many messages a worker may send: a token bucket for each worker.
//!
//! A fixed rate would either let 500 hostile workers overload a coordinator, or slow a fast honest worker. So the base
//! rate is low, and each assignment adds a few tokens. A worker that exceeds its limit is not disconnected, only read
//! more slowly. Its bucket outlasts its session, or it could reset the limit by reconnecting.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_limits::TokenBucket;
use assay_protocol::AttemptId;
use tokio::time::Instant;

/// A message costs at most 0.1 ms, so 500 flooding workers cost the grid at most 2.5 cores. An honest runner's progress
/// reports take at most 20 of these, and usually one in two heartbeats.
const MESSAGES_PER_SECOND: f64 = 50.0;
/// The most tokens that a quiet worker accumulates: enough to report a whole disk of evictions.
const BURST_MAX: f64 = 2000.0;
/// An answer, with a progress report and an eviction to spare.
const MESSAGES_PER_ASSIGNMENT: f64 = 3.0;
/// Long frames count as several messages. A fetch capability, whose signature must be checked, is about 150 bytes.
const BYTES_PER_MESSAGE: f64 = 1024.0;
/// A new address is sent on to every reader of the worker's outputs. An honest worker has at most one in 15 s.
const MESSAGES_PER_MOVE: f64 = 500.0;

/// The limiters of runners that have a session, and of those that left before their bucket had refilled.
#[derive(Default)]
pub(super) struct MessageRateLimiters(Mutex<HashMap<NodeId, Arc<Mutex<MessageRateLimiter>>>>);

impl MessageRateLimiters {
    pub fn of(&self, runner: NodeId) -> Arc<Mutex<MessageRateLimiter>> {
        self.0
            .lock()
            .unwrap()
            .entry(runner)
            .or_insert_with(|| Mutex::new(MessageRateLimiter::new()).into())
            .clone()
    }

    pub fn forget_refilled(&self) {
        let is_kept = |kept: &Arc<Mutex<MessageRateLimiter>>| {
            Arc::strong_count(kept) > 1 || !kept.lock().unwrap().tokens.is_full()
        };
        self.0.lock().unwrap().retain(|_, rate_limiter| is_kept(rate_limiter));
    }
}

/// One runner's token bucket. A token is one short message, and the balance may be negative.
pub(super) struct MessageRateLimiter {
    tokens: TokenBucket,
    /// The latest attempt that an inventory has listed.
    last_brought: Option<AttemptId>,
}

impl MessageRateLimiter {
    fn new() -> Self {
        Self { tokens: TokenBucket::new(MESSAGES_PER_SECOND, BURST_MAX), last_brought: None }
    }

    pub fn reward_assignment(&mut self) {
        self.tokens.grant(MESSAGES_PER_ASSIGNMENT, 10.0 * BURST_MAX);
    }

    /// Attempts that were assigned through another gateway are answered here too. Each is rewarded only once.
    pub fn reward_brought(&mut self, attempts: impl Iterator<Item = AttemptId>) {
        let rewarded = self.last_brought;
        for attempt in attempts.map(Some).filter(|&it| it > rewarded) {
            self.last_brought = self.last_brought.max(attempt);
            self.reward_assignment();
        }
    }

    /// Pays for a frame.
    pub fn spend(&mut self, bytes: usize) {
        self.tokens.spend(1.0 + bytes as f64 / BYTES_PER_MESSAGE);
    }

    /// Pays for a [`Report::Moved`](assay_protocol::Report::Moved).
    pub fn spend_on_move(&mut self) {
        self.tokens.spend(MESSAGES_PER_MOVE);
    }

    /// How long to wait before reading the next frame.
    pub fn delay(&self) -> Duration {
        self.tokens.debt_ends().map_or(Duration::ZERO, |ends| ends - Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_slowed_to_the_base_rate() {
        let (mut rate_limiter, start) = (MessageRateLimiter::new(), Instant::now());
        for _ in 0..7000 {
            rate_limiter.spend(0);
            tokio::time::sleep(rate_limiter.delay()).await;
        }
        assert_eq!(start.elapsed().as_secs_f64().round(), 100.0);
    }

    #[tokio::test(start_paused = true)]
    async fn answers_to_assignments_never_wait() {
        let mut rate_limiter = MessageRateLimiter::new();
        for _ in 0..100_000 {
            rate_limiter.reward_assignment();
            rate_limiter.spend(400);
            assert_eq!(rate_limiter.delay(), Duration::ZERO);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn answers_to_attempts_from_another_gateway_do_not_wait_but_listing_them_again_earns_nothing() {
        let mut rate_limiter = MessageRateLimiter::new();
        let has_waited = [(); 2].map(|()| {
            rate_limiter.reward_brought((0..5000).map(AttemptId));
            (0..10_000).for_each(|_| rate_limiter.spend(400));
            !rate_limiter.delay().is_zero()
        });
        assert_eq!(has_waited, [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_debt_outlasts_its_session_and_is_forgotten_once_it_is_made_up() {
        let (rate_limiters, runner) = (MessageRateLimiters::default(), NodeId::from_bytes([1; 32]));
        rate_limiters.of(runner).lock().unwrap().spend(2499 << 10);
        rate_limiters.forget_refilled();
        assert_eq!(rate_limiters.of(runner).lock().unwrap().delay(), Duration::from_secs(10));

        tokio::time::sleep(Duration::from_secs(51)).await;
        rate_limiters.forget_refilled();
        assert!(rate_limiters.0.lock().unwrap().is_empty());
    }
}
