//! The scan, against the definition of a minimizer.

use proptest::prelude::*;

use super::*;
use crate::kmer::{
    Kmer,
    dna::{mask, reverse_complement},
    minimizer::Minimizer,
};

/// The copies of one k-mer, straight from the definition of a minimizer.
fn copies(geometry: Geometry, bases: u64) -> Vec<(u32, Kmer)> {
    let Geometry { k, m, flank } = geometry;
    let mut copies = Vec::new();
    for strand in [bases, reverse_complement(bases, k)] {
        let left = match geometry.minimizer(strand & mask(k - 1)) {
            Minimizer::At(at) => Some(at),
            Minimizer::Palindrome(_) => None,
        };
        let (right, palindrome) = match geometry.minimizer(strand >> 2) {
            Minimizer::At(at) => (at + 1, false),
            Minimizer::Palindrome(at) => (at + 1, true),
        };
        let minimizers = match left {
            Some(left) if left == right && !palindrome => vec![(left, [false, false])],
            Some(left) => vec![(left, [false, true]), (right, [true, false])],
            None => vec![(right, [true, false])],
        };
        for (at, foreign) in minimizers {
            let mmer = (strand >> (2 * at) & mask(m)) as u32;
            let window = strand & mask(at) | strand >> (2 * (at + m)) << (2 * at);
            if geometry.is_oriented(mmer) {
                let kmer = Kmer::new(flank - at, window, foreign);
                assert_eq!(kmer.bases(geometry.bucket(mmer), geometry), strand);
                copies.push((geometry.bucket(mmer), kmer));
            }
        }
    }
    copies
}

/// Random stretches, tandem repeats and hairpins.
fn awkward_read() -> impl Strategy<Value = Vec<u8>> {
    let stretch = (prop::collection::vec(0..4u8, 1..40), 0..4, 1..40usize).prop_map(
        |(bases, kind, times)| match kind {
            0 => bases[..bases.len().min(1 + times % 4)].repeat(times),
            1 => bases.iter().copied().chain(bases.iter().rev().map(|base| base ^ 3)).collect(),
            _ => bases,
        },
    );
    prop::collection::vec(stretch, 1..5).prop_map(|stretches| stretches.concat())
}

proptest! {
    #[test]
    fn every_processor_gives_what_the_definition_says(
        k in prop_oneof![Just(31), (5..16u32).prop_map(|half| 2 * half + 1)],
        mut reads in prop::collection::vec(awkward_read(), 1..7),
    ) {
        let geometry = Geometry::new(k);
        let word = |bases: &[u8]| bases.iter().rev().fold(0, |word, &base| word << 2 | u64::from(base));
        reads.retain(|read| read.len() >= k as usize);
        let packed = reads.concat().chunks(4).map(|bases| word(bases) as u8).collect();
        let mut chunk = ReadChunk::default();
(chunk.lengths, chunk.packed) = (reads.iter().map(Vec::len).collect(), packed);
        let kmers = reads.iter().flat_map(|read| read.windows(k as usize));
        let mut expected: Vec<_> = kmers.flat_map(|kmer| copies(geometry, word(kmer))).collect();
        expected.sort();

        let scans = cpu::at_every_level(|| Scanner::new(geometry).scan(&chunk).collect::<Vec<_>>());
        prop_assert!(scans.iter().all(|scan| *scan == scans[0]));
        let mut found = Vec::new();
        for &(super_kmer, weight) in &scans[0] {
            (0..weight).for_each(|_| found.extend(super_kmer.kmers(geometry).map(|kmer| (super_kmer.bucket, kmer))));
        }
        found.sort();
        prop_assert_eq!(found, expected);
    }
}
