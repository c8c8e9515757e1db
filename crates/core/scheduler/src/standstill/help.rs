//! What notaries do for a job that stands still. They are given it directly, since the queues may be what is stuck.

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::AttemptKind;

use super::step_mut;
use crate::{
    params::{HEAD_START, HELPERS_MIN, HELPERS_PER_NOTARY, HOSTILE_ONE_IN, SCANNED_MAX, WATCH_PERIOD},
    policy::needs::{self, Readiness, TaskNeeds},
    rescue::{Guard, Rescue},
    state::{Alarm, AttemptState, Awaited, RunnerState, SlotPool, State, Step},
};

/// Brings up to date which helpers are at work, and what further ones could do.
pub(crate) fn list_tasks(state: &mut State, job: &Job) {
    let helpers = &mut state.jobs.get_mut(&job.id).expect("it is active").watch.helpers;
    helpers.retain(|id| state.attempts.contains_key(id));
    let Some(alarm) = &state.jobs[&job.id].watch.alarm else { return };
    if state.now >= alarm.step.list_at {
        let listed = (tasks_to_help(state, job, alarm), state.now + WATCH_PERIOD);
        let step = step_mut(state, job);
        (step.to_help, step.list_at) = listed;
    }
}

/// The next helper to start. A few are kept at work for as long as an alarm lasts.
pub(crate) fn next(state: &mut State, job: &Job) -> Option<Rescue> {
    state.jobs[&job.id].watch.alarm.as_ref()?;
    // Their reads must take little of the uplinks, in case those are only slow.
    let of_fleet = HELPERS_MIN.max(state.fleet.eligible_accounts().len() / HOSTILE_ONE_IN as usize);
    let most = of_fleet.min(HELPERS_PER_NOTARY * state.fleet.ranked(job.id, SlotPool::Notary).len());
    while state.jobs[&job.id].watch.helpers.len() < most
        && let Some((task, kind)) = step_mut(state, job).to_help.pop()
    {
        let alarm = state.jobs[&job.id].watch.alarm.as_ref()?;
        if help_for(state, job, task, alarm) == Some(kind)
            && let Some(runner) = choose_notary(state, job, task, &alarm.step)
        {
            step_mut(state, job).tried.insert((task, kind));
            return Some(Rescue::Run { task, kind, runner, by: Guard::RuleOfProgress });
        }
    }
    None
}

/// The tasks of a stage that the job waits for: those that the ledger names, and those whose outputs have to be made again.
fn wanted<'a>(state: &'a State, job: &'a Job, stage: u8) -> impl Iterator<Item = TaskId> {
    let soft = state.stage(job.id, stage);
    let to_run = (0..).zip(&soft.tasks).take_while(|_| soft.wanting > 0).filter(|(_, it)| it.wants_inputs);
    let unawaited = to_run.map(|(index, _)| index).filter(|&index| soft.waits.awaited(index).is_none());
    soft.waits.tasks().chain(unawaited).map(move |index| TaskId::new(stage, index))
}

/// Whether some task could be run now, and nobody is at it.
pub(super) fn is_any_task_unattended(state: &State, job: &Job) -> bool {
    (0..job.stages.len() as u8).flat_map(|stage| wanted(state, job, stage)).any(|id| {
        state.task(job.id, id).attempts.is_empty()
            && TaskNeeds::of(state, job, id).run.is_some_and(|kind| needs::can_fetch(state, job, id, kind))
    })
}

/// Last come the tasks that have all their inputs, and whose end frees most room. The first step begins with a stage's last tasks, since
/// its first may be about to finish after all.
fn tasks_to_help(state: &State, job: &Job, alarm: &Alarm) -> Vec<(TaskId, AttemptKind)> {
    let with_help = |id| Some((id, help_for(state, job, id, alarm)?));
    let of_stage = |stage| wanted(state, job, stage).filter_map(with_help).take(SCANNED_MAX);
    let mut tasks: Vec<_> = (0..job.stages.len() as u8).flat_map(of_stage).collect();
    if alarm.step.number > 1 {
        tasks.reverse();
    }
    tasks.sort_by_cached_key(|&(id, kind)| (needs::can_fetch(state, job, id, kind), id.stage));
    tasks
}

/// What a notary could do for a task, unless that has been tried in this step.
fn help_for(state: &State, job: &Job, id: TaskId, alarm: &Alarm) -> Option<AttemptKind> {
    let needs = TaskNeeds::of(state, job, id);
    let is_queued_for_notaries = |&kind: &AttemptKind| {
        SlotPool::of(job, id, kind) == SlotPool::Notary
            && needs::start(state, job, id, kind) == Readiness::Now
    };
    let run = || is_to_be_run(state, job, id, needs, alarm).then_some(AttemptKind::Adjudicate);
    needs
        .kinds()
        .find(is_queued_for_notaries)
        .or_else(run)
        .filter(|&kind| !alarm.step.tried.contains(&(id, kind)))
}

fn is_to_be_run(state: &State, job: &Job, id: TaskId, needs: TaskNeeds, alarm: &Alarm) -> bool {
    let awaited = state.stage(job.id, id.stage).waits.awaited(id.index);
    let has_time_left = job.pipeline.shuffled_from(id.stage).is_some() && state.now < alarm.readers_due;
    if has_time_left || !needs::is_ready(state, job, id, AttemptKind::Adjudicate) {
        return false;
    }
    // A notary that has the task may itself be what is stuck, unless the notaries say what they lack.
    if alarm.step.is_last_resort
        && !alarm.step.has_helped
        && state.jobs[&job.id].outage.as_ref().is_none_or(|it| !it.is_from_notary)
    {
        return needs.run.is_some() || awaited.is_some();
    }
    let is_in_hand = |it: &AttemptState| {
        let is_new = it.started > alarm.raised.max(state.reconnect_time());
        it.kind == AttemptKind::Adjudicate || is_new && state.now < it.started + HEAD_START
    };
    (needs.run.is_some() || awaited == Some(Awaited::Audits))
        && !state.attempts_at(job.id, id).any(is_in_hand)
}

fn choose_notary(state: &State, job: &Job, id: TaskId, step: &Step) -> Option<NodeId> {
    let helpers = &state.jobs[&job.id].watch.helpers;
    let is_able = |notary: &&RunnerState| {
        !step.failed.contains_key(&notary.id())
            && state
                .attempts_at(job.id, id)
                .all(|it| (it.runner, it.kind) != (notary.id(), AttemptKind::Adjudicate))
    };
    let notaries = state.fleet.ranked(job.id, SlotPool::Notary).filter(is_able);
    notaries
        .min_by_key(|it| (it.is_cut_off(), it.attempts.intersection(helpers).count()))
        .map(RunnerState::id)
}
