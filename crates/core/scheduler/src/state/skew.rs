//! Which of a shuffle's reducers are far larger than the others, by the word of most of its mappers.

use std::collections::{BTreeMap, VecDeque};

use assay_ledger::AccountId;
use assay_protocol::LargePiece;

use crate::params::SAMPLES;

/// The latest report of each account, and their medians. As in [`RecentMedian`](super::meter::RecentMedian), an account has one vote.
#[derive(Default)]
pub(crate) struct Skew {
    reports: VecDeque<(Option<AccountId>, Vec<LargePiece>)>,
    times: BTreeMap<u32, u32>,
}

impl Skew {
    /// Takes in what one mapper has said, which is mostly nothing. A piece is large once `quorum` accounts, and most, say so.
    pub fn push(&mut self, account: Option<AccountId>, pieces: Vec<LargePiece>, quorum: usize) {
        self.reports.retain(|(from, _)| *from != account);
        if self.reports.len() == SAMPLES {
            self.reports.pop_front();
        }
        self.reports.push_back((account, pieces));
        let mut votes = BTreeMap::<u32, Vec<u32>>::new();
        for (_, pieces) in &self.reports {
            let once_each: BTreeMap<_, _> = pieces.iter().map(|it| (it.index, it.times)).collect();
            once_each.into_iter().for_each(|(index, times)| votes.entry(index).or_default().push(times));
        }
        let needed = quorum.max(self.reports.len() / 2 + 1);
        let agreed = |(index, mut times): (u32, Vec<u32>)| {
            times.sort();
            Some((index, times[times.len().checked_sub(needed)?].max(1)))
        };
        self.times = votes.into_iter().filter_map(agreed).collect();
    }

    /// How many times the mean a reducer's input is, if that is large, and otherwise 1.
    pub fn times(&self, reducer: u32) -> u32 {
        self.times.get(&reducer).copied().unwrap_or(1)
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
}
