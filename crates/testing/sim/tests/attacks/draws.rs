//! Attempts to bias or hold up the draw of auditors, and to win more than one account's share of the work.

use super::*;

/// To the grid, an auditor whose inputs are sent very slowly looks just like one that stalls.
#[test]
fn a_holder_that_starves_an_auditor_gets_no_new_draw() {
    let (mut grid, _) = grid(5, Behaviour::Honest);
    let job = grid.submit(tidewater_job(2e7, 1, 1, 1).with_proof_method(ProofMethod::FullAudit(1)));
    let auditors = |grid: &Sim| grid.job(job).task(TaskId::new(1, 0)).auditors.clone();
    grid.run_until(HOUR, |grid| !auditors(grid).is_empty());
    let drawn = auditors(&grid);
    let is_drawn = |&who: &NodeIndex| grid.ledger().members().account_of(grid.id_of(who)) == Some(drawn[0]);
    let starved = grid.workers().into_iter().find(is_drawn).unwrap();
    grid.set_behaviour(starved, Behaviour::Stalls);
    assert!(grid.run_until(100 * HOUR, |grid| auditors(grid) != drawn));
    assert!(grid.job(job).task(TaskId::new(1, 0)).disputed && auditors(&grid).is_empty());
}

/// Its transfers take so long that a notary may help before the audit has run late, or has even been drawn.
#[test]
fn a_job_that_stands_still_for_an_auditor_gets_no_new_draw() {
    let (mut grid, _) = grid(5, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e9, 1, 1, 1).with_proof_method(ProofMethod::FullAudit(1)));
    let (mut drawn, mut went_to_notary) = (Vec::new(), false);
    while grid.job(job).ending.is_none() && grid.now() < 100 * HOUR {
        let task = grid.job(job).task(TaskId::new(1, 0));
        went_to_notary |= task.disputed || task.adjudicated;
        if drawn.is_empty() && !task.auditors.is_empty() {
            drawn = task.auditors.clone();
            let is_drawn =
                |&who: &NodeIndex| grid.ledger().members().account_of(grid.id_of(who)) == Some(drawn[0]);
            let starved = grid.workers().into_iter().find(is_drawn).unwrap();
            grid.set_behaviour(starved, Behaviour::Stalls);
        } else {
            assert!(task.auditors == drawn || task.auditors.is_empty());
        }
        grid.step();
    }
    assert!(went_to_notary && grid.is_right(job));
}

#[test]
fn an_auditor_that_is_always_about_to_return_is_not_waited_for_for_ever() {
    let (mut grid, attacker) = grid(2, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e8, 6, 1, 1).with_proof_method(ProofMethod::FullAudit(2)));
    // The draws for the first commitments are made, but not yet logged.
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).current > 0);
    withstand(&mut grid, job, HOUR, |grid| {
        grid.send_inventory(attacker, Inventory { cores: 0, ..grid.inventory(attacker) });
        grid.step_away(attacker);
    });
}

#[test]
fn a_thousand_idle_identities_attract_one_accounts_share_of_the_mappers() {
    let (mut grid, _) = grid(18, Behaviour::Honest);
    let sybils: Vec<_> =
        (0..1000).map(|_| grid.add_identity("sybil", MachineModel::HOME, Behaviour::Honest)).collect();
    grid.step();
    let job = grid.submit(tidewater_job(1e9, 20, 1, 1).with_audit_rate(0.0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).current == 20);
    let sybil = grid.ledger().members().account_of(grid.id_of(sybils[0])).unwrap();
    assert_eq!(grid.job(job).tasks().filter(|(_, task)| task.involves(sybil)).count(), 1);
}

#[test]
fn no_full_audit_is_drawn_from_those_who_are_first_back_after_a_failover() {
    let (mut grid, _) = grid(19, Behaviour::Honest);
    let job = grid.submit(
        tidewater_job(1e9, 60, 1, 1).with_proof_method(ProofMethod::FullAudit(2)).with_audit_rate(0.0),
    );
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed > 0);
    grid.fail_over();
    let drawn = |grid: &Sim| grid.job(job).tasks().filter(|(_, task)| task.promised.is_some()).count();
    let before = drawn(&grid);
    // The slowest take four heartbeats of 400 ms.
    grid.run_for(Duration::from_millis(1600));
    assert!(before < grid.job(job).counts(0).committed as usize, "nothing was left to draw");
    assert_eq!(drawn(&grid), before);
    withstand(&mut grid, job, HOUR, |_| {});
}

/// A third of the accounts are slow to come back, and as many new ones arrive at once.
#[test]
fn newcomers_do_not_stand_in_for_the_accounts_that_a_new_leader_has_yet_to_hear_from() {
    let (mut grid, _) = grid(17, Behaviour::Honest);
    let job = grid.submit(
        tidewater_job(1e10, 60, 1, 1).with_proof_method(ProofMethod::FullAudit(2)).with_audit_rate(0.0),
    );
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed > 0);
    let slow = grid.workers().split_off(12);
    slow.into_iter().for_each(|who| grid.cut_off(who, Duration::from_secs(20)));
    grid.fail_over();
    (0..6).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Colludes));
    let undrawn = grid.job(job).tasks().filter(|(_, task)| task.promised.is_none());
    let undrawn: Vec<_> = undrawn.map(|(id, _)| id).collect();
    let is_any_drawn = |grid: &Sim| undrawn.iter().any(|&id| grid.job(job).task(id).promised.is_some());
    assert!(!grid.run_until(Duration::from_secs(19), is_any_drawn));
    assert!(undrawn.iter().any(|&id| grid.job(job).auditors_owed(id).is_some()), "nothing was left to draw");
    assert!(grid.run_until(Duration::from_secs(3), is_any_drawn), "all are back, and the draws still wait");
    withstand(&mut grid, job, HOUR, |_| {});
}

/// A receipt's risk rests on the attackers' share of the draw, which each absent honest account raises.
#[test]
fn a_new_leader_draws_no_auditor_while_a_single_account_of_many_is_on_its_way() {
    let (mut grid, _) = grid(17, Behaviour::Honest);
    (0..20).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    let job = grid.submit(
        tidewater_job(1e10, 120, 1, 1).with_proof_method(ProofMethod::FullAudit(2)).with_audit_rate(0.0),
    );
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed > 0);
    grid.cut_off(grid.workers()[0], Duration::from_secs(20));
    grid.fail_over();
    let undrawn = grid.job(job).tasks().filter(|(_, task)| task.promised.is_none());
    let undrawn: Vec<_> = undrawn.map(|(id, _)| id).collect();
    let is_any_drawn = |grid: &Sim| undrawn.iter().any(|&id| grid.job(job).task(id).promised.is_some());
    assert!(!grid.run_until(Duration::from_secs(19), is_any_drawn));
    assert!(undrawn.iter().any(|&id| grid.job(job).auditors_owed(id).is_some()), "nothing was left to draw");
    assert!(grid.run_until(Duration::from_secs(3), is_any_drawn), "all are back, and the draws still wait");
}

#[test]
fn accounts_that_have_left_put_off_the_draws_only_once_however_often_the_leader_changes() {
    let (mut grid, _) = grid(17, Behaviour::Honest);
    let job = grid.submit(
        tidewater_job(1e10, 60, 1, 1).with_proof_method(ProofMethod::FullAudit(2)).with_audit_rate(0.0),
    );
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed > 0);
    grid.workers().split_off(12).into_iter().for_each(|who| grid.cut_off(who, HOUR));
    grid.fail_over();
    let undrawn = |grid: &Sim| grid.job(job).tasks().filter(|(_, task)| task.promised.is_none()).count();
    grid.run_for(Duration::from_secs(15));
    let before = undrawn(&grid);
    for _ in 0..4 {
        grid.fail_over();
        grid.run_for(Duration::from_secs(15));
    }
    assert!(undrawn(&grid) < before);
}

/// The honest workers of a dead coordinator reconnect gradually, while colluders are back at once.
/// Half of the workers are away. One job has only some twenty draws, of which a fair draw often gives them under a third.
#[test]
fn those_who_are_between_coordinators_are_drawn_like_the_rest() {
    let (of_the_paced, all) =
        (1..=40).map(draws_while_half_are_away).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    assert!(of_the_paced * 5 > all * 2, "{of_the_paced} of {all}");
}

/// Returns how many of the draws fell on workers that were between coordinators, and how many there were.
fn draws_while_half_are_away(seed: u64) -> (usize, usize) {
    let (mut grid, _) = grid_with_seed(seed, 19, Behaviour::Honest);
    let job = grid.submit(
        tidewater_job(1e9, 60, 1, 1).with_proof_method(ProofMethod::FullAudit(2)).with_audit_rate(0.0),
    );
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed > 0);
    let paced = grid.workers().split_off(10);
    paced.iter().for_each(|&who| grid.lose_coordinator(who, Duration::from_millis(1600)));
    grid.step();
    let undrawn: Vec<_> =
        grid.job(job).tasks().filter(|(_, task)| task.promised.is_none()).map(|(id, _)| id).collect();
    grid.run_for(Duration::from_millis(1400));
    let drawn: Vec<_> = undrawn.iter().flat_map(|&id| grid.job(job).task(id).auditors.clone()).collect();
    let accounts = paced.iter().filter_map(|&who| grid.ledger().members().account_of(grid.id_of(who)));
    let of_the_paced: usize = accounts.map(|one| drawn.iter().filter(|&&other| other == one).count()).sum();
    assert!(drawn.len() >= 10, "seed {seed}: {}", drawn.len());
    withstand(&mut grid, job, HOUR, |_| {});
    assert!(grid.job(job).tasks().all(|(_, task)| task.silences == 0), "they are waited for");
    (of_the_paced, drawn.len())
}

#[test]
fn workers_that_are_always_between_coordinators_do_not_hold_up_the_draws() {
    let (mut grid, _) = grid(9, Behaviour::Honest);
    let flappers = grid.workers().split_off(5);
    let job = grid.submit(tidewater_job(1e8, 6, 2, 2).with_proof_method(ProofMethod::FullAudit(2)));
    withstand(&mut grid, job, HOUR / 30, |grid| {
        for &who in &flappers {
            grid.send_inventory(who, grid.inventory(who));
            grid.step_away(who);
        }
    });
}
