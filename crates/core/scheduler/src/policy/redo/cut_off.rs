//! Finding the reducers whose workers keep their sessions but can fetch nothing, as behind a firewall. See journal/cut-off-readers.md.
//!
//! A few of them are a quorum, and would make every sound holder seem slow and busy. So when a shuffle has stopped, a reader that
//! lacks what most holders have served to most readers is itself the cause. It runs late, and so loses its vote.

use std::collections::{BTreeMap, BTreeSet};

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::AttemptId;

use super::outputs;
use crate::state::{AttemptState, State};

/// The attempts that read from these mappers in vain.
pub(crate) fn readers(state: &State, job: &Job, mappers: u8) -> Vec<AttemptId> {
    let stopped_by = state.now.saturating_sub(outputs::unnoticed_time(state));
    let (stage, demand) = (state.stage(job.id, mappers), &state.stage(job.id, mappers).demand);
    if state.throughput.job(job.id).flowing_at.max(state.jobs[&job.id].notaries_out_at) >= stopped_by {
        return Vec::new();
    }
    let served_by = |index: u32| {
        let id = TaskId::new(mappers, index);
        let is_served =
            2 * demand.of(index).readers < demand.readers && state.task(job.id, id).held_since < stopped_by;
        Some((index, state.holders(job, id).find(|it| is_served && it.suspect_since.is_none())?.account?))
    };
    let served: BTreeMap<_, _> = demand.active().filter_map(served_by).collect();
    if served.is_empty() {
        return Vec::new();
    }
    let holders: BTreeSet<_> = stage.given.keys().filter_map(|&id| state.fleet.get(id)?.account).collect();
    let is_cut_off = |attempt: &&AttemptState| {
        let reading = attempt.reading.iter().filter(|it| attempt.started < stopped_by && it.awaits_holders());
        let silent: BTreeSet<_> =
            reading.flat_map(|it| it.lacking()).filter_map(|it| served.get(&it)).collect();
        2 * silent.len() > holders.len().max(2)
    };
    let attempts =
        job.pipeline.consumers(TaskId::new(mappers, 0)).flat_map(|it| state.attempts_at(job.id, it));
    attempts.filter(|it| it.account.is_some()).filter(is_cut_off).map(|it| it.id).collect()
}
