//! Sequences at two bits a base, which may begin anywhere in a byte.

use std::ops::Range;

/// The bases in a `u64`.
pub(super) const WORD_BASES: usize = 32;
/// The low bit of every base in a word.
pub(super) const LOW_BITS: u64 = 0x5555_5555_5555_5555;

/// 32 bases, in the order of bytes that a part has.
pub(super) type Word = [u8; 8];

/// A stretch of bases as a part holds it.
#[derive(Clone, Copy)]
pub struct Sequence<'a> {
    /// Four bases a byte, the first lowest. It may hold other bases before and after the sequence.
    pub packed: &'a [u8],
    /// How many bases of `packed` come before it.
    pub start: usize,
    pub length: usize,
    /// Whether it goes on from another, whose last 30 bases it repeats. It must then keep its strand.
    pub is_continued: bool,
}

impl<'a> Sequence<'a> {
    #[inline(always)]
    pub(super) fn of(words: &'a [Word], bases: Range<usize>) -> Self {
        Self { packed: words.as_flattened(), start: bases.start, length: bases.len(), is_continued: false }
    }

    /// The 32 bases from its base `at` on. Those past its end are arbitrary.
    #[inline(always)]
    pub fn word(&self, at: usize) -> u64 {
        let (byte, shift) = ((self.start + at) / 4, (self.start + at) % 4 * 2);
        let bytes = match self.packed.get(byte..byte + 16) {
            Some(bytes) => u128::from_le_bytes(bytes.try_into().expect("sixteen bytes")),
            None => last_bytes(self.packed, byte),
        };
        (bytes >> shift) as u64
    }
}

/// The fewer than sixteen bytes from `at` on.
#[inline(never)]
fn last_bytes(packed: &[u8], at: usize) -> u128 {
    match packed.last_chunk() {
        _ if at >= packed.len() => 0,
        Some(&last) => u128::from_le_bytes(last) >> (8 * (at + 16 - packed.len())),
        None => packed[at..].iter().rev().fold(0, |all, &byte| all << 8 | u128::from(byte)),
    }
}

/// A word of one base.
#[inline(always)]
pub(super) fn repeated(base: u64) -> u64 {
    base * LOW_BITS
}

/// The low bit of each base in which two words differ, given their XOR.
#[inline(always)]
pub(super) fn differences(changes: u64) -> u64 {
    (changes | changes >> 1) & LOW_BITS
}

/// Joins bases end to end.
#[derive(Default)]
pub(super) struct BaseWriter {
    /// The word in which the bases end is zero past them. Later words are arbitrary.
    words: Vec<Word>,
    bases: usize,
}

impl BaseWriter {
    pub fn bases(&self) -> usize {
        self.bases
    }

    pub fn packed(&self) -> &[u8] {
        &self.words.as_flattened()[..self.bases.div_ceil(4)]
    }

    /// Changes a base by XOR.
    #[inline(always)]
    pub fn change(&mut self, at: usize, change: u64) {
        self.words.as_flattened_mut()[at / 4] ^= (change as u8) << (at % 4 * 2);
    }

    pub fn clear(&mut self) {
        self.bases = 0;
        self.words.iter_mut().take(1).for_each(|word| *word = [0; 8]);
    }

    #[inline(always)]
    pub fn append(&mut self, sequence: Sequence) {
        self.append_with(
            sequence.length,
            #[inline(always)]
            |at| sequence.word(at),
        );
    }

    /// Appends `length` bases. `word` gives 32 of them from some place on, for places that are multiples of 32.
    #[inline(always)]
    pub fn append_with(&mut self, length: usize, mut word: impl FnMut(usize) -> u64) {
        let (first, shift) = (self.bases / WORD_BASES, self.bases % WORD_BASES * 2);
        let count = length.div_ceil(WORD_BASES);
        if self.words.len() <= first + count {
            self.words.resize(2 * (first + count + 1), [0; 8]);
        }
        let words = &mut self.words[first..=first + count];
        let mut carried = u64::from_le_bytes(words[0]);
        for (index, slot) in words[..count].iter_mut().enumerate() {
            let bases = word(index * WORD_BASES);
            *slot = (carried | bases << shift).to_le_bytes();
            carried = bases >> 1 >> (63 - shift);
        }
        words[count] = carried.to_le_bytes();
        self.bases += length;
        let last = &mut words[self.bases / WORD_BASES - first];
        *last = (u64::from_le_bytes(*last) & !(u64::MAX << (self.bases % WORD_BASES * 2))).to_le_bytes();
    }
}
