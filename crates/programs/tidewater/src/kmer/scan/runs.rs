//! Turns *runs* into super-k-mers. A run is a super-k-mer as the scan finds it: still on its read's strand.
//!
//! Each run is only recorded when it is found. All of a chunk's runs are then oriented together, in vector code.

use std::{hint::select_unpredictable as select, ops::Range};

use super::{
    MARGIN, PaddedBases, array_at,
    minimizers::{Mark, Minimizers},
};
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
const VECTOR: usize = 16;
/// The length of each array. The padding keeps them from competing for the same sets of the cache.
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
    shapes: [u32; COLUMN],
    weights: [u16; COLUMN],
    /// The last junction of each run that [`note_all`](Self::note_all) was given, after the end of an earlier read.
    marks: [Mark; CHUNK_BASES + 1],
    runs: usize,
}

/// K-mers of a chunk that have one minimizer.
pub struct KmerRun {
    pub minimizer: usize,
    pub kmers: Range<usize>,
    pub foreign: [bool; 2],
    pub weight: u16,
}

impl RunBuffer {
    pub fn new() -> Self {
        Self {
            low: [0; _],
            high: [0; _],
            shapes: [0; _],
            weights: [0; _],
            marks: [Mark::END_OF_READ; _],
            runs: 0,
        }
    }

    /// Starts afresh, with the runs whose last junctions are `ends`. Those of a read with a tie are meaningless.
    ///
    /// K-mer `i` lies between junctions `i` and `i + 1`. If those have different minimizers, it ends one run and starts
    /// the next.
    #[inline(always)]
    pub fn note_all(
        &mut self,
        ends: &[u16],
        minimizers: &Minimizers,
        bases: &PaddedBases,
        geometry: Geometry,
    ) {
        self.runs = ends.len();
        // Only the two loads are done for one run at a time. The second loop becomes vector code.
        let words = self.low.iter_mut().zip(&mut self.high);
        for ((&end, mark), (low, high)) in ends.iter().zip(&mut self.marks[1..]).zip(words) {
            *mark = minimizers.mark(end.into());
            [*low, *high] = bases.around(end.wrapping_add(mark.offset(end)).into(), geometry);
        }
        let to_next_read = geometry.k as u16 - 1;
        let shape_of = |previous: u16, end: u16, marks: [Mark; 2]| {
            let foreign = [!marks[0].is_last(), !marks[1].is_last()];
            let start = previous.wrapping_add(select(foreign[0], 0, to_next_read));
            let minimizer = end.wrapping_add(marks[1].offset(end));
            shape(minimizer, start..end.wrapping_add(foreign[1].into()), foreign, geometry)
        };
        let Some(&first) = ends.first() else { return };
        self.shapes[0] = shape_of(to_next_read.wrapping_neg(), first, [self.marks[0], self.marks[1]]);
        let (marks, shapes) = (&self.marks[1..][..ends.len()], &mut self.shapes[..ends.len()]);
        let (previous, these) = (ends.iter().zip(marks), ends[1..].iter().zip(&marks[1..]));
        for (shape, ((&previous, &entry), (&end, &exit))) in shapes[1..].iter_mut().zip(previous.zip(these)) {
            *shape = shape_of(previous, end, [entry, exit]);
        }
        self.weights[..ends.len()].fill(1);
    }

    /// The runs of the last read that has a tie, and lies before this run.
    #[inline(always)]
    pub fn last_tied_read(&self, before: usize) -> Option<Range<usize>> {
        let marks = &self.marks[1..=before];
        let has_tie = |marks: &&[Mark; 32]| marks.iter().fold(false, |any, mark| any | mark.is_tied());
        let untied = 32 * marks.as_rchunks().1.iter().rev().take_while(|marks| !has_tie(marks)).count();
        let tied = marks[..before - untied].iter().rposition(|mark| mark.is_tied())?;
        let first = marks[..tied].iter().rposition(|mark| mark.is_last()).map_or(0, |at| at + 1);
        Some(first..tied + 1 + marks[tied..].iter().position(|mark| mark.is_last()).expect("every read ends"))
    }

    /// Puts the last runs in the place of these.
    pub fn remove(&mut self, runs: Range<usize>) {
        for run in runs.rev() {
            self.runs -= 1;
            (self.low[run], self.high[run]) = (self.low[self.runs], self.high[self.runs]);
            (self.shapes[run], self.weights[run]) = (self.shapes[self.runs], self.weights[self.runs]);
        }
    }

    /// Adds one run.
    #[inline(always)]
    pub fn note(&mut self, run: KmerRun, bases: &PaddedBases, geometry: Geometry) {
        let kmers = run.kmers.start as u16..run.kmers.end as u16;
        [self.low[self.runs], self.high[self.runs]] = bases.around(run.minimizer, geometry);
        self.shapes[self.runs] = shape(run.minimizer as u16, kmers, run.foreign, geometry);
        self.weights[self.runs] = run.weight;
        self.runs += 1;
    }

    #[inline(always)]
    pub fn orient(&mut self, geometry: Geometry) {
        let runs = self.runs.next_multiple_of(VECTOR);
        for ((low, high), shape) in self.low[..runs].iter_mut().zip(&mut self.high).zip(&mut self.shapes) {
            (*low, *high, *shape) = oriented(*low, *high, (*shape).into(), geometry);
        }
    }

    #[inline(always)]
    pub fn super_kmers(&self) -> impl Iterator<Item = (SuperKmer, u64)> {
        (0..self.runs.min(RUNS_MAX)).map(|at| {
            let (head, tail, shape) = (self.low[at], self.high[at], self.shapes[at]);
            (
                SuperKmer { bucket: shape >> 8, head: Kmer(head), more: shape & 0xff, tail },
                self.weights[at].into(),
            )
        })
    }
}

impl PaddedBases {
    /// Sixteen bytes, of which the first holds the start of this minimizer's left flank.
    #[inline(always)]
    fn around(&self, minimizer: usize, geometry: Geometry) -> [u64; 2] {
        let start = MARGIN + minimizer % CHUNK_BASES - geometry.flank as usize;
        let around = u128::from_le_bytes(array_at(&self.0, start / 4));
        [around as u64, (around >> 64) as u64]
    }
}

/// Which of the bases [around](PaddedBases::around) its minimizer a run covers, as [`oriented`] reads it.
#[inline(always)]
fn shape(minimizer: u16, kmers: Range<u16>, foreign: [bool; 2], geometry: Geometry) -> u32 {
    let (before, more) =
        (minimizer.wrapping_sub(kmers.start), kmers.end.wrapping_sub(kmers.start).wrapping_sub(1));
    let foreign = u16::from(foreign[0]) | u16::from(foreign[1]) << 1;
    (before | more << 5 | foreign << 10 | minimizer.wrapping_sub(geometry.flank as u16) << 12).into()
}

/// Orients one run. It uses only 64-bit words, has no branch, and cannot panic for any words, so that the loop around
/// it becomes vector code.
#[inline(always)]
fn oriented(low: u64, high: u64, shape: u64, geometry: Geometry) -> (u64, u64, u32) {
    let (Geometry { k, m, flank }, width) = (geometry, u64::from(geometry.flank));
    let (before, more, foreign, skew) = (shape & 31, shape >> 5 & 31, shape >> 10 & 3, 2 * (shape >> 12 & 3));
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
    (head.0, right >> (2 * place) & ((1 << (2 * more)) - 1), bucket << 8 | more as u32)
}
