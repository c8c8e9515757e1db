//! What the coordinators' lists do to a ledger that has gone back.

use assay_ledger::{Admin, Publication};

use super::*;

fn with_result() -> Grid {
    let mut grid = Grid::new(ProofMethod::NextSeal, ProofMethod::Seal);
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(grid.finalizes());
    grid.apply(Command::Admin(Admin::Invite {
        invitation: Hash::of(b"eve"),
        account: "eve".into(),
        expires: None,
    }));
    grid
}

/// Publishes the result and pardons Eve, and returns the ledger as it then is.
fn admit(grid: &mut Grid) -> Ledger {
    let page = Publication { title: "a".into(), description: String::new(), at: 1 };
    grid.apply(Command::SetPublication(JOB, Some(page)));
    grid.apply(Command::Admin(Admin::Pardon { account: "eve".into(), convictions: 99, suspensions: 99 }));
    grid.ledger.clone()
}

fn bar(grid: &mut Grid) -> Ledger {
    grid.apply(Command::SetPublication(JOB, None));
    grid.apply(Command::Admin(Admin::Suspend { account: "eve".into() }));
    grid.ledger.clone()
}

fn restore(grid: &mut Grid, backup: &Ledger) {
    grid.ledger = backup.clone();
    grid.apply(Command::ColdStart { term: 1 << 31 });
}

fn recall(grid: &mut Grid, last_seen: &Ledger) {
    for (subject, listed) in last_seen.standings() {
        grid.apply(Command::Recall(subject.clone(), listed));
        assert!(grid.ledger.due_recall(&subject, listed).is_none(), "it would be logged for ever");
    }
}

fn are_barred(grid: &Grid) -> [bool; 2] {
    let members = grid.ledger.members();
    [grid.ledger.published(JOB).is_none(), members.account(members.find("eve").unwrap()).suspended]
}

#[test]
fn the_latest_list_decides_in_whatever_order_the_lists_come() {
    let mut grid = with_result();
    let days = [admit, bar, admit, bar, admit].map(|order| order(&mut grid));
    for lists in (0..125).map(|n| [n % 5, n / 5 % 5, n / 25]) {
        restore(&mut grid, &days[0]);
        lists.iter().for_each(|&day| recall(&mut grid, &days[day]));
        assert_eq!(are_barred(&grid), [lists.iter().max().unwrap() % 2 == 1; 2], "{lists:?}");
    }
}

#[test]
fn no_list_undoes_what_was_ordered_after_the_restore() {
    let mut grid = with_result();
    let days = [admit, bar, admit, bar, admit].map(|order| order(&mut grid));
    for (late, is_barred) in days.iter().flat_map(|day| [(day, false), (day, true)]) {
        restore(&mut grid, &days[0]);
        recall(&mut grid, &days[1]);
        _ = if is_barred { bar(&mut grid) } else { admit(&mut grid) };
        recall(&mut grid, late);
        assert_eq!(are_barred(&grid), [is_barred; 2]);
    }
}

#[test]
fn a_result_that_a_list_has_hidden_is_kept_until_somebody_unpublishes_it() {
    let mut grid = with_result();
    let [backup, list] = [admit, bar].map(|order| order(&mut grid));
    restore(&mut grid, &backup);
    recall(&mut grid, &list);
    assert!(grid.ledger.published(JOB).is_none());
    assert_eq!(grid.ledger.job(JOB).unwrap().publication, backup.job(JOB).unwrap().publication);
    assert_eq!(grid.apply(Command::Delete(JOB)), Outcome::Refused(Refusal::Published));
    bar(&mut grid);
    assert_eq!(grid.apply(Command::Delete(JOB)), Outcome::Done);
}

#[test]
fn a_bar_that_a_restore_has_brought_back_outlasts_the_next_restore() {
    let mut grid = with_result();
    let days = [admit, bar, admit].map(|order| order(&mut grid));
    restore(&mut grid, &days[1]);
    recall(&mut grid, &days[2]);
    let latest = bar(&mut grid);
    restore(&mut grid, &days[0]);
    [&days[2], &latest].into_iter().for_each(|list| recall(&mut grid, list));
    assert_eq!(are_barred(&grid), [true; 2]);
}
