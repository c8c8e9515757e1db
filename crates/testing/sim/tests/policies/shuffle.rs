//! The pace at which a shuffle's reducers start.

use super::*;

#[test]
fn reducers_start_a_few_at_a_time() {
    let mut grid = grid(20);
    let job = grid.submit(job(4e9, 20, 160));
    wait(&mut grid, |grid| grid.job(job).counts(1).committed > 0);
    assert!(attempts(&grid, job, 1, AttemptKind::Produce).len() < 80);
}

#[test]
fn the_first_mapper_does_not_start_every_reducer() {
    let (mut grid, mut model) = (grid(20), job(4e9, 200, 160));
    model.stages[0].run_cpu_s = 2000.0;
    let job = grid.submit(model);
    wait(&mut grid, |grid| grid.job(job).counts(0).committed >= 10);
    assert!(attempts(&grid, job, 1, AttemptKind::Produce).len() < 120);
}

fn reducers_start_before_the_last_mapper(bases: f64) -> bool {
    let (mut grid, mut model) = (grid(2), job(bases, 40, 40));
    model.stages[0].run_cpu_s = 40.0;
    let job = grid.submit(model);
    producer(&mut grid, job, FIRST_REDUCER);
    grid.job(job).counts(0).committed < 40
}

#[test]
fn pieces_travel_as_they_are_made_unless_they_are_tiny() {
    assert!(reducers_start_before_the_last_mapper(1e8) && !reducers_start_before_the_last_mapper(1e5));
}
