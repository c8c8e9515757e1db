//! Whose status is forgotten when there are too many.

use super::*;

#[test]
fn no_submitter_pushes_out_anothers_status_also_one_from_format_2() {
    let mut grid = Grid { ledger: Ledger::at_start_of_log(), ..Grid::new() };
    grid.cancel(1);
    grid.apply(Command::Activate(assay_ledger::Format::V4));
    grid.cancel(2);
    for job in (10..).take(STATUSES_KEPT_MAX + 5) {
        let upload = Upload { owner: "eve".into(), ..grid.upload(job, &job.to_string(), 0) };
        grid.apply(Command::Open(upload.into()));
        grid.submit(job, &[]);
        grid.apply(Command::Fail { job: JobId(job), reason: "cancelled".into(), at: 0 });
    }
    assert_eq!(grid.ledger.jobs().count(), STATUSES_KEPT_MAX);
    grid.cancel(3);
    for job in 1..=3 {
        assert_eq!(grid.open_as(4, &job.to_string(), 0), Outcome::Opened(JobId(job)));
    }
}

/// After a restore it may have a result in the store, which notaries erase only if it is deleted.
#[test]
fn an_upload_that_its_user_gives_up_counts_as_deleted_and_one_that_expires_does_not() {
    let mut grid = Grid::new();
    grid.open(1);
    grid.open(2);
    grid.order(Action::Abandon(JobId(1)));
    for _ in 0..2 {
        grid.apply(Command::Tick { from: grid.ledger.clock(), elapsed: 2 * assay_ledger::UPLOAD_LIFETIME });
    }
    assert_eq!(grid.ledger.uploads().count(), 0);
    assert_eq!(
        [1, 2].map(|id| grid.ledger.fate(JobId(id))),
        [assay_protocol::Fate::Deleted, assay_protocol::Fate::NoResult]
    );
}

#[test]
fn the_statuses_of_jobs_without_data_are_bounded_in_bytes() {
    let mut grid = Grid::new();
    grid.cancel(1);
    grid.pipeline.program.params = " ".repeat(16 << 10);
    grid.pipeline.program.attachments = (0..1024).map(|bytes| piece(1, bytes)).collect();
    for job in 10..3000 {
        let upload = Upload { owner: "eve".into(), ..grid.upload(job, &job.to_string(), 0) };
        grid.apply(Command::Open(upload.into()));
        grid.submit(job, &[]);
        grid.apply(Command::Fail { job: JobId(job), reason: "cancelled".into(), at: 0 });
    }
    let pipelines = grid.ledger.jobs().flat_map(|job| [&job.pipeline.program, &job.draft.program]);
    let bytes: usize = pipelines.map(|it| it.params.len() + 40 * it.attachments.len()).sum();
    assert!(bytes <= STATUSES_KEPT_MAX * (8 << 10), "{bytes} bytes");
    assert!(grid.ledger.job(JobId(1)).is_some() && grid.ledger.job(JobId(2999)).is_some());
}

#[test]
fn a_receipt_keeps_its_folders_only_if_its_job_began_before_format_8() {
    let mut grid = Grid::in_format(7);
    for job in [1, 2] {
        grid.open(job);
        grid.submit(job, &[]);
        grid.activate(8);
    }
    grid.reload();
    assert_eq!(
        [1, 2].map(|id| grid.ledger.receipt_has_folders(grid.ledger.job(JobId(id)).unwrap())),
        [true, false]
    );
}
