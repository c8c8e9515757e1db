//! Finding where an adapter begins in a read.
//!
//! [`is_adapter`] is the rule. Trying it at each place would cost many times what parsing does, so vectors first rule out nearly every place.

use super::READ_LETTERS_MAX;
use crate::cpu;

/// How each adapter begins, as its makers publish it.
const ADAPTERS: [&[u8]; 8] = [
    // Illumina's TruSeq, for the first and the second read, and the paired and single kits before it
    b"AGATCGGAAGAGCACACGTCTGAA",
    b"AGATCGGAAGAGCGTCGTGTAGGG",
    b"AGATCGGAAGAGCGGTTCAGCAGG",
    b"AGATCGGAAGAGCTCGTATGCCGT",
    // Illumina's Nextera, and its kit for small RNA
    b"CTGTCTCTTATACACATCT",
    b"TGGAATTCTCGGGTGCCAAGG",
    // MGI, for the first and the second read
    b"AAGTCGGAGGCCAAGCGGTCTTAG",
    b"AAGTCGGATCGTAGCCATGTCGTT",
];
/// A read's end must have this many letters of an adapter.
const OVERLAP_MIN: usize = 6;
/// An adapter's first letters, of which one may be wrong. A shorter overlap must be exact.
const SEED: usize = 12;
const LETTERS_PER_MISMATCH: usize = 8;

/// How many places are ruled out at once.
const BLOCK: usize = 64;
/// The different seeds, in [`quad`]s.
const SEEDS: [[u8; 3]; 5] = quads_of([0, 4, 5, 6, 7], [0, 4, 8]);
const SHORTEST_OVERLAPS: [[u8; 2]; 4] = quads_of([0, 4, 5, 6], [0, OVERLAP_MIN - 4]);
const _: () = assert!(OVERLAP_MIN >= 4 && SEED == 12, "the search relies on whole quads");

/// Whether the `rest` of a read begins with an adapter, or is the start of one.
fn is_adapter(rest: &[u8]) -> bool {
    ADAPTERS.iter().any(|adapter| {
        let overlap = rest.len().min(adapter.len());
        let mismatches =
            |letters| rest[..letters].iter().zip(*adapter).filter(|&(a, b)| a & !0x20 != *b).count();
        match overlap {
            ..OVERLAP_MIN => false,
            OVERLAP_MIN..SEED => mismatches(overlap) == 0,
            SEED.. => mismatches(SEED) <= 1 && mismatches(overlap) <= overlap / LETTERS_PER_MISMATCH,
        }
    })
}

/// A short read, with room around it for the search.
pub struct HeldRead {
    /// An A, the read, and what is left of earlier ones. Two adapters that are joined with no insert lack the A that ends an insert.
    letters: [u8; 1 + READ_LETTERS_MAX + BLOCK],
    end: usize,
}

impl HeldRead {
    pub fn new() -> Self {
        Self { letters: [b'A'; _], end: 1 }
    }

    #[inline(always)]
    pub fn letters(&self) -> &[u8] {
        &self.letters[1..self.end]
    }

    /// It may grow to [`READ_LETTERS_MAX`].
    #[inline(always)]
    pub fn extend(&mut self, letters: &[u8]) {
        self.letters[self.end..][..letters.len()].copy_from_slice(letters);
        self.end += letters.len();
    }

    #[inline(always)]
    pub fn truncate(&mut self, letters: usize) {
        self.end = self.end.min(1 + letters);
    }

    /// Cuts it at the first place at which there is an adapter.
    pub fn cut_adapter(&mut self) {
        let first = cpu::fastest(
            #[inline(always)]
            || match self.first_with_seed() {
                None => self.first_without_seed(),
                found => found,
            },
        );
        self.end = first.unwrap_or(self.end).max(1);
    }

    /// One wrong letter leaves two of a seed's three quads right.
    #[inline(always)]
    fn first_with_seed(&self) -> Option<usize> {
        let places = (self.end + 1).saturating_sub(SEED);
        for start in (0..places).step_by(BLOCK) {
            let [first, second, third]: [[u8; BLOCK]; 3] =
                [self.quads(start), self.quads(start + 4), self.quads(start + 8)];
            let mut hits = [0; BLOCK];
            for at in 0..BLOCK {
                for seed in SEEDS {
                    let [a, b, c] = [first[at] == seed[0], second[at] == seed[1], third[at] == seed[2]];
                    hits[at] |= u8::from(a & b | (a | b) & c);
                }
            }
            if hits.iter().fold(0, |any, hit| any | hit) != 0
                && let found @ Some(_) = self.first_among(&hits[..BLOCK.min(places - start)], start)
            {
                return found;
            }
        }
        None
    }

    /// The last places, where an adapter's first [`OVERLAP_MIN`] letters must be right. Two quads cover those.
    #[inline(always)]
    fn first_without_seed(&self) -> Option<usize> {
        let start = (self.end + 1).saturating_sub(SEED);
        let mut hits = [0; 16];
        let [first, last]: [[u8; 16]; 2] = [self.quads(start), self.quads(start + OVERLAP_MIN - 4)];
        for at in 0..16 {
            for ends in SHORTEST_OVERLAPS {
                hits[at] |= u8::from((first[at] == ends[0]) & (last[at] == ends[1]));
            }
        }
        let is_hit = u128::from_le_bytes(hits) & ((1 << (8 * (SEED - OVERLAP_MIN))) - 1) != 0;
        if is_hit { self.first_among(&hits[..SEED - OVERLAP_MIN], start) } else { None }
    }

    /// The [`quad`] at each place from `start` on.
    #[inline(always)]
    fn quads<const N: usize>(&self, start: usize) -> [u8; N] {
        let (letters, mut quads) = (&self.letters[start..][..N + 3], [0; N]);
        for at in 0..N {
            quads[at] = quad([letters[at], letters[at + 1], letters[at + 2], letters[at + 3]]);
        }
        quads
    }

    #[cold]
    fn first_among(&self, hits: &[u8], start: usize) -> Option<usize> {
        let mut places = memchr::memchr_iter(1, hits).map(|at| start + at);
        places.find(|&at| self.letters.get(at..self.end).is_some_and(is_adapter))
    }
}

/// Four bases in a byte, from the two bits that tell them apart in either case. Any other letter passes for some base.
#[inline(always)]
const fn quad([a, b, c, d]: [u8; 4]) -> u8 {
    (a >> 1 & 3) | (b & 6) << 1 | (c & 6) << 3 | (d & 6) << 5
}

/// The quads at these `places` of each of these `adapters`.
const fn quads_of<const A: usize, const P: usize>(adapters: [usize; A], places: [usize; P]) -> [[u8; P]; A] {
    let (mut quads, mut at) = ([[0; P]; A], 0);
    while at < A * P {
        let letters = ADAPTERS[adapters[at / P]].split_at(places[at % P]).1;
        quads[at / P][at % P] = quad(*letters.first_chunk().expect("every adapter is longer than a seed"));
        at += 1;
    }
    quads
}
