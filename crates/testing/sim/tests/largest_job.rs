//! The planner and the ledger agree on how large a k-mer job may be.

use assay_ledger::Resource;
use assay_tidewater::{
    Params,
    plan::{self, FleetSize, Overrides},
};

#[test]
fn the_plan_for_four_times_the_full_size_is_within_what_one_job_may_hold() {
    for (workers, lines_per_link) in [(25_000, 500), (25_000, 5000), (100_000, 100_000)] {
        let bases = plan::estimate_bases(80_000_000_000_000, b"@");
        let fleet = FleetSize { workers, cores: 4 * workers, lines_per_link, disk_bytes: None };
        let draft = plan::draft(Params::default(), bases, fleet, Overrides::default());
        let parts = vec![draft.part_bytes as u64; (bases as usize / 4).div_ceil(draft.part_bytes)];
        let pipeline = plan::finish(&draft.pipeline, Overrides::default(), &parts);
        pipeline.validate().unwrap();

        let pieces = u64::from(pipeline.stage(0).tasks) * u64::from(pipeline.stage(1).tasks);
        assert!(pipeline.task_count() < Resource::Tasks.bounds().job, "{} tasks", pipeline.task_count());
        assert!(pieces <= Resource::Pieces.bounds().job, "{pieces} pieces");
    }
}
