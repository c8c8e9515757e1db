//! Finds *stretches*: ranges of a list of k-mers in which each follows the one before, with nothing branching off.
//!
//! Each junction of each k-mer is marked in a table, under its hash. A junction whose slot has no other mark has no
//! other k-mers. A hash collision only ends a stretch early, and the linker joins it up again, so that changes no
//! output.

use std::ops::Range;

use super::index::secret_factor;
use crate::kmer::{CountedKmers, Geometry, Kmer, Side};

const MARKS_PER_KMER: usize = 16;
const ONCE: u8 = 1;
const SHARED: u8 = 0xff;

/// The stretches of one block, and the buffers for finding them.
pub struct Stretches {
    factor: u64,
    marks: Vec<u8>,
    /// Where each k-mer's right junction is marked.
    rights: Vec<u32>,
    /// Likewise its left one; or slot 0, which no junction has, if that is the previous k-mer's right.
    lefts: Vec<u32>,
    /// Where each stretch starts, and where the last one ends.
    bounds: Vec<u32>,
}

impl Stretches {
    pub fn new() -> Self {
        Self {
            factor: secret_factor(),
            marks: Vec::new(),
            rights: Vec::new(),
            lefts: Vec::new(),
            bounds: Vec::new(),
        }
    }

    /// Any k-mer that `is_last` picks ends its stretch.
    #[inline(always)]
    pub fn find(&mut self, block: &CountedKmers, geometry: Geometry, is_last: Option<impl Fn(Kmer) -> bool>) {
        let unsettled = block.isolated_paths.first().map_or(block.len(), |&start| start as usize);
        self.bounds.clear();
        if unsettled > 0 {
            self.find_starts(&block.kmers[..unsettled], geometry, is_last);
        }
        self.bounds.extend(&block.isolated_paths);
        self.bounds.push(block.len() as u32);
    }

    #[inline(always)]
    fn find_starts(&mut self, kmers: &[Kmer], geometry: Geometry, is_last: Option<impl Fn(Kmer) -> bool>) {
        let slots = (MARKS_PER_KMER * kmers.len()).next_power_of_two();
        self.locate(kmers, geometry, slots);
        self.marks.clear();
        self.marks.resize(slots + 1, 0);
        let marks = &mut self.marks[..];
        for (&left, &right) in self.lefts.iter().zip(&self.rights) {
            marks[left as usize] = SHARED;
            marks[right as usize] = marks[right as usize] << 1 | ONCE;
        }
        if let Some(is_last) = is_last {
            for (&kmer, next_left) in kmers.iter().zip(&mut self.lefts[1..]) {
                *next_left |= u32::from(is_last(kmer));
            }
        }
        self.bounds.resize(kmers.len() + 1, 0);
        let (bounds, mut found) = (&mut self.bounds[..], 1);
        for (at, (&right, &next_left)) in self.rights.iter().zip(&self.lefts[1..]).enumerate() {
            bounds[found] = at as u32 + 1;
            found += usize::from(next_left | u32::from(marks[right as usize] ^ ONCE) != 0);
        }
        self.bounds.truncate(found);
    }

    #[inline(always)]
    fn locate(&mut self, kmers: &[Kmer], geometry: Geometry, slots: usize) {
        let (factor, shift) = (self.factor, 64 - slots.ilog2());
        let slot = |junction: u64| (junction.wrapping_mul(factor) >> shift) as u32 + 1;
        self.lefts.resize(kmers.len(), 0);
        self.rights.resize(kmers.len(), 0);
        self.lefts[0] = slot(kmers[0].junction(Side::Left, geometry));
        self.rights[kmers.len() - 1] = slot(kmers[kmers.len() - 1].junction(Side::Right, geometry));
        let pairs = kmers.iter().zip(&kmers[1..]);
        for ((kmer, next), (right, next_left)) in pairs.zip(self.rights.iter_mut().zip(&mut self.lefts[1..]))
        {
            let (leaving, entering) =
                (kmer.junction(Side::Right, geometry), next.junction(Side::Left, geometry));
            (*right, *next_left) = (slot(leaving), if leaving == entering { 0 } else { slot(entering) });
        }
    }

    #[inline(always)]
    pub fn get(&self, stretch: usize) -> Range<usize> {
        self.bounds[stretch] as usize..self.bounds[stretch + 1] as usize
    }

    #[inline(always)]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Range<usize>> {
        self.bounds.array_windows().map(|&[start, end]| start as usize..end as usize)
    }
}
