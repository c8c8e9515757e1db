//! Reads in which some junction has its best m-mer twice: runs of one base, tandem repeats and palindromes.

use std::ops::Range;

use super::{MARGIN, TIED, TIES_REMEMBERED, Work, array_at};
use crate::kmer::{Geometry, Segment, anchor::Anchor, dna::mask};

impl Work {
    /// How a k-mer is stored depends on its own bases alone, so a read may be split between any two. That lets a
    /// run of one base, which has an anchor for every junction, be scanned once and weighted.
    #[inline(never)]
    pub(super) fn cut_with_ties(
        &self,
        geometry: Geometry,
        kmers: Range<usize>,
        segments: &mut Vec<(Segment, u64)>,
    ) {
        let (mut done, mut at) = (kmers.start, kmers.start);
        while at < kmers.end {
            let repeats = self.repeats(at..kmers.end, geometry.k);
            if repeats > 1 {
                self.cut_by_definition(geometry, done..at, 1, segments);
                self.cut_by_definition(geometry, at..at + 1, repeats as u64, segments);
                done = at + repeats;
            }
            at += repeats;
        }
        self.cut_by_definition(geometry, done..kmers.end, 1, segments);
    }

    fn cut_by_definition(
        &self,
        geometry: Geometry,
        kmers: Range<usize>,
        weight: u64,
        segments: &mut Vec<(Segment, u64)>,
    ) {
        let anchor_at = |junction: usize| match self.anchors[junction] & TIED {
            0 => Anchor::At((self.anchor_of(junction) - junction) as u32),
            _ => self.settle_tie(geometry, self.bases(junction, geometry.k - 1)),
        };
        let mut emit = |anchor, run: Range<usize>, foreign| {
            if !run.is_empty() {
                segments.push((self.segment(geometry, anchor, run, foreign), weight));
            }
        };
        let (mut start, mut entered, mut left) = (kmers.start, false, anchor_at(kmers.start));
        for kmer in kmers.clone() {
            let right = anchor_at(kmer + 1);
            match (left, right) {
                (Anchor::At(left), Anchor::At(right)) if left == right + 1 => {}
                _ => {
                    // A palindrome keeps all its k-mers on its left, so one that leaves it is turned around.
                    let (Anchor::At(offset) | Anchor::Palindrome(offset)) = left;
                    let offset =
                        if left == Anchor::At(offset) { offset } else { geometry.flank - 1 - offset };
                    emit(kmer + offset as usize, start..kmer + 1, [entered, true]);
                    (start, entered) = (kmer, true);
                    if let Anchor::Palindrome(offset) = right {
                        emit(kmer + 1 + offset as usize, kmer..kmer + 1, [true, false]);
                        (start, entered) = (kmer + 1, false);
                    }
                }
            }
            left = right;
        }
        if let Anchor::At(offset) = left {
            emit(kmers.end + offset as usize, start..kmers.end, [entered, false]);
        }
    }

    /// How many of these k-mers, from the start, are the same. More than one means a run of one base.
    fn repeats(&self, kmers: Range<usize>, k: u32) -> usize {
        let first = self.bases(kmers.start, k);
        if first >> 2 != first & mask(k - 1) {
            return 1;
        }
        let mut at = kmers.start;
        loop {
            // Each base that continues the run is one more k-mer.
            let same = (self.bases(at + k as usize, k) ^ first | 1 << (2 * k)).trailing_zeros() / 2;
            at += same as usize;
            if same < k || at >= kmers.end {
                return (at + 1).min(kmers.end) - kmers.start;
            }
        }
    }

    /// Tandem repeats have the same few junctions over and over.
    fn settle_tie(&self, geometry: Geometry, junction: u64) -> Anchor {
        let slot = &self.ties[(junction % TIES_REMEMBERED as u64) as usize];
        let known = slot.get().filter(|&(known, _)| known == junction);
        let anchor = known.map_or_else(|| geometry.anchor(junction), |(_, anchor)| anchor);
        slot.set(Some((junction, anchor)));
        anchor
    }

    fn bases(&self, start: usize, bases: u32) -> u64 {
        let word = u128::from_le_bytes(array_at(&self.forward, (MARGIN + start) / 4));
        (word >> (start % 4 * 2)) as u64 & mask(bases)
    }
}
