//! Which commitments get a sampled audit.

use super::*;

#[test]
fn a_newcomers_first_cheap_commitment_is_audited_more_often_than_the_rest() {
    let mut grid = grid(400);
    let mut model = tidewater_job(1e9, 2000, 1, 1).with_proof_method(ProofMethod::FullAudit(0));
    model.stages[1].edge = Edge::FanIn;
    let job = run(&mut grid, model);
    // A quarter of 400, and 3% of 1,600.
    let audits = attempts(&grid, job, 0, AttemptKind::Audit).len();
    assert!((115..185).contains(&audits), "{audits}");
}

#[test]
fn an_account_with_proven_work_is_no_newcomer_even_to_a_new_leader() {
    let mut grid = grid(100);
    let mut model = tidewater_job(1e8, 400, 1, 1).with_proof_method(ProofMethod::FullAudit(0));
    model.stages[1].edge = Edge::FanIn;
    run(&mut grid, model.clone());
    grid.fail_over();
    grid.run_for(MINUTE);
    let job = run(&mut grid, model);
    // 3% of 400. As newcomers they would have about 34.
    let audits = attempts(&grid, job, 0, AttemptKind::Audit).len();
    assert!((1..22).contains(&audits), "{audits}");
}

#[test]
fn a_sealed_job_does_not_wait_for_a_sampled_audit() {
    let mut grid = grid(10);
    let job = grid.submit(job(1e8, 2, 2).with_audit_rate(1.0));
    wait(&mut grid, |grid| !attempts(grid, job, 1, AttemptKind::Audit).is_empty());
    let auditor = attempts(&grid, job, 1, AttemptKind::Audit)[0].who;
    grid.set_behaviour(auditor, Behaviour::StallsIn(1));
    assert!(grid.run_until(MINUTE, |grid| grid.is_right(job)));
}

#[test]
fn a_newcomers_mapper_is_audited_no_more_often() {
    let mut grid = grid(200);
    let job = run(&mut grid, tidewater_job(1e10, 200, 20, 20));
    let audits = attempts(&grid, job, 0, AttemptKind::Audit).len();
    assert!((1..20).contains(&audits), "{audits}");
}

/// How often the notaries send the input of 40 tasks, which six accounts each audit, and how many of those they run.
fn input_sent_to_auditors(first_producer: Behaviour) -> (f64, u64) {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(250), ..Timing::default() });
    grid.add_notary(MachineModel::NOTARY.with_links_times(0.1));
    add(&mut grid, 300, MachineModel::HOME);
    let mut model = job(4e9, 40, 1).with_proof_method(ProofMethod::FullAudit(6));
    model.stages.drain(1..3);
    (model.stages[1].proof_method, model.stages[0].forward_bytes) = (ProofMethod::NotaryRun, 10_000);
    let (input_bytes, job) = (model.input_bytes, grid.submit(model.with_tasks_of(60, 0..1)));
    let first = producer(&mut grid, job, FIRST_MAPPER);
    grid.set_behaviour(first, first_producer);
    finish(&mut grid, job);
    let runs = attempts(&grid, job, 0, AttemptKind::Adjudicate).len() as u64;
    (grid.totals().input_bytes_from_notaries as f64 / input_bytes as f64, runs)
}

#[test]
fn auditors_take_turns_at_the_workers_copies_of_the_input_and_a_withholder_gains_nothing() {
    for (times, notary_runs) in
        [Behaviour::Honest, Behaviour::SendsInputSlowly(1.0)].map(input_sent_to_auditors)
    {
        assert!(times < 2.0 && notary_runs == 0, "{times} times, and {notary_runs} runs");
    }
}
