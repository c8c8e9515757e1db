//! The packed witness, and the attacks that its form invites. `joint` has those that suit both forms.

use SealOutcome::{Broken, Malformed, Proven};
use WitnessForm::{Packed, Plain};
use assay_commitment::{PieceRef, PieceTable};

use super::{
    joint::{Entry, SHARD, TABLE, grid, grid_with_a_cut_bucket, position},
    plans::reads_of_one_bucket,
    *,
};
use crate::{
    cpu,
    format::{
        block::SLICE_KMERS,
        frame::{FrameReader, FrameWriter},
        packed::{BLOCK_KMERS, FamilyChooser, PackedWriter},
    },
    kmer::{Kmer, Paths, SuperKmer},
    lab::forge::with_packed_kmers,
    plan::GRAPH,
    stage::{
        graph::{PACKED_PIECE, SHARD_PIECE, WITNESS_PIECE},
        slicer::slice_order,
    },
};

const PACKED: usize = PACKED_PIECE as usize;
const STORED: usize = SHARD_PIECE as usize;
const TWICE: &str = "a k-mer occurs twice";

impl TestJob {
    /// The first graph task's digest and shard, with a witness of these blocks.
    fn with_packed(&self, blocks: &[&[Entry]]) -> Vec<Vec<u8>> {
        let blocks = blocks.iter().flat_map(|block| block.chunks(BLOCK_KMERS));
        with_packed_kmers(&self.job, 0, &self.outputs[&SHARD], blocks).unwrap()
    }

    #[track_caller]
    fn refusal_of(&self, output: &mut [Piece]) -> String {
        match self.job.tally_jointly(&TallyKey::new(SECRET), TABLE, output, &self.workspace) {
            Err(Fault::Rejected(why)) => why,
            other => panic!("it is not refused: {:?}", other.err()),
        }
    }

    /// Why a witness of this one block is refused.
    fn refusal_of_block(&self, payload: &[u8]) -> String {
        let mut output = self.output(SHARD);
        output[PACKED] = FrameWriter::new(0).frame(0, payload).into();
        self.refusal_of(&mut pieces(output))
    }
}

/// Loci of one minimizer at every coverage from 1 to 12. Every third read has an error, and every fifth ends early.
fn reads_of_loci(loci: usize) -> Vec<u8> {
    let mut reads = Vec::new();
    for (number, locus) in reads_of_one_bucket(loci).into_iter().enumerate() {
        for _ in 0..=number % 12 {
            let (mut read, draw) = (locus.clone(), reads.len());
            let at = draw * 7 % read.len();
            if draw % 3 == 0 {
                read.replace_range(at..=at, if &locus[at..=at] == "A" { "C" } else { "A" });
            }
            read.truncate(if draw % 5 == 0 { 31 + at % 20 } else { read.len() });
            reads.push(read);
        }
    }
    fasta(&reads)
}

/// As the planner makes it, so that each graph task chooses its form. The first has the large bucket alone.
fn planned(text: &[u8]) -> TestJob {
    let mut grid = TestJob::plan(text, Params::default(), [1, 1, 64], 50_000).sealed_with(Packed);
    grid.job = KmerJob::new(&grid.job.pipeline).unwrap().into();
    grid.finished()
}

fn packed_tasks(grid: &TestJob) -> Vec<TaskId> {
    grid.job.pipeline.consumers(TABLE).filter(|task| grid.outputs[task][PACKED].name().bytes > 0).collect()
}

#[test]
fn only_a_task_of_large_buckets_packs_and_it_sends_a_third_less() {
    let text = reads_of_loci(12_000);
    let grid = planned(&text);
    let plain = TestJob::plan(&text, Params::default(), [1, 1, 64], 50_000).sealed_with(Plain).finished();
    assert_eq!((grid.joint_verdict(TABLE), grid.root()), (Proven, plain.root()));
    let [task] = packed_tasks(&grid)[..] else { panic!("{:?}", packed_tasks(&grid)) };
    let (before, after) = (plain.output(task), grid.output(task));
    assert!(after[..=STORED] == before[..=STORED] && after[WITNESS_PIECE as usize].is_empty());
    assert!(3 * after[PACKED].len() < 2 * before.concat().len(), "{}", after[PACKED].len());
    assert_eq!(packed_tasks(&planned(&reads(Shape::Genome, 30_000))), []);
}

/// The workers' self-test is too small to have a packed witness, so this pins it.
#[test]
fn its_bytes_depend_on_neither_memory_nor_the_processor_and_are_those_of_its_version() {
    let grid = planned(&reads_of_loci(12_000));
    let task = packed_tasks(&grid)[0];
    let (output, cramped) = (grid.output(task), grid.clone().with_memory(0));
    assert!(
        cpu::at_every_level(|| cramped.attempt(task, &grid.inputs(task)).unwrap())
            .iter()
            .all(|it| *it == output)
    );
    assert!(cpu::at_every_level(|| cramped.joint_verdict(TABLE)).iter().all(|it| *it == Proven));
    assert_eq!(
        Hash::of(&output[PACKED]).to_string(),
        "74e0e753304e4b188dbf15e5cf0f7d9a6b4127506e9314a3ccd23d78fbf6b515",
        "raise the version before pinning other bytes"
    );
}

#[test]
fn the_seal_restores_the_shard_from_its_name_alone_and_leaves_no_file() {
    let honest = grid_with_a_cut_bucket(Packed);
    let mut output = honest.outputs[&SHARD].clone();
    let name = output[STORED].name();
    assert_eq!(
        honest.job.pipeline.restored_piece(SHARD, &PieceTable(output.iter().map(Piece::name).collect())),
        Some(SHARD_PIECE)
    );
    output[STORED] = Piece::elsewhere(name);
    let key = TallyKey::new(SECRET);
    assert!(
        honest.job.tally_jointly(&key, TABLE, &mut output, &honest.workspace).unwrap()
            == honest.expected(TABLE, &key)
    );
    assert!(output[STORED].to_bytes().unwrap() == honest.output(SHARD)[STORED]);

    let other = Hash::of(b"other");
    for (hash, bytes) in
        [(other, name.bytes), (name.hash, name.bytes - 1), (name.hash, name.bytes + 1), (name.hash, 0)]
    {
        output[STORED] = Piece::elsewhere(PieceRef { hash, bytes });
        assert_eq!(honest.refusal_of(&mut output), "its shard is not that of its witness");
    }
    assert_eq!(fs::read_dir(honest.scratch.path()).unwrap().count(), 0);
}

/// The shard and the digest are the true ones, and so is the tally.
#[test]
fn a_count_cannot_be_split_within_a_block_or_across_a_large_bucket() {
    let honest = grid_with_a_cut_bucket(Packed);
    let mut kmers = honest.entries(SHARD);
    kmers.sort_by_key(|entry| (entry.0, slice_order(entry.1, honest.job.geometry)));
    assert_eq!(honest.verdict_on(honest.with_packed(&[&kmers])), Proven);
    let large = kmers.chunk_by(|one, next| one.0 == next.0).max_by_key(|it| it.len()).unwrap();
    let (start, end) =
        (kmers.partition_point(|it| it.0 < large[0].0), kmers.partition_point(|it| it.0 <= large[0].0));
    for from in [0, SLICE_KMERS - 1, SLICE_KMERS, large.len() - 100] {
        let at = start + from + large[from..].iter().position(|it| it.2 == 2).unwrap();
        let mut halved = kmers.clone();
        halved[at].2 = 1;
        for place in [start, at, end] {
            let apart = honest.with_packed(&[&halved[..place], &[halved[at]], &halved[place..]]);
            let among = honest.with_packed(&[&[&halved[..place], &[halved[at]], &halved[place..]].concat()]);
            assert_eq!(
                [apart, among].map(|it| honest.refusal_of(&mut pieces(it))),
                [TWICE; 2],
                "{at} at {place}"
            );
        }
    }
}

#[test]
fn a_kmer_cannot_hide_from_the_shard() {
    let honest = grid(Packed, 3, [1, 1, 1]);
    let kmers = honest.entries(SHARD);
    let at = position(&kmers, |count| count == 3);
    let without = honest.edited(SHARD, |kmers| _ = kmers.remove(at));
    assert_eq!(without.joint_verdict(TABLE), Broken);
    for counts in [&[3][..], &[2, 1], &[1, 1, 1], &[u64::MAX, 4], &[0]] {
        let parts = Vec::from_iter(counts.iter().map(|&count| (kmers[at].0, kmers[at].1, count)));
        let output = without.with_packed(&[&kmers[..at], &parts, &kmers[at + 1..]]);
        assert_eq!(without.verdict_on(output), Malformed, "{counts:?}");
    }
}

#[test]
fn graph_tasks_cannot_trade_kmers_or_outputs() {
    let (honest, next) = (grid(Packed, 2, [1, 1, 2]), TaskId::new(GRAPH, 1));
    let swapped = honest.with_output(SHARD, honest.output(next)).with_output(next, honest.output(SHARD));
    assert_eq!(swapped.joint_verdict(TABLE), Malformed);
    let kmers = honest.entries(next);
    let taken = kmers[position(&kmers, |count| count == 1)];
    let robbed = honest.edited(next, |kmers| kmers.retain(|&entry| entry != taken));
    let output = pieces(robbed.with_packed(&[&robbed.entries(SHARD), &[taken]]));
    let mut outputs = [output, robbed.outputs[&next].clone()].concat();
    assert_eq!(robbed.refusal_of(&mut outputs), "a bucket lies outside its task's range");
}

#[test]
fn the_tasks_of_one_seal_may_differ_in_form_but_none_has_both() {
    let (packed, plain) = (grid(Packed, 2, [1, 1, 2]), grid(Plain, 2, [1, 1, 2]));
    let with_piece = |piece| [plain.output(SHARD), vec![piece]].concat();
    assert_eq!(packed.verdict_on(with_piece(Vec::new())), Proven);
    assert_eq!(packed.verdict_on(with_piece(packed.output(SHARD).remove(PACKED))), Malformed);
}

#[test]
fn a_block_cannot_be_repeated_dropped_or_followed_by_anything() {
    let honest = grid_with_a_cut_bucket(Packed);
    let (packed, mut blocks) = (honest.output(SHARD).remove(PACKED), Vec::new());
    let mut reader = FrameReader::new(&packed[..], honest.job.graph_buckets(0));
    while let Some(bucket) = reader.advance().unwrap() {
        blocks.push((bucket, reader.payload().to_vec()));
    }
    let verdict = |blocks: &[(u32, Vec<u8>)], trailer: &[u8]| {
        let (mut output, mut frames) = (honest.output(SHARD), FrameWriter::new(0));
        output[PACKED] = blocks.iter().flat_map(|(bucket, it)| frames.frame(*bucket, it).to_vec()).collect();
        output[PACKED].extend(trailer);
        honest.verdict_on(output)
    };
    let last = blocks.len() - 1;
    assert_eq!(verdict(&blocks, &[]), Proven);
    assert_eq!(verdict(&blocks[..last], &[]), Malformed);
    assert_eq!(verdict(&[&blocks[..], &blocks[last..]].concat(), &[]), Malformed);
    assert_eq!([&[0][..], &[1, 0], &[1, 2, 0, 0]].map(|trailer| verdict(&blocks, trailer)), [Malformed; 3]);
}

/// Once the coder has learnt that each path is like the last, a path takes a fraction of a bit.
#[test]
fn a_few_bytes_cannot_unpack_to_many_kmers() {
    let honest = grid(Packed, 2, [1, 1, 1]);
    let geometry = honest.job.geometry;
    let path = SuperKmer { bucket: 0, head: Kmer::new(0, 0, [true; 2]), more: geometry.flank, tail: 0 };
    let encoded = |paths: usize| {
        let block =
            Paths { paths: vec![path; paths], counts: vec![1; paths * path.len() as usize], is_cut: false };
        PackedWriter::new(geometry).encode(&block, FamilyChooser::default().choose(&block, geometry)).to_vec()
    };
    let padded = encoded(1_500);
    assert_eq!(honest.refusal_of_block(&padded), TWICE, "an honest writer pads it enough");
    assert_eq!(honest.refusal_of_block(&padded[..padded.len() - 1]), "a block unpacks to too much");
    assert_eq!(honest.refusal_of_block(&encoded(1_600)), "a block is too large");
}

#[test]
fn no_earlier_version_has_packed_witnesses() {
    let mut pipeline = grid(Packed, 2, [1, 1, 1]).job.pipeline.clone();
    assert!(crate::validate(&pipeline).is_ok());
    pipeline.program.version = crate::UNGROUPED_VERSION;
    assert!(crate::load(&pipeline).is_err());
}
