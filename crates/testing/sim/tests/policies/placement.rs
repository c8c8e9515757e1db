//! Which worker gets a task.

use super::*;

#[test]
fn mappers_are_assigned_in_proportion_to_uplinks_that_nobody_knew_at_the_start() {
    let mut grid = grid(8);
    let slow = add(&mut grid, 2, MachineModel { up_mbit: 2.0, ..MachineModel::HOME });
    let job = run(&mut grid, job(1e10, 200, 20));
    // An even share is 40, and one in proportion is 5.
    assert!(mappers_given_to(&grid, job, &slow) <= 10, "{}", mappers_given_to(&grid, job, &slow));
}

/// Nine workers and one with a twentieth of their uplink, which a first job has measured.
fn grid_with_a_measured_laggard() -> (Sim, NodeIndex) {
    let mut grid = grid(9);
    let slow =
        grid.add_identity("laggard", MachineModel { up_mbit: 1.0, ..MachineModel::HOME }, Behaviour::Honest);
    run(&mut grid, job(4e9, 200, 20));
    grid.run_for(3 * MINUTE);
    (grid, slow)
}

#[test]
fn a_slow_worker_does_not_shed_its_record_with_its_key() {
    let (mut grid, slow) = grid_with_a_measured_laggard();
    grid.power_off(slow, true);
    let again = grid.add_identity("laggard", MachineModel::HOME, Behaviour::Honest);
    grid.run_for(Duration::from_secs(5));
    let job = run(&mut grid, job(1e9, 20, 20));
    assert_eq!(mappers_given_to(&grid, job, &[again]), 0);
}

#[test]
fn a_worker_that_was_slow_long_ago_gets_another_chance() {
    let (mut grid, slow) = grid_with_a_measured_laggard();
    grid.set_machine(slow, MachineModel::HOME);
    grid.run_for(HOUR);
    let job = run(&mut grid, job(4e9, 60, 20));
    assert!(mappers_given_to(&grid, job, &[slow]) >= 2);
}

#[test]
fn the_fastest_lines_do_not_attract_the_whole_of_a_small_shuffle() {
    let mut grid = grid(48);
    let fast = add(&mut grid, 2, MachineModel { cores: 64, ..MachineModel::HOME.with_links_times(50.0) });
    run(&mut grid, job(2e10, 200, 100));
    let job = run(&mut grid, job(1e9, 10, 10));
    assert!(mappers_given_to(&grid, job, &fast) <= 2, "{}", mappers_given_to(&grid, job, &fast));
}

#[test]
fn an_account_earns_one_more_worker_for_each_sixteen_proven_tasks() {
    let mut grid = grid(9);
    let first = (0..50).map(|_| grid.add_identity("lab", MachineModel::HOME, Behaviour::Honest)).min();
    let at_work_in_a_job = |grid: &mut Sim| {
        let job = grid.submit(job(1e8, 200, 100));
        grid.run_for(Duration::from_millis(300));
        let at_work = u64::from(grid.activity().jobs[&job].able_workers);
        finish(grid, job);
        at_work
    };
    assert_eq!(at_work_in_a_job(&mut grid), 9 + 2);
    let members = grid.ledger().members();
    let earned = members.account(members.account_of(grid.id_of(first.unwrap())).unwrap()).proven_tasks / 16;
    assert!(earned > 1);
    assert_eq!(at_work_in_a_job(&mut grid), 9 + 2 + earned);
}

#[test]
fn a_claim_of_a_million_cores_does_not_buy_the_whole_job() {
    let mut grid = grid_of(1, MachineModel { cores: 1_000_000, ..MachineModel::HOME });
    let mut model = job(1e11, 1000, 1).with_proof_method(ProofMethod::FullAudit(0));
    model.stages[1].edge = Edge::FanIn;
    let job = grid.submit(model);
    grid.step();
    assert!((1..=256).contains(&attempts(&grid, job, 0, AttemptKind::Produce).len()));
}

#[test]
fn a_graph_task_runs_where_its_table_is() {
    let mut grid = grid(20);
    let job = run(&mut grid, job(1e9, 20, 20));
    let reducers = attempts(&grid, job, 1, AttemptKind::Produce);
    let is_local = |graph: &&Assigned| {
        reducers.iter().any(|it| (it.task.index, it.who) == (graph.task.index, graph.who))
    };
    assert!(attempts(&grid, job, 2, AttemptKind::Produce).iter().filter(is_local).count() >= 18);
}

#[test]
fn quick_graph_tasks_queue_at_their_table_rather_than_fetch_it() {
    let mut grid = grid(20);
    let job = run(&mut grid, tidewater_job(1e9, 20, 1, 40).with_audit_rate(0.0));
    let reducer = producer(&mut grid, job, FIRST_REDUCER);
    assert!(attempts(&grid, job, 2, AttemptKind::Produce).iter().filter(|it| it.who == reducer).count() > 30);
}

#[test]
fn very_many_tiny_tasks_are_assigned_in_batches_that_share_a_connection() {
    let (mut grid, mut model) = (grid(100), tidewater_job(1e8, 20, 20, 5000).with_audit_rate(0.0));
    model.stages[2].run_cpu_s = 500.0;
    let job = run(&mut grid, model);
    let tasks = attempts(&grid, job, 2, AttemptKind::Produce);
    let connections: BTreeSet<_> = tasks.iter().map(|it| (it.who, it.task.index / 250)).collect();
    assert!(connections.len() < 400, "{}", connections.len());
}

#[test]
fn one_notary_reads_most_of_a_workers_tiny_outputs() {
    let (mut grid, mut model) = (grid(200), tidewater_job(1e8, 20, 20, 5000).with_audit_rate(0.0));
    model.stages[2].run_cpu_s = 500.0;
    let job = run(&mut grid, model);
    let makers: BTreeMap<_, _> =
        attempts(&grid, job, 2, AttemptKind::Produce).iter().map(|it| (it.task, it.who)).collect();
    let seals = attempts(&grid, job, 2, AttemptKind::Seal);
    let pairs: BTreeSet<_> = seals.iter().map(|it| (makers[&it.task], it.who)).collect();
    let workers: BTreeSet<_> = makers.values().collect();
    assert!(2 * pairs.len() < 3 * workers.len(), "{} pairs for {} workers", pairs.len(), workers.len());
}

#[test]
fn a_stage_of_tiny_tasks_does_not_fill_every_slot_of_a_large_fleet() {
    let (mut grid, mut model) = (grid(500), tidewater_job(1e8, 20, 20, 8000).with_audit_rate(0.0));
    model.stages[2].run_cpu_s = 8000.0;
    let (job, mut most) = (grid.submit(model), 0);
    while attempts(&grid, job, 2, AttemptKind::Produce).len() < 6000 {
        grid.run_for(Duration::from_millis(200));
        most = most.max(grid.activity().jobs[&job].stages[2].running);
    }
    // Seals are among them.
    assert!((4096..5000).contains(&most), "{most}");
}

#[test]
fn a_spoiled_reducer_runs_again_where_its_other_pieces_are() {
    let mut grid = grid(40);
    let job = grid.submit(job(1e9, 10, 10));
    let liar = producer(&mut grid, job, FIRST_MAPPER);
    grid.set_behaviour(liar, Behaviour::LiesOnce(0, Spread::Pieces(4)));
    finish(&mut grid, job);
    let reducers = attempts(&grid, job, 1, AttemptKind::Produce);
    let (first, again) = reducers.split_at(10);
    let is_in_place =
        |it: &Assigned| first.iter().any(|was| was.task == it.task && [it.who, liar].contains(&was.who));
    assert!(!again.is_empty() && again.iter().all(is_in_place), "{reducers:?}");
}

/// Its account has just let the grid down.
fn grid_with_a_staller() -> (Sim, NodeIndex) {
    let mut grid = grid(9);
    let staller = grid.add_identity("staller", MachineModel::HOME, Behaviour::Stalls);
    grid.step();
    let job = run(&mut grid, job(1e7, 10, 10));
    assert!(mappers_given_to(&grid, job, &[staller]) > 0);
    (grid, staller)
}

#[test]
fn a_staller_is_passed_over_even_under_a_new_key() {
    let (mut grid, staller) = grid_with_a_staller();
    grid.power_off(staller, true);
    let again = grid.add_identity("staller", MachineModel::HOME, Behaviour::Stalls);
    grid.run_for(Duration::from_secs(5));
    let job = run(&mut grid, job(1e7, 10, 10));
    assert!(grid.assigned().iter().all(|it| (it.job, it.who) != (job, again)));
}

#[test]
fn a_task_does_not_go_back_to_a_worker_that_failed_at_it() {
    let mut grid = grid(1);
    let (busy, mut long) = (grid.workers()[0], job(1e6, 1, 1));
    long.stages[0].run_cpu_s = 1e4;
    grid.submit(long);
    grid.step();
    // It loses its attempt, so both workers will be on probation, and that cannot choose between them.
    grid.power_off(busy, false);
    grid.restart(busy);
    grid.run_for(Duration::from_secs(5));
    let idle = grid.add_worker(MachineModel::HOME, Behaviour::GivesUp);
    grid.step();
    let job = grid.submit(job(1e6, 1, 1));
    wait(&mut grid, |grid| attempts(grid, job, 0, AttemptKind::Produce).len() == 2);
    assert_eq!([idle, busy].map(|who| mappers_given_to(&grid, job, &[who])), [1, 1]);
}

#[test]
fn probation_ends() {
    let (mut grid, staller) = grid_with_a_staller();
    grid.set_behaviour(staller, Behaviour::Honest);
    grid.run_for(HOUR);
    let job = run(&mut grid, job(1e7, 10, 10));
    assert!(mappers_given_to(&grid, job, &[staller]) > 0);
}

#[test]
fn a_lost_output_does_not_wait_for_a_slot_behind_first_tries() {
    for (leave, patience) in DEPARTURES {
        let [without, with] = [false, true].map(|is_fleet_full| {
            let mut grid = grid_of(3, MachineModel { cores: 1, ..MachineModel::HOME });
            let job = grid.submit(job(1e10, 3, 3));
            let redoing = time_of_first_mapper(&mut grid, job);
            wait(&mut grid, |grid| grid.job(job).counts(0).current == 3);
            let mut long = super::job(1e6, 100, 1).with_proof_method(ProofMethod::FullAudit(0));
            (long.stages[0].run_cpu_s, long.stages[1].edge) = (1e6, Edge::FanIn);
            if is_fleet_full {
                grid.submit(long);
            }
            grid.step();
            let holder = producer(&mut grid, job, FIRST_MAPPER);
            leave(&mut grid, holder, true);
            assert!(grid.run_until(patience(redoing) + Duration::from_secs(5), |grid| {
                !attempts(grid, job, 0, AttemptKind::Restore).is_empty()
            }));
            grid.now()
        });
        assert!(with <= without, "{with:?}, and not {without:?}");
    }
}
