//! Parts: reads at two bits a base, with everything that holds no k-mer of any allowed length left out.
//!
//! A part is a list of chunks, each of which can be read by itself. A chunk is a zero, a [label](ChunkLabel), the lengths
//! of its sequences, run-length coded and ended by a zero, and then their bases with no gaps. A sequence that outgrows a
//! chunk goes on in another, 30 bases back. A reader skips all but `k - 1` of those, and so meets each k-mer once.
//!
//! Chunks that are [packed for one k](PackedFor::OneK) lack the zero and the label, and go back `k - 1` bases.

mod packer;

use std::{io::BufRead, ops::Range};

use assay_program::Fault;

pub use self::packer::{LetterCounts, Packer};
use super::{
    frame::{get_bytes, get_varint},
    require,
};
use crate::{
    PackedFor, Packing, cpu,
    params::{K_MAX, K_MIN},
};

/// The scan works on a chunk at a time, in the fastest cache. Overlaps cost a long sequence under 1%.
pub const CHUNK_BASES: usize = 4096;
/// How far back a sequence goes on.
const REPEATED_BASES: usize = K_MAX as usize - 1;
/// The first byte of a chunk that has a label. One that has none begins with a number of sequences.
const LABELLED: u8 = 0;
const NOT_READS: &str = "the input is not packed reads";

/// What a chunk says of itself, in one byte.
struct ChunkLabel {
    min_quality: u8,
    /// Whether its first sequence begins with [`REPEATED_BASES`] that another chunk has too.
    is_continued: bool,
}

impl ChunkLabel {
    fn encode(self) -> u8 {
        self.min_quality << 1 | u8::from(self.is_continued)
    }

    fn decode(byte: u8) -> Self {
        Self { min_quality: byte >> 1, is_continued: byte & 1 == 1 }
    }
}

/// What one chunk of a part holds for some k: reads, or stretches of them, with their bases end to end.
#[derive(Default)]
pub struct ReadChunk {
    /// The bases in each sequence, at least k.
    pub lengths: Vec<usize>,
    /// Four bases a byte.
    pub packed: Vec<u8>,
}

impl ReadChunk {
    /// Reads the next chunk that has a k-mer, if there is one. A chunk that a job of this `packing` could miscount is
    /// rejected.
    pub fn read(&mut self, part: &mut impl BufRead, k: u32, packing: Packing) -> Result<bool, Fault> {
        while let ahead @ &[first, ..] = part.fill_buf()? {
            // The next chunk then comes from main memory while this one is scanned.
            for line in (CHUNK_BASES / 4..CHUNK_BASES / 2).step_by(64) {
                cpu::prefetch(ahead.as_ptr().wrapping_add(line));
            }
            let (label, length_min) = if first == LABELLED {
                get_bytes(part, 2, &mut self.packed)?;
                (ChunkLabel::decode(self.packed[1]), K_MIN)
            } else {
                require(
                    packing.packed_for == PackedFor::OneK(k),
                    "the input is not packed reads for every k",
                )?;
                (ChunkLabel { min_quality: packing.min_quality, is_continued: false }, k)
            };
            self.read_sequences(part, length_min)?;
            require(
                label.min_quality == packing.min_quality,
                "the reads were packed with another min-quality",
            )?;
            require(!label.is_continued || self.lengths[0] >= REPEATED_BASES, NOT_READS)?;
            let skipped = if label.is_continued { K_MAX - k } else { 0 };
            self.narrow(k as usize, skipped as usize);
            if !self.lengths.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_sequences(&mut self, part: &mut impl BufRead, length_min: u32) -> Result<(), Fault> {
        self.lengths.clear();
        let mut bases = 0u64;
        while let times @ 1.. = get_varint(part)? {
            let length = get_varint(part)?;
            bases = bases.saturating_add(times.saturating_mul(length));
            require(length >= length_min.into() && bases <= CHUNK_BASES as u64, NOT_READS)?;
            self.lengths.extend(std::iter::repeat_n(length as usize, times as usize));
        }
        require(bases > 0, NOT_READS)?;
        get_bytes(part, bases.div_ceil(4) as usize, &mut self.packed)
    }

    /// Leaves out the first `skipped` bases, and then every sequence that is shorter than `k`.
    fn narrow(&mut self, k: usize, skipped: usize) {
        if skipped == 0 && self.lengths.iter().all(|&length| length >= k) {
            return;
        }
        let mut whole = [0; CHUNK_BASES / 4 + size_of::<u64>()];
        whole[..self.packed.len()].copy_from_slice(&self.packed);
        self.packed.clear();
        self.packed.resize(whole.len(), 0);
        self.lengths[0] -= skipped;
        let mut start = skipped;
        let mut kept = 0;
        for &length in &self.lengths {
            if length >= k {
                append_bases(&whole, start..start + length, &mut self.packed, kept);
                kept += length;
            }
            start += length;
        }
        self.lengths.retain(|&length| length >= k);
        self.packed.truncate(kept.div_ceil(4));
    }
}

/// Copies some `bases` of `from` to the place `end` of `to`, which is zero from there on. Both have a word to spare.
fn append_bases(from: &[u8], bases: Range<usize>, to: &mut [u8], mut end: usize) {
    /// So many fit in a word, wherever in its first byte they start.
    const STEP_BASES: usize = 28;
    for start in bases.clone().step_by(STEP_BASES) {
        let count = STEP_BASES.min(bases.end - start);
        let word = u64::from_le_bytes(*from[start / 4..].first_chunk().expect("there is a word to spare"));
        let step = word >> (2 * (start % 4)) & ((1 << (2 * count)) - 1);
        let joined = u64::from(to[end / 4]) | step << (2 * (end % 4));
        to[end / 4..][..size_of::<u64>()].copy_from_slice(&joined.to_le_bytes());
        end += count;
    }
}
