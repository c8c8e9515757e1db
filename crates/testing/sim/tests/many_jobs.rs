//! A submitter with very many jobs. They take turns in order, and delay nobody else's.

use std::{collections::BTreeSet, time::Duration};

use assay_dataflow::JobId;
use assay_scheduler::{ACTIVE_JOBS_MAX, jobs_to_wait_for};
use assay_sim::{Behaviour, JobModel, MachineModel, Sim, Timing, profile::tidewater_job};

const HOUR: Duration = Duration::from_secs(3600);

/// One notary, and two workers with eight slots each.
fn small_grid() -> Sim {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    grid.add_notary(MachineModel::NOTARY);
    (0..2).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    grid.step();
    grid
}

/// A job with one task in each stage, the first of which computes for a second.
fn tiny_job() -> JobModel {
    let mut model = tidewater_job(1e4, 1, 1, 1).with_audit_rate(0.0);
    model.stages[0].run_cpu_s = 1.0;
    model
}

fn submit_batch(grid: &mut Sim, jobs: usize) -> Vec<JobId> {
    (0..jobs).map(|_| grid.submit_as("batch", tiny_job())).collect()
}

fn active(grid: &Sim) -> BTreeSet<JobId> {
    grid.activity().jobs.into_keys().collect()
}

#[test]
fn thousands_of_jobs_delay_another_submitters_no_more_than_dozens_do() {
    let [dozens, thousands] = [40, 4000].map(|jobs| {
        let mut grid = small_grid();
        submit_batch(&mut grid, jobs);
        grid.run_for(Duration::from_secs(1));
        let (job, began) = (grid.submit_as("scientist", tiny_job()), grid.now());
        assert!(grid.run_until(Duration::from_secs(60), |grid| grid.is_right(job)), "beside {jobs} jobs");
        grid.now() - began
    });
    assert!(thousands <= 2 * dozens, "{thousands:?} beside thousands, and {dozens:?} beside dozens");
}

/// Slots are fairly shared, but a notary has more of them than a batch has active jobs. So the queue is inside the notary,
/// which the simulator serves without regard to submitters, as real disks and connections do.
#[test]
fn a_batch_builds_no_long_queue_at_a_slow_notary_and_keeps_it_mostly_busy() {
    const SEAL_S: f64 = 0.1;
    let sealed_slowly = || {
        let mut model = tidewater_job(1e4, 1, 1, 1).with_audit_rate(0.0);
        model.stages[1].seal_cpu_s = SEAL_S;
        model
    };
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    grid.add_notary(MachineModel { cores: 1, ..MachineModel::NOTARY });
    (0..8).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    let batch: Vec<_> = (0..1000).map(|_| grid.submit_as("batch", sealed_slowly())).collect();
    grid.run_for(Duration::from_secs(40));

    let (job, began) = (grid.submit_as("scientist", sealed_slowly()), grid.now());
    assert!(grid.run_until(HOUR, |grid| grid.is_right(job)));
    let seals_waited_for = (grid.now() - began).as_secs_f64() / SEAL_S;
    assert!(grid.run_until(HOUR, |grid| batch.iter().all(|&job| grid.job(job).ending.is_some())));
    let busy_share = batch.len() as f64 * SEAL_S / grid.now().as_secs_f64();
    println!("it took as long as {seals_waited_for:.0} seals; the notary was {busy_share:.2} busy");
    assert!(seals_waited_for < 64.0 && busy_share > 0.9);
}

/// A known bug: see `journal/bugs/small-job-waits-beside-a-batch.md`.
#[test]
#[should_panic(expected = "it waits behind the batch")]
fn a_batch_does_not_slow_another_submitters_job_at_a_starved_notary() {
    let [alone, beside] = [0, 100].map(|batch| {
        let mut model = tidewater_job(1e4, 1, 1, 1).with_audit_rate(0.0);
        model.stages.iter_mut().for_each(|stage| stage.seal_cpu_s = 3.0);
        let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
        grid.add_notary(MachineModel { cores: 1, ..MachineModel::NOTARY });
        (0..8).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
        (0..batch).for_each(|_| _ = grid.submit_as("batch", model.clone()));
        grid.run_for(Duration::from_secs(120));
        let (job, began) = (grid.submit_as("scientist", model), grid.now());
        assert!(grid.run_until(HOUR, |grid| grid.is_right(job)));
        grid.now() - began
    });
    assert!(beside <= 3 * alone, "it waits behind the batch: {beside:?}, against {alone:?} alone");
}

/// A step visits only the active jobs, so this also bounds the leader's work.
#[test]
fn only_a_submitters_oldest_jobs_are_active_under_any_leader_and_all_finish() {
    let mut grid = small_grid();
    let jobs = submit_batch(&mut grid, ACTIVE_JOBS_MAX + 100);
    for step in 0..HOUR.as_millis() / 100 {
        if step % 200 == 199 {
            grid.fail_over();
        }
        grid.step();
        let running = jobs.iter().copied().filter(|&job| grid.job(job).ending.is_none());
        let oldest: BTreeSet<_> = running.take(ACTIVE_JOBS_MAX).collect();
        assert_eq!(active(&grid), oldest);
        if oldest.is_empty() {
            break;
        }
    }
    assert!(jobs.iter().all(|&job| grid.is_right(job)));
}

#[test]
fn a_cancelled_job_passes_its_place_on_even_if_the_next_is_cancelled_with_it() {
    let mut grid = small_grid();
    let jobs = submit_batch(&mut grid, ACTIVE_JOBS_MAX + 3);
    let [second_to_last, last] = *jobs.last_chunk().unwrap();
    let to_wait_for = |grid: &Sim, job| jobs_to_wait_for(grid.ledger(), grid.job(job));
    grid.step();
    assert_eq!([jobs[ACTIVE_JOBS_MAX - 1], last].map(|job| to_wait_for(&grid, job)), [0, 3]);

    [jobs[0], jobs[ACTIVE_JOBS_MAX]].into_iter().for_each(|job| grid.cancel(job));
    grid.step();
    assert_eq!([second_to_last, last].map(|job| active(&grid).contains(&job)), [true, false]);
    assert_eq!([second_to_last, last].map(|job| to_wait_for(&grid, job)), [0, 1]);
}

/// A notary whose link the workers could swamp.
const SCARCE: MachineModel = MachineModel { up_mbit: 4.0, down_mbit: 4.0, ..MachineModel::NOTARY };

/// Submits jobs at once to six workers, of which half behave as given. Returns when each job ended, in order, and how many tasks were redone.
fn burst(seed: u64, jobs: usize, bases: f64, notary: MachineModel, half: Behaviour) -> (Vec<Duration>, u64) {
    let mut grid = Sim::new(seed, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    (0..2).for_each(|_| _ = grid.add_notary(notary));
    for behaviour in [half, Behaviour::Honest].repeat(3) {
        grid.add_worker(MachineModel::HOME, behaviour);
    }
    grid.step();
    let model = tidewater_job(bases, 1, 1, 1).with_audit_rate(0.0);
    let jobs: Vec<_> = (0..jobs).map(|_| grid.submit_as("batch", model.clone())).collect();
    let ended = |grid: &Sim| jobs.iter().filter(|&&job| grid.is_right(job)).count();
    let times = (1..=jobs.len()).map(|count| {
        assert!(grid.run_until(HOUR, |grid| ended(grid) >= count));
        grid.now()
    });
    (times.collect(), jobs.iter().map(|&job| grid.job(job).progress.regenerated).sum())
}

/// See `journal/bugs/stuck-jobs-lengthen-each-others-wait.md`.
#[test]
fn a_withholder_is_waited_for_no_longer_because_it_holds_up_many_jobs() {
    for notary in [MachineModel::NOTARY, SCARCE] {
        for half in [Behaviour::Withholds, Behaviour::SendsSlowly(100.0)] {
            let [few, many] = [4, 40].map(|jobs| {
                (1..=3).map(|seed| burst(seed, jobs, 1e4, notary, half).0[jobs / 2]).sum::<Duration>() / 3
            });
            assert!(
                many < few * 3 / 2,
                "{half:?}: the median took {many:?} among 40 jobs, and {few:?} among 4"
            );
        }
    }
}

#[test]
fn jobs_that_take_turns_on_full_links_have_nothing_made_again() {
    for notary in [MachineModel::NOTARY, SCARCE] {
        assert_eq!(burst(1, 40, 1e7, notary, Behaviour::Honest).1, 0);
    }
}
