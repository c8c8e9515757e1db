//! Workers that misuse their sessions: by hanging up, replaying capabilities, or sending false inventories and reports.

use assay_commitment::{PieceRef, PieceTable, Signed};
use assay_protocol::{Commitment, FailureKind, Missing, Progress};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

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
    let holding: Vec<_> = tasks
        .iter()
        .map(|&task| Holding { job, task, root: Root(Hash([1; 32])), kept: Default::default() })
        .collect();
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
    let invent = |job| Holding {
        job: JobId(job),
        task: TaskId::new(0, 0),
        root: Root::REJECTED,
        kept: Default::default(),
    };
    grid.send_inventory(
        attacker,
        Inventory { holding: (0..200_000).map(invent).collect(), ..grid.inventory(attacker) },
    );
    grid.step();
    assert!((1..1000).contains(&grid.totals().messages_to_runners));
}

/// Sends a random report or inventory that a gateway would let through. `remembered` collects every capability that
/// the worker has ever had, so that it can replay them.
fn misuse_session(grid: &mut Sim, who: NodeIndex, remembered: &mut Inventory, rng: &mut StdRng) {
    let now = grid.inventory(who);
    remembered.running.extend(
        now.running.iter().filter(|new| !remembered.running.contains(new)).cloned().collect::<Vec<_>>(),
    );
    let current = grid.ledger().running_jobs().flat_map(|job| {
        job.tasks().filter_map(|(task, state)| {
            Some(Holding { job: job.id, task, root: state.root()?, kept: Default::default() })
        })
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
fn a_new_leader_does_not_revive_an_expired_capability() {
    let (mut grid, attacker) = grid(0, Behaviour::Stalls);
    let job = grid.submit(tidewater_job(1e9, 1, 1, 1));
    grid.run_until(HOUR, |grid| !grid.inventory(attacker).running.is_empty());
    let hoarded = grid.inventory(attacker);
    grid.power_off(attacker, true);
    grid.run_for(Duration::from_secs(FetchCapability::LIFETIME_SECONDS + 2));
    grid.fail_over();
    // With no cores, it is given nothing new.
    grid.send_inventory(attacker, Inventory { cores: 0, ..hoarded });
    grid.run_for(Duration::from_secs(5));
    assert_eq!(grid.activity().jobs[&job].stages[0].running, 0);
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

/// Extreme figures in every message that the gateway lets through.
#[test]
fn no_message_panics_the_scheduler() {
    for seed in 0..100 {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut grid, first) = grid(rng.random_range(2..8), Behaviour::Inflates);
        let behaviours =
            [Behaviour::Honest, Behaviour::Withholds, Behaviour::Stalls, Behaviour::SendsSlowly(1e4)];
        let others =
            [(); 2].map(|()| grid.add_identity("x", MachineModel::HOME, *behaviours.choose(rng).unwrap()));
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
            let body = Commitment { job, task, attempt, program: junk, manifest: junk, root: table.root() };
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
