//! The one rule for slowness: **work is redone when waiting for it is expected to take twice as long as a fresh attempt.**
//!
//! In a shuffle every uplink is full for minutes on end, so an honest holder is slow, and no fixed rate or timeout can
//! tell it from an attacker. This rule does not try to. It compares two estimates, as LATE (Zaharia et al. 2008) and
//! Mantri (Ananthanarayanan et al. 2010) do in trusted clusters, and treats a slow PC, a staller and a slow sender alike.
//!
//! Neither estimate rests on the word of the worker in question:
//!
//! - A *holder* is expected to need what it owes a job over its rate for that job, both as its readers report them.
//! - Nobody else can see an *attempt's* progress. So it is expected to need as long again as it is already overdue,
//!   which is the break-even rule of the ski-rental problem.
//!
//! Redoing cannot feed itself, because a fresh attempt's estimate includes the wait for capacity, and because the
//! margin grows with the share of the stage that has been redone. Slow work is never cancelled: the first to finish wins.

use std::time::Duration;

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::AttemptKind;

use super::{audits, estimate, shuffle, silence};
use crate::{
    params::{
        DOWNLINK_WIDTH, EVIDENCE_SHARE, FRESH_ATTEMPT_MIN, IDLE_CORE_PRICE, LAG_TOLERATED,
        MINOR_HOLDER_FACTOR, SPECULATION_BUDGET_MIN, SPECULATION_BUDGET_ONE_IN, SPECULATION_MARGIN,
        WORKER_FAILURES_MAX,
    },
    state::{AttemptState, RateSample, RunnerState, SlotPool, State},
};

/// The rule itself. Waiting is expected to take `expected_s`. A fresh attempt needs `make_s` to make the output
/// again, which is wasted work, and `send_s` to send what is still wanted.
fn is_worth_redoing(state: &State, job: &Job, stage: u8, expected_s: f64, make_s: f64, send_s: f64) -> bool {
    expected_s > SPECULATION_MARGIN * (waste_factor(state, job, stage) * make_s + send_s)
}

/// How many times its true cost the making of an output is counted as. It starts at 1, and rises by 1 each time that
/// the stage's budget for speculation is spent, so a stage that has been redone a lot is redone ever more
/// reluctantly.
pub(super) fn waste_factor(state: &State, job: &Job, stage: u8) -> f64 {
    let budget = SPECULATION_BUDGET_MIN.max(job.expected_tasks(stage) / SPECULATION_BUDGET_ONE_IN);
    1.0 + f64::from(state.stage(job.id, stage).budget_spent) / f64::from(budget)
}

/// If the attempt should get a rival, how long it has been waited for.
pub(crate) fn lateness(state: &State, job: &Job, attempt: &AttemptState) -> Option<Duration> {
    let is_awaited = !attempt.kind.is_background(&job.pipeline, attempt.task)
        || attempt.kind == AttemptKind::Copy
        || audits::is_outsized(job, attempt.task);
    if attempt.is_late || attempt.is_reported || !is_awaited {
        return None;
    }
    let silence = silence::lateness(state, job, attempt);
    if silence.is_some() || attempt.pool == SlotPool::Notary {
        return silence;
    }
    let waited = state.now.saturating_sub(unhindered_since(state, job, attempt)?);
    let (stage, soft) = (attempt.task.stage, state.stage(job.id, attempt.task.stage));
    if is_too_early_for_a_notary(state, job, attempt.task, waited) {
        return None;
    }
    let repair = job.pipeline.producer_stage(stage).filter(|_| attempt.has_waited_for_repair);
    let due_s = estimate::typical_attempt_s(state, job, stage)
        + attempt.ahead_s
        + repair.map_or(0.0, |producers| estimate::typical_attempt_s(state, job, producers));
    // While first tries still wait for a worker there is no idle capacity, and a rival would only take a turn from them.
    let fresh_s = due_s * (1.0 + f64::from(soft.queued) / f64::from(soft.making.max(1)));
    // The rival of one of the last reducers is a notary's, which wastes the uplinks' bytes but no worker's time.
    let by_notary_s =
        shuffle::last_resort_s(state, job, stage).map_or(f64::INFINITY, |it| it.max(fresh_s / 2.0));
    let waste_s = by_notary_s.min(fresh_s - idle_compute_s(state, job, stage));
    is_worth_redoing(state, job, stage, waited.as_secs_f64() - due_s, waste_s, 0.0).then_some(waited)
}

/// Whether the task's next rival would be a notary, although all that is known of its stage is that its fuel may last longer
/// than this. Notaries would otherwise run most of a small grid's long tasks.
fn is_too_early_for_a_notary(state: &State, job: &Job, id: TaskId, waited: Duration) -> bool {
    let is_within_fuel = job.pipeline.stage(id.stage).budget.is_some_and(|it| waited < it.kernel_time_max());
    let workers = state.fleet.ranked(job.id, SlotPool::Narrow).len();
    let has_other_worker = state.attempts_at(job.id, id).count() < workers
        && state.task(job.id, id).failures < WORKER_FAILURES_MAX - 1;
    is_within_fuel && state.stage(job.id, id.stage).run_time.get().is_none() && !has_other_worker
}

/// How much of a rival's time would be spent on a core that has nothing else to do, and so is not counted as waste.
///
/// Once all but a few of a stage's tasks are done, the job is waiting for those few, and most cores are idle. A rival is then
/// one of MapReduce's backup tasks (Dean and Ghemawat 2004). The bytes that it fetches still count in full.
fn idle_compute_s(state: &State, job: &Job, stage: u8) -> f64 {
    let (tasks, soft) = (job.pipeline.stage(stage).tasks, state.stage(job.id, stage));
    let unfinished = tasks - job.counts(stage).current;
    if job.is_open() || unfinished > tasks / SPECULATION_BUDGET_ONE_IN || soft.queued > 0 {
        return 0.0;
    }
    let run_time = soft.run_time.get().unwrap_or_default();
    run_time.saturating_sub(FRESH_ATTEMPT_MIN).as_secs_f64() * (1.0 - IDLE_CORE_PRICE)
}

/// When an attempt's clock starts: the moment since which nothing but its own worker can have held it up. `None` for
/// a reducer whose mappers have not all committed. Only others' reports move this moment, so a worker cannot stop its
/// own clock.
pub(crate) fn unhindered_since(state: &State, job: &Job, attempt: &AttemptState) -> Option<Duration> {
    let soft = &state.jobs[&job.id];
    let since = attempt.started.max(soft.notaries_out_at);
    let Some(producers) = job.pipeline.producer_stage(attempt.task.stage) else { return Some(since) };
    let produced = if attempt.pool == SlotPool::Wide { soft.stage(producers).all_committed? } else { since };
    Some(since.max(produced).max(attempt.clock_start))
}

/// Where an attempt's clock starts after this tick. While the job's bytes flow, the attempt may be waiting its turn at a busy
/// holder, so its clock is paused. It is not reset: in a job that mostly computes, each short burst of transfers would then
/// give a staller its whole time again.
pub(crate) fn clock_start_after_pause(state: &State, job: &Job, attempt: &AttemptState) -> Duration {
    let pause =
        if is_overtaken(state, attempt) { Duration::ZERO } else { state.throughput.job(job.id).newly_flowed };
    unhindered_since(state, job, attempt).map_or(attempt.clock_start, |since| state.now.min(since + pause))
}

/// Whether most of the reducers that finished last had started after this one, now or at any earlier time. Holders serve the oldest reader first,
/// so busy uplinks cannot then be why this one is slow. TCP's RACK detects lost packets in the same way.
pub(crate) fn is_overtaken(state: &State, attempt: &AttemptState) -> bool {
    let finishers = state.stage(attempt.job, attempt.task.stage).finishers_started.get();
    attempt.is_overtaken
        || attempt.pool == SlotPool::Wide && finishers.is_some_and(|started| attempt.started < started)
}

/// Whether, going by the latest measurements, every holder of an output is so slow that a copy should be made.
pub(crate) fn are_holders_slow(state: &State, job: &Job, id: TaskId) -> bool {
    let stage = state.stage(job.id, id.stage);
    let wanted = stage.demand.of(id.index).believed(audits::may_be_announced(job, id));
    // A copy needs a worker that is really idle. While first tries wait, every one that comes free is needed for them.
    if wanted == 0.0
        || stage.queued > 0
        || state.throughput.fleet().idle == 0
        || estimate::is_congested(state, job, id.stage)
        || estimate::are_readers_the_cause(state, job, id)
    {
        return false;
    }
    // A copy would have to take turns with other jobs, just as the output does.
    let soft = state.throughput.job(job.id);
    let fresh_rate = estimate::fresh_uplink(state) / soft.sharing.jobs;
    let send_s = wanted * estimate::credible_bytes(state, job, id) as f64 / fresh_rate;
    let make_s = estimate::quickest_attempt_s(state, job, id.stage) * soft.sharing.jobs;
    let is_slow = |holder: &RunnerState| {
        let Some(backlog) = soft.backlogs.get(&holder.id()) else { return false };
        let task = state.task(job.id, id);
        let is_about_this = |sample: &RateSample| sample.since >= task.held_since.max(task.unasked_at);
        let Some(rate) = backlog.latest.filter(is_about_this).map(|it| it.bytes_per_second) else {
            return false;
        };
        // A holder that is behind for now, but will be done with all its outputs about when the others are, delays nothing.
        // Shares are fitted for each job alone, so beside another job holders finish further apart.
        let tolerated = LAG_TOLERATED * if state.jobs.len() > 1 { 2.0 } else { 1.0 };
        let delay_s = backlog.unsent_bytes / rate - tolerated * estimate::transfers_left_s(state, job);
        is_worth_redoing(state, job, id.stage, (backlog.owed_bytes / rate).min(delay_s), make_s, send_s)
    };
    // What is owed is shared out by rate, so a holder that is known to be far slower than another owes too little to be judged.
    let holders = state.holders(job, id);
    let best_rate = holders.clone().map(|holder| holder.uplink.rate()).fold(0.0, f64::max);
    holders.filter(|holder| holder.uplink.rate() * MINOR_HOLDER_FACTOR >= best_rate).all(is_slow)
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
