//! Synthetic reads: 150 bases from either strand, with 0.5% substitutions, as FASTQ.
//!
//! The bytes depend on the shape, the size and the seed alone. Genomes are functions of position and are never
//! held in memory, so any size can be made.

use std::{
    io::{self, Write},
    num::NonZero,
    ops::Range,
    str::FromStr,
    thread,
};

const READ_BASES: usize = 150;
const BASES_PER_ERROR: u64 = 200;
/// The mean depth, in every shape.
const COVERAGE: u64 = 30;
const SPECIES: u64 = 100;
/// About 5 MB of FASTQ.
const BATCH_READS: u64 = 16_384;
const THREADS_MAX: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Shape {
    /// One random genome, evenly covered.
    #[default]
    Genome,
    /// A hundred genomes of one size, the `n`th with `1/n` of the first's reads: from 578x down to 6x.
    Metagenome,
    /// A genome, but every third read is all `A`, so that one k-mer is a third of the data.
    Hot,
}

impl FromStr for Shape {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "genome" => Ok(Self::Genome),
            "metagenome" => Ok(Self::Metagenome),
            "hot" => Ok(Self::Hot),
            _ => Err(format!("\"{name}\" is not a shape; try genome, metagenome or hot")),
        }
    }
}

/// Writes `bases` bases, rounded up to whole reads.
pub fn write_reads(shape: Shape, bases: u64, seed: u64, to: &mut dyn Write) -> io::Result<()> {
    let sample = &Sample::new(shape, bases, seed);
    let reads = bases.div_ceil(READ_BASES as u64);
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(THREADS_MAX);
    let mut batches =
        (0..reads).step_by(BATCH_READS as usize).map(|at| at..reads.min(at + BATCH_READS)).peekable();
    while batches.peek().is_some() {
        thread::scope(|scope| {
            let start = |batch| scope.spawn(move || sample.fastq(batch));
            let round: Vec<_> = batches.by_ref().take(threads).map(start).collect();
            round
                .into_iter()
                .try_for_each(|batch| to.write_all(&batch.join().expect("making reads cannot fail")))
        })?;
    }
    to.flush()
}

struct Sample {
    shape: Shape,
    genome_seed: u64,
    read_seed: u64,
    species_bases: u64,
    /// The running total of the species' abundances.
    abundance: Vec<u64>,
}

impl Sample {
    fn new(shape: Shape, bases: u64, seed: u64) -> Self {
        let (species, sequenced) = match shape {
            Shape::Genome => (1, bases),
            Shape::Metagenome => (SPECIES, bases),
            Shape::Hot => (1, bases / 3 * 2),
        };
        let add = |total: &mut u64, rank: u64| {
            *total += (1 << 32) / rank;
            Some(*total)
        };
        let mut random = Random(seed);
        Self {
            shape,
            genome_seed: random.next(),
            read_seed: random.next(),
            species_bases: (sequenced / COVERAGE / species).max(2 * READ_BASES as u64),
            abundance: (1..=species).scan(0, add).collect(),
        }
    }

    fn fastq(&self, reads: Range<u64>) -> Vec<u8> {
        let mut text = Vec::new();
        for index in reads {
            text.extend(format!("@r{index}\n").bytes());
            text.extend(self.read(index).map(|base| b"ACGT"[usize::from(base)]));
            text.extend(b"\n+\n");
            text.extend([b'I'; READ_BASES]);
            text.push(b'\n');
        }
        text
    }

    fn read(&self, index: u64) -> [u8; READ_BASES] {
        if self.shape == Shape::Hot && index % 3 == 2 {
            return [0; READ_BASES];
        }
        let mut random = Random(Random::at(self.read_seed, index));
        let ticket = random.below(self.abundance[self.abundance.len() - 1]);
        let species = self.abundance.partition_point(|&total| total <= ticket) as u64;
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

    fn at(seed: u64, index: u64) -> u64 {
        Self(seed.wrapping_add(index.wrapping_mul(Self::STEP))).next()
    }

    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(Self::STEP);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.next()) * u128::from(bound)) >> 64) as u64
    }
}
