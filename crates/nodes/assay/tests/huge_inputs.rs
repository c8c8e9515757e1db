//! The planner and the rest of the grid agree on inputs of tens of terabytes, however those arrive.

use assay_api::notary::PART_BYTES_MAX;
use assay_program::CutOptions;
use assay_tidewater::{
    Params,
    plan::{self, FleetSize, Overrides},
};

const TERABYTE: u64 = 1_000_000_000_000;
/// A part ends with the chunk that takes it past its size, and no chunk is longer than this.
const CHUNK_BYTES_MAX: u64 = 2048;
/// An import is cut as files are, but each of its tasks ends in a short part.
const IMPORT_TASKS_MAX: usize = 32_768;

/// The sizes of the parts that so many bases are cut into.
fn parts(bases: u64, cutting: CutOptions) -> Vec<u64> {
    let mut parts = Vec::new();
    let mut total = 0;
    while total < bases / 4 {
        let grown = cutting.pipe_growth.map(|rule| rule.part_bytes(total));
        let part = grown.into_iter().fold(cutting.part_bytes as u64, u64::max);
        parts.push(part + CHUNK_BYTES_MAX);
        total += part;
    }
    parts
}

#[test]
fn up_to_thirty_terabytes_are_cut_into_parts_that_the_grid_takes() {
    let params = Params::default();
    let free = Overrides::default();
    let fleet = FleetSize { workers: 25_000, cores: 100_000, lines_per_link: 5000, disk_bytes: None };
    let for_pipes = plan::draft_for_pipes(params, fleet, free);
    for (terabytes, head) in (1..=30).flat_map(|size| [b"@", b">", b"\x1f"].map(|head| (size, head))) {
        let estimate = plan::estimate_bases(terabytes * TERABYTE, head);
        // Reads with binned qualities compress better than the estimate expects.
        let bases = estimate / 2 * 3;
        let draft = plan::draft(params, estimate, fleet, free).pipeline;
        let of_files = parts(bases, plan::cutting(&draft, estimate, 0, 1));
        let imported = [of_files.clone(), vec![CHUNK_BYTES_MAX; IMPORT_TASKS_MAX]].concat();
        let mut plans =
            Vec::from([of_files, imported].map(|sizes| (plan::finish(&draft, free, &sizes), sizes)));
        for (pipes, sources) in [(1, 1), (40, 1), (0, 4), (0, 1024), (1, 4), (1, 1024)] {
            let of_files = if pipes == 0 { estimate / sources as u64 } else { 0 };
            let streams = pipes.max(1) * sources;
            let sizes = parts(bases / streams as u64, plan::cutting(&for_pipes, of_files, pipes, sources))
                .repeat(streams);
            plans.push((plan::finish_for_pipes(&for_pipes, params, fleet, free, &sizes), sizes));
        }
        for (way, (pipeline, sizes)) in plans.into_iter().enumerate() {
            let case = format!("{terabytes} TB that begin with {head:?}, way {way}: {} parts", sizes.len());
            assert!(sizes.iter().all(|&size| size <= PART_BYTES_MAX), "{case}");
            assert_eq!(pipeline.validate(), Ok(()), "{case}");
        }
    }
}

#[test]
fn up_to_a_hundred_terabytes_of_fastq_make_tasks_that_fit_the_volunteers_disks() {
    let (params, free) = (Params::default(), Overrides::default());
    let fleets = [(0, 20), (500, 20), (2000, 20), (100_000, 20), (800, 12)];
    for ((workers, gigabytes), terabytes) in
        fleets.into_iter().flat_map(|it| [1, 20, 60, 100].map(|size| (it, size)))
    {
        let disk_bytes = gigabytes * 1_000_000_000;
        let offered = (workers > 0).then_some(disk_bytes);
        let fleet = FleetSize { workers, cores: 4 * workers, lines_per_link: 500, disk_bytes: offered };
        let bases = plan::estimate_bases(terabytes * TERABYTE, b"@");
        let draft = plan::draft(params, bases, fleet, free).pipeline;
        let sizes = parts(bases, plan::cutting(&draft, bases, 0, 1));
        let mut plans = vec![(plan::finish(&draft, free, &sizes), sizes)];
        let draft = plan::draft_for_declared(params, bases, fleet, free);
        for streams in [1, 1024] {
            let cutting = plan::cutting_for_declared(&draft, bases, streams);
            let sizes = parts(bases / streams as u64, cutting).repeat(streams);
            plans.push((plan::finish_for_pipes(&draft, params, fleet, free, &sizes), sizes));
        }
        let early = plan::early(
            &draft,
            params,
            fleet,
            free,
            plan::InputSize::Declared { bases, saved_bytes: bases / 4 },
        )
        .unwrap();
        let [ceiling, reducers] = [0, 1].map(|stage| u64::from(early.pipeline.stage(stage).tasks));
        let pieces_max = assay_ledger::Resource::Pieces.bounds().job;
        assert!(ceiling * reducers <= pieces_max && early.split_bytes * 7 < disk_bytes);
        for (way, (pipeline, sizes)) in plans.into_iter().enumerate() {
            let [mappers, reducers] = [0, 1].map(|stage| u64::from(pipeline.stage(stage).tasks));
            let case = format!("{terabytes} TB, {fleet:?}, way {way}: {mappers} by {reducers}");
            assert!(sizes.iter().all(|&size| size <= PART_BYTES_MAX), "{case}");
            assert_eq!(pipeline.validate(), Ok(()), "{case}");
            assert!(mappers * reducers <= pieces_max, "{case}");
            // A mapper takes 1.8 bytes for each base, and a reducer 0.9.
            assert!(
                bases / mappers * 18 / 10 < disk_bytes && bases / reducers * 9 / 10 < disk_bytes,
                "{case}"
            );
        }
    }
}
