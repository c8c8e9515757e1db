//! Synthetic reads: up to 150 bases from either strand, with 0.5% substitutions.
//!
//! The bytes depend on the shape, the size and the seed alone. Genomes are functions of position and are never
//! held in memory, so any size can be made.

use std::{fmt, ops::Range, str::FromStr};

use super::{
    diverse::{Coverage, DiverseCommunity, MEAN_READ_BASES},
    natural::Community,
};

pub(super) const READ_BASES: usize = 150;
const BASES_PER_ERROR: u64 = 200;
/// The mean depth, in the shapes with uniform genomes.
pub(super) const COVERAGE: u64 = 30;
pub(super) const SPECIES: u64 = 100;
pub(super) const OCEAN: Coverage = Coverage { mean: 3, sigma: 2.0 };
pub(super) const SOIL: Coverage = Coverage { mean: 1, sigma: 1.5 };
const SHAPES: [Shape; 6] =
    [Shape::Genome, Shape::Metagenome, Shape::Hot, Shape::Natural, Shape::Ocean, Shape::Soil];

/// What kind of sample the reads come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Shape {
    /// One random genome, evenly covered.
    #[default]
    Genome,
    /// A hundred genomes of one size, the `n`th with `1/n` of the first's reads: from 578x down to 6x.
    Metagenome,
    /// A genome, but every third read is all `A`, so that one k-mer is a third of the data.
    Hot,
    /// A metagenome with the unevenness of a real one: AT-rich, with repeats, poly-G tails, and 8x to 2,000x.
    Natural,
    /// A diverse community with strains, in reads of uneven length. Its coverage is log-normal, with mean 3 and sigma 2.
    Ocean,
    /// The same with mean 1 and sigma 1.5, so that most k-mers are seen once.
    Soil,
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Shape {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let shape = SHAPES.into_iter().find(|shape| shape.to_string() == name);
        shape.ok_or_else(|| {
            format!("\"{name}\" is not a shape; try genome, metagenome, hot, natural, ocean or soil")
        })
    }
}

/// A set of reads, any one of which can be made without the others.
pub struct SyntheticReads {
    count: u64,
    source: Genomes,
}

enum Genomes {
    Uniform(UniformGenomes),
    Natural(Community),
    Diverse(DiverseCommunity),
}

/// One read, in the letters of FASTQ.
pub struct SyntheticRead {
    pub(super) bases: [u8; READ_BASES],
    pub(super) quality: [u8; READ_BASES],
    /// How many of those are left after trimming.
    pub(super) length: usize,
}

impl SyntheticRead {
    /// Its letters.
    pub fn bases(&self) -> &[u8] {
        &self.bases[..self.length]
    }

    /// A Phred score for each letter, plus 33.
    pub fn quality(&self) -> &[u8] {
        &self.quality[..self.length]
    }
}

impl SyntheticReads {
    /// `bases` bases, rounded up to whole reads. Reads of uneven length come to that on average.
    pub fn new(shape: Shape, bases: u64, seed: u64) -> Self {
        let source = match shape {
            Shape::Genome => Genomes::Uniform(UniformGenomes::new(shape, 1, bases, seed)),
            Shape::Metagenome => Genomes::Uniform(UniformGenomes::new(shape, SPECIES, bases, seed)),
            Shape::Hot => Genomes::Uniform(UniformGenomes::new(shape, 1, bases / 3 * 2, seed)),
            Shape::Natural => Genomes::Natural(Community::new(bases, seed)),
            Shape::Ocean => Genomes::Diverse(DiverseCommunity::new(OCEAN, bases, seed)),
            Shape::Soil => Genomes::Diverse(DiverseCommunity::new(SOIL, bases, seed)),
        };
        let read_bases =
            if matches!(source, Genomes::Diverse(_)) { MEAN_READ_BASES } else { READ_BASES as u64 };
        Self { count: bases.div_ceil(read_bases), source }
    }

    /// The numbers of the reads in the `index`th of `shares` even shares, counting from 0.
    pub fn share(&self, index: u64, shares: u64) -> Range<u64> {
        let bound = |index| (u128::from(self.count) * u128::from(index) / u128::from(shares)) as u64;
        bound(index)..bound(index + 1)
    }

    /// Makes the read with this number.
    pub fn get(&self, index: u64) -> SyntheticRead {
        match &self.source {
            Genomes::Natural(community) => community.read(index),
            Genomes::Diverse(community) => community.read(index),
            Genomes::Uniform(sample) => SyntheticRead {
                bases: sample.read(index).map(|base| b"ACGT"[usize::from(base)]),
                quality: [b'I'; _],
                length: READ_BASES,
            },
        }
    }
}

/// The running total of 1, 1/2, 1/3 and so on, in fixed point.
pub(super) fn harmonic_totals(terms: u64) -> Vec<u64> {
    let add = |total: &mut u64, rank: u64| {
        *total += (1 << 32) / rank;
        Some(*total)
    };
    (1..=terms).scan(0, add).collect()
}

/// Genomes of uniformly random bases.
struct UniformGenomes {
    shape: Shape,
    genome_seed: u64,
    read_seed: u64,
    species_bases: u64,
    /// The running total of the species' abundances.
    abundance: Vec<u64>,
}

impl UniformGenomes {
    fn new(shape: Shape, species: u64, sequenced: u64, seed: u64) -> Self {
        let mut random = Random(seed);
        Self {
            shape,
            genome_seed: random.next(),
            read_seed: random.next(),
            species_bases: (sequenced / COVERAGE / species).max(2 * READ_BASES as u64),
            abundance: harmonic_totals(species),
        }
    }

    fn read(&self, index: u64) -> [u8; READ_BASES] {
        if self.shape == Shape::Hot && index % 3 == 2 {
            return [0; READ_BASES];
        }
        let mut random = Random(Random::at(self.read_seed, index));
        let species = random.weighted(&self.abundance);
        let start = species * self.species_bases + random.below(self.species_bases - READ_BASES as u64 + 1);
        let mut read = std::array::from_fn(|i| self.base(start + i as u64));
        if random.below(2) == 1 {
            read.reverse();
            read = read.map(|base| base ^ 3);
        }
        for base in &mut read {
            if random.below(BASES_PER_ERROR) == 0 {
                *base ^= 1 + random.below(3) as u8;
            }
        }
        read
    }

    fn base(&self, position: u64) -> u8 {
        (Random::at(self.genome_seed, position / 32) >> (position % 32 * 2)) as u8 & 3
    }
}

/// SplitMix64. Unlike a library's generator, it can jump to any place in its stream, and never changes.
pub(crate) struct Random(pub u64);

impl Random {
    const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

    pub fn at(seed: u64, index: u64) -> u64 {
        Self(seed.wrapping_add(index.wrapping_mul(Self::STEP))).next()
    }

    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(Self::STEP);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.next()) * u128::from(bound)) >> 64) as u64
    }

    /// An index, drawn by weights whose running total is given.
    pub fn weighted(&mut self, totals: &[u64]) -> u64 {
        let draw = self.below(totals[totals.len() - 1]);
        totals.partition_point(|&total| total <= draw) as u64
    }
}
