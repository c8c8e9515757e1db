//! How many outputs a notary reads at once: enough to fill its link, and no more.
//!
//! Thousands of home uplinks can offer many times what the notaries' link carries. If all were read at once, none would
//! be sealed until the very end. A broken seal would be found late, every holder would have to stay to the last, and
//! each would look slow. So outputs wait their turn here, where no holder is blamed for the wait.

use std::time::Duration;

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::AttemptKind;

use super::{estimate, seals};
use crate::{
    params::{FRESH_ATTEMPT_MIN, INFLOW_OVER_LINK},
    state::{AttemptCost, RunnerState, SlotPool, State, is_ordered_read},
};

/// All that a new attempt would take of its runner.
pub(crate) fn cost(state: &State, job: &Job, task: TaskId, kind: AttemptKind) -> AttemptCost {
    let inflow = of_read(state, job, task, kind, Duration::ZERO);
    AttemptCost { inflow, ..estimate::cost(state, job, task, kind) }
}

/// The bytes a second that a notary's attempt of this age counts for. A read that has lasted long cannot have been fast,
/// so holders who stall soon stand in nobody's way. The time that sharing the link explains is not held against it, or each further read
/// would slow all, and so let in more.
pub(crate) fn of_read(state: &State, job: &Job, task: TaskId, kind: AttemptKind, age: Duration) -> u64 {
    if !is_ordered_read(kind) || !state.throughput.fleet().is_notary_link_scarce() {
        return 0;
    }
    let bytes = bytes_read(state, job, task, kind) as f64;
    // Lines that share a full link are measured as slow, so a timing counts for more. Until some line has been timed, any may be fast.
    let unknown = if state.throughput.fleet().timed_total_rate > 0.0 { 0.0 } else { f64::INFINITY };
    let fast_rate = state.throughput.fleet().fast_rate;
    let rate_of =
        |it: &RunnerState| it.uplink.timed_rate().or(it.uplink.record().map(|it| it.0)).unwrap_or(unknown);
    let rate = state.holders(job, seals::first_read(job, task, kind)).map(rate_of).fold(fast_rate, f64::max);
    let least_s = bytes / rate.min(INFLOW_OVER_LINK as f64 * fast_rate);
    (bytes / least_s.max((age / INFLOW_OVER_LINK as u32).max(FRESH_ATTEMPT_MIN).as_secs_f64())) as u64
}

/// Whether a notary's link has room for another read. Without a known limit, only its slots bound the reads.
pub(crate) fn has_room(notary: &RunnerState) -> bool {
    notary.link_limit.is_none_or(|limit| notary.offered_inflow() < limit.saturating_mul(INFLOW_OVER_LINK))
}

/// Whether a notary has more reads for its link than the others have. Where its own line is why they last so long, it would always seem
/// to have room, and end up with all that the job waits for.
pub(crate) fn is_behind(state: &State, job: &Job, notary: &RunnerState) -> bool {
    let load =
        |it: &RunnerState, less| f64::from(it.load(SlotPool::Notary).saturating_sub(less)) / it.link_rate();
    let mut loads: Vec<_> = state.fleet.ranked(job.id, SlotPool::Notary).map(|it| load(it, 0)).collect();
    loads.sort_by(f64::total_cmp);
    loads.get(loads.len() / 2).is_some_and(|&median| load(notary, 1) > median)
}

/// About how many bytes an attempt reads that does not run the kernel.
pub(crate) fn bytes_read(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> u64 {
    let first = seals::first_read(job, id, kind);
    let written = match seals::outputs_read(job, id, kind).len() as u64 {
        1 => estimate::credible_bytes(state, job, first),
        members => estimate::output_bytes(state, job, first.stage).saturating_mul(members),
    };
    (written as f64 * estimate::share_fetched_by_seals(state, job, first.stage)) as u64
}
