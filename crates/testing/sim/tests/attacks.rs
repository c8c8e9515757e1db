//! Attacks on a job's progress that tell no lie, or none that is caught. Each of them once worked.

use std::{collections::BTreeSet, time::Duration};

use assay_commitment::{Hash, Root};
use assay_dataflow::{JobId, ProofMethod, TaskId};
use assay_protocol::{
    Answer, AttemptId, AttemptKind, FetchCapability, Holding, Inventory, Report, TableLocation,
};
use assay_sim::{Behaviour, MachineModel, NodeIndex, Sim, Spread, Timing, profile::tidewater_job};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const HOUR: Duration = Duration::from_secs(3600);

fn grid(honest: usize, hostile: Behaviour) -> (Sim, NodeIndex) {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
    let attacker = grid.add_worker(MachineModel::HOME, hostile);
    (0..honest).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    grid.step();
    (grid, attacker)
}

/// Plays a trick before every step, and demands the right result within `limit` all the same.
fn withstand(grid: &mut Sim, job: JobId, limit: Duration, mut misuse: impl FnMut(&mut Sim)) {
    let end = grid.now() + limit;
    while grid.job(job).ending.is_none() && grid.now() < end {
        misuse(grid);
        grid.step();
    }
    assert!(grid.is_right(job), "{:?} {:?}", grid.job(job).ending, grid.job(job).stages);
}

#[test]
fn an_output_that_no_notary_can_read_does_not_fail_the_job() {
    let (mut grid, liar) = grid(4, Behaviour::LiesOnce(1, Spread::Pieces(1)));
    grid.crash_seals_on_lies();
    let job = grid.submit(tidewater_job(1e8, 5, 5, 5).with_audit_rate(0.0));
    withstand(&mut grid, job, HOUR, |_| {});
    assert!(grid.is_convicted(liar));
}

/// To the grid, an auditor that is fed by the drop looks just like one that stalls.
#[test]
fn a_holder_that_starves_an_auditor_gets_no_new_draw() {
    let (mut grid, _) = grid(5, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e9, 1, 1, 1).with_proof_method(ProofMethod::FullAudit(1)));
    let auditors = |grid: &Sim| grid.job(job).task(TaskId::new(1, 0)).auditors.clone();
    grid.run_until(HOUR, |grid| !auditors(grid).is_empty());
    let drawn = auditors(&grid);
    let is_drawn = |&who: &NodeIndex| grid.ledger().members().account_of(grid.id_of(who)) == Some(drawn[0]);
    let starved = grid.workers().into_iter().find(is_drawn).unwrap();
    grid.set_behaviour(starved, Behaviour::Stalls);
    assert!(grid.run_until(100 * HOUR, |grid| auditors(grid) != drawn));
    assert!(grid.job(job).task(TaskId::new(1, 0)).disputed && auditors(&grid).is_empty());
}

#[test]
fn a_withholder_cannot_call_off_restorations_by_rejoining() {
    let (mut grid, attacker) = grid(4, Behaviour::Withholds);
    let job = grid.submit(tidewater_job(1e9, 5, 5, 5).with_audit_rate(0.0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).current == 5);
    withstand(&mut grid, job, HOUR, |grid| grid.rejoin(attacker));
}

#[test]
fn a_withholder_cannot_become_a_holder_again_with_a_spent_capability() {
    let (mut grid, attacker) = grid(4, Behaviour::Withholds);
    let job = grid.submit(tidewater_job(1e9, 5, 5, 5).with_audit_rate(0.0));
    grid.run_until(HOUR, |grid| !grid.inventory(attacker).running.is_empty());
    let running = grid.inventory(attacker).running;
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).current == 5);
    let signers = grid.job(job).task(running[0].body.task).signers.clone();
    let answer = Answer { commitment: signers[0].commitment.clone(), table: TableLocation::Omitted };
    withstand(&mut grid, job, HOUR, |grid| {
        grid.rejoin(attacker);
        grid.send_inventory(attacker, Inventory { running: running.clone(), ..grid.inventory(attacker) });
        grid.send_report(attacker, Report::Answer(answer.clone().into()));
    });
}

#[test]
fn claiming_and_dropping_outputs_does_not_leave_a_job_to_the_notaries() {
    let (mut grid, attacker) = grid(4, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e8, 5, 5, 50).with_audit_rate(0.0));
    let tasks: Vec<_> = grid.job(job).pipeline.tasks().collect();
    let holding: Vec<_> =
        tasks.iter().map(|&task| Holding { job, task, root: Root(Hash([1; 32])) }).collect();
    for _ in 0..5 {
        grid.send_inventory(attacker, Inventory { holding: holding.clone(), ..grid.inventory(attacker) });
        tasks.iter().for_each(|&task| grid.send_report(attacker, Report::Dropped { job, task }));
    }
    withstand(&mut grid, job, HOUR, |_| {});
    assert_eq!(grid.job(job).progress.notary_runs, 1, "only summarize is the notaries' to run");
}

/// A gateway's link breaks at 250,000 waiting messages, and takes all its runners' sessions with it.
#[test]
fn an_inventory_of_invented_jobs_gets_few_replies() {
    let (mut grid, attacker) = grid(0, Behaviour::Honest);
    let invent = |job| Holding { job: JobId(job), task: TaskId::new(0, 0), root: Root::REJECTED };
    grid.send_inventory(
        attacker,
        Inventory { holding: (0..200_000).map(invent).collect(), ..grid.inventory(attacker) },
    );
    grid.step();
    assert!((1..1000).contains(&grid.totals().messages_to_runners));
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

/// Its table of about 100 MB would take an hour and more, even if it did not claim to be larger.
#[test]
fn a_table_that_is_sent_very_slowly_is_made_anew_once_the_others_are_sealed() {
    let (mut grid, _) = grid(9, Behaviour::InflatesSlowly);
    let job = grid.submit(tidewater_job(2e9, 10, 10, 50).with_audit_rate(0.0));
    withstand(&mut grid, job, HOUR / 2, |_| {});
}

/// Every reducer waits for it.
#[test]
fn a_mapper_that_slows_its_spot_check_is_made_anew_once_the_others_have_passed() {
    let (mut grid, _) = grid(9, Behaviour::InflatesSlowly);
    let job = grid.submit(tidewater_job(2e9, 10, 10, 50));
    withstand(&mut grid, job, HOUR / 2, |_| {});
}

#[test]
fn claiming_a_huge_output_buys_no_extra_time() {
    let (mut grid, _) = grid(0, Behaviour::InflatesSlowly);
    let job = grid.submit(tidewater_job(1e8, 1, 1, 5).with_audit_rate(0.0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(1).current == 1);
    grid.add_worker(MachineModel::HOME, Behaviour::Honest);
    withstand(&mut grid, job, 4 * HOUR, |_| {});
}

/// One wait is 100 MB at 0.4 Mbit/s and an hour more, or 93 minutes.
#[test]
fn a_slow_sender_that_was_replaced_cannot_claim_its_table_again() {
    let (mut grid, attacker) = grid(0, Behaviour::InflatesSlowly);
    let job = grid.submit(tidewater_job(1e8, 1, 1, 5).with_audit_rate(0.0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(1).current == 1);
    grid.add_worker(MachineModel::HOME, Behaviour::Honest);
    withstand(&mut grid, job, 2 * HOUR, |grid| grid.send_inventory(attacker, grid.inventory(attacker)));
}

/// After three such waits a notary runs the task. Were each twice the last, they would take 16 hours.
/// The notary then needs one honest worker, to make anew the mapper's output that the drippers hold too.
#[test]
fn slow_senders_that_pass_a_table_on_get_no_longer_for_it() {
    let (mut grid, _) = grid(0, Behaviour::InflatesSlowly);
    let job = grid.submit(tidewater_job(1e8, 1, 1, 5).with_audit_rate(0.0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(1).current == 1);
    (0..3).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::InflatesSlowly));
    grid.run_for(5 * HOUR);
    grid.add_worker(MachineModel::HOME, Behaviour::Honest);
    assert!(grid.run_until(HOUR, |grid| grid.job(job).counts(1).proven == 1));
    withstand(&mut grid, job, 4 * HOUR, |_| {});
}

#[test]
fn a_lie_the_size_of_a_disk_is_caught_before_a_notary_takes_it_in() {
    let (mut grid, liar) = grid(0, Behaviour::LiesOnce(1, Spread::Pieces(1)));
    let mut model = tidewater_job(1e8, 1, 1, 5).with_audit_rate(0.0);
    model.stages[1].forward_bytes = 100 * model.input_bytes;
    let job = grid.submit(model);
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).current == 1);
    (0..2).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    assert!(grid.run_until(100 * HOUR, |grid| grid.is_convicted(liar)));
    assert!(grid.totals().bytes_to_notaries < grid.job(job).counts(1).bytes / 10);
    withstand(&mut grid, job, 100 * HOUR, |_| {});
}

/// Says or shows anything that a gateway would let through, from all the papers that the worker has ever had.
fn misuse_session(grid: &mut Sim, who: NodeIndex, remembered: &mut Inventory, rng: &mut StdRng) {
    let now = grid.inventory(who);
    remembered.running.extend(
        now.running.iter().filter(|new| !remembered.running.contains(new)).cloned().collect::<Vec<_>>(),
    );
    let current = grid.ledger().running_jobs().flat_map(|job| {
        job.tasks().filter_map(|(task, state)| Some(Holding { job: job.id, task, root: state.root()? }))
    });
    (remembered.holding, remembered.cores) = (current.collect(), *[0, 2, 64].choose(rng).unwrap());
    let attempt = now.running.choose(rng).map_or(AttemptId(0), |capability| capability.body.attempt);
    let holders: Vec<_> = (0..3).chain(grid.workers()).collect();
    match (rng.random_range(0..12), remembered.holding.choose(rng).copied()) {
        (0, _) => grid.rejoin(who),
        (1, _) => grid.step_away(who),
        (2 | 3, _) => grid.send_inventory(who, remembered.clone()),
        (4, _) => grid.send_inventory(who, now),
        (5, _) => grid.send_report(who, Report::Cores(remembered.cores)),
        (6, Some(Holding { job, task, .. })) => grid.send_report(who, Report::Dropped { job, task }),
        (7, Some(Holding { root, .. })) => grid.send_report(who, Report::Copied { attempt, root }),
        _ => grid.blame(who, attempt, &holders),
    }
}

#[test]
fn no_misuse_of_sessions_keeps_a_job_from_finalizing() {
    for seed in 0..std::env::var("ASSAY_SEEDS").map_or(200, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let behaviours = [Behaviour::Honest, Behaviour::Withholds, Behaviour::Stalls];
        let (mut grid, first) = grid(rng.random_range(1..6), *behaviours.choose(rng).unwrap());
        let others = [(); 2].map(|()| grid.add_worker(MachineModel::HOME, *behaviours.choose(rng).unwrap()));
        let mut attackers = [first, others[0], others[1]].map(|who| (who, grid.inventory(who)));
        let model = tidewater_job(1e9, rng.random_range(1..8), 4, 8);
        let job = grid.submit(if seed % 3 == 0 {
            model.with_proof_method(ProofMethod::FullAudit(2))
        } else {
            model
        });
        let (misuse_rate, mut failovers) =
            (*[0.01, 0.1, 1.0].choose(rng).unwrap(), 0..rng.random_range(0..3));
        withstand(&mut grid, job, 4 * HOUR, |grid| {
            if rng.random_ratio(1, 100) && failovers.next().is_some() {
                grid.fail_over();
            }
            for (who, remembered) in &mut attackers {
                if rng.random_bool(misuse_rate) {
                    misuse_session(grid, *who, remembered, rng);
                }
            }
        });
    }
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

/// The workers that have this kind of attempt at a task, with their attempts, the oldest first.
fn runners_of(grid: &Sim, task: TaskId, kind: AttemptKind) -> Vec<(AttemptId, NodeIndex)> {
    let attempts = |who| {
        let capabilities = grid.inventory(who).running.into_iter().map(|capability| capability.body);
        capabilities.filter(|it| (it.task, it.kind) == (task, kind)).map(move |it| (it.attempt, who))
    };
    BTreeSet::from_iter(grid.workers().into_iter().flat_map(attempts)).into_iter().collect()
}

/// The first `count` workers to get the kind of attempt stall. Once a minute, the first `loud` complain of every runner.
fn stall_and_blame(grid: &mut Sim, task: TaskId, kind: AttemptKind, count: usize, loud: usize) {
    let attackers = runners_of(grid, task, kind);
    attackers.iter().take(count).for_each(|&(_, who)| grid.set_behaviour(who, Behaviour::Stalls));
    if grid.now().as_millis().is_multiple_of(60_000) {
        let holders: Vec<_> = (0..3).chain(grid.workers()).collect();
        for &(attempt, who) in attackers.iter().take(loud) {
            grid.blame(who, attempt, &holders);
        }
    }
}

/// An attempt's clock stops while it cannot fetch, and an auditor is believed when it says so.
#[test]
fn an_auditor_cannot_stop_its_own_clock_by_complaining() {
    let (mut grid, _) = grid(5, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e7, 1, 1, 1).with_proof_method(ProofMethod::FullAudit(1)));
    withstand(&mut grid, job, 4 * HOUR, |grid| {
        stall_and_blame(grid, TaskId::new(1, 0), AttemptKind::Audit, 1, 1)
    });
}

/// Two that have run late keep their attempts, and so their voices.
#[test]
fn friends_cannot_stop_a_stallers_clock_by_complaining() {
    let (mut grid, _) = grid(7, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e7, 1, 1, 1));
    withstand(&mut grid, job, 4 * HOUR, |grid| {
        stall_and_blame(grid, TaskId::new(1, 0), AttemptKind::Produce, 3, 2)
    });
}

/// Only so many of a stage's attempts may be late at once. Nobody races a restoration whose holder has been forgiven,
/// so four that stalled would stay late for good, and a fifth that matters would never be raced.
#[test]
fn stalled_restorations_that_nobody_waits_for_do_not_use_up_the_hedges() {
    let (mut grid, _) = grid(19, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e10, 5, 2, 2).with_audit_rate(0.0));
    grid.step();
    let mut mappers: Vec<_> = (0..5).map(|index| TaskId::new(0, index)).collect();
    let holders: Vec<_> =
        mappers.iter().map(|&task| runners_of(&grid, task, AttemptKind::Produce)[0].1).collect();
    grid.set_behaviour(holders[4], Behaviour::Withholds);
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).current == 5);
    for reducer in 0..2 {
        let (attempt, who) = runners_of(&grid, TaskId::new(1, reducer), AttemptKind::Produce)[0];
        grid.blame(who, attempt, &holders[..4]);
    }
    withstand(&mut grid, job, 4 * HOUR, |grid| {
        mappers.retain(|&task| {
            let restorer = runners_of(grid, task, AttemptKind::Restore).pop();
            restorer.inspect(|&(_, who)| grid.set_behaviour(who, Behaviour::Stalls)).is_none()
        });
    });
}

/// Among thousands of mappers one is always being restored, so no reducer is ever able to fetch everything for long.
#[test]
fn churn_among_the_mappers_does_not_hide_a_stalling_reducer() {
    let (mut grid, _) = grid(39, Behaviour::Honest);
    let (job, reducer) = (grid.submit(tidewater_job(1e10, 40, 8, 8)), TaskId::new(1, 0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).current == 40);
    grid.set_behaviour(runners_of(&grid, reducer, AttemptKind::Produce)[0].1, Behaviour::Stalls);
    grid.run_until(HOUR, |grid| grid.job(job).counts(1).proven == 7);
    withstand(&mut grid, job, HOUR, |grid| {
        if grid.now().as_millis().is_multiple_of(20_000) {
            let is_only_a_holder = |&who: &NodeIndex| {
                let Inventory { running, holding, .. } = grid.inventory(who);
                running.is_empty() && holding.iter().any(|held| held.task.stage == 0)
            };
            grid.workers()
                .into_iter()
                .find(is_only_a_holder)
                .into_iter()
                .for_each(|who| grid.kill(who, true));
            grid.add_worker(MachineModel::HOME, Behaviour::Honest);
        }
    });
}

#[test]
fn an_auditor_whose_peers_have_answered_is_not_waited_for_long() {
    let (mut grid, _) = grid(9, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e5, 1, 1, 1).with_proof_method(ProofMethod::FullAudit(5)));
    let audits = |grid: &Sim| runners_of(grid, TaskId::new(0, 0), AttemptKind::Audit);
    grid.run_until(HOUR, |grid| !audits(grid).is_empty());
    grid.set_behaviour(audits(&grid)[0].1, Behaviour::Stalls);
    withstand(&mut grid, job, Duration::from_secs(30), |_| {});
}

#[test]
fn a_new_leader_does_not_revive_an_expired_capability() {
    let (mut grid, attacker) = grid(0, Behaviour::Stalls);
    let job = grid.submit(tidewater_job(1e9, 1, 1, 1));
    grid.run_until(HOUR, |grid| !grid.inventory(attacker).running.is_empty());
    let hoarded = grid.inventory(attacker);
    grid.kill(attacker, true);
    grid.run_for(Duration::from_secs(FetchCapability::LIFETIME_SECONDS + 2));
    grid.fail_over();
    // With no cores, it is given nothing new.
    grid.send_inventory(attacker, Inventory { cores: 0, ..hoarded });
    grid.run_for(Duration::from_secs(5));
    assert_eq!(grid.activity().jobs[&job].stages[0].running, 0);
}

/// Every so often, whoever holds the next mapper's output loses it. At 30 s, 200 mappers can keep that up for eight hours.
fn lose_a_mapper_now_and_then(grid: &mut Sim, job: JobId, every_ms: u128) {
    if grid.now().as_millis().is_multiple_of(every_ms) {
        let task = TaskId::new(0, (grid.now().as_millis() / every_ms % 200) as u32);
        grid.workers().into_iter().for_each(|who| grid.send_report(who, Report::Dropped { job, task }));
    }
}

/// With one of two stalling, most of the stage is never done.
#[test]
fn lost_inputs_do_not_hide_a_staller_that_has_no_peers_to_be_compared_with() {
    let stalls =
        [(ProofMethod::FullAudit(0), AttemptKind::Produce), (ProofMethod::FullAudit(1), AttemptKind::Audit)];
    for ((proof_method, kind), every_ms) in
        stalls.into_iter().flat_map(|stall| [(stall, 30_000), (stall, 4000)])
    {
        let (mut grid, _) = grid(19, Behaviour::Honest);
        let job =
            grid.submit(tidewater_job(1e7, 200, 2, 2).with_proof_method(proof_method).with_audit_rate(0.0));
        let runners = |grid: &Sim| runners_of(grid, TaskId::new(1, 0), kind);
        grid.run_until(HOUR, |grid| !runners(grid).is_empty());
        let (attempt, staller) = runners(&grid)[0];
        grid.set_behaviour(staller, Behaviour::Stalls);
        withstand(&mut grid, job, HOUR, |grid| {
            lose_a_mapper_now_and_then(grid, job, every_ms);
            let mut signers = grid.job(job).task(TaskId::new(1, 0)).signers.iter();
            assert!(signers.all(|it| it.commitment.body.attempt != attempt), "{attempt:?} did not stall");
        });
    }
}

/// The honest workers of a dead coordinator are paced, and its colluders are back at once.
#[test]
fn those_who_are_between_coordinators_are_drawn_like_the_rest() {
    let (mut grid, _) = grid(19, Behaviour::Honest);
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
    assert!(drawn.len() >= 10 && of_the_paced * 3 > drawn.len(), "{of_the_paced} of {}", drawn.len());
    withstand(&mut grid, job, HOUR, |_| {});
    assert!(grid.job(job).tasks().all(|(_, task)| task.silences == 0), "they are waited for");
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

/// It answers each restoration, which calls off all others, and is gone before the answer has been logged.
#[test]
fn hanging_up_with_an_answer_on_its_way_into_the_log_is_a_failure() {
    let (mut grid, attacker) = grid(4, Behaviour::Withholds);
    let job = grid.submit(tidewater_job(1e6, 5, 5, 5).with_audit_rate(0.0));
    let (mut first, mut answers, mut attackers) = (None, 0, vec![attacker]);
    withstand(&mut grid, job, HOUR, |grid| {
        first = first.or(grid.inventory(attacker).holding.first().map(|held| held.task));
        let Some(task) = first.filter(|&task| grid.job(job).task(task).root().is_some()) else { return };
        let mut commitment = grid.job(job).task(task).signers[0].commitment.clone();
        for (attempt, who) in runners_of(grid, task, AttemptKind::Restore) {
            // The attacker may never be asked to restore its own output, so the first who is asked is its friend.
            if attackers.len() == 1 && who != attacker {
                grid.set_behaviour(who, Behaviour::Withholds);
                attackers.push(who);
            }
            if attackers.contains(&who) {
                (commitment.signer, commitment.body.attempt, answers) =
                    (grid.id_of(who), attempt, answers + 1);
                let answer = Answer { commitment: commitment.clone(), table: TableLocation::Omitted };
                grid.send_report(who, Report::Answer(answer.into()));
            }
        }
        if grid.now().as_millis().is_multiple_of(200) {
            attackers.iter().for_each(|&who| grid.rejoin(who));
        }
    });
    assert!(answers > 0);
}

/// A holder is shunned for three hours at most, and drippers can make a notary's run take longer than that.
#[test]
fn a_notary_goes_on_making_an_output_anew_though_its_holder_is_forgiven() {
    let (mut grid, _) = grid(0, Behaviour::Withholds);
    let mut model = tidewater_job(1e8, 1, 5, 5).with_audit_rate(0.0);
    model.stages[0].run_cpu_s = (4 * HOUR).as_secs_f64();
    let (job, mapper) = (grid.submit(model), TaskId::new(0, 0));
    grid.run_until(5 * HOUR, |grid| grid.job(job).counts(0).current == 1);
    (0..2).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    withstand(&mut grid, job, 12 * HOUR, |grid| {
        runners_of(grid, mapper, AttemptKind::Restore).into_iter().for_each(|(_, who)| grid.kill(who, true));
        if grid.workers().len() < 3 {
            grid.add_worker(MachineModel::HOME, Behaviour::Honest);
        }
    });
}

/// Two accounts of a hundred against the bound of 1.5 times the calm time, plus 30 s.
mod two_accounts {
    use std::collections::BTreeMap;

    use assay_commitment::{PieceRef, PieceTable, Signed};
    use assay_protocol::{Commitment, FailureKind, Missing, Progress};
    use assay_sim::profile::Profile;

    use super::*;

    struct Scenario {
        grid: Sim,
        hostile: Vec<NodeIndex>,
    }

    /// The profile's fleet, in which two accounts have this many keys each, and claim this many cores for each key.
    fn scenario(profile: &Profile, keys: u64, cores: u32, behaviour: Behaviour) -> Scenario {
        let seed = 1;
        let mut grid = Sim::new(seed, profile.timing);
        (0..profile.notaries).for_each(|_| _ = grid.add_notary(profile.notary));
        for number in 2..profile.workers as u64 {
            grid.add_worker(profile.machine(seed, number), Behaviour::Honest);
        }
        let machine = MachineModel { cores, ..profile.worker };
        let accounts = (0..keys).flat_map(|_| ["mallory", "trudy"]);
        let hostile = accounts.map(|account| grid.add_identity(account, machine, behaviour)).collect();
        grid.step();
        Scenario { grid, hostile }
    }

    fn calm(profile: &Profile) -> Scenario {
        scenario(profile, 1, profile.worker.cores, Behaviour::Honest)
    }

    impl Scenario {
        /// Runs a job for at most `limit` seconds, with a trick before each step, and returns the seconds it took.
        fn time(&mut self, job: JobId, limit: f64, mut misuse: impl FnMut(&mut Sim, &[NodeIndex])) -> f64 {
            let Self { grid, hostile } = self;
            let began = grid.now();
            while grid.job(job).ending.is_none() && (grid.now() - began).as_secs_f64() < limit {
                misuse(grid, hostile);
                grid.step();
            }
            let (seconds, progress) = ((grid.now() - began).as_secs_f64(), grid.job(job).progress);
            let mut given = BTreeMap::<String, (u32, u32)>::new();
            for it in grid.assigned().iter().filter(|it| it.job == job) {
                if matches!(
                    it.kind,
                    AttemptKind::Produce | AttemptKind::Restore | AttemptKind::Copy | AttemptKind::Adjudicate
                ) {
                    let count = given.entry(format!("{:?}{}", it.kind, it.task.stage)).or_default();
                    *count = (count.0 + u32::from(hostile.contains(&it.who)), count.1 + 1);
                }
            }
            println!(
                "{seconds:.1} s, done {}, {} tasks, {} regenerated, {} notary runs, (hostile, all) {given:?}",
                grid.is_right(job),
                progress.tasks,
                progress.regenerated,
                progress.notary_runs
            );
            seconds
        }
    }

    fn assert_bounded(profile: &Profile, mut scenario: Scenario, misuse: impl FnMut(&mut Sim, &[NodeIndex])) {
        let mut calm = calm(profile);
        let job = calm.grid.submit(profile.job.clone());
        let bound = 1.5 * calm.time(job, 1e5, |_, _| {}) + 30.0;
        let job = scenario.grid.submit(profile.job.clone());
        let seconds = scenario.time(job, (10.0 * bound).max(3600.0), misuse);
        assert!(seconds <= bound, "{seconds:.0} s against {bound:.0}");
    }

    fn with_keys(profile: Profile, behaviour: Behaviour) {
        let scenario = scenario(&profile, 100, 1, behaviour);
        assert_bounded(&profile, scenario, |_, _| {});
    }

    #[test]
    fn many_keys_that_stall_short() {
        with_keys(Profile::second(), Behaviour::Stalls);
    }

    #[test]
    fn many_keys_that_withhold_short() {
        with_keys(Profile::second(), Behaviour::Withholds);
    }

    #[test]
    fn many_keys_that_stall_long() {
        with_keys(Profile::ten_minutes(), Behaviour::Stalls);
    }

    #[test]
    fn many_keys_that_stall_reducers_long() {
        with_keys(Profile::ten_minutes(), Behaviour::StallsIn(1));
    }

    #[test]
    fn many_keys_that_withhold_long() {
        with_keys(Profile::ten_minutes(), Behaviour::Withholds);
    }

    #[test]
    fn many_keys_that_send_slowly_long() {
        with_keys(Profile::ten_minutes(), Behaviour::SendsSlowly(2000.0));
    }

    #[test]
    fn many_keys_that_blame_long() {
        with_keys(Profile::ten_minutes(), Behaviour::Blames(8));
    }

    #[test]
    fn many_keys_that_starve_long() {
        with_keys(Profile::ten_minutes(), Behaviour::Starves(20));
    }

    /// If a holder's rate were one figure for all jobs, serving a large job would cover for withholding from a small one.
    #[test]
    fn serving_one_job_does_not_cover_for_withholding_from_another() {
        let profile = Profile::ten_minutes();
        let time = |behaviour| {
            let mut scenario = calm(&profile);
            scenario.grid.submit(profile.job.clone());
            scenario.grid.run_for(Duration::from_secs(60));
            let small = scenario.grid.submit(tidewater_job(5e5, 8, 4, 4));
            let mappers = |grid: &Sim| -> Vec<_> {
                grid.assigned().iter().filter(|it| it.job == small).map(|it| it.who).take(2).collect()
            };
            scenario.grid.run_until(HOUR, |grid| mappers(grid).len() == 2);
            // The two hostile workers are among those that got the small job's mappers.
            scenario.hostile = mappers(&scenario.grid);
            scenario.hostile.iter().for_each(|&who| scenario.grid.set_behaviour(who, behaviour));
            scenario.time(small, 3600.0, |_, _| {})
        };
        let (bound, seconds) = (1.5 * time(Behaviour::Honest) + 30.0, time(Behaviour::WithholdsIn(JobId(2))));
        assert!(seconds <= bound, "{seconds:.0} s against {bound:.0}");
    }

    /// Sends answers that the ledger calls stale, in the hope of getting the task again with a fresh clock.
    fn answer_stale_after(hold: Duration) -> impl FnMut(&mut Sim, &[NodeIndex]) {
        let mut seen = BTreeMap::new();
        move |grid, hostile| {
            for &who in hostile {
                for FetchCapability { job, task, attempt, .. } in
                    grid.inventory(who).running.into_iter().map(|it| it.body)
                {
                    let is_clocked = task.stage != 1
                        || grid.job(job).counts(0).committed == grid.job(job).pipeline.stage(0).tasks;
                    if is_clocked && grid.now() >= *seen.entry(attempt).or_insert(grid.now()) + hold {
                        let (junk, signer) = (Hash([7; 32]), grid.id_of(who));
                        let body = Commitment {
                            job,
                            task,
                            attempt,
                            program: junk,
                            manifest: junk,
                            root: Root(junk),
                        };
                        let commitment = Signed { body, signer, signature: [junk; 2] };
                        grid.send_report(
                            who,
                            Report::Answer(Answer { commitment, table: TableLocation::Omitted }.into()),
                        );
                    }
                }
            }
        }
    }

    #[test]
    fn stale_answers_do_not_restart_a_stallers_clock_short() {
        let profile = Profile::second();
        let scenario = scenario(&profile, 1, 1, Behaviour::Stalls);
        assert_bounded(&profile, scenario, answer_stale_after(Duration::from_millis(4300)));
    }

    #[test]
    fn stale_answers_do_not_restart_a_stallers_clock_long() {
        let profile = Profile::ten_minutes();
        let scenario = scenario(&profile, 1, 1, Behaviour::Stalls);
        assert_bounded(&profile, scenario, answer_stale_after(Duration::from_millis(20_000)));
    }

    /// Each worker that is sent to copy an output gets nothing, and runs late.
    #[test]
    fn a_leaver_that_starves_its_copiers_harms_nobody() {
        let profile = Profile::ten_minutes();
        let scenario = scenario(&profile, 1, profile.worker.cores, Behaviour::StarvesCopies);
        let mut gone = BTreeSet::new();
        assert_bounded(&profile, scenario, |grid, hostile| {
            for &who in hostile {
                if !gone.contains(&who) && grid.inventory(who).holding.len() >= 2 {
                    gone.insert(who);
                    grid.ask_to_leave(who);
                }
            }
        });
    }

    /// A notary is believed when it lacks again what it had, but the holder must not be credited with those bytes twice.
    fn with_early_hang_ups(profile: Profile, seconds: u64) {
        let behaviour = Behaviour::HangsUpBeforeEnd(seconds as f64);
        let scenario = scenario(&profile, 1, profile.worker.cores, behaviour);
        assert_bounded(&profile, scenario, |_, _| {});
    }

    #[test]
    fn a_holder_that_never_sends_the_last_byte_is_replaced_long() {
        with_early_hang_ups(Profile::ten_minutes(), 12);
    }

    #[test]
    fn a_holder_that_never_sends_the_last_byte_is_replaced_pilot() {
        with_early_hang_ups(Profile { workers: 100, ..Profile::pilot().calm() }, 12);
    }

    #[test]
    fn a_holder_that_never_sends_the_last_byte_is_replaced_saturated() {
        with_early_hang_ups(Profile::saturated(), 30);
    }

    /// Three stale answers and then the true one, at every stage.
    #[test]
    fn stale_answers_at_every_stage() {
        let profile = Profile::second();
        let scenario = scenario(&profile, 1, 1, Behaviour::Stalls);
        let mut answer_stale = answer_stale_after(Duration::from_millis(4300));
        assert_bounded(&profile, scenario, |grid, hostile| {
            for &who in hostile {
                let tries = |task| {
                    grid.assigned()
                        .iter()
                        .filter(|it| (it.who, it.task, it.kind) == (who, task, AttemptKind::Produce))
                        .count()
                };
                let earliest = grid.inventory(who).running.iter().map(|it| it.body.task).min();
                let stalls = earliest.is_some_and(|task| (1..=3).contains(&tries(task)));
                grid.set_behaviour(who, if stalls { Behaviour::Stalls } else { Behaviour::Honest });
                if stalls {
                    answer_stale(grid, &[who]);
                }
            }
        });
    }

    /// Without backup tasks, each stage waits three times as long as its tasks take, and the job four times in all.
    #[test]
    fn backup_tasks_halve_the_delay_that_stallers_cause_in_a_job_that_computes() {
        let profile = Profile::computing();
        let [calm, attacked] = [Behaviour::Honest, Behaviour::Stalls].map(|behaviour| {
            let mut scenario = scenario(&profile, 1, 2, behaviour);
            let job = scenario.grid.submit(profile.job.clone());
            scenario.time(job, 1e5, |_, _| {})
        });
        assert!(attacked <= 2.5 * calm, "{attacked:.0} s against {calm:.0}");
    }

    /// When each burst of transfers reset the stallers' clocks, this took 2.1 times the calm time.
    #[test]
    fn two_stallers_in_a_job_that_computes() {
        let profile = Profile::computing();
        assert_bounded(&profile, scenario(&profile, 1, 2, Behaviour::Stalls), |_, _| {});
    }

    /// The first sample would be the stage's median, if one account's word were enough.
    #[test]
    fn a_worker_that_says_it_computed_in_no_time_makes_nobody_late() {
        let mut profile = Profile::computing();
        profile.job.stages[1].run_cpu_s = 196.0;
        profile.job.stages[0].run_cpu_s *= 2.0;
        let mut scenario = scenario(&profile, 1, 64, Behaviour::Honest);
        for &who in &scenario.hostile {
            scenario
                .grid
                .set_machine(who, MachineModel { cores: 64, ..profile.worker.with_links_times(10.0) });
        }
        let job = scenario.grid.submit(profile.job.clone());
        scenario.time(job, 1e5, |grid, hostile| {
            for &who in hostile {
                for attempt in grid.inventory(who).running.into_iter().map(|it| it.body.attempt) {
                    let reports =
                        [Missing::all(1), Missing::default()].map(|missing| Progress { attempt, missing });
                    grid.send_report(who, Report::Progress(reports.into()));
                }
            }
        });
        let reducers = scenario
            .grid
            .assigned()
            .iter()
            .filter(|it| it.task.stage == 1 && it.kind == AttemptKind::Produce);
        let hostile = reducers.filter(|it| scenario.hostile.contains(&it.who)).count();
        assert!(hostile <= 20, "{hostile} reducers against 20");
    }

    /// Every reader waits, but for under a sixteenth of the bytes.
    #[test]
    fn a_holder_that_stops_just_short_is_believed_to_owe() {
        let profile = Profile::ten_minutes();
        assert_bounded(&profile, scenario(&profile, 1, 2, Behaviour::StopsShort), |_, _| {});
    }

    #[test]
    fn a_holder_that_stops_just_short_in_a_short_job() {
        let profile = Profile::second();
        assert_bounded(&profile, scenario(&profile, 1, 1, Behaviour::StopsShort), |_, _| {});
    }

    #[test]
    fn a_holder_that_never_sends_the_last_byte_is_replaced_short() {
        with_early_hang_ups(Profile::second(), 2);
    }

    /// Extreme figures in every message that the gateway lets through.
    #[test]
    fn no_message_panics_the_scheduler() {
        for seed in 0..100 {
            println!("seed {seed}");
            let rng = &mut StdRng::seed_from_u64(seed);
            let (mut grid, first) = grid(rng.random_range(2..8), Behaviour::Inflates);
            let behaviours =
                [Behaviour::Honest, Behaviour::Withholds, Behaviour::Stalls, Behaviour::SendsSlowly(1e4)];
            let others = [(); 2]
                .map(|()| grid.add_identity("x", MachineModel::HOME, *behaviours.choose(rng).unwrap()));
            let mut attackers = [first, others[0], others[1]].map(|who| (who, grid.inventory(who)));
            let widths = [1, 3, 20, 70];
            let [mappers, reducers] = [(); 2].map(|()| *widths.choose(rng).unwrap());
            let model = tidewater_job(1e8, mappers, reducers, reducers * rng.random_range(1..3));
            let job = grid.submit(if seed % 3 == 0 {
                model.with_proof_method(ProofMethod::FullAudit(1))
            } else {
                model
            });
            let misuse_rate = *[0.02, 0.2, 1.0].choose(rng).unwrap();
            let mut failovers = 0..rng.random_range(0..3);
            withstand(&mut grid, job, 4 * HOUR, |grid| {
                if rng.random_ratio(1, 100) && failovers.next().is_some() {
                    grid.fail_over();
                }
                for (who, remembered) in &mut attackers {
                    if rng.random_bool(misuse_rate) {
                        remembered.disk_bytes = *[0, 1, 1 << 30, u64::MAX].choose(rng).unwrap();
                        say_anything(grid, *who, remembered, rng);
                    }
                }
            });
        }
    }

    fn say_anything(grid: &mut Sim, who: NodeIndex, remembered: &mut Inventory, rng: &mut StdRng) {
        let Some(FetchCapability { job, task, attempt, .. }) =
            grid.inventory(who).running.choose(rng).map(|it| it.body.clone())
        else {
            return misuse_session(grid, who, remembered, rng);
        };
        match rng.random_range(0..10) {
            0..4 => {
                let sources = *[0, 1, 7, 70, 5000].choose(rng).unwrap();
                let mut missing = Missing::all(sources);
                for _ in 0..rng.random_range(0..40) {
                    missing.set(rng.random_range(0..80), *[0, 1, 30_000, 65_534].choose(rng).unwrap());
                }
                grid.send_report(who, Report::Progress(vec![Progress { attempt, missing }]));
            }
            4 => {
                let kinds = [FailureKind::Unavailable, FailureKind::DiskFull, FailureKind::InputsLost];
                grid.send_report(
                    who,
                    Report::GaveUp { attempt, error: kinds.choose(rng).unwrap().because("so") },
                );
            }
            5 => {
                let (junk, signer) = (Hash([7; 32]), grid.id_of(who));
                let table = PieceTable(vec![PieceRef { hash: junk, bytes: u64::MAX }; 3]);
                let body =
                    Commitment { job, task, attempt, program: junk, manifest: junk, root: table.root() };
                let commitment = Signed { body, signer, signature: [junk; 2] };
                grid.send_report(
                    who,
                    Report::Answer(Answer { commitment, table: TableLocation::Inline(table) }.into()),
                );
            }
            6 => grid.send_report(who, Report::Cores(1024)),
            _ => misuse_session(grid, who, remembered, rng),
        }
    }
}
