//! The sum that shows that an upload's parts hold exactly the sequences of its files.
//!
//! No seal covers what a client does between parsing and sending, since a notary tallies whatever it decodes. So the client sums a
//! hash of each sequence as it parses, and notaries sum the same as they decode. Neither the order of the sequences counts, nor their
//! strands, with one exception: a continuation loses k-mers at its start, so it is hashed as it lies, and with its label.
//!
//! Notaries keep these sums with an upload's parts, and sign them, so the hash must not change. See `journal/content-sums.md`.

use assay_dataflow::ContentSum;
use twox_hash::XxHash3_128;

use super::part::{CHUNK_BASES, Sequence};
use crate::kmer::dna::reverse_complement;

const WORD_BASES: usize = 32;

/// The sum over these sequences, each of 1 to [`CHUNK_BASES`] bases.
pub fn sum_of<'a>(sequences: impl Iterator<Item = Sequence<'a>>) -> ContentSum {
    let mut words = [[0; 8]; 1 + CHUNK_BASES / WORD_BASES];
    let mut sum = ContentSum::default();
    for sequence in sequences {
        let count = sequence.length.div_ceil(WORD_BASES);
        let forward = |index| forward_word(sequence, index * WORD_BASES);
        let reverse = |index| reverse_word(sequence, index * WORD_BASES);
        let is_flipped = !sequence.is_continued && (0..count).map(reverse).lt((0..count).map(forward));
        words[0] = ((sequence.length as u64) << 1 | u64::from(sequence.is_continued)).to_le_bytes();
        for (index, word) in words[1..=count].iter_mut().enumerate() {
            *word = if is_flipped { reverse(index) } else { forward(index) }.to_le_bytes();
        }
        sum += ContentSum(XxHash3_128::oneshot(words[..=count].as_flattened()));
    }
    sum
}

/// Up to 32 bases from the place `at` on, and then zeros.
#[inline(always)]
fn forward_word(sequence: Sequence, at: usize) -> u64 {
    let bases = WORD_BASES.min(sequence.length - at);
    sequence.word(at) & u64::MAX >> (64 - 2 * bases)
}

/// The same of the other strand.
#[inline(always)]
fn reverse_word(sequence: Sequence, at: usize) -> u64 {
    let bases = WORD_BASES.min(sequence.length - at);
    reverse_complement(sequence.word(sequence.length - at - bases), bases as u32)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    /// The sum of one sequence, with other bases on both sides of it.
    fn sum(bases: &[u8], start: usize, is_continued: bool) -> ContentSum {
        let padded = [&vec![2; start][..], bases, &[start as u8 & 3; 40]].concat();
        let packed =
            Vec::from_iter(padded.chunks(4).map(|four| four.iter().rfold(0, |all, base| all << 2 | base)));
        sum_of([Sequence { packed: &packed, start, length: bases.len(), is_continued }].into_iter())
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
        fn neither_the_strand_nor_the_place_of_a_sequence_counts(bases in sequences(), start in 0..9usize) {
            prop_assert_eq!(sum(&bases, 0, false), sum(&flipped(&bases), start, false));
            prop_assert_eq!(sum(&bases, 0, true), sum(&bases, start, true));
        }

        #[test]
        fn every_change_that_could_change_a_count_changes_the_sum(bases in sequences(), at: Index, is_continued: bool) {
            let honest = sum(&bases, 0, is_continued);
            let mut wrong = bases.clone();
            wrong[at.index(bases.len())] ^= 1;
            prop_assert_ne!(honest, sum(&wrong, 0, is_continued));
            prop_assert_ne!(honest, sum(&[&bases[..], &[0]].concat(), 0, is_continued));
            prop_assert_ne!(honest, sum(&bases, 0, !is_continued));
            prop_assert!(bases == flipped(&bases) || sum(&bases, 0, true) != sum(&flipped(&bases), 0, true));
        }
    }

    #[test]
    fn the_hash_is_that_of_every_release() {
        let bases = Vec::from_iter((0..CHUNK_BASES).map(|at| (at * at / 7 % 4) as u8));
        let sums = sum(&bases, 0, false) + sum(&bases[..150], 0, false) + sum(&bases[..31], 0, true);
        assert_eq!(format!("{:032x}", sums.0), "9777d4d3678c0737abbacdb8821d8c86");
    }
}
