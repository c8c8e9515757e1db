//! Colluders with random *steady* habits. Random misuse never keeps anything up for long enough to stop a clock.
//! `ASSAY_SEED=N` replays one seed, and `ASSAY_SEEDS=N` runs more.

mod common;

use std::time::Duration;

use assay_dataflow::ProofMethod;
use assay_protocol::{Holding, Inventory, Report};
use assay_sim::{Conduct, Machine, NodeIndex, Sim, Timing, profile::tidewater_job};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const SEEDS: u64 = 300;
const TICK: Duration = Duration::from_millis(500);
/// Half of all seeds need under four minutes. The slowest of 60,000 needs 19 hours, as waits of hours add up.
const LIMIT: Duration = Duration::from_secs(24 * 3600);

/// The tricklers are just above the rates at which a reader hangs up, and on either side of that at which it complains.
const CONDUCTS: [Conduct; 9] = [
    Conduct::Honest,
    Conduct::Withholds,
    Conduct::Stalls,
    Conduct::Drips,
    Conduct::Trickles(130.0),
    Conduct::Trickles(19_000.0),
    Conduct::Trickles(21_000.0),
    Conduct::ClaimsMissing,
    Conduct::GivesUp,
];

type Trick = fn(&mut Sim, NodeIndex);

const TRICKS: [Trick; 6] = [Sim::rejoin, flap, pause, complain_of_all, drop_an_output, lose_the_disk];

/// A worker plays a trick every so many ticks.
struct Habit {
    who: NodeIndex,
    trick: Trick,
    period: u64,
}

#[test]
fn no_steady_habits_keep_a_job_from_finalizing() {
    common::for_each_seed(SEEDS, run);
}

/// Tricklers made a stage's mean three hours. A stalling auditor got that twelve times over, and then longer.
#[test]
fn an_auditors_wait_of_hours_is_not_multiplied() {
    run(15_792);
}

/// Three drippers in turn kept a notary at one spot check, for 15 hours each.
#[test]
fn a_notarys_wait_of_hours_is_not_multiplied() {
    run(44_087);
}

fn run(seed: u64) {
    let dice = &mut StdRng::seed_from_u64(seed);
    let mut grid = Sim::new(seed, Timing { tick: TICK, heartbeat: 2 * TICK, ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(Machine::NOTARY));
    (0..dice.random_range(1..8)).for_each(|_| _ = grid.add_worker(Machine::HOME, Conduct::Honest));
    let habits = add_colluders(&mut grid, dice);
    let bases = *[1e7, 1e8, 1e9].choose(dice).unwrap();
    let reducers = dice.random_range(1..6);
    let model = tidewater_job(bases, dice.random_range(1..20), reducers, 2 * reducers);
    let job = grid.submit(if seed.is_multiple_of(3) {
        model.with_proof_method(ProofMethod::FullAudit(2))
    } else {
        model
    });
    for tick in (1..).take_while(|&tick| TICK * tick < LIMIT) {
        if grid.job(job).ending.is_some() {
            break;
        }
        let due =
            habits.iter().filter(|habit| (u64::from(tick) + habit.who as u64).is_multiple_of(habit.period));
        due.for_each(|habit| (habit.trick)(&mut grid, habit.who));
        grid.step();
    }
    assert!(grid.is_right(job), "seed {seed}: {:?} {:?}", grid.job(job).ending, grid.job(job).stages);
}

/// Up to 13, who share a few conducts: it takes several of a kind to pass a task round.
fn add_colluders(grid: &mut Sim, dice: &mut StdRng) -> Vec<Habit> {
    let kinds = dice.random_range(1..4);
    let conducts: Vec<_> = CONDUCTS.sample(dice, kinds).copied().collect();
    let mut habits = Vec::new();
    for _ in 0..dice.random_range(1..14) {
        let who = grid.add_worker(Machine::HOME, *conducts.choose(dice).unwrap());
        for _ in 0..dice.random_range(0..3) {
            let period = *[2, 15, 120, 1000].choose(dice).unwrap();
            habits.push(Habit { who, trick: *TRICKS.choose(dice).unwrap(), period });
        }
    }
    habits
}

fn flap(grid: &mut Sim, who: NodeIndex) {
    grid.lose_coordinator(who, 4 * TICK);
}

/// It hands back its attempts, and is ready for more.
fn pause(grid: &mut Sim, who: NodeIndex) {
    [0, Machine::HOME.cores].into_iter().for_each(|cores| grid.say(who, Report::Cores(cores)));
}

fn complain_of_all(grid: &mut Sim, who: NodeIndex) {
    let holders: Vec<_> = (0..3).chain(grid.workers()).collect();
    for capability in grid.inventory(who).running {
        grid.blame(who, capability.body.attempt, &holders);
    }
}

fn drop_an_output(grid: &mut Sim, who: NodeIndex) {
    let Inventory { holding, .. } = grid.inventory(who);
    if let Some(&Holding { job, task, .. }) =
        holding.get(grid.now().as_secs() as usize % holding.len().max(1))
    {
        grid.say(who, Report::Dropped { job, task });
    }
}

fn lose_the_disk(grid: &mut Sim, who: NodeIndex) {
    grid.kill(who, true);
    grid.restart(who);
}
