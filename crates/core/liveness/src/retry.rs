//! The retry budget, and the pause between tries.

use std::time::Duration;

use crate::params::{BACKOFF_MAX, BACKOFF_MIN, RETRIES_SAVED_MAX, SUCCESSES_PER_RETRY};

/// The budget is kept as time, which accrues by itself. This is the price of one retry.
const RETRY: Duration = BACKOFF_MAX.checked_div(2).unwrap();

/// An allowance of extra requests: retries, hedges and repeated dials. A first try is always free.
///
/// Ten successes earn one retry, and so do four seconds. So when servers are slow or failing, their load is at most a
/// tenth above what was really asked for, plus a trickle. Share one budget among all that calls the same servers.
#[derive(Clone, Copy, Debug)]
pub struct RetryBudget {
    balance: Duration,
    counted_until: Duration,
}

impl Default for RetryBudget {
    /// A full budget.
    fn default() -> Self {
        Self { balance: RETRY * RETRIES_SAVED_MAX, counted_until: Duration::ZERO }
    }
}

impl RetryBudget {
    /// Notes that a request has succeeded.
    pub fn succeeded(&mut self) {
        self.earn(RETRY / SUCCESSES_PER_RETRY);
    }

    /// Pays for one extra request, or returns `false` if it must not be made now.
    #[must_use]
    pub fn try_spend(&mut self, now: Duration) -> bool {
        self.earn(now.saturating_sub(self.counted_until));
        self.counted_until = self.counted_until.max(now);
        let Some(rest) = self.balance.checked_sub(RETRY) else { return false };
        self.balance = rest;
        true
    }

    /// When [`try_spend`](Self::try_spend) will next succeed, at the latest. It may be in the past.
    pub fn next_retry(&self) -> Duration {
        self.counted_until + RETRY.saturating_sub(self.balance)
    }

    fn earn(&mut self, amount: Duration) {
        self.balance = (self.balance + amount).min(RETRY * RETRIES_SAVED_MAX);
    }
}

/// The longest pause before another try, after `retries` earlier ones: it doubles from a quarter of a second up to
/// [`BACKOFF_MAX`]. Callers that may fail together should each wait a random part of it.
pub fn backoff(retries: u32) -> Duration {
    BACKOFF_MIN.saturating_mul(2u32.saturating_pow(retries)).min(BACKOFF_MAX)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn spend_all(budget: &mut RetryBudget, now: Duration) -> usize {
        (0..).take_while(|_| budget.try_spend(now)).count()
    }

    #[test]
    fn a_spent_budget_is_refilled_by_successes_and_by_time() {
        let mut budget = RetryBudget::default();
        assert_eq!(spend_all(&mut budget, Duration::ZERO), 10);
        (0..35).for_each(|_| budget.succeeded());
        assert_eq!(spend_all(&mut budget, Duration::ZERO), 3);

        let due = budget.next_retry();
        assert_eq!(spend_all(&mut budget, due - Duration::from_millis(1)), 0);
        assert_eq!(spend_all(&mut budget, due), 1);
        assert_eq!(spend_all(&mut budget, Duration::from_secs(86_400)), 10);
    }

    #[test]
    fn the_pause_doubles_up_to_its_limit() {
        let pauses = [0, 1, 5, 6, u32::MAX].map(|retries| backoff(retries).as_millis());
        assert_eq!(pauses, [250, 500, 8000, 8000, 8000]);
    }

    proptest! {
        #[test]
        fn retries_never_exceed_their_share(steps: Vec<(u8, u8)>) {
            let (mut budget, mut now) = (RetryBudget::default(), Duration::ZERO);
            let (mut successes, mut retries) = (0, 0);
            for (succeeded, tenths) in steps {
                (0..succeeded).for_each(|_| budget.succeeded());
                successes += u32::from(succeeded);
                now += Duration::from_millis(100) * tenths.into();
                retries += spend_all(&mut budget, now);
                prop_assert!(retries as f64 <= 10.001 + f64::from(successes) / 10.0 + now.as_secs_f64() / 4.0);
            }
        }
    }
}
