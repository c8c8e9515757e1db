//! Cuts reads into segments.
//!
//! Anchors are found for a whole chunk at once, by flat loops that the compiler turns into vector code. They
//! cannot settle a tie, so the rare read that has one (a tandem repeat, a palindrome) goes by the definition.

#[cfg(test)]
mod tests;
mod ties;

use std::{cell::Cell, ops::Range};

use super::{
    Geometry, Kmer, Segment,
    anchor::{Anchor, UNFAVOURED, trimer_score},
    dna::{mask, reverse_complement},
};
use crate::{
    cpu,
    format::part::{CHUNK_BASES, Chunk},
};

/// Blank bases on both sides of a chunk, so that a flank can be loaded without asking where the read ends.
const MARGIN: usize = 128;
const PADDED_BASES: usize = CHUNK_BASES + 2 * MARGIN;
/// An anchor is known by its position modulo 128, which is enough within a junction. The eighth bit marks a tie.
const POSITION: u8 = 0x7f;
const TIED: u8 = 0x80;
/// A prime, so that all of a junction's bases choose its slot.
const TIES_REMEMBERED: usize = 251;

pub struct Scanner {
    geometry: Geometry,
    work: Box<Work>,
    segments: Vec<(Segment, u64)>,
}

/// Positions count from the start of the margin in the two strands, and from the first base elsewhere.
#[repr(C, align(64))]
struct Work {
    forward: [u8; PADDED_BASES / 4],
    backward: [u8; PADDED_BASES / 4],
    trimers: [u8; PADDED_BASES],
    /// The priority of each m-mer, above its position.
    ranks: [u32; PADDED_BASES],
    /// The least of four ranks in a row; of equals, the first and the last.
    leftmost: [u32; PADDED_BASES],
    rightmost: [u32; PADDED_BASES],
    anchors: [u8; PADDED_BASES],
    /// A bit for each junction whose anchor is not the next one's.
    cuts: [u8; PADDED_BASES / 8],
    ties: [Cell<Option<(u64, Anchor)>>; TIES_REMEMBERED],
}

impl Scanner {
    pub fn new(geometry: Geometry) -> Self {
        let work = Box::new(Work {
            forward: [0; _],
            backward: [0; _],
            trimers: [0; _],
            ranks: [0; _],
            leftmost: [0; _],
            rightmost: [0; _],
            anchors: [0; _],
            cuts: [0; _],
            ties: [const { Cell::new(None) }; _],
        });
        Self { geometry, work, segments: Vec::new() }
    }

    /// The chunk's segments, each with the number of times that it stands there.
    pub fn scan(&mut self, chunk: &Chunk) -> &[(Segment, u64)] {
        let Self { geometry, work, segments } = self;
        segments.clear();
        cpu::fastest(
            #[inline(always)]
            || match geometry.k {
                // The usual k gets a copy of the code in which every shift and mask is a constant.
                31 => work.scan(Geometry::new(31), chunk, segments),
                _ => work.scan(*geometry, chunk, segments),
            },
        );
        segments
    }
}

impl Work {
    #[inline(always)]
    fn scan(&mut self, geometry: Geometry, chunk: &Chunk, segments: &mut Vec<(Segment, u64)>) {
        let bases = (chunk.packed.len() * 4).next_multiple_of(64);
        self.load(&chunk.packed);
        self.rank(geometry, bases);
        self.favour(geometry, bases);
        self.slide(geometry, bases);
        self.mark_cuts(bases);
        let any_tie = has_tie(&self.anchors[..bases]);
        let mut start = 0;
        for &length in &chunk.lengths {
            let kmers = start..start + length + 1 - geometry.k as usize;
            if any_tie && has_tie(&self.anchors[kmers.start..=kmers.end]) {
                self.cut_with_ties(geometry, kmers, segments);
            } else {
                self.cut(geometry, kmers, segments);
            }
            start += length;
        }
    }

    #[inline(always)]
    fn load(&mut self, packed: &[u8]) {
        self.forward[MARGIN / 4..][..packed.len()].copy_from_slice(packed);
        for (backward, forward) in
            self.backward.as_chunks_mut().0.iter_mut().zip(self.forward.as_chunks().0.iter().rev())
        {
            *backward = reverse_complement(u64::from_le_bytes(*forward), 32).to_le_bytes();
        }
    }

    #[inline(always)]
    fn rank(&mut self, geometry: Geometry, bases: usize) {
        let mmer_mask = mask(geometry.m) as u32;
        let groups =
            self.ranks[..bases].as_chunks_mut::<16>().0.iter_mut().zip(self.trimers.as_chunks_mut::<16>().0);
        for (group, (ranks, trimers)) in groups.enumerate() {
            let forward = u64::from_le_bytes(array_at(&self.forward, MARGIN / 4 + 4 * group));
            let backward = bases_at(&self.backward, mirrored(16 * group, 15 + geometry.m));
            for lane in 0..16 {
                let forward = half_at(forward, 2 * lane as u32) & mmer_mask;
                let backward = half_at(backward, 30 - 2 * lane as u32) & mmer_mask;
                let upright = if geometry.is_upright(forward) { forward } else { backward };
                ranks[lane] = geometry.rank(upright) << 8 | (16 * group + lane) as u32 & u32::from(POSITION);
                trimers[lane] = trimer_score(forward & 63, backward >> (2 * geometry.m - 6)) as u8;
            }
        }
    }

    #[inline(always)]
    fn favour(&mut self, geometry: Geometry, bases: usize) {
        let middle = geometry.m as usize / 2 - 1;
        let before = |by: usize| &self.trimers[middle - by.min(middle)..][..bases];
        let after = |by: usize| &self.trimers[middle + by.min(middle)..][..bases];
        let others = [before(1), before(2), before(3), before(4), after(1), after(2), after(3), after(4)];
        for (at, (rank, &score)) in self.ranks[..bases].iter_mut().zip(after(0)).enumerate() {
            *rank |= if score < least(others, at, |score| score) { 0 } else { UNFAVOURED << 8 };
        }
    }

    /// Finds the least priority of each junction, as the least of five spans of four.
    #[inline(always)]
    fn slide(&mut self, geometry: Geometry, bases: usize) {
        let flip = u32::from(POSITION);
        let width = geometry.flank as usize;
        let span = width.min(4);
        let from = |at: usize| &self.ranks[at.min(span - 1)..][..bases];
        let ranks = [from(0), from(1), from(2), from(3)];
        for (at, (first, last)) in self.leftmost[..bases].iter_mut().zip(&mut self.rightmost).enumerate() {
            (*first, *last) = (least(ranks, at, |rank| rank), least(ranks, at, |rank| rank ^ flip));
        }
        let from = |at: usize| &self.leftmost[at.min(width - span)..][..bases];
        let leftmost = [from(0), from(4), from(8), from(12), from(16)];
        let from = |at: usize| &self.rightmost[at.min(width - span)..][..bases];
        let rightmost = [from(0), from(4), from(8), from(12), from(16)];
        for (at, anchor) in self.anchors[..bases].iter_mut().enumerate() {
            let (first, last) = (least(leftmost, at, |rank| rank), least(rightmost, at, |rank| rank) ^ flip);
            *anchor = first as u8 | if first == last { 0 } else { TIED };
        }
    }

    #[inline(always)]
    fn mark_cuts(&mut self, bases: usize) {
        let (these, nexts) = (self.anchors[..bases].as_chunks::<8>().0, self.anchors[1..].as_chunks::<8>().0);
        for ((cuts, this), next) in self.cuts.iter_mut().zip(these).zip(nexts) {
            const LOW: u64 = 0x7f7f_7f7f_7f7f_7f7f;
            let differs = (((u64::from_le_bytes(*this) ^ u64::from_le_bytes(*next)) & LOW) + LOW) & !LOW;
            *cuts = ((differs >> 7).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
        }
    }

    /// K-mer `i` lies between junctions `i` and `i + 1`, so a cut after junction `i` puts it in two segments.
    #[inline(always)]
    fn cut(&self, geometry: Geometry, kmers: Range<usize>, segments: &mut Vec<(Segment, u64)>) {
        let mut junction = kmers.start;
        while junction <= kmers.end {
            let cuts = u32::from_le_bytes(array_at(&self.cuts, junction / 8)) >> (junction % 8);
            let cut = junction + cuts.trailing_zeros() as usize;
            let foreign = [junction > kmers.start, cut < kmers.end];
            let run = junction - usize::from(foreign[0])..(cut + 1).min(kmers.end);
            segments.push((self.segment(geometry, self.anchor_of(junction), run, foreign), 1));
            junction = cut + 1;
        }
    }

    #[inline(always)]
    fn anchor_of(&self, junction: usize) -> usize {
        junction + usize::from(self.anchors[junction].wrapping_sub(junction as u8) & POSITION)
    }

    /// Turns a run of k-mers to the strand on which its anchor is upright. No branch depends on the strand.
    #[inline(always)]
    fn segment(&self, geometry: Geometry, anchor: usize, run: Range<usize>, foreign: [bool; 2]) -> Segment {
        use std::hint::select_unpredictable as select;
        let Geometry { k, m, flank } = geometry;
        let upright = geometry.is_upright(bases_at(&self.forward, MARGIN + anchor) as u32);
        let more = run.len() as u32 - 1;
        let strand = select(upright, &self.forward, &self.backward);
        let start = select(upright, MARGIN + run.start, mirrored(run.start, more + k));
        let anchor = select(upright, MARGIN + anchor, mirrored(anchor, m));
        let before = (anchor - start) as u32;
        let left = bases_at(strand, start) & mask(before);
        let right = bases_at(strand, anchor + m as usize);
        let window = (left | right << (2 * before)) & mask(flank);
        let foreign = [select(upright, foreign[0], foreign[1]), select(upright, foreign[1], foreign[0])];
        Segment {
            bucket: geometry.bucket((bases_at(strand, anchor) & mask(m)) as u32),
            head: Kmer::new(flank - before, window, foreign),
            more,
            tail: right >> (2 * (flank - before)) & mask(more),
        }
    }
}

#[inline(always)]
fn least<T: Copy + Ord, const N: usize>(rows: [&[T]; N], at: usize, key: impl Fn(T) -> T) -> T {
    let mut least = key(rows[0][at]);
    for row in rows {
        least = least.min(key(row[at]));
    }
    least
}

/// The 32 bits from bit `at` on, by 32-bit operations, of which a vector does twice as many.
#[inline(always)]
fn half_at(word: u64, at: u32) -> u32 {
    word as u32 >> at | ((word >> 32) as u32) << 1 << (31 - at)
}

/// Where on the backward strand a stretch of the chunk starts.
#[inline(always)]
fn mirrored(start: usize, bases: u32) -> usize {
    PADDED_BASES - MARGIN - start - bases as usize
}

#[inline(always)]
fn has_tie(anchors: &[u8]) -> bool {
    anchors.iter().fold(0, |all, anchor| all | anchor) & TIED != 0
}

/// At least 29 bases from `position` on.
#[inline(always)]
fn bases_at(strand: &[u8], position: usize) -> u64 {
    u64::from_le_bytes(array_at(strand, position / 4)) >> (position % 4 * 2)
}

#[inline(always)]
fn array_at<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the margin is wider than a load")
}
