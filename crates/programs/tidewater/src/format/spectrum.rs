//! How many k-mers have each count, in halves: each copy of a k-mer that is stored twice is one half.

use std::{collections::BTreeMap, io::BufRead};

use assay_program::Fault;

use super::{
    add,
    frame::{END, get_varint, put_varint},
    require,
};
use crate::kmer::Kmer;

/// Bounds memory, at about 120 MB. To have so many different counts, an input needs at least nine trillion k-mers, and
/// would have to be made for the purpose.
const LINES_MAX: usize = 1 << 22;
/// Nearly every count is below this, and goes to an array.
const COMMON_COUNTS: usize = 1024;

/// A histogram of k-mers by count. Each count with its number of k-mers is a *line*.
#[derive(Clone, Debug, Default)]
pub struct Spectrum {
    common: Vec<u64>,
    rare: BTreeMap<u64, u64>,
}

impl Spectrum {
    #[inline]
    pub fn add(&mut self, count: u64, halves: u64) -> Result<(), Fault> {
        match usize::try_from(count).ok().and_then(|count| self.common.get_mut(count)) {
            Some(line) => add(*line, halves).map(|sum| *line = sum),
            None => self.add_new_or_rare(count, halves),
        }
    }

    #[inline(always)]
    pub fn add_all(&mut self, kmers: &[Kmer], counts: &[u64]) -> Result<(), Fault> {
        // Three k-mers in four are errors that were seen once, and their blocks are summed by vectors.
        if counts.iter().fold(true, |once, &count| once & (count == 1)) {
            return self.add(1, kmers.iter().map(|kmer| kmer.halves()).sum());
        }
        for (kmer, &count) in kmers.iter().zip(counts) {
            self.add(count, kmer.halves())?;
        }
        Ok(())
    }

    #[cold]
    fn add_new_or_rare(&mut self, count: u64, halves: u64) -> Result<(), Fault> {
        if count < COMMON_COUNTS as u64 {
            self.common.resize(count as usize, 0);
            self.common.push(halves);
            return Ok(());
        }
        let line = self.rare.entry(count).or_default();
        *line = add(*line, halves)?;
        require(self.rare.len() <= LINES_MAX, "the spectrum is too long")
    }

    /// Each count that some k-mer has, ascending, with its halves.
    pub fn lines(&self) -> impl Iterator<Item = (u64, u64)> {
        let rare = self.rare.iter().map(|(&count, &halves)| (count, halves));
        (0..).zip(self.common.iter().copied()).chain(rare).filter(|&(_, halves)| halves > 0)
    }

    /// The step to each count, and its halves; then a zero.
    pub fn encode(&self, to: &mut Vec<u8>) {
        let mut previous = 0;
        for (count, halves) in self.lines() {
            put_varint(to, count - std::mem::replace(&mut previous, count));
            put_varint(to, halves);
        }
        to.push(END);
    }

    /// Adds an encoded spectrum to this one.
    pub fn absorb(&mut self, from: &mut impl BufRead) -> Result<(), Fault> {
        let mut count = 0;
        while let step @ 1.. = get_varint(from)? {
            count = add(count, step)?;
            self.add(count, get_varint(from)?)?;
        }
        Ok(())
    }
}
