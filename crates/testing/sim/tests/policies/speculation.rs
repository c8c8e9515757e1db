//! When slow work is redone, and when it is waited for.

use super::*;

/// A mapper takes a minute to make. In mid-shuffle, one holder's line all but stops for a while.
fn copies_made_for_a_pause(pause: Duration) -> u64 {
    let (mut grid, mut model) = (grid(40), job(4e9, 10, 16));
    model.stages[0].run_cpu_s = 600.0;
    let job = grid.submit(model);
    let holder = producer(&mut grid, job, FIRST_MAPPER);
    wait(&mut grid, |grid| grid.job(job).counts(0).current == 10);
    grid.set_behaviour(holder, Behaviour::SendsSlowly(1.0));
    grid.run_for(pause);
    grid.set_behaviour(holder, Behaviour::Honest);
    finish(&mut grid, job);
    attempts(&grid, job, 0, AttemptKind::Restore).len() as u64
}

#[test]
fn a_line_that_pauses_is_waited_for_as_long_as_a_copy_would_take() {
    assert_eq!([MINUTE / 2, 3 * MINUTE].map(copies_made_for_a_pause), [0, 1]);
}

/// The copies made of 40 mappers, while a few reducers fetch them over downlinks of this speed.
fn copies_for_slow_readers(reducers: u32, down_mbit: f64) -> usize {
    let mut grid = grid_of(100, MachineModel { down_mbit, ..MachineModel::HOME });
    let job = run(&mut grid, job(2e9, 40, reducers));
    attempts(&grid, job, 0, AttemptKind::Restore).len()
}

#[test]
fn readers_whose_own_downlinks_are_full_cause_no_copies() {
    assert_eq!(copies_for_slow_readers(4, 20.0), 0);
}

#[test]
fn idle_workers_that_were_never_measured_do_not_make_all_the_others_look_slow() {
    assert!(copies_for_slow_readers(2, 10.0) < 15);
}

/// At full size, each table's 198 shards queue on one uplink. Copying them made 25,000 regenerations in a tenth of the job.
#[test]
fn shards_that_queue_at_their_holder_are_not_copied_while_the_shuffle_goes_on() {
    let mut grid = grid(200);
    let job = run(&mut grid, tidewater_job(4e10, 10, 20, 1000).with_audit_rate(0.0));
    assert!(attempts(&grid, job, 2, AttemptKind::Restore).len() < 50);
}

#[test]
fn reducers_that_wait_for_a_flowing_shuffle_get_no_rivals() {
    let mut grid = grid_of(40, MachineModel { up_mbit: 2.0, ..MachineModel::HOME });
    let job = run(&mut grid, job(2e9, 40, 16));
    assert_eq!(attempts(&grid, job, 1, AttemptKind::Produce).len(), 16);
}

#[test]
fn reducers_that_wait_for_a_repair_get_no_rivals() {
    let (mut grid, mut model) = (grid(40), job(1e8, 4, 8));
    model.stages[0].run_cpu_s = 4.0 * 600.0;
    let job = grid.submit(model);
    let holder = producer(&mut grid, job, FIRST_MAPPER);
    wait(&mut grid, |grid| grid.job(job).counts(0).current == 4);
    grid.power_off(holder, true);
    finish(&mut grid, job);
    assert!(attempts(&grid, job, 1, AttemptKind::Produce).iter().filter(|it| it.who != holder).count() <= 8);
}

#[test]
fn a_stage_of_unknown_length_is_probed_once_for_each_doubling_of_the_wait() {
    let (mut grid, mut model) = (grid(100), job(1e8, 40, 1));
    model.stages[0].run_cpu_s = 40.0 * 900.0;
    let job = run(&mut grid, model);
    let rivals = attempts(&grid, job, 0, AttemptKind::Produce).len() - 40;
    assert!(rivals <= 10, "{rivals}");
}

/// How many long mappers and reducers the notaries are given, on honest workers with one core each.
fn long_tasks_given_to_notaries(workers: usize, tasks: u32, proof_method: ProofMethod) -> usize {
    let mut grid = grid_of(workers, MachineModel { cores: 1, ..MachineModel::HOME });
    let job = run(&mut grid, job(1e7, tasks, tasks).with_tasks_of(300, 0..2).with_proof_method(proof_method));
    (0..2).map(|stage| attempts(&grid, job, stage, AttemptKind::Adjudicate).len()).sum()
}

#[test]
fn a_lone_workers_long_tasks_do_not_go_to_a_notary_while_their_fuel_may_last() {
    assert_eq!(long_tasks_given_to_notaries(1, 2, ProofMethod::FullAudit(0)), 0);
}

/// With no allowance for the work that is ahead of an audit, the notaries got 17 of these 80 tasks.
#[test]
fn long_audits_that_wait_behind_others_seldom_go_to_a_notary() {
    let given = long_tasks_given_to_notaries(20, 40, ProofMethod::FullAudit(2));
    assert!(given <= 5, "{given}");
}

#[test]
fn a_huge_claim_for_a_stages_only_output_is_believed_only_up_to_a_point() {
    let mut grid = grid(20);
    let job = grid.submit(tidewater_job(1e8, 10, 1, 20).with_audit_rate(0.0));
    let liar = producer(&mut grid, job, FIRST_REDUCER);
    wait(&mut grid, |grid| grid.job(job).counts(0).current == 10);
    grid.set_behaviour(liar, Behaviour::Inflates);
    wait(&mut grid, |grid| grid.job(job).counts(1).current == 1);
    grid.set_behaviour(liar, Behaviour::Stalls);
    assert!(grid.run_until(20 * MINUTE, |grid| grid.is_right(job)));
}

#[test]
fn each_rival_raises_the_bar_for_the_next() {
    let mut grid = grid(200);
    let job = grid.submit(job(1e8, 100, 1));
    grid.step();
    attempts(&grid, job, 0, AttemptKind::Produce)[40..]
        .iter()
        .for_each(|it| grid.set_behaviour(it.who, Behaviour::Stalls));
    grid.run_for(Duration::from_secs(10));
    let rivals = attempts(&grid, job, 0, AttemptKind::Produce).len() - 100;
    assert!((1..30).contains(&rivals), "{rivals}");
    finish(&mut grid, job);
}

#[test]
fn a_staller_gets_no_rival_while_first_tries_wait_for_every_worker() {
    let (mut grid, mut model) = (grid(2), job(1e6, 2000, 1).with_proof_method(ProofMethod::FullAudit(0)));
    (model.stages[0].run_cpu_s, model.stages[1].edge) = (1000.0, Edge::FanIn);
    let job = grid.submit(model);
    let staller = producer(&mut grid, job, FIRST_MAPPER);
    grid.set_behaviour(staller, Behaviour::Stalls);
    grid.run_for(MINUTE);
    assert_eq!(
        attempts(&grid, job, 0, AttemptKind::Produce).iter().filter(|it| it.task == FIRST_MAPPER).count(),
        1
    );
    finish(&mut grid, job);
}

#[test]
fn no_output_is_copied_while_first_tries_wait_for_every_worker() {
    let (mut grid, mut model) = (grid(10), job(2e8, 400, 16));
    model.stages[0].run_cpu_s = 2000.0;
    let job = grid.submit(model);
    let holder = producer(&mut grid, job, FIRST_MAPPER);
    grid.set_behaviour(holder, Behaviour::Withholds);
    wait(&mut grid, |grid| attempts(grid, job, 0, AttemptKind::Produce).len() > 380);
    assert!(attempts(&grid, job, 0, AttemptKind::Restore).is_empty());
    finish(&mut grid, job);
}

#[test]
fn a_notary_that_can_receive_nothing_is_replaced_by_another() {
    let mut grid = grid(10);
    grid.set_machine(0, MachineModel { down_mbit: 1e-8, ..MachineModel::NOTARY });
    let job = grid.submit(job(1e8, 5, 6));
    assert!(grid.run_until(10 * MINUTE, |grid| grid.is_right(job)));
    assert_eq!(grid.job(job).progress.notary_runs, 1, "only summarize is the notaries' to run");
}

#[test]
fn a_table_that_claims_to_be_huge_is_copied_though_it_comes_at_full_speed() {
    let mut grid = grid(20);
    let job = grid.submit(tidewater_job(2e8, 10, 10, 100).with_audit_rate(0.0));
    let holder = producer(&mut grid, job, FIRST_REDUCER);
    wait(&mut grid, |grid| grid.job(job).counts(0).current == 10);
    grid.set_behaviour(holder, Behaviour::Inflates);
    assert!(grid.run_until(2 * MINUTE, |grid| grid.is_right(job)));
}

#[test]
fn workers_that_wait_for_absent_notaries_get_no_rivals() {
    let mut grid = grid(10);
    (0..3).for_each(|notary| grid.power_off(notary, false));
    grid.run_for(Duration::from_secs(5));
    let job = grid.submit(job(1e7, 4, 4));
    grid.run_for(10 * MINUTE);
    (0..3).for_each(|notary| grid.restart(notary));
    assert_eq!(attempts(&grid, job, 0, AttemptKind::Produce).len(), 4);
    finish(&mut grid, job);
}

#[test]
fn two_readers_cannot_have_honest_outputs_copied_by_saying_that_they_lack_them() {
    let mut grid = grid(100);
    let job = grid.submit(job(1e9, 16, 64));
    for index in 0..2 {
        let liar = producer(&mut grid, job, TaskId::new(1, index));
        grid.set_behaviour(liar, Behaviour::Blames(2));
    }
    finish(&mut grid, job);
    assert_eq!(attempts(&grid, job, 0, AttemptKind::Restore).len(), 0);
}

#[test]
fn a_holder_that_starves_one_reducer_is_found_out_by_its_first_rival() {
    let mut grid = grid(100);
    let job = grid.submit(job(1e9, 16, 64));
    let holder = producer(&mut grid, job, FIRST_MAPPER);
    grid.set_behaviour(holder, Behaviour::Starves(64));
    finish(&mut grid, job);
    let starved =
        attempts(&grid, job, 1, AttemptKind::Produce).iter().filter(|it| it.task == FIRST_REDUCER).count();
    assert_eq!((starved, attempts(&grid, job, 0, AttemptKind::Restore).len()), (2, 1));
}

#[test]
fn many_holders_that_starve_one_reducer_are_found_out_without_a_notary() {
    let mut grid = grid(100);
    let job = grid.submit(job(1e9, 16, 64));
    grid.step();
    attempts(&grid, job, 0, AttemptKind::Produce)[..8]
        .iter()
        .for_each(|it| grid.set_behaviour(it.who, Behaviour::Starves(64)));
    finish(&mut grid, job);
    assert!(attempts(&grid, job, 1, AttemptKind::Adjudicate).is_empty());
}

#[test]
fn a_holder_that_serves_in_short_bursts_is_still_replaced() {
    let (mut grid, mut model) = (grid(40), job(1e10, 10, 16));
    model.stages[0].run_cpu_s = 1200.0;
    let job = grid.submit(model);
    let holder = producer(&mut grid, job, FIRST_MAPPER);
    grid.set_behaviour(holder, Behaviour::SendsInBursts);
    assert!(grid.run_until(20 * MINUTE, |grid| grid.is_right(job)));
}

/// First reducers wait for it, and then the notaries that seal their tables.
#[test]
fn no_holder_is_blamed_while_its_readers_wait_for_the_store() {
    let readers = [AttemptKind::Produce, AttemptKind::Seal];
    // The larger job has so much left to send that its holders would be waited for anyway. The smaller needs the rule.
    for (bases, reader) in [1e7, 2e5].into_iter().flat_map(|bases| readers.map(|reader| (bases, reader))) {
        let mut grid = grid_of(24, MachineModel::HOME.with_links_times(10.0));
        let job = grid.submit(job(bases, 4, 10));
        wait(&mut grid, |grid| !attempts(grid, job, 1, reader).is_empty());
        grid.run_with_slow_store(MINUTE / 15);
        finish(&mut grid, job);
        assert_eq!(grid.job(job).progress.regenerated, 0, "{reader:?}");
    }
}
