//! Jobs and uploads that want the same disks or slots. None may need the backstop.

use assay_scheduler::ACTIVE_JOBS_MAX;

use super::*;

/// One job of a gigabase needs about half of these disks.
fn small_disks() -> Sim {
    grid_of(4, MachineModel { disk_bytes: 400_000_000, ..MachineModel::HOME })
}

/// What `job explain` would have said of any job at any time.
#[derive(Default)]
struct Shortages {
    has_waited: bool,
    has_overflowed: bool,
}

#[track_caller]
fn finish_all(grid: &mut Sim, jobs: &[JobId]) -> Shortages {
    let mut shortages = Shortages::default();
    let have_ended = grid.run_until(HOUR, |grid| {
        for job in grid.activity().jobs.values() {
            shortages.has_waited |= job.waits_for.is_some();
            shortages.has_overflowed |= job.tasks_left_to_notaries > 0;
        }
        jobs.iter().all(|&job| grid.job(job).ending.is_some())
    });
    assert!(have_ended && jobs.iter().all(|&job| grid.is_right(job)), "{:?}", grid.activity());
    assert_eq!(grid.totals().rescues, 0);
    shortages
}

#[test]
fn jobs_that_each_fit_on_the_disks_all_end_when_they_run_together() {
    let mut grid = small_disks();
    let jobs = [(); 5].map(|()| grid.submit(job(1e9, 40, 40)));
    assert!(finish_all(&mut grid, &jobs).has_waited);
    let by_notaries: u64 = jobs.iter().map(|&job| grid.job(job).progress.notary_runs).sum();
    assert!(by_notaries <= 40, "notaries ran {by_notaries} tasks");
}

#[test]
fn a_job_that_is_larger_than_all_disks_ends_without_the_notaries() {
    let mut grid = small_disks();
    let job = grid.submit(job(4e9, 80, 80));
    assert!(!finish_all(&mut grid, &[job]).has_overflowed);
}

#[test]
fn a_reducer_that_is_larger_than_every_disk_is_told_so_and_ends_on_the_notaries() {
    let mut grid = small_disks();
    let job = grid.submit(job(4e9, 80, 1));
    assert!(finish_all(&mut grid, &[job]).has_overflowed);
}

#[test]
fn an_open_upload_gives_its_disk_up_to_a_job_and_still_ends_once_it_is_acknowledged() {
    let mut grid = small_disks();
    let model = JobModel { parts: 80, ..job(3e9, 80, 80) };
    let upload = grid.open_upload(model);
    grid.save_parts(upload, 0..80);
    grid.run_for(5 * MINUTE);
    let job = grid.submit_as("another", job(1e9, 40, 40));
    let shortages = finish_all(&mut grid, &[job]);
    assert!(shortages.has_waited && !shortages.has_overflowed);
    grid.acknowledge(upload);
    finish_all(&mut grid, &[upload]);
}

/// So many uploads have so many of their parts saved, and then their submitter has jobs to run.
fn run_beside_uploads(uploads: usize, model: JobModel, saved: u32, jobs: usize) {
    let mut grid = grid(2);
    for _ in 0..uploads {
        let upload = grid.open_upload(model.clone());
        grid.save_parts(upload, 0..saved);
    }
    grid.run_for(MINUTE);
    let jobs: Vec<_> = (0..jobs).map(|_| grid.submit(job(1e7, 4, 4))).collect();
    finish_all(&mut grid, &jobs);
}

#[test]
fn an_uploads_waiting_reducers_do_not_use_up_its_submitters_share() {
    let model = JobModel { parts: 8, ..job(1e8, 8, 64) };
    run_beside_uploads(1, model.clone(), 4, 5);
    run_beside_uploads(8, model, 4, 1);
}

#[test]
fn uploads_that_have_yet_to_begin_take_no_jobs_place() {
    for uploads in [20, ACTIVE_JOBS_MAX + 4] {
        run_beside_uploads(uploads, JobModel { parts: 32, ..job(1e8, 4, 4) }, 1, 1);
    }
}

#[test]
fn reducers_that_wait_for_a_mapper_keep_no_other_job_from_a_slot() {
    for (submitter, jobs) in [("another", 1), ("", 5)] {
        let mut grid = grid(3);
        let stuck = grid.submit(job(8e9, 3, 200).with_tasks_of(600, 0..1));
        let holder = producer(&mut grid, stuck, FIRST_MAPPER);
        wait(&mut grid, |grid| grid.job(stuck).counts(0).current == 3);
        // It takes ten minutes to make the lost mapper again. The reducers fetch the others in three.
        grid.kill(holder, true);
        grid.run_for(5 * MINUTE);
        let jobs: Vec<_> = (0..jobs).map(|_| grid.submit_as(submitter, job(1e7, 4, 4))).collect();
        let submitted = grid.now();
        jobs.into_iter().for_each(|job| finish(&mut grid, job));
        assert!(grid.now() - submitted < MINUTE, "it may have taken the backstop");
        assert!(grid.activity().jobs[&stuck].stages[1].running >= 16, "its reducers have left their slots");
        assert_eq!(grid.activity().jobs[&stuck].stages[0].held, 2);
    }
}

#[test]
fn jobs_that_take_turns_do_not_wait_for_an_older_job_that_no_worker_can_run() {
    let mut grid = small_disks();
    let heavy = grid.submit(job(4e9, 4, 4).with_tasks_of(3000, 0..1));
    let jobs = [(); 5].map(|()| grid.submit_as("another", job(1e9, 40, 40)));
    assert!(finish_all(&mut grid, &jobs).has_waited);
    assert_eq!(grid.job(heavy).progress.committed, 0);
}

#[test]
fn jobs_that_plainly_do_not_fit_together_take_turns_and_fill_no_disk() {
    let mut grid = small_disks();
    let jobs = [(); 5].map(|()| grid.submit(job(1e9, 40, 40)));
    let small = grid.submit_as("another", job(1e7, 4, 4));
    assert!(grid.run_until(MINUTE / 4, |grid| grid.is_right(small)));
    finish_all(&mut grid, &jobs);
    assert_eq!(grid.totals().full_disks, 0, "{:?}", jobs.map(|job| grid.job(job).progress.regenerated));
}

#[track_caller]
fn assert_they_take_turns(grid: &mut Sim, jobs: &[JobId]) {
    finish_all(grid, jobs);
    let redone: u64 = jobs.iter().map(|&job| grid.job(job).progress.regenerated).sum();
    assert!(redone == 0, "the jobs collided, and made {redone} outputs again");
}

#[test]
fn users_pipelines_that_do_not_fit_together_take_turns() {
    let mut grid = small_disks();
    let jobs = [(); 5].map(|()| grid.submit(job(1e9, 40, 40).with_tasks_of(10, 0..1)));
    assert_they_take_turns(&mut grid, &jobs);
}

#[test]
fn jobs_that_began_during_their_uploads_and_do_not_fit_together_take_turns() {
    let mut grid = small_disks();
    let jobs = [(); 5].map(|()| grid.open_upload(JobModel { parts: 40, ..job(1e9, 40, 40) }));
    jobs.iter().for_each(|&job| grid.save_parts(job, 0..4));
    grid.run_for(MINUTE);
    for job in jobs {
        grid.save_parts(job, 4..40);
        grid.acknowledge(job);
    }
    assert_they_take_turns(&mut grid, &jobs);
}

/// Runs a job of so many reducers to its end, and jobs of seconds beside it.
fn run_beside_small_jobs(grid: &mut Sim, reducers: u32) -> JobId {
    let large = grid.submit(job(4e9, 80, reducers));
    let mut times = Vec::new();
    while grid.job(large).ending.is_none() {
        let (small, began) = (grid.submit_as("another", job(1e7, 4, 4)), grid.now());
        finish(grid, small);
        times.push((grid.now() - began).as_secs());
        grid.run_for(MINUTE / 12);
    }
    assert!(grid.is_right(large) && times.iter().all(|&seconds| seconds < 30), "{times:?}");
    large
}

#[test]
fn a_job_of_seconds_does_not_wait_for_the_end_of_one_that_overflows_the_disks() {
    for reducers in [1, 4] {
        let mut grid = small_disks();
        run_beside_small_jobs(&mut grid, reducers);
        assert!(grid.totals().full_disks > 0);
    }
}

#[test]
fn a_job_of_seconds_does_not_wait_for_the_end_of_one_that_runs_in_passes() {
    let mut grid = small_disks();
    let large = run_beside_small_jobs(&mut grid, 80);
    assert!(grid.job(large).progress.regenerated >= 80, "it fitted in one pass");
}

#[test]
fn a_worker_that_says_its_disk_is_full_costs_a_later_job_nothing_on_other_disks() {
    let mut grid = grid(4);
    let honest = grid.workers();
    let upload = grid.open_upload(job(1e9, 40, 40));
    grid.save_parts(upload, 0..20);
    grid.run_for(MINUTE);
    let held = |grid: &Sim| {
        honest.iter().flat_map(|&who| grid.inventory(who).holding).filter(|it| it.job == upload).count()
    };
    let held_before = held(&grid);
    let liar = grid.add_worker(MachineModel::HOME, Behaviour::GivesUp);
    let first = run(&mut grid, job(1e9, 40, 40));
    assert!(mappers_given_to(&grid, first, &[liar]) > 0);
    assert!(held_before > 0 && held(&grid) == held_before);
    assert_eq!(attempts(&grid, upload, 0, AttemptKind::Restore).len(), 0);
}

#[test]
fn the_backstop_covers_a_job_that_waits_for_its_turn() {
    let mut grid = small_disks();
    let slow = grid.submit(job(1.5e9, 40, 40).with_tasks_of(6000, 1..2));
    grid.run_for(5 * MINUTE);
    let waiting = grid.submit(job(3e8, 4, 4));
    let is_rescued_while_waiting = grid.run_until(2 * HOUR, |grid| {
        let job = grid.activity().jobs.remove(&waiting).unwrap_or_default();
        job.waits_for.is_some() && job.longest_wait.is_some_and(|wait| wait.is_rescued)
    });
    assert!(is_rescued_while_waiting && grid.job(slow).ending.is_none());
}

#[test]
fn a_job_that_fits_nowhere_lets_later_ones_pass() {
    let mut grid = small_disks();
    (0..3).for_each(|notary| {
        grid.set_machine(notary, MachineModel { disk_bytes: 100_000_000, ..MachineModel::NOTARY })
    });
    // No pass is narrower than its one reducer.
    let mut model = job(1e9, 80, 1);
    model.stages[1..].clone_from_slice(&job(1e8, 80, 1).stages[1..]);
    let too_large = grid.submit(model);
    run(&mut grid, job(1e9, 40, 40));
    assert!(!grid.run_until(HOUR, |grid| grid.job(too_large).ending.is_some()));
    add(&mut grid, 4, MachineModel::HOME);
    finish(&mut grid, too_large);
}

/// The notaries have 1 MB left each, beside open uploads of this size. A job of a gigabase needs far more.
fn full_notaries(upload_bytes: u64) -> Sim {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel { disk_bytes: 1_000_000, ..MachineModel::NOTARY }));
    add(&mut grid, 4, MachineModel::HOME);
    grid.set_open_upload_bytes(upload_bytes);
    grid
}

#[test]
fn jobs_that_lack_room_on_the_notaries_say_what_uploads_hold_and_wait_for_the_operator() {
    let mut grid = full_notaries(500_000_000);
    let jobs = [(); 2].map(|()| grid.submit(job(1e9, 40, 40)));
    assert!(!grid.run_until(HOUR, |grid| jobs.iter().any(|&job| grid.job(job).ending.is_some())));
    assert_eq!(grid.activity().jobs[&jobs[0]].uploads_in_the_way_bytes, Some(500_000_000));
    (0..3).for_each(|notary| grid.set_machine(notary, MachineModel::NOTARY));
    jobs.into_iter().for_each(|job| finish(&mut grid, job));
}

#[test]
fn full_notaries_drop_the_sealed_outputs_that_they_can_do_without() {
    let mut grid = full_notaries(0);
    (0..3).for_each(|notary| {
        grid.set_machine(notary, MachineModel { disk_bytes: 10_000_000, ..MachineModel::NOTARY })
    });
    let jobs: [_; 8] =
        std::array::from_fn(|submitter| grid.submit_as(&submitter.to_string(), job(2e8, 8, 16)));
    finish_all(&mut grid, &jobs);
    assert!(grid.totals().full_disks > 0);
}

#[test]
fn jobs_end_without_the_operator_if_the_notaries_have_room_for_one_output_at_a_time() {
    let mut grid = full_notaries(500_000_000);
    (0..3).for_each(|notary| {
        grid.set_machine(notary, MachineModel { disk_bytes: 4_000_000, ..MachineModel::NOTARY })
    });
    let jobs = [(); 2].map(|()| grid.submit(job(1e9, 40, 40)));
    finish_all(&mut grid, &jobs);
}
