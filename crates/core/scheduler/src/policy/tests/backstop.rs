//! The backstop alone: no estimate runs here, as if workers had fooled them all.

use assay_dataflow::Budget;
use assay_ledger::HandoverNote;
use assay_protocol::Missing;
use rand::{SeedableRng, rngs::StdRng};

use super::*;
use crate::{
    Effect, GridSize, allowance,
    backstop::{notes, observe, resume},
    step::rescue::overdue_tasks,
};

/// Lets a little more than so many allowances pass, and returns the attempts that were added meanwhile.
fn added_in(fixture: &mut Fixture, allowances: u32) -> Vec<(TaskId, AttemptKind, NodeId)> {
    let Fixture { state, job, ledger, .. } = fixture;
    let rng = &mut StdRng::seed_from_u64(state.last_attempt.0);
    let accounts = state.fleet.eligible_accounts().len() as u32;
    let one = allowance(&job.pipeline, job.input.bytes, 0, GridSize { accounts, notary_cores: 1, jobs: 1 });
    job.pipeline.tasks().for_each(|task| observe(state, job, task));
    (0..10 * allowances).for_each(|_| overdue_tasks(state, rng, ledger, job, one.mul_f64(0.101)));
    let added = state.effects.drain(..).map(|effect| match effect {
        Effect::Assign { to, assignment } => (assignment.task, assignment.kind, to),
        other => panic!("the backstop only adds attempts: {other:?}"),
    });
    added.collect()
}

/// The one attempt that the next allowance brings.
#[track_caller]
fn next_step(fixture: &mut Fixture) -> (TaskId, AttemptKind, NodeId) {
    let added = added_in(fixture, 1);
    assert_eq!(added.len(), 1, "{added:?}");
    added[0]
}

fn latest_attempt_lacks(fixture: &mut Fixture, sources: &[u32]) {
    let mut missing = Missing::all(8);
    (0..8).filter(|source| !sources.contains(source)).for_each(|source| missing.set(source, 0));
    fixture.state.note_progress(fixture.state.last_attempt, &missing);
}

#[test]
fn an_answer_that_never_comes_is_asked_of_another_account_and_then_of_a_notary() {
    let mut fixture = Fixture::sealed(1);
    let stalled = fixture.begin(0, MAPPER, AttemptKind::Produce);
    let (task, kind, worker) = next_step(&mut fixture);
    assert_eq!((task, kind), (MAPPER, AttemptKind::Produce));
    assert!(worker != node(0) && worker != node(NOTARY));
    assert_eq!(next_step(&mut fixture), (MAPPER, AttemptKind::Adjudicate, node(NOTARY)));
    assert_eq!(added_in(&mut fixture, 10), []);
    assert!(fixture.state.attempts.contains_key(&stalled));
}

#[test]
fn a_read_that_never_ends_has_the_task_run_again_though_the_notary_says_that_it_lacks_nothing() {
    let mut fixture = Fixture::sealed(1);
    fixture.commit_stage(0);
    fixture.commit(0, REDUCER, MB);
    fixture.commit(0, SHARD, MB);
    fixture.begin(NOTARY, REDUCER, AttemptKind::Seal);
    latest_attempt_lacks(&mut fixture, &[]);
    let steps = [(); 2].map(|()| next_step(&mut fixture)).map(|(task, kind, _)| (task, kind));
    assert_eq!(steps, [(REDUCER, AttemptKind::Restore), (REDUCER, AttemptKind::Adjudicate)]);
    // Nothing but the rescue needs that run.
    assert!(fixture.state.is_rescuer(&fixture.state.attempts[&fixture.state.last_attempt]));
}

/// The inputs that are made again for a reducer, when the notary that has taken it over reports these as lacking.
fn inputs_rescued_for(lacking: &[u32]) -> Vec<u32> {
    let mut fixture = Fixture::sealed(8);
    fixture.commit_stage(0);
    assert_eq!(added_in(&mut fixture, 2).last().unwrap().1, AttemptKind::Adjudicate);
    latest_attempt_lacks(&mut fixture, lacking);
    let (task, kind, _) = next_step(&mut fixture);
    assert_eq!((task.stage, kind), (0, AttemptKind::Restore));
    fixture.stage(MAPPER).waits.lacked.iter().copied().collect()
}

#[test]
fn the_inputs_that_a_notary_lacks_are_rescued_in_turn_or_all_if_it_names_none() {
    assert_eq!(inputs_rescued_for(&[2, 5]), [2, 5]);
    assert_eq!(inputs_rescued_for(&[]).len(), 8);
}

#[test]
fn an_overdue_audit_goes_to_a_notary_and_not_to_another_auditor() {
    let mut fixture = Fixture::fully_audited(1);
    [MAPPER, REDUCER, SHARD].into_iter().for_each(|task| fixture.commit(0, task, MB));
    fixture.log_draw(MAPPER, &[1, 2]);
    let added = added_in(&mut fixture, 1);
    assert!(added.contains(&(MAPPER, AttemptKind::Adjudicate, node(NOTARY))), "{added:?}");
    assert!(added.iter().all(|&(_, _, runner)| runner == node(NOTARY)), "{added:?}");
}

#[test]
fn rescues_take_a_sixteenth_of_the_accounts_and_one_run_for_each_notary() {
    let mut fixture = Fixture::sealed(200);
    (8..64).for_each(|worker| fixture.add_worker(worker, worker));
    let added = added_in(&mut fixture, 20);
    let count = |kind| added.iter().filter(|it| it.1 == kind).count();
    assert_eq!([AttemptKind::Produce, AttemptKind::Adjudicate].map(count), [4, 1]);
}

#[test]
fn other_answers_do_not_move_a_tasks_deadline() {
    let mut fixture = Fixture::sealed(8);
    added_in(&mut fixture, 0);
    fixture.stage(MAPPER).waits.advance(0.99);
    (1..8).for_each(|index| fixture.commit(0, TaskId::new(0, index), MB));
    added_in(&mut fixture, 0);
    let Fixture { state, job, ledger, .. } = &mut fixture;
    overdue_tasks(state, &mut StdRng::seed_from_u64(0), ledger, job, seconds(10));
    assert_eq!(state.attempts_at(JOB, MAPPER).count(), 1);
}

#[test]
fn no_time_passes_without_workers_or_without_notaries() {
    for absent in [&[NOTARY][..], &[0, 1, 2, 3, 4, 5, 6, 7]] {
        let mut fixture = Fixture::sealed(1);
        absent.iter().for_each(|&runner| fixture.change(runner, |it| it.cores = 0));
        assert_eq!(added_in(&mut fixture, 10), []);
        absent.iter().for_each(|&runner| fixture.change(runner, |it| it.cores = 1));
        assert_eq!(next_step(&mut fixture).1, AttemptKind::Produce);
    }
}

#[test]
fn an_allowance_covers_all_of_a_stages_bytes_and_fuel_on_slow_pcs() {
    let allowance_s = |kernel_seconds, accounts, jobs| {
        let mut pipeline = pipeline(100, [ProofMethod::NextSeal, ProofMethod::Seal, ProofMethod::Seal]);
        pipeline.stages[0].budget = Some(Budget { kernel_seconds, seal_seconds: 0, memory_bytes: 0 });
        allowance(&pipeline, 80 * MB, 0, GridSize { accounts, notary_cores: 1, jobs }).as_secs()
    };
    assert_eq!(allowance_s(0, 1000, 1), 60 + 100);
    assert_eq!(allowance_s(3600, 1000, 1), 60 + 100 + 3 * 3600);
    assert_eq!(allowance_s(3600, 25, 2), 60 + 2 * 4 * (100 + 3 * 3600));
}

#[test]
fn however_many_pcs_there_are_an_allowance_covers_handing_out_all_of_the_jobs_tasks() {
    let mut pipeline = pipeline(100, [ProofMethod::NextSeal, ProofMethod::Seal, ProofMethod::JointSeal]);
    pipeline.stages[2].tasks = 1_600_000;
    let grid = GridSize { accounts: 2_000_000, notary_cores: 1, jobs: 1 };
    assert_eq!([0, 1, 2].map(|stage| allowance(&pipeline, 0, stage, grid).as_secs()), [60 + 1600; 3]);
}

#[test]
fn a_new_leader_goes_on_with_a_rescue_and_keeps_its_attempts() {
    let mut fixture = Fixture::sealed(1);
    assert_eq!(next_step(&mut fixture).1, AttemptKind::Produce);
    fixture.apply(Command::HandOver(HandoverNote::Waits(notes(&fixture.state))));
    fixture.stage(MAPPER).waits = Default::default();
    resume(&mut fixture.state, &fixture.ledger);
    assert!(fixture.state.is_rescuer(&fixture.state.attempts[&fixture.state.last_attempt]));
    assert_eq!(next_step(&mut fixture).1, AttemptKind::Adjudicate);
}
