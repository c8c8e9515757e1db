//! How much a worker may say.
//!
//! A fixed rate would either let 500 liars drown a coordinator or slow a fast honest worker. So the rate is low,
//! and each assignment buys a few more messages. A worker that overspends is not cut off, only read more slowly.

use std::time::Duration;

use tokio::time::Instant;

/// A message costs at most 0.1 ms, so 500 flooding workers cost the grid at most 2.5 cores.
const MESSAGES_PER_SECOND: f64 = 50.0;
/// What a quiet worker saves up: enough to report a shelf full of evictions.
const SAVINGS_MAX: f64 = 2000.0;
/// An answer, with a complaint or an eviction to spare.
const MESSAGES_PER_ASSIGNMENT: f64 = 3.0;
/// Long frames count as several messages. A ticket, whose signature must be checked, is about 150 bytes.
const BYTES_PER_MESSAGE: f64 = 1024.0;

pub(super) struct Allowance {
    messages: f64,
    as_of: Instant,
}

impl Allowance {
    pub fn new() -> Self {
        Self { messages: SAVINGS_MAX, as_of: Instant::now() }
    }

    pub fn reward_assignment(&mut self) {
        self.messages = (self.messages + MESSAGES_PER_ASSIGNMENT).min(10.0 * SAVINGS_MAX);
    }

    /// Pays for a frame, and says how long to wait before reading the next.
    pub fn spend(&mut self, bytes: usize) -> Duration {
        let now = Instant::now();
        let earned = (now - self.as_of).as_secs_f64() * MESSAGES_PER_SECOND;
        self.messages = (self.messages + earned).min(self.messages.max(SAVINGS_MAX));
        self.messages -= 1.0 + bytes as f64 / BYTES_PER_MESSAGE;
        self.as_of = now;
        Duration::from_secs_f64((-self.messages).max(0.0) / MESSAGES_PER_SECOND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_slowed_to_the_base_rate() {
        let (mut allowance, start) = (Allowance::new(), Instant::now());
        for _ in 0..7000 {
            tokio::time::sleep(allowance.spend(0)).await;
        }
        assert_eq!(start.elapsed().as_secs_f64().round(), 100.0);
    }

    #[tokio::test(start_paused = true)]
    async fn answers_to_assignments_never_wait() {
        let mut allowance = Allowance::new();
        for _ in 0..100_000 {
            allowance.reward_assignment();
            assert_eq!(allowance.spend(400), Duration::ZERO);
        }
    }
}
