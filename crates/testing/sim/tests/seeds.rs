//! Random grids, jobs, liars and faults. The simulation checks every promise after every step; this adds that once
//! the faults end, every job finalizes. `ASSAY_SEED=N` replays one seed, and `ASSAY_SEEDS=N` runs more.

mod common;

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use assay_dataflow::{Edge, Extra, JobId, ProofMethod, TaskId};
use assay_protocol::{AttemptKind, Reach};
use assay_sim::{
    Behaviour, JobModel, MachineModel, NodeIndex, Sim, Spread, StageModel, Timing, profile::tidewater_job,
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const SEEDS: u64 = 3000;

#[test]
fn every_promise_holds_and_every_job_finalizes() {
    common::for_each_seed(SEEDS, run);
}

/// The same faults strike during uploads, while mappers and reducers have begun.
#[test]
fn every_promise_holds_when_uploads_take_time() {
    common::for_each_seed(SEEDS / 3, |seed| run_with(seed, true, false, Sim::power_off));
}

/// The same faults strike a fleet in which many workers cannot connect to each other.
#[test]
fn every_promise_holds_behind_any_mix_of_nats() {
    common::for_each_seed(SEEDS / 3, |seed| run_with(seed, false, true, Sim::power_off));
}

/// Runners that go are killed, which the leader hears of at once. In the other tests they lose their power.
#[test]
fn every_promise_holds_when_departures_are_known_at_once() {
    common::for_each_seed(SEEDS / 3, |seed| run_with(seed, seed % 2 == 0, seed % 3 == 0, Sim::kill));
}

/// The same faults strike jobs whose tables share a seal with their shards. Some liars write what passes that seal.
#[test]
fn every_promise_holds_with_joint_seals() {
    common::for_each_seed(SEEDS, |seed| {
        let leave = if seed % 5 == 0 { Sim::kill } else { Sim::power_off };
        run_sealed(Seals::Joint, seed, seed % 4 == 0, seed % 3 == 0, leave)
    });
}

/// The same faults strike jobs of every kind on disks so small that their shuffles run in passes.
#[test]
fn every_promise_holds_in_passes() {
    common::for_each_seed(SEEDS / 10, |seed| {
        let seals = if seed % 2 == 0 { Seals::Joint } else { Seals::Separate };
        let leave = if seed % 5 == 0 { Sim::kill } else { Sim::power_off };
        run_on(Disks::Small, Link::Ample, seals, seed, seed % 7 == 0, seed % 3 == 0, leave)
    });
}

/// The same faults strike behind a link so scarce that workers keep copies of the input. Besides, notaries' lines slow down
/// unannounced, and workers drop their copies, withhold them or send them slowly.
#[test]
fn every_promise_holds_with_slow_notaries_and_unreliable_copies() {
    static SEEDS_WITH_COPIES: AtomicU64 = AtomicU64::new(0);
    common::for_each_seed(SEEDS / 10, |seed| {
        let seals = if seed % 2 == 0 { Seals::Joint } else { Seals::Separate };
        let leave = if seed % 5 == 0 { Sim::power_off } else { Sim::kill };
        let grid = run_on(Disks::Ample, Link::Scarce, seals, seed, seed % 7 == 0, seed % 3 == 0, leave);
        let has_copies = grid.assigned().iter().any(|it| it.kind == AttemptKind::Prefetch);
        SEEDS_WITH_COPIES.fetch_add(has_copies.into(), Relaxed);
    });
    let is_replay = ["ASSAY_SEED", "ASSAY_SEEDS"].iter().any(|name| std::env::var_os(name).is_some());
    assert!(is_replay || SEEDS_WITH_COPIES.load(Relaxed) > SEEDS / 30, "{SEEDS_WITH_COPIES:?} had copies");
}

/// Users' pipelines, whose need of disk cannot be foreseen, and jobs that begin during their uploads, on disks that hold only
/// some of them. One upload is never closed.
#[test]
fn jobs_that_collide_on_the_workers_disks_all_end() {
    common::for_each_seed(SEEDS / 250, |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut grid = Sim::new(seed, Timing { tick: Duration::from_millis(100), ..Timing::default() });
        (0..3).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
        let disk_bytes = rng.random_range(10..120) * 1_000_000;
        let add = |grid: &mut Sim| {
            grid.add_worker(MachineModel { disk_bytes, ..MachineModel::HOME }, Behaviour::Honest)
        };
        (0..rng.random_range(2..8)).for_each(|_| _ = add(&mut grid));
        let model = |rng: &mut StdRng| {
            let (mappers, reducers) = (rng.random_range(4..24), rng.random_range(4..24));
            let model = tidewater_job(rng.random_range(2e7..3e8), mappers, reducers, reducers);
            JobModel { parts: mappers, ..model }
        };
        let left_open = grid.open_upload(model(rng));
        grid.save_parts(left_open, 0..4);
        let (mut jobs, mut uploading) = (Vec::new(), Vec::new());
        for _ in 0..rng.random_range(3..30) {
            grid.run_for(Duration::from_millis(rng.random_range(0..8000)));
            uploading.retain_mut(|(job, saved)| (0..4).all(|_| go_on_uploading(&mut grid, *job, saved)));
            let (worker, model) = (*grid.workers().choose(rng).unwrap(), model(rng));
            match rng.random_range(0..9) {
                0 => grid.fail_over(),
                1 => {
                    grid.kill(worker, true);
                    add(&mut grid);
                }
                2 => grid.cut_off(worker, Duration::from_secs(rng.random_range(0..40))),
                3..6 => {
                    let stage = rng.random_range(0..3);
                    jobs.push(grid.submit(model.with_tasks_of(rng.random_range(15..90), stage..stage + 1)));
                }
                6 => jobs.push(grid.submit_as("another", model)),
                _ => {
                    let job = grid.open_upload(model);
                    jobs.push(job);
                    uploading.push((job, 0));
                }
            }
        }
        uploading.into_iter().for_each(|(job, _)| grid.acknowledge(job));
        let ended = |grid: &Sim| jobs.iter().filter(|&&job| grid.job(job).ending.is_some()).count();
        while let before = ended(&grid)
            && before < jobs.len()
        {
            let has_one_ended = grid.run_until(Duration::from_secs(3600), |grid| ended(grid) > before);
            assert!(has_one_ended, "seed {seed}: no job has ended for an hour: {:?}", grid.activity());
        }
        assert!(jobs.iter().all(|&job| grid.is_right(job)), "seed {seed}");
    });
}

#[test]
fn a_seed_replays_exactly() {
    let (once, again) = (run(7), run(7));
    assert_eq!((once.now(), once.totals()), (again.now(), again.totals()));
}

fn run(seed: u64) -> Sim {
    run_with(seed, false, false, Sim::power_off)
}

fn run_with(seed: u64, uploads_take_time: bool, has_nats: bool, leave: fn(&mut Sim, NodeIndex, bool)) -> Sim {
    run_sealed(Seals::Separate, seed, uploads_take_time, has_nats, leave)
}

#[derive(Clone, Copy, PartialEq)]
enum Seals {
    Separate,
    Joint,
}

fn run_sealed(
    seals: Seals,
    seed: u64,
    uploads_take_time: bool,
    has_nats: bool,
    leave: fn(&mut Sim, NodeIndex, bool),
) -> Sim {
    run_on(Disks::Ample, Link::Ample, seals, seed, uploads_take_time, has_nats, leave)
}

#[derive(Clone, Copy, PartialEq)]
enum Disks {
    Ample,
    /// Each holds a few reducers' inputs, and together they hold a part of one shuffle.
    Small,
}

/// The notaries' link.
#[derive(Clone, Copy, PartialEq)]
enum Link {
    Ample,
    /// It takes a job's input about a minute, and brings faults of its own.
    Scarce,
}

impl Link {
    fn notary(self) -> MachineModel {
        MachineModel::NOTARY.with_links_times(if self == Self::Scarce { 0.0005 } else { 1.0 })
    }
}

/// Strikes with one of the faults that matter behind a scarce link, and lets some time pass.
fn strike_link(grid: &mut Sim, rng: &mut StdRng, notaries: &[NodeIndex], holders: &[NodeIndex]) {
    let holder = *holders.choose(rng).unwrap();
    match rng.random_range(0..6) {
        0 | 1 => {
            let share = *[1.0, 0.3, 0.1, 0.02].choose(rng).unwrap();
            grid.set_machine(*notaries.choose(rng).unwrap(), Link::Scarce.notary().with_links_times(share));
        }
        2 => grid.drop_inputs(holder),
        3 => holders.iter().for_each(|&holder| grid.drop_inputs(holder)),
        4 => grid.set_behaviour(holder, Behaviour::SendsInputSlowly(*[0.0, 2000.0].choose(rng).unwrap())),
        _ => grid.kill(holder, true),
    }
    grid.run_for(Duration::from_millis(rng.random_range(0..15_000)));
}

fn run_on(
    disks: Disks,
    link: Link,
    seals: Seals,
    seed: u64,
    uploads_take_time: bool,
    has_nats: bool,
    leave: fn(&mut Sim, NodeIndex, bool),
) -> Sim {
    let misbehaviour = |rng: &mut StdRng| match seals {
        Seals::Joint if rng.random_ratio(1, 3) => {
            *[Behaviour::HidesFalseTable, Behaviour::RespellsWitnesses, Behaviour::Pads].choose(rng).unwrap()
        }
        _ => misbehaviour(rng),
    };
    let machine = |rng: &mut StdRng| {
        let kinds = &Reach::ALL[seed as usize % Reach::ALL.len()..];
        let reach = if has_nats { *kinds.choose(rng).unwrap() } else { Reach::Open };
        let mut machine = MachineModel { reach, ..machine(rng) };
        if disks == Disks::Small {
            machine.disk_bytes = rng.random_range(1..4) * (1 + seed % 11) * 300_000;
        }
        machine
    };
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut grid = Sim::new(seed, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    let notaries = [(); 3].map(|()| grid.add_notary(link.notary()));
    (0..rng.random_range(1..12)).for_each(|_| _ = grid.add_worker(machine(rng), Behaviour::Honest));
    let hostile = rng.random_range(0..7);
    (0..hostile).for_each(|_| _ = grid.add_worker(machine(rng), misbehaviour(rng)));
    // These faults have a stream of their own, so that a seed draws the others as it does without them.
    let link_rng = &mut StdRng::seed_from_u64(!seed);
    let count = if link == Link::Scarce { link_rng.random_range(4..16) } else { 0 };
    let holders = Vec::from_iter((0..count).map(|_| grid.add_worker(machine(link_rng), Behaviour::Honest)));

    let mut jobs = vec![submit(&mut grid, rng, disks, seals, hostile)];
    let (mut down, mut uploading) = (Vec::new(), Vec::new());
    if uploads_take_time {
        uploading.extend((0..2).map(|_| (grid.open_upload(model(rng, disks, seals, hostile)), 0)));
        jobs.extend(uploading.iter().map(|&(job, _)| job));
    }
    for _ in 0..rng.random_range(0..25) {
        grid.run_for(Duration::from_millis(rng.random_range(0..2500)));
        if link == Link::Scarce {
            strike_link(&mut grid, link_rng, &notaries, &holders);
        }
        uploading.retain_mut(|(job, saved)| go_on_uploading(&mut grid, *job, saved));
        let worker = grid.workers().choose(rng).copied().unwrap_or(notaries[0]);
        let victim = if rng.random_ratio(1, 5) { *notaries.choose(rng).unwrap() } else { worker };
        match rng.random_range(0..9) {
            0 => grid.fail_over(),
            1 | 2 => {
                leave(&mut grid, victim, rng.random());
                down.push(victim);
            }
            3 => down.pop().into_iter().for_each(|who| grid.restart(who)),
            4 => grid.cut_off(victim, Duration::from_millis(rng.random_range(0..8000))),
            5 if !notaries.contains(&worker) => grid.ask_to_leave(worker),
            6 if jobs.len() < 3 => jobs.push(submit(&mut grid, rng, disks, seals, hostile)),
            7 if rng.random_ratio(1, 4) => {
                grid.workers().into_iter().for_each(|who| leave(&mut grid, who, true))
            }
            _ => _ = grid.add_worker(machine(rng), Behaviour::Honest),
        }
    }

    uploading.into_iter().for_each(|(job, _)| grid.acknowledge(job));
    // The faults end, but the hostile workers stay, and so do all slow lines but one.
    down.into_iter().for_each(|who| grid.restart(who));
    grid.set_machine(notaries[0], link.notary());
    let last = if disks == Disks::Small { machine(rng) } else { MachineModel::HOME };
    grid.add_worker(last, Behaviour::Honest);
    grid.run_until(Duration::from_secs(4 * 3600), |grid| {
        jobs.iter().all(|&job| grid.job(job).ending.is_some())
    });
    for &job in &jobs {
        let state = grid.job(job);
        let unproven: Vec<_> =
            state.tasks().filter(|(id, task)| !task.proven && id.stage > 0).take(2).collect();
        assert!(
            grid.is_right(job),
            "seed {seed}: {:?}\n{:?}\n{unproven:?}\n{:?}",
            state.ending,
            state.stages,
            grid.activity()
        );
    }
    grid
}

fn machine(rng: &mut StdRng) -> MachineModel {
    MachineModel {
        cores: rng.random_range(1..3),
        down_mbit: 100.0,
        up_mbit: *[2.0, 20.0, 50.0].choose(rng).unwrap(),
        ..MachineModel::HOME
    }
}

fn misbehaviour(rng: &mut StdRng) -> Behaviour {
    let spreads =
        [Spread::Pieces(1), Spread::Pieces(3), Spread::EveryPiece, Spread::Malformed, Spread::Rejection];
    let spread = *spreads.choose(rng).unwrap();
    match rng.random_range(0..12) {
        0 => Behaviour::Lies(1.0, spread),
        1 | 2 => Behaviour::Lies(0.1, spread),
        3..7 => Behaviour::LiesOnce(rng.random_range(0..4), spread),
        7 => Behaviour::Colludes,
        8 => Behaviour::Withholds,
        9 => Behaviour::Stalls,
        10 => Behaviour::ClaimsMissing,
        _ => Behaviour::GivesUp,
    }
}

/// Saves one more part, or acknowledges the job if there is none. Returns whether the upload goes on.
fn go_on_uploading(grid: &mut Sim, job: JobId, saved: &mut u32) -> bool {
    let goes_on = *saved < grid.ledger().upload(job).unwrap().draft.parts;
    if goes_on {
        grid.save_parts(job, [*saved])
    } else {
        grid.acknowledge(job)
    }
    *saved += 1;
    goes_on
}

fn model(rng: &mut StdRng, disks: Disks, seals: Seals, hostile: u8) -> JobModel {
    let times = if disks == Disks::Small { 5 } else { 1 };
    let reducers = times * rng.random_range(1..14);
    let (mappers, graph_tasks) = (times * rng.random_range(1..9), reducers * rng.random_range(1..6));
    // A second shuffle needs a single summary after it.
    let model = tidewater_job(4e7, mappers, reducers, graph_tasks.min(200));
    if seals == Seals::Joint {
        let model = model.sealed_jointly();
        return match rng.random_range(0..3) {
            0 => model.with_audit_rate(0.0),
            1 => model.with_audit_rate(0.5),
            _ => model,
        };
    }
    match rng.random_range(0..5) {
        0 => model.with_proof_method(ProofMethod::FullAudit(hostile.max(1))),
        1 => two_shuffles(model, rng).with_proof_method(ProofMethod::FullAudit(hostile.max(1))),
        2 => model.with_audit_rate(0.0),
        3 => model.with_audit_rate(0.5),
        _ => model,
    }
}

fn submit(grid: &mut Sim, rng: &mut StdRng, disks: Disks, seals: Seals, hostile: u8) -> JobId {
    let job = grid.submit(model(rng, disks, seals, hostile));
    if rng.random_ratio(1, 20) {
        grid.corrupt_tally(job, TaskId::new(rng.random_range(1..3), 0));
    }
    job
}

fn two_shuffles(mut model: JobModel, rng: &mut StdRng) -> JobModel {
    let extra = Some((Extra::File("second/{}".into()), 1000));
    let second =
        StageModel { tasks: rng.random_range(1..9), edge: Edge::AllToAll, extra, ..model.stages[1].clone() };
    model.stages.insert(3, second);
    model
}
