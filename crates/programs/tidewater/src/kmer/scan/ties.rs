//! Reads in which some junction has its best m-mer twice: runs of one base, tandem repeats and palindromes.

use std::ops::Range;

use super::{Anchors, Bases, MARGIN, Run, array_at};
use crate::kmer::{Geometry, anchor::Anchor, dna::mask};

/// A prime, so that all of a junction's bases choose its slot.
const REMEMBERED: usize = 251;

/// Tandem repeats have the same few junctions over and over, so their anchors are remembered.
pub struct Ties([Option<(u64, Anchor)>; REMEMBERED]);

impl Ties {
    pub fn new() -> Self {
        Self([None; _])
    }

    /// How a k-mer is stored depends on its own bases alone, so a read may be split between any two. That lets a
    /// run of one base, which has an anchor for every junction, be scanned once and weighted.
    #[inline(never)]
    pub fn cut(
        &mut self,
        kmers: Range<usize>,
        anchors: &Anchors,
        bases: &Bases,
        geometry: Geometry,
        note: &mut dyn FnMut(Run),
    ) {
        let mut anchor_at = |junction: usize| match anchors.offset(junction) {
            Some(offset) => Anchor::At(offset),
            None => self.settle(bases.word(junction, geometry.k - 1), geometry),
        };
        let mut cut = |kmers, weight| cut_by_definition(kmers, weight, geometry, &mut anchor_at, note);
        let (mut done, mut at) = (kmers.start, kmers.start);
        while at < kmers.end {
            let repeats = bases.repeats(at..kmers.end, geometry.k);
            if repeats > 1 {
                cut(done..at, 1);
                cut(at..at + 1, repeats as u64);
                done = at + repeats;
            }
            at += repeats;
        }
        cut(done..kmers.end, 1);
    }

    fn settle(&mut self, junction: u64, geometry: Geometry) -> Anchor {
        let slot = &mut self.0[(junction % REMEMBERED as u64) as usize];
        slot.take_if(|&mut (known, _)| known != junction);
        let find = || {
            crate::cpu::fastest(
                #[inline(always)]
                || geometry.anchor(junction),
            )
        };
        slot.get_or_insert_with(|| (junction, find())).1
    }
}

fn cut_by_definition(
    kmers: Range<usize>,
    weight: u64,
    geometry: Geometry,
    anchor_at: &mut impl FnMut(usize) -> Anchor,
    note: &mut dyn FnMut(Run),
) {
    let mut emit = |anchor, kmers: Range<usize>, foreign| {
        if !kmers.is_empty() {
            note(Run { anchor, kmers, foreign, weight });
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
                let offset = if left == Anchor::At(offset) { offset } else { geometry.flank - 1 - offset };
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

impl Bases {
    /// How many of these k-mers, from the start, are the same. More than one means a run of one base.
    fn repeats(&self, kmers: Range<usize>, k: u32) -> usize {
        let first = self.word(kmers.start, k);
        if first >> 2 != first & mask(k - 1) {
            return 1;
        }
        let mut at = kmers.start;
        loop {
            // Each base that continues the run is one more k-mer.
            let same = (self.word(at + k as usize, k) ^ first | 1 << (2 * k)).trailing_zeros() / 2;
            at += same as usize;
            if same < k || at >= kmers.end {
                return (at + 1).min(kmers.end) - kmers.start;
            }
        }
    }

    fn word(&self, start: usize, bases: u32) -> u64 {
        let word = u128::from_le_bytes(array_at(&self.0, (MARGIN + start) / 4));
        (word >> (start % 4 * 2)) as u64 & mask(bases)
    }
}
