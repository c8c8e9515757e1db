//! Who is audited, by whom, and what an auditor can bring about by not answering.

use std::collections::{BTreeMap, BTreeSet};

use assay_ledger::Silence;
use rand::{SeedableRng, rngs::StdRng};

use super::*;
use crate::{
    ProposalId,
    policy::{
        audits::{self, AuditStep},
        outsized,
    },
};

const DRAWS: usize = 4000;
const AUDITOR: u8 = 1;

/// How often each account is chosen in [`DRAWS`] draws of `count` auditors for the first mapper.
fn times_drawn(fixture: &Fixture, count: usize) -> BTreeMap<u32, usize> {
    let (rng, mut times) = (&mut StdRng::seed_from_u64(1), BTreeMap::new());
    for _ in 0..DRAWS {
        let drawn = BTreeSet::from_iter(audits::draw(&fixture.state, rng, &fixture.job, MAPPER, count));
        assert_eq!(drawn.len(), count, "a draw came up short, or named an account twice");
        drawn.into_iter().for_each(|account| *times.entry(account.0).or_default() += 1);
    }
    times
}

#[track_caller]
fn assert_uniform_among(accounts: &[u32], times: &BTreeMap<u32, usize>) {
    let mean = times.values().sum::<usize>() / accounts.len();
    assert!(times.keys().eq(accounts) && times.values().all(|it| it.abs_diff(mean) < mean / 8), "{times:?}");
}

#[test]
fn a_draw_is_uniform_among_the_accounts_that_have_had_no_say() {
    let mut fixture = Fixture::fully_audited(1);
    fixture.commit(0, MAPPER, MB);
    assert_uniform_among(&[1, 2, 3, 4, 5, 6, 7], &times_drawn(&fixture, 2));
    fixture.log_draw(MAPPER, &[1, 2]);
    assert_uniform_among(&[3, 4, 5, 6, 7], &times_drawn(&fixture, 1));
    // One auditor dissents, and the other has yet to answer.
    fixture.apply(Command::Answer { answer: fixture.answer(1, MAPPER, 2 * MB), kind: AttemptKind::Audit });
    for count in [1, 2, 5] {
        assert_uniform_among(&[3, 4, 5, 6, 7], &times_drawn(&fixture, count));
    }
}

#[test]
fn accounts_that_lack_the_program_are_drawn_for_a_proof_and_not_for_a_sample() {
    for (mut fixture, drawn) in
        [(Fixture::fully_audited(1), &[1, 2, 3, 4, 5, 6, 7][..]), (Fixture::sealed(1), &[1, 2, 3])]
    {
        fixture.commit(0, MAPPER, MB);
        (4..8).for_each(|worker| fixture.state.fleet.set_build(node(worker), build(2)));
        assert_uniform_among(drawn, &times_drawn(&fixture, 1));
    }
}

#[test]
fn only_the_draw_for_a_proof_waits_for_workers_to_find_a_new_leader() {
    for (mut fixture, waits) in [(Fixture::fully_audited(1), true), (Fixture::sealed(1), false)] {
        fixture.state.takeover.has_inherited_jobs = true;
        assert_eq!(audits::is_too_early_to_draw(&fixture.state, &fixture.job, MAPPER), waits);
        fixture.state.now = fixture.state.reconnect_time();
        assert!(!audits::is_too_early_to_draw(&fixture.state, &fixture.job, MAPPER));
    }
}

#[test]
fn the_draw_for_a_proof_waits_a_lease_for_idle_workers_that_may_be_at_a_frozen_coordinator() {
    let mut fixture = Fixture::fully_audited(1);
    let mut waits = |accounts_expected, now| {
        (fixture.state.takeover.accounts_expected, fixture.state.now) = (accounts_expected, now);
        fixture.state.takeover.accounts_missing =
            (8..accounts_expected as u32).map(|it| (AccountId(it), assay_liveness::LEASE)).collect();
        audits::is_too_early_to_draw(&fixture.state, &fixture.job, MAPPER)
    };
    assert!(waits(12, seconds(29)));
    assert!(!waits(12, seconds(30)) && !waits(8, seconds(5)));
}

/// The mean number of sampled auditors, times 100.
fn audit_percent(fixture: &Fixture, task: TaskId, is_newcomer: bool) -> usize {
    let rng = &mut StdRng::seed_from_u64(1);
    let sample = |_| audits::sample(&fixture.state, rng, &fixture.job, task, is_newcomer);
    (0..DRAWS).map(sample).sum::<usize>() * 100 / DRAWS
}

#[test]
fn a_newcomer_is_sampled_more_often_but_only_once_and_outside_the_shuffle() {
    let mut fixture = Fixture::sealed(1);
    (0..3).for_each(|stage| fixture.commit_stage(stage));
    fixture.job.audits = AuditPolicy::Weighted;
    let newcomer = |it: &Fixture, task| audits::newcomer(&it.state, &it.ledger, &it.job, task);
    assert_eq!(
        [MAPPER, REDUCER, SHARD].map(|task| newcomer(&fixture, task)),
        [None, None, Some(AccountId(0))]
    );
    assert!((22..28).contains(&audit_percent(&fixture, SHARD, true)));
    assert!((2..4).contains(&audit_percent(&fixture, SHARD, false)));

    // A new key does not make the account new again.
    fixture.state.fleet.note_sampled(AccountId(0));
    fixture.state.fleet.remove(node(0));
    fixture.add_worker(100, 0);
    assert_eq!(newcomer(&fixture, SHARD), None);
}

#[test]
fn no_notary_reads_an_outsized_output_until_two_auditors_have_agreed() {
    let mut fixture = Fixture::sealed(8);
    let [usual, outsized] = [0, 1].map(|index| TaskId::new(0, index));
    fixture.commit(0, usual, 64 * PART_BYTES);
    fixture.commit(0, outsized, 65 * PART_BYTES);
    assert_eq!([usual, outsized].map(|task| audit_percent(&fixture, task, false)), [0, 200]);
    assert!(!outsized::must_come_first(&fixture.job, usual));

    fixture.log_draw(outsized, &[1, 2]);
    for auditor in [1, 2] {
        assert!(outsized::must_come_first(&fixture.job, outsized));
        assert_eq!(audit_percent(&fixture, outsized, false), 0, "enough have been drawn");
        let answer = fixture.answer(auditor, outsized, 65 * PART_BYTES);
        fixture.apply(Command::Answer { answer, kind: AttemptKind::Audit });
    }
    assert!(!outsized::must_come_first(&fixture.job, outsized));
}

/// Worker 0 has produced the first reducer, and [`AUDITOR`] is among those drawn for it.
fn with_drawn_audit(mut fixture: Fixture, bytes: u64) -> Fixture {
    fixture.commit_stage(0);
    fixture.commit(0, REDUCER, bytes);
    fixture.log_draw(REDUCER, &[AUDITOR.into(), 2]);
    fixture
}

fn next_step(fixture: &Fixture) -> AuditStep {
    audits::next_step(&fixture.state, &fixture.job, REDUCER, AccountId(AUDITOR.into()))
}

const ASSIGN: AuditStep = AuditStep::Assign(NodeId::from_bytes([AUDITOR; 32]));

#[test]
fn an_audit_goes_to_the_drawn_account_once_and_only_to_a_worker_with_the_program() {
    let mut fixture = with_drawn_audit(Fixture::fully_audited(1), MB);
    fixture.begin(2, REDUCER, AttemptKind::Audit);
    assert_eq!(next_step(&fixture), ASSIGN);

    fixture.state.fleet.set_build(node(AUDITOR), build(2));
    assert_eq!(next_step(&fixture), AuditStep::End(Silence::Starved), "a new draw would favour colluders");
    fixture.add_worker(100, AUDITOR);
    assert_eq!(next_step(&fixture), AuditStep::Assign(node(100)));

    let attempt = fixture.begin(100, REDUCER, AttemptKind::Audit);
    assert_eq!(next_step(&fixture), AuditStep::Nothing);
    fixture.state.end_attempt(attempt);
    fixture.state.proposed.insert(ProposalId::EndAudit(JOB, REDUCER, AccountId(AUDITOR.into())));
    assert_eq!(next_step(&fixture), AuditStep::Nothing);
}

#[test]
fn an_absent_auditor_is_waited_for_once() {
    let mut fixture = with_drawn_audit(Fixture::fully_audited(1), MB);
    fixture.change(AUDITOR, |worker| worker.suspect_since = Some(Duration::ZERO));
    fixture.state.task_mut(JOB, REDUCER).auditor_due = Some(seconds(1));
    assert_eq!(next_step(&fixture), AuditStep::AwaitReturn);
    fixture.state.now = seconds(1);
    assert_eq!(next_step(&fixture), AuditStep::End(Silence::Unanswered));
}

#[test]
fn an_audit_is_dropped_for_want_of_its_inputs_only_once_its_output_is_sealed() {
    let mut fixture = with_drawn_audit(Fixture::sealed(1), MB);
    fixture.stage(MAPPER).summary.all_available = false;
    assert_eq!(next_step(&fixture), ASSIGN);
    fixture.seal(REDUCER);
    assert_eq!(next_step(&fixture), AuditStep::End(Silence::Overdue));
    fixture.stage(MAPPER).summary.all_available = true;
    assert_eq!(next_step(&fixture), ASSIGN);
}

/// Otherwise an auditor could hold up a job for ever by claiming that its disk is full.
#[test]
fn an_audit_waits_for_room_only_if_the_job_can_finish_without_it() {
    let mut with_users_seal = pipeline(1, [ProofMethod::NextSeal, ProofMethod::Seal, ProofMethod::Seal]);
    let module = PieceRef::of(b"module");
    (with_users_seal.program.attachments, with_users_seal.program.seals) = (vec![module], vec![module.hash]);
    let with_full_disk = |fixture, bytes| {
        let mut fixture = with_drawn_audit(fixture, bytes);
        fixture.change(AUDITOR, |worker| worker.disk_bytes = MB);
        fixture
    };
    for (fixture, bytes) in [
        (Fixture::fully_audited(1), MB),
        (Fixture::new(with_users_seal), MB),
        (Fixture::sealed(1), 1000 * MB),
    ] {
        assert_eq!(next_step(&with_full_disk(fixture, bytes)), ASSIGN);
    }
    let mut fixture = with_full_disk(Fixture::sealed(1), MB);
    assert_eq!(next_step(&fixture), AuditStep::AwaitRoom);
    fixture.seal(REDUCER);
    assert_eq!(next_step(&fixture), AuditStep::End(Silence::Overdue));
}

#[test]
fn a_proofs_audit_waits_only_for_room_that_its_jobs_scratch_files_have() {
    let mut fixture = Fixture::with_scratch(DISK_BYTES * 2 / 3);
    fixture.commit(0, MAPPER, MB);
    fixture.log_draw(MAPPER, &[AUDITOR.into(), 2]);
    let next_step = |fixture: &Fixture| {
        audits::next_step(&fixture.state, &fixture.job, MAPPER, AccountId(AUDITOR.into()))
    };
    let earlier = fixture.begin(AUDITOR, MAPPER, AttemptKind::Restore);
    assert_eq!(next_step(&fixture), AuditStep::AwaitRoom);
    fixture.change(AUDITOR, |worker| worker.disk_bytes = 2 * DISK_BYTES);
    assert_eq!(next_step(&fixture), ASSIGN);
    fixture.change(AUDITOR, |worker| worker.disk_bytes = DISK_BYTES);
    fixture.change(AUDITOR, |worker| worker.audits_missed = 2);
    assert_eq!(next_step(&fixture), ASSIGN, "a staller would be given its audits one at a time");
    fixture.change(AUDITOR, |worker| (worker.disk_bytes, worker.audits_missed) = (MB, 0));
    fixture.state.end_attempt(earlier);
    assert_eq!(next_step(&fixture), ASSIGN);
}

/// Ten accounts, of which two cannot be connected to. A reducer that reads 100 MB has its output.
fn before_a_narrowed_draw(hostile_share: f64) -> Fixture {
    let risk = Risk { hostile_share, ..Risk::default() };
    let mut fixture = Fixture::new(Pipeline { risk, ..pipeline(1, [ProofMethod::FullAudit(2); 3]) });
    for worker in [8, 9] {
        fixture.add_worker(worker, worker);
        fixture.change(worker, |worker| worker.peer.reach = assay_protocol::Reach::Hard);
    }
    fixture.commit(0, MAPPER, MB);
    fixture.commit(0, REDUCER, MB);
    fixture.stage(MAPPER).run_time.push(None, seconds(1));
    fixture.stage(MAPPER).output_bytes.push(None, 80 * MB);
    fixture
}

#[test]
fn a_draw_is_narrowed_only_in_format_8_and_at_a_share_that_the_further_auditor_makes_up_for() {
    let narrowed = |fixture: &Fixture, ledger: &Ledger, task| {
        let rng = &mut StdRng::seed_from_u64(1);
        audits::draw_narrowed(&fixture.state, rng, ledger, &fixture.job, task, 2).map(|drawn| drawn.len())
    };
    let (usual, wary) = (before_a_narrowed_draw(0.02), before_a_narrowed_draw(0.4));
    assert_eq!(narrowed(&usual, &usual.ledger, REDUCER), Some(3));
    assert_eq!(narrowed(&wary, &wary.ledger, REDUCER), None);
    let mut older = Ledger::at_start_of_log();
    older.apply(Command::Activate(assay_ledger::Format::V7), &mut Vec::new());
    assert_eq!((older.format(), narrowed(&usual, &older, REDUCER)), (7, None));
}
