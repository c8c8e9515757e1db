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
        let runs = self.find_runs(chunk);
        self.runs.super_kmers(runs)
    }

    #[inline(never)]
    fn find_runs(&mut self, chunk: &ReadChunk) -> usize {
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
    fn cut_chunk(&mut self, geometry: Geometry, chunk: &ReadChunk) -> usize {
        let Self { bases, minimizers, ends, ties, runs, .. } = self;
        let (bases, minimizers, runs, k) =
            (&mut **bases, &mut **minimizers, &mut **runs, geometry.k as usize);
        bases.0[MARGIN / 4..][..chunk.packed.len()].copy_from_slice(&chunk.packed);
        minimizers.find(bases, geometry);
        let ends = minimizers.list_runs(&chunk.lengths, k, ends);
        let (mut done, mut found) = (0, 0);
        loop {
            let noted = note_until_tied(
                &ends[done..],
                start_of_read(ends, done, k),
                found,
                minimizers,
                |at, run| {
                    runs.note(at, run, bases, geometry);
                },
                k,
            );
            if done + noted == ends.len() {
                runs.orient(found + noted, geometry);
                return found + noted;
            }
            // The read with the tie is done again, by the definition.
            let is_last = |&end: &u16| minimizers.is_last(end.into());
            let first = ends[..done + noted].iter().rposition(is_last).map_or(0, |at| at + 1);
            let last = first + ends[first..].iter().position(is_last).expect("every read ends");
            (found, done) = (found + first - done, last + 1);
            ties.cut(
                start_of_read(ends, first, k)..ends[last].into(),
                minimizers,
                bases,
                geometry,
                &mut |run| {
                    runs.note(found, run, bases, geometry);
                    found += 1;
                },
            );
        }
    }
}

/// Where the read starts whose first run is this one.
#[inline(always)]
fn start_of_read(ends: &[u16], run: usize, k: usize) -> usize {
    run.checked_sub(1).map_or(0, |before| usize::from(ends[before]) + k - 1)
}

/// Records runs under the numbers from `next` on, and returns how many there were before the first tie. That is the
/// only branch that depends on the reads.
///
/// K-mer `i` lies between junctions `i` and `i + 1`. If those have different minimizers, it ends one run and starts the
/// next.
#[inline(always)]
fn note_until_tied(
    ends: &[u16],
    mut start: usize,
    next: usize,
    minimizers: &Minimizers,
    mut note: impl FnMut(usize, KmerRun),
    k: usize,
) -> usize {
    let mut is_entered = false;
    for (at, end) in ends.iter().map(|&end| usize::from(end)).enumerate() {
        let Some(offset) = minimizers.offset(end) else { return at };
        let is_left = !minimizers.is_last(end);
        let (minimizer, kmers) = (end + offset as usize, start..end + usize::from(is_left));
        note(next + at, KmerRun { minimizer, kmers, foreign: [is_entered, is_left], weight: 1 });
        (start, is_entered) = (std::hint::select_unpredictable(is_left, end, end + k - 1), is_left);
    }
    ends.len()
}

#[inline(always)]
fn array_at<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the margin is wider than a load")
}
