//! Cuts reads into segments.
//!
//! Anchors are found for a whole chunk at once, by loops that the compiler turns into vector code. They cannot
//! settle a tie, so the rare read that has one (a tandem repeat, a palindrome) goes by the definition.

mod anchors;
mod runs;
#[cfg(test)]
mod tests;
mod ties;

use std::ops::Range;

use self::{
    anchors::Anchors,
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
    ties: Box<Ties>,
    runs: Box<Runs>,
}

/// A chunk between its margins.
struct Bases([u8; (CHUNK_BASES + 2 * MARGIN) / 4]);

impl Scanner {
    pub fn new(geometry: Geometry) -> Self {
        let (bases, anchors) = (Box::new(Bases([0; _])), Box::new(Anchors::new()));
        Self { geometry, bases, anchors, ties: Box::new(Ties::new()), runs: Box::new(Runs::new()) }
    }

    /// The chunk's segments, each with the number of times that it stands there.
    #[inline(always)]
    pub fn scan(&mut self, chunk: &Chunk) -> impl Iterator<Item = (Segment, u64)> {
        let runs = self.find_runs(chunk);
        self.runs.segments(runs)
    }

    #[inline(never)]
    fn find_runs(&mut self, chunk: &Chunk) -> usize {
        cpu::fastest(
            #[inline(always)]
            || match self.geometry.k {
                // The usual k gets a copy of the code in which every shift and mask is a constant.
                31 => self.cut_chunk(Geometry::new(31), chunk),
                _ => self.cut_chunk(self.geometry, chunk),
            },
        )
    }

    #[inline(always)]
    fn cut_chunk(&mut self, geometry: Geometry, chunk: &Chunk) -> usize {
        let Self { bases, anchors, ties, runs, .. } = self;
        bases.0[MARGIN / 4..][..chunk.packed.len()].copy_from_slice(&chunk.packed);
        anchors.find(bases, geometry);
        let (mut start, mut found) = (0, 0);
        for &length in &chunk.lengths {
            let kmers = start..start + length + 1 - geometry.k as usize;
            found = cut(kmers.clone(), anchors, found, |index, run| runs.note(index, run, bases, geometry))
                .unwrap_or_else(|| {
                    let mut next = found;
                    ties.cut(kmers, anchors, bases, geometry, &mut |run| {
                        runs.note(next, run, bases, geometry);
                        next += 1;
                    });
                    next
                });
            start += length;
        }
        runs.turn(found, geometry);
        found
    }
}

/// Notes a read's runs under the numbers from `next` on, and returns the next after those. It gives up at a tie.
///
/// K-mer `i` lies between junctions `i` and `i + 1`, so a cut after junction `i` puts it in two runs.
#[inline(always)]
fn cut(
    kmers: Range<usize>,
    anchors: &Anchors,
    mut next: usize,
    mut note: impl FnMut(usize, Run),
) -> Option<usize> {
    let (mut junction, mut start, mut entered) = (kmers.start, kmers.start, false);
    loop {
        let (anchor, cut) = (junction + anchors.offset(junction)? as usize, anchors.cut_after(junction));
        if cut >= kmers.end {
            note(next, Run { anchor, kmers: start..kmers.end, foreign: [entered, false], weight: 1 });
            return Some(next + 1);
        }
        note(next, Run { anchor, kmers: start..cut + 1, foreign: [entered, true], weight: 1 });
        (junction, start, entered, next) = (cut + 1, cut, true, next + 1);
    }
}

impl Bases {
    /// At least 29 bases from `position` on, which counts from the start of the margin.
    #[inline(always)]
    fn at(&self, position: usize) -> u64 {
        u64::from_le_bytes(array_at(&self.0, position / 4)) >> (position % 4 * 2)
    }
}

#[inline(always)]
fn array_at<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the margin is wider than a load")
}
