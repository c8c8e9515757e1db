//! Sorts weighted keys and adds up the weights of equal ones, within a budget of memory.
//!
//! Beyond the budget it writes sorted runs to nameless files and merges them. The output is the same either way,
//! which is why no kernel's bytes depend on its room.

mod radix;
mod run;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    io,
};

use assay_kernel::{Fault, Scratch};

use self::run::Run;
use crate::format::add;

/// A record is a key of up to 113 bits and one digit of its weight: twelve bits, and three for their position.
/// Few weights need a second record, and records stay at 16 bytes.
const DIGIT_BITS: u32 = 12;
const WEIGHT_BITS: u32 = DIGIT_BITS + 3;
const RECORD_BYTES: usize = 16;
const RECORDS_MIN: usize = 256;
/// The radix sort counts in 32 bits.
const RECORDS_MAX: usize = 1 << 30;
/// Runs merged at once. With 256 MB of memory, two levels sort 130 GB.
const MERGE_WAYS: usize = 32;

pub struct Sorter<'a> {
    scratch: &'a Scratch,
    records_max: usize,
    records: Vec<u128>,
    spare: Vec<u128>,
    /// Sorted runs, each with the number of merges that it has been through. That number never rises along the list.
    runs: Vec<(u32, Run)>,
}

impl<'a> Sorter<'a> {
    pub fn new(memory_bytes: usize, scratch: &'a Scratch) -> Self {
        let records_max = (memory_bytes / (2 * RECORD_BYTES)).clamp(RECORDS_MIN, RECORDS_MAX);
        Self { scratch, records_max, records: Vec::new(), spare: Vec::new(), runs: Vec::new() }
    }

    /// Allocates once, so that the memory can be used again by the next task rather than mapped afresh.
    pub fn expecting(mut self, records: u64) -> Self {
        self.records.reserve_exact(records.min(self.records_max as u64) as usize);
        self
    }

    #[inline(always)]
    pub fn push(&mut self, key: u128, weight: u64) -> io::Result<()> {
        if weight < 1 << DIGIT_BITS && self.records.len() < self.records_max {
            self.records.push(key << WEIGHT_BITS | u128::from(weight));
            return Ok(());
        }
        self.push_with_care(key, weight)
    }

    #[cold]
    fn push_with_care(&mut self, key: u128, weight: u64) -> io::Result<()> {
        if self.records.len() >= self.records_max {
            self.spill()?;
        }
        let digits = (0..64u32.div_ceil(DIGIT_BITS))
            .map(|at| (at, weight >> (at * DIGIT_BITS) & ((1 << DIGIT_BITS) - 1)));
        let record =
            |(at, digit): (u32, u64)| key << WEIGHT_BITS | u128::from(at << DIGIT_BITS) | u128::from(digit);
        self.records.extend(digits.filter(|&(_, digit)| digit > 0).map(record));
        Ok(())
    }

    /// Hands over each key once, ascending, with its total weight. The sorter is then empty.
    #[inline(always)]
    pub fn drain(&mut self, mut each: impl FnMut(u128, u64) -> Result<(), Fault>) -> Result<(), Fault> {
        let mut merge = self.start_draining()?;
        let (mut key, mut weight) = (0, 0);
        while !self.records.is_empty() {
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
            merge.refill(&mut self.records)?;
        }
        if weight > 0 { each(key, weight) } else { Ok(()) }
    }

    /// Leaves the first records in `records`, and returns the source of the rest.
    fn start_draining(&mut self) -> io::Result<Merge> {
        if self.runs.is_empty() {
            self.sort();
            return Merge::new([]);
        }
        self.spill()?;
        let mut merge = Merge::new(self.runs.drain(..).map(|(_, run)| run))?;
        merge.refill(&mut self.records)?;
        Ok(merge)
    }

    fn sort(&mut self) {
        radix::sort(&mut self.records, &mut self.spare);
    }

    fn spill(&mut self) -> io::Result<()> {
        self.sort();
        self.write_run(0, Merge::new([])?)?;
        while let Some(full) = self.runs.len().checked_sub(MERGE_WAYS)
            && self.runs[full].0 == self.runs[self.runs.len() - 1].0
        {
            let level = self.runs[full].0 + 1;
            let mut merge = Merge::new(self.runs.drain(full..).map(|(_, run)| run))?;
            merge.refill(&mut self.records)?;
            self.write_run(level, merge)?;
        }
        Ok(())
    }

    /// Writes `records`, and then all of `rest`.
    fn write_run(&mut self, level: u32, mut rest: Merge) -> io::Result<()> {
        let mut run = Run::new(self.scratch)?;
        while !self.records.is_empty() {
            self.records.iter().try_for_each(|&record| run.push(record))?;
            rest.refill(&mut self.records)?;
        }
        run.rewind()?;
        self.runs.push((level, run));
        Ok(())
    }
}

struct Merge {
    runs: Vec<Run>,
    heads: BinaryHeap<Reverse<(u128, usize)>>,
}

impl Merge {
    fn new(runs: impl IntoIterator<Item = Run>) -> io::Result<Self> {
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
