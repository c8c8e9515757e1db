//! Grants: the door, claims that are outgrown, and stores that shrink.

use assay_dataflow::ResultSize;
use assay_ledger::{Ending, RoomWait, StoreMeasure, Terms};
use assay_protocol::Copies;

use super::*;

pub const MB: u64 = 1_000_000;
pub const DISK_BYTES: u64 = 700 * MB / 15 * 16;

impl Grid {
    /// One notary, whose store holds 700 MB.
    pub fn with_store() -> Self {
        let mut grid = Self::new();
        grid.measure(DISK_BYTES);
        grid
    }

    pub fn measure(&mut self, bytes: u64) {
        let copies = Copies { quorum: 1, input: 2, other: 3 };
        let notary = assay_commitment::SecretKey::from_bytes([9; 32]).id();
        let measure = StoreMeasure { notary, disk_bytes: Some(bytes), copies, gone: Vec::new() };
        let facts = assay_ledger::DiskFacts { site: notary, empty_bytes: DISK_BYTES };
        self.ledger.news_of(measure, Some(facts)).map(|command| self.apply(command));
    }

    pub fn begin(&mut self, job: u64, terms: Terms) -> Outcome {
        self.apply(Command::Begin(self.upload(job, &job.to_string(), 0).into(), terms))
    }

    pub fn acknowledge(&mut self, job: u64, input_mb: u64, claim_mb: u64) {
        assert_eq!(self.begin(job, given(input_mb, claim_mb)), Outcome::Opened(JobId(job)));
        let part = piece(job as u8, input_mb * MB);
        assert!(self.charge(job, part));
        assert_eq!(self.submit(job, &[part]), Outcome::Done);
    }

    pub fn grow(&mut self, job: u64, mb: u64) -> bool {
        self.apply(Command::Grow { job: JobId(job), task: TASK, bytes: mb * MB, at: 0 }) == Outcome::Done
    }

    pub fn stop(&mut self, job: u64) {
        assert_eq!(
            self.apply(Command::Fail { job: JobId(job), reason: "stopped".into(), at: 0 }),
            Outcome::Done
        );
    }

    pub fn wait_of(&self, job: u64) -> Option<RoomWait> {
        self.ledger.room_wait(self.ledger.running_job(JobId(job)).expect("it runs"))
    }

    pub fn free_mb(&self) -> i64 {
        (self.ledger.room().free_bytes.unwrap() as f64 / MB as f64).round() as i64
    }
}

pub fn given(input_mb: u64, claim_mb: u64) -> Terms {
    Terms { input_bytes: input_mb * MB, result: ResultSize::Given(claim_mb * MB), ..Terms::default() }
}

pub fn must_wait(outcome: Outcome) -> bool {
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

/// Whether a job of 32 files fails, whose first have these sizes, once its disk has lost `lost_mb`. It must come to lack room.
fn fails_on_a_shrunken_disk(format: u32, lost_mb: u64, files_mb: &[u64]) -> bool {
    let mut grid = Grid::in_format(format);
    grid.measure(DISK_BYTES);
    grid.pipeline.stages[0].tasks = 32;
    grid.pipeline.stages[0].extras = vec![Extra::File("{}".into())];
    grid.acknowledge(1, 300, 7);
    grid.measure(DISK_BYTES - lost_mb * MB);
    assert!(!(0..).zip(files_mb).all(|(at, mb)| {
        let task = TaskId::new(0, at);
        grid.apply(Command::Grow { job: JobId(1), task, bytes: mb * MB, at: 0 }) == Outcome::Done
    }));
    grid.ledger.job(JobId(1)).unwrap().phase == Phase::Failed
}

#[test]
fn a_job_that_would_not_have_fitted_before_a_disk_shrank_fails() {
    assert_eq!([5, 6].map(|format| fails_on_a_shrunken_disk(format, 40, &[20; 32])), [false, true]);
}

#[test]
fn a_job_that_may_have_fitted_before_a_disk_shrank_waits_although_one_file_is_huge() {
    for files_mb in [&[12; 32][..], &[100], &[1, 1, 100], &[45, 2, 2, 2, 2, 2, 2, 2]] {
        assert!(!fails_on_a_shrunken_disk(6, 370, files_mb), "{files_mb:?}");
    }
}

#[test]
fn no_estimate_fails_a_job_whose_disk_another_program_has_filled() {
    assert!(!fails_on_a_shrunken_disk(6, 370, &[30, 30, 30, 30, 1, 1]));
}

#[test]
fn the_largest_output_on_the_largest_disk_overflows_no_grant() {
    let mut grid = Grid::in_format(5);
    grid.measure(u64::MAX);
    grid.pipeline.stages[0].tasks = 3;
    grid.pipeline.stages[0].extras = vec![Extra::File("{}".into())];
    grid.acknowledge(1, 1, 0);
    assert!(grid.grow(1, u64::MAX / MB));
    grid.ledger.assert_invariants();
}

#[test]
fn a_size_that_the_sums_cannot_hold_is_refused() {
    let (mut grid, refused) = (Grid::new(), Outcome::Refused(Refusal::BeyondAnyStore));
    assert_eq!(grid.begin(1, given(u64::MAX / MB, 0)), refused);
    assert_eq!(grid.begin(1, given(0, u64::MAX / MB)), refused);
    grid.open(1);
    assert!(!grid.charge(1, piece(1, u64::MAX)));
    assert_eq!(grid.submit(1, &[piece(1, 1 << 49); 3]), refused, "its points could overflow");
    assert_eq!(grid.submit(1, &[piece(1, MB)]), Outcome::Done);
    assert_eq!(grid.apply(Command::Grow { job: JobId(1), task: TASK, bytes: u64::MAX, at: 0 }), refused);
    assert_eq!(grid.ledger.job(JobId(1)).unwrap().phase, Phase::Failed);
    assert_eq!(grid.ledger.kept_inputs().count(), 1);
    grid.reload();
}

#[test]
fn a_job_from_before_any_measure_waits_for_a_full_disk_unless_an_empty_one_is_too_small() {
    for format in 2..=5 {
        let mut grid = Grid::in_format(format);
        grid.open(1);
        grid.submit(1, &[piece(1, 10 * MB)]);
        grid.activate(6);
        grid.measure(20 * MB);
        assert!(!grid.grow(1, 30));
        grid.reload();
        grid.measure(DISK_BYTES);
        assert!(grid.grow(1, 30) && !grid.grow(1, 700), "from format {format}");
        assert_eq!(grid.ledger.job(JobId(1)).unwrap().phase, Phase::Failed);
    }
}

#[test]
fn no_job_is_acknowledged_on_a_claim_whose_room_has_gone() {
    let (mut grid, part) = (Grid::with_store(), piece(1, 100 * MB));
    grid.begin(1, given(100, 400));
    assert!(grid.charge(1, part));
    grid.measure(300 * MB);
    assert!(matches!(grid.submit(1, &[part]), Outcome::Refused(Refusal::NoRoom { .. })));
}

pub fn begin_backup(grid: &mut Grid, id: u64) {
    let [ledgers_copied, ledgers_due, stores_due] = Default::default();
    let backup = assay_ledger::Backup { id, revision: 0, ledgers_copied, ledgers_due, stores_due };
    assert_eq!(grid.order(Action::BeginBackup(backup)), Outcome::Done);
}

#[test]
fn what_is_given_up_during_a_backup_keeps_its_room_until_that_ends() {
    let mut grid = Grid::with_store();
    grid.acknowledge(1, 200, 70);
    assert!(grid.grow(1, 40));
    grid.begin(2, given(200, 70));
    assert!(grid.charge(2, piece(2, 100 * MB)));
    grid.begin(3, Terms { keeps_input: true, ..given(50, 0) });
    grid.submit(3, &[piece(3, 50 * MB)]);
    grid.stop(3);

    begin_backup(&mut grid, 7);
    grid.stop(1);
    grid.apply(Command::Abandon(JobId(2)));
    grid.order(Action::DeleteDataset(grid.ledger.job(JobId(3)).unwrap().dataset.unwrap()));
    begin_backup(&mut grid, 8);
    grid.reload();
    assert_eq!(
        (grid.ledger.room().kept_bytes / MB, grid.free_mb()),
        (390, 310),
        "claims that were not used are free"
    );
    assert_eq!(Vec::from_iter(grid.ledger.grants().into_values().map(|bytes| bytes / MB)), [240, 100, 50]);
    assert!(matches!(grid.begin(4, given(400, 7)), Outcome::Refused(Refusal::RoomHeld { .. })));

    grid.acknowledge(5, 280, 7);
    assert!(!grid.grow(5, 40));
    assert_eq!(grid.wait_of(5), Some(RoomWait::Backup));
    grid.apply(Command::EndBackup(8));
    assert_eq!((grid.wait_of(5), grid.free_mb()), (None, 380));
}

#[test]
fn only_a_deletion_tells_the_notaries_to_erase_a_failed_jobs_dataset() {
    use assay_protocol::Fate;
    for format in [5, 6] {
        let mut grid = Grid::in_format(format);
        for (job, keeps_input) in [(1, true), (2, true), (3, false)] {
            grid.begin(job, Terms { keeps_input, ..given(1, 1) });
            grid.submit(job, &[piece(1, MB)]);
            grid.stop(job);
        }
        grid.order(Action::DeleteDataset(grid.ledger.job(JobId(1)).unwrap().dataset.unwrap()));
        assert_eq!(grid.ledger.fate(JobId(1)) == Fate::NoResult, format == 5);
        grid.activate(6);
        grid.reload();
        assert_eq!(
            [1, 2, 3].map(|job| grid.ledger.fate(JobId(job))),
            [Fate::InputDeleted, Fate::NoResult, Fate::NoResult]
        );
    }
}

#[test]
fn a_dataset_that_a_job_has_copied_expires_a_whole_period_after_that_job() {
    let mut grid = Grid::new();
    let kept_after = |grid: &mut Grid, seconds: u64| {
        for elapsed in [0, seconds].map(std::time::Duration::from_secs) {
            grid.apply(Command::Tick { from: grid.ledger.clock(), elapsed });
        }
        grid.reload();
        grid.ledger.kept_inputs().count() == 1
    };
    grid.order(Action::SetRetention { seconds: Some(100), delete_older: false });
    grid.begin(1, Terms { keeps_input: true, ..given(1, 1) });
    grid.submit(1, &[piece(1, MB)]);
    grid.stop(1);
    grid.open(2);
    grid.order(Action::NoteCopied(JobId(2), vec![grid.ledger.job(JobId(1)).unwrap().dataset.unwrap()]));
    grid.submit(2, &[piece(2, MB)]);
    assert!(kept_after(&mut grid, 500));
    grid.stop(2);
    assert!(kept_after(&mut grid, 99) && !kept_after(&mut grid, 1));
}

#[test]
fn a_copy_of_a_doubted_dataset_is_doubted_and_rests_on_the_same_statement() {
    let mut grid = Grid::new();
    grid.begin(1, Terms { keeps_input: true, ..given(1, 1) });
    grid.order(Action::NoteOlderReader(JobId(1)));
    grid.order(Action::StateSound(JobId(1)));
    grid.submit(1, &[piece(1, MB)]);
    grid.stop(1);
    for (job, copied) in [(2, grid.ledger.job(JobId(1)).unwrap().dataset), (3, None)] {
        grid.open(job);
        grid.order(Action::NoteCopied(JobId(job), Vec::from_iter(copied)));
        assert_eq!(grid.ledger.inputs_read_by(JobId(job)).count(), copied.iter().count());
        grid.submit(job, &[piece(2, MB)]);
        assert_eq!(grid.ledger.may_have_older_reader(JobId(job)), copied.is_some());
        assert_eq!(grid.ledger.is_stated_sound(JobId(job)), copied.is_some());
        grid.stop(job);
    }
}

#[test]
fn an_operator_can_delete_what_notaries_spare_of_an_upload_that_has_expired() {
    let mut grid = Grid::new();
    grid.open(1);
    for _ in 0..2 {
        grid.apply(Command::Tick {
            from: grid.ledger.clock(),
            elapsed: std::time::Duration::from_secs(8 * DAY),
        });
    }
    assert_eq!(
        (grid.ledger.uploads().count(), grid.ledger.fate(JobId(1))),
        (0, assay_protocol::Fate::NoResult)
    );
    grid.order(Action::DeleteForgotten(JobId(1)));
    assert_eq!(grid.ledger.fate(JobId(1)), assay_protocol::Fate::Deleted);
}

#[test]
fn a_job_keeps_no_more_room_than_it_was_granted() {
    let overdrawn_in = |format| {
        let mut grid = Grid::in_format(format);
        grid.measure(DISK_BYTES);
        grid.pipeline.stages[0].tasks = 10_000;
        grid.pipeline.stages[0].extras = vec![Extra::File("{}".into())];
        grid.acknowledge(1, 0, 0);
        assert!(grid.grow(1, 40));
        let (granted, plan) = (grid.ledger.room().granted_bytes, grid.ledger.fate(JobId(1)));
        let assay_protocol::Fate::Awaited(plan) = plan else { panic!() };
        let record = assay_protocol::Finalization {
            job: JobId(1),
            plan,
            root: plan,
            listing: piece(8, 1),
            bytes: granted - 5 * MB,
        };
        assert_eq!(grid.apply(Command::FinalizeAgain { record: record.into(), at: 0 }), Outcome::Done);
        grid.ledger.room().kept_bytes > granted
    };
    assert_eq!([5, 6].map(overdrawn_in), [true, false]);
}

#[test]
fn a_job_that_has_written_little_leaves_little_to_a_backup() {
    let mut grid = Grid::with_store();
    begin_backup(&mut grid, 7);
    grid.acknowledge(1, 0, 500);
    grid.finish(1, 0);
    assert_eq!(grid.free_mb(), 700);
}

#[test]
fn the_result_of_a_reopened_upload_takes_room_from_others_and_not_from_that_upload() {
    let mut grid = Grid::with_store();
    grid.begin(1, given(100, 400));
    assert!(grid.charge(1, piece(1, 100 * MB)));
    grid.apply(Command::FoundOutputs {
        upload: JobId(1),
        notary: NodeId::from_bytes([9; 32]),
        bytes: 400 * MB,
    });
    for _ in 0..2 {
        grid.apply(Command::Tick { from: grid.ledger.clock(), elapsed: std::time::Duration::from_secs(60) });
    }
    grid.reload();
    assert_eq!((grid.ledger.room().kept_bytes / MB, grid.free_mb()), (500, 200));
    grid.acknowledge(1, 100, 400);
    grid.reload();
}

#[test]
fn a_backup_holds_the_room_of_what_was_given_up_just_before_it() {
    let free_mb = |format, seconds_before| {
        let mut grid = Grid::in_format(format);
        grid.measure(DISK_BYTES);
        grid.acknowledge(1, 200, 0);
        grid.stop(1);
        // The first tick may be for time that had passed before.
        for elapsed in [600, seconds_before].map(std::time::Duration::from_secs) {
            grid.apply(Command::Tick { from: grid.ledger.clock(), elapsed });
        }
        grid.reload();
        assert_eq!(grid.free_mb(), 700);
        begin_backup(&mut grid, 7);
        let during = grid.free_mb();
        grid.apply(Command::EndBackup(7));
        assert_eq!((grid.free_mb(), grid.ledger.tick_period()), (700, None));
        during
    };
    assert_eq!([free_mb(6, 20), free_mb(7, 20), free_mb(7, 30)], [700, 500, 700]);
}

/// Expected to fail: see journal/bugs/claim-is-not-there.md.
#[test]
#[should_panic(expected = "the room is granted twice")]
fn room_that_was_just_freed_and_granted_again_is_there_during_a_backup() {
    let mut grid = Grid::with_store();
    grid.acknowledge(1, 400, 0);
    grid.stop(1);
    grid.acknowledge(2, 1, 400);
    begin_backup(&mut grid, 7);
    assert!(grid.free_mb() >= 0, "the room is granted twice");
}

/// Expected to fail: see journal/bugs/estimate-fails-job-on-shrunken-disk.md.
#[test]
#[should_panic(expected = "it would have fitted")]
fn a_job_whose_last_files_are_small_waits_for_a_disk_that_has_shrunk_a_little() {
    // The first 19 take 380 MB of the 400 that there were, and the rest may be empty.
    assert!(!fails_on_a_shrunken_disk(7, 40, &[20; 19]), "it would have fitted");
}

#[test]
fn the_sizes_that_a_submitter_gives_together_stay_within_their_quota() {
    let is_refused = |outcome| matches!(outcome, Outcome::Refused(Refusal::QuotaClaimed { .. }));
    let mut grid = Grid::with_store();
    grid.limit(Some(100 * MB), None);
    grid.acknowledge(1, 1, 60);
    grid.reload();
    assert!(is_refused(grid.begin(2, given(1, 60))));
    assert_eq!(grid.begin(2, given(1, 30)), Outcome::Opened(JobId(2)));
    assert!(is_refused(grid.begin(2, given(1, 60))) && is_refused(grid.begin(3, given(1, 30))));
    for _ in 0..2 {
        grid.apply(Command::Tick { from: grid.ledger.clock(), elapsed: std::time::Duration::from_secs(60) });
    }
    grid.acknowledge(3, 1, 30);
    assert!(!grid.charge(2, piece(2, MB)), "it has lost its claim to the third");
    grid.stop(1);
    grid.acknowledge(2, 1, 60);
}

#[test]
fn an_upload_that_pauses_regains_its_claim_however_much_input_has_come_since() {
    let mut grid = Grid::with_store();
    grid.limit(Some(100 * MB), None);
    assert_eq!(grid.begin(1, given(1, 40)), Outcome::Opened(JobId(1)));
    grid.acknowledge(2, 30, 40);
    assert!(grid.charge(1, piece(1, 30 * MB)));
    for _ in 0..2 {
        grid.apply(Command::Tick { from: grid.ledger.clock(), elapsed: std::time::Duration::from_secs(60) });
    }
    assert!(grid.charge(1, piece(3, MB)));
    assert!(!grid.charge(1, piece(4, 40 * MB)), "its input still counts against the quota");
}

#[test]
fn the_estimates_for_a_submitters_own_code_share_one_quota() {
    let mut grid = Grid::with_store();
    grid.limit(Some(70 * MB), None);
    grid.pipeline.program.attachments = vec![piece(9, 1)];
    let wild =
        Terms { result: ResultSize::Estimated { bytes: u64::MAX, percent_of_input: 0 }, ..Terms::default() };
    (1..=3).for_each(|job| assert_eq!(grid.begin(job, wild.clone()), Outcome::Opened(JobId(job))));
    assert_eq!(grid.free_mb(), 620);
}

#[test]
fn of_two_uploads_that_have_waited_for_a_backup_one_goes_on() {
    let who_goes_on = |format| {
        let mut grid = Grid::in_format(format);
        grid.measure(DISK_BYTES);
        grid.acknowledge(1, 600, 0);
        begin_backup(&mut grid, 7);
        grid.stop(1);
        let guess =
            Terms { result: ResultSize::Estimated { bytes: u64::MAX, percent_of_input: 0 }, ..given(150, 0) };
        assert!(matches!(grid.begin(2, guess.clone()), Outcome::Refused(Refusal::RoomHeld { .. })));
        grid.apply(Command::EndBackup(7));
        assert_eq!(grid.begin(3, given(0, 400)), Outcome::Opened(JobId(3)));
        let first_goes_on = grid.begin(2, guess) == Outcome::Opened(JobId(2));
        grid.reload();
        assert!(grid.free_mb() >= 0);
        [first_goes_on && grid.charge(2, piece(2, 150 * MB)), grid.charge(3, piece(3, MB))]
    };
    assert_eq!([7, 8].map(who_goes_on), [[false; 2], [true; 2]]);
}
