//! Turning single observations into a rate, or into a typical value.

use std::{collections::VecDeque, time::Duration};

use assay_ledger::AccountId;

use crate::params::SAMPLES;

/// Measures how fast a queue of bytes is served, one window of time after another.
#[derive(Clone, Copy, Default)]
pub(crate) struct RateMeter {
    window: Option<RateWindow>,
}

#[derive(Clone, Copy)]
struct RateWindow {
    opened: Duration,
    delivered: f64,
    /// What is left of the bytes that were owed when the window opened.
    backlog: f64,
}

/// What one window showed.
#[derive(Clone, Copy)]
pub(crate) struct RateSample {
    pub since: Duration,
    pub bytes_per_second: f64,
    /// Bytes were waiting all the time, so this is all that the sender could do. Otherwise it is only a lower bound,
    /// like an application-limited sample in BBR.
    pub is_backlogged: bool,
}

impl RateMeter {
    /// Takes what was delivered since the last call, and what is owed now. Returns a sample when a window closes.
    pub fn observe(
        &mut self,
        now: Duration,
        length: Duration,
        delivered: f64,
        owed: f64,
    ) -> Option<RateSample> {
        let sample = self.window.as_mut().and_then(|window| {
            window.delivered += delivered;
            window.backlog = (window.backlog - delivered).min(owed);
            (now >= window.opened + length).then(|| RateSample {
                since: window.opened,
                bytes_per_second: window.delivered / (now - window.opened).as_secs_f64(),
                is_backlogged: window.backlog > 0.0,
            })
        });
        if sample.is_some() || self.window.is_none() {
            self.window = (owed > 0.0).then_some(RateWindow { opened: now, delivered: 0.0, backlog: owed });
        }
        sample
    }

    pub fn is_idle(&self) -> bool {
        self.window.is_none()
    }
}

/// The median of the latest value from each account. However many values an account gives, it has one vote, so a hostile
/// minority cannot move the median far or push out the values of others.
#[derive(Default)]
pub(crate) struct RecentMedian<T> {
    values: VecDeque<(Option<AccountId>, T)>,
    median: Option<T>,
}

impl<T: Copy + Ord> RecentMedian<T> {
    /// A notary's value has no account.
    pub fn push(&mut self, account: Option<AccountId>, value: T) {
        self.values.retain(|&(from, _)| from != account);
        if self.values.len() == SAMPLES {
            self.values.pop_front();
        }
        self.values.push_back((account, value));
        let mut values: Vec<_> = self.values.iter().map(|&(_, value)| value).collect();
        // Of two middle values the lesser is taken, since it is easier for a worker to be slow, or an output long.
        self.median = Some(*values.select_nth_unstable((self.values.len() - 1) / 2).1);
    }

    pub fn get(&self) -> Option<T> {
        self.median
    }

    /// How many accounts the values come from. It never falls.
    pub fn accounts(&self) -> usize {
        self.values.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(steps: [(f64, f64); 3]) -> (f64, bool) {
        let mut meter = RateMeter::default();
        let mut samples = (0..).zip(steps).filter_map(|(second, (delivered, owed))| {
            meter.observe(Duration::from_secs(second), Duration::from_secs(2), delivered, owed)
        });
        samples.next().map(|sample| (sample.bytes_per_second, sample.is_backlogged)).unwrap()
    }

    #[test]
    fn one_account_has_one_vote_however_many_values_it_gives() {
        let mut median = RecentMedian::default();
        (1..5).for_each(|account| median.push(Some(AccountId(account)), 10));
        (0..100).for_each(|_| median.push(Some(AccountId(0)), 1000));
        assert_eq!((median.get(), median.accounts()), (Some(10), 5));
    }

    #[test]
    fn a_sender_that_cleared_what_it_owed_has_shown_only_a_lower_bound() {
        assert_eq!(sample([(0.0, 100.0), (10.0, 90.0), (10.0, 80.0)]), (10.0, true));
        assert_eq!(sample([(0.0, 15.0), (10.0, 50.0), (10.0, 80.0)]), (10.0, false));
    }

    #[test]
    fn a_sender_whose_readers_went_away_is_not_taken_for_slow() {
        assert_eq!(sample([(0.0, 100.0), (0.0, 0.0), (0.0, 100.0)]), (0.0, false));
    }
}
