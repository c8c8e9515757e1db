//! Attacks on a job's progress that tell no lie, or none that is caught. Each of them once worked.

mod draws;
mod narrowed_draws;
mod sessions;
mod slow_senders;
mod stallers;
mod strategies;
mod two_accounts;

use std::{collections::BTreeSet, time::Duration};

use assay_commitment::{Hash, Root};
use assay_dataflow::{JobId, ProofMethod, TaskId};
use assay_protocol::{
    Answer, AttemptId, AttemptKind, FetchCapability, Holding, Inventory, Report, TableLocation,
};
use assay_sim::{Behaviour, MachineModel, NodeIndex, Sim, Spread, Timing, profile::tidewater_job};

const HOUR: Duration = Duration::from_secs(3600);

fn grid(honest: usize, hostile: Behaviour) -> (Sim, NodeIndex) {
    grid_with_seed(1, honest, hostile)
}

fn grid_with_seed(seed: u64, honest: usize, hostile: Behaviour) -> (Sim, NodeIndex) {
    let mut grid = Sim::new(seed, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
    let attacker = grid.add_worker(MachineModel::HOME, hostile);
    (0..honest).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    grid.step();
    (grid, attacker)
}

/// Calls `misuse` before every step, and demands the right result within `limit` all the same.
fn withstand(grid: &mut Sim, job: JobId, limit: Duration, mut misuse: impl FnMut(&mut Sim)) {
    let end = grid.now() + limit;
    while grid.job(job).ending.is_none() && grid.now() < end {
        misuse(grid);
        grid.step();
    }
    assert!(grid.is_right(job), "{:?} {:?}", grid.job(job).ending, grid.job(job).stages);
}

/// The workers that have an attempt of this kind at a task, with their attempts, the oldest first.
fn runners_of(grid: &Sim, task: TaskId, kind: AttemptKind) -> Vec<(AttemptId, NodeIndex)> {
    let attempts = |who| {
        let capabilities = grid.inventory(who).running.into_iter().map(|capability| capability.body);
        capabilities.filter(|it| (it.task, it.kind) == (task, kind)).map(move |it| (it.attempt, who))
    };
    BTreeSet::from_iter(grid.workers().into_iter().flat_map(attempts)).into_iter().collect()
}
