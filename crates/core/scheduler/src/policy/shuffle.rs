//! The pace of a shuffle, and how many workers take part in it.
//!
//! Reducers are clocked by the bytes that arrive, as a TCP sender is by its acknowledgements: one starts when those before
//! it have fetched enough. So uplinks stay full, while early reducers finish, and their outputs are sealed, long before the
//! shuffle ends.

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::{AttemptKind, DIAL_BYTES};

use super::estimate;
use crate::{
    params::{
        DOWNLINK_WIDTH, HOSTILE_ONE_IN, REDUCER_WINDOW_MIN, SHUFFLE_WORKERS_MIN, SPECULATION_MARGIN,
        TINY_PIECE_BYTES,
    },
    state::{SlotPool, State},
};

/// Whether the reducers that are running have enough left to fetch to keep the mappers' uplinks full.
pub(crate) fn has_enough_reducers(state: &State, job: &Job, reducers: u8) -> bool {
    let Some(stage) = job.pipeline.shuffled_from(reducers) else { return false };
    let mappers = job.pipeline.stage(stage).tasks;
    let workers = state.fleet.ranked(job.id, SlotPool::Narrow).len().min(workers_max(state, job, stage));
    let holders = job.expected_tasks(stage).min(workers as u32);
    // Two reducers for every three holders let fast holders run well ahead of slow ones.
    let window = REDUCER_WINDOW_MIN.max(holders * 2 / 3);
    let soft = state.stage(job.id, stage);
    // A piece that does not exist yet keeps no uplink busy.
    let unmade = u64::from(soft.demand.readers) * u64::from(mappers - soft.available);
    let lacking = soft.demand.pieces_lacking.saturating_sub(unmade);
    soft.demand.readers >= window && lacking >= u64::from(window) * u64::from(soft.available)
}

/// What a reducer must leave of a worker's disk to the mappers that have yet to start, or were lost. It could not finish without them.
pub(crate) fn kept_for_mappers_bytes(state: &State, job: &Job, reducers: u8) -> u64 {
    let Some(mappers) = job.pipeline.shuffled_from(reducers) else { return 0 };
    let started = state.stage(job.id, mappers).available + state.stage(job.id, mappers).making;
    let left = u64::from(job.expected_tasks(mappers).saturating_sub(started));
    let workers = state.fleet.ranked(job.id, SlotPool::Narrow).len().max(1) as u64;
    let cost = estimate::cost(state, job, TaskId::new(mappers, 0), AttemptKind::Produce);
    // All but a worker's last need room only for their outputs. That one needs all its room on one disk, however few are left.
    left.checked_sub(1).map_or(0, |others| cost.disk + cost.uplink * (others / workers))
}

/// How many of a stage's mappers have been run for the present pass, even if their outputs were later lost.
pub(crate) fn made(state: &State, job: &Job, mappers: u8) -> u32 {
    job.counts(mappers).committed.saturating_sub(state.stage(job.id, mappers).pass.unmade.len() as u32)
}

/// Whether reducers should start. Tiny pieces that are fetched as they are made cost a request or even a dial each.
/// Fetched at the end they come by the dozen, and take no time worth overlapping.
pub(crate) fn is_worth_reading(state: &State, job: &Job, stage: u8) -> bool {
    let committed = made(state, job, stage);
    job.is_every_task(stage, committed) || committed > 0 && !has_tiny_pieces(state, job, stage)
}

pub(crate) fn has_tiny_pieces(state: &State, job: &Job, stage: u8) -> bool {
    let reducers = job.pipeline.shuffled_to(stage).map_or(0, |reducers| job.pipeline.stage(reducers).tasks);
    estimate::output_bytes(state, job, stage) < TINY_PIECE_BYTES * u64::from(reducers)
}

/// Whether as many workers have the stage's tasks as its shuffle is worth.
pub(crate) fn has_enough_workers(state: &State, job: &Job, stage: u8) -> bool {
    let mappers = job.pipeline.shuffled_from(stage).or(job.feeds_a_shuffle(stage).then_some(stage));
    mappers.is_some_and(|it| state.stage(job.id, stage).given.len() >= workers_max(state, job, it))
}

/// Whether a stage is mappers whose outputs cost less to make again than for all of the shuffle's workers to dial another holder.
pub(crate) fn is_crowded(state: &State, job: &Job, stage: u8) -> bool {
    job.feeds_a_shuffle(stage) && workers_max(state, job, stage) < job.expected_tasks(stage) as usize / 2
}

/// How many workers a shuffle is worth on each side. Beyond the square root of its bytes over those
/// of a dial, one more would cost each on the other side more in dials than it took over from them.
///
/// A user's own modules may compute for hours on a few bytes, and so are never crowded together.
fn workers_max(state: &State, job: &Job, mappers: u8) -> usize {
    if !job.pipeline.program.attachments.is_empty() {
        return usize::MAX;
    }
    let bytes =
        estimate::output_bytes(state, job, mappers).saturating_mul(job.expected_tasks(mappers).into());
    SHUFFLE_WORKERS_MIN.max((bytes / (2 * DIAL_BYTES)).isqrt() as usize)
}

/// Whether a notary should run a reducer that has to be run again, because the job has little else to wait for.
pub(crate) fn is_among_the_last(state: &State, job: &Job, id: TaskId) -> bool {
    if job.pipeline.shuffled_from(id.stage).is_none() || !state.task(job.id, id).was_tried {
        return false;
    }
    match state.attempts_at(job.id, id).find(|it| it.is_making() || it.kind == AttemptKind::Adjudicate) {
        Some(attempt) => attempt.kind == AttemptKind::Adjudicate,
        // That only saves time, so a notary that has had no room for it leaves it to the workers.
        None => state.jobs[&job.id].outage_task != Some(id) && last_resort_s(state, job, id.stage).is_some(),
    }
}

/// Whether a notary should run a task that is so much larger than the others that one home line would decide its job's time.
pub(crate) fn is_too_large_for_a_home(state: &State, job: &Job, id: TaskId) -> bool {
    let size = estimate::size_factor(state, job, id) as f64;
    if size == 1.0 {
        return false;
    }
    let fleet = state.throughput.fleet();
    let [read, written] = [estimate::input_bytes, estimate::output_bytes]
        .map(|bytes| bytes(state, job, id.stage) as f64 * size);
    let compute_s = estimate::compute_s(state, job, id.stage) * size;
    let on_worker_s = (read / DOWNLINK_WIDTH as f64 + written) / fleet.fast_rate + compute_s;
    let notaries = state.fleet.ranked(job.id, SlotPool::Notary).len().max(1) as f64;
    let on_notary_s = read * notaries / fleet.notary_rate + compute_s;
    let mappers =
        (0..id.stage).rfind(|&stage| job.feeds_a_shuffle(stage)).expect("only a shuffle makes a task large");
    let shuffle_bytes =
        estimate::output_bytes(state, job, mappers) as f64 * f64::from(job.expected_tasks(mappers));
    let others_s = shuffle_bytes / fleet.usable_rate;
    on_worker_s > SPECULATION_MARGIN * on_notary_s && SPECULATION_MARGIN * on_worker_s > others_s
}

/// The seconds that a notary would take over one more of a stage's last reducers, if it should run one.
///
/// A worker would fetch its input over a home line, and then send its output up one. A notary fetches faster, and has
/// nothing to send. It runs only a few tasks of a stage, and only as many at once as it would finish noticeably sooner.
pub(crate) fn last_resort_s(state: &State, job: &Job, stage: u8) -> Option<f64> {
    job.pipeline.shuffled_from(stage)?;
    let (tasks, counts, soft) =
        (job.pipeline.stage(stage).tasks, job.counts(stage), state.stage(job.id, stage));
    let few = tasks / HOSTILE_ONE_IN;
    if soft.queued > 0 || tasks - counts.current > few || counts.adjudicated + soft.adjudicating >= few {
        return None;
    }
    let [read, written] =
        [estimate::input_bytes, estimate::output_bytes].map(|bytes| bytes(state, job, stage) as f64);
    let on_worker_s = (read / DOWNLINK_WIDTH as f64 + written) / state.throughput.fleet().fast_rate;
    let ahead = state.throughput.stage(job.id, stage).unsent_bytes + f64::from(soft.adjudicating) * read;
    let on_notary_s = (ahead + read) / state.throughput.fleet().notary_rate
        + estimate::compute_s(state, job, stage)
        + state.rate_window().as_secs_f64();
    // While seals will keep the link full for longer than a worker needs, a notary's run only takes their place on it.
    let is_link_full = estimate::sealing_left_s(state, job) > on_worker_s;
    (on_notary_s < on_worker_s && !is_link_full).then_some(on_notary_s)
}

/// Whether a job's mappers come one by one, as their parts do, or did so for the most part.
pub(crate) fn is_paced_by_upload(job: &Job) -> bool {
    job.is_open() || job.mapped_early.is_some_and(|early| 2 * early > job.pipeline.stage(0).tasks)
}
