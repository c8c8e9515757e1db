//! What work is worth.

use assay_dataflow::Budget;

use super::*;

#[test]
fn points_go_by_declared_work_and_making_an_output_again_earns_none() {
    let mut pipeline = pipeline(ProofMethod::NextSeal, ProofMethod::Seal);
    for (stage, kernel_seconds) in pipeline.stages.iter_mut().zip([2, 300]) {
        stage.budget = Some(Budget { kernel_seconds, ..Budget::ORDINARY });
    }
    let mut grid = Grid::running(pipeline);
    // Worker 0 makes its output three times, and worker 2 makes it too, without having been drawn to.
    for worker in [0, 0, 0, 2] {
        grid.answer(worker, FIRST, TRUTH);
    }
    grid.answer(1, LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(grid.finalizes());
    let accounts = [0, 1, 2].map(|id| grid.ledger.members().account(AccountId(id)));
    assert_eq!(accounts.map(|it| (it.proven_tasks, it.points)), [(3, 2_000), (1, 300_000), (1, 0)]);
    let contributions = grid.ledger.job(JOB).unwrap().contributions.iter();
    assert_eq!(
        contributions.map(|it| (it.account.0, it.points)).collect::<Vec<_>>(),
        [(1, 300_000), (0, 2_000)]
    );
}

/// Expected to fail: the ledger has no measure of a run's work that it could trust.
#[test]
#[should_panic(expected = "declared fuel was paid for")]
fn a_job_that_ends_at_once_does_not_earn_minutes_of_work() {
    let mut pipeline = pipeline(ProofMethod::NextSeal, ProofMethod::Seal);
    pipeline.stages.iter_mut().for_each(|stage| stage.budget = Some(Budget::ORDINARY));
    let mut grid = Grid::running(pipeline);
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(grid.finalizes());
    assert!(grid.ledger.members().account(AccountId(0)).points < 60_000, "declared fuel was paid for");
}
