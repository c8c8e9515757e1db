//! What follows a notary's run: whom it convicts, where it looks next, and when it fails the job.

use super::*;

const MAPPERS: [TaskId; 2] = [TaskId::new(0, 0), TaskId::new(0, 1)];

/// Two mappers, and a reducer whose seal is broken.
fn with_broken_seal() -> Grid {
    let mut grid = Grid::running(chain(&[
        (2, Edge::FanIn, ProofMethod::NextSeal),
        (1, Edge::AllToAll, ProofMethod::Seal),
    ]));
    grid.answer(0, MAPPERS[0], TRUTH);
    grid.answer(1, MAPPERS[1], LIE);
    grid.answer(2, LAST, LIE);
    grid.seal_task(LAST, false);
    grid
}

/// A notary runs the reducer, gets the same output, and names these mappers.
fn diagnose(grid: &mut Grid, blame: &[u32]) {
    let answer = grid.signed(NOTARY, LAST, LIE);
    grid.find(LAST, Finding::Ran { answer, blame: Some(blame.to_vec()), rejection: None });
}

fn causes(grid: &Grid) -> Vec<CaughtBy> {
    grid.ledger.convictions().iter().map(|conviction| conviction.caught_by).collect()
}

#[test]
fn a_broken_seal_leads_to_the_mapper_that_lied_and_to_nobody_else() {
    let mut grid = with_broken_seal();
    diagnose(&mut grid, &[1]);
    assert_eq!(MAPPERS.map(|id| grid.task(id).disputed), [false, true]);
    assert_eq!((grid.convicted(), grid.job().tally_round), (vec![], 0));
    grid.adjudicate(MAPPERS[1], TRUTH);
    assert_eq!((grid.convicted(), causes(&grid)), (vec![node(1)], vec![CaughtBy::Seal]));
    grid.answer(2, LAST, TRUTH);
    grid.seal_task(LAST, true);
    assert!(grid.finalizes());
}

#[test]
fn a_seal_that_breaks_with_nobody_to_blame_gets_one_new_key_and_then_fails_the_job() {
    let mut grid = with_broken_seal();
    grid.adjudicate(MAPPERS[1], LIE);
    diagnose(&mut grid, &[1]);
    assert_eq!((grid.job().tally_round, grid.task(LAST).seal, grid.failure()), (1, SealState::Unchecked, ""));
    assert_eq!(grid.seal(LIE, true), Outcome::Stale, "that was checked under the old key");
    grid.seal_task(LAST, false);
    diagnose(&mut grid, &[]);
    assert!(grid.failure().starts_with("the seal of task 0 of stage \"stage\" broke under two keys"));
    assert_eq!(grid.convicted(), []);
}

#[test]
fn a_new_key_undoes_every_seal_of_the_old_one_but_mends_no_rejection() {
    let mut grid = Grid::running(chain(&[(3, Edge::FanIn, ProofMethod::Seal)]));
    let [sealed, rejected, broken] = [0, 1, 2].map(|index| TaskId::new(0, index));
    grid.reject(0, rejected);
    for (task, holds) in [(sealed, true), (broken, false)] {
        grid.answer(0, task, TRUTH);
        grid.seal_task(task, holds);
    }
    grid.adjudicate(broken, TRUTH);
    assert!(!grid.task(sealed).proven);
    assert_eq!([sealed, rejected].map(|id| grid.task(id).seal), [SealState::Unchecked, SealState::Broken]);
}

#[test]
fn a_lie_that_a_task_rejects_does_not_fail_the_job() {
    let mut grid = Grid::new(ProofMethod::NotaryRun, ProofMethod::NotaryRun);
    grid.answer(0, FIRST, LIE);
    grid.reject(1, LAST);
    grid.reject(NOTARY, LAST);
    assert_eq!((grid.failure(), grid.task(LAST).adjudicated), ("", false));
    grid.adjudicate(FIRST, TRUTH);
    grid.adjudicate(LAST, TRUTH);
    assert_eq!((grid.failure(), grid.convicted()), ("", vec![node(0)]));
    assert_eq!(causes(&grid), [CaughtBy::NotaryRun]);
}

#[test]
fn a_notarys_rejection_of_proven_inputs_fails_the_job_and_convicts_who_claimed_otherwise() {
    let mut grid = Grid::new(ProofMethod::NotaryRun, ProofMethod::NotaryRun);
    grid.adjudicate(FIRST, TRUTH);
    grid.reject(0, LAST);
    grid.answer(1, LAST, LIE);
    grid.reject(NOTARY, LAST);
    assert!(grid.failure().contains("fails on a notary too"));
    assert_eq!((grid.convicted(), causes(&grid)), (vec![node(1)], vec![CaughtBy::Audit]));
}

#[test]
fn each_liar_is_convicted_once_and_the_worker_who_was_right_is_kept_as_a_signer() {
    let mut grid = Grid::sealed();
    for (who, variant) in [(0, LIE), (0, LIE), (1, TRUTH), (2, 2)] {
        grid.answer(who, FIRST, variant);
    }
    grid.adjudicate(FIRST, TRUTH);
    assert_eq!(grid.convicted(), [node(0), node(2)]);
    assert!(grid.task(FIRST).involves(AccountId(1)));
    let taints = Vec::from_iter(grid.job().taints.iter().map(|it| (it.conviction, it.worker, it.tainted[0])));
    assert_eq!(taints, [(0, node(0), 1), (1, node(2), 0)]);
}

#[test]
fn a_built_in_seal_is_not_doubted_for_a_failed_spot_check_or_a_replaced_output() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, TRUTH);
    grid.find(FIRST, Finding::SpotChecked { root: table(TRUTH).root(), passed: false });
    grid.adjudicate(FIRST, TRUTH);
    grid.answer(1, LAST, LIE);
    grid.seal(LIE, true);
    grid.adjudicate(LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(grid.finalizes() && grid.job().tally_round == 0);
}

#[test]
fn a_users_seal_is_not_doubted_when_it_has_caught_a_lie() {
    let mut grid = Grid::users(ProofMethod::NextSeal);
    grid.answer(0, FIRST, LIE);
    grid.find(FIRST, Finding::SpotChecked { root: table(LIE).root(), passed: false });
    grid.adjudicate(FIRST, TRUTH);
    grid.answer(1, LAST, LIE);
    grid.seal(LIE, false);
    grid.adjudicate(LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(grid.finalizes() && grid.job().tally_round == 0);
    assert_eq!(causes(&grid), [CaughtBy::SpotCheck, CaughtBy::Seal]);
}

/// Two mappers of a user's job, of which the second signs this variant. A notary's run of their reducer rejects, and blames neither.
fn with_unexplained_rejection(variant: u8) -> Grid {
    let stages = [(2, Edge::FanIn, ProofMethod::NextSeal), (1, Edge::AllToAll, ProofMethod::Seal)];
    let mut grid = Grid::running(with_users_seal(chain(&stages)));
    grid.answer(0, MAPPERS[0], TRUTH);
    grid.answer(1, MAPPERS[1], variant);
    grid.reject(2, LAST);
    reject_and_blame_nobody(&mut grid);
    assert_eq!((grid.failure(), MAPPERS.map(|id| grid.task(id).disputed)), ("", [true; 2]));
    MAPPERS.into_iter().for_each(|id| _ = grid.adjudicate(id, TRUTH));
    grid
}

fn reject_and_blame_nobody(grid: &mut Grid) {
    let answer = grid.rejection(NOTARY, LAST);
    grid.find(LAST, Finding::Ran { answer, blame: Some(Vec::new()), rejection: None });
}

#[test]
fn a_false_piece_that_a_users_tally_passes_and_the_kernel_rejects_does_not_fail_the_job() {
    let mut grid = with_unexplained_rejection(LIE);
    grid.answer(2, LAST, TRUTH);
    grid.seal_task(LAST, true);
    assert!(grid.finalizes() && grid.convicted() == [node(1)]);
}

#[test]
fn a_users_reducer_that_rejects_what_notaries_have_mapped_fails_its_job() {
    let mut grid = with_unexplained_rejection(TRUTH);
    reject_and_blame_nobody(&mut grid);
    assert!(grid.failure().contains("fails on a notary too") && grid.convicted().is_empty());
}

/// Among many liars, notaries diagnose many broken seals at once, and the first mapper that is replaced overtakes them all.
#[test]
fn a_diagnosis_names_its_liars_although_another_has_been_replaced_meanwhile() {
    for has_read_the_replacement in [false, true] {
        let mut grid = with_broken_seal();
        let early = grid.signed(NOTARY, LAST, LIE);
        grid.adjudicate(MAPPERS[1], TRUTH);
        let answer = if has_read_the_replacement { grid.signed(NOTARY, LAST, TRUTH) } else { early };
        grid.find(LAST, Finding::Ran { answer, blame: Some(vec![0, 1]), rejection: None });
        assert_eq!(MAPPERS.map(|id| grid.task(id).disputed), [true, false]);
        assert_eq!(grid.convicted(), [node(1)]);
    }
}
