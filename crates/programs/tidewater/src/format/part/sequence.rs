//! Sequences at two bits a base, which may begin anywhere in a byte.

use std::ops::Range;

use super::lanes::{self, LANES_BASES};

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
    /// The byte in which the bases end is zero past them. Later bytes are arbitrary.
    bytes: Vec<u8>,
    bases: usize,
}

impl BaseWriter {
    /// So many bases fit in a word, wherever in its first byte they start.
    pub const STEP_BASES: usize = 28;

    pub fn bases(&self) -> usize {
        self.bases
    }

    pub fn packed(&self) -> &[u8] {
        &self.bytes[..self.bases.div_ceil(4)]
    }

    /// Changes a base by XOR.
    #[inline(always)]
    pub fn change(&mut self, at: usize, change: u64) {
        self.bytes[at / 4] ^= (change as u8) << (at % 4 * 2);
    }

    pub fn clear(&mut self) {
        self.bases = 0;
    }

    /// It is fastest if `packed` has a byte before the sequence, and 65 after it.
    #[inline(always)]
    pub fn append(&mut self, sequence: Sequence) {
        let Sequence { packed, start, length, .. } = sequence;
        let lead_in = self.bases % 4;
        if start < lead_in || start + length + LANES_BASES + 4 > 4 * packed.len() {
            for at in (0..length).step_by(Self::STEP_BASES) {
                self.append_word(sequence.word(at), Self::STEP_BASES.min(length - at));
            }
            return;
        }
        self.append_with(
            length,
            #[inline(always)]
            |room| {
                for index in 0..(lead_in + length).div_ceil(LANES_BASES) {
                    let bases = lanes::load_unaligned(packed, start - lead_in + index * LANES_BASES);
                    lanes::store(bases, room[index * LANES_BASES / 4..].as_chunks_mut().0);
                }
            },
        );
    }

    /// Appends the first bases of a word, up to [`STEP_BASES`](Self::STEP_BASES).
    #[inline(always)]
    pub fn append_word(&mut self, word: u64, length: usize) {
        let shifted = word << (self.bases % 4 * 2);
        self.append_with(length, |room| room[..8].copy_from_slice(&shifted.to_le_bytes()));
    }

    /// `write` gets the bytes from the one in which the new bases start. It may spoil what lies before and after them.
    #[inline(always)]
    fn append_with(&mut self, length: usize, write: impl FnOnce(&mut [u8])) {
        let (first, end) = (self.bases / 4, self.bases + length);
        if self.bytes.len() <= (end + LANES_BASES) / 4 {
            self.bytes.resize(end / 2 + LANES_BASES, 0);
        }
        let before = |place: usize| (1u8 << (place % 4 * 2)) - 1;
        let kept = self.bytes[first] & before(self.bases);
        write(&mut self.bytes[first..]);
        self.bytes[first] = self.bytes[first] & !before(self.bases) | kept;
        self.bytes[end / 4] &= before(end);
        self.bases = end;
    }
}
