//! Giving idle lines a part of a shuffle that was placed without them.
//!
//! A mapper gets a *twin*: a second run on another worker, which then serves its unread pieces too. A reducer that has fetched little
//! is placed again. Either happens to a task only once, so the notaries send the input at most once more. Nobody is blamed, nothing
//! waits for a twin, and a worker that attracts such work can do no more with it than with a first try.

use assay_dataflow::TaskId;
use assay_ledger::{AuditPolicy, Job};
use assay_protocol::AttemptId;

use crate::{
    params::{FRESH_ATTEMPT_MIN, SPECULATION_MARGIN},
    policy::{estimate, needs, shares, shuffle, splits},
    state::{AttemptState, SlotPool, State},
};

/// Whether each of a stage's mappers should be run twice. With one holder, a shuffle waits for every output that is
/// lost and made again. So where workers leave, and most lines would be idle anyway, two workers hold each. A job
/// with a fixed rate of audits has no more repeated than that.
pub(crate) fn are_twins_free(state: &State, job: &Job, stage: u8) -> bool {
    // Towards the end of a shuffle most uplinks are idle too, but only because their bytes have been sent.
    let counts = job.counts(stage);
    let is_mostly_sent = counts.committed == job.pipeline.stage(stage).tasks
        && 2.0 * state.throughput.stage(job.id, stage).unsent_bytes < counts.bytes as f64;
    // Twins may send the whole input again. If that takes longer than a holder needs for its outputs, the notaries' link is what the job
    // waits for, and copies of the splits do their work.
    let fleet = state.throughput.fleet();
    let held_bytes = estimate::rounds(state, job, stage) * estimate::output_bytes(state, job, stage) as f64;
    let is_costly = splits::is_link_worth_sparing(state, job)
        && job.input.bytes as f64 / fleet.notary_rate > held_bytes / fleet.line_rate;
    // Mappers that keep up with an upload take the input as fast as it comes, and the notaries have no room to send it twice.
    if !job.feeds_a_shuffle(stage)
        || is_mostly_sent
        || shuffle::is_paced_by_upload(job)
        || state.fleet.departures == 0
        || is_costly
    {
        return false;
    }
    // If mappers spend their time waiting for their input, their cores are idle too, and a lost one is slow to replace.
    let busy_s = estimate::rounds(state, job, stage)
        * estimate::compute_s(state, job, stage).max(FRESH_ATTEMPT_MIN.as_secs_f64());
    let is_input_scarce = estimate::typical_attempt_s(state, job, stage) > 2.0 * busy_s;
    estimate::are_uplinks_to_spare(state, job, stage)
        && job.audits == AuditPolicy::Weighted
        && !shuffle::has_tiny_pieces(state, job, stage)
        && (is_input_scarce || shares::is_apportioned(state, job, stage))
}

/// If a mapper's only holder has so much to send, even at its full rate, that a twin would end the job sooner: the bytes that this
/// would take over. That is so when the fleet has grown since the holder was chosen.
pub(crate) fn relief_bytes(state: &State, job: &Job, id: TaskId) -> Option<f64> {
    let fleet = state.throughput.fleet();
    let mut holders = state.holders(job, id);
    let holder = holders.next().filter(|it| !it.is_notary() && holders.next().is_none())?;
    let is_from_store = id.stage == job.pipeline.input_stage() && !job.is_open();
    if !is_from_store || fleet.idle == 0 || state.stage(job.id, id.stage).queued > 0 {
        return None;
    }
    // Lines that have not been measured are taken to be no faster than this one.
    let rate = holder.uplink.rate().min(fleet.typical_rate);
    let evenly_s = fleet.unsent_s * fleet.total_rate / fleet.usable_rate * fleet.typical_rate / rate;
    // The job gains only if all such holders are relieved, which may take the whole input again.
    let input_s = job.input.bytes as f64 / fleet.notary_rate.max(1.0);
    let bytes =
        estimate::unsent_share(state, job, id) * estimate::credible_bytes(state, job, id) as f64 / 2.0;
    let fresh_s = estimate::quickest_attempt_s(state, job, id.stage) + bytes / rate;
    let backlog_s = holder.uplink.unsent_bytes() / holder.uplink.rate();
    // A twin costs the operator's link a whole input. That much must be left to send, or less if few of the workers hold anything.
    let holding =
        state.stage(job.id, id.stage).given.len() as f64 / state.fleet.census().serving().max(1) as f64;
    let is_relief = 2.0 * bytes > holding.min(1.0) * estimate::input_bytes(state, job, id.stage) as f64
        && bytes / rate > state.rate_window().as_secs_f64()
        && backlog_s > SPECULATION_MARGIN * fresh_s.max(evenly_s).max(input_s);
    is_relief.then_some(bytes)
}

/// Whether a reducer that has fetched little should be taken from its worker, which has far more than its share of today's
/// fleet, or too narrow a line for it.
pub(crate) fn is_misplaced(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let (Some(worker), Some(reading)) = (state.fleet.get(attempt.runner), &attempt.reading) else {
        return false;
    };
    let fleet = state.throughput.fleet();
    let tasks = f64::from(job.pipeline.stage(attempt.task.stage).tasks);
    let share = tasks * worker.uplink.rate().max(fleet.typical_rate) / fleet.usable_rate;
    let kept = (SPECULATION_MARGIN * share.max(1.0)).ceil() as usize;
    let is_ahead =
        |id: &&AttemptId| (state.attempts[id].job, state.attempts[id].pool) == (job.id, SlotPool::Wide);
    let has_too_many = || {
        worker.load(SlotPool::Wide) as usize > kept
            && worker.attempts.range(..attempt.id).filter(is_ahead).count() >= kept
            && worker.pending_bytes() / worker.uplink.rate() > state.rate_window().as_secs_f64()
    };
    attempt.pool == SlotPool::Wide
        && attempt.is_making()
        && !state.task(job.id, attempt.task).is_redealt
        && (has_too_many() || shuffle::is_too_large_for_a_home(state, job, attempt.task))
        && 2 * reading.lacking().count() > job.pipeline.producers(attempt.task).count()
}

/// Whether an attempt is the slower of a mapper's two runs, and its copy would still be of use. Nothing is kept or made
/// again for a twin, so it lasts only while its inputs do.
pub(crate) fn is_useful_twin(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let is_unread = |reducers| job.counts(reducers).current < job.pipeline.stage(reducers).tasks;
    state.task(job.id, attempt.task).is_redealt
        && attempt.is_making()
        && job.pipeline.shuffled_to(attempt.task.stage).is_some_and(is_unread)
        && needs::can_fetch(state, job, attempt.task, attempt.kind)
}
