//! The counts along a path: the first, whether the rest are the same, and if not, each step.

use std::ops::RangeInclusive;

use assay_program::Fault;

use super::KmerClass;
use crate::{
    format::{
        bits::{BitReader, BitWriter, unzigzag, zigzag},
        require,
    },
    kmer::append,
};

/// The code for the counts of one class, which holds their range. If that is a single value, as for weak k-mers by
/// default, nothing is written.
pub struct CountCode(RangeInclusive<u64>);

impl CountCode {
    pub fn new(class: KmerClass, min_count: u64) -> Self {
        Self(match class {
            KmerClass::Solid => min_count..=u64::MAX,
            KmerClass::Weak => 1..=min_count - 1,
        })
    }

    #[inline(always)]
    pub fn put(&self, bits: &mut BitWriter, counts: &[u64]) {
        if self.0.start() == self.0.end() {
            return;
        }
        bits.put_number(counts[0] - self.0.start(), 0);
        let varies = counts.iter().any(|&count| count != counts[0]);
        bits.put(varies.into(), 1);
        if varies {
            let steps = counts.array_windows().map(|[before, count]| zigzag(count.wrapping_sub(*before)));
            bits.put_numbers(steps, step_order(counts[0]));
        }
    }

    #[inline(always)]
    pub fn get(&self, bits: &mut BitReader, kmers: u32, counts: &mut Vec<u64>) -> Result<(), Fault> {
        let (start, mut count) = (counts.len(), *self.0.start());
        if self.0.start() == self.0.end() {
            append(counts, [count; _], kmers);
            return Ok(());
        }
        count = count.wrapping_add(bits.get_number(0));
        append(counts, [count; _], kmers);
        let mut fits = self.0.contains(&count);
        if fits && bits.get(1) == 1 {
            let (order, mut steps, (least, most)) = (step_order(count), 0, self.0.clone().into_inner());
            bits.get_numbers(&mut counts[start + 1..], order, |step| {
                (count, steps) = (count.wrapping_add(unzigzag(step)), steps | step);
                fits &= count.wrapping_sub(least) <= most - least;
                count
            });
            require(steps != 0, "counts that are said to vary do not")?;
        }
        require(fits, "a count is in the wrong class")
    }
}

/// Reads start and stop at random, so steps grow with the square root of the count.
#[inline(always)]
fn step_order(count: u64) -> u32 {
    count.ilog2().saturating_sub(4) / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Random damage never finds this one, as it takes 127 particular bits.
    #[test]
    fn a_first_count_that_wraps_to_zero_is_rejected() {
        let mut bits = BitWriter::default();
        bits.put_number(2u64.wrapping_neg(), 0);
        bits.put(1, 1);
        let outcome =
            CountCode::new(KmerClass::Solid, 2).get(&mut BitReader::new(bits.take()), 1, &mut Vec::new());
        assert!(matches!(outcome, Err(Fault::Rejected(_))));
    }
}
