//! Reads of a diverse community, as of an ocean or a soil: most of it is seen once or not at all, and a little thousands of times.
//!
//! - Coverage is log-normal, and the community grows with the sample, so every size is equally redundant.
//! - There are four strains of everything, in shares of 8:4:2:2. One site in a hundred has another base in one of them.
//! - The repeats, errors, tails and `N` are those of the [natural](super::natural) reads.
//! - One read in a hundred has an insertion or a deletion, and one in four is trimmed by up to 80 bases.
//!
//! That is plausible, and fitted to no real study.

use super::{
    natural::{Genome, WORD_BASES, add_faults, letters},
    reads::{READ_BASES, Random, SyntheticRead, harmonic_totals},
};
use crate::cpu;

/// The mean length of a read, after trimming.
pub(super) const MEAN_READ_BASES: u64 = READ_BASES as u64 - TRIMMED_BASES_MAX / 2 / READS_PER_TRIMMED;
const READS_PER_TRIMMED: u64 = 4;
const TRIMMED_BASES_MAX: u64 = 80;
const READS_PER_INDEL: u64 = 100;
const STRAINS: u64 = 4;
const SITES_PER_VARIANT: u64 = 100;
/// The levels of coverage are evenly spaced in their logarithm, up to `DEVIATIONS` either side of the median.
const LEVELS: u32 = 256;
const DEVIATIONS: f64 = 4.0;

/// A log-normal distribution of coverage.
#[derive(Clone, Copy)]
pub(super) struct Coverage {
    /// The bases of the sample, over those of the genomes outside their repeat families.
    pub mean: u64,
    /// The standard deviation of its logarithm.
    pub sigma: f64,
}

/// Places in a community's genomes, to be drawn as often as they are sequenced. They lie in the order of their coverage.
pub(super) struct Abundance {
    /// The running total of the reads of each level of coverage.
    reads: Vec<u64>,
    /// Where each level begins, and where the last ends.
    bounds: Vec<u64>,
}

/// The genomes of one sample.
pub(super) struct DiverseCommunity {
    genome: Genome,
    abundance: Abundance,
    strain_seed: u64,
    read_seed: u64,
}

impl DiverseCommunity {
    pub fn new(coverage: Coverage, bases: u64, seed: u64) -> Self {
        // Repeats come on top of the unique sequence. In its place they would make the sample less diverse than its coverage says.
        let (genome_bases, mut random) = (bases / coverage.mean / 7 * 8, Random(seed));
        Self {
            genome: Genome::new(genome_bases, &mut random),
            abundance: Abundance::log_normal(coverage.sigma, genome_bases),
            strain_seed: random.next(),
            read_seed: random.next(),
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
        let (start, strain) = (self.abundance.draw(&mut random), draw_strain(&mut random));
        let first = start / WORD_BASES as u64;
        let mut words = self.genome.words(first);
        for (at, word) in words.iter_mut().enumerate() {
            *word ^= variant(self.strain_seed, first + at as u64, strain);
        }
        let mut bases = letters(words, start, random.below(2) == 1);

        let mut length = READ_BASES;
        if random.below(READS_PER_INDEL) == 0 {
            let at = random.below(READ_BASES as u64 - 1) as usize;
            if random.below(2) == 0 {
                bases.copy_within(at + 1.., at);
                length -= 1;
            } else {
                // A base is read twice.
                bases.copy_within(at..READ_BASES - 1, at + 1);
            }
        }
        if random.below(READS_PER_TRIMMED) == 0 {
            length -= random.below(TRIMMED_BASES_MAX + 1) as usize;
        }
        SyntheticRead { length, ..add_faults(bases, &mut random) }
    }
}

pub(super) fn draw_strain(random: &mut Random) -> u64 {
    (random.next() | 1 << (STRAINS - 1)).trailing_zeros().into()
}

/// How a strain differs from the genome's word with this number, to be added with XOR. It differs in one base at most.
#[inline(always)]
pub(super) fn variant(seed: u64, word: u64, strain: u64) -> u64 {
    let draw = Random::at(seed, word * STRAINS + strain);
    let site = ((draw >> 32) * SITES_PER_VARIANT * STRAINS) >> 32;
    let change = 1 + (((draw & 0xffff) * 3) >> 16);
    if site < WORD_BASES as u64 { change << (2 * site) } else { 0 }
}

impl Abundance {
    /// Species of one size, the `n`th with `1/n` of the first's reads.
    pub fn harmonic(species: u64, places: u64) -> Self {
        Self {
            reads: harmonic_totals(species),
            bounds: (0..=species).map(|at| at * places / species).collect(),
        }
    }

    pub fn log_normal(sigma: f64, places: u64) -> Self {
        // Weighting a normal density by `exp(sigma * z)` moves it up by `sigma`.
        let (reads, sizes) = (normal_totals(sigma), normal_totals(0.0));
        let whole = u128::from(sizes[sizes.len() - 1]);
        let ends = sizes.iter().map(|&size| (u128::from(size) * u128::from(places) / whole) as u64);
        Self { reads, bounds: [0].into_iter().chain(ends).collect() }
    }

    #[inline(always)]
    pub fn draw(&self, random: &mut Random) -> u64 {
        let level = random.weighted(&self.reads) as usize;
        self.bounds[level] + random.below(self.bounds[level + 1] - self.bounds[level])
    }
}

/// The running total, over the levels, of a normal density with this mean, in fixed point.
fn normal_totals(mean: f64) -> Vec<u64> {
    let add = |total: &mut u64, level: u32| {
        let z = DEVIATIONS * (f64::from(2 * level + 1) / f64::from(LEVELS) - 1.0) - mean;
        *total += (exp(-z * z / 2.0) * (1u64 << 48) as f64) as u64;
        Some(*total)
    };
    (0..LEVELS).scan(0, add).collect()
}

/// By repeated squaring, since the last bits of [`f64::exp`] differ between machines.
fn exp(x: f64) -> f64 {
    (0..24).fold(1.0 + x / f64::from(1 << 24), |power, _| power * power)
}

#[cfg(test)]
mod tests {
    use crate::lab::{Shape, SyntheticReads};

    /// The bases, the distinct canonical 31-mers, and those that are seen once.
    fn count(shape: Shape, bases: u64) -> [f64; 3] {
        let (reads, mut kmers, mut made) = (SyntheticReads::new(shape, bases, 1), Vec::new(), 0);
        for read in reads.share(0, 1).map(|index| reads.get(index)) {
            made += read.bases().len();
            for stretch in read.bases().split(|&letter| letter == b'N') {
                let (mut forward, mut reverse) = (0u64, 0u64);
                for (at, &letter) in stretch.iter().enumerate() {
                    // A, C, T and G are 0 to 3.
                    let base = u64::from(letter >> 1 & 3);
                    (forward, reverse) =
                        ((forward << 2 | base) & u64::MAX >> 2, reverse >> 2 | (base ^ 2) << 60);
                    kmers.extend((at >= 30).then_some(forward.min(reverse)));
                }
            }
        }
        kmers.sort_unstable();
        let runs = || kmers.chunk_by(u64::eq);
        [made, runs().count(), runs().filter(|run| run.len() == 1).count()].map(|it| it as f64)
    }

    #[test]
    fn small_and_large_samples_are_equally_diverse() {
        for (shape, distinct_due, once_due) in [(Shape::Ocean, 0.25, 0.17), (Shape::Soil, 0.43, 0.30)] {
            for bases in [500_000, 5_000_000] {
                let [made, distinct, once] = count(shape, bases).map(|it| it / bases as f64);
                assert!((made - 1.0).abs() < 0.01, "{shape}: {made}");
                assert!((distinct - distinct_due).abs() < 0.02, "{shape}: {distinct} and {once}");
                assert!((once - once_due).abs() < 0.02, "{shape}: {distinct} and {once}");
            }
        }
    }
}
