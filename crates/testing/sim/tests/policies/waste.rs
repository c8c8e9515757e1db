//! The record of what the scheduler gives up, and the budget for running mappers again.

use assay_scheduler::DiscardRule;

use super::*;

const MAPPERS: u32 = 400;

fn model() -> JobModel {
    job(2e9, MAPPERS, 80)
}

/// Twenty workers, whose disks hold so many hundredths of the job's shuffle.
fn fleet(percent: u64) -> Sim {
    let disk_bytes = model().stages[0].forward_bytes * percent / 100 / 20;
    grid_of(20, MachineModel { disk_bytes, ..MachineModel::HOME })
}

fn mostly_mapped(grid: &mut Sim) -> JobId {
    let job = grid.submit(model());
    wait(grid, |grid| grid.job(job).counts(0).committed >= MAPPERS * 7 / 8);
    job
}

#[track_caller]
fn finish_within_budget(grid: &mut Sim, job: JobId) {
    finish(grid, job);
    let runs = grid.mapper_runs(job);
    assert!(runs.is_within_budget(), "over the budget: {runs:?}, after {:?}", grid.discards());
}

#[test]
fn a_calm_job_gives_up_nothing() {
    let mut grid = fleet(1000);
    let job = grid.submit(model());
    finish_within_budget(&mut grid, job);
    assert_eq!(grid.discards(), []);
}

#[test]
fn a_worker_that_leaves_costs_only_its_own_outputs_and_is_recorded_with_their_bytes() {
    let mut grid = fleet(1000);
    let job = mostly_mapped(&mut grid);
    let leaver = producer(&mut grid, job, FIRST_MAPPER);
    let held = grid
        .inventory(leaver)
        .holding
        .iter()
        .filter(|it| **it != Holding::of_split(job, it.task.index))
        .count() as u64;
    grid.kill(leaver, true);
    finish_within_budget(&mut grid, job);
    let [discard] = grid.discards() else { panic!("{:?}", grid.discards()) };
    assert_eq!((discard.rule, discard.runner), (DiscardRule::WorkerGone, Some(grid.id_of(leaver))));
    assert_eq!(discard.outputs, held);
    assert_eq!(discard.bytes, held * model().stages[0].forward_bytes / u64::from(MAPPERS));
}

#[test]
fn each_pass_is_recorded_with_the_outputs_that_it_deletes() {
    let mut grid = fleet(50);
    let job = run(&mut grid, model());
    let [first, later @ ..] = grid.discards() else { panic!("there was no pass") };
    assert_eq!((first.rule, first.job), (DiscardRule::PassNarrowed, Some(job)));
    assert!(later.len() >= 2, "{later:?}");
    assert!(
        later.iter().all(|it| it.rule == DiscardRule::PassEnded && it.outputs >= MAPPERS.into()),
        "{later:?}"
    );
}

/// A known bug: every output whose holder is silent is marked to be made again, and stays so when that is heard again.
#[test]
#[should_panic(expected = "over the budget")]
fn an_outage_that_ends_no_session_runs_no_mapper_again() {
    let mut grid = fleet(1000);
    let job = mostly_mapped(&mut grid);
    grid.workers().into_iter().for_each(|who| grid.cut_off(who, Duration::from_secs(25)));
    finish_within_budget(&mut grid, job);
}

/// A known bug: a pass is narrowed at the first tick at which it seems not to fit.
#[test]
#[should_panic(expected = "over the budget")]
fn workers_that_restart_cut_no_job_into_passes() {
    let mut grid = fleet(200);
    let job = mostly_mapped(&mut grid);
    let away = &grid.workers()[..14];
    away.iter().for_each(|&who| grid.kill(who, false));
    grid.run_for(Duration::from_secs(3));
    away.iter().for_each(|&who| grid.restart(who));
    finish_within_budget(&mut grid, job);
}
