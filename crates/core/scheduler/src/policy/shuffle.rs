//! The pace of a shuffle, and how many workers take part in it.
//!
//! Both sides are clocked by the bytes that arrive, as a TCP sender is by its acknowledgements. A worker gets its next
//! mapper when it has nearly sent the last, and a reducer starts when those before it have fetched enough. So uplinks stay
//! full, while early reducers finish, and their outputs are sealed, long before the shuffle ends.

use assay_ledger::Job;
use assay_protocol::DIAL_BYTES;

use super::estimate;
use crate::{
    params::{
        CHURN_ONE_IN, DOWNLINK_WIDTH, HOLDERS_PER_REDUCER, MAPPERS_AHEAD, REDUCER_WINDOW_MIN,
        SHUFFLE_GROUP_MIN, TINY_PIECE_BYTES, TYPICAL_UPLINK_MIN, UNMADE_PIECES_PER_PIECE,
    },
    state::{RunnerRank, RunnerState, SlotPool, State},
};

/// Whether a worker could run out of pieces to send before one more mapper would be ready.
pub(crate) fn wants_a_mapper(state: &State, job: &Job, stage: u8, worker: &RunnerState) -> bool {
    let soft = state.stage(job.id, stage);
    let lead_s = estimate::typical_attempt_s(state, job, stage);
    let rate = worker.uplink.record.map_or(TYPICAL_UPLINK_MIN, |_| worker.uplink.rate);
    let sent_meanwhile = rate * lead_s / estimate::output_bytes(state, job, stage).max(1) as f64;
    soft.unsent.get(&worker.id()).map_or(0, |&count| count)
        < MAPPERS_AHEAD.saturating_add(sent_meanwhile as u32)
}

/// Whether the reducers that are running have enough left to fetch to keep the mappers' uplinks full.
pub(crate) fn has_enough_reducers(state: &State, job: &Job, reducers: u8) -> bool {
    let Some(stage) = job.pipeline.shuffled_from(reducers) else { return false };
    let mappers = job.pipeline.stage(stage).tasks;
    let holders = mappers.min(state.fleet.ranked(job.id, SlotPool::Narrow).len() as u32);
    let window = REDUCER_WINDOW_MIN.max(holders / HOLDERS_PER_REDUCER);
    let soft = state.stage(job.id, stage);
    // A piece that does not exist yet keeps no uplink busy. It counts a little all the same, or every reducer would start
    // with the first mapper, before any uplink has been measured.
    let unmade = u64::from(soft.demand.readers) * u64::from(mappers - soft.available);
    let lacking = soft.demand.pieces_lacking.saturating_sub(unmade) + unmade / UNMADE_PIECES_PER_PIECE;
    !has_tiny_pieces(state, job, stage) && lacking >= u64::from(window) * u64::from(mappers)
}

/// Whether reducers should start. Tiny pieces that are fetched as they are made cost a request or even a dial each.
/// Fetched at the end they come by the dozen, and take no time worth overlapping.
pub(crate) fn is_worth_reading(state: &State, job: &Job, stage: u8) -> bool {
    let committed = job.counts(stage).committed;
    committed == job.pipeline.stage(stage).tasks || committed > 0 && !has_tiny_pieces(state, job, stage)
}

fn has_tiny_pieces(state: &State, job: &Job, stage: u8) -> bool {
    let reducers = job.pipeline.shuffled_to(stage).map_or(1, |reducers| job.pipeline.stage(reducers).tasks);
    estimate::output_bytes(state, job, stage) < TINY_PIECE_BYTES * u64::from(reducers)
}

/// Whether enough of the job's shuffle workers have gone to expect that more will.
pub(crate) fn has_churn(state: &State, job: &Job) -> bool {
    let soft = &state.jobs[&job.id];
    soft.shuffle_workers_lost * CHURN_ONE_IN > soft.shuffle_group.len()
}

/// The least loaded fit member of the job's shuffle group, if it would finish the task sooner than a worker from
/// outside.
///
/// A worker that joins a shuffle must connect to (dial) every other member. When pieces are megabytes that cost is
/// negligible, and this returns `None`. When they are small, the connections cost more than the data. Applied task by
/// task, this rule stops the group's growth at about the square root of the shuffle's bytes divided by the bytes of
/// one dial.
pub(crate) fn least_loaded_member<'a>(
    state: &'a State,
    job: &Job,
    stage: u8,
    pool: SlotPool,
    is_fit: impl Fn(&RunnerState) -> bool,
) -> Option<&'a RunnerState> {
    if pool == SlotPool::Notary || !dials_outweigh(state, job, stage, 1) {
        return None;
    }
    let members = state.jobs[&job.id].shuffle_group.iter().filter_map(|&id| state.fleet.get(id));
    let weighed = members.filter(|member| is_fit(member)).map(|it| (backlog(job, stage, pool, it), it));
    let (backlog, least_loaded) =
        weighed.min_by_key(|&(backlog, member)| (backlog, RunnerRank::of(member, pool)))?;
    dials_outweigh(state, job, stage, backlog).then_some(least_loaded)
}

/// Whether joining the shuffle would take longer than moving the bytes of this many of the stage's tasks.
pub(crate) fn dials_outweigh(state: &State, job: &Job, stage: u8, tasks: u32) -> bool {
    let group = state.jobs[&job.id].shuffle_group.len();
    let is_lighter = |each: u64| each.saturating_mul(tasks.into()) < group as u64 * DIAL_BYTES;
    group >= SHUFFLE_GROUP_MIN && shuffled_bytes(state, job, stage).is_some_and(is_lighter)
}

/// How many tasks' bytes a member has yet to move. Until the first reducer is done, all that it holds is still to be sent.
fn backlog(job: &Job, stage: u8, pool: SlotPool, member: &RunnerState) -> u32 {
    let is_unsent =
        job.pipeline.shuffled_to(stage).is_some_and(|reducers| job.counts(reducers).committed == 0);
    member.load(pool) + if is_unsent { member.holdings_in(job.id, stage).count() as u32 } else { 0 }
}

/// What one task of a stage sends into a shuffle or takes from one, as bytes of an uplink. `None` for other stages,
/// and for a user's own modules, which may compute for hours on a few bytes and so are never crowded together.
fn shuffled_bytes(state: &State, job: &Job, stage: u8) -> Option<u64> {
    match job.pipeline.shuffled_from(stage) {
        _ if !job.pipeline.program.attachments.is_empty() => None,
        _ if job.feeds_a_shuffle(stage) => Some(estimate::output_bytes(state, job, stage)),
        Some(_) => Some(estimate::input_bytes(state, job, stage) / DOWNLINK_WIDTH),
        None => None,
    }
}
