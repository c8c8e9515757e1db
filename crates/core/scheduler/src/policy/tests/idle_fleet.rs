//! What a large fleet with little to do costs the leader.

use std::collections::BTreeSet;

use assay_protocol::ToRunner;

use super::*;
use crate::{Effect, params::IDLE_REVIEWED_PER_TICK};

#[test]
fn a_jobs_end_goes_to_the_notaries_and_to_the_workers_that_had_something_of_it() {
    let mut fixture = Fixture::sealed(1);
    fixture.commit(2, MAPPER, MB);
    // Its program and its input stay with a worker whose attempt gave no output.
    let attempt = fixture.begin(5, REDUCER, AttemptKind::Produce);
    fixture.state.end_attempt(attempt);
    fixture.state.close_job(&fixture.ledger, JOB);
    let told = fixture.state.effects.iter().filter_map(|effect| match effect {
        Effect::Send { to, message: ToRunner::Forget(JOB) } => Some(to.clone()),
        _ => None,
    });
    assert_eq!(told.collect::<Vec<_>>(), [[2, 5, NOTARY].map(node)]);
    assert!(!fixture.runner(2).holds_anything());
}

#[test]
fn a_tick_reviews_the_busy_and_a_few_of_the_idle_and_all_have_their_turn() {
    const TICKS: usize = 20;
    let mut fixture = Fixture::sealed(1);
    for number in 9..(TICKS * IDLE_REVIEWED_PER_TICK) as u32 {
        let id = NodeId::from_bytes(Hash::of(&number.to_le_bytes()).0);
        let (peer, uplinks) = (Peer::open(id, Vec::new()), fixture.state.throughput.fleet());
        fixture.state.fleet.insert(peer, build(1), Some(AccountId(number)), [0; 3], uplinks);
        fixture.state.fleet.update(id, |worker| worker.cores = 1);
    }
    fixture.begin(3, MAPPER, AttemptKind::Produce);
    fixture.change(4, |worker| worker.suspect_since = Some(Duration::ZERO));
    let (fleet, mut seen) = (&mut fixture.state.fleet, BTreeSet::new());
    let arrivals = fleet.take_for_review();
    assert_eq!(arrivals.len(), fleet.iter().len());
    for _ in 0..TICKS {
        let reviewed = fleet.take_for_review();
        assert!(reviewed.len() <= IDLE_REVIEWED_PER_TICK + 2);
        assert!(reviewed.contains(&node(3)) && reviewed.contains(&node(4)));
        seen.extend(reviewed);
    }
    assert_eq!(seen, arrivals);
}
