//! Finds the *isolated* super-k-mers of a bucket: those that share no k-mer and no junction with any other.
//!
//! An isolated super-k-mer is already a finished path, so its k-mers need be neither counted nor linked. At low
//! coverage that is two in five. Two super-k-mers can share something only if they have the same half flank next to the
//! minimizer, on the left or on the right. So each marks the hashes of its two half flanks in a table, and is isolated
//! if nobody else marked either. A hash collision only sends one the slow way, and changes no output.

use std::hint::select_unpredictable as select;

use super::index::secret_factor;
use crate::kmer::{Geometry, SuperKmer, dna::mask};

const MARKS_PER_SUPER_KMER: usize = 32;
const ONCE: u8 = 1;

/// The table of marks, which is reused for each bucket.
pub struct IsolationFilter {
    factor: u64,
    marks: Vec<u8>,
    /// Where each super-k-mer's two marks are. Slot 0 stands for a side that it has no junction on.
    slots: Vec<[u32; 2]>,
    /// The numbers of the super-k-mers that may meet another, and then of those that do not.
    order: Vec<u32>,
}

impl IsolationFilter {
    pub fn new() -> Self {
        Self { factor: secret_factor(), marks: Vec::new(), slots: Vec::new(), order: Vec::new() }
    }

    /// The numbers of the super-k-mers that may meet another, and of those that do not.
    #[inline(always)]
    pub fn divide(&mut self, super_kmers: &[(SuperKmer, u64)], geometry: Geometry) -> (&[u32], &[u32]) {
        let slots = (MARKS_PER_SUPER_KMER * super_kmers.len().max(1)).next_power_of_two();
        let (factor, shift, middle) = (self.factor, 64 - slots.ilog2(), geometry.middle());
        let slot = |bases: u64, side: u64| {
            ((2 * (bases & mask(middle)) + side).wrapping_mul(factor) >> shift) as u32 + 1
        };
        self.slots.resize(super_kmers.len(), [0; 2]);
        for (slots, &(SuperKmer { head, more, tail, .. }, _)) in self.slots.iter_mut().zip(super_kmers) {
            // Each junction up to the middle place holds all of the left half flank, and each later one the right.
            let (first, window) = (head.place(), head.window());
            let left = slot(window >> (2 * middle.saturating_sub(first)), 0);
            let right = slot(window >> (2 * (geometry.flank - first)) | tail << (2 * first), 1);
            *slots = [select(first <= middle, left, 0), select(first + more >= middle, right, 0)];
        }
        self.marks.clear();
        self.marks.resize(slots + 1, 0);
        let marks = &mut self.marks[..];
        for &slot in self.slots.as_flattened() {
            marks[slot as usize] = marks[slot as usize] << 1 | ONCE;
        }
        marks[0] = ONCE;
        self.order.resize(super_kmers.len(), 0);
        let (order, mut meeting, mut isolated) = (&mut self.order[..], 0, super_kmers.len());
        for (at, &[left, right]) in (0..).zip(&self.slots) {
            let is_isolated = marks[left as usize] | marks[right as usize] == ONCE;
            (order[meeting], order[isolated - 1]) = (at, at);
            (meeting, isolated) = (meeting + usize::from(!is_isolated), isolated - usize::from(is_isolated));
        }
        order.split_at(meeting)
    }
}
