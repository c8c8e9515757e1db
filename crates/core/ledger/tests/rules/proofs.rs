//! What counts as proof, and what a job may be finalized with.

use super::*;

const SECOND: TaskId = TaskId::new(0, 1);
const THIRD_STAGE: TaskId = TaskId::new(2, 0);

fn persist(grid: &mut Grid, task: TaskId, variant: u8) -> Outcome {
    grid.find(task, Finding::Persisted { root: table(variant).root() })
}

#[test]
fn an_output_that_is_unchecked_or_broke_its_seal_is_never_final() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, LIE);
    let stale_key = Finding::Sealed { root: table(LIE).root(), tally_round: 1, holds: true };
    assert_eq!(grid.find(LAST, stale_key), Outcome::Stale);
    grid.seal(LIE, false);
    assert!(!grid.task(LAST).stored);
    assert_eq!(grid.seal(LIE, true), Outcome::Stale, "a second opinion does not mend a seal");
    persist(&mut grid, LAST, LIE);
    assert!(!grid.finalizes() && !grid.job().is_finished(LAST));
}

#[test]
fn a_seal_counts_only_in_a_sealed_stage_and_on_proven_inputs() {
    let sealed = (1, Edge::AllToAll, ProofMethod::Seal);
    let mut grid = Grid::running(chain(&[(1, Edge::FanIn, ProofMethod::NextSeal), sealed, sealed]));
    [FIRST, LAST, THIRD_STAGE].into_iter().for_each(|task| _ = grid.answer(0, task, TRUTH));
    for task in [FIRST, THIRD_STAGE] {
        assert_eq!(grid.seal_task(task, true), Outcome::Stale);
        assert_eq!(grid.find(task, Finding::Oversized { root: table(TRUTH).root() }), Outcome::Stale);
    }
    assert_eq!(grid.job().shown_counts(0).proven, 0);
    grid.seal_task(LAST, true);
    assert_eq!((grid.job().shown_counts(0).proven, grid.task(LAST).stored), (1, false));
    grid.seal_task(THIRD_STAGE, true);
    assert!(grid.finalizes());
}

#[test]
fn a_late_complaint_of_size_breaks_no_other_output_and_no_seal_that_holds() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, TRUTH);
    assert_eq!(grid.find(LAST, Finding::Oversized { root: table(LIE).root() }), Outcome::Stale);
    grid.seal(TRUTH, true);
    assert_eq!(grid.find(LAST, Finding::Oversized { root: table(TRUTH).root() }), Outcome::Stale);
    assert!(grid.finalizes());
}

#[test]
fn a_stored_lie_does_not_count_as_the_truth_being_stored() {
    let mut grid = Grid::new(ProofMethod::NotaryRun, ProofMethod::NotaryRun);
    grid.adjudicate(FIRST, TRUTH);
    grid.answer(0, LAST, LIE);
    persist(&mut grid, LAST, LIE);
    assert!(!grid.finalizes(), "no notary has run it");
    grid.adjudicate(LAST, TRUTH);
    assert_eq!(persist(&mut grid, LAST, LIE), Outcome::Stale);
    assert!(!grid.finalizes() && !grid.job().is_finished(LAST));
    persist(&mut grid, LAST, TRUTH);
    assert!(grid.finalizes());
}

#[test]
fn a_full_audit_on_unproven_inputs_proves_nothing() {
    let mut grid = Grid::new(ProofMethod::NotaryRun, ProofMethod::FullAudit(1));
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, TRUTH);
    grid.draw(LAST, TRUTH, &[2]);
    grid.answer(2, LAST, TRUTH);
    persist(&mut grid, LAST, TRUTH);
    assert!(!grid.finalizes());
    grid.adjudicate(FIRST, TRUTH);
    assert!(grid.finalizes());
}

#[test]
fn a_reader_is_proven_with_the_last_of_its_inputs_and_unproven_with_the_first() {
    for edge in [Edge::FanIn, Edge::AllToAll] {
        let mut grid = Grid::running(chain(&[
            (2, Edge::FanIn, ProofMethod::FullAudit(0)),
            (1, edge, ProofMethod::NotaryRun),
        ]));
        [FIRST, SECOND].into_iter().for_each(|task| _ = grid.answer(0, task, TRUTH));
        grid.adjudicate(LAST, TRUTH);
        grid.draw(FIRST, TRUTH, &[]);
        assert!(!grid.task(LAST).proven && grid.job().proven_producers(LAST).is_none());
        grid.draw(SECOND, TRUTH, &[]);
        assert!(grid.task(LAST).proven);
        let producers: Vec<_> =
            grid.job().proven_producers(LAST).unwrap().map(|output| output.task).collect();
        assert_eq!(producers, [FIRST, SECOND]);
        grid.answer(1, FIRST, LIE);
        assert!(!grid.task(LAST).proven);
    }
}

#[test]
fn a_proof_reaches_its_reader_without_waiting_for_the_rest_of_its_stage() {
    let mut grid = Grid::running(chain(&[(2, Edge::FanIn, ProofMethod::NotaryRun); 2]));
    grid.answer(0, FIRST, TRUTH);
    grid.adjudicate(LAST, TRUTH);
    grid.adjudicate(FIRST, TRUTH);
    assert!(grid.task(LAST).proven);
}

#[test]
fn a_listing_names_every_result_and_is_outdated_only_by_a_change_to_one() {
    let mut grid = Grid::running(chain(&[(2, Edge::FanIn, ProofMethod::NotaryRun); 2]));
    let other = TaskId::new(1, 1);
    [FIRST, SECOND].into_iter().for_each(|task| _ = grid.adjudicate(task, TRUTH));
    assert_eq!(grid.job().revision, 0);
    grid.adjudicate(LAST, 2);
    grid.adjudicate(other, 3);
    let listed = |skip| Vec::from_iter(grid.job().persisted_outputs(skip).map(|it| (it.task, it.root)));
    assert_eq!(listed(0), [(LAST, table(2).root()), (other, table(3).root())]);
    assert_eq!((listed(1).len(), grid.job().revision), (1, 2));

    persist(&mut grid, LAST, 2);
    assert!(!grid.finalizes(), "half of the result is not stored");
    persist(&mut grid, other, 3);
    assert!(grid.finalizes());
    assert_eq!(grid.job().tasks().count(), 0, "an ended job frees its tasks");
}

#[test]
fn an_open_audit_and_a_dispute_together_still_hold_a_job() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, TRUTH);
    grid.draw(FIRST, TRUTH, &[2]);
    grid.answer(1, LAST, TRUTH);
    grid.seal(TRUTH, true);
    grid.answer(3, FIRST, LIE);
    assert!(!grid.finalizes());
}

#[test]
fn only_the_signers_of_a_finalized_result_are_credited() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, LIE);
    grid.answer(1, LAST, LIE);
    grid.adjudicate(FIRST, TRUTH);
    grid.answer(2, LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(grid.finalizes());
    let credit = |id| grid.ledger.members().account(AccountId(id));
    assert_eq!([0, 1, 2].map(credit).map(|it| (it.proven_tasks, it.proven_bytes)), [(0, 0), (0, 0), (1, 1)]);
}

#[test]
fn replacing_a_proven_output_unproves_even_the_readers_of_its_unchanged_pieces() {
    let mut grid = Grid::running(chain(&[
        (1, Edge::FanIn, ProofMethod::Seal),
        (2, Edge::FanOut, ProofMethod::NotaryRun),
    ]));
    grid.write(0, FIRST, &[TRUTH, LIE]);
    grid.seal_task(FIRST, true);
    grid.adjudicate(LAST, TRUTH);
    assert!(grid.task(LAST).proven);
    grid.write(NOTARY, FIRST, &[TRUTH, TRUTH]);
    assert!(!grid.task(LAST).proven);
    grid.seal_task(FIRST, true);
    assert!(grid.task(LAST).proven);
}

#[test]
fn a_built_in_seal_waives_an_overdue_audit_of_its_own_output() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, TRUTH);
    grid.draw(LAST, TRUTH, &[2]);
    grid.seal(TRUTH, true);
    grid.end_audit(LAST, 2, Silence::Overdue);
    assert!(grid.finalizes());
}
