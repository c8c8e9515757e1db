//! Workers take a job's parts while it is being uploaded. That must save the notaries' link, and cost nothing else.

use std::{collections::BTreeSet, ops::Range, thread, time::Duration};

use assay_dataflow::{JobId, ProofMethod};
use assay_ledger::AuditPolicy;
use assay_protocol::{AttemptKind, Report};
use assay_sim::{
    ATTACKS, Behaviour, JobModel, MachineModel, NodeIndex, Sim, Timing,
    profile::{Liars, Profile, tidewater_job},
};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const PART_BYTES: u64 = 10_000_000;
/// Too fast for a reader to ask another holder. A part takes 50 s.
const SLOW_SENDER: Behaviour = Behaviour::SendsInputSlowly(200_000.0);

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

/// Saves these parts, and leaves the workers time to fetch them.
fn save(grid: &mut Sim, job: JobId, parts: Range<u32>) {
    parts.for_each(|part| grid.save_part(job, part));
    grid.run_for(20 * SECOND);
}

fn upload(grid: &mut Sim, model: JobModel) -> JobId {
    let (parts, job) = (model.parts, grid.open_upload(model));
    save(grid, job, 0..parts);
    job
}

/// Acknowledges the job and runs it. Returns how many parts the notaries sent meanwhile.
#[track_caller]
fn run(grid: &mut Sim, job: JobId) -> u64 {
    let before = grid.totals().input_bytes_from_notaries;
    grid.acknowledge(job);
    assert!(grid.run_until(4 * HOUR, |grid| grid.job(job).ending.is_some()) && grid.is_right(job));
    (grid.totals().input_bytes_from_notaries - before).div_ceil(PART_BYTES)
}

fn parts_held(grid: &Sim) -> u64 {
    grid.workers().into_iter().map(|who| grid.prefetched_bytes(who)).sum::<u64>() / PART_BYTES
}

fn holders(grid: &Sim) -> Vec<NodeIndex> {
    grid.workers().into_iter().filter(|&who| grid.prefetched_bytes(who) > 0).collect()
}

#[test]
fn a_large_fleet_takes_the_input_once_during_the_upload_and_serves_it_to_mappers() {
    let mut grid = grid(200, MachineModel::HOME);
    let job = upload(&mut grid, model(10, 4));
    assert_eq!((holders(&grid).len(), grid.totals().input_bytes_from_notaries), (40, 40 * PART_BYTES));
    assert!(grid.ledger().job(job).is_none() && grid.assigned().is_empty());
    assert_eq!(run(&mut grid, job), 0);
    grid.step();
    assert_eq!(parts_held(&grid), 0);
}

#[test]
fn a_large_fleet_gives_each_prefetched_mapper_a_second_holder_without_the_notaries() {
    // With fewer, the notaries' links would be wider than all the uplinks, and not worth sparing.
    let mut grid = grid(400, MachineModel::HOME);
    let job = upload(&mut grid, JobModel { audits: AuditPolicy::Weighted, ..model(10, 4) });
    assert!(run(&mut grid, job) <= 10);
    assert!(
        grid.assigned().iter().filter(|it| (it.task.stage, it.kind) == (0, AttemptKind::Produce)).count()
            == 20
    );
}

#[test]
fn in_a_small_fleet_a_mapper_runs_where_its_part_lies() {
    let mut grid = grid(20, MachineModel::HOME);
    let job = upload(&mut grid, model(40, 1));
    assert_eq!((run(&mut grid, job), grid.totals().input_bytes_between_workers), (0, 0));
}

#[test]
fn a_fleet_that_needs_its_uplinks_prefetches_only_one_part_for_each_mapper() {
    let mut grid = grid(10, MachineModel::HOME);
    upload(&mut grid, model(20, 3));
    assert_eq!(parts_held(&grid), 20);
}

#[test]
fn a_new_leader_learns_who_holds_what() {
    let mut grid = grid(200, MachineModel::HOME);
    let job = grid.open_upload(model(10, 4));
    for parts in [0..20, 20..40] {
        save(&mut grid, job, parts);
        grid.fail_over();
        grid.run_for(5 * SECOND);
    }
    assert_eq!(run(&mut grid, job), 0);
}

#[test]
fn the_part_of_a_worker_that_leaves_or_restarts_goes_to_another() {
    let mut grid = grid(200, MachineModel::HOME);
    let job = upload(&mut grid, model(10, 4));
    let (leaver, restarter) = (holders(&grid)[0], holders(&grid)[1]);
    [leaver, restarter].into_iter().for_each(|who| grid.kill(who, false));
    grid.restart(restarter);
    grid.run_for(20 * SECOND);
    assert_eq!((parts_held(&grid), run(&mut grid, job)), (40, 0));
}

#[test]
fn an_upload_that_is_never_finished_takes_a_quarter_of_a_disk_for_an_hour() {
    let mut grid = grid(10, MachineModel { disk_bytes: 8 * PART_BYTES, ..MachineModel::HOME });
    upload(&mut grid, model(100, 1));
    assert_eq!(parts_held(&grid), 20);
    grid.run_for(HOUR);
    assert_eq!(parts_held(&grid), 0);

    let abandoned = upload(&mut grid, model(100, 1));
    assert_eq!(parts_held(&grid), 20);
    grid.abandon(abandoned);
    grid.step();
    assert_eq!(parts_held(&grid), 0);
}

#[test]
fn a_worker_cannot_claim_or_end_the_prefetches_of_others() {
    let mut grid = grid(200, MachineModel::HOME);
    let job = upload(&mut grid, model(10, 4));
    let liar = grid.add_worker(MachineModel::HOME, Behaviour::Honest);
    grid.step();
    for capability in
        holders(&grid).into_iter().flat_map(|who| grid.inventory(who).running).collect::<Vec<_>>()
    {
        let (attempt, error) =
            (capability.body.attempt, assay_protocol::FailureKind::DiskFull.because("it says so"));
        grid.send_report(liar, Report::Prefetched(attempt));
        grid.send_report(liar, Report::GaveUp { attempt, error });
    }
    assert_eq!(run(&mut grid, job), 0);
}

/// A new draw would let the holder go on until it got an auditor of its choice.
#[test]
fn a_holder_that_starves_an_auditor_of_its_parts_causes_no_new_draw() {
    let mut grid = grid(200, MachineModel::HOME);
    let job = upload(&mut grid, model(10, 1).with_proof_method(ProofMethod::FullAudit(2)));
    grid.acknowledge(job);
    assert!(grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed > 5));
    grid.workers().into_iter().for_each(|who| grid.set_behaviour(who, SLOW_SENDER));
    assert!(grid.run_until(4 * HOUR, |grid| grid.job(job).ending.is_some()) && grid.is_right(job));

    let of_mappers = |kind| grid.assigned().iter().filter(move |it| (it.task.stage, it.kind) == (0, kind));
    assert!(of_mappers(AttemptKind::Adjudicate).count() > 0, "no auditor was starved");
    let auditors: BTreeSet<_> = of_mappers(AttemptKind::Audit).map(|it| (it.task, it.who)).collect();
    assert_eq!(auditors.len(), 10 * 2);
}

#[test]
fn the_rival_of_a_late_mapper_reads_from_the_notaries() {
    let seconds = |behaviour| {
        let mut grid = grid(200, MachineModel::HOME);
        let job = upload(&mut grid, model(10, 1));
        grid.set_behaviour(holders(&grid)[0], behaviour);
        let began = grid.now();
        grid.acknowledge(job);
        assert!(grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed == 10));
        (grid.now() - began).as_secs_f64()
    };
    let (calm, attacked) = (seconds(Behaviour::Honest), seconds(SLOW_SENDER));
    assert!(calm < attacked && attacked < 5.0 * calm, "{attacked} s against {calm}");
}

/// The full-size job's shape: a fleet much larger than the shuffle, mappers of many parts, and a slow upload.
fn wide_fleet() -> Profile {
    let profile = Profile::miniature().calm();
    let job = JobModel { parts: 160, ..tidewater_job(2e9, 20, 20, 20) };
    Profile { job, workers: 200, link_spread: 0.0, is_upload_capped: true, ..profile }
}

#[test]
fn two_percent_of_the_workers_cannot_hold_up_a_job_with_the_parts_that_they_hold() {
    let (calm, after_upload) =
        (wide_fleet().run(1), |run: &assay_sim::profile::RunReport| run.seconds - run.upload_seconds);
    assert!(calm.input_sent_times < 1.1 && calm.input_shared_times > 0.7, "{calm:?}");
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
    }
}
