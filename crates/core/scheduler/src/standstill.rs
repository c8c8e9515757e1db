//! The rule of progress: **a job that has stopped moving is noticed within minutes, and made to move.**
//!
//! The policies predict that room will come and that waits will end. This checks that they do, and uses none of their estimates.
//! A job *moves* when the ledger takes an outcome that is [new work](is_new_work), or when a notary receives bytes from a worker that it has not had.
//! Making a lost output again is no movement, or churn would hide every standstill. Nor is a spot check, or a notary's run of what workers should have run.
//!
//! Each time that it has stood still for its [`patience`], it takes one more step in [the sequence of rescues](crate::rescue), beginning with the
//! notaries' [help]. The earlier steps go on.
//!
//! Slow work cannot be told from stuck work, so a step takes nothing from a worker unless a notary has seen that worker fail, or all
//! milder steps have. A false alarm doubles the patience. Auditors are never drawn again: a notary's run ends their audit.

mod arrivals;
pub(crate) mod help;
pub(crate) mod note;

use std::time::Duration;

use assay_dataflow::{Budget, TaskId};
use assay_ledger::{Job, OutputStatus};
use assay_protocol::{AttemptId, AttemptKind, FailureKind};

use self::arrivals::Seen;
use crate::{
    params::{
        HOSTILE_ONE_IN, LEFT_OUT_PER_STEP_MIN, OVERDUE_MIN, PATIENCE_DOUBLINGS_MAX, PATIENCE_HOME_RATE,
        PATIENCE_SLOW_MAX, PATIENCE_SLOW_RATE, PROBATION_FACTOR, WATCH_PERIOD,
    },
    policy::{needs, retry},
    rescue::Rescue,
    state::{AttemptState, SlotPool, State, Step},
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
    (OVERDUE_MIN + Duration::from_secs(input_s + fuel_s)) * (1 << soft.watch.doublings)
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

/// Lets time pass for a job, and returns the rescues that are due, but for the notaries' [help]. `None` if no time passes for it.
pub(crate) fn tick(state: &mut State, job: &Job) -> Option<Vec<Rescue>> {
    let soft = &state.jobs[&job.id];
    let elapsed = state.now - soft.watch.looked_at.max(soft.opened);
    // An earlier leader's runners may still be on their way here.
    if state.is_expecting_runners() {
        return None;
    }
    if is_excused(state, job) {
        let (now, watch) = (state.now, &mut state.job_mut(job.id).watch);
        watch.looked_at = now;
        return None;
    }
    Some(if elapsed >= WATCH_PERIOD { look(state, job, elapsed) } else { Vec::new() })
}

fn look(state: &mut State, job: &Job, elapsed: Duration) -> Vec<Rescue> {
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
    let mut due = if watch.spent >= 1.0 { next_step(state, job) } else { Vec::new() };
    let watch = &state.jobs[&job.id].watch;
    if watch.alarm.is_some() {
        let starved = seen.starved.iter().copied().filter(|id| watch.helpers.contains(id));
        let starved: Vec<_> = starved.map(Rescue::EndHelper).collect();
        due.extend(holders_to_leave_out(state, job, seen, patience * PROBATION_FACTOR));
        due.extend(starved);
    } else if watch.holds_readers && !is_anything_queued(state, job) {
        hold_readers(state, job, false);
    }
    due
}

/// How many times as long the first step takes while readers say that bytes reach them, since a helper would take the uplinks from those.
/// This is all that a worker's word can do, and with the false alarms that it could feign anyway it has one limit.
fn slowing(state: &State, job: &Job) -> u32 {
    let watch = &state.jobs[&job.id].watch;
    let flowing_at = state.throughput.job(job.id).flowing_at;
    let is_flowing = !flowing_at.is_zero() && state.now <= flowing_at + 2 * state.rate_window();
    if is_flowing && watch.alarm.is_none() { 1 << (PATIENCE_DOUBLINGS_MAX - watch.doublings) } else { 1 }
}

fn next_step(state: &mut State, job: &Job) -> Vec<Rescue> {
    let (now, watch) = (state.now, &mut state.job_mut(job.id).watch);
    let in_vain = watch.alarm.iter().map(|alarm| &alarm.step).filter(|step| !step.has_helped);
    let full: Vec<_> = in_vain.flat_map(|it| &it.failed).filter(|it| *it.1).map(|it| *it.0).collect();
    let (step, mut due) = (watch.begin_step(now), Vec::new());
    if step >= 2 {
        let lacks_runners = is_anything_queued(state, job) || help::is_any_task_unattended(state, job);
        hold_readers(state, job, lacks_runners);
        due.extend(lacks_runners.then_some(Rescue::EndWaiting));
    }
    if step >= 3 && !full.is_empty() {
        due.push(Rescue::MakeRoom(full));
    }
    state.note_waits_soon();
    due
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

/// The accounts that keep these reads waiting. The notary may be the one at fault, so that begins with a few, and doubles with each step.
fn holders_to_leave_out(state: &mut State, job: &Job, seen: Seen, span: Duration) -> Vec<Rescue> {
    let mappers = job.pipeline.stage(job.pipeline.input_stage()).tasks as usize;
    let few = state.fleet.eligible_accounts().len().min(mappers) / HOSTILE_ONE_IN as usize;
    let mut due = Vec::new();
    for account in seen.withholders {
        let is_new = !state.jobs[&job.id].watch.is_left_out(account, state.now);
        let step = step_mut(state, job);
        let allowed = few.max(LEFT_OUT_PER_STEP_MIN).saturating_mul(2usize.saturating_pow(step.number - 1));
        if !is_new || step.accounts_left_out < allowed {
            step.accounts_left_out += usize::from(is_new);
            let until = state.now + span;
            state.job_mut(job.id).watch.leave_out(account, until);
            due.push(Rescue::LeaveOut(account));
        }
    }
    due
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
            state.note_waits_soon();
        }
    }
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
