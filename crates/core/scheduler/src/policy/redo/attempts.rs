//! When an attempt has run late, and gets a rival.

use std::time::Duration;

use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::{AttemptId, AttemptKind};

use super::{has_outlasted, is_worth_redoing, long_tasks};
use crate::{
    params::{FRESH_ATTEMPT_MIN, HOSTILE_ONE_IN, IDLE_CORE_PRICE, SPECULATION_MARGIN, WORKER_FAILURES_MAX},
    policy::{estimate, outsized, pace, shuffle, splits},
    state::{AttemptState, RunnerState, SlotPool, State},
};

/// If the attempt should get a rival, how long it has been waited for.
pub(crate) fn lateness(state: &State, job: &Job, attempt: &AttemptState) -> Option<Duration> {
    let is_awaited = !attempt.kind.is_background(&job.pipeline, attempt.task)
        || attempt.kind == AttemptKind::Copy
        || outsized::is_outsized(job, attempt.task);
    if attempt.is_late || attempt.is_reported || !is_awaited {
        return None;
    }
    let silence = lateness_by_silence(state, job, attempt);
    if silence.is_some() || attempt.pool == SlotPool::Notary {
        return silence;
    }
    let waited = state.now.saturating_sub(unhindered_since(state, job, attempt)?);
    let stage = attempt.task.stage;
    if is_too_early_for_a_notary(state, job, attempt.task, waited)
        || long_tasks::awaits_its_turn(state, job, attempt, waited)
    {
        return None;
    }
    let repair = job.pipeline.producer_stage(stage).filter(|_| attempt.has_waited_for_repair);
    let typical_s = estimate::typical_attempt_s(state, job, stage)
        * estimate::size_factor(state, job, attempt.task) as f64;
    let due_s = typical_s.max(long_tasks::least_s(state, job, attempt))
        + repair.map_or(0.0, |producers| estimate::typical_attempt_s(state, job, producers));
    // While first tries still wait for a worker there is no idle capacity, and a rival would only take a turn from them.
    let fresh_s = due_s * queue_factor(state, job, stage);
    // The rival of one of the last reducers is a notary's, which wastes the uplinks' bytes but no worker's time.
    let by_notary_s =
        shuffle::last_resort_s(state, job, stage).map_or(f64::INFINITY, |it| it.max(fresh_s / 2.0));
    // A late audit is ended and goes to a notary, whose cores are never there for the taking.
    let idle_s = if attempt.kind == AttemptKind::Audit { 0.0 } else { idle_compute_s(state, job, stage) };
    let waste_s = by_notary_s.min(fresh_s - idle_s);
    let is_overdue = is_worth_redoing(state, job, stage, waited.as_secs_f64() - due_s, waste_s, 0.0);
    (is_overdue || holds_up_its_stage(state, job, attempt, waited, due_s)).then_some(waited)
}

/// How many turns a fresh attempt would take, with those that it has to wait for.
fn queue_factor(state: &State, job: &Job, stage: u8) -> f64 {
    1.0 + f64::from(pace::queued_for_workers(state, job, stage))
        / f64::from(state.stage(job.id, stage).making.max(1))
}

/// Whether the attempt's whole stage has finished nothing for too long. A queue that stands still is no sign of busy workers: it may be
/// waiting for this very worker's quota or disk. One that is known for delays gets no margin, unless the time is a guess.
fn holds_up_its_stage(
    state: &State,
    job: &Job,
    attempt: &AttemptState,
    waited: Duration,
    due_s: f64,
) -> bool {
    let last_finished = state.stage(job.id, attempt.task.stage).last_finished;
    let overdue_s =
        waited.min(state.now.saturating_sub(last_finished.unwrap_or_default())).as_secs_f64() - due_s;
    let is_known = last_finished.is_some()
        && state.fleet.get(attempt.runner).is_some_and(|it| it.is_on_probation || it.is_stalling);
    is_worth_redoing(state, job, attempt.task.stage, overdue_s, if is_known { 0.0 } else { due_s }, 0.0)
}

/// Whether a reducer waits for the last mappers on a worker that has stalled. Its own clock has not begun, so the job would wait for that
/// worker a second time. That is worth avoiding only where computing takes longer than fetching again.
pub(crate) fn waits_on_a_staller(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let stage = attempt.task.stage;
    let refetch_s = || estimate::input_bytes(state, job, stage) as f64 / estimate::fresh_uplink(state);
    attempt.is_making()
        && !state.task(job.id, attempt.task).is_redealt
        && unhindered_since(state, job, attempt).is_none()
        && state.fleet.get(attempt.runner).is_some_and(|it| it.is_stalling && it.is_on_probation)
        && refetch_s() < estimate::likely_compute_s(state, job, stage)
}

/// If the attempt should get a rival because its runner is silent, how long that has been waited for.
fn lateness_by_silence(state: &State, job: &Job, attempt: &AttemptState) -> Option<Duration> {
    let since = state.fleet.get(attempt.runner)?.suspect_since?;
    // A rival has to repeat only what this attempt had done.
    let done_s = since.saturating_sub(attempt.started).as_secs_f64();
    let whole_s = estimate::typical_attempt_s(state, job, attempt.task.stage)
        .max(long_tasks::fuel_s(job, attempt.task.stage));
    // While first tries still wait for a worker, it would have to wait too.
    let redo_s = queue_factor(state, job, attempt.task.stage) * done_s.min(whole_s);
    let redo_s = redo_s.min(shuffle::last_resort_s(state, job, attempt.task.stage).unwrap_or(f64::INFINITY));
    has_outlasted(state, job, attempt.task.stage, since, redo_s).then(|| state.now - since)
}

/// Until when an attempt's task is kept for its worker, which has hung up and may be rebooting. That is as long as fetching the same
/// again would take, and never past the moment at which the attempt would have run late.
pub(crate) fn awaited_until(state: &State, job: &Job, attempt: &AttemptState) -> Option<Duration> {
    let sources = job.pipeline.producers(attempt.task).count() as f64;
    let fetched = 1.0 - attempt.reading.as_ref()?.lacking().count() as f64 / sources;
    let bytes = fetched * estimate::input_bytes(state, job, attempt.task.stage) as f64;
    // While uplinks are full, a byte that is sent again takes its time from the job, however fast it travels.
    let refetch = estimate::duration(bytes / estimate::fresh_uplink(state));
    let typical_s = estimate::typical_attempt_s(state, job, attempt.task.stage);
    let late_at = unhindered_since(state, job, attempt).unwrap_or(state.now)
        + estimate::duration(typical_s * (1.0 + SPECULATION_MARGIN));
    let until = late_at.min(state.now + refetch.min(state.now - attempt.started));
    (attempt.pool == SlotPool::Wide && attempt.is_making() && !attempt.is_reported).then_some(until)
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
    if job.is_open() || unfinished > tasks / HOSTILE_ONE_IN || soft.queued > 0 {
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
    let Some(producers) = job.pipeline.producer_stage(attempt.task.stage) else {
        // In the first stage, only an audit's clock can stand still.
        return Some(if attempt.kind == AttemptKind::Audit { since.max(attempt.clock_start) } else { since });
    };
    let produced = if attempt.pool == SlotPool::Wide { soft.stage(producers).all_committed? } else { since };
    Some(since.max(produced).max(attempt.clock_start))
}

/// Where an attempt's clock starts after this tick. While the job's bytes flow, the attempt may be waiting its turn at a busy
/// holder, so its clock is paused. It is not reset: in a job that mostly computes, each short burst of transfers would then
/// give a staller its whole time again.
pub(crate) fn clock_start_after_pause(state: &State, job: &Job, attempt: &AttemptState) -> Duration {
    if attempt.kind == AttemptKind::Audit && waits_for_a_core(state, job, attempt)
        || is_member_in_a_queue(state, job, attempt)
    {
        return state.now;
    }
    let reads_the_store = job.pipeline.producer_stage(attempt.task.stage).is_none()
        && !(attempt.reads_from_workers && splits::are_auditors_patient(state, job, attempt.task));
    let pause = if reads_the_store || is_overtaken(state, attempt) {
        Duration::ZERO
    } else {
        state.throughput.job(job.id).newly_flowed
    };
    unhindered_since(state, job, attempt).map_or(attempt.clock_start, |since| state.now.min(since + pause))
}

/// Whether the attempts of its job that were given to its worker earlier take all of that one's cores. A late audit gets no rival, and goes to a
/// notary, so its clock starts after them. Only those count whose own clocks run, so a worker cannot stop it by never ending one.
fn waits_for_a_core(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let Some(worker) = state.fleet.get(attempt.runner).filter(|it| it.works_through_audits()) else {
        return false;
    };
    let is_timed = |it: &&AttemptState| {
        it.job == job.id
            && !it.kind.is_background(&job.pipeline, it.task)
            && unhindered_since(state, job, it).is_some()
    };
    let mut ahead = worker.attempts.range(..attempt.id).map(|id| &state.attempts[id]).filter(is_timed);
    ahead.nth(worker.credible_cores().saturating_sub(1) as usize).is_some()
}

/// Whether a joint seal's member waits while its worker's cores run earlier reducers, or their members. Its rival would be a notary's too.
/// Those that are late do not count, so a staller gains only the time of the attempts that it had already.
fn is_member_in_a_queue(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let sealer = job.pipeline.joint_sealer(attempt.task).filter(|_| attempt.is_making());
    let Some(worker) = sealer.and_then(|_| state.fleet.get(attempt.runner)) else { return false };
    let is_computing = |it: &&AttemptState| match job.pipeline.joint_sealer(it.task) {
        _ if !it.is_making() => false,
        None => it.fetched.is_some() && unhindered_since(state, job, it).is_some(),
        other => other != sealer,
    };
    let ahead =
        worker.attempts.range(..attempt.id).map(|id| &state.attempts[id]).filter(|it| it.job == job.id);
    ahead.filter(is_computing).nth(worker.credible_cores().saturating_sub(1) as usize).is_some()
}

/// Restarts the clocks of the audits that may have waited for the core of an attempt which has now finished. A worker runs those that it was given together
/// in the order in which their inputs arrive. Later ones restart no clock, so a worker gains one turn for each attempt that it already had.
pub(crate) fn pass_core_on(state: &mut State, finished: AttemptId) {
    let AttemptState { job, runner, started, .. } = state.attempts[&finished];
    let others: Vec<_> =
        state.fleet.get(runner).iter().flat_map(|it| it.attempts.range(..finished)).copied().collect();
    for id in others {
        let attempt = state.attempts.get_mut(&id).expect("its runner lists it");
        if (attempt.job, attempt.kind) == (job, AttemptKind::Audit)
            && started <= attempt.started + FRESH_ATTEMPT_MIN
        {
            attempt.clock_start = state.now;
        }
    }
}

/// Whether most of the reducers that finished last had started after this one, now or at any earlier time. Holders serve the oldest reader first,
/// so busy uplinks cannot then be why this one is slow. TCP's RACK detects lost packets in the same way.
pub(crate) fn is_overtaken(state: &State, attempt: &AttemptState) -> bool {
    let finishers = state.stage(attempt.job, attempt.task.stage).finishers_started.get();
    attempt.is_overtaken
        || attempt.pool == SlotPool::Wide && finishers.is_some_and(|started| attempt.started < started)
}

/// Whether one of the task's inputs has only silent holders, and so is as good as lost to it.
pub(crate) fn has_silent_input(state: &State, job: &Job, id: TaskId) -> bool {
    let is_silent = |holder: &RunnerState| holder.suspect_since.is_some();
    job.pipeline.producers(id).any(|producer| state.holders(job, producer).all(is_silent))
}
