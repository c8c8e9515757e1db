//! What a task writes, and whether it rejects its input, must not depend on its cores. If it did, an honest worker would be
//! convicted.

use assay_program::FixedCores;

use super::{plans::limited_scratch, *};
use crate::{format::super_kmers::read_canonical, lab::first_reducers_pieces, plan::COUNT};

/// Idle cores, and the units after which each is due back.
const CORES: [(usize, u32); 4] = [(1, u32::MAX), (6, u32::MAX), (3, 1), (2, 3)];

impl TestJob {
    fn attempt_on(&self, cores: (usize, u32), task: TaskId, inputs: &[Piece]) -> Result<Vec<Vec<u8>>, Fault> {
        let mut output = FixedCores::new(self.job.pipeline.pieces(task), cores.0, cores.1);
        self.job.run(task, inputs, &mut output, &self.workspace).map(|()| output.pieces)
    }

    fn assert_same_on_any_cores(&self, task: TaskId, expected: &[Vec<u8>]) {
        for cores in CORES {
            let output = self.attempt_on(cores, task, &self.inputs(task)).unwrap();
            assert!(output == expected, "{cores:?} with {} bytes", self.workspace.memory_bytes);
        }
    }
}

#[test]
fn a_mappers_pieces_do_not_depend_on_its_cores() {
    // A piece spans many units, about one, or a small part of one.
    for (shape, k, reducers) in [(Shape::Natural, 31, 1000), (Shape::Hot, 21, 7), (Shape::Hot, 11, 255)] {
        let mut grid = TestJob::plan(
            &reads(shape, 1_500_000),
            Params::new(k, 2).unwrap(),
            [1, reducers, reducers],
            20_000,
        );
        let mapper = TaskId::new(COUNT, 0);
        let alone = grid.attempt(mapper, &grid.inputs(mapper)).unwrap();
        for (reducer, piece) in (0..).zip(pieces(alone.clone())) {
            read_canonical(&piece, grid.job.reducer_buckets(reducer), grid.job.geometry, |_, _| {}).unwrap();
        }
        // With room for everything, spilling, and scanning again.
        for (memory_bytes, disk_bytes) in [(1 << 30, 0), (0, u64::MAX), (4_000_000, 0)] {
            let disk_bytes = if k == 31 { disk_bytes } else { u64::MAX };
            grid.workspace =
                Workspace { memory_bytes, scratch: limited_scratch(grid.scratch.path(), disk_bytes) };
            grid.assert_same_on_any_cores(mapper, &alone);
        }
    }
}

/// One reducer of forty mappers, which has about eight passes.
fn large_reducer(shape: Shape) -> TestJob {
    let mut grid = TestJob::plan(&reads(shape, 8_000_000), Params::default(), [40, 1, 13], 20_000);
    for mapper in (0..40).map(|index| TaskId::new(COUNT, index)) {
        grid.outputs.insert(mapper, pieces(grid.attempt(mapper, &grid.inputs(mapper)).unwrap()));
    }
    let bytes: u64 = grid.outputs.values().map(|output| output[0].name().bytes).sum();
    assert!(bytes > 2 << 20, "{bytes} bytes are too few passes");
    grid
}

#[test]
fn a_table_does_not_depend_on_its_reducers_cores() {
    let reducer = TaskId::new(SHUFFLE, 0);
    for grid in [large_reducer(Shape::Natural), large_reducer(Shape::Hot).sealed_jointly()] {
        // With no memory there is one pass, so this also shows that the ends of passes leave no trace.
        let alone = grid.clone().with_memory(0).attempt(reducer, &grid.inputs(reducer)).unwrap();
        grid.assert_same_on_any_cores(reducer, &alone);
        grid.with_memory(8 << 20).assert_same_on_any_cores(reducer, &alone);
    }
}

#[test]
fn a_damaged_piece_has_the_same_outcome_on_any_cores() {
    let (grid, reducer) = (large_reducer(Shape::Natural), TaskId::new(SHUFFLE, 0));
    let mut rejections = 0;
    for (mapper, percent) in [(0, 1), (17, 40), (39, 70), (5, 99)] {
        let mut inputs = grid.inputs(reducer);
        let mut bytes = inputs[mapper].to_bytes().unwrap().to_vec();
        let at = bytes.len() * percent / 100;
        bytes[at] ^= 0x55;
        inputs[mapper] = Piece::from_bytes(bytes);
        let outcome = |cores| match grid.attempt_on(cores, reducer, &inputs) {
            Err(Fault::Local(error)) => panic!("{error}"),
            outcome => outcome.ok(),
        };
        let alone = outcome((0, 0));
        rejections += u32::from(alone.is_none());
        assert!(CORES.into_iter().all(|cores| outcome(cores) == alone));
    }
    assert!(rejections > 0);
}

/// The first of 32,768 reducers of a job whose buckets are large, and its input.
fn reducer_of_large_buckets() -> (TestJob, Vec<Piece>) {
    const JOB_BASES: u64 = 400_000_000_000;
    let mut grid = TestJob::plan(b">\nA\n", Params::default(), [1, 1, 1], 1000);
    let widths = Overrides { mappers: Some(40), reducers: Some(1 << 15), graph_tasks: Some(1 << 15) };
    let draft = plan::draft(Params::default(), JOB_BASES, FleetSize::default(), widths).pipeline;
    let pipeline = plan::finish(&draft, widths, &[JOB_BASES / 4 / 40; 40]);
    grid.job = KmerJob::new(&pipeline).unwrap().into();
    (grid, first_reducers_pieces(&pipeline, Shape::Genome, JOB_BASES, 2).unwrap())
}

#[test]
fn large_buckets_have_the_same_table_and_the_same_limit_on_kmers_on_any_cores() {
    let ((honest, inputs), reducer) = (reducer_of_large_buckets(), TaskId::new(SHUFFLE, 0));
    let alone = honest.clone().with_memory(0).attempt(reducer, &inputs).unwrap();
    assert!(CORES.into_iter().all(|cores| honest.attempt_on(cores, reducer, &inputs).unwrap() == alone));

    let is_rejected = |kmers_max: u64, cores| {
        let (mut grid, mut pipeline) = (honest.clone(), honest.job.pipeline.clone());
        pipeline.stages[usize::from(SHUFFLE)].output_bytes_max = 16 * kmers_max;
        grid.job = KmerJob::new(&pipeline).unwrap().into();
        matches!(grid.attempt_on(cores, reducer, &inputs), Err(Fault::Rejected(_)))
    };
    // The highest limit that is too low, to within a twentieth.
    let (mut low, mut high) = (1u64, 32_000_000);
    while high - low > high / 20 {
        let middle = low.midpoint(high);
        *if is_rejected(middle, (0, 0)) { &mut low } else { &mut high } = middle;
    }
    assert!(CORES.into_iter().all(|cores| is_rejected(low, cores) && !is_rejected(high, cores)));
}
