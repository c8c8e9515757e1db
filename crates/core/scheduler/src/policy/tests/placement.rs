//! Who gets a task that has gone wrong before.

use super::*;
use crate::{
    policy::placement::{self, Placement},
    state::SlotPool,
};

/// Only workers 0 and 1 are here.
fn two_workers() -> Fixture {
    let mut fixture = Fixture::sealed(1);
    (2..8).for_each(|worker| fixture.state.fleet.remove(node(worker)));
    fixture
}

/// Places another try at the first mapper.
fn place(fixture: &mut Fixture, kind: AttemptKind) -> Placement {
    let soft = fixture.state.job_mut(JOB);
    soft.enqueue(SlotPool::Narrow, MAPPER, kind, false);
    let queued = soft.queues[SlotPool::Narrow as usize].pop_first().unwrap();
    placement::choose(&fixture.state, &fixture.job, SlotPool::Narrow, queued)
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
        fixture.change(1, |worker| worker.uplink.unsent_bytes = others_backlog_s * worker.uplink.rate);
        place(&mut fixture, AttemptKind::Produce)
    });
    assert_eq!(chosen, [1, 0].map(|worker| Placement::Assign(node(worker))));
}
