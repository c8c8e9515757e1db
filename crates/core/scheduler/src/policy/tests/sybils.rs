//! How many of one account's workers get work. The simulator's tests show how proven work raises the limit.

use super::*;
use crate::{policy::sybils, state::SlotPool};

/// Eight accounts have two workers each, but account 0 also has workers 100 to 109.
fn with_many_keys() -> Fixture {
    let mut fixture = Fixture::sealed(1);
    (0..8).for_each(|account| fixture.add_worker(10 + account, account));
    (100..110).for_each(|worker| fixture.add_worker(worker, 0));
    fixture
}

/// Applies the policy, and returns account 0's workers that may then be given work.
fn at_work(fixture: &mut Fixture) -> Vec<u8> {
    let reviewed = fixture.state.fleet.take_for_review();
    for (id, is_over_limit) in sybils::changes(&fixture.state, &fixture.ledger, &reviewed) {
        fixture.state.fleet.update(id, |worker| worker.is_over_limit = is_over_limit);
    }
    let workers = fixture.state.fleet.of_account(AccountId(0));
    workers.filter(|worker| worker.serves(SlotPool::Narrow)).map(|worker| worker.id().as_bytes()[0]).collect()
}

#[test]
fn an_account_has_at_most_twice_the_median_number_of_workers_at_work() {
    let mut fixture = with_many_keys();
    assert_eq!(at_work(&mut fixture), [0, 10, 100, 101]);
    (0..8).for_each(|account| fixture.add_worker(20 + account, account));
    assert_eq!(at_work(&mut fixture), [0, 10, 100, 101, 102, 103]);
    (1..8).flat_map(|it| [10 + it, 20 + it]).for_each(|worker| fixture.state.fleet.remove(node(worker)));
    assert_eq!(at_work(&mut fixture), [0, 10]);
}

#[test]
fn workers_that_were_over_the_limit_take_the_places_of_those_that_have_gone() {
    let mut fixture = with_many_keys();
    at_work(&mut fixture);
    [0, 10].into_iter().chain(100..109).for_each(|worker| fixture.state.fleet.remove(node(worker)));
    assert_eq!(at_work(&mut fixture), [109]);
}

#[test]
fn an_account_loses_workers_when_the_median_falls() {
    let mut fixture = with_many_keys();
    (102..110).for_each(|worker| fixture.state.fleet.remove(node(worker)));
    assert_eq!(at_work(&mut fixture), [0, 10, 100, 101]);
    (11..18).for_each(|worker| fixture.state.fleet.remove(node(worker)));
    assert_eq!(at_work(&mut fixture), [0, 10]);
}

/// Otherwise an account could load one key after another with work, and pause each.
#[test]
fn a_paused_worker_keeps_its_place_while_it_has_outputs_or_attempts() {
    let mut fixture = with_many_keys();
    at_work(&mut fixture);
    fixture.commit(0, MAPPER, MB);
    fixture.begin(10, REDUCER, AttemptKind::Produce);
    [0, 10, 100, 101].into_iter().for_each(|worker| fixture.change(worker, |worker| worker.cores = 0));
    assert_eq!(at_work(&mut fixture), [102, 103]);
}

/// Found by the search. A gateway caps what a worker claims, but the simulator has none.
#[test]
fn no_claim_of_cores_overflows_their_limit() {
    let mut fixture = Fixture::sealed(1);
    (0..8).for_each(|worker| fixture.change(worker, |worker| worker.cores = u32::MAX));
    let reviewed = fixture.state.fleet.take_for_review();
    let limits = sybils::core_limits(&fixture.state, &fixture.ledger, &reviewed);
    assert!(limits.iter().all(|&(_, cores)| cores <= crate::params::CORES_MAX), "{limits:?}");
}
