//! One story for each of the scheduler's rules that the other tests would not miss. Each fails if its rule is taken out.

mod audits;
mod caps;
mod disks;
mod found_by_seeds;
mod full_notaries;
mod long_tasks;
mod notary_runs;
mod outflow;
mod pace;
mod passes;
mod placement;
mod probation;
mod reach;
mod repairs;
mod room;
mod shares;
mod shuffle;
mod sizes;
mod sources;
mod speculation;
mod splits;
mod waste;
mod withheld;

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

/// Waits for the quickest of a job's mappers, and says how long it took.
fn time_of_first_mapper(grid: &mut Sim, job: JobId) -> Duration {
    wait(grid, |grid| grid.job(job).counts(0).current > 0);
    grid.now() - attempts(grid, job, 0, AttemptKind::Produce)[0].at
}

/// A way to leave, and for how long the leader may then wait before it acts, given the time that the work took to do.
type Departure = (fn(&mut Sim, NodeIndex, bool), fn(Duration) -> Duration);

/// A killed worker is known to be gone. One without power is waited for as long as redoing its work would take.
const DEPARTURES: [Departure; 2] = [(Sim::kill, |_| Duration::ZERO), (Sim::power_off, |redoing| redoing)];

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
