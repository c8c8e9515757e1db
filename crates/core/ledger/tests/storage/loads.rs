//! What the servers could not hold is refused at the door.

use assay_ledger::{FILE_NAME_BYTES_MAX, Resource};
use assay_program::InputSummary;

use super::*;

impl Grid {
    /// Later uploads and jobs have stages of these widths, with shuffles between them.
    pub fn plan(&mut self, widths: &[u32]) {
        let stage = |(at, &tasks)| Stage {
            tasks,
            edge: if at == 0 { Edge::FanIn } else { Edge::AllToAll },
            extras: vec![Extra::File(format!("{at}/{{}}"))],
            ..self.pipeline.stages[0].clone()
        };
        self.pipeline.stages = widths.iter().enumerate().map(stage).collect();
    }

    fn open_for(&mut self, owner: &str, job: u64, widths: &[u32]) -> Result<(), Refusal> {
        self.plan(widths);
        let upload = Upload { owner: owner.into(), ..self.upload(job, &job.to_string(), 0) };
        if let Outcome::Refused(refusal) = self.apply(Command::Open(upload.into())) {
            Err(refusal)
        } else {
            Ok(())
        }
    }

    fn submit_files(&mut self, job: u64, files: usize, name_bytes: usize) -> Outcome {
        self.open(job);
        let file = InputSummary { name: "x".repeat(name_bytes), bytes: 0, records: 0, ..Default::default() };
        let bare = Submission::bare(JobId(job), self.pipeline.clone(), Vec::new(), AuditPolicy::Weighted);
        self.apply(Command::Submit(Submission { inputs: vec![file; files], ..bare }.into()))
    }
}

#[test]
fn unfinished_tasks_are_bounded_for_a_job_a_submitter_and_the_grid_and_a_small_job_still_fits() {
    let mut grid = Grid::new();
    assert!(matches!(grid.open_for("ada", 1, &[3_900_000]), Err(Refusal::TooLarge { .. })));
    assert_eq!(grid.open_for("ada", 1, &[2_000_000]), Ok(()));
    (10..15).for_each(|job| assert_eq!(grid.open_for("ada", job, &[1_999_000]), Ok(())));
    assert_eq!(grid.open_for("bob", 15, &[2_000_000]), Ok(()));
    assert!(matches!(grid.open_for("ada", 2, &[400_000]), Err(Refusal::SubmitterFull { .. })));
    assert_eq!(grid.open_for("bob", 2, &[999_000]), Ok(()));
    assert!(matches!(grid.open_for("eve", 3, &[400_000]), Err(Refusal::GridFull { .. })));
    assert_eq!(grid.open_for("eve", 3, &[10_000]), Ok(()));

    // A light draft hides no heavy job, and an upload that was accepted keeps its place on a full grid.
    grid.plan(&[400_000]);
    assert!(matches!(grid.submit(3, &[]), Outcome::Refused(Refusal::GridFull { .. })));
    grid.plan(&[999_000]);
    assert_eq!(grid.submit(2, &[]), Outcome::Done);
    grid.apply(Command::Fail { job: JobId(2), reason: "cancelled".into(), at: 0 });
    assert_eq!(grid.open_for("eve", 4, &[900_000]), Ok(()));
    grid.apply(Command::Abandon(JobId(1)));
    assert_eq!(grid.open_for("ada", 5, &[2_000_000]), Ok(()));
}

#[test]
fn a_snapshot_has_no_state_for_the_tasks_of_a_job_that_has_not_begun() {
    let snapshot_bytes = |tasks| {
        let mut grid = Grid::new();
        assert_eq!(grid.open_for("ada", 1, &[tasks]), Ok(()));
        assert_eq!(grid.submit(1, &[]), Outcome::Done);
        assert_eq!(grid.ledger.job(JobId(1)).unwrap().tasks().count(), tasks as usize);
        postcard::to_stdvec(&grid.ledger).unwrap().len()
    };
    // Each task of a first stage has a byte in the job's splits.
    assert!(snapshot_bytes(2_000_000) < snapshot_bytes(1) + 2_000_100);
}

#[test]
fn a_shuffle_may_have_more_pieces_than_the_planner_makes_but_not_any_number() {
    let mut grid = Grid::new();
    let too_large = Refusal::TooLarge { resource: Resource::Pieces, wanted: 2000 * 65_536 };
    assert_eq!(grid.open_for(OWNER, 1, &[2000, 65_536]), Err(too_large));
    assert_eq!(grid.open_for(OWNER, 1, &[10_000, 2000]), Ok(()));
}

#[test]
fn the_lists_of_files_of_a_submitters_results_are_bounded_until_they_are_deleted() {
    let mut grid = Grid::new();
    let fitting = Resource::ListBytes.bounds().submitter / (3000 * 4048);
    for job in 0..fitting {
        assert_eq!(grid.submit_files(job, 3000, 4000), Outcome::Done);
        grid.finish(job, 0);
    }
    assert!(matches!(grid.submit_files(99, 3000, 4000), Outcome::Refused(Refusal::SubmitterFull { .. })));
    grid.apply(Command::Delete(JobId(0)));
    assert_eq!(grid.submit_files(99, 3000, 4000), Outcome::Done);
}

#[test]
fn what_format_2_accepted_stays_and_counts_but_its_long_names_are_cut_once_the_data_is_gone() {
    let mut grid = Grid { ledger: Ledger::at_start_of_log(), ..Grid::new() };
    let cancel = |job| Command::Fail { job: JobId(job), reason: "cancelled".into(), at: 0 };
    [1, 2].into_iter().for_each(|job| assert_eq!(grid.submit_files(job, 1, 1 << 20), Outcome::Done));
    grid.apply(cancel(1));
    [3, 5, 6, 7].into_iter().for_each(|job| assert_eq!(grid.open_for(OWNER, job, &[3_900_000]), Ok(())));
    grid.apply(Command::Activate(assay_ledger::Format::V4));
    grid.apply(cancel(2));
    assert!(grid.ledger.jobs().all(|job| job.inputs[0].name.len() == FILE_NAME_BYTES_MAX));
    assert!(matches!(grid.open_for(OWNER, 4, &[1]), Err(Refusal::SubmitterFull { .. })));
}

#[test]
fn an_upload_of_unknown_size_does_not_count_for_its_wide_draft() {
    let mut grid = Grid::new();
    let mut open = |job: u64, widths: &[u32]| {
        grid.plan(widths);
        let upload = Upload { sources: vec![None; 2], ..grid.upload(job, &job.to_string(), 0) };
        grid.apply(Command::Open(upload.into()))
    };
    (0..600).for_each(|job| assert_eq!(open(job, &[2000, 1920]), Outcome::Opened(JobId(job))));
    assert!(matches!(open(600, &[2000, 65_536]), Outcome::Refused(Refusal::TooLarge { .. })));
}
