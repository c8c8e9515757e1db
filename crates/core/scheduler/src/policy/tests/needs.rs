//! What is asked of the notaries, whose links and cores are the scarcest.

use super::*;
use crate::{
    params::{BROKEN_SEALS_TOLERATED, WORKER_FAILURES_MAX},
    policy::needs::{self, Readiness, TaskNeeds},
};

fn needs_of(fixture: &Fixture, task: TaskId) -> Vec<AttemptKind> {
    TaskNeeds::of(&fixture.state, &fixture.job, task).kinds().collect()
}

#[test]
fn a_notary_takes_a_task_after_five_failures() {
    let mut fixture = Fixture::sealed(1);
    let needs = [WORKER_FAILURES_MAX - 1, WORKER_FAILURES_MAX].map(|failures| {
        fixture.state.task_mut(JOB, MAPPER).failures = failures;
        needs_of(&fixture, MAPPER)
    });
    assert_eq!(needs, [[AttemptKind::Produce], [AttemptKind::Adjudicate]]);
}

#[test]
fn an_output_is_sealed_once_and_only_when_its_seal_would_prove_it() {
    let mut fixture = Fixture::sealed(1);
    assert_eq!(needs_of(&fixture, REDUCER), [AttemptKind::Produce]);
    (0..3).for_each(|stage| fixture.commit_stage(stage));
    assert_eq!((needs_of(&fixture, REDUCER), needs_of(&fixture, SHARD)), (vec![AttemptKind::Seal], vec![]));
    fixture.seal(REDUCER);
    assert_eq!((needs_of(&fixture, REDUCER), needs_of(&fixture, SHARD)), (vec![], vec![AttemptKind::Seal]));
}

#[test]
fn a_leaving_worker_hands_over_an_output_until_it_is_sealed() {
    let mut fixture = Fixture::sealed(1);
    (0..3).for_each(|stage| fixture.commit_stage(stage));
    let hands_over = |it: &Fixture, task| needs::needs_handing_over(&it.state, &it.job, task);
    assert!(!hands_over(&fixture, SHARD));
    fixture.change(0, |worker| worker.leaving = true);
    assert!(hands_over(&fixture, SHARD), "its seal cannot be checked yet, but will be");
    fixture.seal(REDUCER);
    fixture.seal(SHARD);
    assert!(!hands_over(&fixture, SHARD) && !hands_over(&fixture, MAPPER));
}

/// Otherwise a job would wait for ever for inputs that nobody restores, since no task needs them.
#[test]
fn sealing_needs_only_the_output_and_publishing_needs_no_holder_at_all() {
    let mut fixture = Fixture::sealed(1);
    (0..3).for_each(|stage| fixture.commit_stage(stage));
    let can_fetch = |it: &Fixture, kind| needs::can_fetch(&it.state, &it.job, SHARD, kind);
    fixture.state.task_mut(JOB, REDUCER).available = false;
    assert!(can_fetch(&fixture, AttemptKind::Seal) && !can_fetch(&fixture, AttemptKind::Restore));
    fixture.state.task_mut(JOB, SHARD).is_held = false;
    assert!(can_fetch(&fixture, AttemptKind::Publish) && !can_fetch(&fixture, AttemptKind::Seal));
}

#[test]
fn a_task_that_a_notary_proves_by_running_it_goes_to_a_worker_first() {
    let mut fixture = Fixture::new(pipeline(1, [ProofMethod::NotaryRun; 3]));
    assert_eq!(needs_of(&fixture, MAPPER), [AttemptKind::Produce]);
    fixture.commit(0, MAPPER, MB);
    assert_eq!(needs_of(&fixture, MAPPER), [AttemptKind::Adjudicate]);
}

#[test]
fn a_dispute_does_not_wait_for_the_diagnosis_of_other_tasks_seals() {
    let mut fixture = Fixture::sealed(1);
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    (fixture.job.stages[1].broken, fixture.stage(REDUCER).adjudicating) = (BROKEN_SEALS_TOLERATED + 1, 1);
    assert_eq!(needs::start(&fixture.state, &fixture.job, REDUCER, AttemptKind::Adjudicate), Readiness::Now);
}

#[test]
fn sealing_stops_while_most_seals_break() {
    let readiness = |(broken, proven)| {
        let mut fixture = Fixture::sealed(1);
        (0..2).for_each(|stage| fixture.commit_stage(stage));
        (fixture.job.stages[1].broken, fixture.job.stages[1].proven) = (broken, proven);
        needs::start(&fixture.state, &fixture.job, REDUCER, AttemptKind::Seal)
    };
    let many = BROKEN_SEALS_TOLERATED + 1;
    let expected = [Readiness::Now, Readiness::Later, Readiness::Now];
    assert_eq!([(many - 1, 0), (many, 0), (many, many)].map(readiness), expected);
}

/// The run would read the very mapper that may be about to be replaced, and would have to be repeated.
#[test]
fn a_broken_seal_is_not_diagnosed_while_a_mapper_is_disputed() {
    let mut fixture = Fixture::sealed(1);
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    let is_ready = |it: &Fixture| needs::is_ready(&it.state, &it.job, REDUCER, AttemptKind::Adjudicate);
    fixture.stage(MAPPER).summary.is_undisputed = false;
    assert!(is_ready(&fixture));
    let finding = Finding::Sealed { root: fixture.root(REDUCER), tally_round: 0, holds: false };
    fixture.apply(Command::Finding { job: JOB, task: REDUCER, finding, at: 0 });
    assert!(!is_ready(&fixture));
    fixture.stage(MAPPER).summary.is_undisputed = true;
    assert!(is_ready(&fixture));
}

fn break_seal(fixture: &mut Fixture) {
    let finding = Finding::Sealed { root: fixture.root(REDUCER), tally_round: 0, holds: false };
    fixture.apply(Command::Finding { job: JOB, task: REDUCER, finding, at: 0 });
}

#[test]
fn a_broken_seal_is_diagnosed_while_a_convicts_other_mappers_are_made_again() {
    let mut fixture = Fixture::sealed(1);
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    break_seal(&mut fixture);
    let summary = &mut fixture.stage(MAPPER).summary;
    (summary.all_current, summary.is_undisputed) = (false, true);
    assert_eq!(needs::start(&fixture.state, &fixture.job, REDUCER, AttemptKind::Adjudicate), Readiness::Now);
}

#[test]
fn notaries_diagnose_a_few_seals_at_a_time_and_one_more_for_each_conviction() {
    let readiness = |(adjudicating, convictions)| {
        let mut fixture = Fixture::sealed(1);
        (0..2).for_each(|stage| fixture.commit_stage(stage));
        break_seal(&mut fixture);
        fixture.stage(MAPPER).summary.is_undisputed = true;
        (fixture.stage(REDUCER).adjudicating, fixture.job.stages[0].convictions) =
            (adjudicating, convictions);
        needs::start(&fixture.state, &fixture.job, REDUCER, AttemptKind::Adjudicate)
    };
    let few = BROKEN_SEALS_TOLERATED;
    let expected = [Readiness::Now, Readiness::Later, Readiness::Now];
    assert_eq!([(few - 1, 0), (few, 0), (few, 1)].map(readiness), expected);
}

#[test]
fn a_table_is_made_by_a_notary_if_notaries_cannot_run_a_task_that_reads_it() {
    let mut plan = pipeline(1, [ProofMethod::NextSeal, ProofMethod::Seal, ProofMethod::JointSeal]);
    plan.stages[2].extras.push(Extra::Witness);
    let mut fixture = Fixture::new(plan);
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    let runs = [1, 10].map(|failures| {
        for _ in 0..failures {
            fixture.fail_on_notary(SHARD, AttemptKind::Adjudicate, assay_protocol::FailureKind::Program);
        }
        crate::policy::needs::TaskNeeds::of(&fixture.state, &fixture.job, REDUCER).run
    });
    assert_eq!(runs, [None, Some(AttemptKind::Adjudicate)]);
}
