//! Who gets a task when the obvious choice is late, full, or has failed at it.

use assay_protocol::PieceRange;

use super::*;
use crate::{
    params::SCANNED_MAX,
    policy::{
        placement::{self, Placement},
        shuffle,
    },
    state::{Apportionment, Queued, SlotPool},
};

/// Only workers 0 and 1 are here.
fn two_workers() -> Fixture {
    let mut fixture = Fixture::sealed(1);
    (2..8).for_each(|worker| fixture.state.fleet.remove(node(worker)));
    fixture
}

/// Places another try at the first mapper.
fn place(fixture: &mut Fixture, kind: AttemptKind) -> Placement {
    place_as(fixture, kind, false)
}

fn place_as(fixture: &mut Fixture, kind: AttemptKind, is_routine: bool) -> Placement {
    let soft = fixture.state.job_mut(JOB);
    soft.enqueue(SlotPool::Narrow, MAPPER, kind, is_routine, 0);
    let queued = soft.queues[SlotPool::Narrow as usize].pop_first().unwrap();
    placement::choose(&fixture.state, &fixture.job, SlotPool::Narrow, queued, placement::Share::NONE)
}

#[test]
fn the_tasks_that_gather_tiny_outputs_begin_a_few_at_a_time_on_workers_and_on_notaries() {
    let mut pipeline = pipeline(1, [ProofMethod::NextSeal, ProofMethod::Seal, ProofMethod::Seal]);
    pipeline.stages[2].tasks = 65_536;
    let (edge, proof_method) = (Edge::FanIn, ProofMethod::NotaryRun);
    pipeline.stages.push(Stage { tasks: 64, edge, proof_method, ..pipeline.stages[2].clone() });
    pipeline.stages[3].extras = vec![Extra::File("summary/{}".into())];
    let mut fixture = Fixture::new(pipeline);
    let mut have_enough = |making, adjudicating| {
        let stage = fixture.state.stage_mut(JOB, 3);
        (stage.making, stage.adjudicating) = (making, adjudicating);
        [AttemptKind::Produce, AttemptKind::Adjudicate]
            .map(|kind| crate::policy::tiny::has_enough_attempts(&fixture.state, &fixture.job, 3, kind))
    };
    assert_eq!(have_enough(32, 31), [true, false]);
    assert_eq!(have_enough(31, 32), [false, true]);
}

#[test]
fn ten_workers_worth_of_tiny_tasks_are_enough_only_if_each_has_a_seal_of_its_own() {
    let have_enough = |proof_method, making| {
        let mut pipeline = pipeline(1, [ProofMethod::NextSeal, ProofMethod::Seal, proof_method]);
        pipeline.stages[2].tasks = 40_000;
        let mut fixture = Fixture::new(pipeline);
        fixture.stage(SHARD).making = making;
        crate::policy::tiny::has_enough_attempts(&fixture.state, &fixture.job, 2, AttemptKind::Produce)
    };
    assert!(have_enough(ProofMethod::Seal, 4096) && !have_enough(ProofMethod::JointSeal, 4096));
    assert!(have_enough(ProofMethod::JointSeal, 16_384));
}

#[test]
fn a_rival_goes_to_another_worker_and_to_a_notary_once_all_are_late() {
    let mut fixture = two_workers();
    let first = fixture.begin(0, MAPPER, AttemptKind::Produce);
    fixture.state.mark_late(first);
    assert_eq!(place(&mut fixture, AttemptKind::Produce), Placement::Assign(node(1)));
    let second = fixture.begin(1, MAPPER, AttemptKind::Produce);
    fixture.state.mark_late(second);
    assert_eq!(place(&mut fixture, AttemptKind::Produce), Placement::Escalate);
}

#[test]
fn a_copy_is_not_made_on_a_worker_that_holds_the_output_already() {
    let mut fixture = two_workers();
    fixture.commit(0, MAPPER, MB);
    assert_eq!(place(&mut fixture, AttemptKind::Restore), Placement::Assign(node(1)));
    fixture.hold(1, MAPPER);
    assert_eq!(place(&mut fixture, AttemptKind::Restore), Placement::Skip);
}

#[test]
fn an_output_is_handed_over_to_a_worker_that_has_room_for_it() {
    let mut fixture = two_workers();
    fixture.add_worker(8, 8);
    fixture.commit(8, MAPPER, MB);
    fixture.change(0, |worker| worker.disk_bytes = MB);
    assert_eq!(place(&mut fixture, AttemptKind::Copy), Placement::Assign(node(1)));
}

#[test]
fn a_task_goes_to_the_worker_that_has_room_for_its_scratch_files() {
    for roomy in 0..8 {
        let mut fixture = Fixture::with_scratch(DISK_BYTES);
        fixture.change(roomy, |worker| worker.disk_bytes *= 2);
        assert_eq!(place(&mut fixture, AttemptKind::Produce), Placement::Assign(node(roomy)));
    }
}

#[test]
fn a_disk_that_seems_too_small_is_tried_only_if_the_stage_would_otherwise_stand_still() {
    let mut fixture = two_workers();
    [0, 1].into_iter().for_each(|it| fixture.change(it, |worker| worker.disk_bytes = MB + u64::from(it)));
    assert_eq!(place_as(&mut fixture, AttemptKind::Produce, true), Placement::Assign(node(1)));
    fixture.stage(MAPPER).making = 1;
    assert_eq!(place_as(&mut fixture, AttemptKind::Produce, true), Placement::Wait);
}

#[test]
fn a_task_queues_at_its_inputs_busy_holder_only_if_it_runs_sooner_than_the_input_is_sent() {
    // The input takes 4 s to send.
    let chosen = [3, 5].map(|run_time_s| {
        let mut fixture = two_workers();
        (0..2).for_each(|stage| fixture.commit_stage(stage));
        fixture.stage(SHARD).shortest_time = Some(seconds(run_time_s));
        while fixture.runner(0).has_slot(SlotPool::Narrow, 1) {
            fixture.begin(0, MAPPER, AttemptKind::Audit);
        }
        let soft = fixture.state.job_mut(JOB);
        soft.enqueue(SlotPool::Narrow, SHARD, AttemptKind::Produce, true, 0);
        let queued = soft.queues[SlotPool::Narrow as usize].pop_first().unwrap();
        placement::choose(&fixture.state, &fixture.job, SlotPool::Narrow, queued, placement::Share::NONE)
    });
    assert_eq!(chosen, [0, 1].map(|worker| Placement::Assign(node(worker))));
}

/// They may compute for hours on a few bytes.
#[test]
fn a_users_tasks_are_not_crowded_together_to_save_connections() {
    let is_crowded = [vec![], vec![PieceRef::of(b"module")]].map(|attachments| {
        let mut pipeline = pipeline(1, [ProofMethod::FullAudit(2); 3]);
        pipeline.program.attachments = attachments;
        let mut fixture = Fixture::new(pipeline);
        fixture.stage(MAPPER).output_bytes.push(None, 1000);
        fixture.stage(MAPPER).given = (0..100).map(|worker| (node(worker), 1)).collect();
        shuffle::has_enough_workers(&fixture.state, &fixture.job, 0)
    });
    assert_eq!(is_crowded, [true, false]);
}

/// Otherwise one hostile worker could take every retry, once each honest one had failed once.
#[test]
fn workers_that_have_all_failed_at_a_task_take_turns() {
    let mut fixture = two_workers();
    fixture.state.avoid(JOB, MAPPER, node(0));
    for (failed, next) in [(1, 0), (0, 1), (1, 0)] {
        fixture.state.avoid(JOB, MAPPER, node(failed));
        assert_eq!(place(&mut fixture, AttemptKind::Produce), Placement::Assign(node(next)));
    }
}

#[test]
fn a_worker_on_probation_is_used_only_if_waiting_for_another_would_cost_more_than_a_stall() {
    // A mapper takes 2.5 s, and 16 s to send. A stall would cost three times the first, and the second once more.
    let chosen = [23.0, 24.0].map(|others_backlog_s| {
        let mut fixture = two_workers();
        fixture.state.fleet.penalize(node(0), Duration::ZERO, Duration::ZERO);
        fixture.change(1, |worker| worker.uplink.add_unsent(others_backlog_s * worker.uplink.rate()));
        place(&mut fixture, AttemptKind::Produce)
    });
    assert_eq!(chosen, [1, 0].map(|worker| Placement::Assign(node(worker))));
}

/// They are idle just because they have had their share.
#[test]
fn a_mapper_finds_the_worker_with_a_share_left_behind_a_thousand_idle_ones_without() {
    let mut fixture = two_workers();
    for number in 1000..1000 + SCANNED_MAX as u32 {
        let peer = Peer::open(NodeId::from_bytes(Hash::of(&number.to_le_bytes()).0), Vec::new());
        let (id, State { fleet, throughput, .. }) = (peer.id, &mut fixture.state);
        fleet.insert(peer, build(1), Some(AccountId(number)), [0; 3], throughput.fleet());
        fleet.update(id, |worker| (worker.cores, worker.disk_bytes) = (1, DISK_BYTES));
        fixture.stage(MAPPER).given.insert(id, 1);
    }
    fixture.begin(0, SHARD, AttemptKind::Audit);
    fixture.begin(1, MAPPER, AttemptKind::Produce);
    let level = 1.5 / fixture.runner(0).uplink.share_rate();
    fixture.stage(MAPPER).shares = Some(Apportionment { level, dials: 0.0 });
    assert_eq!(place_as(&mut fixture, AttemptKind::Produce, true), Placement::Assign(node(0)));
}

#[test]
fn a_task_that_seems_to_fit_nowhere_does_not_go_to_a_stallers_empty_disk() {
    let mut fixture = two_workers();
    fixture.change(0, |worker| (worker.disk_bytes, worker.is_stalling) = (2 * MB, true));
    fixture.change(1, |worker| worker.disk_bytes = MB);
    assert_eq!(place(&mut fixture, AttemptKind::Produce), Placement::Assign(node(1)));
}

/// Only worker 0 is here, and the job is in passes.
fn one_worker_in_passes() -> Fixture {
    let mut fixture = Fixture::sealed(64);
    (1..8).for_each(|worker| fixture.state.fleet.remove(node(worker)));
    fixture.stage(MAPPER).pass.reducers = PieceRange { start: 0, end: 48 };
    fixture
}

fn choose(fixture: &Fixture, pool: SlotPool, queued: Queued) -> Placement {
    placement::choose(&fixture.state, &fixture.job, pool, queued, placement::Share::NONE)
}

#[test]
fn the_only_notary_is_tried_again_although_workers_are_still_at_the_stage() {
    let mut fixture = one_worker_in_passes();
    fixture.begin(0, TaskId::new(1, 1), AttemptKind::Produce);
    fixture.state.avoid(JOB, REDUCER, node(NOTARY));
    let run = Queued::urgent(REDUCER, AttemptKind::Adjudicate);
    assert_eq!(choose(&fixture, SlotPool::Notary, run), Placement::Assign(node(NOTARY)));
}

#[test]
fn in_passes_a_rival_does_not_wait_for_the_slots_of_late_attempts() {
    let mut fixture = one_worker_in_passes();
    fixture.add_runner(1, Some(AccountId(1)));
    for index in 0..48 {
        let id = fixture.begin(u8::from(index > 0), TaskId::new(1, index), AttemptKind::Produce);
        fixture.state.mark_late(id);
    }
    let rival = Queued::urgent(REDUCER, AttemptKind::Produce);
    assert_eq!(choose(&fixture, SlotPool::Wide, rival), Placement::Escalate);
}

#[test]
fn one_mapper_of_a_pass_runs_although_audits_have_all_the_slots() {
    let mut fixture = one_worker_in_passes();
    (0..4).for_each(|index| _ = fixture.begin(0, TaskId::new(2, index), AttemptKind::Audit));
    assert_eq!(place_as(&mut fixture, AttemptKind::Produce, true), Placement::Assign(node(0)));
    fixture.begin(0, TaskId::new(0, 1), AttemptKind::Produce);
    assert_eq!(place_as(&mut fixture, AttemptKind::Produce, true), Placement::Wait);
}
