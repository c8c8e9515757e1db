//! Notaries whose disks are full. The leader knows the size of a notary's disk, and learns that it is full only when a write fails.

use super::*;

fn model() -> JobModel {
    job(2e10, 160, 160)
}

fn notary_with(disk_bytes: u64) -> MachineModel {
    MachineModel { disk_bytes, ..MachineModel::NOTARY }
}

/// Adds notaries that have room for a few mappers when they join, and then for next to nothing.
fn add_full_notaries(grid: &mut Sim, count: usize) -> Vec<NodeIndex> {
    let mapper_bytes = model().stages[0].forward_bytes / 160;
    let full = Vec::from_iter((0..count).map(|_| grid.add_notary(notary_with(7 * mapper_bytes))));
    grid.step();
    full.iter().for_each(|&it| grid.set_machine(it, notary_with(1000)));
    full
}

fn seals_given_to(grid: &Sim, job: JobId, notary: NodeIndex) -> Vec<Assigned> {
    attempts(grid, job, 1, AttemptKind::Seal).into_iter().filter(|it| it.who == notary).collect()
}

#[test]
fn a_full_notary_is_given_seals_only_to_see_whether_it_has_room_again() {
    let mut grid = grid(100);
    let full = add_full_notaries(&mut grid, 1)[0];
    let job = run(&mut grid, model());
    let given = seals_given_to(&grid, job, full);
    let (first, last) = (given[0].at, given[given.len() - 1].at);
    let later = given.iter().filter(|it| it.at > first + MINUTE / 6).count();
    assert!(later as u64 <= (last - first).as_secs() / 30, "{later} seals in {:?}", last - first);
}

#[test]
fn a_notary_that_has_room_again_gets_its_share_of_the_seals() {
    let mut grid = grid(16);
    let full = add_full_notaries(&mut grid, 1)[0];
    let job = grid.submit(model());
    wait(&mut grid, |grid| grid.job(job).counts(1).proven >= 20);
    let failed = seals_given_to(&grid, job, full).len();
    grid.set_machine(full, MachineModel::NOTARY);
    finish(&mut grid, job);
    let later = seals_given_to(&grid, job, full).len() - failed;
    assert!(failed > 0 && later >= 140 / 4 / 2, "{failed} seals while it was full, and {later} afterwards");
}

/// Runs the job, and says whether it was cut into passes.
fn has_passes(grid: &mut Sim, job: JobId) -> bool {
    let mut has_passes = false;
    wait(grid, |grid| {
        has_passes |= grid.activity().jobs.get(&job).is_some_and(|it| it.stages[0].pass.is_some());
        grid.job(job).ending.is_some()
    });
    assert!(grid.is_right(job) && grid.totals().full_disks > 0);
    has_passes
}

#[test]
fn a_lie_begins_no_passes_although_most_notaries_are_full() {
    let mut grid = grid(16);
    add_full_notaries(&mut grid, 12);
    (0..6).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::LiesOnce(0, Spread::Pieces(1))));
    let job = grid.submit(model().with_audit_rate(1.0));
    assert!(!has_passes(&mut grid, job));
}

#[test]
fn mappers_that_workers_have_failed_at_begin_no_passes_while_some_notary_has_room() {
    let mut grid = grid(0);
    add_full_notaries(&mut grid, 12);
    let failing = Vec::from_iter((0..8).map(|_| grid.add_worker(MachineModel::HOME, Behaviour::Stalls)));
    let job = grid.submit(model());
    wait(&mut grid, |grid| !attempts(grid, job, 0, AttemptKind::Adjudicate).is_empty());
    grid.run_for(MINUTE);
    failing.into_iter().for_each(|it| grid.set_behaviour(it, Behaviour::Honest));
    assert!(!has_passes(&mut grid, job));
}
