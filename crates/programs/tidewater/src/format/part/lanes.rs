//! Eight words of bases at a time, in loops that the compiler turns into vector code.
//!
//! A short read fits in one [`Lanes`] wherever in a word it starts, so no branch depends on its length or its place.

use std::{array::from_fn, ops::Range};

use super::sequence::{LOW_BITS, WORD_BASES, Word};
use crate::kmer::dna::reverse_complement;

pub const LANES: usize = 8;
pub const LANES_BASES: usize = LANES * WORD_BASES;

/// 256 bases, the first lowest in the first word.
pub type Lanes = [u64; LANES];

/// For each place in a word: empty words, one with the low bit of every base from that place on, and full words.
static FROM: [[u64; 2 * LANES]; WORD_BASES] = {
    let (mut rows, mut index) = ([[0; 2 * LANES]; WORD_BASES], 0);
    while index < WORD_BASES * LANES {
        let (place, lane) = (index / LANES, index % LANES);
        rows[place][LANES + lane] = if lane == 0 { LOW_BITS << (2 * place) } else { LOW_BITS };
        index += 1;
    }
    rows
};

/// The low bit of each base whose place is in the range, of the lanes that start at the place `origin`.
#[inline(always)]
pub fn within(origin: usize, places: &Range<usize>) -> Lanes {
    let from = |place: usize| {
        let place = place.saturating_sub(origin).min(LANES_BASES);
        &FROM[place % WORD_BASES][LANES - place / WORD_BASES..][..LANES]
    };
    let (start, end) = (from(places.start), from(places.end));
    from_fn(|lane| start[lane] & !end[lane])
}

/// The first eight of some words.
#[inline(always)]
pub fn load(words: &[Word]) -> Lanes {
    let words = &words[..LANES];
    from_fn(|lane| u64::from_le_bytes(words[lane]))
}

#[inline(always)]
pub fn store(lanes: Lanes, words: &mut [Word]) {
    words[..LANES].iter_mut().zip(lanes).for_each(|(word, lane)| *word = lane.to_le_bytes());
}

/// The bases from the place `at` on. `packed` has a byte more than they take.
#[inline(always)]
pub fn load_unaligned(packed: &[u8], at: usize) -> Lanes {
    let (bytes, shift) = (&packed[at / 4..][..=LANES_BASES / 4], at % 4 * 2);
    let (low, high) = (load(bytes.as_chunks().0), load(bytes[1..].as_chunks().0));
    from_fn(|lane| low[lane] >> shift | high[lane] << (8 - shift))
}

#[inline(always)]
pub fn reversed(lanes: Lanes) -> Lanes {
    from_fn(|lane| reverse_complement(lanes[LANES - 1 - lane], WORD_BASES as u32))
}

/// How many bases have their low bit set, when no high bit is.
#[inline(always)]
pub fn count(bases: Lanes) -> usize {
    (0..LANES / 2).map(|lane| (bases[lane] | bases[LANES / 2 + lane] << 1).count_ones() as usize).sum()
}

/// Calls `each` with the place of every base that has its low bit set, in order.
#[inline(always)]
pub fn for_each_place(mut bases: Lanes, mut each: impl FnMut(usize)) {
    let mut lanes = (0..LANES).fold(0u32, |lanes, lane| lanes | u32::from(bases[lane] != 0) << lane);
    while lanes != 0 {
        let lane = lanes.trailing_zeros() as usize % LANES;
        each(lane * WORD_BASES + bases[lane].trailing_zeros() as usize / 2);
        bases[lane] &= bases[lane] - 1;
        lanes ^= u32::from(bases[lane] == 0) << lane;
    }
}
