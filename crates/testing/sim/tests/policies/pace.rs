//! A job that lasts far longer than its reducers do, because the notaries' links are scarce.

use super::{outflow::behind_a_slow_link, *};

#[test]
fn reducers_start_as_the_link_takes_their_outputs() {
    let mut grid = behind_a_slow_link();
    let job = grid.submit(job(4e9, 60, 120));
    let mut most_waiting = 0;
    wait(&mut grid, |grid| {
        let tables = grid.job(job).counts(1);
        most_waiting = most_waiting.max(tables.committed.saturating_sub(tables.proven));
        tables.proven == 120
    });
    assert!(most_waiting < 60, "{most_waiting} tables waited at once");
    finish(&mut grid, job);
}

/// On real machines, every reducer of such a job was under way for the whole upload.
#[test]
fn where_a_shuffle_takes_nearly_as_long_as_the_link_only_its_first_reducers_start_early() {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    grid.add_notary(MachineModel { down_mbit: 120.0, up_mbit: 1000.0, ..MachineModel::NOTARY });
    add(&mut grid, 40, MachineModel::HOME);
    let job = grid.open_upload(job(4e10, 40, 160));
    grid.save_parts(job, 0..40);
    grid.run_for(5 * MINUTE);
    let running = grid.activity().jobs[&job].stages[1].running;
    assert!((16..100).contains(&running), "{running}");
    grid.acknowledge(job);
    finish(&mut grid, job);
}

#[test]
fn reducers_that_began_while_a_pipe_seemed_short_are_put_off() {
    let (mut grid, model) = (behind_a_slow_link(), job(4e9, 60, 120));
    let (part_bytes, job) = (model.input_bytes / 60, grid.open_upload(model));
    let running = |grid: &Sim| grid.activity().jobs.get(&job).map_or(0, |job| job.stages[1].running);
    grid.extend(job, 0..1, [part_bytes, part_bytes]);
    wait(&mut grid, |grid| running(grid) == 120);
    grid.extend(job, 1..60, [part_bytes, 60 * part_bytes]);
    assert!(grid.run_until(MINUTE, |grid| running(grid) < 60));
    grid.acknowledge(job);
    finish(&mut grid, job);
}

#[test]
fn an_output_whose_holders_leave_one_after_another_stays_with_the_workers() {
    let mut grid = behind_a_slow_link();
    let inwards_only = MachineModel { down_mbit: 0.2, ..MachineModel::NOTARY };
    (0..3).for_each(|notary| grid.set_machine(notary, inwards_only));
    let job = grid.submit(job(1e9, 20, 40));
    wait(&mut grid, |grid| grid.job(job).counts(0).committed == 20);
    for _ in 0..7 {
        grid.run_for(2 * MINUTE);
        let run = grid.assigned().iter().rfind(|it| it.task == FIRST_MAPPER && it.kind.runs_kernel());
        grid.kill(run.unwrap().who, true);
    }
    assert!(grid.job(job).ending.is_none() && attempts(&grid, job, 0, AttemptKind::Adjudicate).is_empty());
}

#[test]
fn a_reducer_whose_workers_leave_while_it_waits_for_mappers_stays_with_the_workers() {
    let mut grid = behind_a_slow_link();
    let job = grid.submit(job(4e9, 60, 8));
    wait(&mut grid, |grid| !attempts(grid, job, 1, AttemptKind::Produce).is_empty());
    for _ in 0..7 {
        let last = grid.assigned().iter().rfind(|it| it.task == FIRST_REDUCER).unwrap().who;
        grid.kill(last, true);
        grid.run_for(MINUTE);
    }
    finish(&mut grid, job);
    assert!(attempts(&grid, job, 1, AttemptKind::Adjudicate).is_empty());
}

#[test]
fn a_large_fleet_is_not_all_timed_over_a_scarce_link() {
    let timing_bytes = [60, 120].map(|workers| {
        let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
        grid.add_notary(MachineModel { down_mbit: 50.0, up_mbit: 50.0, ..MachineModel::NOTARY });
        add(&mut grid, workers, MachineModel::HOME);
        grid.open_upload(job(1e11, 60, 8));
        grid.run_for(5 * MINUTE);
        grid.totals().timing_bytes
    });
    assert!(timing_bytes[0] > 0 && timing_bytes[1] < timing_bytes[0] * 5 / 4, "{timing_bytes:?}");
}

#[test]
fn a_notary_with_a_slow_line_or_processor_does_not_keep_the_last_seals() {
    let usual = MachineModel { down_mbit: 2.0, up_mbit: 2.0, ..MachineModel::NOTARY };
    for slow in [MachineModel { down_mbit: 0.1, ..usual }, MachineModel { core_speed: 1e-4, ..usual }] {
        let mut grid = behind_a_slow_link();
        let job = grid.submit(job(1e9, 20, 60));
        wait(&mut grid, |grid| grid.job(job).counts(1).proven >= 30);
        grid.set_machine(0, slow);
        let slowed = grid.now();
        wait(&mut grid, |grid| grid.job(job).stage_proven(1));
        // The two others need 140 s for all that is left.
        assert!(grid.now() - slowed < Duration::from_secs(180), "{:?} with {slow:?}", grid.now() - slowed);
        finish(&mut grid, job);
    }
}

#[test]
fn reducers_are_spread_over_an_idle_fleet() {
    let mut grid = behind_a_slow_link();
    let job = run(&mut grid, job(4e9, 60, 120));
    let mut given = BTreeMap::<_, u32>::new();
    attempts(&grid, job, 1, AttemptKind::Produce)
        .iter()
        .for_each(|it| *given.entry(it.who).or_default() += 1);
    assert!(given.values().all(|&reducers| reducers <= 3), "{given:?}");
}

/// On real workers of one core, notaries ran a third of the first graph tasks.
#[test]
fn graph_tasks_that_wait_for_their_workers_only_core_stay_there() {
    let mut grid = grid_of(12, MachineModel { cores: 1, ..MachineModel::HOME.with_links_times(50.0) });
    let mut model = tidewater_job(2e10, 12, 24, 240).with_audit_rate(0.0).sealed_jointly();
    model.stages[1].run_cpu_s = 24.0 * 30.0;
    let job = run(&mut grid, model);
    assert_eq!(attempts(&grid, job, 2, AttemptKind::Adjudicate).len(), 0);
}
