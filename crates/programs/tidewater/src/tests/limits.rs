//! No room to inflate: honest outputs keep within their limits, and a mapper's piece has one encoding.

use proptest::{prelude::*, sample::select};

use super::*;
use crate::{
    format::super_kmers::{self, SuperKmerWriter},
    kmer::{BUCKETS, SuperKmer},
    lab::{Lie, forge, reads::Random},
    plan::{COUNT, GRAPH},
};

const MAPPER: TaskId = TaskId::new(COUNT, 0);

impl TestJob {
    /// What a mapper's parts imply for each reducer.
    fn implied_by(&self, mapper: TaskId) -> Vec<Tally> {
        let (key, parts) = (TallyKey::new(SECRET), self.inputs(mapper));
        let parts: Vec<_> = parts.iter().map(|part| self.job.tally_part(&key, part).unwrap()).collect();
        (0..self.job.reducers() as usize).map(|at| parts.iter().map(|part| part[at]).sum()).collect()
    }

    /// The size and the limit of each of a mapper's pieces, or of a sealed task's whole output.
    fn sizes_and_limits(&self, task: TaskId) -> Vec<(u64, u64)> {
        let sizes = self.outputs[&task].iter().map(|piece| piece.name().bytes);
        if task.stage != COUNT {
            let expected = self.expected(task, &TallyKey::new(SECRET));
            return vec![(sizes.sum(), self.job.output_bytes_max(task, expected))];
        }
        let readers = self.job.pipeline.consumers(task).zip(self.implied_by(task));
        sizes.zip(readers.map(|(reader, implied)| self.job.input_bytes_max(reader, implied))).collect()
    }

    fn is_within_limits(&self, task: TaskId) -> bool {
        self.sizes_and_limits(task).iter().all(|(bytes, limit)| bytes <= limit)
    }

    /// Whether a spot check that drew the mapper's first piece would pass these bytes.
    fn passes_spot_check(&self, mapper: TaskId, piece: &[u8]) -> bool {
        let piece = Piece::from_bytes(piece.to_vec());
        let found = self.job.tally_input(&TallyKey::new(SECRET), TaskId::new(SHUFFLE, 0), &piece);
        found.is_ok_and(|found| found.has_same_runs(self.implied_by(mapper)[0]))
    }
}

/// Reads of one length from a genome that repeats a unit, which may be one base or the whole of it.
fn sampled_reads(seed: u64, unit: u64, length: usize, bases: usize, errors_per_1000: u64) -> Vec<u8> {
    let random = &mut Random(seed);
    let genome: Vec<u64> = (0..unit).map(|_| random.below(4)).collect();
    let mut read = |_| {
        let start = random.below(unit) as usize;
        let base = |at: usize| {
            let error = if random.below(1000) < errors_per_1000 { 1 + random.below(3) } else { 0 };
            char::from(b"ACGT"[(genome[at % genome.len()] ^ error) as usize])
        };
        (start..start + length).map(base).collect()
    };
    fasta(&(0..bases.div_ceil(length)).map(&mut read).collect::<Vec<_>>())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(300))]

    /// From poly-A to all-distinct, by way of 2x coverage, and from reads of one k-mer to ones of several chunks.
    #[test]
    fn honest_outputs_keep_within_their_limits(
        seed: u64,
        k in prop_oneof![Just(31), (5..16u32).prop_map(|half| 2 * half + 1)],
        min_count in 1..4u64,
        unit in select(&[1, 2, 7, 100, 2_000, 15_000, 30_000, 200_000][..]),
        beyond_k in select(&[0, 1, 5, 20, 120, 10_000][..]),
        bases in select(&[40, 3_000, 60_000][..]),
        errors_per_1000 in select(&[0, 5, 20, 100][..]),
        widths in select(&[[1, 1, 1], [3, 7, 14], [2, 20, 2]][..]),
    ) {
        let text = sampled_reads(seed, unit, k as usize + beyond_k, bases, errors_per_1000);
        let grid = TestJob::plan(&text, Params::new(k, min_count).unwrap(), widths, 5_000).finished();
        for task in grid.job.pipeline.tasks().filter(|task| task.stage <= GRAPH) {
            prop_assert!(grid.is_within_limits(task), "{task:?}: {:?}", grid.sizes_and_limits(task));
            prop_assert!(task.stage != COUNT || grid.passes_spot_check(task, &grid.output(task)[0]));
        }
    }

    /// Reads seldom put the gaps between buckets where they cost the most.
    #[test]
    fn no_spacing_of_buckets_takes_a_piece_over_its_limit(
        runs in prop::collection::vec((0..12u32, 0..3u32, 1..1500usize), 1..4),
        weight in select(&[1, 2, 4096, u64::MAX][..]),
    ) {
        let geometry = crate::kmer::Geometry::new(31);
        let (mut writer, mut piece) = (SuperKmerWriter::new(geometry, 0, 0), vec![Vec::new()]);
        let (mut bucket, mut bits) = (0, 0);
        for (order, times, super_kmers) in runs {
            for _ in 0..super_kmers {
                bucket = (bucket + (times << order).saturating_sub(order % 2)).min(BUCKETS - 1);
                let super_kmer = forge::alone(bucket, crate::kmer::Kmer::new(1, 0, [false; 2]));
                writer.push(super_kmer, weight, &mut piece).unwrap();
                bits += super_kmers::super_kmer_bits_max(0, weight, geometry);
            }
        }
        writer.flush(&mut piece).unwrap();
        prop_assert!(piece[0].len() as u64 <= super_kmers::piece_bytes_max(bits, u64::from(bucket) + 1, geometry));
    }
}

#[test]
fn the_limits_are_tight_where_reads_do_not_repeat() {
    let grid = TestJob::run(&sampled_reads(1, 10_000_000, 150, 300_000, 0), Params::default(), [1, 1, 1]);
    let [piece, table] = [COUNT, SHUFFLE].map(|stage| grid.sizes_and_limits(TaskId::new(stage, 0))[0]);
    assert!(piece.1 * 3 < piece.0 * 4 && table.1 < table.0 * 2, "{piece:?} {table:?}");
}

#[test]
fn reads_of_one_locus_share_their_bases_in_a_piece() {
    let bytes = |unit| {
        let grid = TestJob::run(&sampled_reads(1, unit, 150, 100_000, 20), Params::default(), [1, 1, 1]);
        let (piece, mut super_kmers) = (&grid.outputs[&MAPPER][0], 0);
        super_kmers::read_canonical(piece, 0..BUCKETS, grid.job.geometry, |_, _| super_kmers += 1).unwrap();
        piece.name().bytes * 100 / super_kmers
    };
    assert!(bytes(1_000) * 4 < bytes(1_000_000) * 3, "{} {}", bytes(1_000), bytes(1_000_000));
}

#[test]
fn a_padded_output_is_over_its_limit() {
    let honest = TestJob::run(&reads(Shape::Genome, 30_000), Params::default(), [1, 1, 1]);
    for task in [COUNT, SHUFFLE, GRAPH].map(|stage| TaskId::new(stage, 0)) {
        let padded =
            forge(&honest.job.pipeline, task, &honest.outputs[&task], 0, Lie::Pad(Lie::PADDING_KMERS))
                .unwrap();
        assert!(honest.is_within_limits(task) && !honest.with_output(task, padded).is_within_limits(task));
    }
}

#[test]
fn no_other_encoding_of_a_mappers_kmers_passes_a_spot_check() {
    let grid = TestJob::run(&reads(Shape::Genome, 30_000), Params::default(), [1, 1, 1]);
    let (geometry, honest, mut all) = (grid.job.geometry, &grid.outputs[&MAPPER], Vec::new());
    super_kmers::read_canonical(&honest[0], 0..BUCKETS, geometry, |super_kmer, weight| {
        all.push((super_kmer, weight))
    })
    .unwrap();
    let written = |frames: &[&[(SuperKmer, u64)]]| {
        let (mut writer, mut output) = (SuperKmerWriter::new(geometry, 0, 0), vec![Vec::new()]);
        for frame in frames {
            frame
                .iter()
                .for_each(|&(super_kmer, weight)| writer.push(super_kmer, weight, &mut output).unwrap());
            writer.flush(&mut output).unwrap();
        }
        output
    };
    assert!(grid.passes_spot_check(MAPPER, &written(&[&all])[0]));

    let mut unmerged = all.clone();
    let at = all.array_windows().position(|[(one, _), (next, _)]| one.bucket == next.bucket).unwrap();
    let swapped = written(&[&all[..at], &all[at + 1..at + 2], &all[at..=at], &all[at + 2..]]);
    let at = all.iter().position(|&(_, weight)| weight > 1).unwrap();
    unmerged.splice(at..=at, [(all[at].0, 1), (all[at].0, all[at].1 - 1)]);
    let split = forge(&grid.job.pipeline, MAPPER, honest, 0, Lie::Respell).unwrap();
    for respelled in [swapped, written(&[&unmerged]), written(&[&all[..9], &all[9..]]), split] {
        assert!(!grid.passes_spot_check(MAPPER, &respelled[0]));
        let mut lying = grid.with_output(MAPPER, respelled);
        lying.outputs.retain(|task, _| task.stage == COUNT);
        assert_eq!(lying.finished().unproven(), [], "no seal would have shown it");
    }
}
