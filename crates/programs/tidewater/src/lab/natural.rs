//! Reads with the unevenness of a real metagenome, which is what loads some reducers more than others.
//!
//! - The genomes are AT-rich, and their coverage runs from about 8x to 2,000x.
//! - An eighth of each genome is diverged copies of repeat families, a few of which have thousands of members.
//! - Another 3% holds tandem repeats, most of them with units of one to six bases.
//! - Errors cluster at the end of a read. Some reads have an `N`, and one in fifty ends in a run of `G`, as those of
//!   two-colour sequencers do.
//!
//! A genome is a function of position, computed 32 bases at a time with integers only. So nothing is stored, any
//! read can be made without the others, and the bytes are the same on every machine.

use std::hint::{black_box, select_unpredictable as select};

use super::reads::{READ_BASES, Random, SyntheticRead};
use crate::{cpu, kmer::dna::reverse_complement};

pub(super) const MEAN_COVERAGE: u64 = 50;
pub(super) const SPECIES_MAX: u64 = 256;
const SPECIES_BASES_MIN: u64 = 2_000;
pub(super) const WORD_BASES: usize = 32;
/// The most words that a read touches.
const WORDS: usize = READ_BASES.div_ceil(WORD_BASES) + 1;
/// A region is 512 bases of one kind: unique, a member of a repeat family, or a tandem repeat.
const REGION_WORDS: u64 = 16;
const REGIONS_PER_FAMILY: u64 = 256;
/// The low bit of every base in a word.
const LOW_BITS: u64 = 0x5555_5555_5555_5555;
/// Of 1,024 reads, how many have at most 0, 1, 2, 3 and 4 errors: Poisson, at 0.5% of 150 bases.
const READS_WITH_ERRORS_UP_TO: [u64; 5] = [484, 847, 983, 1_017, 1_023];
const READS_PER_POLY_G_TAIL: u64 = 50;
const READS_PER_N: u64 = 500;
const GOOD_QUALITY: u8 = b'F';
const POOR_QUALITY: u8 = b',';

/// The genomes of one sample.
pub(super) struct Community {
    genome: Genome,
    read_seed: u64,
    species_bases: u64,
    /// The running total of the species' abundances. The `n`th has `1/n` of the first's.
    abundance: Vec<u64>,
}

/// All species' genomes, end to end.
pub(super) struct Genome {
    genome_seed: u64,
    region_seed: u64,
    family_seed: u64,
    /// There are `2^family_bits` repeat families, shared by all species.
    family_bits: u32,
}

impl Community {
    pub fn new(bases: u64, seed: u64) -> Self {
        let genome_bases = (bases / MEAN_COVERAGE).max(SPECIES_BASES_MIN);
        let species = (genome_bases / SPECIES_BASES_MIN).min(SPECIES_MAX);
        let mut random = Random(seed);
        Self {
            genome: Genome::new(genome_bases, &mut random),
            read_seed: random.next(),
            species_bases: genome_bases / species,
            abundance: super::reads::harmonic_totals(species),
        }
    }

    pub fn read(&self, index: u64) -> SyntheticRead {
        cpu::fastest(
            #[inline(always)]
            || self.make_read(index),
        )
    }

    #[inline(always)]
    fn make_read(&self, index: u64) -> SyntheticRead {
        let mut random = Random(Random::at(self.read_seed, index));
        let species = random.weighted(&self.abundance);
        let start = species * self.species_bases + random.below(self.species_bases - READ_BASES as u64 + 1);
        add_faults(self.stretch(start, random.below(2) == 1), &mut random)
    }

    /// A read's worth of the genome from `start` on, or its reverse complement.
    #[inline(always)]
    fn stretch(&self, start: u64, is_reversed: bool) -> [u8; READ_BASES] {
        letters(self.genome.words(start / WORD_BASES as u64), start, is_reversed)
    }
}

/// What a sequencer makes of these bases: with errors, and perhaps a tail or an `N`.
#[inline(always)]
pub(super) fn add_faults(bases: [u8; READ_BASES], random: &mut Random) -> SyntheticRead {
    let mut read = SyntheticRead { bases, quality: [GOOD_QUALITY; _], length: READ_BASES };
    let draw = random.below(1_024);
    for _ in 0..READS_WITH_ERRORS_UP_TO.iter().filter(|&&reads| reads <= draw).count() {
        let at = random.below(READ_BASES as u64).max(random.below(READ_BASES as u64)) as usize;
        let others = [b"CGT", b"AGT", b"ACG", b"ACT"][usize::from(read.bases[at] >> 1 & 3)];
        (read.bases[at], read.quality[at]) = (others[random.below(3) as usize], POOR_QUALITY);
    }
    if random.below(READS_PER_POLY_G_TAIL) == 0 {
        read.bases[40 + random.below(100) as usize..].fill(b'G');
    }
    if random.below(READS_PER_N) == 0 {
        let at = random.below(READ_BASES as u64) as usize;
        (read.bases[at], read.quality[at]) = (b'N', b'#');
    }
    read
}

/// The read that begins at `start`, which lies in the first of these words, or its reverse complement.
#[inline(always)]
pub(super) fn letters(forward: [u64; 8], start: u64, is_reversed: bool) -> [u8; READ_BASES] {
    let (offset, mut packed) = (start as usize % WORD_BASES, [[0; 8]; WORDS]);
    for (at, bytes) in packed.iter_mut().enumerate() {
        *bytes =
            select(is_reversed, reverse_complement(forward[WORDS - 1 - at], 32), forward[at]).to_le_bytes();
    }
    let mut letters = [[0; 8]; WORDS * WORD_BASES / 8];
    for (letters, &bases) in letters.iter_mut().zip(black_box(&packed).as_flattened().as_chunks().0) {
        *letters = letters_of(u16::from_le_bytes(bases));
    }
    let skipped = select(is_reversed, WORDS * WORD_BASES - READ_BASES - offset, offset);
    *letters.as_flattened()[skipped..].first_chunk().expect("there is one word to spare")
}

impl Genome {
    pub fn new(bases: u64, random: &mut Random) -> Self {
        let regions = bases / (REGION_WORDS * WORD_BASES as u64);
        Self {
            genome_seed: random.next(),
            region_seed: random.next(),
            family_seed: random.next(),
            family_bits: (regions / REGIONS_PER_FAMILY).max(2).ilog2(),
        }
    }

    /// Eight words, of which a read needs six. Most lie in unique regions, and are made by vector code.
    #[inline(always)]
    pub fn words(&self, first: u64) -> [u64; 8] {
        let mut words = [0; 8];
        for (at, word) in words.iter_mut().enumerate() {
            *word = at_rich(self.genome_seed, first + at as u64);
        }
        let is_unique = |index: u64| Random::at(self.region_seed, index / REGION_WORDS) % 32 > 4;
        if !(is_unique(first) & is_unique(first + WORDS as u64 - 1)) {
            (first..).zip(&mut words[..WORDS]).for_each(|(index, word)| *word = self.word(index));
        }
        words
    }

    /// The 32 bases from position `32 * index` on, the first in the lowest bits.
    fn word(&self, index: u64) -> u64 {
        let (region, place) = (Random::at(self.region_seed, index / REGION_WORDS), index % REGION_WORDS);
        match region % 32 {
            0..4 => self.family_word(Random(region), place),
            4 if place < 2 + (region >> 8) % 8 => tandem_word(Random(region), place),
            _ => at_rich(self.genome_seed, index),
        }
    }

    /// A family's consensus, with between 0.4% and 12% of the bases changed, by the age of this copy.
    fn family_word(&self, mut region: Random, place: u64) -> u64 {
        // Log-uniform, so that a few families are very large.
        let rank_bits = region.below(u64::from(self.family_bits) + 1);
        let consensus = at_rich(self.family_seed, region.below(1 << rank_bits) * REGION_WORDS + place);
        let halvings = 3 + region.below(6);
        let mut noise = Random(Random::at(region.next(), place));
        consensus ^ (0..halvings).fold(LOW_BITS, |changed, _| changed & noise.next())
    }
}

/// One unit over and over. Short units recur by chance all over the genomes, and so make very frequent k-mers.
fn tandem_word(mut region: Random, place: u64) -> u64 {
    let unit_bases = if region.below(4) == 0 { 7 + region.below(25) } else { 1 + region.below(6) } as u32;
    let unit = at_rich(region.next(), 0) & ((1 << (2 * unit_bases)) - 1);
    let repeated = (0..64).step_by(unit_bases as usize).fold(0, |all, at| all | u128::from(unit) << (2 * at));
    (repeated >> (2 * (place as u32 * WORD_BASES as u32 % unit_bases))) as u64
}

/// 32 random bases, three eighths of them `C` or `G`. Those are the two whose bits differ.
#[inline(always)]
fn at_rich(seed: u64, index: u64) -> u64 {
    let (first, second) = (Random::at(seed, 2 * index), Random::at(seed, 2 * index + 1));
    let (high, is_strong) = (first >> 1 & LOW_BITS, first & (second | second >> 1) & LOW_BITS);
    high << 1 | (high ^ is_strong)
}

/// Eight bases as letters, by arithmetic that becomes vector code.
#[inline(always)]
fn letters_of(bases: u16) -> [u8; 8] {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    let fours = (u64::from(bases) | u64::from(bases) << 24) & 0x0000_00ff_0000_00ff;
    let pairs = (fours | fours << 12) & 0x000f_000f_000f_000f;
    let singles = pairs | pairs << 6;
    let (low, high) = (singles & ONES, singles >> 1 & ONES);
    // `C` is 2 past `A`, `G` is 6 past it, and `T` 19.
    (u64::from(b'A') * ONES + 2 * low + 6 * high + 11 * (low & high)).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn the_two_strands_agree() {
        let community = Community::new(10_000_000, 1);
        let complement = |base| b"TGCA"[b"ACGT".iter().position(|&letter| letter == base).unwrap()];
        for start in 0..5_000 {
            let mut reversed = community.stretch(start, true).map(complement);
            reversed.reverse();
            assert_eq!(reversed, community.stretch(start, false));
            assert_eq!(reversed[1..], community.stretch(start + 1, false)[..READ_BASES - 1]);
        }
    }

    #[test]
    fn the_reads_are_at_rich_and_very_uneven() {
        let community = Community::new(3_000_000, 1);
        let reads: Vec<_> = (0..20_000).map(|index| community.read(index).bases).collect();
        let weak = reads.as_flattened().iter().filter(|base| b"AT".contains(base)).count();
        assert!((58..66).contains(&(100 * weak / reads.as_flattened().len())));

        let mut counts = BTreeMap::<&[u8], u32>::new();
        reads.iter().flat_map(|read| read.windows(31)).for_each(|kmer| *counts.entry(kmer).or_default() += 1);
        assert!(counts[&[b'G'; 31][..]] > 5_000);
        for coverage in [5..10, 20..40, 100..200] {
            assert!(
                counts.values().filter(|&count| coverage.contains(count)).count() > 1_000,
                "{coverage:?}"
            );
        }
    }
}
