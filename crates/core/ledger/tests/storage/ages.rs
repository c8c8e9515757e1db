//! Results and uploads expire by the time that has passed, whatever the dates say.

use std::time::Duration;

use assay_ledger::FinishedSource;

use super::*;

impl Grid {
    pub(super) fn let_pass(&mut self, seconds: u64) {
        // What has just happened begins to age at the first tick.
        for elapsed in [0, seconds].map(Duration::from_secs) {
            assert_eq!(self.apply(Command::Tick { from: self.ledger.clock(), elapsed }), Outcome::Done);
        }
    }

    pub(super) fn keep_results(&mut self, seconds: u64) -> Outcome {
        self.order(Action::SetRetention { seconds: Some(seconds), delete_older: false })
    }
}

#[test]
fn a_result_is_kept_for_exactly_its_period_whatever_date_it_was_finalized_on() {
    for date in [0, 20_000 * DAY, u64::MAX] {
        let mut grid = Grid::new();
        grid.let_pass(1000 * DAY);
        grid.run(1, date);
        grid.let_pass(10 * DAY);
        assert_eq!(grid.keep_results(9 * DAY), Outcome::Refused(Refusal::ResultsOlder { results: 1 }));
        assert_eq!(grid.keep_results(90 * DAY), Outcome::Done);
        grid.let_pass(80 * DAY - 1);
        assert!(grid.has_result(1));
        grid.let_pass(1);
        assert!(!grid.has_result(1));
        assert_eq!(grid.ledger.tick_period(), None, "nothing is left to age");
    }
}

#[test]
fn no_time_is_counted_twice_and_none_from_before_a_result_was_made() {
    let mut grid = Grid::new();
    grid.keep_results(2 * DAY);
    grid.run(1, 0);
    let tick = |from, days| Command::Tick { from, elapsed: Duration::from_secs(days * DAY) };
    grid.apply(tick(Duration::ZERO, 100));
    let next = tick(grid.ledger.clock(), 1);
    assert_eq!([grid.apply(next.clone()), grid.apply(next)], [Outcome::Done, Outcome::Stale]);
    assert!(grid.has_result(1));
}

#[test]
fn an_upload_expires_a_week_after_its_last_activity() {
    let mut grid = Grid::new();
    let upload = Box::new(Upload { sources: vec![None], ..grid.upload(1, "key", 0) });
    let source = Box::new(FinishedSource { parts: Vec::new(), inputs: Vec::new() });
    let finish = Action::FinishSource { upload: JobId(1), index: 0, source };
    for activity in
        [Action::Open(upload.clone(), 3), finish, Action::KeepUpload(JobId(1)), Action::Open(upload, 3)]
    {
        grid.order(activity);
        grid.let_pass(7 * DAY);
        assert!(grid.ledger.upload(JobId(1)).is_some());
    }
    grid.let_pass(3600);
    assert_eq!(grid.ledger.storage_state(JobId(1)), StorageState::Discarded);
}

#[test]
fn results_of_format_2_keep_their_time_of_expiry_and_its_uploads_get_a_week() {
    let mut grid = Grid { ledger: Ledger::at_start_of_log(), ..Grid::new() };
    grid.run(1, 1000 * DAY);
    grid.open(2);
    grid.apply(Command::SetRetention(Some(Retention { seconds: 30 * DAY, clock: 1023 * DAY })));
    grid.apply(Command::Activate(assay_ledger::Format::V4));
    let seconds = grid.ledger.retention().map(|period| period.seconds);
    assert_eq!(seconds, Some(30 * DAY));
    assert_eq!(grid.order(Action::SetRetention { seconds, delete_older: false }), Outcome::Done);
    grid.let_pass(7 * DAY - 1);
    assert!(grid.has_result(1) && grid.ledger.upload(JobId(2)).is_some());
    grid.let_pass(3600);
    assert!(!grid.has_result(1) && grid.ledger.upload(JobId(2)).is_none());
}

#[test]
fn a_ledger_of_format_2_may_be_a_backup_so_nothing_expires_until_the_period_is_set_again() {
    let mut grid = Grid { ledger: Ledger::at_start_of_log(), ..Grid::new() };
    grid.run(1, 1000 * DAY);
    grid.apply(Command::SetRetention(Some(Retention { seconds: 30 * DAY, clock: 1023 * DAY })));
    grid.apply(Command::Activate(assay_ledger::Format::V4));
    grid.let_pass(8 * DAY);
    assert!(grid.has_result(1));
}
