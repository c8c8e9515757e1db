//! The result is the definition's, whatever the plan, the room or the processor.

use std::{
    io::ErrorKind,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use proptest::{collection::vec, prelude::*};

use super::{naive::*, *};
use crate::{
    cpu,
    format::{block::SLICE_KMERS, super_kmers},
    kmer::{BUCKETS, Geometry, dna},
    lab::reads::Random,
    plan::{COUNT, GRAPH},
    query, reference, root_of,
};

fn assert_matches_the_definition(grid: &TestJob, sequences: &[String]) {
    let Params { k, min_count, .. } = grid.job.params;
    let (naive, result) = (Naive::count(sequences, k, min_count), grid.fetch());
    assert_eq!(grid.spectrum(), naive.spectrum());
    assert_eq!(grid.summary(), naive.summary());
    assert!(exported(Export::Kmers, result.path()) == naive.kmers());
    assert!(exported(Export::Graph, result.path()) == naive.graph());
    let (kmers, counts) = naive.queries();
    assert!(query(result.path(), &kmers).unwrap() == counts);
    // Alone, a k-mer cannot be found in a bucket that was read for the sake of another.
    for (kmer, count) in kmers.iter().zip(counts).step_by(kmers.len() / 16 + 1) {
        assert_eq!(query(result.path(), &[kmer]).unwrap(), [count], "{kmer}");
    }
    let gfa = exported(Export::Gfa, result.path());
    let super_kmers =
        gfa.iter().filter(|line| line.starts_with('S')).map(|line| line.split('\t').nth(2).unwrap());
    assert!(as_unitigs(super_kmers, k) == naive.unitigs());
    assert_eq!(root_of(result.path()).unwrap(), grid.root());
    assert_eq!(grid.unproven(), []);
    super::joint::assert_is_the_same_with_joint_seals(grid);
}

/// Overlapping reads, with errors, of a genome that is full of tandem repeats and hairpins.
pub fn awkward_reads() -> impl Strategy<Value = Vec<String>> {
    let stretch = prop_oneof![
        "[ACGT]{1,60}",
        "[AT]{10,40}",
        ("[ACGT]{1,6}", 2..30usize).prop_map(|(unit, times)| unit.repeat(times)),
        "[ACGT]{5,25}".prop_map(|arm| format!("{arm}{}", mirror(&arm))),
    ];
    let read = (any::<usize>(), 0..300usize, any::<bool>(), 0..600usize, "[ACGTNa]");
    (vec(stretch, 1..10), vec(read, 0..30)).prop_map(|(stretches, reads)| {
        let genome = stretches.concat();
        let read = |(start, length, flipped, error_at, error): (usize, usize, bool, usize, String)| {
            let strand = if flipped { mirror(&genome) } else { genome.clone() };
            let mut read: String = strand.chars().skip(start % genome.len()).take(length).collect();
            if error_at < read.len() {
                read.replace_range(error_at..=error_at, &error);
            }
            read
        };
        reads.into_iter().map(read).collect()
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn any_plan_gives_the_result_of_a_naive_counter(
        sequences in awkward_reads(),
        k in prop_oneof![Just(31), (5..16u32).prop_map(|half| 2 * half + 1)],
        min_count in 1..5u64,
        widths in [1..6u32, 1..6u32, 1..12u32],
        part_bytes in 1..400usize,
    ) {
        let (text, params) = (fasta(&sequences), Params::new(k, min_count).unwrap());
        let grid = TestJob::plan(&text, params, widths, part_bytes).finished();
        assert_matches_the_definition(&grid, &sequences);
        prop_assert_eq!(grid.root(), TestJob::run(&text, params, [1, 1, 1]).root());
    }
}

#[test]
fn wide_plans_and_a_summary_of_two_levels_give_the_references_root() {
    let (text, out) = (reads(Shape::Metagenome, 300_000), tempfile::tempdir().unwrap());
    let root =
        reference(&[file(&text)], Params::default(), out.path(), crate::Resources::with_threads(3)).unwrap();
    for widths in [[200, 3, 3000], [2, 1500, 7]] {
        let grid = TestJob::run(&text, Params::default(), widths);
        assert_eq!(grid.job.pipeline.stages[..3].iter().map(|stage| stage.tasks).collect::<Vec<_>>(), widths);
        assert_eq!(grid.root(), root);
    }
}

#[test]
fn the_reference_gives_one_root_in_any_memory_and_on_any_threads() {
    // Several parts, from several files.
    let files =
        vec![reads(Shape::Metagenome, 3_000_000); 7].iter().map(|text| file(text)).collect::<Vec<_>>();
    let roots = [(1, u64::MAX), (5, 0), (5, 1 << 30)].map(|(threads, memory_bytes)| {
        let out = tempfile::tempdir().unwrap();
        let root =
            reference(&files, Params::default(), out.path(), crate::Resources { threads, memory_bytes })
                .unwrap();
        assert!(fs::read_to_string(out.path().join("summary.json")).unwrap().contains("total\":16800000,"));
        root
    });
    assert_eq!(roots, [roots[0]; 3]);
}

#[test]
fn no_byte_depends_on_the_room_or_the_processor() {
    let plan = TestJob::plan(&reads(Shape::Hot, 400_000), Params::default(), [2, 2, 3], 30_000);
    let names = |grid: TestJob| {
        assert_eq!(grid.unproven(), []);
        assert_eq!(fs::read_dir(grid.scratch.path()).unwrap().count(), 0);
        grid.outputs.values().flatten().map(Piece::name).collect::<Vec<_>>()
    };
    let cramped = names(plan.clone().with_memory(0).finished());
    assert!(cpu::at_every_level(|| names(plan.clone().finished())).iter().all(|roomy| *roomy == cramped));
}

#[test]
fn a_task_that_cannot_spill_fails_without_rejecting_its_input() {
    let mut grid =
        TestJob::plan(&reads(Shape::Genome, 100_000), Params::default(), [1, 1, 1], 1000).with_memory(0);
    grid.workspace.scratch = Scratch::unlimited(grid.scratch.path().join("missing"));
    let mapper = TaskId::new(COUNT, 0);
    assert!(matches!(grid.attempt(mapper, &grid.inputs(mapper)), Err(Fault::Local(_))));
}

/// Sequences around an 11-mer that is the minimizer of all their junctions.
pub fn reads_of_one_bucket(sequences: usize) -> Vec<String> {
    let (geometry, mut random) = (Geometry::new(31), Random(1));
    let mut bases = |bases| (0..bases).map(|_| char::from(dna::letter(random.below(4)))).collect::<String>();
    let busiest = geometry.minimizer_bases(crate::lab::loci::busiest_bucket(geometry));
    let mut minimizer = Vec::new();
    dna::write(busiest, 11, &mut minimizer).unwrap();
    // Few choices near the minimizer, so that paths branch and neighbourhoods straddle blocks.
    let near = ["ACCGTTGACTGAAT", "ACCGTTGACTGAAC", "TTGACAGGCATCGA"];
    let minimizer = String::from_utf8(minimizer).unwrap();
    let sequence = |at: usize| match at % 4 {
        0 => format!("{}{}{minimizer}{}{}", bases(6), near[at % 3], near[at / 3 % 3], bases(6)),
        1 => format!("{}{minimizer}{}", bases(20), bases(20)),
        _ => format!("{}{minimizer}{}{}", bases(20), &near[0][..12], bases(8)),
    };
    (0..sequences).map(sequence).collect()
}

#[test]
fn a_bucket_of_many_blocks_is_still_right() {
    let mut sequences = reads_of_one_bucket(10_000);
    sequences.extend_from_within(..5_000);
    let plan = TestJob::plan(&fasta(&sequences), Params::default(), [2, 1, 2], 50_000);
    let grid = plan.clone().with_memory(1 << 20).finished();

    let table = TaskId::new(SHUFFLE, 0);
    let mut sizes = BTreeMap::<_, usize>::new();
    for (bucket, _, count) in DecodedOutput::of(&grid.job, table, &grid.outputs[&table]).unwrap().kmers {
        *sizes.entry((bucket, count >= 2)).or_default() += 1;
    }
    assert_eq!(sizes.values().filter(|&&kmers| kmers > SLICE_KMERS).count(), 2, "both classes overflow");
    assert_matches_the_definition(&grid, &sequences);
    assert_eq!(plan.finished().output(table), grid.output(table));
}

#[test]
fn a_neighbourhood_of_more_than_a_slice_is_still_right() {
    let mut sequences = reads_of_one_bucket(1);
    let (random, shared) = (&mut Random(2), sequences[0][10..31].to_string());
    let mut bases = |bases| (0..bases).map(|_| char::from(dna::letter(random.below(4)))).collect::<String>();
    sequences.extend((0..14_000).map(|_| format!("{}{shared}{}", bases(10), bases(10))));
    sequences.extend_from_within(..3_000);
    let grid = TestJob::plan(&fasta(&sequences), Params::default(), [2, 1, 1], 50_000)
        .with_memory(1 << 20)
        .finished();

    let (table, mut sizes) = (TaskId::new(SHUFFLE, 0), BTreeMap::<_, usize>::new());
    for (bucket, kmer, _) in DecodedOutput::of(&grid.job, table, &grid.outputs[&table]).unwrap().kmers {
        *sizes.entry((bucket, crate::stage::slicer::neighbourhood(kmer, grid.job.geometry))).or_default() +=
            1;
    }
    assert!(sizes.values().any(|&kmers| kmers > SLICE_KMERS));
    assert_matches_the_definition(&grid, &sequences);
}

/// A quota like a worker's: it refuses a write that would take the live scratch files past `bytes_max`.
pub(super) fn limited_scratch(dir: &Path, bytes_max: u64) -> Scratch {
    struct Lease(Arc<AtomicU64>, u64);
    impl Drop for Lease {
        fn drop(&mut self) {
            self.0.fetch_sub(self.1, Relaxed);
        }
    }
    let used = Arc::new(AtomicU64::new(0));
    Scratch::limited(dir, move |bytes| {
        let (before, lease) = (used.fetch_add(bytes, Relaxed), Lease(used.clone(), bytes));
        if before + bytes <= bytes_max { Ok(lease) } else { Err(ErrorKind::StorageFull.into()) }
    })
}

#[test]
fn a_mapper_that_scans_again_writes_the_same_pieces_with_no_more_scratch_space_than_its_input() {
    let mut grid = TestJob::plan(&reads(Shape::Genome, 6_000_000), Params::default(), [1, 7, 7], 100_000);
    let mapper = TaskId::new(COUNT, 0);
    let parts = grid.inputs(mapper);
    let (roomy, input_bytes): (_, u64) =
        (grid.attempt(mapper, &parts).unwrap(), parts.iter().map(|part| part.name().bytes).sum());
    let scratch = limited_scratch(grid.scratch.path(), input_bytes);
    grid.workspace = Workspace { memory_bytes: input_bytes as usize / 5, scratch };
    assert!(grid.attempt(mapper, &parts).unwrap() == roomy);
}

#[test]
fn a_mappers_pieces_depend_neither_on_its_memory_nor_on_its_disk_for_any_k() {
    for (shape, k) in [(Shape::Natural, 31), (Shape::Hot, 21), (Shape::Natural, 15), (Shape::Hot, 11)] {
        let params = Params::new(k, 2).unwrap();
        let mut grid = TestJob::plan(&reads(shape, 1_500_000), params, [1, 7, 7], 100_000);
        let mapper = TaskId::new(COUNT, 0);
        let parts = grid.inputs(mapper);
        let roomy = grid.attempt(mapper, &parts).unwrap();
        for (memory_bytes, disk_bytes) in [(0, u64::MAX), (400_000, 700_000), (1_000_000, u64::MAX)] {
            let scratch = limited_scratch(grid.scratch.path(), disk_bytes);
            grid.workspace = Workspace { memory_bytes, scratch };
            assert!(grid.attempt(mapper, &parts).unwrap() == roomy, "k = {k} in {memory_bytes} bytes");
        }
    }
}

#[test]
fn a_reducer_that_sorts_in_passes_writes_the_same_table_with_no_scratch_space() {
    let (mut grid, table) = (
        TestJob::run(&reads(Shape::Genome, 6_000_000), Params::default(), [5, 1, 1]),
        TaskId::new(SHUFFLE, 0),
    );
    assert!(grid.clone().with_memory(0).attempt(table, &grid.inputs(table)).unwrap() == grid.output(table));
    grid.workspace =
        Workspace { memory_bytes: 8 << 20, scratch: Scratch::unlimited(grid.scratch.path().join("missing")) };
    assert!(grid.attempt(table, &grid.inputs(table)).unwrap() == grid.output(table));
}

#[test]
fn counts_pass_32_bits() {
    // A mapper's output for five billion copies of a read is its output for one, weighted.
    const COPIES: u64 = 5_000_000_000;
    let read = ["GATTACAGGCCATGACGTTCATTGACCGTAAGCTT".to_string()];
    let (once, mapper) = (TestJob::run(&fasta(&read), Params::default(), [1, 1, 1]), TaskId::new(COUNT, 0));
    let (mut writer, mut piece) =
        (super_kmers::SuperKmerWriter::new(once.job.geometry, 0, 0), vec![Vec::new()]);
    super_kmers::read(&once.outputs[&mapper][0], 0..BUCKETS, once.job.geometry, |super_kmer, _| {
        writer.push(super_kmer, COPIES, &mut piece)
    })
    .unwrap();
    writer.flush(&mut piece).unwrap();

    let grid = once.with_output(mapper, piece).finished();

    assert_eq!(grid.spectrum(), format!("{COPIES} 5\n"));
    assert!(grid.summary().contains(&format!("\"kmers_total\":{},", 5 * COPIES)));
    assert!(
        exported(Export::Kmers, grid.fetch().path())
            .iter()
            .all(|line| line.ends_with(&format!("\t{COPIES}")))
    );
    assert_eq!(grid.verdict(TaskId::new(GRAPH, 0)), SealOutcome::Proven);
}

#[test]
fn a_hot_kmer_makes_no_hot_piece() {
    let grid = TestJob::run(&reads(Shape::Hot, 900_000), Params::default(), [1, 8, 8]);
    let sizes: Vec<_> = grid.output(TaskId::new(COUNT, 0)).iter().map(Vec::len).collect();
    assert!(grid.summary().contains("\"max_count\":240000,"));
    assert!(sizes.iter().max().unwrap() * 2 < sizes.iter().min().unwrap() * 3, "{sizes:?}");
}

#[test]
fn the_planner_fits_the_input_and_the_fleet() {
    let widths = |bases: u64, workers| {
        let draft = plan::draft(
            Params::default(),
            bases,
            FleetSize { workers, cores: workers, lines_per_link: 500, disk_bytes: None },
            Overrides::default(),
        );
        let parts = vec![draft.part_bytes as u64; (bases as usize / 4).div_ceil(draft.part_bytes)];
        let pipeline = plan::finish(&draft.pipeline, Overrides::default(), &parts);
        assert!(KmerJob::new(&draft.pipeline).is_ok() && KmerJob::new(&pipeline).is_ok());
        pipeline.stages.iter().map(|stage| stage.tasks).collect::<Vec<_>>()
    };
    assert_eq!(widths(0, 0), [1, 1, 1, 1]);
    assert_eq!(widths(10_000, 25_000), [1, 1, 1, 1]);
    assert_eq!(widths(5_000_000_000, 150)[..2], [582, 600], "four reducers for each worker");
    assert_eq!(widths(10_000_000_000, 400)[1], 1240, "but no more than are worth a request");
    assert_eq!(widths(5_000_000_000, 25)[..2], [146, 150], "never a part more than was planned for");
    let full_size = widths(plan::estimate_bases(20_000_000_000_000, b"@"), 25_000);
    assert_eq!(full_size[..2], [4000, 4000]);
    assert!((390_000..=410_000).contains(&full_size.iter().sum::<u32>()));
}

#[test]
fn the_most_shards_that_the_planner_gives_a_table_still_share_one_seal() {
    let fleet = FleetSize { workers: 100, cores: 100, lines_per_link: 10, disk_bytes: Some(1 << 40) };
    let pipeline = plan::draft(Params::default(), 47_000_000_000_000, fleet, Overrides::default()).pipeline;
    assert_eq!(pipeline.stage(GRAPH).tasks / pipeline.stage(plan::SHUFFLE).tasks, 800);
    assert!(pipeline.has_joint_seals(plan::SHUFFLE));
    // A pipe's reducers are fixed long before its size is known.
    let fixed = Overrides { reducers: Some(240), ..Overrides::default() };
    let pipeline = plan::draft(Params::default(), 47_000_000_000_000, fleet, fixed).pipeline;
    assert!(pipeline.has_joint_seals(plan::SHUFFLE));
}

#[test]
fn there_are_more_than_four_thousand_mappers_only_if_the_shuffle_needs_their_lines() {
    let mappers = [(25_000, 500), (25_000, 5000), (800, 2000)].map(|(workers, lines_per_link)| {
        let fleet = FleetSize { workers, cores: workers, lines_per_link, disk_bytes: None };
        plan::draft(Params::default(), 9_500_000_000_000, fleet, Overrides::default())
            .pipeline
            .stage(COUNT)
            .tasks
    });
    assert_eq!(mappers, [4000, 8000, 4800]);
}

#[test]
fn behind_a_scarce_link_the_widths_follow_the_job_and_pieces_stay_large() {
    let widths = [1.0, 2.0, 8.0, 20.0, 40.0, 100.0].map(|terabytes| {
        let fleet = FleetSize { workers: 25_000, cores: 100_000, lines_per_link: 50, disk_bytes: None };
        let bases = plan::estimate_bases((terabytes * 1e12) as u64, b"@");
        let pipeline = plan::draft(Params::default(), bases, fleet, Overrides::default()).pipeline;
        [COUNT, plan::SHUFFLE].map(|stage| pipeline.stage(stage).tasks)
    });
    assert_eq!(widths, [[1200; 2], [1265; 2], [2530; 2], [4000; 2], [5657; 2], [8000, 4762]]);
}

#[test]
fn a_pipeline_of_another_shape_or_version_does_not_load() {
    let ours = plan::draft(Params::default(), 0, FleetSize::default(), Overrides::default()).pipeline;
    let (mut newer, mut no_witness, mut even_k) = (ours.clone(), ours.clone(), ours);
    newer.program.version += 1;
    no_witness.stages[usize::from(plan::GRAPH)].extras.pop();
    assert!(crate::validate(&no_witness).is_err());
    plan::set_witnesses(&mut no_witness, Witnesses::None);
    assert!(crate::validate(&no_witness).is_err());
    even_k.program.params = r#"{"k":30,"min_count":2}"#.into();
    assert!(matches!(KmerJob::new(&newer), Err(Fault::Local(_))));
    assert!(matches!(KmerJob::new(&even_k), Err(Fault::Rejected(_))));
}

/// A submitter can send any pipeline by HTTP, and one lie can have a notary run all the members of a seal.
#[test]
fn a_joint_seal_of_more_members_than_we_would_plan_is_refused() {
    let with = |graph_tasks| {
        let widths = Overrides { reducers: Some(1), graph_tasks: Some(graph_tasks), ..Overrides::default() };
        let mut pipeline = plan::draft(Params::default(), 0, FleetSize::default(), widths).pipeline;
        plan::set_witnesses(&mut pipeline, Witnesses::OfGraphTasks);
        crate::validate(&pipeline)
    };
    with(1024).unwrap();
    assert!(with(1025).is_err());
}

/// A runner sets aside what a stage declares, and lets its kernel take up to all of its memory. Only the sandbox holds a
/// kernel to what was declared.
#[test]
fn a_kmer_stage_cannot_declare_a_budget() {
    let mut ours = plan::draft(Params::default(), 0, FleetSize::default(), Overrides::default()).pipeline;
    let budget = assay_dataflow::Budget { kernel_seconds: 600, seal_seconds: 0, memory_bytes: 0 };
    ours.stages[usize::from(SHUFFLE)].budget = Some(budget);
    assert!(matches!(KmerJob::new(&ours), Err(Fault::Rejected(_))));
}

/// The sizes of the parts that a pipe of this many packed bytes is cut into.
fn pipe_parts(bytes: u64, cutting: CutOptions) -> Vec<u64> {
    let (mut parts, mut total) = (Vec::new(), 0);
    while total < bytes {
        let sizes = cutting.pipe_growth.map(|rule| rule.part_bytes(total));
        parts.push(sizes.into_iter().fold(cutting.part_bytes as u64, u64::max));
        total += parts[parts.len() - 1];
    }
    plan::interleave(parts, |&size| size)
}

#[test]
fn the_tallies_of_a_small_source_add_little_to_its_parts() {
    for workers in [0, 32, 1_000] {
        let fleet = plan::FleetSize { workers, cores: workers, lines_per_link: 500, disk_bytes: None };
        let draft = plan::draft_for_pipes(Params::default(), fleet, plan::Overrides::default());
        let tally_bytes = draft.stage(plan::SHUFFLE).tasks as usize * 40;
        let part_bytes = plan::cutting_for_source(&draft, 70_000_000, 0, 2).part_bytes;
        assert!(part_bytes >= 8 * tally_bytes, "{workers} workers: {part_bytes} bytes");
    }
}

#[test]
fn a_pipe_of_any_size_is_planned_about_as_a_file_of_that_size_would_be() {
    let (params, free) = (Params::default(), plan::Overrides::default());
    for (workers, bases) in [(0, 1e4), (8, 4.5e8), (60, 6e9), (160, 4.8e11), (25_000, 9.5e12), (25_000, 5e13)]
    {
        let (fleet, bases) = (
            plan::FleetSize { workers, cores: workers, lines_per_link: 500, disk_bytes: None },
            bases as u64,
        );
        let draft = plan::draft_for_pipes(params, fleet, free);
        let parts = pipe_parts(bases / 4, plan::cutting(&draft, 0, 1, 1));
        let pipeline = plan::finish_for_pipes(&draft, params, fleet, free, &parts);
        pipeline.validate().unwrap();
        let of_file = plan::draft(params, bases, fleet, free).pipeline;
        for stage in [COUNT, plan::SHUFFLE] {
            // Only a declared pipe gets more reducers than it is tallied for.
            let most = if stage == COUNT { u32::MAX } else { draft.stage(stage).tasks };
            let ratio =
                f64::from(pipeline.stage(stage).tasks) / f64::from(of_file.stage(stage).tasks.min(most));
            assert!((0.9..1.35).contains(&ratio), "{bases} bases, stage {stage}: {ratio}");
        }
        let mappers = pipeline.stage(COUNT).tasks;
        let load =
            |mapper| pipeline.reads(TaskId::new(COUNT, mapper)).producers.map(|at| parts[at as usize]).sum();
        let heaviest: u64 = (0..mappers).map(load).max().unwrap();
        let over_mean = (heaviest * u64::from(mappers)) as f64 / parts.iter().sum::<u64>() as f64;
        assert!(over_mean < 1.4, "{bases} bases: {over_mean}");
    }
}

/// The first fleet is that of `journal/runs/first-users-terms.md`, before its lines were timed.
#[test]
fn a_declared_input_gets_no_more_than_half_as_many_reducers_again_as_files() {
    let (params, free) = (Params::default(), plan::Overrides::default());
    for (workers, lines_per_link) in
        [(1_000, 100), (1_000, 50), (25_000, 50), (25_000, 500), (100, 50), (8, 300)]
    {
        let fleet = plan::FleetSize { workers, cores: workers, lines_per_link, disk_bytes: None };
        for bases in (0..60).map(|step| (1e10 * 1.15f64.powi(step)) as u64) {
            let tallied = plan::draft_for_declared(params, bases, fleet, free);
            let size = plan::InputSize::Declared { bases, saved_bytes: 1 << 20 };
            let early = plan::early(&tallied, params, fleet, free, size).unwrap().pipeline;
            let of_files = plan::draft(params, bases, fleet, free).pipeline;
            let [got, wanted] = [early, of_files].map(|it| f64::from(it.stage(plan::SHUFFLE).tasks));
            assert!((0.95..=1.5).contains(&(got / wanted)), "{fleet:?}, {bases} bases: {got} for {wanted}");
        }
    }
}

/// A known bug: see `journal/bugs/small-source-fixes-reducers.md`.
#[test]
#[should_panic(expected = "too few reducers")]
fn a_small_source_that_ends_first_leaves_a_large_job_enough_reducers() {
    use crate::plan::{self, FleetSize, InputSize, Overrides, SHUFFLE};

    let (params, widths) = (Params::default(), Overrides::default());
    let fleet = FleetSize { workers: 10, cores: 20, lines_per_link: 50, disk_bytes: None };
    let tallied = plan::draft_for_pipes(params, fleet, widths);
    let early = plan::early(&tallied, params, fleet, widths, InputSize::of_saved(5_000_000));
    let wanted = plan::draft(params, 50_000_000_000, fleet, widths).pipeline.stage(SHUFFLE).tasks;
    let reducers = early.map_or(wanted, |plan| plan.pipeline.stage(SHUFFLE).tasks);
    assert!(4 * reducers >= wanted, "too few reducers: {reducers} for {wanted}");
}

#[test]
fn work_begins_with_an_upload_that_crosses_the_notaries_link_and_late_in_a_far_slower_one() {
    let (input_bytes, gigabit, uplinks) = (2_500_000_000_000, 125e6, 25_000.0 * 2.5e6);
    let head_start_s = crate::plan::head_start_s(input_bytes, gigabit, uplinks);
    assert!(head_start_s > input_bytes as f64 / (0.8 * gigabit));
    assert!(head_start_s < input_bytes as f64 / (0.1 * gigabit) / 4.0);
}
