//! Which of a shuffle's reducers are far larger than the others, by the word of most of its mappers.

use std::collections::BTreeMap;

use assay_ledger::AccountId;
use assay_protocol::LargePiece;

/// What each account has said, and the medians. Every account that has run a mapper keeps its one vote, so nobody gains by
/// being the first or the last to answer.
#[derive(Default)]
pub(crate) struct Skew {
    /// Each account's latest report of large pieces. A mapper without any says nothing of the other parts of the input.
    reports: BTreeMap<Option<AccountId>, BTreeMap<u32, u32>>,
    /// The same by reducer, in rising order.
    votes: BTreeMap<u32, Vec<u32>>,
    times: BTreeMap<u32, u32>,
}

impl Skew {
    /// Takes in what one mapper has said, which is mostly nothing. A piece is large once `quorum` accounts, and most, say so.
    pub fn push(&mut self, account: Option<AccountId>, pieces: Vec<LargePiece>, quorum: usize) {
        let report = self.reports.entry(account).or_default();
        if !pieces.is_empty() {
            let earlier = std::mem::replace(report, pieces.iter().map(|it| (it.index, it.times)).collect());
            for (index, times) in earlier {
                let votes = self.votes.entry(index).or_default();
                votes.remove(votes.partition_point(|&it| it < times));
            }
            for (&index, &times) in &*report {
                let votes = self.votes.entry(index).or_default();
                votes.insert(votes.partition_point(|&it| it < times), times);
            }
            self.votes.retain(|_, votes| !votes.is_empty());
        }
        let needed = quorum.max(self.reports.len() / 2 + 1);
        let agreed = |(&index, times): (&u32, &Vec<u32>)| {
            Some((index, times[times.len().checked_sub(needed)?].max(1)))
        };
        self.times = self.votes.iter().filter_map(agreed).collect();
    }

    /// How many times the mean a reducer's input is, if that is large, and otherwise 1.
    pub fn times(&self, reducer: u32) -> u32 {
        self.times.get(&reducer).copied().unwrap_or(1)
    }

    /// The share of a mapper's output that is for one of so many reducers.
    pub fn share(&self, reducer: u32, reducers: u32) -> f64 {
        let (all, large) = (f64::from(reducers), self.times.values().map(|&it| f64::from(it)).sum::<f64>());
        // The others are taken to have a tenth at least, whatever has been said.
        let of_large = (large / all).min(0.9);
        match self.times.get(&reducer) {
            Some(&times) => of_large * f64::from(times) / large,
            None => (1.0 - of_large) / (all - self.times.len() as f64).max(1.0),
        }
    }

    /// The same for one that is not large.
    pub fn usual_share(&self, reducers: u32) -> f64 {
        self.share(u32::MAX, reducers)
    }

    /// The reducers that are large.
    pub fn large(&self) -> impl Iterator<Item = u32> {
        self.times.keys().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minority_makes_no_reducer_large_and_none_larger() {
        let mut skew = Skew::default();
        let mut say = |account, times: &[u32]| {
            skew.push(
                Some(AccountId(account)),
                times.iter().map(|&times| LargePiece { index: 7, times }).collect(),
                3,
            );
            skew.times(7)
        };
        assert_eq!([say(0, &[900; 8]), say(1, &[900]), say(1, &[900]), say(2, &[]), say(3, &[])], [1; 5]);
        assert_eq!([say(4, &[10]), say(5, &[12]), say(6, &[])], [10, 10, 10]);
        assert_eq!(say(7, &[]), 1);
    }

    #[test]
    fn a_minority_that_answers_last_makes_no_reducer_large() {
        let mut skew = Skew::default();
        (0..100).for_each(|account| skew.push(Some(AccountId(account)), Vec::new(), 5));
        let large = vec![LargePiece { index: 7, times: 900 }];
        (100..140).for_each(|account| skew.push(Some(AccountId(account)), large.clone(), 5));
        assert_eq!(skew.times(7), 1);
    }
}
