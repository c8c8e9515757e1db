//! Reads in which some junction has its best m-mer twice: runs of one base, tandem repeats and palindromes.

use std::ops::Range;

use super::{KmerRun, MARGIN, Minimizers, PaddedBases, array_at};
use crate::kmer::{Geometry, dna::mask, minimizer::Minimizer};

/// A prime, so that all of a junction's bases choose its slot.
const REMEMBERED: usize = 251;

/// A cache of the minimizers of tied junctions. A tandem repeat has the same few junctions over and over.
pub struct Ties([Option<(u64, Minimizer)>; REMEMBERED]);

impl Ties {
    pub fn new() -> Self {
        Self([None; _])
    }

    /// Cuts one read into runs, by the definition.
    ///
    /// A homopolymer has a new minimizer at every junction, and so would make a run of every k-mer. Instead its one
    /// k-mer is recorded once, with a weight. That is allowed because how a k-mer is stored depends on its own bases
    /// alone.
    #[inline(never)]
    pub fn cut(
        &mut self,
        kmers: Range<usize>,
        minimizers: &Minimizers,
        bases: &PaddedBases,
        geometry: Geometry,
        note: &mut dyn FnMut(KmerRun),
    ) {
        let mut minimizer_at = |junction: usize| match minimizers.mark(junction) {
            mark if !mark.is_tied() => Minimizer::At(mark.offset(junction as u16).into()),
            _ => self.settle(bases.word(junction, geometry.k - 1), geometry),
        };
        let mut cut =
            |kmers, weight| cut_by_definition(kmers, weight, geometry, minimizers, &mut minimizer_at, note);
        let (mut done, mut at) = (kmers.start, kmers.start);
        while at < kmers.end {
            // A homopolymer's junctions are tied.
            if !minimizers.mark(at).is_tied() {
                at += minimizers.same_after(at) + 1;
                continue;
            }
            let repeats = bases.repeats(at..kmers.end, geometry.k);
            if repeats > 1 {
                cut(done..at, 1);
                cut(at..at + 1, repeats as u16);
                done = at + repeats;
            }
            at += repeats;
        }
        cut(done..kmers.end, 1);
    }

    fn settle(&mut self, junction: u64, geometry: Geometry) -> Minimizer {
        let slot = &mut self.0[(junction % REMEMBERED as u64) as usize];
        slot.take_if(|&mut (known, _)| known != junction);
        let find = || {
            crate::cpu::fastest(
                #[inline(always)]
                || geometry.minimizer(junction),
            )
        };
        slot.get_or_insert_with(|| (junction, find())).1
    }
}

fn cut_by_definition(
    kmers: Range<usize>,
    weight: u16,
    geometry: Geometry,
    minimizers: &Minimizers,
    minimizer_at: &mut impl FnMut(usize) -> Minimizer,
    note: &mut dyn FnMut(KmerRun),
) {
    let mut emit = |minimizer, kmers: Range<usize>, foreign| {
        if !kmers.is_empty() {
            note(KmerRun { minimizer, kmers, foreign, weight });
        }
    };
    let (mut start, mut entered, mut left) = (kmers.start, false, minimizer_at(kmers.start));
    let mut kmer = kmers.start;
    while kmer < kmers.end {
        // Most of a read that has a tie has none, and there the scan has found where the minimizer changes.
        if let same @ 1.. = minimizers.same_after(kmer) {
            kmer = kmers.end.min(kmer + same);
            left = minimizer_at(kmer);
            continue;
        }
        let right = minimizer_at(kmer + 1);
        match (left, right) {
            (Minimizer::At(left), Minimizer::At(right)) if left == right + 1 => {}
            _ => {
                // A palindrome keeps all its k-mers on its left, so one that leaves it is turned around.
                let (Minimizer::At(offset) | Minimizer::Palindrome(offset)) = left;
                let offset = if left == Minimizer::At(offset) { offset } else { geometry.flank - 1 - offset };
                emit(kmer + offset as usize, start..kmer + 1, [entered, true]);
                (start, entered) = (kmer, true);
                if let Minimizer::Palindrome(offset) = right {
                    emit(kmer + 1 + offset as usize, kmer..kmer + 1, [true, false]);
                    (start, entered) = (kmer + 1, false);
                }
            }
        }
        left = right;
        kmer += 1;
    }
    if let Minimizer::At(offset) = left {
        emit(kmers.end + offset as usize, start..kmers.end, [entered, false]);
    }
}

impl PaddedBases {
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
