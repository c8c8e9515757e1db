//! Anchored k-mers, and runs of them.
//!
//! The two flanks of an anchor, joined without it, are a line of `2 * flank` places. A k-mer is the window of
//! `flank` bases that starts at some place from 0 to `flank`.

use super::{Geometry, dna::mask};

const WINDOW_BITS: u32 = 40;
const PLACE_BITS: u32 = 5;
const PLACE_MASK: u32 = (1 << PLACE_BITS) - 1;
const FOREIGN_SHIFT: u32 = WINDOW_BITS + PLACE_BITS;
/// The 21 k-mers of the longest segment, rounded up to whole vectors.
pub const SPREAD: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Left = 0,
    Right = 1,
}

/// One copy of a k-mer, within a bucket. From the low end: its window, its place, and which sides are foreign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kmer(pub u64);

impl Kmer {
    pub const BITS: u32 = FOREIGN_SHIFT + 2;

    #[inline(always)]
    pub fn new(place: u32, window: u64, foreign: [bool; 2]) -> Self {
        let foreign = u64::from(foreign[0]) | u64::from(foreign[1]) << 1;
        Self(window | u64::from(place) << WINDOW_BITS | foreign << FOREIGN_SHIFT)
    }

    #[inline(always)]
    pub fn window(self) -> u64 {
        self.0 & ((1 << WINDOW_BITS) - 1)
    }

    #[inline(always)]
    pub fn place(self) -> u32 {
        (self.0 >> WINDOW_BITS) as u32 & PLACE_MASK
    }

    /// Whether the junction on this side is anchored elsewhere, where the k-mer has its other copy.
    #[inline(always)]
    pub fn is_foreign(self, side: Side) -> bool {
        self.0 >> (FOREIGN_SHIFT + side as u32) & 1 == 1
    }

    /// How many halves of a k-mer this copy is. Counting halves spares a choice of which copy to count.
    #[inline(always)]
    pub fn halves(self) -> u64 {
        2 - u64::from(self.0 >> FOREIGN_SHIFT != 0)
    }

    /// The base that this k-mer adds to the junction on its other side.
    #[inline(always)]
    pub fn base_at(self, side: Side, geometry: Geometry) -> u64 {
        self.window() >> (2 * (geometry.flank - 1) * side as u32) & 3
    }

    /// A name for the junction on one side, within the bucket. K-mers that meet at a junction agree on its
    /// name, unless it is foreign.
    #[inline(always)]
    pub fn junction(self, side: Side, geometry: Geometry) -> u64 {
        let window = self.window() >> (2 * side as u32) & mask(geometry.flank - 1);
        let foreign = self.0 & 1 << (FOREIGN_SHIFT + side as u32);
        window | u64::from(self.place() + side as u32) << WINDOW_BITS | foreign
    }

    /// All k bases, on the anchor's strand.
    pub fn bases(self, bucket: u32, geometry: Geometry) -> u64 {
        let before = geometry.flank - self.place();
        let (left, right) = (self.window() & mask(before), self.window() >> (2 * before));
        left | (geometry.anchor_bases(bucket) | right << (2 * geometry.m)) << (2 * before)
    }
}

/// Consecutive k-mers around one anchor. Only its two ends can be foreign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment {
    pub bucket: u32,
    /// The places of its first and last k-mers.
    pub first: u32,
    pub last: u32,
    pub foreign: [bool; 2],
    /// The flanks, from place `first` to the end of the last k-mer.
    pub bases: u128,
}

impl Segment {
    const SHAPE_BITS: u32 = 2 * PLACE_BITS + 2;
    const BUCKET_SHIFT: u32 = 2 * WINDOW_BITS + Self::SHAPE_BITS;

    #[inline(always)]
    pub fn len(self) -> u32 {
        self.last + 1 - self.first
    }

    #[inline(always)]
    pub fn kmer(self, index: u32, geometry: Geometry) -> Kmer {
        let window = (self.bases >> (2 * index)) as u64 & mask(geometry.flank);
        let foreign = [self.foreign[0] & (index == 0), self.foreign[1] & (index + 1 == self.len())];
        Kmer::new(self.first + index, window, foreign)
    }

    #[inline(always)]
    pub fn kmers(self, geometry: Geometry) -> impl Iterator<Item = Kmer> {
        (0..self.len()).map(move |index| self.kmer(index, geometry))
    }

    /// Its k-mers, and then rubbish. A fixed amount of vector work is faster than a loop of unpredictable length.
    #[inline(always)]
    pub fn spread(self, geometry: Geometry) -> [Kmer; SPREAD] {
        let mut kmers = [Kmer(0); SPREAD];
        let (left, right) = (u64::from(self.foreign[0]), u64::from(self.foreign[1]) << 1);
        let (first, more) = (u64::from(self.first), u64::from(self.last - self.first));
        for (group, kmers) in kmers.as_chunks_mut::<8>().0.iter_mut().enumerate() {
            let bases = (self.bases >> (16 * group)) as u64;
            for (lane, kmer) in kmers.iter_mut().enumerate() {
                let index = (8 * group + lane) as u64;
                let foreign = if index == 0 { left } else { 0 } | if index == more { right } else { 0 };
                let window = bases >> (2 * lane) & mask(geometry.flank);
                *kmer = Kmer(window | (first + index) << WINDOW_BITS | foreign << FOREIGN_SHIFT);
            }
        }
        kmers
    }

    /// The whole segment in 113 bits, the bucket highest.
    #[inline(always)]
    pub fn key(self) -> u128 {
        let foreign = u32::from(self.foreign[0]) | u32::from(self.foreign[1]) << 1;
        let shape = (self.first << PLACE_BITS | self.last) << 2 | foreign;
        u128::from(self.bucket) << Self::BUCKET_SHIFT | self.bases << Self::SHAPE_BITS | u128::from(shape)
    }

    #[inline(always)]
    pub fn from_key(key: u128) -> Self {
        Self {
            bucket: (key >> Self::BUCKET_SHIFT) as u32,
            first: key as u32 >> (2 + PLACE_BITS) & PLACE_MASK,
            last: key as u32 >> 2 & PLACE_MASK,
            foreign: [key & 1 != 0, key & 2 != 0],
            bases: (key & ((1 << Self::BUCKET_SHIFT) - 1)) >> Self::SHAPE_BITS,
        }
    }
}
