//! Grants: the door, claims that are outgrown, and stores that shrink.

use assay_dataflow::ResultSize;
use assay_ledger::{Ending, RoomWait, StoreMeasure, Terms};
use assay_protocol::Copies;

use super::*;

const MB: u64 = 1_000_000;
const DISK_BYTES: u64 = 700 * MB / 15 * 16;

impl Grid {
    /// One notary, whose store holds 700 MB.
    pub fn with_store() -> Self {
        let mut grid = Self::new();
        grid.measure(DISK_BYTES);
        grid
    }

    fn measure(&mut self, bytes: u64) {
        let copies = Copies { quorum: 1, input: 2, other: 3 };
        let notary = assay_commitment::SecretKey::from_bytes([9; 32]).id();
        let measure = StoreMeasure { notary, disk_bytes: Some(bytes), copies, gone: Vec::new() };
        if self.ledger.is_news(&measure) {
            self.apply(Command::Measured(measure));
        }
    }

    pub fn begin(&mut self, job: u64, terms: Terms) -> Outcome {
        self.apply(Command::Begin(self.upload(job, &job.to_string(), 0).into(), terms))
    }

    fn acknowledge(&mut self, job: u64, input_mb: u64, claim_mb: u64) {
        assert_eq!(self.begin(job, given(input_mb, claim_mb)), Outcome::Opened(JobId(job)));
        let part = piece(job as u8, input_mb * MB);
        assert!(self.charge(job, part));
        assert_eq!(self.submit(job, &[part]), Outcome::Done);
    }

    fn grow(&mut self, job: u64, mb: u64) -> bool {
        self.apply(Command::Grow { job: JobId(job), task: TASK, bytes: mb * MB, at: 0 }) == Outcome::Done
    }

    pub fn stop(&mut self, job: u64) {
        assert_eq!(
            self.apply(Command::Fail { job: JobId(job), reason: "stopped".into(), at: 0 }),
            Outcome::Done
        );
    }

    fn wait_of(&self, job: u64) -> Option<RoomWait> {
        self.ledger.room_wait(self.ledger.running_job(JobId(job)).expect("it runs"))
    }

    fn free_mb(&self) -> i64 {
        (self.ledger.room().free_bytes.unwrap() as f64 / MB as f64).round() as i64
    }
}

fn given(input_mb: u64, claim_mb: u64) -> Terms {
    Terms { input_bytes: input_mb * MB, result: ResultSize::Given(claim_mb * MB), ..Terms::default() }
}

fn must_wait(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Refused(Refusal::RoomTaken { .. }))
}

#[test]
fn an_upload_waits_for_room_that_running_jobs_will_free_and_is_refused_for_room_that_they_will_not() {
    let mut grid = Grid::with_store();
    grid.acknowledge(1, 400, 70);
    assert!(must_wait(grid.begin(2, given(400, 70))));
    let Outcome::Refused(Refusal::NoRoom { lacking, .. }) = grid.begin(3, given(650, 70)) else { panic!() };
    assert_eq!((lacking / MB, grid.ledger.uploads().count()), (30, 0));
    grid.stop(1);
    assert_eq!(grid.free_mb(), 700);
    grid.acknowledge(2, 400, 70);
}

#[test]
fn a_job_within_its_claim_never_waits_however_full_the_store_is() {
    let mut grid = Grid::with_store();
    grid.acknowledge(1, 100, 42);
    grid.acknowledge(2, 503, 42);
    assert_eq!(grid.free_mb(), 1);
    assert!(grid.grow(1, 42) && grid.grow(2, 42));
}

#[test]
fn an_output_that_is_larger_than_the_scratch_needs_the_difference_while_it_is_saved() {
    let mut grid = Grid::with_store();
    grid.acknowledge(1, 100, 70);
    grid.acknowledge(2, 439, 70);
    assert!(!grid.grow(1, 70));
    grid.stop(2);
    assert_eq!(grid.wait_of(1), None);
}

#[test]
fn an_estimate_refuses_nothing_and_leaves_room_for_smaller_jobs() {
    let mut grid = Grid::with_store();
    let wild =
        Terms { result: ResultSize::Estimated { bytes: u64::MAX, percent_of_input: 0 }, ..Terms::default() };
    assert_eq!(grid.begin(1, wild.clone()), Outcome::Opened(JobId(1)));
    assert_eq!(grid.free_mb(), 175);
    assert!(must_wait(grid.begin(2, wild)));
    grid.acknowledge(3, 50, 70);
}

#[test]
fn a_pipe_is_granted_part_by_part_and_cannot_take_the_room_for_its_own_result() {
    let mut grid = Grid::with_store();
    grid.open(1);
    let parts: Vec<_> =
        (0..70).map(|at| piece(at, 10 * MB)).take_while(|&part| grid.charge(1, part)).collect();
    assert_eq!(parts.len(), 55);
    assert_eq!(grid.submit(1, &parts), Outcome::Done);
    assert!(grid.grow(1, 90));
}

#[test]
fn an_upload_of_unknown_size_takes_no_room_for_the_tables_of_its_wide_draft() {
    let mut grid = Grid::with_store();
    grid.plan(&[2000, 1920]);
    let upload = Upload { sources: vec![None; 2], ..grid.upload(1, "sources", 0) };
    assert_eq!(grid.apply(Command::Begin(upload.into(), given(0, 70))), Outcome::Opened(JobId(1)));
    assert_eq!(grid.free_mb(), 620);
    assert!(grid.charge(1, piece(1, 600 * MB)));
}

#[test]
fn a_job_that_outgrows_its_claim_waits_only_while_another_can_end_and_the_door_is_shut_meanwhile() {
    let mut grid = Grid::with_store();
    grid.acknowledge(1, 300, 7);
    grid.acknowledge(2, 350, 7);
    assert!(grid.grow(1, 30), "there is more");
    assert!(!grid.grow(1, 90));
    assert_eq!(grid.wait_of(1), Some(RoomWait::OtherJobs));
    assert!(must_wait(grid.begin(3, given(1, 1))));
    grid.stop(2);
    assert_eq!(grid.wait_of(1), None);
    assert_eq!(grid.ledger.job(JobId(1)).unwrap().granted_bytes(TASK), 90 * MB);
}

#[test]
fn if_all_wait_the_latest_fails_and_can_be_run_again_from_its_input() {
    let mut grid = Grid::with_store();
    grid.acknowledge(1, 300, 7);
    grid.acknowledge(2, 300, 70);
    assert!(!grid.grow(1, 60) && !grid.grow(2, 99));
    let failed = grid.ledger.job(JobId(2)).unwrap();
    assert!(
        matches!(&failed.ending, Some(Ending::Failed { reason, .. }) if reason.contains("needs about 10"))
    );
    let dataset = failed.dataset.unwrap();
    let parts = vec![piece(2, 300 * MB)];
    assert_eq!(
        grid.ledger.storage_state(JobId(2)),
        StorageState::Kept { parts: parts.clone().into(), listing: None }
    );
    assert_eq!(grid.wait_of(1), None);

    grid.stop(1);
    assert_eq!(grid.begin(3, Terms { datasets: vec![dataset], ..given(0, 99) }), Outcome::Opened(JobId(3)));
    assert_eq!(grid.submit(3, &parts), Outcome::Done);
    assert!(grid.grow(3, 99));
}

#[test]
fn no_job_waits_for_one_that_nobody_can_run() {
    let mut grid = Grid::with_store();
    grid.acknowledge(1, 300, 7);
    grid.acknowledge(2, 350, 7);
    assert!(!grid.grow(1, 90));
    grid.apply(Command::Unrunnable(vec![JobId(2)]));
    assert_eq!(
        [1, 2].map(|job| grid.ledger.job(JobId(job)).unwrap().phase),
        [Phase::Failed, Phase::Accepted]
    );
}

#[test]
fn the_claim_of_an_open_upload_fails_no_job_and_one_that_is_left_keeps_nobody_out() {
    let mut grid = Grid::with_store();
    grid.acknowledge(1, 100, 7);
    assert_eq!(grid.begin(2, given(500, 70)), Outcome::Opened(JobId(2)));
    assert!(grid.charge(2, piece(1, MB)) && grid.grow(1, 90));
    assert!(!grid.charge(2, piece(2, MB)), "the upload now waits");
    grid.stop(1);
    assert!(grid.charge(2, piece(2, MB)));

    assert!(must_wait(grid.begin(3, given(500, 70))));
    for _ in 0..2 {
        grid.apply(Command::Tick { from: grid.ledger.clock(), elapsed: std::time::Duration::from_secs(60) });
    }
    grid.acknowledge(3, 500, 70);
    assert!(grid.ledger.upload(JobId(2)).is_some());
}

#[test]
fn a_disk_that_another_program_fills_stops_new_grants_and_fails_no_job() {
    let mut grid = Grid::with_store();
    grid.acknowledge(1, 300, 7);
    grid.measure(740 * MB);
    assert_eq!(grid.free_mb(), 392, "the scratch absorbs a small drift");
    grid.measure(330 * MB);
    assert!(!grid.grow(1, 40));
    assert_eq!(grid.wait_of(1), Some(RoomWait::ShrunkenStores));
    assert!(must_wait(grid.begin(2, given(1, 1))));
    grid.measure(DISK_BYTES);
    assert_eq!(grid.wait_of(1), None);
}

#[test]
fn the_largest_output_on_the_largest_disk_overflows_no_grant() {
    let mut grid = Grid::new();
    grid.measure(u64::MAX);
    grid.pipeline.stages[0].tasks = 3;
    grid.pipeline.stages[0].extras = vec![Extra::File("{}".into())];
    grid.acknowledge(1, 1, 0);
    assert!(grid.grow(1, u64::MAX / MB));
    grid.ledger.assert_invariants();
}
