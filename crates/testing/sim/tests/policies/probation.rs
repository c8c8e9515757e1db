//! Who is left on probation after a delay that was not theirs.

use assay_protocol::Report;

use super::*;

/// The notaries still send heartbeats, so nothing but the workers' lateness shows the overload.
#[test]
fn notaries_that_all_but_stand_still_for_a_minute_leave_nobody_on_probation() {
    let mut grid = grid(24);
    run(&mut grid, job(1e8, 48, 24));
    (0..3).for_each(|notary| grid.set_behaviour(notary, Behaviour::SendsSlowly(100.0)));
    let jobs: [_; 12] = std::array::from_fn(|submitter| {
        grid.run_for(MINUTE / 12);
        grid.submit_as(&submitter.to_string(), job(1e7, 4, 2))
    });
    (0..3).for_each(|notary| grid.set_behaviour(notary, Behaviour::Honest));
    let late: u32 = grid.activity().jobs.values().map(|job| job.stages[0].speculated).sum();
    assert!(late >= 24, "only {late} attempts ran late");
    jobs.into_iter().for_each(|job| finish(&mut grid, job));
    assert_eq!(grid.activity().on_probation, 0);
}

#[test]
fn a_notary_that_falls_silent_excuses_the_delays_just_before_and_no_earlier_ones() {
    let mut grid = grid(24);
    let job = grid.submit(job(1e8, 2, 2).with_tasks_of(600, 0..1));
    for (index, wait) in [(0, MINUTE * 2), (1, MINUTE / 6)] {
        let worker = producer(&mut grid, job, TaskId::new(0, index));
        grid.run_for(MINUTE / 3);
        grid.send_report(worker, Report::Cores(0));
        grid.send_report(worker, Report::Cores(2));
        grid.run_for(wait);
    }
    let before = grid.activity().on_probation;
    grid.suspend(0, MINUTE / 6);
    grid.run_for(MINUTE / 6);
    let after = grid.activity().on_probation;
    assert!(0 < after && after < before, "{before} before, and {after} after");
}

#[test]
fn a_holder_that_starves_a_few_reducers_is_the_only_one_left_on_probation() {
    let mut grid = grid(64);
    let job = grid.submit(job(4e8, 64, 64));
    let withholder = producer(&mut grid, job, FIRST_MAPPER);
    grid.set_behaviour(withholder, Behaviour::Starves(32));
    finish(&mut grid, job);
    assert!(attempts(&grid, job, 1, AttemptKind::Produce).len() > 64, "no reducer ran late");
    assert_eq!(grid.activity().on_probation, 1);
}

/// A known bug: the reader's rival is served at once, so nothing shows that the holder was at fault.
#[test]
#[should_panic(expected = "the honest reader is on probation")]
fn a_holder_that_starves_one_reader_and_serves_its_rival_leaves_that_reader_in_good_standing() {
    let mut grid = grid(64);
    let job = grid.submit(job(4e8, 64, 64));
    let (holder, reader) =
        (producer(&mut grid, job, FIRST_MAPPER), producer(&mut grid, job, TaskId::new(1, 32)));
    assert_ne!(holder, reader);
    grid.set_behaviour(holder, Behaviour::StarvesOnly(reader));
    finish(&mut grid, job);
    assert!(attempts(&grid, job, 1, AttemptKind::Produce).len() > 64, "no reducer ran late");
    let next = run(&mut grid, super::job(4e8, 64, 4));
    let is_passed_over = mappers_given_to(&grid, next, &[reader]) == 0;
    assert!(grid.activity().on_probation == 0 || !is_passed_over, "the honest reader is on probation");
}
