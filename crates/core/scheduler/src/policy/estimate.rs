//! How many bytes a task moves, and how long a fresh attempt at it would take.
//!
//! Sizes are medians over a stage, so that one worker's claim moves none of them.

use std::time::Duration;

use assay_dataflow::{Edge, TaskId};
use assay_ledger::Job;
use assay_protocol::AttemptKind;

use super::seals;
use crate::{
    params::{
        COMPUTE_RATE_ASSUMED, CONGESTED_SHARE, CREDIBLE_SIZE_FACTOR, DOWNLINK_WIDTH, ESTIMATE_MAX,
        FRESH_ATTEMPT_MIN, GROWTH_ASSUMED, GROWTH_BELIEVED, GUESS_MAX, HOSTILE_ONE_IN, OUTPUT_BYTES_BELIEVED,
        SAMPLES_TRUSTED, few_of,
    },
    state::{AttemptCost, RunnerState, SlotPool, State},
    throughput::{JobTraffic, StageTraffic},
};

/// An estimate as a time. Workers feed the estimates, so this is the only conversion: its result is safe to add and multiply.
pub(crate) fn duration(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds.clamp(0.0, ESTIMATE_MAX.as_secs_f64())).unwrap_or_default()
}

/// What one task of a stage reads.
pub(crate) fn input_bytes(state: &State, job: &Job, stage: u8) -> u64 {
    let tasks = |stage| u64::from(job.expected_tasks(stage));
    let written = |producers| forwarded_bytes(state, job, producers).saturating_mul(tasks(producers));
    job.pipeline.producer_stage(stage).map_or(job.input.bytes, written) / tasks(stage)
}

/// The same, unpacked. A task's computing follows this, and so do the bounds on what it may write. What a mapper is likely to write
/// follows its packed input, since the repeats that shrink the one shrink the other.
fn unpacked_bytes(state: &State, job: &Job, stage: u8) -> u64 {
    match job.pipeline.producer_stage(stage) {
        None => job.unpacked_bytes() / u64::from(job.expected_tasks(stage)),
        Some(_) => input_bytes(state, job, stage),
    }
}

/// What one task of a stage writes. Its first outputs may all be a liar's, so they are believed only up to a point.
pub(crate) fn output_bytes(state: &State, job: &Job, stage: u8) -> u64 {
    let read = input_bytes(state, job, stage);
    // Asking again would double the work for each earlier stage.
    let unpacked =
        if job.pipeline.producer_stage(stage).is_none() { unpacked_bytes(state, job, stage) } else { read };
    match state.stage(job.id, stage).output_bytes.get() {
        Some(median) => median.min(unpacked.saturating_mul(GROWTH_BELIEVED).max(OUTPUT_BYTES_BELIEVED)),
        None if job.pipeline.producer_stage(stage).is_none() => read.saturating_mul(GROWTH_ASSUMED),
        None => read / GROWTH_ASSUMED,
    }
}

/// How many times as large as this mapper's the mean split is, if it is much larger. Splits grow during an upload, and the small ones run
/// first in every pass. Taken as they are, their outputs would make the whole shuffle seem small.
pub(crate) fn split_shortfall(job: &Job, id: TaskId) -> Option<f64> {
    let is_early_mapper = job.has_begun_early() && id.stage == job.pipeline.input_stage();
    let parts = job.splits.get(id.index).filter(|_| is_early_mapper)?;
    let bytes = parts.iter().fold(1, |sum, part| part.bytes.saturating_add(sum));
    let mean = job.input.bytes / u64::from(job.expected_tasks(id.stage));
    (bytes < mean - mean / 4).then(|| mean as f64 / bytes as f64)
}

/// The share of a stage's output that a seal fetches. It restores the rest. Only outputs that were proven count, so a liar cannot lower it.
pub(crate) fn share_fetched_by_seals(state: &State, job: &Job, stage: u8) -> f64 {
    let (all, restored) = state.stage(job.id, stage).sealed_bytes;
    1.0 - restored as f64 / all.max(1) as f64
}

/// Counts an output whose joint seal holds.
pub(crate) fn note_sealed(state: &mut State, job: &Job, id: TaskId) {
    if let Some(table) = job.task(id).output.as_ref().and_then(|output| output.table.as_ref()) {
        let (all, restored) = &mut state.stage_mut(job.id, id.stage).sealed_bytes;
        *all = all.saturating_add(table.bytes());
        *restored = restored.saturating_add(job.pipeline.restored_bytes(id, table));
    }
}

/// What the next stage reads of a task's output. The rest is result files, and witnesses for seals.
fn forwarded_bytes(state: &State, job: &Job, stage: u8) -> u64 {
    output_bytes(state, job, stage).min(state.stage(job.id, stage).forwarded_bytes.get().unwrap_or(u64::MAX))
}

/// What one task of a stage keeps of that, in the present pass.
pub(crate) fn kept_bytes(state: &State, job: &Job, stage: u8) -> u64 {
    let pieces = job.pipeline.pieces(TaskId::new(stage, 0));
    state.stage(job.id, stage).pass.reducers.share_of(output_bytes(state, job, stage), pieces)
}

/// How many times as large as the others of its stage a task is.
pub(crate) fn size_factor(state: &State, job: &Job, id: TaskId) -> u64 {
    let stage = job.pipeline.stage(id.stage);
    match stage.edge {
        Edge::AllToAll => state.stage(job.id, id.stage).skew.times(id.index).min(stage.tasks).into(),
        Edge::FanOut => job.pipeline.producers(id).next().map_or(1, |from| size_factor(state, job, from)),
        _ => 1,
    }
}

/// The size of a task's output as far as it can be believed. A copy of a padded output would be no longer than this.
pub(crate) fn credible_bytes(state: &State, job: &Job, id: TaskId) -> u64 {
    let (task, sizes) = (job.task(id), &state.stage(job.id, id.stage).output_bytes);
    let claimed = task.output.as_ref().map_or(0, |output| output.bytes);
    if task.adjudicated {
        return claimed;
    }
    // Skew may put a whole stage's bytes in one output. But a second signer may be a colluder, so no more is believed.
    if task.signers.len() > 1 {
        return claimed.min(job.unpacked_bytes().saturating_mul(GROWTH_ASSUMED).max(OUTPUT_BYTES_BELIEVED));
    }
    let share_of_input = job.unpacked_bytes() / u64::from(job.expected_tasks(id.stage));
    // With one sample, the median is this very claim.
    let usual = if sizes.accounts() > 1 {
        output_bytes(state, job, id.stage).max(share_of_input)
    } else {
        share_of_input
    };
    claimed.min(usual.saturating_mul(CREDIBLE_SIZE_FACTOR * size_factor(state, job, id)))
}

/// What a copy of a task's logged output is taken to weigh. Its size is its first signer's word, and must not make the disk of a
/// worker who restores it seem full.
pub(crate) fn held_bytes(state: &State, job: &Job, id: TaskId) -> Option<u64> {
    let usual = state.stage(job.id, id.stage).output_bytes.get().filter(|_| job.feeds_a_shuffle(id.stage));
    let credible = usual.map_or(u64::MAX, |usual| usual.saturating_mul(CREDIBLE_SIZE_FACTOR));
    Some(job.task(id).output.as_ref()?.bytes.min(credible))
}

/// The share of each of a stage's outputs that is for reducers which have yet to start.
pub(crate) fn unstarted_share(state: &State, job: &Job, stage: u8) -> f64 {
    job.pipeline.shuffled_to(stage).map_or(0.0, |reducers| {
        let soft = state.stage(job.id, reducers);
        f64::from(soft.queued) * soft.skew.usual_share(job.pipeline.stage(reducers).tasks)
    })
}

/// The share of an output that its readers, started or not, have yet to get.
pub(crate) fn unsent_share(state: &State, job: &Job, id: TaskId) -> f64 {
    state.stage(job.id, id.stage).demand.of(id.index).claimed() + unstarted_share(state, job, id.stage)
}

/// Whether most workers could send all that they hold or are making in less time than one of a stage's tasks takes.
pub(crate) fn are_uplinks_to_spare(state: &State, job: &Job, stage: u8) -> bool {
    state.throughput.fleet().typical_load_s < typical_attempt_s(state, job, stage)
}

/// The size of a job's modules and side inputs, which each of its workers keeps.
pub(crate) fn attached_bytes(job: &Job) -> u64 {
    job.pipeline.program.attachments.iter().fold(0, |sum, piece| piece.bytes.saturating_add(sum))
}

/// The seconds of one core that a job's kernels declare, in all.
pub(crate) fn fuel_s(job: &Job) -> u64 {
    let budgets = job.pipeline.stages.iter().filter_map(|stage| Some((stage.tasks, stage.budget?)));
    budgets.map(|(tasks, it)| u64::from(tasks) * u64::from(it.kernel_seconds)).fold(0, u64::saturating_add)
}

/// What an attempt would take of its runner's disk and uplink.
pub(crate) fn cost(state: &State, job: &Job, task: TaskId, kind: AttemptKind) -> AttemptCost {
    // Bounded, so that the costs of a worker's attempts can be added up.
    let [read, written] = [input_bytes, kept_bytes].map(|bytes| {
        bytes(state, job, task.stage).saturating_mul(size_factor(state, job, task)).min(u64::MAX >> 24)
    });
    // A mapper is quickest with as much again as its output for scratch. The first guess of its size has room for that. Where
    // most disks could never offer it, the mapper is tried without. The built-in one then scans its input again.
    // Its scratch has the repeats that compression and its output leave out.
    let expansion = job.unpacked_bytes().max(1) as f64 / job.input.bytes.max(1) as f64;
    let scratch = ((written as f64 * expansion) as u64).min(u64::MAX >> 24);
    let has_scratch = job.feeds_a_shuffle(task.stage)
        && state.stage(job.id, task.stage).output_bytes.get().is_some()
        && (state.disks.workers == 0 || read + written + scratch <= state.disks.median_bytes);
    let disk = read
        + written
        + if has_scratch { scratch } else { 0 }
        + state.stage(job.id, task.stage).declared_scratch_bytes;
    match kind {
        AttemptKind::Produce | AttemptKind::Restore => AttemptCost { uplink: written, disk, inflow: 0 },
        AttemptKind::Audit => AttemptCost { uplink: 0, disk, inflow: 0 },
        AttemptKind::Copy => AttemptCost { uplink: written, disk: written, inflow: 0 },
        _ => AttemptCost { inflow: 0, disk: if kind.runs_kernel() { disk } else { written }, uplink: 0 },
    }
}

/// The rate that a fresh worker's uplink is expected to have, in bytes a second.
pub(crate) fn fresh_uplink(state: &State) -> f64 {
    state.throughput.fleet().fresh_rate
}

/// Whether a worker would start on a new request within about the time that it takes to measure one that does not.
pub(crate) fn is_idle(state: &State, worker: &RunnerState) -> bool {
    worker.uplink.backlog_s() < state.rate_window().as_secs_f64()
}

/// The seconds for which one task of a stage keeps a core busy.
pub(crate) fn compute_s(state: &State, job: &Job, stage: u8) -> f64 {
    let assumed = || unpacked_bytes(state, job, stage) as f64 / COMPUTE_RATE_ASSUMED;
    state.stage(job.id, stage).shortest_time.map_or_else(assumed, |time| time.as_secs_f64())
}

/// The same, but a user's stage of which no task has finished is taken to be as heavy as the one before. A shuffle's reducers may all be
/// placed by then, and would pile up on the fastest lines while other cores idle.
pub(crate) fn likely_compute_s(state: &State, job: &Job, stage: u8) -> f64 {
    let is_unknown =
        job.pipeline.stage(stage).budget.is_some() && state.stage(job.id, stage).shortest_time.is_none();
    let before = job.pipeline.producer_stage(stage).filter(|_| is_unknown);
    before.map_or(0.0, |before| compute_s(state, job, before)).max(compute_s(state, job, stage))
}

/// The seconds that an attempt at one of a stage's tasks takes on a typical worker, once nothing holds it up.
pub(crate) fn typical_attempt_s(state: &State, job: &Job, stage: u8) -> f64 {
    attempt_s(state, job, stage, state.stage(job.id, stage).run_time.get())
}

/// The same on the best of the idle workers, which is where a copy would be made.
pub(crate) fn quickest_attempt_s(state: &State, job: &Job, stage: u8) -> f64 {
    attempt_s(state, job, stage, state.stage(job.id, stage).shortest_time)
}

fn attempt_s(state: &State, job: &Job, stage: u8, run_time: Option<Duration>) -> f64 {
    let rate = match job.pipeline.producer_stage(stage) {
        // The first stage's measured time includes its download.
        None if run_time.is_some() => f64::INFINITY,
        Some(_) if job.pipeline.shuffled_from(stage).is_none() => fresh_uplink(state),
        _ => fresh_uplink(state) * DOWNLINK_WIDTH as f64,
    };
    // Until more accounts have finished a task than could be colluding, the stage's time is only a guess. It is doubled
    // for each race with a rival that is still open, so a stage of long tasks gets only a logarithmic number of needless
    // rivals. A race that ends shows that the guess was long enough, so a staller cannot run the doublings up.
    let soft = state.stage(job.id, stage);
    let is_guess = soft.run_time.accounts()
        < (state.fleet.eligible_accounts().len() / HOSTILE_ONE_IN as usize).clamp(1, SAMPLES_TRUSTED);
    // A stage's only task has no median to be held to.
    let lone = job.pipeline.producer_stage(stage).filter(|&it| job.expected_tasks(it) == 1);
    let credible =
        lone.map(|it| credible_bytes(state, job, TaskId::new(it, 0)) / u64::from(job.expected_tasks(stage)));
    let fetch_s = input_bytes(state, job, stage).min(credible.unwrap_or(u64::MAX)) as f64 / rate;
    let least_s = fetch_s + FRESH_ATTEMPT_MIN.as_secs_f64();
    let doublings = if is_guess { soft.late } else { 0 };
    let guess_s = (least_s * f64::from(doublings).exp2()).min(GUESS_MAX.as_secs_f64());
    guess_s.max(least_s).max(fetch_s + run_time.unwrap_or_default().as_secs_f64())
}

/// Whether a stage's outputs are flowing about as fast as they ever have, and faster than one poor line would carry them.
/// Then the readers' own links or all the uplinks are full, and one more holder would help nobody.
pub(crate) fn is_congested(state: &State, job: &Job, stage: u8) -> bool {
    let traffic = state.throughput.stage(job.id, stage);
    // Reports come in bursts, so the best rate of a long job is more than the notaries' links can carry.
    let fleet = state.throughput.fleet();
    let is_bounded = seals::is_read(job, stage) && fleet.is_notary_link_scarce();
    let best_rate = traffic.peak_rate.min(if is_bounded { fleet.notary_rate } else { f64::INFINITY });
    traffic.rate.is_some_and(|rate| rate >= CONGESTED_SHARE * best_rate.max(fresh_uplink(state)))
}

/// The seconds for which the job's transfers will go on anyway, even at the best pace that each stage has shown.
pub(crate) fn transfers_left_s(state: &State, job: &Job) -> f64 {
    let JobTraffic { stages, sharing, .. } = state.throughput.job(job.id);
    let alone_s = |stage: &StageTraffic| stage.unsent_bytes / stage.peak_rate.max(fresh_uplink(state));
    let fleet_s = state.throughput.fleet().unsent_s * sharing.share_of_backlog;
    let on_uplinks_s = stages.iter().map(|stage| sharing.jobs * alone_s(stage)).fold(fleet_s, f64::max);
    on_uplinks_s.max(sealing_left_s(state, job))
}

/// The seconds that the notaries' links need for the outputs that await a seal, if those links are what is scarce. Most of
/// these outputs wait for their turn, and so are in no reader's report.
pub(crate) fn sealing_left_s(state: &State, job: &Job) -> f64 {
    if !state.throughput.fleet().is_notary_link_scarce() {
        return 0.0;
    }
    let sealed = (0..job.stages.len() as u8).filter(|&stage| seals::is_read(job, stage));
    let unread_bytes = |at: u8| {
        let counts = job.counts(at);
        f64::from(counts.current.saturating_sub(counts.proven + counts.broken))
            * output_bytes(state, job, at) as f64
    };
    sealed.map(unread_bytes).sum::<f64>() / state.throughput.fleet().notary_rate.max(1.0)
}

/// Whether those who lack a mapper's output lack so many others too that this says nothing of its holders.
///
/// A reducer asks only some of its sources at a time, so one that is busy with many may not have asked for this one yet. And
/// readers that get nothing from many holders, who have served most reducers, are themselves the likely cause.
pub(crate) fn are_readers_the_cause(state: &State, job: &Job, id: TaskId) -> bool {
    let Some(reducers) = job.pipeline.shuffled_to(id.stage) else { return false };
    let demand = &state.stage(job.id, id.stage).demand;
    let (output, mappers) = (demand.of(id.index), job.pipeline.stage(id.stage).tasks);
    let few = u64::from(few_of(mappers));
    if state.throughput.stage(job.id, id.stage).rate.is_some_and(|rate| rate >= fresh_uplink(state)) {
        return output.believed(true) <= output.credible() && demand.lacked_by_credible_reader() > few;
    }
    // On full disks repairs queue too, and they have been served no more than first tries have.
    let unserved = output.readers + state.jobs[&job.id].queues[SlotPool::Wide as usize].len() as u32;
    output.credible() == 0.0
        && 2 * unserved
            < state.stage(job.id, id.stage).pass.reducers.among(job.pipeline.stage(reducers).tasks).len()
                as u32
        && demand.pieces_lacking > few * u64::from(output.readers)
}

/// How many of a stage's tasks the busiest worker has, if they are dealt evenly.
pub(crate) fn rounds(state: &State, job: &Job, stage: u8) -> f64 {
    let workers = state.fleet.ranked(job.id, SlotPool::Narrow).len().max(1);
    (job.expected_tasks(stage) as usize).div_ceil(workers) as f64
}
