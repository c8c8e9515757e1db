//! What one reducer of a very large job receives, made without the rest of the job.
//!
//! A bucket of a 20 TB job holds up to ten million k-mers, and no input that fits one machine fills any bucket so. But
//! a super-k-mer depends only on the 20 bases on each side of its minimizer. So it is enough to make the stretches of
//! reads around each place in the genome where one of a few chosen minimizers occurs.

use assay_commitment::Piece;
use assay_dataflow::Pipeline;
use assay_program::{CutError, Fault, PartWriter, Sink, collect_parts, in_parallel};

use super::{
    diverse::{Abundance, draw_strain, variant},
    natural,
    reads::{self, Random, Shape},
};
use crate::{
    format::part::Packer,
    job::KmerJob,
    kmer::{BUCKETS, Geometry, dna},
    plan::COUNT,
    result::local_workspace,
    stage::count,
};

const READ_BASES: u64 = 150;
const BASES_PER_ERROR: u64 = 200;
/// A minimizer that wins no junction at this many loci is left out.
const TRIAL_LOCI: u64 = 300;

/// The places in the genomes where one minimizer occurs.
struct Loci {
    abundance: Abundance,
    has_strains: bool,
}

impl Loci {
    fn new(shape: Shape, bases: u64, geometry: Geometry) -> Self {
        let at_coverage = |coverage: u64| (2 * bases / coverage) >> (2 * geometry.m);
        let abundance = match shape {
            Shape::Genome | Shape::Hot => Abundance::harmonic(1, at_coverage(reads::COVERAGE)),
            Shape::Metagenome => Abundance::harmonic(reads::SPECIES, at_coverage(reads::COVERAGE)),
            Shape::Natural => Abundance::harmonic(natural::SPECIES_MAX, at_coverage(natural::MEAN_COVERAGE)),
            Shape::Ocean => Abundance::log_normal(reads::OCEAN.sigma, at_coverage(reads::OCEAN.mean)),
            Shape::Soil => Abundance::log_normal(reads::SOIL.sigma, at_coverage(reads::SOIL.mean)),
        };
        Self { abundance, has_strains: matches!(shape, Shape::Ocean | Shape::Soil) }
    }
}

fn reads_per_bucket(bases: u64, geometry: Geometry) -> u64 {
    let starts = READ_BASES + u64::from(geometry.flank) + 1 - u64::from(geometry.k);
    ((2 * bases) >> (2 * geometry.m)) * starts / READ_BASES
}

/// The bucket whose minimizer wins wherever it occurs.
pub(crate) fn busiest_bucket(geometry: Geometry) -> u32 {
    let priority =
        |mmer: u64| geometry.priority_of(mmer as u32, dna::reverse_complement(mmer, geometry.m) as u32);
    (0..BUCKETS).min_by_key(|&bucket| priority(geometry.minimizer_bases(bucket))).expect("there are buckets")
}

/// FASTA of what the busiest bucket gets of a job of `bases` bases, for k = 31. It lets a small grid meet a large bucket.
pub fn reads_of_busiest_bucket(shape: Shape, bases: u64) -> Vec<u8> {
    let (geometry, random) = (Geometry::new(31), &mut Random(1));
    let (bucket, loci) = (busiest_bucket(geometry), Loci::new(shape, bases, geometry));
    let record = |_| [b">\n", &read(geometry, bucket, &loci, random)[..], b"\n"].concat();
    (0..reads_per_bucket(bases, geometry)).flat_map(record).collect()
}

/// Each mapper's piece for the first reducer, in a job of `bases` bases of reads with the coverage, strains and rate of errors of
/// `shape`. They have no repeats, tails or bias. The time that it takes grows with that reducer's share alone.
pub fn first_reducers_pieces(
    pipeline: &Pipeline,
    shape: Shape,
    bases: u64,
    threads: usize,
) -> Result<Vec<Piece>, Fault> {
    let job = &KmerJob::new(pipeline)?;
    let loci = &Loci::new(shape, bases, job.geometry);
    let trial = &Loci { abundance: Abundance::harmonic(1, TRIAL_LOCI), has_strains: false };
    let mut buckets = Vec::new();
    for bucket in job.reducer_buckets(0) {
        if !map(job, &[bucket], trial, TRIAL_LOCI, 0)?.is_empty() {
            buckets.push(bucket);
        }
    }
    let mappers = pipeline.stage(COUNT).tasks;
    let reads = reads_per_bucket(bases, job.geometry) / u64::from(mappers);
    in_parallel(mappers, threads, |mapper| {
        map(job, &buckets, loci, reads, mapper.into()).map(Piece::from_bytes)
    })
}

/// Runs a mapper on so many reads for each bucket, drawn from its loci.
fn map(job: &KmerJob, buckets: &[u32], loci: &Loci, reads: u64, seed: u64) -> Result<Vec<u8>, Fault> {
    let pack = |parts: &mut PartWriter| {
        let (mut packer, random) =
            (Packer::new(job.params.k, job.packing, usize::MAX, parts), &mut Random(seed));
        for &bucket in buckets {
            for _ in 0..reads {
                packer.extend(&read(job.geometry, bucket, loci, random))?;
                packer.end_sequence();
            }
        }
        packer.finish().and_then(|_| parts.flush())
    };
    let parts = collect_parts(|emit| pack(&mut PartWriter::new(usize::MAX, emit)).map_err(CutError::Emit));
    let parts: Vec<_> = parts.map_err(std::io::Error::other)?.into_iter().map(Piece::from_bytes).collect();
    let mut piece = FirstPiece(Vec::new());
    count::run(job, &parts, &mut piece, &local_workspace(&std::env::temp_dir()))?;
    Ok(piece.0)
}

/// The letters of one read that lie within a flank of the minimizer.
fn read(geometry: Geometry, bucket: u32, loci: &Loci, random: &mut Random) -> Vec<u8> {
    let [k, m, flank] = [geometry.k, geometry.m, geometry.flank].map(u64::from);
    // Errors spoil as many minimizers as they make. One that they make has flanks that no other read shares.
    let is_made_by_error = random.below(BASES_PER_ERROR) < m;
    let locus = if is_made_by_error {
        random.below(u64::MAX)
    } else {
        u64::from(bucket) << 32 | loci.abundance.draw(random)
    };
    let mut genome = Random(Random(locus).below(u64::MAX));
    let strain = loci.has_strains.then(|| draw_strain(random));
    let [left, right] = [0, 1].map(|side| {
        let change = strain.map_or(0, |strain| variant(Random::at(locus, side), 0, strain));
        u128::from(genome.below(1 << (2 * flank)) ^ (change % (1 << (2 * flank))))
    });
    let mut bases =
        left | u128::from(geometry.minimizer_bases(bucket)) << (2 * flank) | right << (2 * (flank + m));
    if random.below(BASES_PER_ERROR + flank) < 2 * flank {
        // One error or two, with about the mean and the variance of independent ones.
        for _ in 0..1 + u64::from(random.below(BASES_PER_ERROR) < flank) {
            let at = random.below(2 * flank);
            bases ^= u128::from(1 + random.below(3)) << (2 * if at < flank { at } else { at + m });
        }
    }
    let end = k + random.below(READ_BASES + flank + 1 - k);
    (end.saturating_sub(READ_BASES)..end.min(k + flank))
        .map(|at| dna::letter((bases >> (2 * at)) as u64))
        .collect()
}

struct FirstPiece(Vec<u8>);

impl Sink for FirstPiece {
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        self.0.extend_from_slice(if piece == 0 { bytes } else { &[] });
        Ok(())
    }
}

/// The lines of the spectrum in a graph task's digest: each count, and how many k-mers have it.
pub fn spectrum_of(mut digest: &[u8]) -> Result<Vec<(u64, u64)>, Fault> {
    let mut spectrum = crate::format::spectrum::Spectrum::default();
    spectrum.absorb(&mut digest)?;
    Ok(spectrum.lines().map(|(count, halves)| (count, halves / 2)).collect())
}
