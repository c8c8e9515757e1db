//! Copies of the mappers' input, behind notaries whose links are scarce.

use super::{
    outflow::{behind_a_slow_link, seeded_behind_a_slow_link},
    *,
};

const MAPPERS: u32 = 60;

/// A job whose mappers have all run, on a grid that has lost a worker before. Its reducers' outputs take the link many minutes.
fn mapped(grid: &mut Sim) -> JobId {
    let gone = add(grid, 1, MachineModel::HOME)[0];
    grid.kill(gone, true);
    let job = grid.submit(job(1e9, MAPPERS, 60));
    wait(grid, |grid| grid.job(job).counts(0).committed == MAPPERS);
    grid.run_for(MINUTE / 4);
    job
}

fn input_sent_times(grid: &Sim, job: JobId) -> f64 {
    grid.totals().input_bytes_from_notaries as f64 / grid.job(job).input.bytes as f64
}

fn copies(grid: &Sim, job: JobId) -> Vec<Assigned> {
    attempts(grid, job, 0, AttemptKind::Prefetch)
}

#[test]
fn the_input_leaves_once_although_the_whole_fleet_is_replaced() {
    let mut grid = behind_a_slow_link();
    let job = mapped(&mut grid);
    for worker in grid.workers() {
        grid.power_off(worker, true);
        add(&mut grid, 1, MachineModel::HOME);
        grid.run_for(Duration::from_millis(1500));
    }
    assert!(!grid.job(job).stage_proven(1), "the job was to outlive its fleet");
    finish(&mut grid, job);
    assert!(attempts(&grid, job, 0, AttemptKind::Restore).len() >= MAPPERS as usize);
    assert!(input_sent_times(&grid, job) < 1.05, "{}", input_sent_times(&grid, job));
}

#[test]
fn no_copy_is_made_where_nobody_leaves_or_the_uplinks_are_scarce() {
    let mut calm = behind_a_slow_link();
    let job = run(&mut calm, job(1e9, MAPPERS, 60));
    assert_eq!(copies(&calm, job).len(), 0);

    let mut homes = grid_of(60, MachineModel { up_mbit: 2.0, ..MachineModel::HOME });
    let job = mapped(&mut homes);
    finish(&mut homes, job);
    assert_eq!(copies(&homes, job).len(), 0);
}

#[test]
fn two_fifths_of_the_fleet_vanish_and_repairs_are_paced() {
    let mut grid = behind_a_slow_link();
    let job = mapped(&mut grid);
    grid.workers().into_iter().filter(|worker| worker % 5 < 2).for_each(|it| grid.power_off(it, true));
    let (before, mut most) = (copies(&grid, job).len(), 0);
    wait(&mut grid, |grid| {
        most = most.max(grid.assignments().filter(|it| it.kind == AttemptKind::Prefetch).count());
        grid.job(job).ending.is_some()
    });
    assert!(grid.is_right(job));
    let repairs = copies(&grid, job).len() - before;
    assert!(
        (1..=60 / 4).contains(&most) && repairs < 2 * MAPPERS as usize,
        "{most} at once, {repairs} in all"
    );
    // One split in sixteen loses all three of its holders.
    assert!(input_sent_times(&grid, job) < 1.15, "{}", input_sent_times(&grid, job));
}

/// Readers that had dialled a sleeping PC in vain used to ask it through the notaries' full link once it was back, so it seemed slow.
#[test]
fn pcs_that_are_back_from_a_night_are_holders_again() {
    for seed in 1..=6 {
        let mut grid = seeded_behind_a_slow_link(seed);
        let job = mapped(&mut grid);
        let (sleepers, others): (Vec<_>, Vec<_>) = grid.workers().into_iter().partition(|it| it % 10 < 7);
        sleepers.iter().for_each(|&it| grid.power_off(it, false));
        grid.run_for(MINUTE);
        let before_morning = copies(&grid, job).len();
        sleepers.iter().for_each(|&it| grid.restart(it));
        grid.run_for(MINUTE / 4);
        let sent = input_sent_times(&grid, job);
        assert!(sent < 1.35, "{seed}: {sent}");

        // Only those who slept have the input now, and nothing has been copied to them since.
        let copied = &copies(&grid, job)[before_morning..];
        assert!(copied.iter().all(|it| !sleepers.contains(&it.who)), "{seed}: {copied:?}");
        others.iter().for_each(|&it| grid.kill(it, true));
        finish(&mut grid, job);
        assert!(
            input_sent_times(&grid, job) < sent + 0.1,
            "{seed}: {sent}, and then {}",
            input_sent_times(&grid, job)
        );
    }
}

#[test]
fn a_new_leader_learns_of_the_copies() {
    let mut grid = behind_a_slow_link();
    let job = mapped(&mut grid);
    grid.fail_over();
    grid.run_for(MINUTE / 4);
    let holder = producer(&mut grid, job, FIRST_MAPPER);
    let (sent, copied) = (input_sent_times(&grid, job), copies(&grid, job).len());
    grid.kill(holder, true);
    finish(&mut grid, job);
    assert!(!attempts(&grid, job, 0, AttemptKind::Restore).is_empty());
    assert_eq!(input_sent_times(&grid, job), sent);
    assert!(copies(&grid, job).len() < copied + 10);
}

#[test]
fn holders_that_withhold_their_copies_or_drop_them_cost_little() {
    for drops in [false, true] {
        let mut grid = behind_a_slow_link();
        let hostile: Vec<_> = grid.workers().into_iter().step_by(10).collect();
        hostile.iter().for_each(|&it| grid.set_behaviour(it, Behaviour::SendsInputSlowly(0.0)));
        let job = mapped(&mut grid);
        for worker in grid.workers().into_iter().filter(|it| !hostile.contains(it)) {
            hostile.iter().filter(|_| drops).for_each(|&it| grid.drop_inputs(it));
            grid.power_off(worker, true);
            add(&mut grid, 1, MachineModel::HOME);
            grid.run_for(Duration::from_secs(2));
        }
        finish(&mut grid, job);
        assert!(input_sent_times(&grid, job) < 1.3, "{}", input_sent_times(&grid, job));
    }
}

#[test]
fn a_worker_earns_no_repairs_by_claiming_splits() {
    let mut grid = behind_a_slow_link();
    let job = mapped(&mut grid);
    let hoarder = add(&mut grid, 1, MachineModel::HOME.with_links_times(10.0))[0];
    let holding = (0..MAPPERS).map(|mapper| Holding::of_split(job, mapper)).collect();
    grid.send_inventory(hoarder, Inventory { holding, ..grid.inventory(hoarder) });
    grid.workers().into_iter().filter(|&it| it % 5 == 0 && it != hoarder).for_each(|it| grid.kill(it, true));
    grid.run_for(Duration::from_secs(1));
    let repairs = attempts(&grid, job, 0, AttemptKind::Restore);
    assert!(repairs.len() > 5 && repairs.iter().all(|it| it.who != hoarder), "{repairs:?}");
}

#[test]
fn no_mapper_is_run_twice_in_advance() {
    let mut grid = behind_a_slow_link();
    let gone = add(&mut grid, 200, MachineModel::HOME)[0];
    grid.kill(gone, true);
    let job = run(&mut grid, tidewater_job(1e9, MAPPERS, 8, 8));
    // The first few may get rivals, while their stage's time is a guess.
    assert!(attempts(&grid, job, 0, AttemptKind::Produce).len() < MAPPERS as usize + 5);
}
