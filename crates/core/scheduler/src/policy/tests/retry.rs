//! What a failure counts for.

use assay_protocol::{FailureKind, PieceRange, Report};
use rand::{SeedableRng, rngs::StdRng};

use super::*;
use crate::{
    Effect, Outage, SchedulerEvent, events,
    policy::{retry, verdicts},
};

/// An auditor that was waited for could hold up a full audit for ever, by always claiming an outage.
#[test]
fn a_workers_claim_of_an_outage_is_waited_out_unless_it_is_an_auditor() {
    let mut fixture = Fixture::fully_audited(1);
    let is_waited_out = [AttemptKind::Produce, AttemptKind::Audit].map(|kind| {
        let attempt = fixture.begin(1, MAPPER, kind);
        retry::is_waited_out(&fixture.state, &fixture.state.attempts[&attempt], FailureKind::Unavailable)
    });
    assert_eq!(is_waited_out, [true, false]);
}

/// Otherwise a task that fits on no worker would wait for ever.
#[test]
fn a_full_disk_is_waited_out_only_if_other_outputs_take_over_half_of_it() {
    let is_waited_out = [40, 60].map(|percent_held| {
        let mut fixture = Fixture::sealed(2);
        fixture.commit(1, TaskId::new(0, 1), DISK_BYTES / 100 * percent_held);
        let attempt = fixture.begin(1, MAPPER, AttemptKind::Produce);
        retry::is_waited_out(&fixture.state, &fixture.state.attempts[&attempt], FailureKind::DiskFull)
    });
    assert_eq!(is_waited_out, [false, true]);
}

/// While the notaries are out, no attempt runs late. So a worker must not be able to say that they are.
#[test]
fn only_a_notarys_recent_word_shows_that_the_notaries_are_out() {
    let are_out = |is_from_notary, kind: FailureKind, age_s| {
        let Fixture { mut state, .. } = Fixture::sealed(1);
        let (error, date) = (kind.because("it says so"), state.date());
        state.job_mut(JOB).outage = Some(Outage { error, is_from_notary, since: date, latest: date });
        state.now = seconds(age_s);
        retry::are_notaries_out(&state, JOB)
    };
    assert!(are_out(true, FailureKind::Unavailable, 60) && !are_out(true, FailureKind::Unavailable, 61));
    assert!(!are_out(false, FailureKind::Unavailable, 0) && !are_out(true, FailureKind::DiskFull, 0));
}

/// Probation would take honest workers out of use just when the notaries' overload has already slowed the job.
#[test]
fn one_account_alone_is_on_probation_for_claiming_an_outage_and_those_who_confirm_it_are_not() {
    let mut fixture = Fixture::sealed(4);
    let is_on_probation = [1, 1, 2, 3].map(|worker| {
        let attempt = fixture.begin(worker, MAPPER, AttemptKind::Produce);
        let report = Report::GaveUp { attempt, error: FailureKind::Unavailable.because("no notary answers") };
        let event = SchedulerEvent::Report { runner: node(worker), report };
        events::handle(&mut fixture.state, &mut StdRng::seed_from_u64(0), &fixture.ledger, event);
        fixture.runner(worker).is_on_probation
    });
    assert_eq!(is_on_probation, [true, true, false, false]);
}

/// A lie must not be able to fail a job, but a task that is sealed against the job's input cannot wait for its mappers' proof.
#[test]
fn a_job_cannot_fail_at_a_task_until_its_inputs_are_proven() {
    let mut fixture = Fixture::sealed(1);
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    assert!(retry::reads_unproven_input(&fixture.job, SHARD));
    assert!(!retry::reads_unproven_input(&fixture.job, REDUCER));
    fixture.seal(REDUCER);
    assert!(!retry::reads_unproven_input(&fixture.job, SHARD));
}

#[test]
fn an_output_is_not_said_to_fit_nowhere_while_a_notary_is_away() {
    let mut fixture = Fixture::sealed(1);
    let here: Vec<_> =
        fixture.state.fleet.iter().filter(|it| it.is_notary()).map(|it| (MAPPER, it.id())).collect();
    fixture.state.job_mut(JOB).too_large_for.extend(&here);
    let fits_nowhere = [here.len(), here.len() + 1].map(|listed| {
        fixture.state.notaries_listed = listed;
        retry::fits_no_notary(&fixture.state, &fixture.job, MAPPER)
    });
    assert_eq!(fits_nowhere, [true, false]);
}

/// Otherwise liars that are caught one after another could make a job fail.
#[test]
fn a_notarys_finding_that_was_overtaken_by_a_replaced_input_is_no_failure() {
    use rand::{SeedableRng, rngs::StdRng};

    const LIARS: u8 = 40;
    let failures = |is_overtaken: bool| {
        let mut pipeline = pipeline(1, [ProofMethod::NextSeal, ProofMethod::Seal, ProofMethod::Seal]);
        (pipeline.parts, pipeline.stages[0].tasks) = (LIARS.into(), LIARS.into());
        let (mut fixture, mapper) = (Fixture::new(pipeline), |liar: u8| TaskId::new(0, liar.into()));
        (8..LIARS).for_each(|liar| fixture.add_worker(liar, liar));
        (0..LIARS).for_each(|liar| fixture.commit(liar, mapper(liar), MB));
        for liar in 0..LIARS {
            let proposal =
                crate::ProposalId::Outcome(fixture.begin(NOTARY, REDUCER, AttemptKind::Adjudicate));
            if is_overtaken {
                let answer = fixture.answer(NOTARY, mapper(liar), 2 * MB);
                let finding = Finding::Ran { answer, blame: None, rejection: None };
                fixture.apply(Command::Finding { job: JOB, task: mapper(liar), finding, at: 0 });
            }
            let refused = crate::SchedulerEvent::Decided { proposal, outcome: Some(Outcome::Stale) };
            crate::events::handle(
                &mut fixture.state,
                &mut StdRng::seed_from_u64(0),
                &fixture.ledger,
                refused,
            );
        }
        fixture.state.task(JOB, REDUCER).notary_failures
    };
    assert_eq!(failures(true), 0);
    assert!(failures(false) >= crate::params::NOTARY_FAILURES_MAX);
}

/// Honest outputs of skewed reads can be too long, and the run that would show them to be honest needs more room than their seal.
#[test]
fn an_output_that_is_too_long_is_sealed_once_a_notary_has_had_no_room_even_to_hash_it() {
    let mut fixture = Fixture::sealed(1);
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    let finding = Finding::Oversized { root: fixture.root(REDUCER) };
    fixture.apply(Command::Finding { job: JOB, task: REDUCER, finding, at: 0 });
    let assign = |fixture: &mut Fixture, kind| {
        attempts::assign(&mut fixture.state, &fixture.job, REDUCER, kind, node(NOTARY));
        let Some(Effect::Assign { assignment, .. }) = fixture.state.effects.pop() else { panic!() };
        assignment
    };
    for (kept, is_waived) in [(PieceRange::ALL, false), (PieceRange::ALL, false), (verdicts::NO_PIECES, true)]
    {
        let run = assign(&mut fixture, AttemptKind::Adjudicate);
        assert_eq!(run.kept, kept);
        assert_eq!(fixture.job.has_plan(run.plan), kept == PieceRange::ALL, "whether a new leader adopts it");
        let report =
            Report::GaveUp { attempt: run.attempt, error: FailureKind::DiskFull.because("it is full") };
        let event = SchedulerEvent::Report { runner: node(NOTARY), report };
        events::handle(&mut fixture.state, &mut StdRng::seed_from_u64(0), &fixture.ledger, event);
        let is_waiver =
            |it: &Effect| matches!(it, Effect::Propose { command: Command::WaiveLength(JOB, REDUCER), .. });
        assert_eq!(fixture.state.effects.iter().any(is_waiver), is_waived);
    }
    fixture.apply(Command::WaiveLength(JOB, REDUCER));
    assert!(assign(&mut fixture, AttemptKind::Seal).is_patient);
}

#[test]
fn a_dissent_fails_no_job_whose_output_is_too_large_for_every_notary_to_keep() {
    let mut pipeline = pipeline(1, [ProofMethod::FullAudit(2); 3]);
    pipeline.stages[0].budget =
        Some(assay_dataflow::Budget { kernel_seconds: 1, seal_seconds: 1, memory_bytes: MB });
    let mut fixture = Fixture::new(pipeline);
    fixture.commit(0, MAPPER, MB);
    fixture.log_draw(MAPPER, &[1, 2]);
    fixture.apply(Command::Answer { answer: fixture.answer(1, MAPPER, 2 * MB), kind: AttemptKind::Audit });
    for (kept, has_failed) in
        [(PieceRange::ALL, false), (PieceRange::ALL, false), (verdicts::NO_PIECES, true)]
    {
        attempts::assign(&mut fixture.state, &fixture.job, MAPPER, AttemptKind::Adjudicate, node(NOTARY));
        let Some(Effect::Assign { assignment, .. }) = fixture.state.effects.pop() else { panic!() };
        assert_eq!(assignment.kept, kept);
        let error = FailureKind::OutputTooLarge.because("it has come to 125 MB");
        let report = Report::GaveUp { attempt: assignment.attempt, error };
        let event = SchedulerEvent::Report { runner: node(NOTARY), report };
        events::handle(&mut fixture.state, &mut StdRng::seed_from_u64(0), &fixture.ledger, event);
        let is_failure = |it: &Effect| matches!(it, Effect::Propose { command: Command::Fail { .. }, .. });
        assert_eq!(fixture.state.effects.iter().any(is_failure), has_failed);
    }
}

/// A worker that takes a task and stays silent, or says that its disk is full, has the task sent to the notaries.
#[test]
fn a_run_in_a_workers_place_fails_a_job_for_room_only_if_notaries_need_its_output() {
    for (task, disk_bytes, must_fail) in
        [(MAPPER, DISK_BYTES, false), (SHARD, DISK_BYTES, true), (SHARD, 2 * MB, false)]
    {
        let mut pipeline = pipeline(1, [ProofMethod::FullAudit(1); 3]);
        pipeline.stages[usize::from(task.stage)].budget =
            Some(assay_dataflow::Budget { kernel_seconds: 1, seal_seconds: 1, memory_bytes: MB });
        let mut fixture = Fixture::new(pipeline);
        for earlier in [MAPPER, REDUCER].into_iter().filter(|it| it.stage < task.stage) {
            fixture.commit_stage(earlier.stage);
            let answer = fixture.answer(NOTARY, earlier, MB);
            let finding = Finding::Ran { answer, blame: None, rejection: None };
            fixture.apply(Command::Finding { job: JOB, task: earlier, finding, at: 0 });
        }
        // On the small disk, the task's input is in the way.
        fixture.change(NOTARY, |notary| notary.disk_bytes = disk_bytes);
        let mut kept = Vec::new();
        for _ in 0..3 {
            attempts::assign(&mut fixture.state, &fixture.job, task, AttemptKind::Adjudicate, node(NOTARY));
            let Some(Effect::Assign { assignment, .. }) = fixture.state.effects.pop() else { panic!() };
            kept.push(assignment.kept);
            let error = FailureKind::OutputTooLarge.because("it has come to 125 MB");
            let report = Report::GaveUp { attempt: assignment.attempt, error };
            let event = SchedulerEvent::Report { runner: node(NOTARY), report };
            events::handle(&mut fixture.state, &mut StdRng::seed_from_u64(0), &fixture.ledger, event);
        }
        let is_failure = |it: &Effect| matches!(it, Effect::Propose { command: Command::Fail { .. }, .. });
        assert_eq!(fixture.state.effects.iter().any(is_failure), must_fail);
        assert_eq!(kept.last(), Some(&verdicts::NO_PIECES), "it is hashed, to see whether it has an end");
    }
}

#[test]
fn a_job_fails_if_a_notary_must_run_a_task_whose_scratch_files_fit_on_no_notarys_disk() {
    let has_failed = [DISK_BYTES, DISK_BYTES + 1].map(|scratch_bytes| {
        let mut fixture = Fixture::with_scratch(scratch_bytes);
        attempts::assign(&mut fixture.state, &fixture.job, MAPPER, AttemptKind::Adjudicate, node(NOTARY));
        let Some(Effect::Assign { assignment, .. }) = fixture.state.effects.pop() else { panic!() };
        let report =
            Report::GaveUp { attempt: assignment.attempt, error: FailureKind::DiskFull.because("full") };
        let event = SchedulerEvent::Report { runner: node(NOTARY), report };
        events::handle(&mut fixture.state, &mut StdRng::seed_from_u64(0), &fixture.ledger, event);
        fixture
            .state
            .effects
            .iter()
            .any(|it| matches!(it, Effect::Propose { command: Command::Fail { .. }, .. }))
    });
    assert_eq!(has_failed, [false, true]);
}
