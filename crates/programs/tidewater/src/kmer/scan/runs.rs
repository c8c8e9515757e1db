//! Turns *runs* into super-k-mers. A run is a super-k-mer as the scan finds it: still on its read's strand.
//!
//! Each run is only recorded when it is found. All of a chunk's runs are then oriented together, in vector code.

use std::{hint::select_unpredictable as select, ops::Range};

use super::{MARGIN, PaddedBases, array_at};
use crate::{
    format::part::CHUNK_BASES,
    kmer::{
        Geometry, Kmer, SuperKmer,
        dna::{mask, reverse_complement},
    },
};

/// A k-mer is in two runs at most.
const RUNS_MAX: usize = 2 * CHUNK_BASES;
/// Runs are oriented in multiples of this many, so that no scalar loop has to finish the job.
const VECTOR: usize = 8;
/// The length of each array. The padding keeps the four from competing for the same sets of the cache.
const COLUMN: usize = RUNS_MAX + 17 * VECTOR;

/// A chunk's runs, with one array for each field.
///
/// At first `low` and `high` hold the 64 bases around a run's minimizer, and `shapes` says which of those it covers.
/// [`orient`](Self::orient) overwrites the three with its super-k-mer's head, its tail, and its bucket above its
/// `more`.
#[repr(C, align(64))]
pub struct RunBuffer {
    low: [u64; COLUMN],
    high: [u64; COLUMN],
    shapes: [u64; COLUMN],
    weights: [u64; COLUMN],
}

/// K-mers of a chunk that have one minimizer.
pub struct KmerRun {
    pub minimizer: usize,
    pub kmers: Range<usize>,
    pub foreign: [bool; 2],
    pub weight: u64,
}

impl RunBuffer {
    pub fn new() -> Self {
        Self { low: [0; _], high: [0; _], shapes: [0; _], weights: [0; _] }
    }

    #[inline(always)]
    pub fn note(&mut self, index: usize, run: KmerRun, bases: &PaddedBases, geometry: Geometry) {
        let (index, start) =
            (index % RUNS_MAX, MARGIN + run.minimizer % CHUNK_BASES - geometry.flank as usize);
        let around = u128::from_le_bytes(array_at(&bases.0, start / 4));
        (self.low[index], self.high[index]) = (around as u64, (around >> 64) as u64);
        let (before, more) = (run.minimizer - run.kmers.start, run.kmers.end - run.kmers.start - 1);
        let foreign = usize::from(run.foreign[0]) | usize::from(run.foreign[1]) << 1;
        self.shapes[index] = (before | more << 8 | foreign << 16 | start << 24) as u64;
        self.weights[index] = run.weight;
    }

    #[inline(always)]
    pub fn orient(&mut self, runs: usize, geometry: Geometry) {
        let runs = runs.next_multiple_of(VECTOR);
        for ((low, high), shape) in self.low[..runs].iter_mut().zip(&mut self.high).zip(&mut self.shapes) {
            (*low, *high, *shape) = oriented(*low, *high, *shape, geometry);
        }
    }

    #[inline(always)]
    pub fn super_kmers(&self, runs: usize) -> impl Iterator<Item = (SuperKmer, u64)> {
        (0..runs.min(RUNS_MAX)).map(|at| {
            let (bucket, more) = ((self.shapes[at] >> 32) as u32, self.shapes[at] as u32);
            (SuperKmer { bucket, head: Kmer(self.low[at]), more, tail: self.high[at] }, self.weights[at])
        })
    }
}

/// Orients one run. It uses only 64-bit words, has no branch, and cannot panic for any words, so that the loop around
/// it becomes vector code.
#[inline(always)]
fn oriented(low: u64, high: u64, shape: u64, geometry: Geometry) -> (u64, u64, u64) {
    let (Geometry { k, m, flank }, width) = (geometry, u64::from(geometry.flank));
    let (before, more, foreign, skew) = (shape & 31, shape >> 8 & 31, shape >> 16 & 3, 2 * (shape >> 24 & 3));
    let (low, high) = (low >> skew | high << 1 << (63 - skew), high >> skew);
    // The left flank and the minimizer, and the minimizer and the right flank, are two k-mers.
    let (left, right) = (low & mask(k), (low >> (2 * flank) | high << (64 - 2 * flank)) & mask(k));
    let is_oriented = right >> m & 1 == 0;
    let left = select(is_oriented, left, reverse_complement(right, k));
    let right = select(is_oriented, right, reverse_complement(low & mask(k), k)) >> (2 * m);
    let place = select(is_oriented, width.wrapping_sub(before), before.wrapping_sub(more)) & 31;
    let foreign = select(is_oriented, foreign, (foreign >> 1 | foreign << 1) & 3);
    let window = (left & mask(flank)) >> (2 * place) | right << (2 * (width.wrapping_sub(place) & 31));
    let bucket = geometry.bucket((left >> (2 * flank)) as u32);
    let head = Kmer::of_fields(place, window & mask(flank), foreign);
    (head.0, right >> (2 * place) & ((1 << (2 * more)) - 1), u64::from(bucket) << 32 | more)
}
