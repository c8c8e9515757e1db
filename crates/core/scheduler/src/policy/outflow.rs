//! How many mappers read their input at once, and which: enough to fill the notaries' links, and no more.
//!
//! A fleet can ask for the whole input at once. Every mapper would then crawl, none would end early, and each PC that left would waste
//! all that it had been sent. So the mappers under way are a few times what the links carry in the time of one, like TCP's window.
//!
//! First tries go first, since every reducer lacks those. A lost output is lacked only by the reducers that have begun since, and if it
//! is made again early, it may well be lost again. `journal/work-in-time.md` has the figures.

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::AttemptKind;

use super::{estimate, splits};
use crate::{
    params::{COMPUTE_RATE_ASSUMED, DOWNLINK_WIDTH, FRESH_ATTEMPT_MIN, OUTFLOW_OVER_LINK},
    state::{SlotPool, State},
};

/// Whether the stage's attempts that are under way fill the links. One that has run late does not count, so stallers cannot.
pub(crate) fn is_full(state: &State, job: &Job, id: TaskId) -> bool {
    window(state, job, id.stage).is_some_and(|window| state.stage(job.id, id.stage).reading_store >= window)
        && !splits::is_in_the_fleet(state, job, id)
}

/// Whether a run has to wait for a worker that has its split, since enough runs are fetching theirs from other workers. If those are
/// slow, all such runs turn to the notaries, so they too have a window.
pub(crate) fn must_await_holder(state: &State, job: &Job, id: TaskId, runner: NodeId) -> bool {
    splits::would_fetch_copy(state, job, id, runner)
        && window(state, job, id.stage).is_some_and(|it| state.stage(job.id, id.stage).reading_copies >= it)
}

/// Whether an output has to wait its turn to be made again.
pub(crate) fn holds_back(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    let stage = state.stage(job.id, id.stage);
    // A pass makes its mappers again as first tries.
    if kind != AttemptKind::Restore || stage.pass.is_partial() || splits::is_in_the_fleet(state, job, id) {
        return false;
    }
    let Some(window) = window(state, job, id.stage) else { return false };
    if 2 * stage.demand.of(id.index).readers > stage.demand.readers {
        // Most reducers lack it, so it is as urgent as a first try. Those take each place as it comes free, so it gets one more.
        stage.reading_store > window
    } else {
        // First tries that leave half of the window empty are waiting for something other than the link.
        stage.reading_store + stage.queued.min(window / 2) >= window
    }
}

/// How many readers lack an output that has had to wait for that, so that the most wanted goes first. Zero for any other need.
pub(crate) fn urgency(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> u32 {
    let is_in_turn = kind == AttemptKind::Restore && is_scarce(state, job, id.stage);
    if is_in_turn { state.stage(job.id, id.stage).demand.of(id.index).readers } else { 0 }
}

/// Whether the job's mappers wait for the notaries' links, and not for workers.
pub(crate) fn is_scarce(state: &State, job: &Job, stage: u8) -> bool {
    state.throughput.fleet().is_notary_link_scarce()
        && window(state, job, stage).is_some_and(|window| window < job.expected_tasks(stage))
}

/// The most attempts that should be under way. `None` for any stage but the input's mappers, if a link's rate is unknown, or if the kernel is a
/// user's, which may compute for an hour on a few bytes.
fn window(state: &State, job: &Job, stage: u8) -> Option<u32> {
    let are_mappers = stage == job.pipeline.input_stage() && job.feeds_a_shuffle(stage);
    if !are_mappers || job.pipeline.stage(stage).budget.is_some() {
        return None;
    }
    let notaries = state.fleet.ranked(job.id, SlotPool::Notary);
    let links: u64 = notaries.clone().map(|notary| notary.link_limit).sum::<Option<u64>>()?;
    let bytes = estimate::input_bytes(state, job, stage).max(1) as f64;
    // Measured times would include the wait for the links, and so widen the window that caused it.
    let alone_s = bytes / (DOWNLINK_WIDTH as f64 * state.throughput.fleet().line_rate)
        + bytes / COMPUTE_RATE_ASSUMED
        + FRESH_ATTEMPT_MIN.as_secs_f64();
    // A mapper asks few notaries at a time, and each may have a link of its own.
    let to_fill = (links as f64 * alone_s / bytes).max(notaries.len().max(1) as f64);
    Some((OUTFLOW_OVER_LINK * to_fill) as u32)
}
