//! How much a worker may say.
//!
//! A fixed rate would either let 500 liars drown a coordinator or slow a fast honest worker. So the rate is low,
//! and each assignment buys a few more messages. A worker that overspends is not cut off, only read more slowly.
//! Its debt outlasts its session, or it would only have to dial again.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commitment::NodeId;
use tokio::time::Instant;

/// A message costs at most 0.1 ms, so 500 flooding workers cost the grid at most 2.5 cores. An honest runner's progress
/// reports take at most 20 of these, and usually one in two heartbeats.
const MESSAGES_PER_SECOND: f64 = 50.0;
/// What a quiet worker saves up: enough to report an output store full of evictions.
const SAVINGS_MAX: f64 = 2000.0;
/// An answer, with a progress report and an eviction to spare.
const MESSAGES_PER_ASSIGNMENT: f64 = 3.0;
/// Long frames count as several messages. A fetch capability, whose signature must be checked, is about 150 bytes.
const BYTES_PER_MESSAGE: f64 = 1024.0;

/// The allowances of runners that have a session, and of those that left with less than a newcomer gets.
#[derive(Default)]
pub(super) struct Allowances(Mutex<HashMap<NodeId, Arc<Mutex<Allowance>>>>);

impl Allowances {
    pub fn of(&self, runner: NodeId) -> Arc<Mutex<Allowance>> {
        self.0.lock().unwrap().entry(runner).or_insert_with(|| Mutex::new(Allowance::new()).into()).clone()
    }

    pub fn forget_settled(&self) {
        let is_kept = |kept: &Arc<Mutex<Allowance>>| {
            Arc::strong_count(kept) > 1 || kept.lock().unwrap().balance() < SAVINGS_MAX
        };
        self.0.lock().unwrap().retain(|_, allowance| is_kept(allowance));
    }
}

pub(super) struct Allowance {
    messages: f64,
    as_of: Instant,
}

impl Allowance {
    fn new() -> Self {
        Self { messages: SAVINGS_MAX, as_of: Instant::now() }
    }

    pub fn reward_assignment(&mut self) {
        self.messages = (self.messages + MESSAGES_PER_ASSIGNMENT).min(10.0 * SAVINGS_MAX);
    }

    /// Pays for a frame.
    pub fn spend(&mut self, bytes: usize) {
        self.messages = self.balance() - 1.0 - bytes as f64 / BYTES_PER_MESSAGE;
        self.as_of = Instant::now();
    }

    /// How long to wait before reading the next frame.
    pub fn debt(&self) -> Duration {
        Duration::from_secs_f64((-self.balance()).max(0.0) / MESSAGES_PER_SECOND)
    }

    fn balance(&self) -> f64 {
        let earned = self.as_of.elapsed().as_secs_f64() * MESSAGES_PER_SECOND;
        (self.messages + earned).min(self.messages.max(SAVINGS_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_slowed_to_the_base_rate() {
        let (mut allowance, start) = (Allowance::new(), Instant::now());
        for _ in 0..7000 {
            allowance.spend(0);
            tokio::time::sleep(allowance.debt()).await;
        }
        assert_eq!(start.elapsed().as_secs_f64().round(), 100.0);
    }

    #[tokio::test(start_paused = true)]
    async fn answers_to_assignments_never_wait() {
        let mut allowance = Allowance::new();
        for _ in 0..100_000 {
            allowance.reward_assignment();
            allowance.spend(400);
            assert_eq!(allowance.debt(), Duration::ZERO);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_debt_outlasts_its_session_and_is_forgotten_once_it_is_made_up() {
        let (allowances, runner) = (Allowances::default(), NodeId::from_bytes([1; 32]));
        allowances.of(runner).lock().unwrap().spend(2499 << 10);
        allowances.forget_settled();
        assert_eq!(allowances.of(runner).lock().unwrap().debt(), Duration::from_secs(10));

        tokio::time::sleep(Duration::from_secs(51)).await;
        allowances.forget_settled();
        assert!(allowances.0.lock().unwrap().is_empty());
    }
}
