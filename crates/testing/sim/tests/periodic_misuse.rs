//! Colluders that each repeat a random misuse at a fixed period. Misuse at random moments (`attacks/sessions.rs`)
//! never lasts long enough to keep a task from being redone. `ASSAY_SEED=N` replays one seed, and `ASSAY_SEEDS=N`
//! runs more.

mod common;

use std::time::Duration;

use assay_dataflow::ProofMethod;
use assay_protocol::{Holding, Inventory, Report};
use assay_sim::{Behaviour, MachineModel, NodeIndex, Sim, Timing, profile::tidewater_job};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const SEEDS: u64 = 300;
const TICK: Duration = Duration::from_millis(500);
/// Half of all seeds need under four minutes. The slowest of 60,000 needs 19 hours, as waits of hours add up.
const LIMIT: Duration = Duration::from_secs(24 * 3600);

/// The slow senders' rates are on either side of the fixed thresholds that an earlier design had.
const BEHAVIOURS: [Behaviour; 9] = [
    Behaviour::Honest,
    Behaviour::Withholds,
    Behaviour::Stalls,
    Behaviour::InflatesSlowly,
    Behaviour::SendsSlowly(130.0),
    Behaviour::SendsSlowly(19_000.0),
    Behaviour::SendsSlowly(21_000.0),
    Behaviour::ClaimsMissing,
    Behaviour::GivesUp,
];

type Misuse = fn(&mut Sim, NodeIndex);

const MISUSES: [Misuse; 6] = [Sim::rejoin, flap, pause, blame_all, drop_an_output, lose_the_disk];

/// A worker repeats a misuse every so many ticks.
struct PeriodicMisuse {
    who: NodeIndex,
    misuse: Misuse,
    period: u64,
}

#[test]
fn no_periodic_misuse_keeps_a_job_from_finalizing() {
    common::for_each_seed(SEEDS, run);
}

/// Slow senders made a stage's mean three hours. A stalling auditor got that twelve times over, and then longer.
#[test]
fn an_auditors_wait_of_hours_is_not_multiplied() {
    run(15_792);
}

/// Three slow senders in turn kept a notary at one spot check, for 15 hours each.
#[test]
fn a_notarys_wait_of_hours_is_not_multiplied() {
    run(44_087);
}

fn run(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut grid = Sim::new(seed, Timing { tick: TICK, heartbeat: 2 * TICK, ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
    (0..rng.random_range(1..8)).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    let periodic_misuses = add_colluders(&mut grid, rng);
    let bases = *[1e7, 1e8, 1e9].choose(rng).unwrap();
    let reducers = rng.random_range(1..6);
    let model = tidewater_job(bases, rng.random_range(1..20), reducers, 2 * reducers);
    let job = grid.submit(if seed.is_multiple_of(3) {
        model.with_proof_method(ProofMethod::FullAudit(2))
    } else {
        model
    });
    for tick in (1..).take_while(|&tick| TICK * tick < LIMIT) {
        if grid.job(job).ending.is_some() {
            break;
        }
        let due = periodic_misuses
            .iter()
            .filter(|periodic| (u64::from(tick) + periodic.who as u64).is_multiple_of(periodic.period));
        due.for_each(|periodic| (periodic.misuse)(&mut grid, periodic.who));
        grid.step();
    }
    assert!(grid.is_right(job), "seed {seed}: {:?} {:?}", grid.job(job).ending, grid.job(job).stages);
}

/// Up to 13, who share a few behaviours: it takes several of a kind to pass a task round.
fn add_colluders(grid: &mut Sim, rng: &mut StdRng) -> Vec<PeriodicMisuse> {
    let kinds = rng.random_range(1..4);
    let behaviours: Vec<_> = BEHAVIOURS.sample(rng, kinds).copied().collect();
    let mut periodic_misuses = Vec::new();
    for _ in 0..rng.random_range(1..14) {
        let who = grid.add_worker(MachineModel::HOME, *behaviours.choose(rng).unwrap());
        for _ in 0..rng.random_range(0..3) {
            let period = *[2, 15, 120, 1000].choose(rng).unwrap();
            periodic_misuses.push(PeriodicMisuse { who, misuse: *MISUSES.choose(rng).unwrap(), period });
        }
    }
    periodic_misuses
}

fn flap(grid: &mut Sim, who: NodeIndex) {
    grid.lose_coordinator(who, 4 * TICK);
}

/// It hands back its attempts, and is ready for more.
fn pause(grid: &mut Sim, who: NodeIndex) {
    [0, MachineModel::HOME.cores].into_iter().for_each(|cores| grid.send_report(who, Report::Cores(cores)));
}

fn blame_all(grid: &mut Sim, who: NodeIndex) {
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
        grid.send_report(who, Report::Dropped { job, task });
    }
}

fn lose_the_disk(grid: &mut Sim, who: NodeIndex) {
    grid.power_off(who, true);
    grid.restart(who);
}
