//! How far a runner's word is taken: about what it holds, what it lacks, and how large its output is.

use assay_protocol::Missing;

use super::*;
use crate::{
    params::CLAIMS_MAX,
    policy::{claims, estimate, redo::outputs, sources},
};

/// How often in a row the worker is believed to hold the first mapper's output.
fn claims_believed(fixture: &mut Fixture, worker: u8, root: Root) -> usize {
    let is_believed = |_: &u32| {
        let Fixture { state, job, .. } = &*fixture;
        let is_believed = claims::is_holding_plausible(state, job, MAPPER, fixture.runner(worker), root);
        if is_believed {
            let patience = outputs::patience(state, job, 0);
            let soft = fixture.state.task_mut(JOB, MAPPER);
            soft.strangers_believed += u8::from(worker != 0);
            if worker == 0 {
                soft.absence.end(Duration::ZERO, patience, patience);
            }
        }
        is_believed
    };
    (0..100).take_while(is_believed).count()
}

#[test]
fn a_claim_to_hold_an_output_is_believed_only_a_few_times_and_a_strangers_only_as_a_last_hope() {
    let mut fixture = Fixture::sealed(1);
    fixture.commit(0, MAPPER, MB);
    let root = fixture.root(MAPPER);
    assert_eq!(claims_believed(&mut fixture, 1, root), 0);
    fixture.state.remove_holder(JOB, MAPPER, node(0));
    assert_eq!(claims_believed(&mut fixture, 0, Root(Hash([9; 32]))), 0);
    // Strangers share one allowance, and cannot use up the signer's.
    assert_eq!(
        [1, 2, 0].map(|worker| claims_believed(&mut fixture, worker, root)),
        [CLAIMS_MAX, 0, CLAIMS_MAX].map(usize::from)
    );
}

#[test]
fn a_lone_worker_is_believed_about_what_it_lacks_only_after_others_have_run_late() {
    let is_believed = |late_attempts, sources_lacking| {
        let mut fixture = Fixture::sealed(32);
        fixture.state.task_mut(JOB, REDUCER).late_attempts = late_attempts;
        let (attempt, mut missing) = (fixture.begin(1, REDUCER, AttemptKind::Produce), Missing::all(32));
        (sources_lacking..32).for_each(|source| missing.set(source, 0));
        fixture.state.note_progress(attempt, &missing);
        fixture.stage(MAPPER).demand.of(0).believed(true) > 0.0
    };
    assert!(!is_believed(0, 1) && is_believed(1, 1) && !is_believed(1, 32) && is_believed(2, 32));
}

/// The share of the first reducer's output that counts as awaited once this attempt has begun.
fn share_awaited(runner: u8, task: TaskId, kind: AttemptKind) -> f64 {
    let mut fixture = Fixture::sealed(1);
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    fixture.hold(NOTARY, REDUCER);
    fixture.begin(runner, task, kind);
    fixture.stage(REDUCER).demand.of(0).claimed()
}

#[test]
fn only_transfers_that_the_job_waits_for_count_against_a_holder() {
    assert_eq!(share_awaited(1, SHARD, AttemptKind::Produce), 1.0);
    assert_eq!(share_awaited(0, SHARD, AttemptKind::Produce), 0.0, "it holds its input");
    assert_eq!(share_awaited(1, SHARD, AttemptKind::Audit), 0.0, "the seal does not wait for it");
    assert_eq!(share_awaited(NOTARY, REDUCER, AttemptKind::Seal), 1.0, "its own copy may be outdated");
}

#[test]
fn a_large_size_is_believed_only_once_a_second_account_has_signed_it_and_as_far_as_the_input_allows() {
    let mut fixture = Fixture::sealed(8);
    fixture.commit(0, MAPPER, 800 * MB);
    let credible_mb = |it: &Fixture| estimate::credible_bytes(&it.state, &it.job, MAPPER) / MB;
    fixture.stage(MAPPER).output_bytes.push(Some(AccountId(0)), 800 * MB);
    assert_eq!(credible_mb(&fixture), 4 * 5, "its own claim is the only sample, so its input's size counts");
    fixture.stage(MAPPER).output_bytes.push(Some(AccountId(1)), 10 * MB);
    assert_eq!(credible_mb(&fixture), 4 * 10);
    fixture.log_draw(MAPPER, &[2]);
    fixture.apply(Command::Answer { answer: fixture.answer(2, MAPPER, 800 * MB), kind: AttemptKind::Audit });
    assert_eq!(credible_mb(&fixture), 4 * 8 * 5);
}

#[test]
fn readers_are_sent_to_idle_workers_then_to_notaries_and_last_to_those_on_probation() {
    let mut fixture = Fixture::sealed(1);
    fixture.commit(0, MAPPER, MB);
    [NOTARY, 1, 2].into_iter().for_each(|runner| fixture.hold(runner, MAPPER));
    fixture.change(1, |worker| *worker.uplink.figures_mut().1 = 1e9);
    fixture.state.fleet.penalize(node(2), Duration::ZERO, Duration::ZERO);
    let holders = sources::output(&fixture.state, &fixture.job, MAPPER).unwrap().holders;
    assert!(holders.iter().map(|peer| peer.id).eq([0, NOTARY, 1, 2].map(node)), "{holders:?}");
}
