//! What the ledger remembers of the results that a job has read.

use assay_ledger::Format;
use assay_program::{InputSummary, ProgramFile, Sha256};
use assay_protocol::FORMATS;

use super::*;

impl Grid {
    /// Its jobs are audited, so each has a risk of its own, which is returned too.
    fn audited() -> (Self, f64) {
        let mut grid = Self::new();
        grid.pipeline.stages[0].proof_method = ProofMethod::FullAudit(3);
        let risk = grid.pipeline.collusion_risk();
        assert!(risk > 0.0);
        (grid, risk)
    }

    fn submit_reading(&mut self, job: u64, inputs: &[u64], sides: &[u64]) {
        let name = |parent: &u64| format!("job:{}/file", JobId(*parent));
        let input = |parent| InputSummary { name: name(parent), bytes: 1, records: 1, ..Default::default() };
        let side = |parent| ProgramFile { name: name(parent), sha256: Sha256::of(b""), attachments: 0..0 };
        let submission = Submission {
            inputs: inputs.iter().map(input).collect(),
            program_files: sides.iter().map(side).collect(),
            ..Submission::bare(JobId(job), self.pipeline.clone(), Vec::new(), AuditPolicy::Weighted)
        };
        self.open(job);
        assert_eq!(self.apply(Command::Submit(submission.into())), Outcome::Done);
    }

    fn run_reading(&mut self, job: u64, inputs: &[u64], sides: &[u64]) {
        self.submit_reading(job, inputs, sides);
        self.finish(job, 0);
    }

    fn generations(&self, job: u64) -> Vec<(u64, u32)> {
        self.ledger.ancestors(JobId(job)).iter().map(|it| (it.job.0, it.generation)).collect()
    }

    fn risk_of(&self, job: u64) -> f64 {
        self.ledger.collusion_risk(self.ledger.job(JobId(job)).unwrap())
    }
}

#[test]
fn an_ancestor_counts_once_however_many_ways_lead_to_it() {
    let (mut grid, each) = Grid::audited();
    grid.run(1, 0);
    grid.run_reading(2, &[1, 1], &[]);
    for job in 3..=60 {
        grid.run_reading(job, &[job - 1], &[job - 2]);
    }
    assert_eq!(grid.generations(5), [(3, 1), (4, 1), (1, 2), (2, 2)]);
    assert!((grid.risk_of(60) / each - 60.0).abs() < 1e-9);
    assert_eq!(grid.risk_of(1), each);
}

#[test]
fn ancestors_are_remembered_for_as_long_as_a_descendant_is_and_no_longer() {
    let (mut grid, _) = Grid::audited();
    // The share is in a snapshot for as long as anything of job 1's proof is.
    let share = 0.012_345_678_f64;
    let is_remembered = |grid: &Grid| {
        postcard::to_stdvec(&grid.ledger).unwrap().windows(8).any(|bytes| bytes == share.to_le_bytes())
    };
    grid.pipeline.risk.hostile_share = share;
    grid.run(1, 0);
    grid.pipeline.risk = Risk::default();
    grid.run_reading(2, &[1], &[]);
    grid.apply(Command::Delete(JobId(1)));
    grid.apply(Command::Delete(JobId(2)));
    grid.run_reading(3, &[2], &[]);
    let before = grid.ledger.clone();

    let mut others = 10..;
    others.by_ref().take(STATUSES_KEPT_MAX).for_each(|job| grid.cancel(job));
    assert!(grid.ledger.job(JobId(2)).is_none() && is_remembered(&grid));
    assert_eq!(grid.generations(3), [(2, 1), (1, 2)]);
    assert_eq!(grid.ledger.ancestors(JobId(3)), before.ancestors(JobId(3)));

    grid.apply(Command::Delete(JobId(3)));
    others.take(STATUSES_KEPT_MAX).for_each(|job| grid.cancel(job));
    assert!(!is_remembered(&grid));
}

#[test]
fn nothing_is_promised_of_a_result_that_the_ledger_does_not_know() {
    let mut grid = Grid::new();
    grid.submit_reading(1, &[], &[]);
    for (job, parent) in [(2, 1), (3, 3), (4, 99)] {
        grid.submit_reading(job, &[parent], &[]);
    }
    grid.finish(1, 0);
    for job in 2..=4 {
        assert_eq!(grid.risk_of(job), 1.0);
        assert_eq!(grid.ledger.ancestors(JobId(job))[0].result, None);
    }
}

#[test]
fn jobs_from_before_an_upgrade_pass_on_their_ancestors_and_keep_their_receipts() {
    let (mut grid, _) = Grid::audited();
    grid.ledger = Ledger::at_start_of_log();
    grid.run(1, 0);
    grid.run_reading(2, &[1, 1], &[]);
    grid.run_reading(3, &[2], &[]);
    grid.apply(Command::Delete(JobId(2)));
    grid.submit_reading(4, &[3], &[]);
    for number in FORMATS.oldest..=FORMATS.newest {
        grid.apply(Command::Activate(Format::numbered(number).unwrap()));
    }
    grid.finish(4, 0);
    assert_eq!([3, 4].map(|job| grid.ledger.has_receipt_without_ancestors(JobId(job))), [true, false]);
    assert_eq!(grid.generations(4), [(3, 1), (2, 2), (1, 3)]);
    assert!(grid.ledger.ancestors(JobId(4)).iter().map(|it| it.has_lost_inputs).eq([false, true, false]));
}

#[test]
fn a_dataset_passes_on_its_parents_after_all_their_statuses_are_forgotten() {
    let (mut grid, each) = Grid::audited();
    grid.run(1, 0);
    grid.begin(2, assay_ledger::Terms { keeps_input: true, ..Default::default() });
    grid.run_reading(2, &[1], &[]);
    let kept = grid.ledger.closed_input(JobId(2)).unwrap().clone();
    let mut others = 10..;
    let mut forget = |grid: &mut Grid, jobs: &[u64]| {
        jobs.iter().for_each(|&job| assert_eq!(grid.apply(Command::Delete(JobId(job))), Outcome::Done));
        others.by_ref().take(STATUSES_KEPT_MAX).for_each(|job| grid.cancel(job));
        grid.ledger.recorded_sources(&kept.files).len()
    };
    assert_eq!(forget(&mut grid, &[1, 2]), 1);

    grid.run_reading(3, &[1], &[]);
    assert_eq!(grid.ledger.parents(JobId(3)), [(JobId(1), Some(Hash([7; 32])))].into());
    assert_eq!(grid.risk_of(3), 2.0 * each);

    assert_eq!(forget(&mut grid, &[3]), 1);
    assert_eq!(grid.order(Action::DeleteDataset(kept.name)), Outcome::Done);
    assert_eq!(grid.ledger.recorded_sources(&kept.files), []);
}

#[test]
fn a_parent_that_ran_during_its_childs_upload_is_known_from_format_5_on() {
    for (mut grid, root) in [(Grid::new(), Some(Hash([7; 32]))), (Grid::in_format_4(), None)] {
        let plain = grid.pipeline.clone();
        let stage = plain.stages[0].clone();
        let mappers =
            Stage { tasks: 1000, extras: vec![], proof_method: ProofMethod::NextSeal, ..stage.clone() };
        let reducers =
            Stage { name: "next".into(), edge: Edge::AllToAll, proof_method: ProofMethod::Seal, ..stage };
        grid.pipeline.stages = vec![mappers, reducers];
        grid.open(1);
        let extension = assay_ledger::Extension {
            upload: JobId(1),
            pipeline: grid.pipeline.clone(),
            audits: AuditPolicy::Weighted,
            parts: Vec::new(),
            split_bytes: 1,
            expected_bytes: 1,
            at: 0,
        };
        assert_eq!(grid.apply(Command::Extend(extension.into())), Outcome::Done);
        let shuffled = std::mem::replace(&mut grid.pipeline, plain);
        grid.run(2, 0);

        let file = InputSummary {
            name: format!("job:{}/file", JobId(2)),
            bytes: 1,
            records: 1,
            ..Default::default()
        };
        let bare = Submission::bare(JobId(1), shuffled, Vec::new(), AuditPolicy::Weighted);
        let submission = Submission { inputs: vec![file], ..bare };
        assert_eq!(grid.ledger.overlooked_parent(&submission).is_some(), root.is_none());
        assert_eq!(grid.apply(Command::Submit(submission.into())), Outcome::Done);
        assert_eq!(grid.ledger.parents(JobId(1)), [(JobId(2), root)].into());
    }
}

#[test]
fn records_that_have_filled_their_share_of_the_ledger_leave_room_only_for_jobs_with_few_parents() {
    let (mut grid, parents) = (Grid::new(), Vec::from_iter(100..100_100));
    let has_room = |grid: &Grid, count: usize| {
        let file = |&parent| InputSummary {
            name: format!("job:{}/f", JobId(parent)),
            bytes: 1,
            records: 1,
            ..Default::default()
        };
        let bare = Submission::bare(JobId(99), grid.pipeline.clone(), Vec::new(), AuditPolicy::Weighted);
        grid.ledger
            .has_room_for_parents(&Submission { inputs: parents[..count].iter().map(file).collect(), ..bare })
    };
    for job in 0..20 {
        assert!(has_room(&grid, 257));
        grid.submit_reading(job, &parents, &[]);
        grid.stop(job);
    }
    assert_eq!([256, 257].map(|count| has_room(&grid, count)), [true, false]);
}
