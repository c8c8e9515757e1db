//! No bytes make a kernel or a seal panic, or blame its own machine.

use std::sync::LazyLock;

use proptest::{collection::vec, prelude::*, sample::Index};

use super::*;
use crate::{
    format::{
        frame::{FrameReader, FrameWriter},
        super_kmers::{self, SuperKmerWriter},
    },
    kmer::{BUCKETS, Geometry, Kmer, SuperKmer},
    lab::reads::Random,
    plan::{COUNT, GRAPH},
};

fn honest(k: u32, min_count: u64) -> TestJob {
    TestJob::run(&reads(Shape::Hot, 3000), Params::new(k, min_count).unwrap(), [2, 2, 3])
}

pub fn damage() -> impl Strategy<Value = Vec<(Index, usize, Vec<u8>)>> {
    let bytes = prop_oneof![
        vec(any::<u8>(), 0..3),
        vec(any::<u8>(), 0..40),
        vec(Just(0), 0..40),
        vec(Just(0xff), 0..12)
    ];
    vec((any::<Index>(), 0..3usize, bytes), 1..4)
}

pub fn damaged(piece: &Piece, damage: &[(Index, usize, Vec<u8>)]) -> Piece {
    let mut bytes = piece.to_bytes().unwrap().to_vec();
    for (at, kind, new) in damage {
        let at = at.index(bytes.len() + 1);
        let end = [at, at + new.len(), at + new.len()][*kind].min(bytes.len());
        bytes.splice(at..end, new.iter().copied());
    }
    Piece::from_bytes(bytes)
}

fn assert_not_local<T>(outcome: Result<T, Fault>) {
    assert!(!matches!(outcome, Err(Fault::Local(_))));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn damaged_pieces_are_used_or_rejected(which in 0..2usize, task: Index, piece: Index, damage in damage()) {
        static GRIDS: LazyLock<[TestJob; 2]> = LazyLock::new(|| {
            // Nothing spills here, and a folder in a static would never be removed.
            let grids = [honest(31, 2), honest(11, 4)];
            grids.iter().for_each(|grid| fs::remove_dir(grid.scratch.path()).unwrap());
            grids
        });
        let (grid, key) = (&GRIDS[which], TallyKey::new(SECRET));
        let task = *task.get(&grid.job.pipeline.tasks().collect::<Vec<_>>());
        let spoil = |mut pieces: Vec<Piece>| {
            if !pieces.is_empty() {
                let piece = piece.get_mut(&mut pieces);
                *piece = damaged(piece, &damage);
            }
            pieces
        };
        let inputs = spoil(grid.inputs(task));
        assert_not_local(grid.attempt(task, &inputs));
        prop_assert!(grid.attempt(task, &inputs).ok() == grid.attempt(task, &inputs).ok(), "two runs differ");
        match task.stage {
            COUNT => inputs.iter().for_each(|part| assert_not_local(grid.job.tally_part(&key, part))),
            SHUFFLE => inputs.iter().for_each(|piece| assert_not_local(grid.job.tally_input(&key, task, piece))),
            _ => {}
        }
        let output = spoil(grid.outputs[&task].clone());
        match task.stage {
            SHUFFLE | GRAPH => _ = grid.is_well_formed(task, &output),
            _ => assert_not_local(grid.job.tally_output(&key, task, &output, &grid.workspace)),
        }
    }
}

fn piece_of(grid: &TestJob, super_kmers: impl IntoIterator<Item = (SuperKmer, u64)>) -> Vec<Vec<u8>> {
    let (mut writer, mut piece) = (SuperKmerWriter::new(grid.job.geometry, 0, 0), vec![Vec::new()]);
    let mut super_kmers = Vec::from_iter(super_kmers);
    super_kmers.sort_by_key(|(super_kmer, _)| super_kmer.sort_key(grid.job.geometry));
    super_kmers
        .into_iter()
        .for_each(|(super_kmer, weight)| writer.push(super_kmer, weight, &mut piece).unwrap());
    writer.flush(&mut piece).unwrap();
    piece
}

proptest! {
    /// Otherwise a mapper could make an honest reducer's table look malformed, or its graph task fail.
    #[test]
    fn honest_tasks_make_well_formed_outputs_of_super_kmers_that_no_read_has(
        super_kmers in vec((0..3u32, 0..3u32, 0..3u32, any::<[bool; 2]>(), any::<u8>(), 1..4u64), 0..60),
    ) {
        let grid = TestJob::run(b"", Params::new(11, 3).unwrap(), [1, 1, 1]);
        let super_kmers: Vec<_> = super_kmers.into_iter().map(|(bucket, a, b, foreign, bases, weight)| {
            let (head, more) = (Kmer::new(a.min(b), u64::from(bases % 16), foreign), a.abs_diff(b));
            (SuperKmer { bucket: bucket * (BUCKETS / 3), head, more, tail: u64::from(bases / 16) % (1 << (2 * more)) }, weight)
        }).collect();
        let grid = grid.with_output(TaskId::new(COUNT, 0), piece_of(&grid, super_kmers)).finished();
        prop_assert_ne!(grid.verdict(TaskId::new(SHUFFLE, 0)), SealOutcome::Malformed);
        prop_assert_eq!(grid.verdict(TaskId::new(GRAPH, 0)), SealOutcome::Proven);
    }
}

#[test]
fn counts_that_overflow_are_rejected_in_any_order_and_any_room() {
    let grid = TestJob::run(b"", Params::default(), [3, 1, 1]);
    let super_kmer =
        |kmers: u32| SuperKmer { bucket: 5, head: Kmer::new(1, 0, [false; 2]), more: kmers - 1, tail: 0 };
    // The same super-k-mer twice, and two super-k-mers that share a k-mer.
    for other in [super_kmer(1), super_kmer(2)] {
        let weighted = [(super_kmer(1), 1 << 63), (other, 1 << 62), (super_kmer(1), 1 << 62)];
        let mut inputs = pieces(weighted.map(|entry| piece_of(&grid, [entry]).remove(0)).into());
        assert!(grid.attempt(TaskId::new(SHUFFLE, 0), &inputs[..2]).is_ok());
        for memory in [0, 0, 0, 1 << 20, 1 << 20, 1 << 20] {
            inputs.rotate_left(1);
            let outcome = grid.clone().with_memory(memory).attempt(TaskId::new(SHUFFLE, 0), &inputs);
            assert!(matches!(outcome, Err(Fault::Rejected(_))));
        }
    }
}

#[test]
fn a_flood_of_kmers_is_rejected_before_it_fills_the_disk() {
    let (grid, table) = (TestJob::run(b"", Params::default(), [1, 1, 1]), TaskId::new(SHUFFLE, 0));
    let mut random = Random(1);
    let mut flood = || {
        let head = Kmer::new(0, random.below(1 << 40), [true; 2]);
        SuperKmer { bucket: 5, head, more: 20, tail: random.below(1 << 40) }
    };
    let super_kmers: Vec<_> = (0..grid.job.kmers_max() / 10).map(|_| (flood(), 1)).collect();
    let inputs = pieces(piece_of(&grid, super_kmers));
    assert!(matches!(grid.attempt(table, &inputs), Err(Fault::Rejected(_))));

    // The same flood as a faultless table, made under a larger job's limit.
    let larger = TestJob::plan(&reads(Shape::Genome, 100_000), Params::default(), [1, 1, 1], 1000);
    assert_eq!(
        grid.with_output(table, larger.attempt(table, &inputs).unwrap()).verdict(table),
        SealOutcome::Malformed
    );
}

#[test]
fn a_mappers_frame_may_not_be_padded() {
    let geometry = Geometry::new(31);
    let read = |bytes: &[u8]| {
        super_kmers::read(&Piece::from_bytes(bytes.to_vec()), 0..BUCKETS, geometry, |_, _| Ok(()))
    };
    let piece = TestJob::run(&reads(Shape::Genome, 3000), Params::default(), [1, 1, 1]).outputs
        [&TaskId::new(COUNT, 0)][0]
        .clone();
    let mut frames = FrameReader::new(piece.reader(), 0..BUCKETS);
    let (bucket, mut writer) = (frames.advance().unwrap().unwrap(), FrameWriter::new(0));
    assert!(read(writer.frame(bucket, frames.payload())).is_ok());
    writer.restart(0);
    assert!(matches!(
        read(writer.frame(bucket, &[frames.payload(), &[0]].concat())),
        Err(Fault::Rejected(_))
    ));
}

/// A graph task does not count its k-mers again. Were its output left to its secret hash factors, a false table could
/// have an honest worker convicted.
#[test]
fn a_table_that_repeats_its_kmers_gives_the_same_shard_in_every_run() {
    let grid = TestJob::run(&reads(Shape::Genome, 600_000), Params::default(), [1, 1, 1]);
    let table = &grid.outputs[&TaskId::new(SHUFFLE, 0)][0];
    let mut frames = FrameReader::new(table.reader(), 0..BUCKETS);
    let (mut writer, mut repeated) = (FrameWriter::new(0), Vec::new());
    for times in [70_000].into_iter().chain([2; 500]) {
        let bucket = frames.advance().unwrap().unwrap();
        (0..times).for_each(|_| repeated.extend(writer.frame(bucket, frames.payload())));
    }
    let inputs = pieces(vec![[&repeated[..], &[0, 0]].concat()]);
    let run = || grid.attempt(TaskId::new(GRAPH, 0), &inputs).unwrap();
    assert!((0..4).all(|_| run() == run()));
}

/// A reducer that sorts in passes could not go back, and one that does not must give the same answer.
#[test]
fn a_frame_may_not_start_before_the_last_one_ends() {
    let grid = TestJob::run(b"", Params::default(), [1, 1, 1]);
    let super_kmer = |bucket| (crate::lab::forge::alone(bucket, Kmer::new(1, 0, [false; 2])), 1);
    let [first, next] =
        [vec![super_kmer(0), super_kmer(9)], vec![super_kmer(5)]].map(|it| piece_of(&grid, it).remove(0));
    let outcome = grid.attempt(TaskId::new(SHUFFLE, 0), &pieces(vec![[first, next].concat()]));
    assert!(matches!(outcome, Err(Fault::Rejected(_))));
}
