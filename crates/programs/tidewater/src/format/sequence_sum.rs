//! The sum that shows that an upload's parts hold exactly the sequences of its files.
//!
//! No seal covers what a client does between parsing and sending, since a notary tallies whatever it decodes. So the client sums a
//! hash of each sequence as it parses, and notaries sum the same as they decode. Neither the order of the sequences counts, nor their
//! strands, with one exception: a continuation loses k-mers at its start, so it is hashed as it lies, and with its label.
//!
//! Notaries keep these sums with an upload's parts, and sign them, so the hash must not change. See `journal/content-sums.md`.

use assay_commitment::Piece;
use assay_dataflow::{ContentSum, PartContents};
use assay_program::Fault;
use twox_hash::XxHash3_128;

use super::{
    part::{CHUNK_BASES, ReadChunk},
    require,
};
use crate::{cpu, kmer::dna::reverse_complement, plan::BASES_PER_BYTE};

const WORD_BASES: usize = 32;
const CHUNK_WORDS: usize = CHUNK_BASES / WORD_BASES;
/// As many as the longest plain part can hold. So no coded part takes a notary longer than that one, or fits no mapper.
const PART_BASES_MAX: u64 = (128 << 20) * BASES_PER_BYTE;

/// What a notary has decoded of a part so far.
#[derive(Default)]
pub struct PartSum {
    bases: u64,
    sum: ContentSum,
}

impl PartSum {
    /// Adds a chunk that has not been narrowed.
    pub fn add(&mut self, chunk: &ReadChunk) -> Result<(), Fault> {
        self.bases += chunk.lengths.iter().sum::<usize>() as u64;
        self.sum += chunk.content_sum();
        require(self.bases <= PART_BASES_MAX, "the part unpacks to over 128 MiB")
    }

    pub fn finish(self, part: &Piece) -> PartContents {
        PartContents {
            unpacked_bytes: self.bases.div_ceil(BASES_PER_BYTE).max(part.name().bytes),
            sum: self.sum,
        }
    }
}

/// The sum over a chunk's sequences, which are `packed` end to end. `is_continued` is about the first.
pub fn sum_of(packed: &[u8], lengths: &[usize], mut is_continued: bool) -> ContentSum {
    cpu::fastest(
        #[inline(always)]
        || {
            let mut words = [0; 2 * CHUNK_WORDS + 1];
            let strands = Strands::of(&packed[..lengths.iter().sum::<usize>().div_ceil(4)], &mut words);
            let mut text = [[0; 8]; 1 + CHUNK_WORDS];
            let (mut sum, mut start) = (ContentSum::default(), 0);
            for &length in lengths {
                let from = if is_continued { start } else { strands.lesser(start, length) };
                let count = length.div_ceil(WORD_BASES);
                text[0] = ((length as u64) << 1 | u64::from(is_continued)).to_le_bytes();
                for (index, word) in text[1..count].iter_mut().enumerate() {
                    *word = strands.word(from + index * WORD_BASES, WORD_BASES).to_le_bytes();
                }
                let last = (count - 1) * WORD_BASES;
                text[count] = strands.word(from + last, length - last).to_le_bytes();
                sum += ContentSum(XxHash3_128::oneshot(text[..=count].as_flattened()));
                (start, is_continued) = (start + length, false);
            }
            sum
        },
    )
}

/// A chunk's bases, and then their reverse complement. Reversing them all at once is vectorized, and leaves no branch on a strand.
struct Strands<'a> {
    words: &'a [u64; 2 * CHUNK_WORDS + 1],
    bases: usize,
}

impl<'a> Strands<'a> {
    #[inline(always)]
    fn of(packed: &[u8], words: &'a mut [u64; 2 * CHUNK_WORDS + 1]) -> Self {
        let count = packed.len().div_ceil(8);
        let (forward, reverse) = words.split_at_mut(count);
        bytemuck::cast_slice_mut(forward)[..packed.len()].copy_from_slice(packed);
        for (word, mirrored) in forward.iter_mut().rev().zip(reverse) {
            *word = u64::from_le(*word);
            *mirrored = reverse_complement(*word, WORD_BASES as u32);
        }
        Self { words, bases: 2 * count * WORD_BASES }
    }

    /// From 1 to 32 bases, and then zeros.
    #[inline(always)]
    fn word(&self, at: usize, bases: usize) -> u64 {
        let pair =
            u128::from(self.words[at / WORD_BASES]) | u128::from(self.words[at / WORD_BASES + 1]) << 64;
        (pair >> (at % WORD_BASES * 2)) as u64 & u64::MAX >> (64 - 2 * bases)
    }

    /// Where that strand of a sequence begins which has the lesser words.
    #[inline(always)]
    fn lesser(&self, start: usize, length: usize) -> usize {
        let mirrored = self.bases - start - length;
        for at in (0..length).step_by(WORD_BASES) {
            let bases = WORD_BASES.min(length - at);
            let (forward, reverse) = (self.word(start + at, bases), self.word(mirrored + at, bases));
            if forward != reverse {
                return std::hint::select_unpredictable(forward < reverse, start, mirrored);
            }
        }
        start
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    fn sum(bases: &[u8], is_continued: bool) -> ContentSum {
        sum_of_all(&[bases], is_continued)
    }

    /// The last byte is filled up with other bases.
    fn sum_of_all(sequences: &[&[u8]], is_continued: bool) -> ContentSum {
        let pack = |four: &[u8]| four.iter().rfold(0b10_01_11, |all: u8, base| all << 2 | base);
        let packed = Vec::from_iter(sequences.concat().chunks(4).map(pack));
        let lengths = Vec::from_iter(sequences.iter().map(|it| it.len()));
        let sums = cpu::at_every_level(|| sum_of(&packed, &lengths, is_continued));
        assert!(sums.iter().all(|&sum| sum == sums[0]));
        sums[0]
    }

    fn flipped(bases: &[u8]) -> Vec<u8> {
        bases.iter().rev().map(|base| 3 - base).collect()
    }

    /// Some have ends that are each other's reverse complement, so that their first words do not tell the strands apart.
    fn sequences() -> impl Strategy<Value = Vec<u8>> {
        (vec(0..4u8, 0..70), vec(0..4u8, 11..200))
            .prop_map(|(end, middle)| [&end[..], &middle, &flipped(&end)].concat())
    }

    proptest! {
        #[test]
        fn neither_the_strand_nor_the_place_of_a_sequence_counts(first in sequences(), second in sequences(), is_continued: bool) {
            let apart = sum(&first, is_continued) + sum(&second, false);
            prop_assert_eq!(apart, sum_of_all(&[&first, &flipped(&second)], is_continued));
        }

        #[test]
        fn every_change_that_could_change_a_count_changes_the_sum(bases in sequences(), at: Index, is_continued: bool) {
            let honest = sum(&bases, is_continued);
            let mut wrong = bases.clone();
            wrong[at.index(bases.len())] ^= 1;
            prop_assert_ne!(honest, sum(&wrong, is_continued));
            prop_assert_ne!(honest, sum(&[&bases[..], &[0]].concat(), is_continued));
            prop_assert_ne!(honest, sum(&bases, !is_continued));
            prop_assert!(bases == flipped(&bases) || sum(&bases, true) != sum(&flipped(&bases), true));
        }
    }

    #[test]
    fn a_part_may_unpack_to_as_much_as_the_longest_plain_one_and_no_more() {
        let mut chunk = ReadChunk::default();
        (chunk.packed, chunk.lengths) = (vec![0; 10], vec![40]);
        let mut seen = PartSum { bases: PART_BASES_MAX - 40, ..PartSum::default() };
        assert!(seen.add(&chunk).is_ok() && seen.add(&chunk).is_err());
    }

    #[test]
    fn the_hash_is_that_of_every_release() {
        let bases = Vec::from_iter((0..CHUNK_BASES).map(|at| (at * at / 7 % 4) as u8));
        let sums = sum(&bases, false) + sum(&bases[..150], false) + sum(&bases[..31], true);
        assert_eq!(format!("{:032x}", sums.0), "9777d4d3678c0737abbacdb8821d8c86");
    }
}
