//! Kept inputs.

use std::time::Duration;

use assay_dataflow::DatasetName;
use assay_ledger::Terms;

use super::*;

impl Grid {
    /// Runs a job on these datasets and one part of its own, and keeps its input.
    pub fn keep(&mut self, job: u64, datasets: &[DatasetName], parts: &[u8]) -> DatasetName {
        let terms = Terms { keeps_input: true, datasets: datasets.into(), ..Terms::default() };
        assert_eq!(self.begin(job, terms), Outcome::Opened(JobId(job)));
        let parts: Vec<_> = parts.iter().map(|&name| piece(name, 100)).collect();
        assert_eq!(self.submit(job, &parts), Outcome::Done);
        self.stop(job);
        self.ledger.job(JobId(job)).unwrap().dataset.unwrap()
    }
}

#[test]
fn a_job_reads_exactly_the_parts_of_its_datasets_and_none_twice() {
    let mut grid = Grid::with_store();
    let january = grid.keep(1, &[], &[1, 1]);
    let february = grid.keep(2, &[january], &[1, 2, 1]);
    let reading = |datasets: &[_]| Terms { datasets: datasets.into(), ..Terms::default() };
    assert_eq!(
        grid.begin(3, reading(&[february, january])),
        Outcome::Refused(Refusal::DatasetRepeated(january))
    );

    grid.begin(3, reading(&[february]));
    assert!(matches!(
        grid.submit(3, &[piece(1, 100), piece(2, 100)]),
        Outcome::Refused(Refusal::InvalidJob(_))
    ));
    assert_eq!(grid.submit(3, &[1, 1, 2].map(|name| piece(name, 100))), Outcome::Done);
    let StorageState::Running { included, .. } = grid.ledger.storage_state(JobId(3)) else { panic!() };
    assert_eq!(Vec::from_iter(included.iter().map(|(id, parts)| (id.0, parts.len()))), [(1, 2), (2, 1)]);
    assert_eq!(grid.usage(), (200, 1), "each part counts once");
    grid.stop(3);
    assert_eq!(grid.keep(4, &[february], &[1, 1, 2]), february, "nothing was added");
}

#[test]
fn a_dataset_stays_while_anything_needs_it_and_outlives_its_job() {
    let mut grid = Grid::with_store();
    let january = grid.keep(1, &[], &[1]);
    assert_eq!(grid.apply(Command::Delete(JobId(1))), Outcome::Done);
    grid.begin(2, Terms { datasets: vec![january], ..Terms::default() });
    assert_eq!(grid.order(Action::DeleteDataset(january)), Outcome::Refused(Refusal::DatasetInUse(JobId(2))));
    grid.apply(Command::Abandon(JobId(2)));

    let february = grid.keep(3, &[january], &[1, 2]);
    assert_eq!(
        grid.order(Action::DeleteDataset(january)),
        Outcome::Refused(Refusal::DatasetIncluded(february))
    );
    for name in [february, january] {
        assert_eq!(grid.order(Action::DeleteDataset(name)), Outcome::Done);
    }
    assert_eq!(grid.ledger.storage_state(JobId(1)), StorageState::Discarded);
    assert_eq!((grid.usage(), grid.ledger.room().kept_bytes), ((0, 0), 0));
}

#[test]
fn a_late_deletion_spares_a_dataset_that_was_used_since() {
    let mut grid = Grid::with_store();
    let name = grid.keep(1, &[], &[1]);
    let late = grid.draft(Action::DeleteDataset(name));
    let terms = Terms { datasets: vec![name], ..Terms::default() };
    grid.order(Action::Begin(grid.upload(2, "2", 0).into(), terms));
    grid.apply(Command::Abandon(JobId(2)));
    assert_eq!(grid.apply(late), Outcome::Refused(Refusal::Overtaken));
}

#[test]
fn a_dataset_expires_by_its_last_use_but_not_after_a_cold_start() {
    let mut grid = Grid::with_store();
    let pass = |grid: &mut Grid, days| {
        for seconds in [1, days * DAY] {
            grid.apply(Command::Tick { from: grid.ledger.clock(), elapsed: Duration::from_secs(seconds) });
        }
        grid.ledger.kept_inputs().count()
    };
    grid.order(Action::SetRetention { seconds: Some(10 * DAY), delete_older: false });
    let name = grid.keep(1, &[], &[1]);
    assert_eq!(pass(&mut grid, 9), 1);
    grid.keep(2, &[name], &[1]);
    assert_eq!(pass(&mut grid, 9), 1);
    grid.apply(Command::ColdStart { term: 9 });
    assert_eq!(pass(&mut grid, 9), 1);
    let confirm = |delete_older| Action::Confirm { delete_older };
    assert_eq!(grid.order(confirm(false)), Outcome::Refused(Refusal::ResultsOlder { results: 1 }));
    grid.order(confirm(true));
    assert_eq!(pass(&mut grid, 0), 0);
}

#[test]
fn a_deletion_of_unknown_age_spares_a_dataset_that_has_been_read() {
    let mut grid = Grid::new();
    let name = grid.keep(1, &[], &[1]);
    grid.order(Action::Begin(
        grid.upload(2, "2", 0).into(),
        Terms { datasets: vec![name], ..Terms::default() },
    ));
    grid.apply(Command::Abandon(JobId(2)));
    assert_eq!(grid.order_without_tag(Action::DeleteDataset(name)), Outcome::Refused(Refusal::Untagged));
}

#[test]
fn a_dataset_that_is_noted_as_in_use_begins_its_period_afresh() {
    let mut grid = Grid::new();
    grid.keep_results(10 * DAY);
    grid.keep(1, &[], &[1]);
    for _ in 0..3 {
        grid.let_pass(9 * DAY);
        assert_eq!(grid.order(Action::KeepUpload(JobId(1))), Outcome::Done);
    }
}

#[test]
fn a_running_jobs_input_does_not_expire_although_another_job_has_read_it() {
    let mut grid = Grid::new();
    grid.keep_results(DAY);
    grid.begin(1, Terms { keeps_input: true, ..Terms::default() });
    grid.submit(1, &[piece(1, 100)]);
    let name = grid.ledger.job(JobId(1)).unwrap().dataset.unwrap();
    grid.keep(2, &[name], &[1]);
    grid.let_pass(9 * DAY);
    grid.stop(1);
    grid.let_pass(DAY / 2);
    assert!(grid.ledger.kept_input(name).is_ok());
}

#[test]
fn datasets_count_against_their_owners_share_of_the_ledger_with_all_that_they_include() {
    let mut grid = Grid::new();
    let empty: Vec<_> = (0..1000).map(|job| grid.keep(job, &[], &[])).collect();
    let cohort = grid.keep(1000, &empty, &[]);
    let refusal = (1001..4000).find_map(|job| {
        grid.begin(job, Terms { keeps_input: true, datasets: vec![cohort], ..Terms::default() });
        let outcome = grid.submit(job, &[piece(1, 1)]);
        grid.apply(Command::Fail { job: JobId(job), reason: "cancelled".into(), at: 0 });
        (outcome != Outcome::Done).then_some(outcome)
    });
    assert!(matches!(refusal, Some(Outcome::Refused(Refusal::SubmitterFull { .. }))), "{refusal:?}");
}

#[test]
fn a_late_deletion_spares_a_dataset_whose_submission_was_repeated_since() {
    for fingerprint in [Hash([0; 32]), Hash([1; 32])] {
        let mut grid = Grid::new();
        let name = grid.keep(1, &[], &[1]);
        let late = grid.draft(Action::DeleteDataset(name));
        let again = Upload { fingerprint, ..grid.upload(2, "1", 0) };
        grid.order(Action::Begin(again.into(), Terms { keeps_input: true, ..Terms::default() }));
        assert_eq!(grid.apply(late), Outcome::Refused(Refusal::Overtaken));
    }
}
