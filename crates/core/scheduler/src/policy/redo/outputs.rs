//! When an output is made again because its holders are slow, silent or away.

use std::time::Duration;

use assay_dataflow::TaskId;
use assay_ledger::Job;

use super::{has_outlasted, is_worth_redoing, waste_factor};
use crate::{
    meter::RateSample,
    params::{
        CLAIMS_MAX, DOWNLINK_WIDTH, EVIDENCE_SHARE, HOSTILE_ONE_IN, MINOR_HOLDER_FACTOR, SPECULATION_MARGIN,
    },
    policy::{estimate, needs, outsized, pace, seals, shuffle},
    state::{RunnerState, State},
};

/// Whether, going by the latest measurements, every holder of an output is so slow that a copy should be made.
pub(crate) fn are_holders_slow(state: &State, job: &Job, id: TaskId) -> bool {
    let stage = state.stage(job.id, id.stage);
    let wanted = stage.demand.of(id.index).believed(outsized::may_be_announced(job, id));
    let redone = seals::redone_for_a_copy(state, job, id);
    // A copy needs a worker that is really idle. While first tries wait, every one that comes free is needed for them.
    // In a pass they wait for room instead, which comes only once this output has been read.
    if wanted == 0.0
        || pace::queued_for_workers(state, job, redone.stage) > 0 && !state.jobs[&job.id].has_passes()
        || state.throughput.fleet().idle == 0
        || estimate::is_congested(state, job, id.stage)
        || estimate::are_readers_the_cause(state, job, id)
    {
        return false;
    }
    // A copy would have to take turns with other jobs, just as the output does.
    let soft = state.throughput.job(job.id);
    let fresh_rate = estimate::fresh_uplink(state) / soft.sharing.jobs;
    let outputs = if redone == id { 1 } else { job.pipeline.consumers(redone).len() };
    let send_s = wanted * outputs as f64 * estimate::credible_bytes(state, job, id) as f64 / fresh_rate;
    let size = estimate::size_factor(state, job, redone) as f64;
    let make_s = estimate::quickest_attempt_s(state, job, redone.stage) * size * soft.sharing.jobs;
    let is_slow = |holder: &RunnerState| {
        let Some(backlog) = soft.backlogs.get(&holder.id()) else { return false };
        // A joint seal asks only some holders at a time, so it may not have asked one that has little of what it lacks.
        if backlog.owed_bytes * f64::from(HOSTILE_ONE_IN) < lacked_by_seal_bytes(state, job, id) {
            return false;
        }
        let task = state.task(job.id, id);
        let is_about_this = |sample: &RateSample| sample.since >= task.held_since.max(task.unasked_at);
        let Some(rate) = backlog.latest.filter(is_about_this).map(|it| it.bytes_per_second) else {
            return false;
        };
        // A holder that is behind for now, but will be done with all its outputs about when the others are, delays nothing.
        // Shares are fitted for each job alone, so beside another job holders finish further apart.
        let tolerated = SPECULATION_MARGIN * if state.jobs.len() > 1 { 2.0 } else { 1.0 };
        let delay_s = backlog.unsent_bytes / rate - tolerated * estimate::transfers_left_s(state, job);
        is_worth_redoing(state, job, redone.stage, (backlog.owed_bytes / rate).min(delay_s), make_s, send_s)
    };
    // What is owed is shared out by rate, so a holder that is known to be far slower than another owes too little to be judged.
    let holders = state.holders(job, id);
    let best_rate = holders.clone().map(|holder| holder.uplink.rate()).fold(0.0, f64::max);
    holders.filter(|holder| holder.uplink.rate() * MINOR_HOLDER_FACTOR >= best_rate).all(is_slow)
}

/// About what the joint seal that reads this member has yet to get.
fn lacked_by_seal_bytes(state: &State, job: &Job, id: TaskId) -> f64 {
    let attempts = job.pipeline.joint_sealer(id).into_iter().flat_map(|it| state.attempts_at(job.id, it));
    let readings = attempts.filter_map(|it| it.reading.as_ref()).filter(|it| it.stage == id.stage);
    let others = readings.map(|it| it.lacking().skip(1).count()).min().unwrap_or(0);
    others as f64 * estimate::output_bytes(state, job, id.stage) as f64
}

/// Whether holders that have been slow for `waited` should now be given up on. A line that pauses for a moment must
/// not cost a task of many minutes. So holders get as long as making the copy would take, and longer while the job
/// has other transfers left.
pub(crate) fn has_waited_enough(state: &State, job: &Job, stage: u8, waited: Duration) -> bool {
    let price = waste_factor(state, job, stage) * state.throughput.job(job.id).sharing.jobs;
    let make_s = estimate::quickest_attempt_s(state, job, stage) * price;
    // A reader that is believed by itself, and still lacks much else, may not even have asked them yet.
    let (demand, pieces) = (&state.stage(job.id, stage).demand, job.pipeline.pieces(TaskId::new(stage, 0)));
    let others = demand.lacked_by_credible_reader().saturating_sub(1) as f64;
    let others_s = others * estimate::output_bytes(state, job, stage) as f64
        / f64::from(pieces)
        / (estimate::fresh_uplink(state) * DOWNLINK_WIDTH as f64);
    waited.as_secs_f64() >= make_s + others_s + EVIDENCE_SHARE * estimate::transfers_left_s(state, job)
}

/// Whether an output should be made again because all its holders are silent.
pub(crate) fn are_holders_silent(state: &State, job: &Job, id: TaskId) -> bool {
    let by_notary_s = shuffle::last_resort_s(state, job, id.stage).unwrap_or(f64::INFINITY);
    let make_s = estimate::quickest_attempt_s(state, job, id.stage).min(by_notary_s);
    let is_overdue = |holder: &RunnerState| {
        holder.suspect_since.is_some_and(|since| has_outlasted(state, job, id.stage, since, make_s))
    };
    let soft = state.task(job.id, id);
    let is_needed = needs::need_to_read(job, id).is_some() || needs::is_wanted(state, job, id);
    soft.is_held && !soft.wants_copy && is_needed && state.holders(job, id).all(is_overdue)
}

/// For how long a holder can withhold an output before any measurement shows it.
pub(crate) fn unnoticed_time(state: &State) -> Duration {
    2 * state.rate_window()
}

/// Whether a worker that leaves is likely to be rebooting. Where most leave for good, waiting for them would only delay the job.
pub(crate) fn do_leavers_return(state: &State) -> bool {
    state.are_leavers_gone.get() == Some(false)
}

/// For how long an output is waited for whose holder has hung up, and may be rebooting. By withholding it, the holder would
/// get as long.
pub(crate) fn patience(state: &State, job: &Job, stage: u8) -> Duration {
    let make_s = estimate::quickest_attempt_s(state, job, stage) * waste_factor(state, job, stage);
    estimate::duration(make_s) + unnoticed_time(state)
}

/// Whether an output's holders have been away so seldom that one more return may be counted on.
pub(crate) fn may_return(state: &State, job: &Job, id: TaskId) -> bool {
    state.task(job.id, id).absence.debt(state.now) < patience(state, job, id.stage) * CLAIMS_MAX.into()
}
