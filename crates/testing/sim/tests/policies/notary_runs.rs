//! Notaries that have room for all that a job must have of them, and none for their own run of one of its tasks.

use super::*;

/// Each of two reducers reads 33 MB. It writes 30 MB, and so do its graph tasks, and a seal reads those.
fn job_with_large_tables(is_sealed_jointly: bool) -> JobModel {
    let mut model = job(1e8, 8, 2);
    model.stages[1].extra.as_mut().unwrap().1 = 52_000_000;
    if is_sealed_jointly { model.sealed_jointly() } else { model }
}

/// A notary has room for what a task reads, or for what it writes, and not for both.
fn cramped_grid(disk_bytes: u64, behaviour: Behaviour) -> (Sim, NodeIndex) {
    let mut grid = grid(0);
    (0..3).for_each(|notary| grid.set_machine(notary, MachineModel { disk_bytes, ..MachineModel::NOTARY }));
    let worker = grid.add_worker(MachineModel::HOME, behaviour);
    grid.step();
    (grid, worker)
}

#[test]
fn a_graph_task_whose_worker_has_restarted_goes_back_to_workers() {
    for newcomers in [0, 2] {
        let (mut grid, worker) = cramped_grid(45_000_000, Behaviour::Honest);
        let job = grid.submit(job_with_large_tables(true));
        producer(&mut grid, job, TaskId::new(2, 0));
        grid.kill(worker, false);
        grid.restart(worker);
        wait(&mut grid, |grid| !attempts(grid, job, 2, AttemptKind::Adjudicate).is_empty());
        add(&mut grid, newcomers, MachineModel::HOME);
        finish(&mut grid, job);
        assert!(grid.totals().full_disks > 0);
        let has_another_table = !attempts(&grid, job, 1, AttemptKind::Restore).is_empty();
        assert_eq!(has_another_table, newcomers > 0, "the worker may be withholding its own");
    }
}

#[test]
fn a_reducer_that_is_too_large_for_a_home_goes_back_to_workers() {
    let (mut grid, _) = cramped_grid(100_000_000, Behaviour::Honest);
    add(&mut grid, 15, MachineModel::HOME);
    let job = run(&mut grid, JobModel { hot_share: 0.5, ..job(5e8, 32, 32) });
    assert!(!attempts(&grid, job, 1, AttemptKind::Adjudicate).is_empty() && grid.totals().full_disks > 0);
}

/// Has a liar forge an output of this stage. Once a notary has been given a run, honest workers take the liar's place.
fn lied_to(disk_bytes: u64, stage: u8, is_sealed_jointly: bool) -> (Sim, JobId, NodeIndex) {
    let (mut grid, liar) = cramped_grid(disk_bytes, Behaviour::LiesOnce(stage, Spread::Pieces(1)));
    let job = grid.submit(job_with_large_tables(is_sealed_jointly));
    wait(&mut grid, |grid| grid.assigned().iter().any(|it| it.kind == AttemptKind::Adjudicate));
    grid.kill(liar, true);
    add(&mut grid, 3, MachineModel::HOME);
    (grid, job, liar)
}

#[test]
fn a_lie_is_settled_by_a_notary_that_has_no_room_for_the_true_output() {
    for (stage, is_sealed_jointly) in [(1, false), (1, true), (2, true)] {
        let (mut grid, job, liar) = lied_to(45_000_000, stage, is_sealed_jointly);
        finish(&mut grid, job);
        assert!(grid.is_convicted(liar) && grid.totals().full_disks > 0, "stage {stage}");
    }
}

#[test]
fn a_lie_fails_no_job_whose_notaries_have_no_room_for_the_tasks_input() {
    let (mut grid, job, _) = lied_to(32_000_000, 1, false);
    assert!(!grid.run_until(HOUR, |grid| grid.job(job).ending.is_some() && !grid.is_right(job)));
    (0..3).for_each(|notary| grid.set_machine(notary, MachineModel::NOTARY));
    finish(&mut grid, job);
}

#[test]
#[should_panic(expected = "it waits for the operator")]
fn a_lie_is_settled_by_a_notary_that_has_no_room_for_the_tasks_input() {
    let (mut honest, _) = cramped_grid(32_000_000, Behaviour::Honest);
    run(&mut honest, job_with_large_tables(false));
    let (mut grid, job, _) = lied_to(32_000_000, 1, false);
    assert!(grid.run_until(HOUR, |grid| grid.is_right(job)), "it waits for the operator");
}
