//! Jobs within their claims whose files fit too few disks.

use assay_ledger::{DiskFacts, RoomWait, StoreMeasure};
use assay_protocol::{Ask, Copies};

use super::{
    room::{MB, begin_backup},
    *,
};

impl Grid {
    fn with_five_disks(format: u32) -> Self {
        let mut grid = Self::in_format(format);
        (0..5).for_each(|at| grid.measure_disk(at, 1000));
        grid
    }

    fn measure_disk(&mut self, at: u8, mb: u64) {
        let (notary, copies) = (NodeId::from_bytes([at; 32]), Copies { quorum: 3, input: 3, other: 3 });
        let measure = StoreMeasure { notary, disk_bytes: Some(mb * MB), copies, gone: Vec::new() };
        self.apply(Command::MeasuredAt(measure.into(), DiskFacts { site: notary, empty_bytes: 1000 * MB }));
    }

    fn grants(&self) -> Hash {
        Ask::digest_of_grants(&self.ledger.grants())
    }

    /// So many disks have 10 MB left.
    fn fill(&mut self, disks: u8, grants: Hash) {
        for notary in (0..disks).map(|at| NodeId::from_bytes([at; 32])) {
            self.apply(Command::Filled { notary, left_bytes: 10 * MB, grants });
        }
    }

    fn is_crowded_out(&mut self, job: u64, mb: u64) -> bool {
        self.apply(Command::Unsaved { job: JobId(job), bytes: mb * MB, at: 0 }) == Outcome::Done
    }

    fn has_failed(&self, job: u64) -> bool {
        self.ledger.job(JobId(job)).unwrap().phase == Phase::Failed
    }
}

#[test]
fn a_job_fails_and_keeps_its_input_once_no_quorum_of_disks_can_take_its_file() {
    let mut grid = Grid::with_five_disks(7);
    grid.acknowledge(1, 1, 900);
    grid.fill(2, grid.grants());
    assert!(!grid.is_crowded_out(1, 20), "three may have room");
    grid.fill(3, grid.grants());
    grid.reload();
    assert!(!grid.is_crowded_out(1, 10), "it fits once the scratch has given way");
    assert!(grid.is_crowded_out(1, 20) && grid.has_failed(1));
    assert_eq!(grid.ledger.kept_inputs().count(), 1);
    grid.reload();
}

#[test]
fn a_job_that_is_crowded_out_waits_for_one_that_can_end_and_then_tries_again() {
    let mut grid = Grid::with_five_disks(7);
    (1..=2).for_each(|job| grid.acknowledge(job, 1, 400));
    let earlier_grants = grid.grants();
    grid.fill(3, earlier_grants);
    assert!(grid.is_crowded_out(1, 20));
    grid.reload();
    assert_eq!(grid.wait_of(1), Some(RoomWait::OtherJobs));
    grid.stop(2);
    assert_eq!(grid.wait_of(1), None);
    grid.fill(3, earlier_grants);
    assert!(!grid.is_crowded_out(1, 20), "the other job's files are about to go");
}

#[test]
fn if_all_are_crowded_out_the_one_with_the_largest_files_fails() {
    let mut grid = Grid::with_five_disks(7);
    grid.acknowledge(1, 1, 600);
    grid.acknowledge(2, 1, 100);
    assert!(grid.grow(1, 300));
    grid.fill(3, grid.grants());
    assert!(grid.is_crowded_out(1, 20) && grid.is_crowded_out(2, 20));
    assert_eq!((grid.has_failed(1), grid.wait_of(2)), (true, None));
}

#[test]
fn neither_an_outage_nor_a_backup_nor_an_earlier_format_crowds_a_job_out() {
    let events: [fn(&mut Grid); 3] = [|grid| grid.measure_disk(0, 100), |grid| begin_backup(grid, 1), |_| ()];
    for (format, happen) in [7, 7, 6].into_iter().zip(events) {
        let mut grid = Grid::with_five_disks(format);
        grid.acknowledge(1, 1, 900);
        happen(&mut grid);
        grid.fill(5, grid.grants());
        assert!(!grid.is_crowded_out(1, 20));
    }
}
