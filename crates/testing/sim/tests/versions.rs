//! Fleets in which some runners have another version of the job's program, or do not offer what its tasks need.

use std::time::Duration;

use assay_dataflow::{Capacity, JobId, ProofMethod};
use assay_protocol::{AttemptKind, Report};
use assay_sim::{Behaviour, JobModel, MachineModel, NodeIndex, Sim, Spread, Timing, profile::tidewater_job};

const HOUR: Duration = Duration::from_secs(3600);
const NOTARIES: [NodeIndex; 3] = [0, 1, 2];
const LIAR: Behaviour = Behaviour::Lies(1.0, Spread::Pieces(1));

/// Three notaries, and then a worker for each behaviour.
fn grid(seed: u64, workers: impl IntoIterator<Item = Behaviour>) -> Sim {
    grid_with(Timing::default(), seed, workers)
}

fn grid_with(timing: Timing, seed: u64, workers: impl IntoIterator<Item = Behaviour>) -> Sim {
    let mut grid = Sim::new(seed, timing);
    NOTARIES.iter().for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
    for behaviour in workers {
        grid.add_worker(MachineModel::HOME, behaviour);
    }
    grid.run_for(Duration::from_secs(30));
    grid
}

fn small_job() -> JobModel {
    tidewater_job(1e9, 40, 20, 20)
}

#[track_caller]
fn finish(grid: &mut Sim, job: JobId) {
    assert!(
        grid.run_until(HOUR, |grid| grid.job(job).ending.is_some()),
        "the job did not end: {:?}",
        grid.activity()
    );
    assert!(grid.is_right(job));
}

#[test]
fn a_runner_gets_no_task_once_it_has_another_version_of_the_program() {
    for seed in 0..8 {
        let mut grid = grid(seed, [Behaviour::Honest; 12]);
        let job = grid.submit(small_job().with_audit_rate(0.5));
        grid.run_until(HOUR, |grid| grid.job(job).progress.committed >= 30 + 4 * seed);
        let upgraded = [0, 1, 3, 4, 5, 6, 7, 8];
        upgraded.into_iter().for_each(|who| grid.install_program_version(who, 2));
        grid.run_for(Duration::from_millis(100));
        let since = grid.assigned().len();
        finish(&mut grid, job);
        let later = &grid.assigned()[since..];
        assert!(later.iter().any(|it| it.kind == AttemptKind::Audit));
        assert!(later.iter().all(|it| !upgraded.contains(&it.who)), "seed {seed}");
    }
}

#[test]
fn a_job_waits_for_a_notary_with_its_version_and_goes_on_when_one_returns() {
    let mut grid = grid(1, [Behaviour::Honest; 6]);
    NOTARIES.into_iter().for_each(|who| grid.install_program_version(who, 2));
    let job = grid.submit(small_job());
    grid.run_for(Duration::from_secs(600));
    assert!(grid.job(job).ending.is_none() && grid.assigned().iter().all(|it| !NOTARIES.contains(&it.who)));
    assert_eq!(grid.activity().jobs[&job].able_notaries, 0);

    grid.install_program_version(0, 1);
    finish(&mut grid, job);
}

/// Were auditors drawn only among those who have the version, every one of them would be a colluder.
#[test]
fn colluders_who_alone_keep_an_old_version_do_not_audit_each_other() {
    for seed in 0..4 {
        let mut grid = grid(seed, [LIAR; 6].into_iter().chain([Behaviour::Honest; 294]));
        grid.workers().into_iter().skip(6).for_each(|who| grid.install_program_version(who, 2));
        let job = grid.submit(small_job().with_proof_method(ProofMethod::FullAudit(4)));
        grid.run_until(HOUR, |grid| {
            grid.job(job).ending.is_some() || (3..9).all(|who| grid.is_convicted(who))
        });
        assert!(grid.totals().lies > 0 && grid.job(job).ending.is_none(), "seed {seed}");

        (9..20).for_each(|who| grid.install_program_version(who, 1));
        finish(&mut grid, job);
    }
}

/// When pieces are tiny, reducers go to the workers that ran the mappers, without regard to any ranking.
#[test]
fn having_run_a_mapper_earns_no_reducer_after_an_upgrade() {
    let mut grid = grid(1, [Behaviour::Honest; 100]);
    NOTARIES.into_iter().for_each(|who| grid.install_program_version(who, 2));
    let job = grid.submit(tidewater_job(1e6, 100, 20, 20).with_audit_rate(0.0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed >= 90);
    let upgraded: Vec<_> = grid.workers().into_iter().step_by(2).collect();
    upgraded.iter().for_each(|&who| grid.install_program_version(who, 2));
    grid.install_program_version(0, 1);
    grid.step();
    let since = grid.assigned().len();
    finish(&mut grid, job);
    assert!(grid.assigned()[since..].iter().all(|it| !upgraded.contains(&it.who)));
}

/// Hours pass quickly on it.
fn coarse_grid(workers: impl IntoIterator<Item = Behaviour>) -> Sim {
    let second = Duration::from_secs(1);
    grid_with(Timing { tick: second, heartbeat: second, ..Timing::default() }, 1, workers)
}

/// A job whose mappers take 20 minutes each, on a grid where only the first `offering` workers take long tasks.
fn submit_long_job(grid: &mut Sim, offering: usize, proof_method: Option<ProofMethod>) -> JobId {
    for who in grid.workers().into_iter().skip(offering) {
        grid.send_report(who, Report::Offer(Capacity::default()));
    }
    grid.run_for(Duration::from_secs(5));
    let mut job = tidewater_job(1e6, 4, 2, 2).with_audit_rate(0.5);
    job.stages[0].run_cpu_s = 4.0 * 1200.0;
    grid.submit(proof_method.into_iter().fold(job, JobModel::with_proof_method))
}

#[track_caller]
fn finish_within_a_day(grid: &mut Sim, job: JobId) {
    assert!(grid.run_until(24 * HOUR, |grid| grid.is_right(job)), "{:?}", grid.activity());
}

#[test]
fn long_tasks_go_only_to_workers_that_offer_to_take_them() {
    let mut grid = coarse_grid([Behaviour::Honest; 12]);
    let job = submit_long_job(&mut grid, 3, None);
    finish_within_a_day(&mut grid, job);
    assert!(grid.assigned().iter().all(|it| it.who < NOTARIES.len() + 3));
    assert_eq!(grid.totals().rescues, 0);
}

#[test]
fn attackers_who_alone_offer_long_tasks_neither_stall_the_job_nor_audit_each_other() {
    for attacker in [Behaviour::Stalls, LIAR] {
        let mut grid = coarse_grid([attacker; 5].into_iter().chain([Behaviour::Honest; 25]));
        let job = submit_long_job(&mut grid, 5, Some(ProofMethod::FullAudit(4)));
        // Once the liars are suspended, the job waits for an honest volunteer.
        grid.run_until(24 * HOUR, |grid| {
            grid.is_right(job) || grid.activity().jobs.get(&job).is_some_and(|it| it.able_workers == 0)
        });
        if attacker == LIAR {
            assert!(grid.totals().lies > 0);
            grid.send_report(20, Report::Offer(Capacity::MAX));
        }
        finish_within_a_day(&mut grid, job);
    }
}
