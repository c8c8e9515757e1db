//! Carrying out the [rescues](crate::rescue) that the backstop and the rule of progress call for.

use std::time::Duration;

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{AccountId, Job, Ledger};
use assay_protocol::AttemptKind;
use rand::Rng;

use super::{attempts, eviction};
use crate::{
    backstop,
    policy::{needs, passes},
    rescue::{Guard, Rescue},
    standstill,
    state::{AttemptState, RunnerState, State},
    waste::DiscardRule,
};

/// Lets time pass for a job's tasks, and rescues those that are overdue.
pub(crate) fn overdue_tasks(
    state: &mut State,
    rng: &mut impl Rng,
    ledger: &Ledger,
    job: &Job,
    elapsed: Duration,
) {
    for rescue in backstop::tick(state, rng, job, elapsed) {
        carry_out(state, ledger, job, rescue);
    }
}

/// Lets time pass for a job as a whole, and rescues it if it stands still.
pub(crate) fn still_job(state: &mut State, ledger: &Ledger, job: &Job) {
    let Some(rescues) = standstill::tick(state, job) else { return };
    for rescue in rescues {
        carry_out(state, ledger, job, rescue);
    }
    // What a helper can do depends on all that has been done so far.
    standstill::help::list_tasks(state, job);
    while let Some(rescue) = standstill::help::next(state, job) {
        carry_out(state, ledger, job, rescue);
    }
}

fn carry_out(state: &mut State, ledger: &Ledger, job: &Job, rescue: Rescue) {
    match rescue {
        Rescue::Run { task, kind, runner, by } => run(state, job, task, kind, runner, by),
        Rescue::LeaveOut(account) => leave_out(state, job, account),
        Rescue::EndHelper(id) => {
            if let Some(&AttemptState { task, kind, .. }) = state.attempts.get(&id) {
                state.job_mut(job.id).watch.arrivals.reads.remove(&(task, kind));
                state.end_attempt(id);
            }
        }
        Rescue::EndWaiting => end_waiting_attempts(state, job),
        Rescue::MakeRoom(full) => make_room(state, ledger, job, &full),
    }
}

fn run(state: &mut State, job: &Job, task: TaskId, kind: AttemptKind, runner: NodeId, by: Guard) {
    let attempt = attempts::assign(state, job, task, kind, runner);
    let soft = state.job_mut(job.id);
    match by {
        Guard::Backstop => {
            let rescue = soft.stage_mut(task.stage).waits.rescues.get_mut(&task.index);
            rescue.into_iter().for_each(|rescue| rescue.attempts.push(attempt));
        }
        Guard::RuleOfProgress => _ = soft.watch.helpers.insert(attempt),
    }
    state.dirty.insert((job.id, task));
    state.rescues += 1;
}

fn leave_out(state: &mut State, job: &Job, account: AccountId) {
    for worker in state.fleet.of_account(account).map(RunnerState::id).collect::<Vec<_>>() {
        state.fleet.penalize(worker, state.now, Duration::ZERO);
        eviction::evict(state, worker, job.id, DiscardRule::LeftOut, format!("{account:?}"));
    }
}

fn end_waiting_attempts(state: &mut State, job: &Job) {
    let is_waiting = |it: &&AttemptState| {
        it.job == job.id
            && it.fetched.is_none()
            && !it.is_reported
            && !state.is_rescuer(it)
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

fn make_room(state: &mut State, ledger: &Ledger, job: &Job, full: &[NodeId]) {
    full.iter().for_each(|&notary| eviction::make_room(state, ledger, notary, job.id, u64::MAX));
    for mappers in passes::divisible_stages(job) {
        let half = passes::half(state, job, mappers);
        if let Some(half) = half.filter(|_| passes::may_halving_help(state, job, mappers, full)) {
            super::passes::change(
                state,
                job,
                mappers,
                half,
                DiscardRule::PassHalvedAtStandstill,
                full.first().copied(),
            );
        }
    }
}
