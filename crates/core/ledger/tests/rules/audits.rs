//! Draws, silent auditors and spot checks.

use super::*;

fn audited(auditors: u8) -> Grid {
    let mut grid = Grid::new(ProofMethod::FullAudit(auditors), ProofMethod::NotaryRun);
    grid.answer(0, FIRST, LIE);
    grid
}

fn spot_check(grid: &mut Grid, variant: u8, passed: bool) -> Outcome {
    grid.find(FIRST, Finding::SpotChecked { root: table(variant).root(), passed })
}

#[test]
fn a_draw_that_was_made_for_another_output_does_not_count() {
    let mut grid = audited(1);
    assert_eq!(grid.draw(FIRST, TRUTH, &[1]), Outcome::Stale);
    assert_eq!(grid.job().auditors_owed(FIRST), Some(1));
}

#[test]
fn a_draw_of_too_few_usable_accounts_sends_the_task_to_a_notary() {
    let mut grid = audited(2);
    grid.apply(Command::Admin(Admin::Suspend { account: "2".into() }));
    grid.draw(FIRST, LIE, &[1, 2, 77]);
    assert_eq!((&grid.task(FIRST).auditors[..], grid.task(FIRST).disputed), (&[AccountId(1)][..], true));
    grid.answer(1, FIRST, LIE);
    assert_eq!((grid.task(FIRST).proven, grid.job().auditors_owed(FIRST)), (false, None));
}

#[test]
fn a_sampled_audit_may_be_skipped_but_once_drawn_is_never_waived() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, LIE);
    grid.answer(0, LAST, LIE);
    grid.draw(LAST, LIE, &[]);
    assert!(!grid.task(LAST).disputed);

    grid.draw(FIRST, LIE, &[1]);
    grid.end_audit(FIRST, 1, Silence::Unanswered);
    assert_eq!((grid.task(FIRST).disputed, grid.job().auditors_owed(FIRST)), (false, Some(1)));
    grid.draw(FIRST, LIE, &[]);
    assert!(grid.task(FIRST).disputed, "nobody was left to replace the silent auditor");
}

#[test]
fn a_starved_auditor_is_replaced_by_a_notary_and_not_by_a_new_draw() {
    let mut grid = audited(1);
    grid.draw(FIRST, LIE, &[1]);
    assert_eq!(grid.end_audit(FIRST, 2, Silence::Starved), Outcome::Stale, "it was not drawn");
    grid.end_audit(FIRST, 1, Silence::Starved);
    assert_eq!((grid.task(FIRST).disputed, grid.job().auditors_owed(FIRST)), (true, None));
}

#[test]
fn no_auditor_is_drawn_for_what_a_notary_has_run_or_sealed() {
    let mut grid = Grid::sealed();
    grid.adjudicate(FIRST, TRUTH);
    grid.answer(0, LAST, TRUTH);
    assert_eq!([FIRST, LAST].map(|id| grid.job().auditors_owed(id)), [None, Some(0)]);
    grid.seal(TRUTH, true);
    assert_eq!(grid.job().auditors_owed(LAST), None);
}

#[test]
fn a_full_audit_proves_nothing_until_it_is_drawn_complete_and_unanimous() {
    let mut grid = audited(0);
    assert!(!grid.task(FIRST).proven, "a sampled audit may yet be drawn");
    grid.draw(FIRST, LIE, &[]);
    assert!(grid.task(FIRST).proven);

    let mut grid = audited(1);
    grid.draw(FIRST, LIE, &[1, 2]);
    grid.answer(1, FIRST, LIE);
    assert!(!grid.task(FIRST).proven, "an auditor has yet to answer");
    grid.answer(2, FIRST, TRUTH);
    assert!(!grid.task(FIRST).proven, "an auditor disagrees");
    grid.answer(3, FIRST, LIE);
    assert!(!grid.task(FIRST).proven, "a later agreement does not end the dispute");
    grid.adjudicate(FIRST, TRUTH);
    assert_eq!((grid.task(FIRST).proven, grid.convicted()), (true, [0, 1, 3].map(node).to_vec()));
}

#[test]
fn reducers_may_read_a_mapper_only_after_a_spot_check_of_that_output_has_passed() {
    let mut grid = Grid::sealed();
    assert!(!grid.job().awaits_spot_check(FIRST), "it has no output");
    grid.answer(0, FIRST, TRUTH);
    assert_eq!(spot_check(&mut grid, LIE, true), Outcome::Stale);
    assert!(grid.job().awaits_spot_check(FIRST) && !grid.job().is_cleared(FIRST));
    spot_check(&mut grid, TRUTH, true);
    assert!(grid.job().is_cleared(FIRST) && grid.job().is_cleared(LAST) && !grid.task(FIRST).proven);
    assert_eq!(spot_check(&mut grid, TRUTH, false), Outcome::Stale, "it is checked once");
}

#[test]
fn a_spot_check_can_open_a_dispute_but_never_ends_one() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, LIE);
    spot_check(&mut grid, LIE, false);
    assert_eq!(spot_check(&mut grid, LIE, true), Outcome::Stale);
    assert!(grid.task(FIRST).disputed && !grid.job().is_cleared(FIRST) && grid.convicted().is_empty());
    grid.adjudicate(FIRST, TRUTH);
    assert!(grid.job().is_cleared(FIRST));
    assert_eq!(grid.ledger.convictions()[0].caught_by, CaughtBy::SpotCheck);
}
