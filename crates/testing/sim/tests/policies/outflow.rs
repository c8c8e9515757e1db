//! A fleet that could take the whole input at once, behind notaries whose links are scarce.

use super::*;

/// Three notaries of 2 Mbit/s, and sixty workers of 100.
pub(super) fn behind_a_slow_link() -> Sim {
    seeded_behind_a_slow_link(1)
}

pub(super) fn seeded_behind_a_slow_link(seed: u64) -> Sim {
    let mut grid = Sim::new(seed, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    let notary = MachineModel { down_mbit: 2.0, up_mbit: 2.0, ..MachineModel::NOTARY };
    (0..3).for_each(|_| _ = grid.add_notary(notary));
    add(&mut grid, 60, MachineModel::HOME);
    grid.step();
    grid
}

#[test]
fn mappers_take_turns_on_the_link() {
    let mut grid = behind_a_slow_link();
    let job = grid.submit(job(1e9, 60, 8).with_audit_rate(0.0));
    wait(&mut grid, |grid| grid.job(job).counts(0).committed > 0);
    assert!(attempts(&grid, job, 0, AttemptKind::Produce).len() < 20);
    finish(&mut grid, job);
}

#[test]
fn an_output_that_the_reducers_have_read_is_made_again_only_after_the_first_tries() {
    let mut grid = behind_a_slow_link();
    let job = grid.submit(job(1e9, 60, 8).with_audit_rate(0.0));
    let holder = producer(&mut grid, job, TaskId::new(0, 0));
    wait(&mut grid, |grid| grid.job(job).counts(0).committed >= 24);
    grid.kill(holder, true);
    wait(&mut grid, |grid| !attempts(grid, job, 0, AttemptKind::Restore).is_empty());
    assert!(attempts(&grid, job, 0, AttemptKind::Produce).len() >= 60);
    finish(&mut grid, job);
}
