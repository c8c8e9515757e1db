//! Having notaries time the workers' uplinks, so that a shuffle is not placed blind.
//!
//! A timing costs a volunteer a few megabytes. So nobody is timed until a job comes that is large enough to gain by it,
//! and a timing is kept in the ledger for a day. It begins with the job's upload, when the fleet is idle anyway.

use std::collections::BTreeSet;

use assay_commitment::NodeId;
use assay_ledger::{Command, Job, Ledger, UplinkTiming};
use assay_protocol::{ToRunner, UPLINK_TIMING_BYTES_MAX};

use super::Timing;
use crate::{
    ProposalId,
    params::{CREDIBLE_SIZE_FACTOR, GROWTH_ASSUMED, OUTFLOW_OVER_LINK, TIMING_LINK_ONE_IN, TIMING_TIMEOUT},
    state::{RunnerState, SlotPool, State},
};

/// Gives up timings that are overdue, and starts as many of the `reviewed` workers' as the notaries' links have room for.
pub(crate) fn tick(state: &mut State, ledger: &Ledger, reviewed: &BTreeSet<NodeId>) {
    let overdue =
        state.throughput.timings.iter().filter(|(_, timing)| state.now >= timing.started + TIMING_TIMEOUT);
    for (worker, notary) in overdue.map(|(&worker, timing)| (worker, timing.notary)).collect::<Vec<_>>() {
        finish(state, notary, worker, None);
    }
    if is_worth_timing(state, ledger) && !are_enough_timed(state) {
        start_timings(state, reviewed);
    }
    state.throughput.is_timing = !state.throughput.timings.is_empty();
}

fn start_timings(state: &mut State, reviewed: &BTreeSet<NodeId>) {
    let is_due = |worker: &&RunnerState| {
        worker.serves(SlotPool::Narrow)
            && worker.uplink.is_due_for_timing(state.date(), state.throughput.fleet().typical_rate)
    };
    // The longest here go first, so that a stream of new keys keeps nobody waiting.
    let mut due: Vec<_> =
        state.fleet.those(reviewed).filter(is_due).map(|it| (it.arrival, it.id())).collect();
    due.sort();
    let mut due = due.into_iter().map(|(_, worker)| worker);
    for notary in free_places(state) {
        // An account's workers may share a line, so they are timed one at a time.
        let is_alone = |&worker: &NodeId| {
            let account = state.fleet.get(worker).and_then(|worker| worker.account);
            state.throughput.timings.values().all(|timing| timing.account != account)
        };
        let Some(worker) = due.find(is_alone).and_then(|worker| state.fleet.get(worker)) else { return };
        let (peer, timing) =
            (worker.peer.clone(), Timing { notary, account: worker.account, started: state.now });
        state.throughput.timings.insert(peer.id, timing);
        state.send(vec![notary], ToRunner::TimeUplink(peer));
    }
}

/// Whether some upload or job has a shuffle, and more input than timing the whole fleet could move.
fn is_worth_timing(state: &State, ledger: &Ledger) -> bool {
    let uploads = ledger
        .uploads()
        .map(|upload| (&upload.draft, upload.expected_bytes.saturating_mul(CREDIBLE_SIZE_FACTOR)));
    // Once the mappers are done, a scarce link is needed for the reducers' outputs.
    let is_mapping = |job: &Job| {
        (0..job.stages.len() as u8)
            .any(|stage| job.feeds_a_shuffle(stage) && state.stage(job.id, stage).all_committed.is_none())
    };
    let jobs = state
        .active_jobs(ledger)
        .into_iter()
        .filter(|job| is_mapping(job) || !state.throughput.fleet().is_notary_link_scarce())
        .map(|job| (&job.pipeline, job.input.bytes));
    let least_bytes = UPLINK_TIMING_BYTES_MAX * state.fleet.iter().len() as u64;
    uploads.chain(jobs).any(|(pipeline, bytes)| {
        bytes >= least_bytes
            && (0..pipeline.stages.len() as u8).any(|stage| pipeline.shuffled_to(stage).is_some())
    })
}

/// Whether the lines that have been timed could send all that the mappers under way will write. More timings would only take the
/// notaries' links from the job.
fn are_enough_timed(state: &State) -> bool {
    let timed = &state.fleet.census().timed_rates;
    timed.len() as f64 * timed.median().unwrap_or(0.0)
        > OUTFLOW_OVER_LINK * GROWTH_ASSUMED as f64 * state.throughput.fleet().notary_rate
}

/// Each notary, once for each further timing that it has room for. If they filled its link, they would measure that.
fn free_places(state: &State) -> Vec<NodeId> {
    let places = |notary: &RunnerState| {
        let all = (notary.link_rate() / TIMING_LINK_ONE_IN / state.throughput.fleet().fast_rate) as usize;
        let taken = state.throughput.timings.values().filter(|timing| timing.notary == notary.id()).count();
        std::iter::repeat_n(
            notary.id(),
            all.min(notary.slots(SlotPool::Notary) as usize).saturating_sub(taken),
        )
    };
    state
        .fleet
        .notaries()
        .filter(|it| it.serves(SlotPool::Notary) && !it.is_cut_off())
        .flat_map(places)
        .collect()
}

/// Takes a notary's finding, if it was asked for one. A worker that sent nothing is not asked again for a day either.
pub(crate) fn finish(state: &mut State, notary: NodeId, worker: NodeId, bytes_per_second: Option<u64>) {
    if state.throughput.timings.get(&worker).is_none_or(|timing| timing.notary != notary) {
        return;
    }
    state.throughput.timings.remove(&worker);
    let (now, at) = (state.now, state.date());
    state.fleet.note_timing(worker, bytes_per_second, at, now);
    if let Some(bytes_per_second) = bytes_per_second {
        state.propose_once(
            ProposalId::Timing(worker),
            Command::Timed(UplinkTiming { worker, bytes_per_second, at }),
        );
    }
}
