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
    // Near the end, idle lines get twins as well.
    let first_tries = &attempts(&grid, job, 0, AttemptKind::Produce)[..70];
    let given =
        [mappers_given_to(&grid, job, &slow), first_tries.iter().filter(|it| fast.contains(&it.who)).count()];
    assert!(given[0] == 0 && (17..=23).contains(&given[1]), "{given:?}");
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

#[test]
fn what_can_reach_a_notarys_core_is_known_once_lines_have_been_timed() {
    let mut grid = grid(10);
    grid.run_for(MINUTE);
    assert_eq!(grid.activity().notary_core_rate, 0);
    run(&mut grid, job(1e9, 20, 10));
    // Ten uplinks of 20 Mbit/s are less than the notaries' links, and are shared by 48 cores.
    let uplinks = grid.activity().notary_core_rate * 48;
    assert!((15_000_000..=25_000_000).contains(&uplinks), "{uplinks}");
}
