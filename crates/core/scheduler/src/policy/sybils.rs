//! How many of an account's workers get work, and how many of their cores are believed.
//!
//! Keys cost nothing. An account that could put any number of them to work would take most of a job, and its workers would
//! then be the majority by which all others are measured. So an account starts with about as many as other accounts have,
//! and earns more with proven work.

use std::collections::BTreeSet;

use assay_commitment::NodeId;
use assay_ledger::Ledger;

use crate::{
    params::{CLAIMED_OVER_KNOWN_MAX, CORES_MAX, PROVEN_TASKS_PER_WORKER},
    state::{RunnerState, State},
};

/// The workers of the `reviewed` ones' accounts whose `is_over_limit` should change, each with its new value.
pub(crate) fn changes(state: &State, ledger: &Ledger, reviewed: &BTreeSet<NodeId>) -> Vec<(NodeId, bool)> {
    let usual = state.fleet.median_account_size().unwrap_or(0) * CLAIMED_OVER_KNOWN_MAX as usize;
    let accounts = state.fleet.those(reviewed).filter_map(|worker| worker.account);
    let mut changes = Vec::new();
    for account in accounts.filter(|&it| state.fleet.is_crowded(it, usual)).collect::<BTreeSet<_>>() {
        // A worker that pauses keeps its place while it holds outputs, or an account could fill one key after another.
        let is_absent = |worker: &RunnerState| {
            !worker.takes_work() && !worker.holds_anything() && worker.attempts.is_empty()
        };
        let mut workers: Vec<_> = state.fleet.of_account(account).collect();
        workers.sort_by_key(|worker| (is_absent(worker), worker.is_over_limit, worker.arrival));
        let earned = ledger.members().account(account).proven_tasks / PROVEN_TASKS_PER_WORKER;
        for (place, worker) in workers.into_iter().enumerate() {
            let is_over_limit =
                place as u64 >= usual as u64 + if worker.is_on_probation { 0 } else { earned };
            changes.extend((is_over_limit != worker.is_over_limit).then_some((worker.id(), is_over_limit)));
        }
    }
    changes
}

/// The `reviewed` workers whose `cores_max` should change, each with its new value. Cores are a worker's own word, and they buy slots
/// and widen the plans of new jobs.
pub(crate) fn core_limits(state: &State, ledger: &Ledger, reviewed: &BTreeSet<NodeId>) -> Vec<(NodeId, u32)> {
    let usual = state.fleet.median_account_cores().unwrap_or(1).saturating_mul(CLAIMED_OVER_KNOWN_MAX);
    let change = |worker: &RunnerState| {
        let account = worker.account?;
        let earned = || {
            let proven_tasks =
                if worker.is_on_probation { 0 } else { ledger.members().account(account).proven_tasks };
            proven_tasks / PROVEN_TASKS_PER_WORKER / state.fleet.account_size(account) as u64
        };
        let cores_max = u64::from(usual) + if worker.cores > usual { earned() } else { 0 };
        let cores_max = cores_max.min(CORES_MAX.into()) as u32;
        (worker.cores.clamp(1, cores_max) != worker.credible_cores()).then_some((worker.id(), cores_max))
    };
    state.fleet.those(reviewed).filter_map(change).collect()
}
