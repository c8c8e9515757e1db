//! Sequences as they wait in a bin: three bytes that give the length and the anchor's place, and then two bits a base.
//!
//! A sequence's *anchor* is the 15-mer with the least [`rank`], on either strand. Reads that overlap well mostly have the same.

use crate::{
    format::part::{Anchor, CHUNK_BASES, GroupCoder, Sequence},
    kmer::dna::{mask, reverse_complement},
};

const HEADER_BYTES: usize = 3;
const WORD_BYTES: usize = size_of::<u64>();
const PLACE_BITS: u32 = 10;
const PLACE_MASK: u32 = (1 << PLACE_BITS) - 1;
const CONTINUED: u32 = 1 << PLACE_BITS;
const ANCHOR_BASES: u32 = Anchor::BASES as u32;
/// The bases in a `u32`, and the 15-mers that are hashed side by side.
const LANES: usize = 16;
const _: () = assert!(GroupCoder::SEQUENCE_BASES_MAX <= PLACE_MASK as usize && CHUNK_BASES < 1 << 13);

/// The room that [`write`] needs for a sequence of this length. It writes whole words.
pub const fn room(length: usize) -> usize {
    HEADER_BYTES + length.div_ceil(4 * WORD_BYTES) * WORD_BYTES
}

/// Writes a record at the start of `to`, and returns its size.
#[inline(always)]
pub fn write(sequence: Sequence, anchor_at: usize, to: &mut [u8]) -> usize {
    let Sequence { length, is_continued, .. } = sequence;
    let header =
        (length as u32) << (PLACE_BITS + 1) | if is_continued { CONTINUED } else { 0 } | anchor_at as u32;
    let (head, bases) = to[..room(length)].split_at_mut(HEADER_BYTES);
    head.copy_from_slice(&header.to_le_bytes()[..HEADER_BYTES]);
    let (last, words) = bases.as_chunks_mut::<WORD_BYTES>().0.split_last_mut().expect("no sequence is empty");
    for (index, word) in words.iter_mut().enumerate() {
        *word = sequence.word(32 * index).to_le_bytes();
    }
    // Equal sequences must make equal records, whatever followed them.
    let unused_bits = 2 * (length.wrapping_neg() % 32);
    *last = (sequence.word(32 * words.len()) & u64::MAX >> unused_bits).to_le_bytes();
    HEADER_BYTES + length.div_ceil(4)
}

/// Whether grouping can gain anything for a sequence.
#[inline(always)]
pub fn has_anchor(sequence: Sequence) -> bool {
    (Anchor::BASES..=GroupCoder::SEQUENCE_BASES_MAX).contains(&sequence.length) && !sequence.is_continued
}

/// The record at the start of some bytes.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub bytes: &'a [u8],
    pub sequence: Sequence<'a>,
    anchor_at: usize,
}

impl<'a> Record<'a> {
    /// `None` unless all of it is there.
    #[inline(always)]
    pub fn first(bytes: &'a [u8]) -> Option<Self> {
        let (&[low, middle, high], packed) = bytes.split_first_chunk()?;
        let header = u32::from_le_bytes([low, middle, high, 0]);
        let length = (header >> (PLACE_BITS + 1)) as usize;
        Some(Self {
            bytes: bytes.get(..HEADER_BYTES + length.div_ceil(4))?,
            sequence: Sequence { packed, start: 0, length, is_continued: header & CONTINUED != 0 },
            anchor_at: (header & PLACE_MASK) as usize,
        })
    }

    /// Every whole record of `bytes`.
    #[inline(always)]
    pub fn all(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(
            #[inline(always)]
            move || Self::first(bytes).inspect(|record| bytes = &bytes[record.bytes.len()..]),
        )
    }

    #[inline(always)]
    pub fn anchor(self) -> Option<Anchor> {
        has_anchor(self.sequence).then(|| {
            let [forward, backward] = strands(self.sequence, self.anchor_at);
            Anchor { at: self.anchor_at, is_reversed: backward < forward }
        })
    }

    /// It is the same for the same anchor, and its bits are even. Sequences with no anchor are spread by their bases.
    #[inline(always)]
    pub fn key(self) -> u32 {
        if has_anchor(self.sequence) { key(self.sequence, self.anchor_at) } else { self.hash() }
    }

    /// A hash of the ten bases after the anchor, on its canonical strand. Reads of different loci seldom share those.
    pub fn flank_hash(self) -> u32 {
        const FLANK: usize = 10;
        let bases = |at| self.sequence.word(at) & mask(FLANK as u32);
        match self.anchor() {
            Some(Anchor { at, is_reversed: true }) if at >= FLANK => {
                mix(reverse_complement(bases(at - FLANK), FLANK as u32) as u32)
            }
            Some(Anchor { at, is_reversed: false }) if at + Anchor::BASES + FLANK <= self.sequence.length => {
                mix(bases(at + Anchor::BASES) as u32)
            }
            _ => self.hash(),
        }
    }

    /// A hash of all of it.
    pub fn hash(self) -> u32 {
        mix(crc32fast::hash(self.bytes))
    }

    /// A quicker one, of its length, the anchor's place and its first bases.
    #[inline(always)]
    pub fn head_hash(self) -> u32 {
        let head = self.bytes.first_chunk().map_or(0, |&head| u64::from_le_bytes(head));
        (head.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
    }
}

/// The [key](Record::key) of a sequence whose anchor is at this place.
#[inline(always)]
pub fn key(sequence: Sequence, anchor_at: usize) -> u32 {
    let [forward, backward] = strands(sequence, anchor_at);
    mix(forward.min(backward))
}

#[inline(always)]
fn strands(sequence: Sequence, at: usize) -> [u32; 2] {
    let forward = sequence.word(at) & mask(ANCHOR_BASES);
    [forward as u32, reverse_complement(forward, ANCHOR_BASES) as u32]
}

/// It is one to one, so two anchors never share a key.
#[inline(always)]
fn mix(word: u32) -> u32 {
    let word = (word ^ word >> 15).wrapping_mul(0x2c1b_3c6d);
    (word ^ word >> 13).wrapping_mul(0x297a_2d39)
}

/// Orders 15-mers by how they differ from `GACTCATTCCATCAT`, last base first. The first few bases then decide, so fewer errors
/// move an anchor than with a hash. The `G` does not recur, so low ranks do not crowd together, and no run of one base ranks low.
/// See `journal/read-coder.md`.
#[inline(always)]
const fn rank(bases: u32) -> u32 {
    (bases ^ 0x21d3_d4d3) << 2
}

/// Finds the anchors of a chunk's sequences.
pub struct AnchorScan {
    /// The chunk's words, and their reverse complements.
    strands: [[u32; CHUNK_BASES / LANES + 1]; 2],
    /// The rank of the 15-mer at each place, with the place in its low bits.
    ranks: [[u32; LANES]; CHUNK_BASES / LANES],
}

impl AnchorScan {
    pub fn new() -> Box<Self> {
        Box::new(Self { strands: [[0; _]; 2], ranks: [[0; _]; _] })
    }

    /// Ranks every 15-mer of a chunk, also those that span two sequences.
    #[inline(always)]
    pub fn scan(&mut self, packed: &[u8]) {
        let (words, [forward, backward]) = (packed.len().div_ceil(4), &mut self.strands);
        bytemuck::cast_slice_mut(forward)[..packed.len()].copy_from_slice(packed);
        for (word, reversed) in forward[..=words].iter_mut().zip(&mut *backward) {
            *word = u32::from_le(*word);
            let pairs = (*word & 0x3333_3333) << 2 | *word >> 2 & 0x3333_3333;
            *reversed = !((pairs & 0x0f0f_0f0f) << 4 | pairs >> 4 & 0x0f0f_0f0f).swap_bytes();
        }
        for (index, ranks) in self.ranks[..words].iter_mut().enumerate() {
            let ([low, high], [first, second]) =
                ([forward[index], forward[index + 1]], [backward[index], backward[index + 1]]);
            for (lane, slot) in (0..LANES as u32).zip(ranks) {
                let ahead = (low >> (2 * lane) | high << 1 << (31 - 2 * lane)) & mask(ANCHOR_BASES) as u32;
                let back = (first << (2 * lane) | second >> 1 >> (31 - 2 * lane)) >> 2;
                *slot =
                    rank(ahead).min(rank(back)) & !PLACE_MASK | ((index * LANES) as u32 | lane) & PLACE_MASK;
            }
            // Otherwise the compiler takes its lanes from different words, and scatters the results.
            std::hint::black_box(());
        }
    }

    /// Where a sequence of that chunk has its anchor. It must [have one](has_anchor).
    #[inline(always)]
    pub fn anchor_at(&self, sequence: Sequence) -> usize {
        let ranks = &self.ranks.as_flattened()[sequence.start..][..sequence.length + 1 - Anchor::BASES];
        let mut least = ranks.last_chunk::<LANES>().copied();
        if let Some(least) = &mut least {
            for block in ranks.as_chunks::<LANES>().0 {
                *least = std::array::from_fn(|lane| least[lane].min(block[lane]));
                std::hint::black_box(());
            }
        }
        let least = least.map_or_else(|| ranks.iter().copied().min(), |least| least.into_iter().min());
        (least.expect("it has a 15-mer").wrapping_sub(sequence.start as u32) & PLACE_MASK) as usize
    }
}
