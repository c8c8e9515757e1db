//! The token bucket behind every limit on a rate: bytes on a link, requests from an address, messages from a worker.

use std::time::Duration;

use tokio::time::Instant;

/// A balance of tokens that grows at a steady rate, up to a capacity. It starts full.
///
/// There are two ways to use it. To *refuse* what is over the limit, check [`balance`](Self::balance) before spending.
/// To *delay* it, spend first and wait until [`debt_ends`](Self::debt_ends), which also works for a cost above the
/// capacity. Either way, what passes in a period is at most the rate times that period, plus the capacity.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    tokens_per_second: f64,
    capacity: f64,
    /// The balance at `as_of`. It is negative in debt, and above the capacity only after a [`grant`](Self::grant).
    tokens: f64,
    as_of: Instant,
}

impl TokenBucket {
    /// A full bucket. The rate must be positive.
    pub fn new(tokens_per_second: f64, capacity: f64) -> Self {
        assert!(tokens_per_second > 0.0, "a debt could never be paid");
        Self { tokens_per_second, capacity, tokens: capacity, as_of: Instant::now() }
    }

    /// A bucket whose tokens are seconds of a link's time, for a link whose speed may change. It saves up `burst`.
    pub fn of_time(burst: Duration) -> Self {
        Self::new(1.0, burst.as_secs_f64())
    }

    /// The tokens that there are now. It is negative while the bucket is in debt.
    pub fn balance(&self) -> f64 {
        let mut now = *self;
        now.refill();
        now.tokens
    }

    /// Whether it has as much as a new bucket, so that a table of buckets may forget it.
    pub fn is_full(&self) -> bool {
        self.balance() >= self.capacity
    }

    /// Takes tokens out, going into debt if there are too few.
    pub fn spend(&mut self, tokens: f64) {
        self.refill();
        self.tokens -= tokens;
    }

    /// Adds tokens apart from the steady rate. These may pass the capacity, up to a balance of `ceiling`.
    pub fn grant(&mut self, tokens: f64, ceiling: f64) {
        self.refill();
        self.tokens = ceiling.min(self.tokens + tokens);
    }

    /// When the balance will be back at zero, or `None` if it is not in debt.
    pub fn debt_ends(&self) -> Option<Instant> {
        let ends = self.as_of + Duration::from_secs_f64((-self.tokens).max(0.0) / self.tokens_per_second);
        (ends > Instant::now()).then_some(ends)
    }

    /// Adds the tokens that have been earned since the last change, and returns those that did not fit.
    pub(crate) fn refill(&mut self) -> f64 {
        let now = Instant::now();
        let unbounded = self.tokens + (now - self.as_of).as_secs_f64() * self.tokens_per_second;
        (self.tokens, self.as_of) = (unbounded.min(self.tokens.max(self.capacity)), now);
        unbounded - self.tokens
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_debt_is_paid_at_the_rate_and_savings_stop_at_the_capacity() {
        let mut bucket = TokenBucket::new(10.0, 20.0);
        bucket.spend(20.0);
        assert_eq!(bucket.debt_ends(), None);
        bucket.spend(50.0);
        assert_eq!(bucket.debt_ends(), Some(Instant::now() + 5 * SECOND));

        advance(6 * SECOND).await;
        assert_eq!((bucket.balance(), bucket.debt_ends(), bucket.is_full()), (10.0, None, false));
        advance(4 * SECOND).await;
        assert_eq!((bucket.refill(), bucket.balance(), bucket.is_full()), (30.0, 20.0, true));
    }

    #[tokio::test(start_paused = true)]
    async fn grants_pass_the_capacity_but_not_their_ceiling_and_then_time_adds_nothing() {
        let mut bucket = TokenBucket::new(10.0, 20.0);
        (0..100).for_each(|_| bucket.grant(3.0, 200.0));
        bucket.spend(50.0);
        advance(60 * SECOND).await;
        assert_eq!(bucket.balance(), 150.0);
    }
}
