//! When reducers start, if the notaries' inbound link is what a job waits for: just in time to keep it full.
//!
//! A fleet can finish all the reducers in minutes, and the link may need hours for their outputs. Those would wait on PCs that leave.
//! So the reducers that are under way or wait for their seals are a few times what the link carries while one is made.
//! `journal/paced-reducers.md` has the figures.

use assay_dataflow::ProofMethod;
use assay_ledger::Job;
use assay_liveness::LEASE;

use super::{estimate, seals};
use crate::{
    params::{
        COMPUTE_RATE_ASSUMED, DOWNLINK_WIDTH, INFLOW_OVER_LINK, REDUCER_WINDOW_MIN,
        SEALED_OVER_INPUT_ASSUMED, UPLINK_ASSUMED,
    },
    state::{AttemptState, State},
};

/// Whether a further reducer's output would only wait for the link.
///
/// Outputs that are being read do not count, and nor do late attempts, so neither stallers nor slow senders can fill the window.
pub(crate) fn is_ahead_of_link(state: &State, job: &Job, reducers: u8) -> bool {
    let (counts, soft) = (job.counts(reducers), state.stage(job.id, reducers));
    let unread = counts.current.saturating_sub(counts.proven + soft.running.saturating_sub(soft.making));
    window(state, job, reducers).is_some_and(|window| soft.making + unread >= window)
}

/// How many of a stage's first tries wait for a worker, and not for the link. Only those are a sign that no worker is idle.
pub(crate) fn queued_for_workers(state: &State, job: &Job, stage: u8) -> u32 {
    if is_ahead_of_link(state, job, stage) { 0 } else { state.stage(job.id, stage).queued }
}

/// Whether a reducer should be put off again. It began when its input seemed small, as a pipe's does at first.
pub(crate) fn is_too_early(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let (stage, is_waiting) = (attempt.task.stage, job.is_open() && attempt.is_making());
    is_waiting && window(state, job, stage).is_some_and(|it| state.stage(job.id, stage).making / 2 > it)
}

fn window(state: &State, job: &Job, reducers: u8) -> Option<u32> {
    let ahead = share_ahead(state, job, reducers)? * f64::from(job.pipeline.stage(reducers).tasks);
    let mappers = job.pipeline.shuffled_from(reducers)?;
    let to_fill = lead_time_s(state, job, mappers, reducers) / link_s_each(state, job, reducers);
    Some(REDUCER_WINDOW_MIN.max(ahead.max(INFLOW_OVER_LINK as f64 * to_fill) as u32))
}

/// Whether a stage is reducers whose shuffle has time to spare while the link takes their outputs.
pub(crate) fn is_paced(state: &State, job: &Job, reducers: u8) -> bool {
    share_ahead(state, job, reducers) == Some(0.0)
}

/// The share of a shuffle that cannot wait for the link, since its holders could not be sure to send it while that is at work.
/// `None` unless the stage is reducers that are proven one by one, over a scarce link.
fn share_ahead(state: &State, job: &Job, reducers: u8) -> Option<f64> {
    let (stage, mappers) = (job.pipeline.stage(reducers), job.pipeline.shuffled_from(reducers)?);
    // A user's kernel may compute for an hour on a few bytes.
    let is_built_in = stage.proof_method == ProofMethod::Seal && stage.budget.is_none();
    if !is_built_in || !state.throughput.fleet().is_notary_link_scarce() {
        return None;
    }
    let held_bytes = estimate::rounds(state, job, mappers) * estimate::kept_bytes(state, job, mappers) as f64;
    let link_s = link_s_each(state, job, reducers) * f64::from(stage.tasks);
    Some((1.0 - link_s / (INFLOW_OVER_LINK as f64 * held_bytes / line_rate(state))).max(0.0))
}

/// How long the notaries' links need for all that follows from one reducer.
pub(crate) fn link_s_each(state: &State, job: &Job, reducers: u8) -> f64 {
    sealed_bytes(state, job, reducers) / state.throughput.fleet().notary_rate.max(1.0)
}

/// What the notaries read for each reducer, of its output and of those that are made from it.
fn sealed_bytes(state: &State, job: &Job, reducers: u8) -> f64 {
    let tasks = |stage| f64::from(job.pipeline.stage(stage).tasks);
    let read = (reducers..job.stages.len() as u8).filter(|&stage| seals::is_read(job, stage));
    if read.clone().any(|stage| state.stage(job.id, stage).output_bytes.get().is_none()) {
        // Grouping shrinks the input and the shuffle, and not what the seals read.
        return SEALED_OVER_INPUT_ASSUMED * job.unpacked_bytes() as f64 / tasks(reducers);
    }
    let each =
        |it| estimate::output_bytes(state, job, it) as f64 * estimate::share_fetched_by_seals(state, job, it);
    read.map(|it| each(it) * tasks(it)).sum::<f64>() / tasks(reducers)
}

/// The seconds from a reducer's start until its seal can begin. In a large fleet some mapper is always being made again, and is waited for.
fn lead_time_s(state: &State, job: &Job, mappers: u8, reducers: u8) -> f64 {
    let read_bytes = [mappers, reducers].map(|stage| estimate::input_bytes(state, job, stage) as f64);
    // A mapper's measured time would include its wait for the link.
    let mapping_s =
        job.unpacked_bytes() as f64 / f64::from(job.expected_tasks(mappers)) / COMPUTE_RATE_ASSUMED;
    let unhindered_s = read_bytes.iter().sum::<f64>() / (DOWNLINK_WIDTH as f64 * line_rate(state))
        + mapping_s
        + estimate::compute_s(state, job, reducers);
    let measured = state.stage(job.id, reducers).lead_time.get().unwrap_or_default();
    unhindered_s.max(measured.as_secs_f64()) + LEASE.as_secs_f64()
}

/// What a typical uplink can carry. Readers' measurements would say what it is asked for, which is little while the notaries' link is the limit.
fn line_rate(state: &State) -> f64 {
    state.fleet.census().timed_rates.median().unwrap_or(UPLINK_ASSUMED)
}
