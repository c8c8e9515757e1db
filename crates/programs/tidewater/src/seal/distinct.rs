//! Checks that no k-mer of a list occurs twice.
//!
//! Each k-mer writes its number into the slot of its hash, and then looks whose number is there. Of two equal k-mers at most one
//! finds its own. If one does, the other is compared with it. If neither does, both go on to the next round, which has another hash
//! and only the k-mers that lost. So the check is exact, and no slot is ever cleared or searched for.

use crate::{kmer::Kmer, stage::index::secret_factor};

const SLOTS_PER_KMER: usize = 8;
/// These fill half of the second cache.
const SLOTS_MAX: usize = 1 << 17;

/// The list to check, and the table, which is reused.
pub struct DistinctChecker {
    pub kmers: Vec<Kmer>,
    factor: u64,
    slots: Box<[u32; SLOTS_MAX]>,
    losers: Vec<Kmer>,
}

impl DistinctChecker {
    pub fn new() -> Self {
        let slots = vec![0; SLOTS_MAX].try_into().expect("it has that length");
        Self { kmers: Vec::new(), factor: secret_factor(), slots, losers: Vec::new() }
    }

    /// Whether `kmers` are all different. It leaves them in no particular state.
    #[inline(always)]
    pub fn are_distinct(&mut self) -> bool {
        let (mut factor, mut left) = (self.factor, self.kmers.len());
        while left > 1 {
            let shift = 64 - (SLOTS_PER_KMER * left).next_power_of_two().min(SLOTS_MAX).ilog2();
            let slot_of = |kmer: Kmer| (kmer.0.wrapping_mul(factor) >> shift) as usize % SLOTS_MAX;
            if self.losers.len() < left {
                self.losers.resize(left, Kmer(0));
            }
            let (kmers, losers, slots) = (&self.kmers[..left], &mut self.losers[..left], &mut *self.slots);
            for (number, &kmer) in (0..).zip(kmers) {
                slots[slot_of(kmer)] = number;
            }
            left = 0;
            for (number, &kmer) in (0..).zip(kmers) {
                losers[left] = kmer;
                left += usize::from(slots[slot_of(kmer)] != number);
            }
            if losers[..left].iter().any(|&kmer| kmers[slots[slot_of(kmer)] as usize] == kmer) {
                return false;
            }
            self.kmers[..left].copy_from_slice(&self.losers[..left]);
            factor = factor.wrapping_mul(self.factor);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_repeat_is_found_wherever_it_is() {
        let mut checker = DistinctChecker::new();
        for length in [2, 3, 100, 5000, 2 * SLOTS_MAX as u64] {
            let distinct: Vec<_> = (0..length).map(|at| Kmer((at * 0x2545_f491) % (1 << 45))).collect();
            checker.kmers.clone_from(&distinct);
            assert!(checker.are_distinct());
            for step in 0..40 {
                let from = (step * 7919 % length) as usize;
                let to = (from + 1 + (step * 104_729 % (length - 1)) as usize) % length as usize;
                checker.kmers.clone_from(&distinct);
                checker.kmers[to] = distinct[from];
                assert!(!checker.are_distinct(), "{from} and {to} of {length}");
            }
        }
    }
}
