//! The bound on delay, and the brakes that keep redone work from causing more of it.
//!
//! A typical uplink here is the assumed one, of 1.25 MB/s. A stage of 160 tasks has a budget of 10 for speculation.

use super::*;
use crate::{
    meter::RateSample,
    policy::{
        estimate,
        redo::{attempts, outputs},
    },
    throughput::{SendBacklog, UplinkSharing},
};

const WIDTH: u32 = 160;

/// Every stage's tasks are known to compute for this long.
fn with_run_time(run_time_s: u64) -> Fixture {
    let mut fixture = Fixture::sealed(WIDTH);
    for task in [MAPPER, REDUCER, SHARD] {
        fixture.stage(task).run_time.push(Some(AccountId(7)), seconds(run_time_s));
        fixture.stage(task).shortest_time = Some(seconds(run_time_s));
    }
    fixture
}

/// The first whole second at which the attempt is late, if that is within an hour.
fn late_at(fixture: &mut Fixture, attempt: AttemptId) -> Option<u64> {
    (0..3600).find(|&second| {
        fixture.state.now = seconds(second);
        attempts::lateness(&fixture.state, &fixture.job, &fixture.state.attempts[&attempt]).is_some()
    })
}

/// When a mapper of 100 s that never answers gets its rival, while others keep finishing.
fn stalled_mapper_is_late_at(change: impl FnOnce(&mut Fixture)) -> u64 {
    let mut fixture = with_run_time(100);
    let attempt = fixture.begin(0, MAPPER, AttemptKind::Produce);
    fixture.stage(MAPPER).last_finished = Some(Duration::MAX);
    change(&mut fixture);
    late_at(&mut fixture, attempt).unwrap()
}

#[test]
fn a_staller_is_waited_for_three_times_as_long_as_its_task_takes() {
    assert_eq!(stalled_mapper_is_late_at(|_| {}), 301);
}

#[test]
fn each_budget_that_is_spent_makes_the_next_rival_wait_longer() {
    assert_eq!(
        [10, 20].map(|redone| stalled_mapper_is_late_at(|it| it.stage(MAPPER).budget_spent = redone)),
        [501, 701]
    );
}

#[test]
fn one_account_spends_no_more_of_the_budget_than_its_share_of_the_tasks() {
    let mut fixture = Fixture::sealed(WIDTH);
    let stage = fixture.stage(MAPPER);
    (0..100).for_each(|_| stage.count_speculation(Some(AccountId(0)), 16));
    stage.count_speculation(Some(AccountId(1)), 16);
    assert_eq!((stage.speculated, stage.budget_spent), (101, 10 + 1));
}

#[test]
fn a_rival_is_expected_to_wait_behind_the_first_tries_that_are_queued() {
    let with_two_waves_queued =
        |it: &mut Fixture| (it.stage(MAPPER).making, it.stage(MAPPER).queued) = (3, 6);
    assert_eq!(stalled_mapper_is_late_at(with_two_waves_queued), 701);
}

#[test]
fn a_queue_excuses_a_staller_only_while_it_moves() {
    let late_at = |last_finished| {
        stalled_mapper_is_late_at(|it| {
            let stage = it.stage(MAPPER);
            (stage.making, stage.queued, stage.last_finished) = (2, 20, Option::map(last_finished, seconds));
        })
    };
    assert_eq!([None, Some(0), Some(1000), Some(2200)].map(late_at), [301, 301, 1301, 2301]);
}

#[test]
fn a_task_is_not_expected_to_fetch_the_result_files_of_those_before_it() {
    let mut fixture = with_run_time(5);
    let all = estimate::input_bytes(&fixture.state, &fixture.job, 2);
    fixture.stage(REDUCER).forwarded_bytes.push(Some(AccountId(7)), 1000);
    assert!(all > 1_000_000);
    assert_eq!(estimate::input_bytes(&fixture.state, &fixture.job, 2), 1000);
}

#[test]
fn the_last_sixteenth_of_a_stage_gets_backup_tasks_soon_unless_first_tries_are_queued() {
    let late_at = |(unfinished, queued)| {
        stalled_mapper_is_late_at(|it| {
            (it.job.stages[0].current, it.stage(MAPPER).queued) = (WIDTH - unfinished, queued)
        })
    };
    assert_eq!([(1, 0), (10, 0), (11, 0), (10, 1)].map(late_at), [123, 123, 301, 501]);
}

#[test]
fn a_fresh_attempt_is_expected_to_fetch_its_input_and_then_to_compute() {
    let expected_s =
        |it: &Fixture| [0, 1, 2].map(|stage| estimate::typical_attempt_s(&it.state, &it.job, stage));
    // The stages are taken to read 5, 20 and 5 MB. Only the last reads from a single uplink, and not at a downlink's speed.
    assert_eq!(expected_s(&Fixture::sealed(WIDTH)), [1.0 + 1.5, 4.0 + 1.5, 4.0 + 1.5]);
    // A mapper's measured time includes its download.
    assert_eq!(expected_s(&with_run_time(100)), [100.0, 104.0, 104.0]);
}

#[test]
fn each_open_race_doubles_the_guess_at_a_time_that_nobody_has_measured() {
    let mut fixture = Fixture::sealed(WIDTH);
    fixture.stage(MAPPER).late = 3;
    assert_eq!(estimate::typical_attempt_s(&fixture.state, &fixture.job, 0), 8.0 * (1.0 + 1.5));
}

#[test]
fn an_attempt_that_no_job_waits_for_gets_no_rival() {
    let is_ever_late = |kind, bytes| {
        let mut fixture = with_run_time(100);
        fixture.commit(0, MAPPER, bytes);
        let attempt = fixture.begin(1, MAPPER, kind);
        late_at(&mut fixture, attempt).is_some()
    };
    assert!(!is_ever_late(AttemptKind::Audit, MB));
    // A notary waits for the audit of an outsized output, and a leaving worker for its copy.
    assert!(is_ever_late(AttemptKind::Audit, 1000 * MB) && is_ever_late(AttemptKind::Copy, MB));
}

#[test]
fn flowing_bytes_pause_a_reducers_clock_until_later_reducers_overtake_it() {
    let clock_start_s = |finishers_started_s| {
        let mut fixture = with_run_time(100);
        fixture.stage(MAPPER).all_committed = Some(Duration::ZERO);
        fixture.state.now = seconds(10);
        let attempt = fixture.begin(0, REDUCER, AttemptKind::Produce);
        fixture.stage(REDUCER).finishers_started.push(None, seconds(finishers_started_s));
        (fixture.state.now, fixture.state.throughput.job_mut(JOB).newly_flowed) = (seconds(200), seconds(2));
        let Fixture { state, job, .. } = &fixture;
        attempts::clock_start_after_pause(state, job, &state.attempts[&attempt]).as_secs()
    };
    assert_eq!([9, 10, 11].map(clock_start_s), [12, 12, 10]);
}

#[test]
fn a_reducer_is_not_late_before_its_mappers_have_committed_and_is_allowed_one_repair() {
    let mut fixture = with_run_time(100);
    let attempt = fixture.begin(0, REDUCER, AttemptKind::Produce);
    assert_eq!(late_at(&mut fixture, attempt), None);
    fixture.stage(MAPPER).all_committed = Some(seconds(1000));
    assert_eq!(late_at(&mut fixture, attempt), Some(1000 + 3 * 104 + 1));
    fixture.attempt(attempt).has_waited_for_repair = true;
    assert_eq!(late_at(&mut fixture, attempt), Some(1000 + 3 * (104 + 100) + 1));
}

/// A notary waits for half of a mapper's 20 MB. A copy would take 10 s to make, and 8 s to send that half. Returns how many
/// seconds of sending the holder must owe to count as too slow, if that is under an hour.
fn holder_is_slow_from(change: impl FnOnce(&mut Fixture)) -> Option<u32> {
    const RATE: f64 = 1e5;
    let mut fixture = with_run_time(10);
    fixture.commit(0, MAPPER, 20 * MB);
    let (reader, mut missing) =
        (fixture.begin(NOTARY, MAPPER, AttemptKind::Persist), assay_protocol::Missing::all(1));
    missing.set_bytes(0, 10 * MB, 20 * MB);
    fixture.state.note_progress(reader, &missing);
    fixture.state.throughput.fleet_mut().idle = 1;
    change(&mut fixture);
    let latest = Some(RateSample { since: Duration::ZERO, bytes_per_second: RATE, is_backlogged: true });
    (0..3600).find(|&owed_s| {
        let bytes = (f64::from(owed_s) + 0.5) * RATE;
        let backlog =
            SendBacklog { latest, owed_bytes: bytes, unsent_bytes: bytes, ..SendBacklog::default() };
        fixture.state.throughput.job_mut(JOB).backlogs.insert(node(0), backlog);
        outputs::are_holders_slow(&fixture.state, &fixture.job, MAPPER)
    })
}

fn share_uplinks_among_three_jobs(fixture: &mut Fixture) {
    fixture.state.throughput.job_mut(JOB).sharing = UplinkSharing::among(1.0, &[1.0; 3]);
}

/// The job's other transfers will take 100 s.
fn leave_transfers(fixture: &mut Fixture) {
    fixture.state.throughput.job_mut(JOB).stages[usize::from(REDUCER.stage)].unsent_bytes = 125e6;
}

#[test]
fn a_holder_is_slow_when_it_needs_twice_as_long_as_a_copy_would() {
    assert_eq!(holder_is_slow_from(|_| {}), Some(2 * (10 + 8)));
    assert_eq!(holder_is_slow_from(|it| it.stage(MAPPER).budget_spent = 20), Some(2 * (3 * 10 + 8)));
    assert_eq!(holder_is_slow_from(share_uplinks_among_three_jobs), Some(2 * 3 * (10 + 8)));
    assert_eq!(holder_is_slow_from(leave_transfers), Some(2 * 100 + 2 * (10 + 8)));
}

#[test]
fn a_holder_is_not_slow_for_what_nobody_has_asked_of_it_yet() {
    let mut fixture = with_run_time(10);
    fixture.commit(0, MAPPER, 20 * MB);
    fixture.begin(NOTARY, MAPPER, AttemptKind::Persist);
    fixture.state.throughput.fleet_mut().idle = 1;
    let latest = Some(RateSample { since: Duration::ZERO, bytes_per_second: 1e5, is_backlogged: true });
    let is_slow = [1.05e6, 1e7].map(|owed_bytes| {
        let backlog = SendBacklog { latest, owed_bytes, unsent_bytes: 1e9, ..SendBacklog::default() };
        fixture.state.throughput.job_mut(JOB).backlogs.insert(node(0), backlog);
        outputs::are_holders_slow(&fixture.state, &fixture.job, MAPPER)
    });
    assert_eq!(is_slow, [false, true]);
}

#[test]
fn no_output_is_copied_without_capacity_for_the_copy() {
    let flowing_at = |share: f64| {
        move |it: &mut Fixture| {
            let traffic = &mut it.state.throughput.job_mut(JOB).stages[usize::from(MAPPER.stage)];
            (traffic.rate, traffic.peak_rate) = (Some(share * 1e8), 1e8);
        }
    };
    assert_eq!(holder_is_slow_from(flowing_at(0.8)), None);
    assert!(holder_is_slow_from(flowing_at(0.7)).is_some());
    assert_eq!(holder_is_slow_from(|it| it.state.throughput.fleet_mut().idle = 0), None);
    assert_eq!(holder_is_slow_from(|it| it.stage(MAPPER).queued = 1), None);
}

#[test]
fn an_output_is_not_copied_again_on_what_was_measured_before_its_latest_copy() {
    assert_eq!(holder_is_slow_from(|it| it.state.task_mut(JOB, MAPPER).held_since = seconds(1)), None);
    assert_eq!(holder_is_slow_from(|it| it.hold(1, MAPPER)), None);
}

#[test]
fn a_slow_holder_is_given_as_long_as_a_copy_would_take_and_a_tenth_of_the_transfers_left() {
    let given_s = |changes: &[fn(&mut Fixture)]| {
        let mut fixture = with_run_time(10);
        changes.iter().for_each(|change| change(&mut fixture));
        let Fixture { state, job, .. } = &fixture;
        (0..3600).find(|&waited| outputs::has_waited_enough(state, job, 0, seconds(waited))).unwrap()
    };
    assert_eq!(given_s(&[]), 10);
    assert_eq!(given_s(&[leave_transfers]), 10 + 10);
    assert_eq!(given_s(&[leave_transfers, share_uplinks_among_three_jobs]), 3 * (10 + 10));
    assert_eq!(given_s(&[|it| it.stage(MAPPER).budget_spent = 20]), 3 * 10);
    // Of what the whole fleet has yet to send, a quarter goes before this job is done.
    let fleet_is_busy = |it: &mut Fixture| {
        it.state.throughput.fleet_mut().unsent_s = 400.0;
        it.state.throughput.job_mut(JOB).sharing.share_of_backlog = 0.25;
    };
    assert_eq!(given_s(&[fleet_is_busy]), 10 + 10);
}

#[test]
fn no_number_of_late_reducers_makes_a_wait_overflow_or_last_for_days() {
    let mut fixture = Fixture::sealed(WIDTH);
    let attempt = fixture.begin(0, REDUCER, AttemptKind::Produce);
    for late in (0..1100).chain([u32::MAX]) {
        fixture.stage(REDUCER).late = late;
        let Fixture { state, job, .. } = &fixture;
        let awaited = attempts::awaited_until(state, job, &state.attempts[&attempt]).unwrap();
        let patience = outputs::patience(state, job, REDUCER.stage);
        assert!(awaited.max(patience) < seconds(24 * 3600), "{late} late: {awaited:?}, {patience:?}");
    }
}

#[test]
fn a_twin_lasts_only_while_its_input_can_be_fetched() {
    let mut plan = pipeline(2, [ProofMethod::FullAudit(0); 3]);
    (plan.stages[1].edge, plan.stages[2].edge) = (Edge::FanIn, Edge::AllToAll);
    let (mut fixture, input, mapper) = (Fixture::new(plan), TaskId::new(0, 0), TaskId::new(1, 0));
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    fixture.state.task_mut(JOB, mapper).is_redealt = true;
    let twin = fixture.begin(1, mapper, AttemptKind::Produce);
    for is_available in [true, false] {
        fixture.state.task_mut(JOB, input).available = is_available;
        let Fixture { state, job, .. } = &fixture;
        assert_eq!(
            crate::policy::redo::idle_lines::is_useful_twin(state, job, &state.attempts[&twin]),
            is_available
        );
    }
}
