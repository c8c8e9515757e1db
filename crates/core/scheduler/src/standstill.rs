//! The rule of progress: **a job that has stopped moving is noticed within minutes, and made to move.**
//!
//! The policies predict that room will come and that waits will end. This checks that they do, and uses none of their estimates.
//! A job *moves* when the ledger takes an outcome that is [new work](is_new_work), or when a notary receives bytes from a worker that it has not had.
//! Making a lost output again is no movement, or churn would hide every standstill. Nor is a spot check, or a notary's run of what workers should have run.
//!
//! Each time that it has stood still for its [`patience`], one more step is taken. The earlier ones go on:
//!
//! 1. Notaries [help]: they run what the job waits for, a few tasks at a time. Holders that starve a notary are left out of the job.
//! 2. If work finds no runner, the attempts that wait for inputs end, which frees their slots and their room.
//! 3. If the notaries have no room either, later jobs give way there, and the pass is halved.
//!
//! Slow work cannot be told from stuck work, so a step takes nothing from a worker unless a notary has seen that worker fail, or all
//! milder steps have. A false alarm doubles the patience. Auditors are never drawn again: a notary's run ends their audit.

mod arrivals;
mod help;
pub(crate) mod note;

use std::time::Duration;

use assay_commitment::NodeId;
use assay_dataflow::{Budget, TaskId};
use assay_ledger::{AccountId, Job, Ledger, OutputStatus};
use assay_protocol::{AttemptId, AttemptKind, FailureKind};

use self::arrivals::Seen;
use crate::{
    backstop,
    params::{
        LEFT_OUT_PATIENCES, LEFT_OUT_PER_STEP_MIN, NOTE_PERIOD_MIN, PATIENCE_DOUBLINGS_MAX,
        PATIENCE_HOME_RATE, PATIENCE_MIN, PATIENCE_SLOW_MAX, PATIENCE_SLOW_RATE, UNBELIEVED_ONE_IN,
        WATCH_PERIOD,
    },
    policy::{needs, passes, retry},
    state::{AttemptState, RunnerState, SlotPool, State, Step},
    step::{self, eviction},
};

/// How long a job may stand still before each step: a minute, the time for one task's part of the input, and all the fuel of the heaviest task
/// that is under way. At 20 TB that is four minutes.
fn patience(state: &State, job: &Job) -> Duration {
    let soft = &state.jobs[&job.id];
    let split_bytes = job.unpacked_bytes() / u64::from(job.expected_tasks(job.pipeline.input_stage()));
    let under_way = job.pipeline.stages.iter().zip(&soft.stages).filter(|(_, soft)| soft.running > 0);
    let fuel_s = |it: Budget| u64::from(it.kernel_seconds.max(it.seal_seconds)) * u64::from(Budget::SLOWDOWN);
    let fuel_s = under_way.filter_map(|(stage, _)| stage.budget).map(fuel_s).max().unwrap_or(0);
    let input_s = (split_bytes / PATIENCE_SLOW_RATE)
        .min(PATIENCE_SLOW_MAX.as_secs())
        .max(split_bytes / PATIENCE_HOME_RATE);
    (PATIENCE_MIN + Duration::from_secs(input_s + fuel_s)) * (1 << soft.watch.doublings)
}

/// Whether such an attempt would take its job further than it has been. A task has only a few of these in each pass, unless somebody is
/// convicted.
pub(crate) fn is_new_work(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    let task = job.task(id);
    let is_unmade =
        task.status != OutputStatus::Current || state.stage(job.id, id.stage).pass.unmade.contains(&id.index);
    match kind {
        AttemptKind::Produce | AttemptKind::Restore => is_unmade,
        AttemptKind::Adjudicate => needs::needs_adjudication(job, id) || !task.auditors.is_empty(),
        // A spot check finishes no task, and a few get through each time that a stuck shuffle's mappers are made again.
        AttemptKind::Copy | AttemptKind::Prefetch | AttemptKind::SpotCheck => false,
        AttemptKind::Audit | AttemptKind::Seal | AttemptKind::Persist | AttemptKind::Publish => true,
    }
}

/// Whether the job waits for something that no step could bring: its input, its turn, room in the store, a worker, or the notaries.
fn is_excused(state: &State, job: &Job) -> bool {
    job.is_open()
        || job.waits_for_room()
        || !state.is_admitted(job.id)
        || state.fleet.ranked(job.id, SlotPool::Narrow).len() == 0
        || retry::are_notaries_out(state, job.id)
}

/// Lets time pass for a job, and takes the steps that are due.
pub(crate) fn tick(state: &mut State, ledger: &Ledger, job: &Job) {
    let soft = &state.jobs[&job.id];
    let elapsed = state.now - soft.watch.looked_at.max(soft.opened);
    // An earlier leader's runners may still be on their way here.
    if state.is_expecting_runners() {
        return;
    }
    if is_excused(state, job) {
        let (now, watch) = (state.now, &mut state.job_mut(job.id).watch);
        watch.looked_at = now;
        return;
    }
    if elapsed >= WATCH_PERIOD {
        look(state, ledger, job, elapsed);
    }
    help::start_helpers(state, job);
}

fn look(state: &mut State, ledger: &Ledger, job: &Job, elapsed: Duration) {
    let patience = patience(state, job);
    // A leader that was frozen has yet to hear what happened meanwhile.
    let elapsed = elapsed.min(patience / 4);
    let seen = arrivals::look(state, job, elapsed, patience / 2);
    let slowing = slowing(state, job);
    let (now, date, watch) = (state.now, state.date(), &mut state.job_mut(job.id).watch);
    if watch.spent == 0.0 && watch.alarm.is_none() {
        watch.moved_on = date.saturating_sub(elapsed.as_secs());
    }
    watch.looked_at = now;
    watch.spent += elapsed.div_duration_f64(patience * slowing);
    if watch.alarm.is_none() {
        watch.spent = (watch.spent - seen.paid_for.div_duration_f64(patience)).max(0.0);
    }
    if watch.spent >= 1.0 {
        take_next_step(state, ledger, job);
    }
    let watch = &state.jobs[&job.id].watch;
    if watch.alarm.is_some() {
        leave_out_holders(state, job, seen, patience * LEFT_OUT_PATIENCES);
    } else if watch.holds_readers && !is_anything_queued(state, job) {
        hold_readers(state, job, false);
    }
}

/// How many times as long the first step takes while readers say that bytes reach them, since a helper would take the uplinks from those.
/// This is all that a worker's word can do, and with the false alarms that it could feign anyway it has one limit.
fn slowing(state: &State, job: &Job) -> u32 {
    let watch = &state.jobs[&job.id].watch;
    let flowing_at = state.throughput.job(job.id).flowing_at;
    let is_flowing = !flowing_at.is_zero() && state.now <= flowing_at + 2 * state.rate_window();
    if is_flowing && watch.alarm.is_none() { 1 << (PATIENCE_DOUBLINGS_MAX - watch.doublings) } else { 1 }
}

fn take_next_step(state: &mut State, ledger: &Ledger, job: &Job) {
    let (now, watch) = (state.now, &mut state.job_mut(job.id).watch);
    let in_vain = watch.alarm.iter().map(|alarm| &alarm.step).filter(|step| !step.has_helped);
    let full: Vec<_> = in_vain.flat_map(|it| &it.failed).filter(|it| *it.1).map(|it| *it.0).collect();
    let step = watch.begin_step(now);
    if step >= 2 {
        let lacks_runners = is_anything_queued(state, job) || help::is_any_task_unattended(state, job);
        hold_readers(state, job, lacks_runners);
        if lacks_runners {
            end_waiting_attempts(state, job);
        }
    }
    if step >= 3 && !full.is_empty() {
        full.iter().for_each(|&notary| eviction::make_room(state, ledger, notary, job.id, u64::MAX));
        for mappers in passes::divisible_stages(job) {
            if let Some(half) =
                passes::half(state, job, mappers).filter(|_| may_halving_help(state, job, mappers, &full))
            {
                step::passes::begin(state, job, mappers, half);
            }
        }
    }
    note_soon(state);
}

/// A narrower pass shrinks only the mappers' outputs. That is no use if nobody needs those, and the `full` notaries have none.
fn may_halving_help(state: &State, job: &Job, mappers: u8, full: &[NodeId]) -> bool {
    let mut reducers = job.pipeline.consumers(TaskId::new(mappers, 0));
    reducers.any(|it| !job.task(it).proven && !state.task(job.id, it).is_held)
        || full.iter().filter_map(|&it| state.fleet.get(it)).any(|it| it.held_bytes_of(job.id, mappers) > 0)
}

fn is_anything_queued(state: &State, job: &Job) -> bool {
    state.jobs[&job.id].queues.iter().any(|queue| !queue.is_empty())
}

fn hold_readers(state: &mut State, job: &Job, holds: bool) {
    if std::mem::replace(&mut state.job_mut(job.id).watch.holds_readers, holds) && !holds {
        let shuffles = (0..job.stages.len() as u8).filter(|&stage| job.feeds_a_shuffle(stage));
        let readers = shuffles.flat_map(|mappers| job.pipeline.consumers(TaskId::new(mappers, 0)));
        state.dirty.extend(readers.map(|reader| (job.id, reader)));
    }
}

/// Ends the attempts that read an output which nobody holds. They may have the very room that it needs.
fn end_waiting_attempts(state: &mut State, job: &Job) {
    let is_waiting = |it: &&AttemptState| {
        it.job == job.id
            && it.fetched.is_none()
            && !it.is_reported
            && !backstop::is_rescuer(state, it)
            && !needs::can_fetch(state, job, it.task, it.kind)
    };
    let waiting = state.attempts.values().filter(is_waiting);
    for (id, task, worker) in
        waiting.map(|it| (it.id, it.task, it.account.and(Some(it.runner)))).collect::<Vec<_>>()
    {
        state.end_attempt(id);
        // It queues as a first try again. Its worker keeps what it has fetched for as long as there is room.
        let soft = state.task_mut(job.id, task);
        (soft.was_tried, soft.last_worker) = (!soft.attempts.is_empty(), worker.or(soft.last_worker));
        state.job_mut(job.id).watch.alarm.iter_mut().for_each(|alarm| alarm.has_intervened = true);
    }
    state.job_mut(job.id).forget_back_offs();
}

/// Has the job go on as if the PCs that keep these reads waiting had been switched off. The notary may be the one at fault, so that
/// begins with a few accounts, and doubles with each step.
fn leave_out_holders(state: &mut State, job: &Job, seen: Seen, span: Duration) {
    let mappers = job.pipeline.stage(job.pipeline.input_stage()).tasks as usize;
    let few = state.fleet.eligible_accounts().len().min(mappers) / UNBELIEVED_ONE_IN as usize;
    for account in seen.withholders {
        let is_new = !state.jobs[&job.id].watch.is_left_out(account, state.now);
        let step = step_mut(state, job);
        let allowed = few.max(LEFT_OUT_PER_STEP_MIN).saturating_mul(2usize.saturating_pow(step.number - 1));
        if !is_new || step.accounts_left_out < allowed {
            step.accounts_left_out += usize::from(is_new);
            leave_out(state, job, account, span);
        }
    }
    // Their places go to tasks that can be helped.
    for id in seen.starved {
        if let Some(&AttemptState { task, kind, .. }) =
            state.attempts.get(&id).filter(|it| is_helper(state, it))
        {
            state.job_mut(job.id).watch.arrivals.reads.remove(&(task, kind));
            state.end_attempt(id);
        }
    }
}

fn leave_out(state: &mut State, job: &Job, account: AccountId, span: Duration) {
    for worker in state.fleet.of_account(account).map(RunnerState::id).collect::<Vec<_>>() {
        state.fleet.penalize(worker, state.now, Duration::ZERO);
        eviction::evict(state, worker, job.id);
    }
    let (until, watch) = (state.now + span, &mut state.job_mut(job.id).watch);
    watch.left_out.insert(account, until);
    watch.arrivals.unpaid.remove(&account);
    watch.alarm.iter_mut().for_each(|alarm| alarm.has_intervened = true);
}

fn step_mut<'a>(state: &'a mut State, job: &Job) -> &'a mut Step {
    &mut state.job_mut(job.id).watch.alarm.as_mut().expect("steps are taken only during an alarm").step
}

/// The ledger has taken an attempt's outcome. That ends a standstill, unless it is only the notaries' help that moves the job.
pub(crate) fn note_outcome(state: &mut State, job: &Job, id: AttemptId) {
    let AttemptState { task, kind, started, is_new_work, .. } = state.attempts[&id];
    let (rivals, patience) = (state.task(job.id, task).attempts.clone(), patience(state, job));
    let (now, watch) = (state.now, &mut state.job_mut(job.id).watch);
    let is_helper = watch.helpers.contains(&id);
    if is_new_work && !is_helper && matches!(kind, AttemptKind::Produce | AttemptKind::Restore) {
        watch.helpers.retain(|helper| !rivals.contains(helper));
    }
    if let Some(alarm) = &mut watch.alarm {
        let is_shuffled = job.pipeline.shuffled_from(task.stage).is_some();
        let mut origins = job.pipeline.producers(task).take_while(|_| !is_shuffled).chain([task]);
        // The policies too give tasks to notaries, one by one.
        let stands_in = kind == AttemptKind::Adjudicate;
        if is_helper || stands_in || origins.any(|it| alarm.helped.contains(&it)) {
            let is_first = alarm.helped.insert(task);
            if is_helper && job.feeds_a_shuffle(task.stage) {
                alarm.readers_due = now + patience / 2;
            }
            alarm.step.has_helped |= is_new_work || (is_helper || stands_in) && is_first;
            if alarm.step.to_help.is_empty() {
                alarm.step.list_at = now;
            }
            return;
        }
    }
    if is_new_work {
        let was_noted = watch.alarm.is_some();
        let was_only_slow = watch.alarm.as_ref().is_some_and(|alarm| {
            let had_its_inputs = alarm.helped.first().is_none_or(|first| first.stage >= task.stage);
            started < alarm.raised && had_its_inputs && !alarm.has_intervened
        });
        watch.reset(was_only_slow);
        if was_noted {
            note_soon(state);
        }
    }
}

/// Whether an alarm has started this attempt.
pub(crate) fn is_helper(state: &State, attempt: &AttemptState) -> bool {
    state.jobs[&attempt.job].watch.helpers.contains(&attempt.id)
}

/// A helper has been given up. Unless its holders may be the cause, its notary gets no other in this step.
pub(crate) fn note_failure(state: &mut State, id: AttemptId, failure: FailureKind, lacked_room: bool) {
    let AttemptState { job, runner, .. } = state.attempts[&id];
    if let Some(alarm) = &mut state.job_mut(job).watch.alarm
        && !matches!(failure, FailureKind::InputsUnreachable | FailureKind::InputsLost)
    {
        *alarm.step.failed.entry(runner).or_default() |= lacked_room;
    }
}

fn note_soon(state: &mut State) {
    state.note_waits_at = state.note_waits_at.min(state.now + NOTE_PERIOD_MIN);
}
