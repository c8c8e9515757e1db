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
    let contributions = grid.ledger.job(JOB).unwrap().contributions.leading.iter();
    assert_eq!(
        contributions.map(|it| (it.account.0, it.points)).collect::<Vec<_>>(),
        [(1, 300_000), (0, 2_000)]
    );
}

#[test]
fn a_built_in_stage_earns_as_much_on_compressed_parts_as_on_plain_ones() {
    let pipeline = Pipeline { parts: 1, ..pipeline(ProofMethod::NextSeal, ProofMethod::Seal) };
    let (mut grid, part) = (Grid::uploading(pipeline.clone()), PieceRef { hash: Hash([1; 32]), bytes: 2000 });
    let action = assay_ledger::Action::NoteUnpacked(JOB, vec![(part, 9000)]);
    let (token, request) = (Hash([0; 32]), Hash([0; 32]));
    grid.apply(Command::Order(
        assay_ledger::Order { token, request, edits_seen: 0, is_tagged: true, action }.into(),
    ));
    grid.apply(Command::Submit(Submission::bare(JOB, pipeline, vec![part], AuditPolicy::Weighted).into()));
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(grid.finalizes());
    assert_eq!([0, 1].map(|id| grid.ledger.members().account(AccountId(id)).points), [9, 9]);
}

/// What each run of an audited stage that declares a minute earns, if its accounts report so many milliseconds.
fn points_for(reports: &[Option<u64>]) -> u64 {
    let auditors = reports.len() as u8 - 1;
    let mut pipeline = pipeline(ProofMethod::FullAudit(auditors), ProofMethod::NotaryRun);
    pipeline.stages[0].budget = Some(Budget { kernel_seconds: 60, ..Budget::ORDINARY });
    let mut grid = Grid::running(pipeline);
    for (worker, report) in (0..).zip(reports) {
        let answer = grid.signed(worker, FIRST, TRUTH);
        let root = answer.commitment.body.root;
        let fuel = report.map(std::time::Duration::from_millis);
        grid.apply(Command::MeteredAnswer { answer, kind: AttemptKind::Produce, fuel });
        if worker == 0 {
            let auditors = (1..=auditors).map(|id| AccountId(id.into())).collect();
            grid.apply(Command::Draw { job: JOB, task: FIRST, root, auditors });
        }
    }
    grid.adjudicate(LAST, TRUTH);
    grid.find(LAST, Finding::Persisted { root: table(TRUTH).root() });
    assert!(grid.finalizes());
    let paid = &grid.ledger.job(JOB).unwrap().contributions.leading;
    assert!(paid.len() == reports.len() && paid.iter().all(|it| it.points == paid[0].points));
    paid[0].points
}

#[test]
fn points_go_by_the_fuel_that_was_used_and_no_account_can_raise_them_alone() {
    const HONEST: Option<u64> = Some(7_000);
    const GREEDY: Option<u64> = Some(u64::MAX);
    for reports in [
        &[HONEST, HONEST][..],
        &[GREEDY, HONEST],
        &[GREEDY, HONEST, GREEDY, HONEST],
        &[Some(0), HONEST, HONEST],
    ] {
        assert_eq!(points_for(reports), 7_000);
    }
    for unconfirmed in [&[GREEDY][..], &[None], &[GREEDY, None]] {
        assert_eq!(points_for(unconfirmed), 1_000);
    }
    assert_eq!(points_for(&[GREEDY, GREEDY]), 60_000);
}

/// Expected to fail: only those who ran a stage say what it used.
#[test]
#[should_panic(expected = "they have set their own pay")]
fn most_of_a_stages_accounts_together_cannot_set_its_pay() {
    assert_eq!(
        points_for(&[Some(u64::MAX), Some(u64::MAX), Some(7_000)]),
        7_000,
        "they have set their own pay"
    );
}
