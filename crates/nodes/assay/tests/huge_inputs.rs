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
