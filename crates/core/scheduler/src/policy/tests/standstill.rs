//! The rule of progress alone: no policy runs here, as if all were stuck.

use assay_protocol::{FailureKind, Missing, PieceRange};

use super::*;
use crate::{
    Effect,
    backstop::observe,
    policy::{needs, standing},
    standstill::{note_failure, note_outcome},
    state::SlotPool,
    step::rescue::still_job,
};

/// A minute, and the time for a part of 5 MB.
const PATIENCE_S: u64 = 110;

/// Lets so many seconds pass, and returns the attempts that were added meanwhile.
fn added_in(fixture: &mut Fixture, span_s: u64) -> Vec<(TaskId, AttemptKind, NodeId)> {
    let Fixture { state, job, ledger } = fixture;
    job.pipeline.tasks().for_each(|task| observe(state, job, task));
    for _ in 0..span_s {
        state.now += seconds(1);
        still_job(state, ledger, job);
    }
    let added = state.effects.drain(..).filter_map(|effect| match effect {
        Effect::Assign { to, assignment } => Some((assignment.task, assignment.kind, to)),
        Effect::Propose { command, .. } => panic!("the rule needs no command: {command:?}"),
        _ => None,
    });
    added.collect()
}

fn is_alarmed(fixture: &Fixture) -> bool {
    fixture.state.jobs[&JOB].watch.alarm.is_some()
}

#[test]
fn a_notary_runs_an_overdue_audits_task_and_the_draw_stands() {
    let mut fixture = Fixture::fully_audited(1);
    fixture.commit(0, MAPPER, MB);
    fixture.log_draw(MAPPER, &[1, 2]);
    let audit = fixture.begin(1, MAPPER, AttemptKind::Audit);
    assert_eq!(added_in(&mut fixture, PATIENCE_S - 5), []);
    assert_eq!(added_in(&mut fixture, 5 * PATIENCE_S), [(MAPPER, AttemptKind::Adjudicate, node(NOTARY))]);
    assert!(fixture.state.attempts.contains_key(&audit));
}

#[test]
fn outputs_that_are_made_again_and_again_hide_no_standstill() {
    let mut fixture = Fixture::sealed(8);
    fixture.commit_stage(0);
    for _ in 0..4 {
        let restore = fixture.begin(1, MAPPER, AttemptKind::Restore);
        note_outcome(&mut fixture.state, &fixture.job, restore);
        added_in(&mut fixture, PATIENCE_S / 3);
    }
    assert!(is_alarmed(&fixture));
}

#[test]
fn spot_checks_neither_put_off_an_alarm_nor_end_it() {
    let mut fixture = Fixture::sealed(8);
    fixture.commit_stage(0);
    for index in 0..5 {
        added_in(&mut fixture, PATIENCE_S / 3);
        let check = fixture.begin(NOTARY, TaskId::new(0, index), AttemptKind::SpotCheck);
        note_outcome(&mut fixture.state, &fixture.job, check);
        assert!(index < 3 || is_alarmed(&fixture), "after spot check {index}");
    }
}

#[test]
fn work_that_was_only_slow_gets_more_time_from_then_on() {
    let mut fixture = Fixture::sealed(8);
    let slow = fixture.begin(0, MAPPER, AttemptKind::Produce);
    added_in(&mut fixture, PATIENCE_S * 3 / 2);
    assert!(is_alarmed(&fixture));
    note_outcome(&mut fixture.state, &fixture.job, slow);
    added_in(&mut fixture, PATIENCE_S * 3 / 2);
    assert!(!is_alarmed(&fixture));
}

#[test]
fn a_holder_that_starves_a_notary_is_left_out_for_a_while_and_one_that_is_busy_with_another_read_is_not() {
    let mut fixture = Fixture::sealed(8);
    fixture.commit_stage(0);
    fixture.stage(MAPPER).summary = Default::default();
    added_in(&mut fixture, PATIENCE_S + 5);
    // These tables are far larger than any estimate believes.
    let [served, ..] = [(0, 1), (1, 1), (2, 2)].map(|(index, worker)| {
        fixture.commit(worker, TaskId::new(1, index), 200 * MB);
        fixture.state.task_mut(JOB, TaskId::new(1, index)).available = false;
        fixture.begin(NOTARY, TaskId::new(1, index), AttemptKind::Seal)
    });
    for second in 0..100 {
        let mut missing = Missing::all(1);
        missing.set_bytes(0, 200 * MB - second * 12_500, 200 * MB);
        fixture.state.note_progress(served, &missing);
        added_in(&mut fixture, 1);
    }
    let is_left_out =
        |it: &Fixture, worker| standing::has_failed(&it.state, &it.job, SHARD, it.runner(worker));
    assert_eq!([1, 2].map(|worker| is_left_out(&fixture, worker)), [false, true]);
    assert_eq!([1, 2].map(|worker| fixture.runner(worker).holds_anything()), [true, false]);
    fixture.state.now += seconds(20 * PATIENCE_S);
    assert!(!is_left_out(&fixture, 2));
}

#[test]
fn waiting_reducers_are_ended_only_if_other_work_finds_no_runner() {
    for is_mapper_running in [true, false] {
        let mut fixture = Fixture::sealed(1);
        fixture.stage(MAPPER).summary.is_worth_reading = true;
        let reducer = fixture.begin(0, REDUCER, AttemptKind::Produce);
        if is_mapper_running {
            fixture.begin(1, MAPPER, AttemptKind::Produce);
        } else {
            fixture.state.job_mut(JOB).enqueue(SlotPool::Narrow, MAPPER, AttemptKind::Produce, true, 0);
        }
        added_in(&mut fixture, 2 * PATIENCE_S - 5);
        assert!(fixture.state.attempts.contains_key(&reducer));
        added_in(&mut fixture, 15);
        assert_eq!(fixture.state.attempts.contains_key(&reducer), is_mapper_running);
        assert_eq!(
            needs::is_ready(&fixture.state, &fixture.job, REDUCER, AttemptKind::Produce),
            is_mapper_running
        );
    }
}

#[test]
fn the_pass_is_halved_only_if_the_notaries_have_no_room_either() {
    for (failure, pass) in
        [(FailureKind::Machine, PieceRange::ALL), (FailureKind::DiskFull, PieceRange { start: 0, end: 4 })]
    {
        let mut fixture = Fixture::sealed(8);
        fixture.commit_stage(0);
        fixture.stage(MAPPER).available = 8;
        for _ in 0..3 {
            assert!(!fixture.stage(MAPPER).pass.is_partial());
            added_in(&mut fixture, PATIENCE_S + 4);
            for helper in fixture.state.attempts_of(node(NOTARY)) {
                note_failure(&mut fixture.state, helper, failure, failure == FailureKind::DiskFull);
                fixture.state.end_attempt(helper);
            }
        }
        assert_eq!(fixture.stage(MAPPER).pass.reducers, pass);
    }
}

/// A known bug: see `journal/bugs/readers-put-off-the-first-step.md`.
#[test]
#[should_panic(expected = "their word has put off the first step")]
fn readers_that_say_that_bytes_reach_them_hide_no_standstill() {
    let mut fixture = Fixture::sealed(8);
    let alarmed_at = (0..9 * PATIENCE_S).find(|_| {
        fixture.state.throughput.job_mut(JOB).flowing_at = fixture.state.now;
        added_in(&mut fixture, 1);
        is_alarmed(&fixture)
    });
    assert!(
        alarmed_at.expect("the delay has a limit") < 2 * PATIENCE_S,
        "their word has put off the first step"
    );
}
