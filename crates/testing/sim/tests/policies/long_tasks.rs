//! A user's tasks that are long, or longer than their stage's others: how often they are run, and how soon a staller is replaced.

use super::*;

/// One stage of tasks that compute for these seconds. Its fuel is for `fuel_s`.
fn tasks_of(seconds: &[f64], fuel_s: f64, auditors: u8) -> JobModel {
    let mut model = job(1e6, seconds.len() as u32, 1).with_proof_method(ProofMethod::FullAudit(auditors));
    model.stages.drain(1..3);
    (model.stages[1].proof_method, model.stages[0].forward_bytes) = (ProofMethod::NotaryRun, 10_000);
    model.stages[0].lengths = seconds.iter().map(|it| it / fuel_s).collect();
    model.with_tasks_of(fuel_s as u32, 0..1)
}

fn one_core_each(workers: usize) -> Sim {
    grid_of(workers, MachineModel { cores: 1, ..MachineModel::HOME })
}

/// So many lengths around 30 s, spread evenly in their logarithm from a fifth of that to five times as much, and in no order.
fn uneven(tasks: u32) -> Vec<f64> {
    (0..tasks).map(|at| 30.0 * 5f64.powf(2.0 * (f64::from(at) * 0.618).fract() - 1.0)).collect()
}

/// The time of all runs over that of the announced ones, and the notaries' over one run of each task.
fn cost(workers: usize, seconds: &[f64], auditors: u8) -> (f64, f64) {
    let (mut grid, mut made_at) = (one_core_each(workers), BTreeMap::new());
    let job = grid.submit(tasks_of(seconds, 600.0, auditors));
    wait(&mut grid, |grid| {
        let made = grid.job(job).tasks().filter(|(_, task)| task.root().is_some());
        made.for_each(|(id, _)| _ = made_at.entry(id).or_insert(grid.now()));
        grid.job(job).ending.is_some()
    });
    assert!(grid.is_right(job));
    // A run that loses a race is ended then.
    let seconds_of = |kind| -> f64 {
        let until_made = |it: &Assigned| made_at[&it.task].checked_sub(it.at).filter(|it| !it.is_zero());
        let took =
            |it: &Assigned| until_made(it).unwrap_or(HOUR).as_secs_f64().min(seconds[it.task.index as usize]);
        attempts(&grid, job, 0, kind).iter().map(took).sum()
    };
    let (once, by_notaries) = (seconds.iter().sum::<f64>(), seconds_of(AttemptKind::Adjudicate));
    let all = seconds_of(AttemptKind::Produce) + seconds_of(AttemptKind::Audit) + by_notaries;
    (all / once / f64::from(1 + auditors), by_notaries / once)
}

#[track_caller]
fn assert_within_a_tenth(costs: &[(f64, f64)]) {
    assert!(costs.iter().all(|&(all, by_notaries)| all <= 1.1 && by_notaries <= 0.1), "{costs:.2?}");
}

#[test]
fn a_lone_long_task_is_run_as_often_as_was_announced() {
    assert_eq!(cost(9, &[100.0], 5), (1.0, 0.0));
}

#[test]
fn long_tasks_of_one_length_are_run_as_often_as_was_announced() {
    assert_within_a_tenth(&[cost(9, &[100.0; 4], 5), cost(100, &[100.0; 40], 0), cost(9, &[100.0; 40], 5)]);
}

#[test]
fn a_blank_sample_does_not_make_the_others_late() {
    let seconds = [&[0.1][..], &[100.0; 11]].concat();
    assert_within_a_tenth(&[cost(9, &seconds, 5), cost(100, &seconds, 5), cost(15, &seconds, 0)]);
}

#[test]
fn tasks_of_many_lengths_are_seldom_run_again() {
    assert_within_a_tenth(&[cost(9, &uneven(100), 6), cost(40, &uneven(100), 6), cost(300, &uneven(100), 6)]);
}

#[test]
fn one_task_that_is_far_longer_than_the_rest_stays_off_the_notaries() {
    let seconds = [&[500.0][..], &[20.0; 30]].concat();
    assert_within_a_tenth(&[cost(9, &seconds, 6), cost(100, &seconds, 6)]);
}

/// When each of these tasks has an output, if the first is given to a worker that then does this.
fn time_to_outputs(mut grid: Sim, model: JobModel, spoil: fn(&mut Sim, NodeIndex)) -> Duration {
    let tasks = model.stages[0].tasks;
    let job = grid.submit(model);
    let first = producer(&mut grid, job, FIRST_MAPPER);
    spoil(&mut grid, first);
    wait(&mut grid, |grid| grid.job(job).counts(0).current == tasks);
    let took = grid.now();
    finish(&mut grid, job);
    took
}

fn stall(grid: &mut Sim, who: NodeIndex) {
    grid.set_behaviour(who, Behaviour::Stalls);
}

#[test]
fn a_staller_with_a_lone_task_gets_a_rival_once_the_fuel_would_have_run_out() {
    let took = time_to_outputs(one_core_each(9), tasks_of(&[100.0], 200.0, 2), stall);
    assert!(took < Duration::from_secs(310), "{took:?}");
}

#[test]
fn a_staller_among_tasks_that_finish_gets_a_rival_long_before_that() {
    let took = time_to_outputs(one_core_each(9), tasks_of(&[20.0; 5], 600.0, 0), stall);
    assert!(took < Duration::from_secs(100), "{took:?}");
}

#[test]
fn a_staller_that_has_lost_one_race_gets_rivals_for_all_its_tasks_at_once() {
    let grid = grid_of(3, MachineModel { cores: 4, ..MachineModel::HOME });
    let took = time_to_outputs(grid, tasks_of(&[20.0; 12], 600.0, 0), stall);
    // Three times the median, and two races. One race for each of its four tasks would take 140 s.
    assert!(took < Duration::from_secs(130), "{took:?}");
}

#[test]
fn a_rival_that_stalls_too_is_not_given_the_time_of_the_fuel() {
    let mut grid = one_core_each(60);
    let job = grid.submit(tasks_of(&[2.0; 40], 3600.0, 0));
    wait(&mut grid, |grid| !attempts(grid, job, 0, AttemptKind::Produce).is_empty());
    for run in 0..2 {
        let runs = |grid: &Sim| {
            Vec::from_iter(
                attempts(grid, job, 0, AttemptKind::Produce).into_iter().filter(|it| it.task == FIRST_MAPPER),
            )
        };
        wait(&mut grid, |grid| runs(grid).len() > run);
        let who = runs(&grid)[run].who;
        stall(&mut grid, who);
    }
    assert!(grid.run_until(10 * MINUTE, |grid| grid.is_right(job)));
}

#[test]
fn a_pc_that_loses_power_under_a_lone_task_is_not_given_the_time_of_its_fuel() {
    let took = time_to_outputs(one_core_each(9), tasks_of(&[100.0], 600.0, 2), |grid, who| {
        grid.run_for(MINUTE);
        grid.power_off(who, true);
    });
    assert!(took < Duration::from_secs(200), "{took:?}");
}

#[test]
fn a_short_silence_late_in_a_long_task_starts_no_rival() {
    let mut grid = one_core_each(9);
    let job = grid.submit(tasks_of(&[100.0], 600.0, 2));
    let first = producer(&mut grid, job, FIRST_MAPPER);
    grid.run_for(MINUTE);
    grid.cut_off(first, Duration::from_secs(10));
    finish(&mut grid, job);
    assert_eq!(attempts(&grid, job, 0, AttemptKind::Produce).len(), 1);
}

#[test]
fn an_auditor_that_stalls_is_waited_for_by_its_tasks_time_and_not_by_the_fuel() {
    let mut grid = one_core_each(9);
    let job = grid.submit(tasks_of(&[20.0], 600.0, 3));
    wait(&mut grid, |grid| !attempts(grid, job, 0, AttemptKind::Audit).is_empty());
    let auditor = attempts(&grid, job, 0, AttemptKind::Audit)[0].who;
    stall(&mut grid, auditor);
    assert!(grid.run_until(2 * MINUTE, |grid| grid.is_right(job)));
}

/// Every account audits every task, so each has eleven audits in line for its one core, and one of those is long.
#[test]
fn audits_that_wait_for_a_core_do_not_go_to_a_notary() {
    let seconds = [&[300.0][..], &[20.0; 11]].concat();
    assert_eq!([cost(12, &[20.0; 12], 11).1, cost(12, &seconds, 11).1], [0.0; 2]);
}

#[test]
fn a_stallers_many_audits_are_not_waited_for_one_after_another() {
    let [honest, stalled] = [Behaviour::Honest, Behaviour::Stalls].map(|behaviour| {
        let mut grid = one_core_each(7);
        grid.add_worker(MachineModel { cores: 1, ..MachineModel::HOME }, behaviour);
        grid.step();
        let (began, job) = (grid.now(), grid.submit(tasks_of(&[0.2; 200], 5.0, 4)));
        finish(&mut grid, job);
        grid.now() - began
    });
    assert!(stalled < 2 * honest, "{stalled:?} against {honest:?}");
}
