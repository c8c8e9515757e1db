//! Cuts reads into segments.
//!
//! Anchors are found for a whole chunk at once, by loops that the compiler turns into vector code. They cannot
//! settle a tie, so the rare read that has one (a tandem repeat, a palindrome) goes by the definition.

mod anchors;
mod runs;
#[cfg(test)]
mod tests;
mod ties;

use self::{
    anchors::{Anchors, RunEnds},
    runs::{Run, Runs},
    ties::Ties,
};
use super::{Geometry, Segment};
use crate::{
    cpu,
    format::part::{CHUNK_BASES, Chunk},
};

/// Blank bases on both sides of a chunk, so that a flank can be loaded without asking where the read ends.
const MARGIN: usize = 128;

pub struct Scanner {
    geometry: Geometry,
    bases: Box<Bases>,
    anchors: Box<Anchors>,
    ends: Box<RunEnds>,
    ties: Box<Ties>,
    runs: Box<Runs>,
}

/// A chunk between its margins.
struct Bases([u8; (CHUNK_BASES + 2 * MARGIN) / 4]);

impl Scanner {
    pub fn new(geometry: Geometry) -> Self {
        let (bases, anchors) = (Box::new(Bases([0; _])), Box::new(Anchors::new()));
        Self {
            geometry,
            bases,
            anchors,
            ends: Box::new([0; _]),
            ties: Box::new(Ties::new()),
            runs: Box::new(Runs::new()),
        }
    }

    /// The chunk's segments, each with the number of times that it stands there.
    #[inline(always)]
    pub fn scan(&mut self, chunk: &Chunk) -> impl Iterator<Item = (Segment, u64)> {
        let runs = self.find_runs(chunk);
        self.runs.segments(runs)
    }

    #[inline(never)]
    fn find_runs(&mut self, chunk: &Chunk) -> usize {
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
    fn cut_chunk(&mut self, geometry: Geometry, chunk: &Chunk) -> usize {
        let Self { bases, anchors, ends, ties, runs, .. } = self;
        let (bases, anchors, runs, k) = (&mut **bases, &mut **anchors, &mut **runs, geometry.k as usize);
        bases.0[MARGIN / 4..][..chunk.packed.len()].copy_from_slice(&chunk.packed);
        anchors.find(bases, geometry);
        let ends = anchors.list_runs(&chunk.lengths, k, ends);
        let (mut done, mut found) = (0, 0);
        loop {
            let noted = note_until_tied(
                &ends[done..],
                start_of_read(ends, done, k),
                found,
                anchors,
                |at, run| {
                    runs.note(at, run, bases, geometry);
                },
                k,
            );
            if done + noted == ends.len() {
                runs.turn(found + noted, geometry);
                return found + noted;
            }
            // The read with the tie is done again, by the definition.
            let is_last = |&end: &u16| anchors.is_last(end.into());
            let first = ends[..done + noted].iter().rposition(is_last).map_or(0, |at| at + 1);
            let last = first + ends[first..].iter().position(is_last).expect("every read ends");
            (found, done) = (found + first - done, last + 1);
            ties.cut(
                start_of_read(ends, first, k)..ends[last].into(),
                anchors,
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

/// Notes runs under the numbers from `next` on, and returns how many there were before the first tie. No other branch
/// depends on the reads.
///
/// K-mer `i` lies between junctions `i` and `i + 1`, so a cut after junction `i` puts it in two runs.
#[inline(always)]
fn note_until_tied(
    ends: &[u16],
    mut start: usize,
    next: usize,
    anchors: &Anchors,
    mut note: impl FnMut(usize, Run),
    k: usize,
) -> usize {
    let mut is_entered = false;
    for (at, end) in ends.iter().map(|&end| usize::from(end)).enumerate() {
        let Some(offset) = anchors.offset(end) else { return at };
        let is_left = !anchors.is_last(end);
        let (anchor, kmers) = (end + offset as usize, start..end + usize::from(is_left));
        note(next + at, Run { anchor, kmers, foreign: [is_entered, is_left], weight: 1 });
        (start, is_entered) = (std::hint::select_unpredictable(is_left, end, end + k - 1), is_left);
    }
    ends.len()
}

#[inline(always)]
fn array_at<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the margin is wider than a load")
}
