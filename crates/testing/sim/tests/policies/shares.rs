//! Timing uplinks, and what a fast line or a claim of many cores buys.

use assay_protocol::UPLINK_TIMING_BYTES_MAX;

use super::*;

#[test]
fn nobody_is_timed_for_a_small_job_and_nobody_twice_for_large_ones_even_by_a_new_leader() {
    let mut grid = grid(10);
    run(&mut grid, job(1e7, 10, 10));
    assert_eq!(grid.totals().timing_bytes, 0);
    run(&mut grid, job(1e9, 20, 10));
    assert_eq!(grid.totals().timing_bytes, 10 * UPLINK_TIMING_BYTES_MAX);
    grid.fail_over();
    grid.run_for(MINUTE);
    run(&mut grid, job(1e9, 20, 10));
    assert_eq!(grid.totals().timing_bytes, 10 * UPLINK_TIMING_BYTES_MAX);
}

#[test]
fn a_line_that_was_timed_during_the_upload_gets_its_share_from_the_start() {
    let mut grid = grid(10);
    let slow = add(&mut grid, 2, MachineModel { up_mbit: 1.0, ..MachineModel::HOME });
    let fast = add(&mut grid, 2, MachineModel::HOME.with_links_times(2.0));
    let job = grid.open_upload(job(4e9, 70, 20));
    grid.run_for(Duration::from_secs(10));
    grid.acknowledge(job);
    finish(&mut grid, job);
    let given = [&slow, &fast].map(|workers| mappers_given_to(&grid, job, workers));
    assert!(given[0] == 0 && (17..=23).contains(&given[1]), "{given:?}");
}

/// With no move, the line that has slowed down needs half as long again as the others.
#[test]
fn an_uplink_that_falls_behind_is_relieved_early_and_its_worker_is_not_blamed() {
    let mut grid = grid(10);
    let (slowed, job) = (grid.workers()[0], grid.submit(job(6e9, 60, 40)));
    wait(&mut grid, |grid| grid.job(job).counts(0).current == 60);
    grid.set_machine(slowed, MachineModel::HOME.with_links_times(0.6));
    grid.run_for(Duration::from_secs(80));
    let own: Vec<_> =
        attempts(&grid, job, 0, AttemptKind::Produce).into_iter().filter(|it| it.who == slowed).collect();
    let moved = attempts(&grid, job, 0, AttemptKind::Restore);
    assert!(moved.iter().any(|it| own.iter().any(|first| first.task == it.task)), "{moved:?}");
    assert_eq!((grid.activity().jobs[&job].stages[0].speculated, moved.len() <= 6), (0, true));
    finish(&mut grid, job);
}

#[test]
fn slow_lines_get_their_reducers_first_and_fast_ones_the_last() {
    let mut grid = grid(20);
    let slow = add(&mut grid, 10, MachineModel::HOME.with_links_times(0.4));
    let job = grid.open_upload(job(2e10, 180, 100));
    grid.run_for(Duration::from_secs(10));
    grid.acknowledge(job);
    finish(&mut grid, job);
    let reducers = attempts(&grid, job, 1, AttemptKind::Produce);
    let on_slow_lines = |some: &[Assigned]| some.iter().filter(|it| slow.contains(&it.who)).count();
    let by_fifths: Vec<_> = reducers.chunks(20).map(on_slow_lines).collect();
    assert!(by_fifths[..4].iter().sum::<usize>() >= 10 && by_fifths[4] == 0, "{by_fifths:?}");
}

#[test]
fn a_huge_line_and_a_thousand_cores_buy_a_few_shares_and_do_not_widen_the_plan() {
    let mut grid = grid(49);
    let rich = add(&mut grid, 1, MachineModel { cores: 1000, ..MachineModel::HOME.with_links_times(50.0) });
    grid.run_for(MINUTE);
    assert_eq!(grid.activity().cores, 49 * 2 + 4);
    let job = run(&mut grid, job(2e10, 300, 150));
    let shares = [0, 1, 2].map(|stage| {
        let made = attempts(&grid, job, stage, AttemptKind::Produce);
        100 * made.iter().filter(|it| rich.contains(&it.who)).count() / made.len()
    });
    assert!(shares[0] <= 7 && shares[1] <= 10 && shares[2] <= 10, "{shares:?}");
}
