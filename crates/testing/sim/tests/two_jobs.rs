//! Two jobs on one honest fleet, whose holders serve them in turns. Neither may take the other for a slow holder.

use std::time::Duration;

use assay_dataflow::JobId;
use assay_sim::{
    Behaviour, JobModel, Sim,
    profile::{Profile, tidewater_job},
};

/// Starts the job of [`Profile::ten_minutes`], and a second one so many seconds later.
fn start(seed: u64, second: JobModel, after_s: u64) -> (Sim, [JobId; 2]) {
    let profile = Profile::ten_minutes();
    let mut grid = Sim::new(seed, profile.timing);
    (0..profile.notaries).for_each(|_| _ = grid.add_notary(profile.notary));
    for number in 0..profile.workers as u64 {
        grid.add_worker(profile.machine(seed, number), Behaviour::Honest);
    }
    grid.step();
    let first = grid.submit(profile.job);
    grid.run_for(Duration::from_secs(after_s));
    let second = grid.submit(second);
    (grid, [first, second])
}

#[track_caller]
fn assert_ends_and_regenerates_little(grid: &mut Sim, job: JobId) {
    grid.run_until(Duration::from_secs(3600), |grid| grid.job(job).ending.is_some());
    assert!(grid.is_right(job));
    let progress = grid.job(job).progress;
    let share = progress.regenerated as f64 / progress.tasks as f64;
    assert!(share <= 0.05, "{} of {} tasks were regenerated", progress.regenerated, progress.tasks);
}

#[test]
fn a_small_job_beside_a_large_one_regenerates_little() {
    for after_s in [10, 60, 300] {
        let (mut grid, [_, small]) = start(1, tidewater_job(1e8, 100, 50, 50), after_s);
        assert_ends_and_regenerates_little(&mut grid, small);
    }
}

#[test]
fn two_equal_jobs_regenerate_little() {
    let (mut grid, jobs) = start(1, Profile::ten_minutes().job, 60);
    jobs.into_iter().for_each(|job| assert_ends_and_regenerates_little(&mut grid, job));
}
