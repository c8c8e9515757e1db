//! Finds *stretches*: ranges of a list of k-mers in which each follows the one before, with nothing branching off.
//!
//! Each junction of each k-mer is marked in a table, under its hash. A junction whose slot has no other mark has no
//! other k-mers. A hash collision only ends a stretch early, and the linker joins it up again, so that changes no
//! output.
//!
//! A slice of a large bucket is taken a *section* at a time, from one of its seams to the next, so that the tables stay in
//! the fastest cache. Only k-mers of one neighbourhood can be linked, unless some lean to the left and some to the right.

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
    /// The number of each section's first stretch, and then of all stretches.
    sections: Vec<usize>,
}

impl Stretches {
    pub fn new() -> Self {
        Self {
            factor: secret_factor(),
            marks: Vec::new(),
            rights: Vec::new(),
            lefts: Vec::new(),
            bounds: Vec::new(),
            sections: Vec::new(),
        }
    }

    /// Any k-mer that `is_last` picks ends its stretch.
    #[inline(always)]
    pub fn find(&mut self, block: &CountedKmers, geometry: Geometry, is_last: Option<impl Fn(Kmer) -> bool>) {
        let unsettled = block.isolated_paths.first().map_or(block.len(), |&start| start as usize);
        let leans_right = |kmer: &&Kmer| kmer.place() > geometry.middle();
        let has_seams =
            !block.seams.is_empty() && block.kmers.iter().filter(leans_right).count() % block.len() == 0;
        let seams = if has_seams { &block.seams[..] } else { &[] };
        self.bounds.clear();
        self.sections.clear();
        let mut start = 0;
        for end in seams.iter().map(|&seam| seam as usize).chain([unsettled]) {
            self.sections.push(self.bounds.len());
            if end > start {
                self.find_starts(&block.kmers[start..end], start as u32, geometry, is_last.as_ref());
            }
            start = end;
        }
        self.bounds.extend(&block.isolated_paths);
        self.sections.push(self.bounds.len());
        self.bounds.push(block.len() as u32);
    }

    /// The first of `kmers` is at `offset` in its block.
    #[inline(always)]
    fn find_starts(
        &mut self,
        kmers: &[Kmer],
        offset: u32,
        geometry: Geometry,
        is_last: Option<impl Fn(Kmer) -> bool>,
    ) {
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
        let earlier = self.bounds.len();
        self.bounds.resize(earlier + kmers.len() + 1, offset);
        let (bounds, mut found) = (&mut self.bounds[..], earlier + 1);
        for (at, (&right, &next_left)) in self.rights.iter().zip(&self.lefts[1..]).enumerate() {
            bounds[found] = offset + at as u32 + 1;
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

    /// The numbers of each section's stretches.
    #[inline(always)]
    pub fn sections(&self) -> impl Iterator<Item = Range<usize>> {
        self.sections.array_windows().map(|&[start, end]| start..end)
    }

    #[inline(always)]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Range<usize>> {
        self.among(0..self.bounds.len() - 1)
    }

    #[inline(always)]
    pub fn among(&self, stretches: Range<usize>) -> impl ExactSizeIterator<Item = Range<usize>> {
        self.bounds[stretches.start..=stretches.end]
            .array_windows()
            .map(|&[start, end]| start as usize..end as usize)
    }
}
