//! Which notaries are asked about which piece tables.
//!
//! Each reducer reads one entry of every mapper's table, and a notary answers from tables in its memory. Those of a shuffle of
//! 8,000 by 8,000 take 2.6 GB. So a wide stage's tables are divided into *partitions*, each with notaries of its own, and a reducer
//! asks one notary of each. This is only a preference: any notary can load any table, and answers if the others do not.

use assay_commitment::PieceRef;
use assay_dataflow::{Pipeline, TaskId};

/// Smaller partitions would cost each reducer more connections.
const PARTITION_BYTES_MAX: u64 = 128 << 20;

/// The tables of every `count`th task of a stage, from `index` on. The same goes for its notaries, by their places in the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Partition {
    index: usize,
    count: usize,
}

impl Partition {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// How many a stage's tables need. It is a power of two, so that if an upload's close changes it, a notary's new partition
    /// contains the old one, or lies within it.
    pub fn count_for(pipeline: &Pipeline, stage: u8) -> usize {
        let pieces =
            u64::from(pipeline.stage(stage).tasks) * u64::from(pipeline.pieces(TaskId::new(stage, 0)));
        (pieces * size_of::<PieceRef>() as u64).div_ceil(PARTITION_BYTES_MAX).next_power_of_two() as usize
    }

    /// The one with this task's table, if `count` are wanted.
    pub fn of(task: u32, count: usize, notaries: usize) -> Self {
        let count = count.min(notaries).max(1);
        Self { index: task as usize % count, count }
    }

    /// The notaries' places, in the order in which to ask them. Its own come first, and then those of the next partition, so that
    /// few stand in for those that are down. Runners with different `seed`s spread over each partition's notaries.
    pub fn order(self, notaries: usize, seed: usize) -> impl Iterator<Item = usize> {
        (0..self.count).flat_map(move |step| {
            let first = (self.index + step) % self.count;
            let members = notaries.saturating_sub(first).div_ceil(self.count);
            (0..members).map(move |turn| first + (seed + turn) % members * self.count)
        })
    }

    /// Whether the notary in this place is one of its own.
    pub fn is_kept_by(self, notary: usize) -> bool {
        notary % self.count == self.index
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_notary_is_asked_once_and_those_of_the_partition_first() {
        for (notaries, count) in [(0, 4), (1, 1), (3, 1), (3, 32), (5, 4), (48, 32), (330, 8)] {
            for (task, seed) in (0..40).zip((0..).step_by(7)) {
                let partition = Partition::of(task, count, notaries);
                let order: Vec<_> = partition.order(notaries, seed).collect();
                assert!(order.is_sorted_by_key(|&notary| !partition.is_kept_by(notary)));
                assert!(order.first().is_none_or(|&notary| partition.is_kept_by(notary)));
                assert_eq!((order.len(), BTreeSet::from_iter(order)), (notaries, (0..notaries).collect()));
            }
        }
    }

    #[test]
    fn each_notary_is_asked_for_its_share_of_the_tables() {
        for (notaries, count, share) in [(3, 32, 2667), (48, 32, 250), (330, 8, 1000)] {
            let mut asked = vec![BTreeSet::new(); notaries];
            for (task, seed) in (0..8000).flat_map(|task| (0..50).map(move |seed| (task, seed))) {
                let first = Partition::of(task, count, notaries).order(notaries, seed).next().unwrap();
                asked[first].insert(task);
            }
            assert!(asked.iter().all(|tables| (share - 1..=share).contains(&tables.len())));
        }
    }
}
