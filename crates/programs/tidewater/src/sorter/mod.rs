//! An external sort of weighted keys, which also adds up the weights of equal keys.
//!
//! Within its budget of memory it is a radix sort. Beyond that it writes sorted runs to temporary files and merges
//! them. The output is the same either way, which is why no kernel's bytes depend on how much memory it has.

mod partitions;
pub mod radix;
mod run;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    io,
    ops::Range,
};

use assay_program::{Fault, Scratch};

pub use self::run::CheckedBlock;
use self::{
    partitions::{Method, Partitions},
    run::SortedRun,
};
use crate::format::add;

/// A record is a key of up to 113 bits and one digit of its weight: twelve bits, and three for their position.
/// Few weights need a second record, and records stay at 16 bytes.
const DIGIT_BITS: u32 = 12;
const WEIGHT_BITS: u32 = DIGIT_BITS + 3;
const RECORD_BYTES: usize = 16;
const RECORDS_MIN: usize = 256;
/// The radix sort counts in 32 bits.
const RECORDS_MAX: usize = 1 << 30;
/// Runs merged at once. With 256 MB of memory, two levels sort 87 GB.
const MERGE_WAYS: usize = 32;

/// Takes keys with [`push`](Self::push), and gives them back in order with [`drain`](Self::drain).
pub struct Sorter<'a> {
    scratch: &'a Scratch,
    records_max: usize,
    partitions: Partitions,
    method: Method,
    /// The sorted records that are being handed over.
    records: Vec<u128>,
    /// Sorted runs, each with the number of merges that it has been through. That number never rises along the list.
    runs: Vec<(u32, SortedRun)>,
}

impl<'a> Sorter<'a> {
    pub fn new(memory_bytes: usize, scratch: &'a Scratch) -> Self {
        let records_max = (memory_bytes / RECORD_BYTES).clamp(3 * RECORDS_MIN, RECORDS_MAX);
        let (partitions, method) = (Partitions::new(), Method::ManyRepeats);
        Self { scratch, records_max, partitions, method, records: Vec::new(), runs: Vec::new() }
    }

    /// Makes an empty sorter faster for about so many records, spread evenly over `keys`. It also allocates once, so
    /// that the memory can be used again by the next task rather than mapped afresh.
    pub fn expect(&mut self, records: u64, keys: Range<u128>) {
        let high = |key: u128| u64::try_from(key >> (64 - WEIGHT_BITS)).unwrap_or(u64::MAX);
        self.partitions
            .expect(records.min(self.records_max as u64) as usize, high(keys.start)..high(keys.end));
    }

    /// Lets it leave keys that differ only in so many low bits in the order in which they came, which is quicker. Equal keys may then
    /// come apart. All keys must be among those that it [expects](Self::expect).
    pub fn sort_only_above(&mut self, bits: u32) {
        self.method = Method::Above(bits + WEIGHT_BITS - u64::BITS);
    }

    /// Makes it faster for keys that seldom repeat.
    pub fn expect_no_repeats(&mut self) {
        self.method = Method::FewRepeats;
    }

    #[inline(always)]
    pub fn push(&mut self, key: u128, weight: u64) -> io::Result<()> {
        if weight < 1 << DIGIT_BITS && self.partitions.try_push(key << WEIGHT_BITS | u128::from(weight)) {
            return Ok(());
        }
        self.push_slowly(key, weight)
    }

    #[inline(never)]
    fn push_slowly(&mut self, key: u128, weight: u64) -> io::Result<()> {
        if self.partitions.size() >= self.records_max {
            self.spill()?;
            self.partitions.shrink();
            self.records = Vec::new();
        }
        for at in 0..(64 - weight.leading_zeros()).div_ceil(DIGIT_BITS) {
            let digit = weight >> (at * DIGIT_BITS) & ((1 << DIGIT_BITS) - 1);
            self.partitions.push(key << WEIGHT_BITS | u128::from(at << DIGIT_BITS) | u128::from(digit));
        }
        Ok(())
    }

    /// Hands over each key once, ascending, with its total weight. The sorter is then empty.
    #[inline(always)]
    pub fn drain(&mut self, mut each: impl FnMut(u128, u64) -> Result<(), Fault>) -> Result<(), Fault> {
        let mut merge = self.start_draining()?;
        let (mut key, mut weight) = (0, 0);
        while self.refill(&mut merge, self.method)? {
            for &record in &self.records {
                if record >> WEIGHT_BITS != key {
                    if weight > 0 {
                        each(key, weight)?;
                    }
                    (key, weight) = (record >> WEIGHT_BITS, 0);
                }
                let (at, digit) = (record as u32 >> DIGIT_BITS & 7, record as u64 & ((1 << DIGIT_BITS) - 1));
                weight = add(weight, digit << (at * DIGIT_BITS))?;
            }
        }
        if weight > 0 { each(key, weight) } else { Ok(()) }
    }

    /// If anything has been spilled, all is, and comes back through a merge.
    fn start_draining(&mut self) -> io::Result<Option<Merge>> {
        if self.runs.is_empty() {
            return Ok(None);
        }
        self.spill()?;
        Merge::new(self.runs.drain(..).map(|(_, run)| run)).map(Some)
    }

    /// Replaces `records` with the next few of the merge, or else of the partitions. Returns whether there were any.
    fn refill(&mut self, merge: &mut Option<Merge>, method: Method) -> io::Result<bool> {
        match merge {
            Some(merge) => merge.refill(&mut self.records)?,
            None => self.partitions.refill(&mut self.records, method),
        }
        Ok(!self.records.is_empty())
    }

    fn spill(&mut self) -> io::Result<()> {
        self.write_run(0, None)?;
        while let Some(full) = self.runs.len().checked_sub(MERGE_WAYS)
            && self.runs[full].0 == self.runs[self.runs.len() - 1].0
        {
            let level = self.runs[full].0 + 1;
            let merge = Merge::new(self.runs.drain(full..).map(|(_, run)| run))?;
            self.write_run(level, Some(merge))?;
        }
        Ok(())
    }

    fn write_run(&mut self, level: u32, mut merge: Option<Merge>) -> io::Result<()> {
        let mut run = SortedRun::new(self.scratch)?;
        // A merge keeps the digits of a weight together only if its runs are wholly sorted.
        let method = if let Method::Above(_) = self.method { Method::FewRepeats } else { self.method };
        while self.refill(&mut merge, method)? {
            self.records.iter().try_for_each(|&record| run.push(record))?;
        }
        run.rewind()?;
        self.runs.push((level, run));
        Ok(())
    }
}

/// A merge of several sorted runs.
struct Merge {
    runs: Vec<SortedRun>,
    heads: BinaryHeap<Reverse<(u128, usize)>>,
}

impl Merge {
    fn new(runs: impl IntoIterator<Item = SortedRun>) -> io::Result<Self> {
        let mut merge = Self { runs: Vec::new(), heads: BinaryHeap::new() };
        for (index, mut run) in runs.into_iter().enumerate() {
            merge.heads.extend(run.pop()?.map(|record| Reverse((record, index))));
            merge.runs.push(run);
        }
        Ok(merge)
    }

    /// Replaces `records` with the next few, or with none at the end.
    fn refill(&mut self, records: &mut Vec<u128>) -> io::Result<()> {
        records.clear();
        while records.len() < RECORDS_MIN
            && let Some(mut head) = self.heads.peek_mut()
        {
            let Reverse((record, run)) = *head;
            records.push(record);
            match self.runs[run].pop()? {
                Some(next) => *head = Reverse((next, run)),
                None => drop(PeekMut::pop(head)),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        /// Few keys and weights of every size, so that digits carry and totals overflow.
        #[test]
        fn each_key_comes_once_with_its_total_or_the_overflow_is_rejected(
            records in vec((0..400u128, 1..u64::MAX, prop_oneof![9 => 50..64u32, 1 => 2..64u32]), 0..3000),
            memory_bytes in prop_oneof![Just(0), Just(1 << 20)],
        ) {
            let scratch = Scratch::unlimited(std::env::temp_dir());
            let mut sorter = Sorter::new(memory_bytes, &scratch);
            let mut totals = BTreeMap::<u128, u128>::new();
            sorter.expect(10_000, 0..400 << 90);
            for (key, weight, shift) in records {
                let (key, weight) = (key << 90, (weight >> shift).max(1));
                sorter.push(key, weight).unwrap();
                *totals.entry(key).or_default() += u128::from(weight);
            }
            let mut drained = Vec::new();
            let outcome = sorter.drain(|key, weight| {
                drained.push((key, u128::from(weight)));
                Ok(())
            });
            prop_assert_eq!(outcome.is_ok(), totals.values().all(|&total| total <= u64::MAX.into()));
            prop_assert!(outcome.is_err() || drained.into_iter().eq(totals));
        }
    }
}
