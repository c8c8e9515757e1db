//! Mappers and the shuffle run while a job is being uploaded. That must save time, and cost nothing else.

use std::{collections::BTreeSet, ops::Range, thread, time::Duration};

use assay_dataflow::{JobId, ProofMethod};
use assay_ledger::AuditPolicy;
use assay_protocol::AttemptKind;
use assay_sim::{
    ATTACKS, Behaviour, JobModel, MachineModel, Sim, Timing,
    profile::{Liars, Profile, Start, tidewater_job},
};
use assay_tidewater::plan::Overrides;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const PART_BYTES: u64 = 10_000_000;
/// Too fast for either of two auditors to ask another holder. A part takes them 50 s.
const SLOW_SENDER: Behaviour = Behaviour::SendsInputSlowly(2.0 * 200_000.0);

fn grid(workers: usize, machine: MachineModel) -> Sim {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
    (0..workers).for_each(|_| _ = grid.add_worker(machine, Behaviour::Honest));
    grid.step();
    grid
}

/// A job with no sampled audits, whose mappers read this many parts each.
fn model(mappers: u32, parts_each: u32) -> JobModel {
    let parts = mappers * parts_each;
    let bases = 4.0 * (u64::from(parts) * PART_BYTES) as f64;
    JobModel { parts, ..tidewater_job(bases, mappers, mappers, mappers).with_audit_rate(0.0) }
}

/// Saves these parts, and leaves the workers time for them.
fn save(grid: &mut Sim, job: JobId, parts: Range<u32>) {
    grid.save_parts(job, parts);
    grid.run_for(120 * SECOND);
}

fn upload(grid: &mut Sim, model: JobModel) -> JobId {
    let (parts, job) = (model.parts, grid.open_upload(model));
    save(grid, job, 0..parts);
    job
}

/// Acknowledges the job and runs it. Returns how many whole megabytes workers sent each other meanwhile. A piece has two.
#[track_caller]
fn run(grid: &mut Sim, job: JobId) -> u64 {
    let before = grid.totals().bytes_between_workers;
    grid.acknowledge(job);
    assert!(grid.run_until(4 * HOUR, |grid| grid.job(job).ending.is_some()) && grid.is_right(job));
    (grid.totals().bytes_between_workers - before) / 1_000_000
}

/// How many outputs and attempts the workers have.
fn things_kept(grid: &Sim) -> usize {
    let inventories = grid.workers().into_iter().map(|who| grid.inventory(who));
    inventories.map(|it| it.holding.len() + it.running.len()).sum()
}

fn tries(grid: &Sim, stage: u8) -> usize {
    grid.assigned().iter().filter(|it| (it.task.stage, it.kind) == (stage, AttemptKind::Produce)).count()
}

#[test]
fn the_input_is_mapped_and_shuffled_once_and_before_the_job_exists() {
    let mut grid = grid(20, MachineModel::HOME);
    let job = upload(&mut grid, model(10, 4));
    assert!(grid.ledger().job(job).is_none());
    assert_eq!(run(&mut grid, job), 0);
    assert_eq!((tries(&grid, 0), tries(&grid, 1)), (10, 10));
    assert_eq!(grid.totals().input_bytes_from_notaries, 40 * PART_BYTES);
}

#[test]
fn a_reducer_that_is_cut_off_at_the_close_hears_of_it_when_it_returns() {
    let mut grid = grid(20, MachineModel::HOME);
    let job = upload(&mut grid, model(10, 4));
    grid.workers().into_iter().for_each(|who| grid.lose_coordinator(who, SECOND));
    assert_eq!((run(&mut grid, job), tries(&grid, 1)), (0, 10));
}

/// Uploads a job of six mappers in as many seconds, among liars, and lets `fault` strike after this many ticks.
fn upload_with(tick: u32, has_stray_part: bool, fault: impl Fn(&mut Sim, JobId) -> bool) -> (Sim, JobId) {
    let mut grid = grid(8, MachineModel { up_mbit: 200.0, down_mbit: 400.0, ..MachineModel::HOME });
    for (who, stage) in grid.workers().into_iter().zip(0..3) {
        grid.set_behaviour(who, Behaviour::LiesOnce(stage, assay_sim::Spread::Pieces(1)));
    }
    let job = grid.open_upload(JobModel { audits: AuditPolicy::Weighted, ..model(6, 1) });
    grid.save_parts(job, has_stray_part.then_some(99));
    for now in 0..TICKS {
        match now {
            _ if now == tick && !fault(&mut grid, job) => break,
            0..60 if now % 10 == 0 => grid.save_parts(job, [now / 10]),
            60 => grid.acknowledge(job),
            _ => {}
        }
        grid.step();
    }
    (grid, job)
}

const TICKS: u32 = 70;

#[test]
fn a_failover_at_any_step_costs_only_time() {
    for (tick, has_stray_part) in (0..TICKS).flat_map(|tick| [(tick, false), (tick, true)]) {
        let (mut grid, job) = upload_with(tick, has_stray_part, |grid, _| {
            grid.fail_over();
            true
        });
        let has_ended = grid.run_until(HOUR, |grid| grid.job(job).ending.is_some());
        assert!(has_ended && grid.is_right(job) && grid.totals().rescues == 0, "at tick {tick}");
    }
}

#[test]
fn an_upload_that_is_abandoned_at_any_step_leaves_nothing_with_the_workers() {
    for (tick, fails_over) in (0..=60).flat_map(|tick| [(tick, false), (tick, true)]) {
        let (mut grid, _) = upload_with(tick, false, |grid, job| {
            grid.abandon(job);
            fails_over.then(|| grid.fail_over());
            false
        });
        grid.run_for(5 * SECOND);
        assert_eq!(things_kept(&grid), 0, "at tick {tick}");
    }
}

#[test]
fn an_upload_that_is_left_keeps_the_workers_for_an_hour_and_can_still_be_resumed() {
    let mut grid = grid(10, MachineModel::HOME);
    let job = grid.open_upload(model(10, 1));
    save(&mut grid, job, 0..5);
    for _ in 0..6 {
        assert!(things_kept(&grid) > 0);
        // Neither of these is a new part.
        grid.fail_over();
        grid.save_parts(job, 0..5);
        grid.run_for(HOUR / 6);
    }
    assert_eq!(things_kept(&grid), 0);
    save(&mut grid, job, 5..10);
    assert_eq!(run(&mut grid, job), 0);
}

#[test]
fn a_pc_that_was_away_when_an_upload_was_left_deletes_its_share_when_it_returns() {
    let mut grid = grid(4, MachineModel::HOME);
    let job = grid.open_upload(model(16, 1));
    save(&mut grid, job, 0..8);
    let (off, asleep) = (grid.workers()[0], grid.workers()[1]);
    assert!(!grid.inventory(off).holding.is_empty() && !grid.inventory(asleep).running.is_empty());
    grid.kill(off, false);
    grid.suspend(asleep, 2 * HOUR);
    grid.run_for(2 * HOUR);
    grid.restart(off);
    grid.run_for(5 * SECOND);
    assert_eq!(things_kept(&grid), 0);
}

/// Its reducers have every slot, and would keep them for as long as it went on.
#[test]
fn an_open_upload_does_not_keep_another_job_waiting() {
    let mut grid = grid(2, MachineModel { cores: 1, ..MachineModel::HOME });
    let endless = grid.open_upload(JobModel { parts: 4, ..tidewater_job(2e8, 4, 60, 60) });
    save(&mut grid, endless, 0..2);
    let other = grid.submit_as("other", tidewater_job(2e7, 2, 2, 2));
    assert!(grid.run_until(30 * SECOND, |grid| grid.is_right(other)));
}

/// Each upload says that it will be thousands of times what it has sent, so one of its reducers would fill a worker's disk.
#[test]
fn the_size_that_an_open_upload_claims_keeps_no_other_job_from_the_workers_disks() {
    let seconds_beside = |uploads| {
        let mut grid = grid(8, MachineModel { disk_bytes: 2_000_000_000, ..MachineModel::HOME });
        for _ in 0..uploads {
            let boastful = grid.open_upload(JobModel { parts: 8000, ..tidewater_job(3.2e10, 8000, 8, 8) });
            grid.save_parts(boastful, 0..2);
        }
        grid.run_for(20 * SECOND);
        let (began, other) = (grid.now(), grid.submit_as("other", tidewater_job(8e8, 24, 16, 16)));
        assert!(grid.run_until(HOUR, |grid| grid.is_right(other)));
        (grid.now() - began).as_secs_f64()
    };
    let (alone, beside) = (seconds_beside(0), seconds_beside(8));
    assert!(beside <= 1.5 * alone, "{beside} s against {alone} s");
}

#[test]
fn after_an_upload_as_long_as_the_job_at_most_half_of_that_time_is_left() {
    let pilot = Profile { start: Start::AfterUpload, ..Profile::pilot().calm() };
    let alone = pilot.run(1).seconds;
    let run = Profile { start: Start::AsForFiles, upload_seconds_min: alone, ..pilot }.run(1);
    assert!(run.correct && run.seconds - run.upload_seconds <= 0.5 * alone, "{run:?} against {alone} s");
}

/// How often a write found its disk full, in a job whose splits grow during its upload, and whose shuffle takes several passes.
fn full_disks_with_growing_splits(start: Start, bases: f64, disk_bytes: u64, upload_seconds_min: f64) -> u64 {
    let widths = Overrides { mappers: Some(400), reducers: Some(200), graph_tasks: Some(200) };
    let mut profile = Profile { workers: 16, ..Profile::terabyte() }.planned(bases, widths).calm();
    (profile.notaries, profile.upload_cores, profile.job.parts) = (4, 80, profile.job.parts.max(3200));
    (profile.worker.cores, profile.worker.disk_bytes) = (3, disk_bytes);
    for machine in [&mut profile.worker, &mut profile.notary] {
        (machine.down_mbit, machine.up_mbit) = (2000.0, 2000.0);
    }
    let run = Profile { start, upload_seconds_min, ..profile }.run(1);
    assert!(run.correct);
    run.full_disks
}

/// Their outputs once stood for all, and reducers took the room of the last mappers: 62 writes then found their disks full.
#[test]
fn the_small_first_splits_of_an_upload_do_not_make_its_shuffle_seem_small() {
    assert_eq!(full_disks_with_growing_splits(Start::AsDeclared, 240e9, 6_000_000_000, 500.0), 0);
}

/// While reducers kept their first charge, over 500 writes found their disks full.
#[test]
fn reducers_that_began_early_are_charged_for_what_an_input_of_unknown_size_grows_to() {
    let full_disks = full_disks_with_growing_splits(Start::AsForPipes, 120e9, 3_600_000_000, 100.0);
    assert!(full_disks < 100, "{full_disks}");
}

/// A new draw would let the holder go on until it got an auditor of its choice.
#[test]
fn a_holder_that_starves_an_auditor_of_its_parts_causes_no_new_draw() {
    let mut grid = grid(200, MachineModel::HOME);
    let mut model = model(10, 1).with_proof_method(ProofMethod::FullAudit(2));
    // An auditor that had to queue behind the reducers would turn to a notary by itself.
    model.stages[0].forward_bytes = 1000;
    let job = grid.submit(model);
    assert!(grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed > 5));
    grid.workers().into_iter().for_each(|who| grid.set_behaviour(who, SLOW_SENDER));
    assert!(grid.run_until(4 * HOUR, |grid| grid.job(job).ending.is_some()) && grid.is_right(job));

    let of_mappers = |kind| grid.assigned().iter().filter(move |it| (it.task.stage, it.kind) == (0, kind));
    assert!(of_mappers(AttemptKind::Adjudicate).count() > 0, "no auditor was starved");
    let auditors: BTreeSet<_> = of_mappers(AttemptKind::Audit).map(|it| (it.task, it.who)).collect();
    assert_eq!(auditors.len(), 10 * 2);
}

/// The full-size job's shape: a fleet much larger than the shuffle, mappers of many parts, and a slow upload.
fn wide_fleet() -> Profile {
    let profile = Profile::miniature().calm();
    let job = JobModel { parts: 160, ..tidewater_job(2e9, 20, 20, 20) };
    Profile { job, workers: 200, link_spread: 0.0, ..profile }
}

#[test]
fn two_percent_of_the_workers_cannot_hold_up_a_job_with_the_parts_that_they_hold() {
    let (calm, after_upload) =
        (wide_fleet().run(1), |run: &assay_sim::profile::RunReport| run.seconds - run.upload_seconds);
    assert!(calm.input_sent_times < 1.1, "{calm:?}");
    let attacked = |behaviour| Profile {
        liars: Liars::Listed(vec![behaviour; 4]),
        liars_rejoin_every: None,
        ..wide_fleet()
    };
    let runs = thread::scope(|scope| {
        let threads =
            ATTACKS.map(|(name, behaviour)| (name, scope.spawn(move || attacked(behaviour).run(1))));
        threads.map(|(name, thread)| (name, thread.join().unwrap()))
    });
    let limit = 1.5 * after_upload(&calm) + 30.0;
    for (name, run) in runs {
        println!(
            "{name}: {:.0} s against {:.0}; input sent {:.2} times",
            after_upload(&run),
            after_upload(&calm),
            run.input_sent_times
        );
        assert!(
            run.correct && after_upload(&run) <= limit && run.input_sent_times <= 1.25,
            "{name}: {run:?}"
        );
        assert_eq!(run.rescues, 0, "{name}: it took the backstop");
    }
}

/// A worker is asked for parts only by those who run its task again. So every mapper is audited here, and the attackers are
/// the first four workers to commit.
#[test]
fn two_percent_of_the_workers_cannot_hold_up_the_auditors_that_ask_them_for_parts() {
    let run = |behaviour| {
        let mut grid = grid(200, MachineModel::HOME);
        let mut model = model(10, 1).with_proof_method(ProofMethod::FullAudit(2));
        // Parts are asked of workers only while their uplinks are not needed for outputs.
        model.stages[0].forward_bytes = 1000;
        let job = grid.submit(model);
        let committed = |grid: &Sim| {
            let first_tries = grid.assigned().iter().filter(|it| it.kind == AttemptKind::Produce);
            first_tries.filter(|it| grid.job(job).task(it.task).output.is_some()).map(|it| it.who).collect()
        };
        assert!(grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed >= 4));
        let holders: BTreeSet<_> = committed(&grid);
        holders.into_iter().take(4).for_each(|who| grid.set_behaviour(who, behaviour));
        assert!(grid.run_until(4 * HOUR, |grid| grid.job(job).ending.is_some()) && grid.is_right(job));
        assert_eq!(grid.totals().rescues, 0, "{behaviour:?}: it took the backstop");
        (grid.now().as_secs_f64(), grid.totals().clone())
    };
    let (calm_s, calm) = run(Behaviour::Honest);
    assert!(calm.input_bytes_between_workers >= 5 * PART_BYTES, "workers served few parts: {calm:?}");
    // These differ from honest workers only when they are asked for a part.
    for behaviour in [0.0, 140.0, 50_000.0, 200_000.0, 400_000.0].map(Behaviour::SendsInputSlowly) {
        let (seconds, totals) = run(behaviour);
        println!("{behaviour:?}: {seconds} s against {calm_s}");
        assert!(totals != calm, "{behaviour:?} was never asked");
        assert!(seconds <= 2.0 * calm_s, "{behaviour:?}: {seconds} s against {calm_s}");
    }
}

#[test]
fn an_upload_that_waits_for_a_source_does_not_keep_the_fleet_from_the_next() {
    let mut grid = grid(8, MachineModel { up_mbit: 2.0, down_mbit: 10.0, ..MachineModel::HOME });
    let idle = grid.open_upload(model(48, 1));
    save(&mut grid, idle, 0..20);
    grid.run_for(600 * SECOND);
    let next = upload(&mut grid, model(8, 1));
    let mappers = grid.assigned().iter().filter(|it| (it.job, it.task.stage) == (next, 0));
    assert!(BTreeSet::from_iter(mappers.map(|it| it.task)).len() >= 7);
}
