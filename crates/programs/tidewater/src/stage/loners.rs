//! Finds the segments of a bucket that share no k-mer and no junction with any other.
//!
//! Such a segment is already a finished path, so its k-mers need be neither counted nor linked. At low coverage that is
//! two segments in five. Two segments can meet only if they have the same half flank next to the anchor, on the left or
//! on the right, so each leaves two marks in a table. A collision only hides a loner, which costs time and changes nothing.

use std::hint::select_unpredictable as select;

use super::index::secret_factor;
use crate::kmer::{Geometry, Segment, dna::mask};

const MARKS_PER_SEGMENT: usize = 32;
const ONCE: u8 = 1;

pub struct Loners {
    factor: u64,
    marks: Vec<u8>,
    /// Where each segment's two marks are. Slot 0 stands for a side that it has no junction on.
    slots: Vec<[u32; 2]>,
    /// The numbers of the segments that may meet another, and then of those that do not.
    order: Vec<u32>,
}

impl Loners {
    pub fn new() -> Self {
        Self { factor: secret_factor(), marks: Vec::new(), slots: Vec::new(), order: Vec::new() }
    }

    /// The numbers of the segments that may meet another, and of those that do not.
    #[inline(always)]
    pub fn divide(&mut self, segments: &[(Segment, u64)], geometry: Geometry) -> (&[u32], &[u32]) {
        let slots = (MARKS_PER_SEGMENT * segments.len().max(1)).next_power_of_two();
        let (factor, shift, middle) = (self.factor, 64 - slots.ilog2(), geometry.middle());
        let slot = |bases: u64, side: u64| {
            ((2 * (bases & mask(middle)) + side).wrapping_mul(factor) >> shift) as u32 + 1
        };
        self.slots.resize(segments.len(), [0; 2]);
        for (slots, &(Segment { head, more, tail, .. }, _)) in self.slots.iter_mut().zip(segments) {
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
        self.order.resize(segments.len(), 0);
        let (order, mut meeting, mut lone) = (&mut self.order[..], 0, segments.len());
        for (at, &[left, right]) in (0..).zip(&self.slots) {
            let is_lone = marks[left as usize] | marks[right as usize] == ONCE;
            (order[meeting], order[lone - 1]) = (at, at);
            (meeting, lone) = (meeting + usize::from(!is_lone), lone - usize::from(is_lone));
        }
        order.split_at(meeting)
    }
}
