//! One story for each of the scheduler's rules that the other tests would not miss. Each fails if its rule is taken out.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::{Edge, JobId, ProofMethod, TaskId};
use assay_protocol::{AttemptKind, FailureKind, Holding, Inventory};
use assay_sim::{
    Assigned, Behaviour, JobModel, MachineModel, NodeIndex, Sim, Spread, Timing, profile::tidewater_job,
};

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const FIRST_MAPPER: TaskId = TaskId { stage: 0, index: 0 };
const FIRST_REDUCER: TaskId = TaskId { stage: 1, index: 0 };

fn grid(workers: usize) -> Sim {
    grid_of(workers, MachineModel::HOME)
}

fn grid_of(workers: usize, machine: MachineModel) -> Sim {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
    add(&mut grid, workers, machine);
    grid
}

fn add(grid: &mut Sim, workers: usize, machine: MachineModel) -> Vec<NodeIndex> {
    let added = (0..workers).map(|_| grid.add_worker(machine, Behaviour::Honest)).collect();
    grid.step();
    added
}

/// A job with no sampled audits, so that every second run of a task has a cause that the story names.
fn job(bases: f64, mappers: u32, reducers: u32) -> JobModel {
    tidewater_job(bases, mappers, reducers, reducers).with_audit_rate(0.0)
}

#[track_caller]
fn wait(grid: &mut Sim, condition: impl FnMut(&Sim) -> bool) {
    assert!(grid.run_until(4 * HOUR, condition), "{:?}", grid.activity());
}

#[track_caller]
fn finish(grid: &mut Sim, job: JobId) {
    wait(grid, |grid| grid.job(job).ending.is_some());
    assert!(grid.is_right(job));
}

#[track_caller]
fn run(grid: &mut Sim, model: JobModel) -> JobId {
    let job = grid.submit(model);
    finish(grid, job);
    job
}

fn attempts(grid: &Sim, job: JobId, stage: u8, kind: AttemptKind) -> Vec<Assigned> {
    grid.assigned()
        .iter()
        .copied()
        .filter(|it| (it.job, it.task.stage, it.kind) == (job, stage, kind))
        .collect()
}

fn mappers_given_to(grid: &Sim, job: JobId, workers: &[NodeIndex]) -> usize {
    attempts(grid, job, 0, AttemptKind::Produce).iter().filter(|it| workers.contains(&it.who)).count()
}

/// Waits until somebody has been given the task, and says who.
fn producer(grid: &mut Sim, job: JobId, task: TaskId) -> NodeIndex {
    let first = |grid: &Sim| {
        attempts(grid, job, task.stage, AttemptKind::Produce).into_iter().find(|it| it.task == task)
    };
    wait(grid, |grid| first(grid).is_some());
    first(grid).unwrap().who
}

mod placement {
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
        let slow = grid.add_identity(
            "laggard",
            MachineModel { up_mbit: 1.0, ..MachineModel::HOME },
            Behaviour::Honest,
        );
        run(&mut grid, job(4e9, 200, 20));
        grid.run_for(3 * MINUTE);
        (grid, slow)
    }

    #[test]
    fn a_slow_worker_does_not_shed_its_record_with_its_key() {
        let (mut grid, slow) = grid_with_a_measured_laggard();
        grid.kill(slow, true);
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
        assert!(
            attempts(&grid, job, 2, AttemptKind::Produce).iter().filter(|it| it.who == reducer).count() > 30
        );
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
        grid.kill(staller, true);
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
        grid.kill(busy, false);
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
        let mut grid = grid_of(3, MachineModel { cores: 1, ..MachineModel::HOME });
        let job = grid.submit(job(1e10, 3, 3));
        wait(&mut grid, |grid| grid.job(job).counts(0).current == 3);
        let mut long = super::job(1e6, 100, 1).with_proof_method(ProofMethod::FullAudit(0));
        (long.stages[0].run_cpu_s, long.stages[1].edge) = (1e6, Edge::FanIn);
        grid.submit(long);
        grid.step();
        let holder = producer(&mut grid, job, FIRST_MAPPER);
        grid.kill(holder, true);
        assert!(grid.run_until(Duration::from_secs(5), |grid| {
            !attempts(grid, job, 0, AttemptKind::Restore).is_empty()
        }));
    }
}

mod shuffle {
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
}

mod sources {
    use super::*;

    /// Runs a job, and returns the holders that each attempt at a stage's kind of attempt was first told of.
    fn holders_listed(grid: &mut Sim, model: JobModel, stage: u8, kind: AttemptKind) -> Vec<Vec<NodeId>> {
        let (job, mut listed) = (grid.submit(model), BTreeMap::new());
        wait(grid, |grid| {
            for it in grid.assignments().filter(|it| (it.task.stage, it.kind) == (stage, kind)) {
                let holders = it.sources.iter().flat_map(|source| &source.holders);
                listed.entry(it.attempt).or_insert_with(|| holders.map(|holder| holder.id).collect());
            }
            grid.job(job).ending.is_some()
        });
        listed.into_values().collect()
    }

    #[test]
    fn a_notary_is_listed_before_a_worker_only_if_that_is_busy() {
        let notary_first = |bases| {
            let mut grid = grid(40);
            let mut model = tidewater_job(bases, 80, 80, 160).with_audit_rate(0.3);
            model.stages[2].run_cpu_s = 160.0;
            let listed = holders_listed(&mut grid, model, 2, AttemptKind::Audit);
            let is_notary = |id: &NodeId| (0..3).any(|notary| grid.id_of(notary) == *id);
            let with_notary: Vec<_> = listed.iter().filter(|holders| holders.iter().any(is_notary)).collect();
            with_notary.iter().filter(|holders| is_notary(&holders[0])).count() as f64
                / with_notary.len() as f64
        };
        let [idle, busy] = [1e7, 2e10].map(notary_first);
        assert!(idle == 0.0 && busy > 0.3, "{idle} and {busy}");
    }

    #[test]
    fn readers_of_tiny_pieces_are_not_told_of_auditors_outside_the_shuffle() {
        let mut model = tidewater_job(2e7, 300, 300, 300).with_audit_rate(1.0);
        model.stages[0].run_cpu_s = 100.0;
        let listed = holders_listed(&mut grid(1000), model, 1, AttemptKind::Produce);
        let holders: BTreeSet<_> = listed.into_iter().flatten().collect();
        assert!(holders.len() < 80, "{}", holders.len());
    }

    #[test]
    fn workers_serve_no_input_while_the_shuffle_needs_their_uplinks() {
        let listed =
            holders_listed(&mut grid(4), job(4e9, 40, 20).with_audit_rate(1.0), 0, AttemptKind::Audit);
        assert!(listed.iter().filter(|holders| holders.is_empty()).count() >= 30, "{listed:?}");
    }

    #[test]
    fn an_auditor_gets_its_input_from_the_producer_when_that_is_idle() {
        let mut grid = grid(40);
        let mut model = job(1e9, 10, 1).with_proof_method(ProofMethod::FullAudit(1));
        (model.stages[0].forward_bytes, model.stages[1].edge) = (10_000, Edge::FanIn);
        let input_bytes = model.input_bytes;
        run(&mut grid, model);
        assert!(grid.totals().input_bytes_from_notaries < input_bytes * 5 / 4, "{:?}", grid.totals());
    }
}

mod disks {
    use super::*;

    #[test]
    fn a_worker_is_given_nothing_that_its_disk_cannot_hold() {
        let mut grid = grid(5);
        add(&mut grid, 5, MachineModel { disk_bytes: 1_000_000, ..MachineModel::HOME });
        run(&mut grid, job(1e9, 20, 20));
        assert_eq!(grid.totals().full_disks, 0);
    }

    #[test]
    fn a_worker_short_of_disk_gives_up_redundant_copies_and_no_others() {
        let mut grid = grid_of(10, MachineModel { disk_bytes: 130_000_000, ..MachineModel::HOME });
        let (job, mut last_held, mut discards) = (grid.submit(job(1e9, 100, 100).with_audit_rate(1.0)), 0, 0);
        wait(&mut grid, |grid| {
            let held: usize = grid.workers().into_iter().map(|who| grid.inventory(who).holding.len()).sum();
            (discards, last_held) = (discards + usize::from(held < last_held), held);
            grid.job(job).counts(1).committed == 100
        });
        finish(&mut grid, job);
        let regenerated = grid.job(job).progress.regenerated;
        assert!(discards > 0 && regenerated < 10, "{discards} and {regenerated}");
    }

    #[test]
    fn audits_that_crowd_the_disks_send_no_task_to_a_notary() {
        for megabytes in [100, 110, 120, 130] {
            let mut grid =
                grid_of(10, MachineModel { disk_bytes: megabytes * 1_000_000, ..MachineModel::HOME });
            let job = run(&mut grid, job(1e9, 100, 100).with_audit_rate(1.0));
            assert_eq!(grid.job(job).progress.notary_runs, 1, "{megabytes} MB: {:?}", grid.totals());
        }
    }

    #[test]
    fn disks_that_are_full_of_another_jobs_outputs_are_waited_for() {
        let mut grid = grid_of(6, MachineModel { disk_bytes: 200_000_000, ..MachineModel::HOME });
        grid.workers().into_iter().for_each(|who| grid.set_behaviour(who, Behaviour::StallsIn(1)));
        let mut model = job(1e6, 6, 1);
        model.stages[0].forward_bytes = 720_000_000;
        let large = grid.submit(model.with_proof_method(ProofMethod::FullAudit(0)));
        wait(&mut grid, |grid| grid.job(large).counts(0).current == 6);
        grid.workers().into_iter().for_each(|who| grid.set_behaviour(who, Behaviour::GivesUp));
        let small = grid.submit(job(1e6, 1, 1));
        grid.run_for(MINUTE / 2);
        assert!(
            attempts(&grid, small, 0, AttemptKind::Produce).len() > 5
                && attempts(&grid, small, 0, AttemptKind::Adjudicate).is_empty()
        );
    }

    #[test]
    fn an_output_that_fills_the_notaries_disks_is_doubted_only_if_it_is_far_larger_than_its_input() {
        let is_adjudicated = |times_the_input: u64| {
            let (mut grid, mut model) = (grid_of(3, MachineModel::NOTARY), job(2e7, 1, 1));
            model.stages[1].forward_bytes = times_the_input * model.input_bytes;
            let job = grid.submit(model);
            grid.set_store_fault(Some(FailureKind::DiskFull));
            grid.run_until(HOUR / 2, |grid| !attempts(grid, job, 1, AttemptKind::Adjudicate).is_empty())
        };
        assert!(is_adjudicated(20) && !is_adjudicated(2));
    }

    #[test]
    fn a_task_that_fits_on_no_worker_is_run_by_a_notary() {
        let mut grid = grid_of(3, MachineModel { disk_bytes: 1_000_000, ..MachineModel::HOME });
        let job = run(&mut grid, job(1e8, 1, 1));
        assert_eq!(attempts(&grid, job, 0, AttemptKind::Adjudicate).len(), 1);
    }
}

mod speculation {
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
        grid.kill(holder, true);
        finish(&mut grid, job);
        assert!(
            attempts(&grid, job, 1, AttemptKind::Produce).iter().filter(|it| it.who != holder).count() <= 8
        );
    }

    #[test]
    fn a_stage_of_unknown_length_is_probed_once_for_each_doubling_of_the_wait() {
        let (mut grid, mut model) = (grid(100), job(1e8, 40, 1));
        model.stages[0].run_cpu_s = 40.0 * 900.0;
        let job = run(&mut grid, model);
        let rivals = attempts(&grid, job, 0, AttemptKind::Produce).len() - 40;
        assert!(rivals <= 10, "{rivals}");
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
        (0..3).for_each(|notary| grid.kill(notary, false));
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
        let starved = attempts(&grid, job, 1, AttemptKind::Produce)
            .iter()
            .filter(|it| it.task == FIRST_REDUCER)
            .count();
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
}

mod audits {
    use super::*;

    #[test]
    fn a_newcomers_first_cheap_commitment_is_audited_more_often_than_the_rest() {
        let mut grid = grid(400);
        let mut model = tidewater_job(1e9, 2000, 1, 1).with_proof_method(ProofMethod::FullAudit(0));
        model.stages[1].edge = Edge::FanIn;
        let job = run(&mut grid, model);
        // A quarter of 400, and 3% of 1,600.
        let audits = attempts(&grid, job, 0, AttemptKind::Audit).len();
        assert!((115..185).contains(&audits), "{audits}");
    }

    #[test]
    fn a_sealed_job_does_not_wait_for_a_sampled_audit() {
        let mut grid = grid(10);
        let job = grid.submit(job(1e8, 2, 2).with_audit_rate(1.0));
        wait(&mut grid, |grid| !attempts(grid, job, 1, AttemptKind::Audit).is_empty());
        let auditor = attempts(&grid, job, 1, AttemptKind::Audit)[0].who;
        grid.set_behaviour(auditor, Behaviour::StallsIn(1));
        assert!(grid.run_until(MINUTE, |grid| grid.is_right(job)));
    }

    #[test]
    fn a_newcomers_mapper_is_audited_no_more_often() {
        let mut grid = grid(200);
        let job = run(&mut grid, tidewater_job(1e10, 200, 20, 20));
        let audits = attempts(&grid, job, 0, AttemptKind::Audit).len();
        assert!((1..20).contains(&audits), "{audits}");
    }
}

mod repairs {
    use super::*;

    #[test]
    fn when_one_mapper_breaks_every_seal_a_notary_diagnoses_only_a_few() {
        let mut grid = grid(100);
        let mut model = job(1e9, 10, 100);
        // Many seals break in the minute that one diagnosis takes.
        model.stages[1].run_cpu_s = 100.0 * 60.0;
        let job = grid.submit(model);
        let liar = producer(&mut grid, job, FIRST_MAPPER);
        grid.set_behaviour(liar, Behaviour::LiesOnce(0, Spread::EveryPiece));
        finish(&mut grid, job);
        let diagnosed = attempts(&grid, job, 1, AttemptKind::Adjudicate).len();
        assert!(diagnosed <= 12, "{diagnosed}");
    }

    #[test]
    fn a_task_in_which_the_branches_of_a_lie_meet_is_redone_once() {
        let mut grid = grid(20);
        let mut model =
            tidewater_job(1e9, 20, 20, 20).with_proof_method(ProofMethod::FullAudit(0)).with_audit_rate(0.0);
        let last = model.stages[3].clone();
        model.stages.insert(3, assay_sim::StageModel { extra: None, forward_bytes: 1000, ..last });
        model.stages[4].run_cpu_s = 300.0;
        let job = grid.submit(model);
        let liar = producer(&mut grid, job, FIRST_MAPPER);
        grid.set_behaviour(liar, Behaviour::LiesOnce(0, Spread::EveryPiece));
        wait(&mut grid, |grid| grid.job(job).counts(3).current == 1);
        grid.set_behaviour(liar, Behaviour::Lies(1.0, Spread::Pieces(1)));
        while !grid.is_convicted(liar) {
            run(&mut grid, tidewater_job(1e5, 20, 20, 20).with_audit_rate(1.0));
        }
        finish(&mut grid, job);
        assert_eq!(attempts(&grid, job, 3, AttemptKind::Produce).len(), 2);
    }

    #[test]
    fn a_job_does_not_fail_at_a_task_whose_input_may_yet_prove_to_be_a_lie() {
        let (mut grid, mut model) = (grid(20), job(1e6, 1, 1).with_proof_method(ProofMethod::FullAudit(1)));
        // The reducer's audit takes an hour, and meanwhile no notary can store what was derived from it.
        model.stages[1].run_cpu_s = 3600.0;
        let job = grid.submit(model);
        grid.set_store_fault(Some(FailureKind::Program));
        wait(&mut grid, |grid| {
            attempts(grid, job, 2, AttemptKind::Persist).len() > 30 || grid.job(job).ending.is_some()
        });
        grid.set_store_fault(None);
        finish(&mut grid, job);
    }

    #[test]
    fn an_outage_is_retried_ever_less_often() {
        let mut grid = grid(3);
        grid.set_store_fault(Some(FailureKind::Unavailable));
        let job = grid.submit(job(1e6, 1, 1));
        grid.run_for(10 * MINUTE);
        assert!((10..40).contains(&attempts(&grid, job, 1, AttemptKind::Seal).len()));
    }

    #[test]
    fn a_strangers_claim_to_hold_an_output_does_not_put_off_its_restoration() {
        let mut grid = grid(10);
        let job = grid.submit(job(1e10, 4, 4));
        let holder = producer(&mut grid, job, FIRST_MAPPER);
        wait(&mut grid, |grid| grid.job(job).counts(0).current == 4);
        let stranger = add(&mut grid, 1, MachineModel::HOME)[0];
        let holding =
            vec![Holding { job, task: FIRST_MAPPER, root: grid.job(job).task(FIRST_MAPPER).root().unwrap() }];
        grid.send_inventory(stranger, Inventory { holding, ..grid.inventory(stranger) });
        grid.kill(holder, true);
        assert!(grid.run_until(Duration::from_secs(3), |grid| {
            !attempts(grid, job, 0, AttemptKind::Restore).is_empty()
        }));
    }

    #[test]
    fn a_new_leader_restores_nothing_that_a_slow_returner_holds() {
        let mut grid = grid(10);
        let job = grid.submit(job(1e10, 10, 10));
        wait(&mut grid, |grid| grid.job(job).counts(0).current == 10);
        let late: BTreeSet<_> = grid.workers().into_iter().take(3).collect();
        late.into_iter().for_each(|who| grid.cut_off(who, Duration::from_millis(1550)));
        grid.fail_over();
        finish(&mut grid, job);
        assert_eq!(
            (
                attempts(&grid, job, 0, AttemptKind::Restore).len(),
                attempts(&grid, job, 1, AttemptKind::Produce).len()
            ),
            (0, 10)
        );
    }
}
