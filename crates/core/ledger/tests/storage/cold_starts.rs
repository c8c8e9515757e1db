//! No order to destroy outlives a cold start.

use super::*;
use assay_ledger::RetentionMark;

const VOID: Outcome = Outcome::Refused(Refusal::Overtaken);
const CONFIRM: Action = Action::Confirm { delete_older: true };

impl Grid {
    fn start_cold(&mut self, term: u64) {
        assert_eq!(self.apply(Command::ColdStart { term }), Outcome::Done);
    }

    pub fn order_without_tag(&mut self, action: Action) -> Outcome {
        let Command::Order(order) = self.draft(action) else { unreachable!() };
        self.apply(Command::Order(Box::new(Order { is_tagged: false, ..*order })))
    }
}

#[test]
fn no_result_or_upload_expires_between_a_cold_start_and_its_confirmation() {
    let mut grid = Grid::new();
    grid.run(1, 0);
    grid.open(2);
    grid.keep_results(DAY);
    grid.start_cold(7);
    assert_eq!(grid.keep_results(2 * DAY), Outcome::Done);
    grid.let_pass(100 * DAY);
    let refusal = Refusal::ResultsOlder { results: 1 };
    assert_eq!(grid.order(Action::Confirm { delete_older: false }), Outcome::Refused(refusal));
    grid.let_pass(1);
    assert!(
        grid.ledger.awaits_confirmation() && grid.has_result(1) && grid.ledger.upload(JobId(2)).is_some()
    );

    assert_eq!(grid.order(CONFIRM), Outcome::Done);
    grid.start_cold(7);
    grid.let_pass(1);
    assert!(!grid.has_result(1) && grid.ledger.upload(JobId(2)).is_none());
}

#[test]
fn orders_that_were_under_way_are_void_even_after_the_confirmation() {
    let mut grid = Grid::new();
    grid.run(1, 0);
    grid.open(2);
    let held = [
        Action::Delete(JobId(1)),
        Action::Abandon(JobId(2)),
        Action::DeleteForgotten(JobId(3)),
        Action::SetRetention { seconds: Some(1), delete_older: true },
        CONFIRM,
    ];
    let held = held.map(|action| grid.draft(action));
    grid.start_cold(7);
    for _ in 0..2 {
        for order in held.clone() {
            assert_eq!(grid.apply(order), VOID);
        }
        assert_eq!(grid.order(CONFIRM), Outcome::Done);
    }
}

#[test]
fn an_order_that_took_effect_before_a_cold_start_is_not_called_void() {
    let mut grid = Grid::new();
    let order = grid.draft(Action::SetRetention { seconds: Some(DAY), delete_older: false });
    grid.apply(order.clone());
    grid.start_cold(7);
    grid.keep_results(2 * DAY);
    assert_eq!(grid.apply(order), Outcome::Done);
    assert_eq!(grid.ledger.retention().unwrap().seconds, 2 * DAY);
}

#[test]
fn an_order_of_unknown_age_destroys_nothing_older_than_a_cold_start_even_after_the_confirmation() {
    let mut grid = Grid::new();
    grid.run(1, 0);
    grid.open(2);
    let older = grid.keep(5, &[], &[1]);
    grid.start_cold(7);
    for _ in 0..2 {
        for action in [
            Action::Delete(JobId(1)),
            Action::Abandon(JobId(2)),
            Action::DeleteForgotten(JobId(3)),
            Action::DeleteDataset(older),
        ] {
            assert_eq!(grid.order_without_tag(action), Outcome::Refused(Refusal::Untagged));
        }
        assert_eq!(grid.order(CONFIRM), Outcome::Done);
    }
    let newer = grid.keep(4, &[], &[1]);
    for action in [Action::Delete(JobId(4)), Action::DeleteDataset(newer)] {
        assert_eq!(grid.order_without_tag(action), Outcome::Done);
    }
    assert_eq!(grid.order(Action::Delete(JobId(1))), Outcome::Done);
}

#[test]
fn in_format_4_an_order_of_unknown_age_destroys_only_what_is_newer_than_an_unconfirmed_cold_start() {
    let mut grid = Grid::in_format_4();
    grid.run(1, 0);
    grid.open(2);
    grid.start_cold(7);
    grid.run(4, 0);
    assert_eq!(grid.order_without_tag(Action::Delete(JobId(4))), Outcome::Done);
    for outcome in [Outcome::Refused(Refusal::Untagged), Outcome::Done] {
        for action in [Action::Delete(JobId(1)), Action::Abandon(JobId(2)), Action::DeleteForgotten(JobId(3))]
        {
            assert_eq!(grid.order_without_tag(action), outcome);
        }
        grid.order(CONFIRM);
    }
}

#[test]
fn a_pause_in_a_log_of_format_3_replays_as_it_was_applied_and_ends_with_the_confirmation() {
    for pause in
        [Command::WentBack(1, 9), Command::Forgot(RetentionMark { setbacks: 0, edits: 2, edit_mark: 5 }, 9)]
    {
        let mut grid = Grid::new();
        grid.run(1, 0);
        grid.keep_results(DAY);
        let held = grid.draft(Action::Delete(JobId(1)));
        assert_eq!(grid.apply(pause), Outcome::Done);
        assert_eq!(grid.apply(held), VOID);
        grid.let_pass(2 * DAY);
        assert!(grid.has_result(1));

        grid.start_cold(7);
        grid.order(CONFIRM);
        grid.let_pass(1);
        assert!(!grid.has_result(1));
    }
}
