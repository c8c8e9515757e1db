//! Cuts reads into super-k-mers. Both mappers and notaries run this on every base of the input.
//!
//! Minimizers are found for a whole chunk of reads at once, by loops that the compiler turns into vector code. Those
//! loops cannot break a tie between two m-mers. So the rare read that has a tie (a tandem repeat, a palindrome) is done
//! again by the slower definition in `minimizer`.

mod minimizers;
mod runs;
#[cfg(test)]
mod tests;
mod ties;

use self::{
    minimizers::{Minimizers, RunEnds},
    runs::{KmerRun, RunBuffer},
    ties::Ties,
};
use super::{Geometry, SuperKmer};
use crate::{
    cpu,
    format::part::{CHUNK_BASES, ReadChunk},
};

/// Blank bases on both sides of a chunk, so that a flank can be loaded without asking where the read ends.
const MARGIN: usize = 128;

/// The buffers for cutting one chunk after another into super-k-mers.
pub struct Scanner {
    geometry: Geometry,
    bases: Box<PaddedBases>,
    minimizers: Box<Minimizers>,
    ends: Box<RunEnds>,
    ties: Box<Ties>,
    runs: Box<RunBuffer>,
}

/// A chunk between its margins.
struct PaddedBases([u8; (CHUNK_BASES + 2 * MARGIN) / 4]);

impl Scanner {
    pub fn new(geometry: Geometry) -> Self {
        let (bases, minimizers) = (Box::new(PaddedBases([0; _])), Box::new(Minimizers::new()));
        Self {
            geometry,
            bases,
            minimizers,
            ends: Box::new([0; _]),
            ties: Box::new(Ties::new()),
            runs: Box::new(RunBuffer::new()),
        }
    }

    /// The chunk's super-k-mers, each with the number of times that it occurs there.
    #[inline(always)]
    pub fn scan(&mut self, chunk: &ReadChunk) -> impl Iterator<Item = (SuperKmer, u64)> {
        self.find_runs(chunk);
        self.runs.super_kmers()
    }

    #[inline(never)]
    fn find_runs(&mut self, chunk: &ReadChunk) {
        // The usual k gets a copy of the code in which every shift and mask is a constant.
        if self.geometry.k == 31 {
            return cpu::fastest(
                #[inline(always)]
                || self.cut_chunk(Geometry::new(31), chunk),
            );
        }
        cpu::fastest(
            #[inline(always)]
            || self.cut_chunk(self.geometry, chunk),
        )
    }

    #[inline(always)]
    fn cut_chunk(&mut self, geometry: Geometry, chunk: &ReadChunk) {
        let Self { bases, minimizers, ends, ties, runs, .. } = self;
        let (bases, minimizers, runs, k) =
            (&mut **bases, &mut **minimizers, &mut **runs, geometry.k as usize);
        bases.0[MARGIN / 4..][..chunk.packed.len()].copy_from_slice(&chunk.packed);
        minimizers.find(bases, geometry);
        let ends = minimizers.list_runs(&chunk.lengths, k, ends);
        runs.note_all(ends, minimizers, bases, geometry);
        // Each read with a tie is done again, by the definition. Going backwards leaves the earlier runs in their places.
        let mut before = ends.len();
        while let Some(read) = runs.last_tied_read(before) {
            let start = read.start.checked_sub(1).map_or(0, |run| usize::from(ends[run]) + k - 1);
            let kmers = start..ends[read.end - 1].into();
            before = read.start;
            runs.remove(read);
            ties.cut(kmers, minimizers, bases, geometry, &mut |run| runs.note(run, bases, geometry));
        }
        runs.orient(geometry);
    }
}

#[inline(always)]
fn array_at<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the margin is wider than a load")
}
