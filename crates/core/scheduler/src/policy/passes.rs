//! How a shuffle that is larger than the workers' disks is cut into passes.
//!
//! A *pass* is a range of reducers. Its mappers commit to all their pieces, as ever, but keep only the pass's, and are run again
//! for the next. So the ledger and the proofs know nothing of passes, and a wrong guess here costs only time.
//!
//! Each pass may take the input over the notaries' link again, so passes are few, and a shuffle that fits with ease is
//! one pass. The last pass's bytes are deleted before the next begins, and each proves at least one reducer, so the job ends.

use std::cmp::Reverse;

use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::{Edge, ProofMethod, TaskId};
use assay_ledger::{Job, scratch_bytes};
use assay_protocol::{AttemptKind, PieceRange, PlanId};

use super::{estimate, standing};
use crate::{
    params::{
        CLAIMED_OVER_KNOWN_MAX, GROWTH_BELIEVED, MINOR_DISK_ONE_IN, PASS_FILL, PASSES_SLOWDOWN_MAX,
        PLANNED_AMONG_MIN, SAMPLES_TRUSTED,
    },
    state::{AttemptState, RunnerState, SlotPool, State},
};

/// Whether a task may run, as far as passes go.
pub(crate) fn is_due(state: &State, job: &Job, id: TaskId) -> bool {
    let mappers = job.pipeline.shuffled_from(id.stage);
    mappers.is_none_or(|mappers| state.stage(job.id, mappers).pass.reducers.contains(id.index))
}

/// Whether a copy of an output with these of its pieces is all that the present pass reads.
pub(crate) fn suffices(state: &State, job: &Job, id: TaskId, kept: PieceRange) -> bool {
    let read = state.stage(job.id, id.stage).pass.reducers.among(job.pipeline.consumers(id).len() as u32);
    kept.covers(PieceRange { start: read.start, end: read.end })
}

/// Mixes a mapper's present pass into the `plan` of its capability, so that no later leader adopts it for a pass whose pieces it does
/// not keep. A second call gives the job's plan back, if the pass is still the same.
pub(crate) fn mix_into(state: &State, job: &Job, id: TaskId, plan: PlanId) -> PlanId {
    let pass = &state.stage(job.id, id.stage).pass;
    if !pass.is_partial() {
        return plan;
    }
    let range = u64::from(pass.reducers.start) << 32 | u64::from(pass.reducers.end);
    PlanId((u64::from_le_bytes(plan.0) ^ range).to_le_bytes())
}

/// The stages of mappers whose outputs can be kept in part. A notary that seals or stores an output reads all of it.
pub(crate) fn divisible_stages(job: &Job) -> impl Iterator<Item = u8> {
    (0..job.stages.len() as u8).filter(|&stage| {
        job.feeds_a_shuffle(stage)
            && job.pipeline.stage(stage).proof_method != ProofMethod::Seal
            && !job.pipeline.must_store(stage)
    })
}

/// The pass that should take the present one's place, if that is over, or if the first mappers show that it cannot fit.
pub(crate) fn next(state: &State, job: &Job, mappers: u8) -> Option<PieceRange> {
    let pass = &state.stage(job.id, mappers).pass;
    let reducers = pass.reducers.among(reducer_count(job, mappers));
    if is_being_sized(state, job, mappers) {
        let most = width_max(state, job, mappers)?;
        // Outputs are whole, so a pass that only just fits would leave most disks no room for a reducer.
        return (reducers.len() as f64 > most * PASS_FILL.midpoint(1.0))
            .then(|| plan(state, job, mappers, most * PASS_FILL))?;
    }
    if !pass.is_partial() || reducers.into_iter().any(|index| is_unfinished(state, job, mappers, index)) {
        return None;
    }
    // Where the workers cannot hold a pass, the notaries have shown what fits.
    let width_so_far = f64::from(pass.reducers.end - pass.reducers.start);
    plan(state, job, mappers, width_max(state, job, mappers).map_or(width_so_far, |most| most * PASS_FILL))
}

/// Whether the mappers are being run for the first time, and enough accounts have shown their size. After that, only a disk that
/// is really full narrows a pass: workers who are away for a moment must not cost a job all that it has mapped.
pub(crate) fn is_being_sized(state: &State, job: &Job, mappers: u8) -> bool {
    let samples_needed = (state.fleet.eligible_accounts().len() / 2).clamp(1, SAMPLES_TRUSTED);
    !job.is_every_task(mappers, job.counts(mappers).committed)
        && state.stage(job.id, mappers).output_bytes.accounts() >= samples_needed
        && state.takeover.accounts_missing.is_empty()
}

/// The first unfinished reducers, in a pass of at most `width`. The passes that are left come out about even.
fn plan(state: &State, job: &Job, mappers: u8, width: f64) -> Option<PieceRange> {
    let mut unfinished =
        (0..reducer_count(job, mappers)).filter(|&index| is_unfinished(state, job, mappers, index));
    let start = unfinished.next()?;
    let left = unfinished.next_back().unwrap_or(start) + 1 - start;
    let passes = left.div_ceil((width.round() as u32).max(1));
    let next = PieceRange { start, end: start + left.div_ceil(passes) };
    Some(next).filter(|&next| next != state.stage(job.id, mappers).pass.reducers)
}

/// A pass of half the present one's width, if that has anything on the disks and can be halved.
pub(crate) fn half(state: &State, job: &Job, mappers: u8) -> Option<PieceRange> {
    let stage = state.stage(job.id, mappers);
    let width = stage.pass.reducers.among(reducer_count(job, mappers)).len();
    (width > 1 && stage.available > 0).then(|| plan(state, job, mappers, width.div_ceil(2) as f64))?
}

/// A narrower pass shrinks only the mappers' outputs. That is no use if nobody needs those, and the `full` notaries have none.
pub(crate) fn may_halving_help(state: &State, job: &Job, mappers: u8, full: &[NodeId]) -> bool {
    let mut reducers = job.pipeline.consumers(TaskId::new(mappers, 0));
    reducers.any(|it| !job.task(it).proven && !state.task(job.id, it).is_held)
        || full.iter().filter_map(|&it| state.fleet.get(it)).any(|it| it.held_bytes_of(job.id, mappers) > 0)
}

/// Whether a reducer may yet need its pieces, or the tasks that read it alone may yet need its output's room.
fn is_unfinished(state: &State, job: &Job, mappers: u8, index: u32) -> bool {
    let id = TaskId::new(job.pipeline.shuffled_to(mappers).expect("it feeds a shuffle"), index);
    let awaits_it =
        |reader: TaskId| job.pipeline.stage(reader.stage).edge == Edge::FanOut && !job.task(reader).proven;
    !job.task(id).proven || state.task(job.id, id).wants_inputs || job.pipeline.consumers(id).any(awaits_it)
}

/// What a mapper must leave of a worker's disk, beyond its own needs, so that a reducer can run there once it is done.
pub(crate) fn kept_for_reader_bytes(state: &State, job: &Job, mappers: u8, worker: &RunnerState) -> u64 {
    let Some(reducers) = job.pipeline.shuffled_to(mappers) else { return 0 };
    let [mapper, reducer] = [mappers, reducers]
        .map(|stage| estimate::cost(state, job, TaskId::new(stage, 0), AttemptKind::Produce));
    let is_partial = state.stage(job.id, mappers).pass.is_partial();
    if !is_partial || worker.load(SlotPool::Wide) > 0 || reducer.disk + mapper.uplink > worker.disk_bytes {
        return 0;
    }
    reducer.disk.saturating_sub(mapper.disk - mapper.uplink)
}

/// How much all mappers together can keep: what is left of the disks beside a running task. An output is whole, so only disks
/// count that have room for one beside its input. Of a large fleet, only enough are counted to show that it has room to spare.
fn room_bytes(state: &State, job: &Job, mappers: u8, reducers: u8, shuffle_bytes: f64) -> f64 {
    let split_bytes = estimate::input_bytes(state, job, mappers);
    let reducer_bytes = estimate::cost(state, job, TaskId::new(reducers, 0), AttemptKind::Produce).disk;
    // Auditors are drawn whatever their disks hold, and an audit that finds no room goes to a notary.
    let is_audited = matches!(job.pipeline.stage(reducers).proof_method, ProofMethod::FullAudit(_));
    let readers_bytes = reducer_bytes * if is_audited { 2 } else { 1 };
    let credible_bytes =
        state.fleet.census().disks().median_bytes.saturating_mul(CLAIMED_OVER_KNOWN_MAX.into());
    let room = |worker: &RunnerState| {
        let disk_bytes = worker.disk_bytes.min(credible_bytes).saturating_sub(estimate::attached_bytes(job));
        let fitting = [readers_bytes, reducer_bytes].into_iter().find(|&bytes| bytes < disk_bytes);
        let room_bytes = disk_bytes.checked_sub(fitting.unwrap_or(0).max(split_bytes))?;
        Some((disk_bytes - split_bytes, room_bytes as f64))
    };
    let workers = state.fleet.iter().filter(|it| !it.is_notary() && !it.is_over_limit);
    let workers = workers.filter(|it| !standing::sits_passes_out(state, job, it));
    let (mut disks, mut total) = (Vec::new(), 0.0);
    for (largest_output, bytes) in workers.filter(|it| it.can_run(&job.pipeline)).filter_map(room) {
        disks.push((largest_output, bytes));
        total += bytes;
        // With that much room a shuffle needs no passes, however far off its estimate is.
        if disks.len() >= PLANNED_AMONG_MIN && total >= GROWTH_BELIEVED as f64 * shuffle_bytes {
            break;
        }
    }
    // The smaller the outputs are, the more disks take one.
    disks.sort_unstable_by_key(|&(largest_output, _)| Reverse(largest_output));
    let kept = disks.into_iter().scan(0.0, |room, (largest_output, bytes)| {
        *room += bytes;
        Some((largest_output as f64 * f64::from(job.expected_tasks(mappers))).min(*room))
    });
    kept.fold(0.0, f64::max)
}

/// How many reducers a pass may have, with every disk full. `None` if no pass that is worth its mappers' time fits on the
/// workers. The notaries must then run mappers anyway, and passes would have them do so again and again.
///
/// The lines' rates play no part. See journal/passes.md.
pub(crate) fn width_max(state: &State, job: &Job, mappers: u8) -> Option<f64> {
    let reducers = job.pipeline.shuffled_to(mappers)?;
    // Each pass would repeat all the passes of the earlier shuffle.
    if (0..mappers).any(|earlier| state.stage(job.id, earlier).pass.is_partial()) {
        return None;
    }
    let reducer_bytes = estimate::input_bytes(state, job, reducers).max(1) as f64;
    let reducer_count = f64::from(reducer_count(job, mappers));
    let bytes = room_bytes(state, job, mappers, reducers, reducer_bytes * reducer_count);
    // Each holder also has the names of all of a mapper's pieces.
    let names_bytes = f64::from(job.expected_tasks(mappers)) * reducer_count * size_of::<PieceRef>() as f64;
    let most = (bytes - names_bytes).max(bytes / 2.0) / reducer_bytes;
    (bytes > 0.0 && most >= width_min(state, job, mappers)).then_some(most)
}

/// No narrower pass is worth its mappers' time. They would make the job many times as long, and longer than it would take the
/// notaries to run those that do not fit.
fn width_min(state: &State, job: &Job, mappers: u8) -> f64 {
    let (tasks, pass_s) = (f64::from(job.expected_tasks(mappers)), mapping_s(state, job, mappers));
    let shuffle_s = tasks * estimate::output_bytes(state, job, mappers) as f64
        / state.throughput.fleet().total_rate.max(1.0);
    let cores: u32 = state.fleet.ranked(job.id, SlotPool::Notary).map(RunnerState::credible_cores).sum();
    let by_notaries_s = tasks * estimate::compute_s(state, job, mappers) / f64::from(cores.max(1));
    let allowed_s = by_notaries_s.max(PASSES_SLOWDOWN_MAX * (pass_s + shuffle_s));
    (f64::from(reducer_count(job, mappers)) * pass_s / allowed_s).ceil()
}

/// The seconds for which the workers run one pass's mappers.
fn mapping_s(state: &State, job: &Job, mappers: u8) -> f64 {
    estimate::rounds(state, job, mappers) * estimate::compute_s(state, job, mappers)
}

/// The stage of mappers, and the half of its pass, with which an attempt that has found its disk full might have had room.
///
/// The output of a run that `is_verdict` is no reason, since a notary need not keep it (`verdicts`).
pub(crate) fn halved_for(
    state: &State,
    job: &Job,
    failed: &AttemptState,
    is_verdict: bool,
) -> Option<(u8, PieceRange)> {
    let runner = state.fleet.get(failed.runner)?;
    if estimate::input_bytes(state, job, failed.task.stage) >= runner.disk_bytes {
        return None;
    }
    let disk_bytes = if runner.is_notary() { scratch_bytes(runner.disk_bytes) } else { runner.disk_bytes };
    let bytes_of = |mappers: u8| {
        let is_its_own = failed.task.stage == mappers && failed.kind.runs_kernel() && !is_verdict;
        let own_bytes = if is_its_own { estimate::kept_bytes(state, job, mappers) } else { 0 };
        runner.held_bytes_of(job.id, mappers).saturating_add(own_bytes)
    };
    let mappers = divisible_stages(job).max_by_key(|&mappers| bytes_of(mappers))?;
    let reducers = state.stage(job.id, mappers).pass.reducers.among(reducer_count(job, mappers));
    let is_in_the_way = bytes_of(mappers) > disk_bytes / MINOR_DISK_ONE_IN;
    let half = reducers.len().div_ceil(2);
    // After the notaries there is nobody else to turn to.
    let is_worth_it = runner.is_notary()
        || half as f64 >= width_min(state, job, mappers) && width_max(state, job, mappers).is_some();
    if !is_in_the_way || !is_worth_it || reducers.len() < 2 {
        return None;
    }
    Some((mappers, plan(state, job, mappers, half as f64)?))
}

/// Whether a worker that has yet to fail at the attempt's task should have room for it beside the mappers' pieces, once its
/// other work is done. While one does, no worker's word halves a pass, or gives a pass's task to a notary.
pub(crate) fn may_fit_later(state: &State, job: &Job, failed: &AttemptState) -> bool {
    let pieces_bytes =
        |worker: &RunnerState| divisible_stages(job).map(|it| worker.held_bytes_of(job.id, it)).max();
    // Of the reducers that wait for a mapper, each worker's oldest never gives its room back.
    let may_await_it = |other: &&AttemptState| may_await(job, other, failed.task);
    let may_fit = |worker: &RunnerState| {
        let waiting = worker.attempts.iter().map(|id| &state.attempts[id]).find(may_await_it).into_iter();
        let staying_bytes = waiting.map(|it| it.cost.disk).chain(pieces_bytes(worker));
        standing::could_take_over(state, job, failed, worker)
            && staying_bytes.fold(failed.cost.disk, u64::saturating_add) <= worker.disk_bytes
    };
    failed.pool != SlotPool::Notary && state.fleet.ranked(job.id, failed.pool).any(may_fit)
}

/// Whether an attempt is a reducer that is still fetching, and so may be waiting for this very mapper.
pub(crate) fn may_await(job: &Job, attempt: &AttemptState, mapper: TaskId) -> bool {
    attempt.job == job.id
        && job.pipeline.shuffled_from(attempt.task.stage) == Some(mapper.stage)
        && attempt.fetched.is_none()
}

fn reducer_count(job: &Job, mappers: u8) -> u32 {
    job.pipeline.consumers(TaskId::new(mappers, 0)).len() as u32
}
