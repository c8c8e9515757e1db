//! Ordering the second runs that `policy::redo` decides on. Apart from the rescues, nothing else has work done twice.

use std::{collections::BTreeSet, time::Duration};

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{Job, Ledger};
use assay_protocol::{AttemptId, AttemptKind};

use super::{attempts, probation, withheld};
use crate::{
    policy::{
        estimate, needs, outsized, pace,
        placement::{self, Placement, Share},
        reach,
        redo::{attempts as lateness, cut_off, idle_lines, notaries, outputs},
        retry, seals,
    },
    state::{AttemptState, Queued, ReadProgress, RunnerState, SlotPool, State},
    waste::{self, DiscardRule, Outputs},
};

pub(super) fn tick(state: &mut State, ledger: &Ledger, reviewed: &BTreeSet<NodeId>) {
    let silent = state.fleet.those(reviewed).filter(|runner| runner.suspect_since.is_some());
    for runner in silent.map(RunnerState::id).collect::<Vec<_>>() {
        copy_silent_outputs(state, ledger, runner);
    }
    for job in state.active_jobs(ledger) {
        let stages = 0..job.stages.len() as u8;
        // A pass is planned for all of every disk, which leaves no room for twins.
        if state.is_admitted(job.id) && !state.jobs[&job.id].has_passes() {
            stages.clone().filter(|&it| job.feeds_a_shuffle(it)).for_each(|it| place_twins(state, job, it));
        }
        if retry::are_notaries_out(state, job.id) {
            state.job_mut(job.id).notaries_out_at = state.now;
        } else if !job.is_open() {
            // Until an input is closed no holder keeps the job waiting, however far behind it is.
            for mappers in stages.clone().filter(|&it| job.feeds_a_shuffle(it)) {
                for id in cut_off::readers(state, job, mappers) {
                    give_rival(state, ledger, job, id, outputs::unnoticed_time(state));
                }
            }
            stages.for_each(|stage| copy_slow_outputs(state, job, stage));
        }
    }
    // Oldest first, so that those get the rivals when the budget is short.
    for id in state.attempts.keys().copied().collect::<Vec<_>>() {
        if let Some(job) = state.attempts.get(&id).and_then(|attempt| ledger.running_job(attempt.job)) {
            if state.attempts[&id].pool == SlotPool::Notary {
                if notaries::is_lagging(state, job, &state.attempts[&id]) {
                    state.mark_late(id);
                }
                withheld::review(state, ledger, job, id);
            }
            if state.attempts.contains_key(&id) {
                review_attempt(state, ledger, job, id);
            }
        }
    }
}

fn place_twins(state: &mut State, job: &Job, stage: u8) {
    let are_free = idle_lines::are_twins_free(state, job, stage);
    if !are_free && state.stage(job.id, stage).demand.active().len() == 0 {
        return;
    }
    for task in (0..job.pipeline.stage(stage).tasks).map(|index| TaskId::new(stage, index)) {
        let soft = state.task(job.id, task);
        if soft.is_redealt || !soft.is_held || !needs::can_fetch(state, job, task, AttemptKind::Produce) {
            continue;
        }
        let relief_bytes = idle_lines::relief_bytes(state, job, task);
        let queued = Queued::urgent(task, AttemptKind::Produce);
        if (are_free || relief_bytes.is_some())
            && let Placement::Assign(worker) =
                placement::choose(state, job, SlotPool::Narrow, queued, Share::NONE)
        {
            let holder = state.holders(job, task).next().map(RunnerState::id);
            if let Some((holder, bytes)) = holder.zip(relief_bytes) {
                state.fleet.update(holder, |holder| holder.uplink.add_unsent(-bytes));
                state.throughput.take_idle_worker();
            }
            state.task_mut(job.id, task).is_redealt = true;
            attempts::assign(state, job, task, AttemptKind::Produce, worker);
        }
    }
}

fn copy_silent_outputs(state: &mut State, ledger: &Ledger, runner: NodeId) {
    for (job, task) in state.holdings_of(runner) {
        if let Some(job) =
            state.running_job(ledger, job).filter(|it| outputs::are_holders_silent(state, it, task))
        {
            let inputs =
                format!("task {task:?} takes {:.1} s", estimate::quickest_attempt_s(state, job, task.stage));
            waste::note(
                state,
                DiscardRule::RemadeForSilence,
                Outputs::of_task(job.id, task).on(runner),
                inputs,
            );
            state.fleet.penalize(runner, state.now, Duration::ZERO);
            state.stage_mut(job.id, task.stage).speculated += 1;
            state.task_mut(job.id, task).wants_copy = true;
            state.dirty.insert((job.id, task));
        }
    }
}

/// Asks for another copy of each awaited output whose holders have been too slow for too long.
fn copy_slow_outputs(state: &mut State, job: &Job, stage: u8) {
    let mut last_judged = None;
    for index in state.stage(job.id, stage).demand.active().collect::<Vec<_>>() {
        let id = TaskId::new(stage, index);
        if state
            .stage(job.id, stage)
            .demand
            .of(index)
            .is_yet_to_be_asked_for(outsized::may_be_announced(job, id))
        {
            state.task_mut(job.id, id).unasked_at = state.now;
        }
        let is_candidate = state.task(job.id, id).is_held && !state.task(job.id, id).wants_copy;
        // The first member that a joint seal lacks stands for all that would be redone with it.
        let redone = seals::redone_for_a_copy(state, job, id);
        let is_lacked = is_candidate && state.stage(job.id, stage).demand.of(index).readers > 0;
        if redone != id && (!is_lacked || last_judged.replace(redone) == Some(redone)) {
            continue;
        }
        let is_slow = is_candidate && outputs::are_holders_slow(state, job, id);
        let (step, window) = (state.now - state.last_tick, state.rate_window());
        let soft = state.task(job.id, id);
        // Being away, or not yet measured, makes up for nothing.
        if !is_slow && (!soft.is_held || state.now < soft.held_since + outputs::unnoticed_time(state)) {
            continue;
        }
        let slow_for = &mut state.task_mut(job.id, redone).slow_for;
        // The first sign of slowness comes at the end of a whole window of it.
        *slow_for = if is_slow { window.max(*slow_for + step) } else { slow_for.saturating_sub(step) };
        let waited = *slow_for;
        if is_slow && outputs::has_waited_enough(state, job, redone.stage, waited) {
            if redone != id {
                copy_with_sealer(state, job, redone, id);
            }
            ask_for_copy(state, job, id, waited);
        }
    }
}

/// Marks a sealer to be run again elsewhere, with all its members that have only the holders of this `slow` one.
fn copy_with_sealer(state: &mut State, job: &Job, sealer: TaskId, slow: TaskId) {
    let holders: Vec<_> = state.holders(job, slow).map(RunnerState::id).collect();
    for id in job.pipeline.consumers(sealer).chain([sealer]) {
        if state.holders(job, id).all(|it| holders.contains(&it.id())) {
            holders.iter().for_each(|&holder| state.avoid(job.id, id, holder));
            state.task_mut(job.id, id).wants_copy = true;
            state.dirty.insert((job.id, id));
        }
    }
    let (holder, accounts) =
        (state.holders(job, slow).find_map(|it| it.account), state.fleet.eligible_accounts().len());
    state.stage_mut(job.id, sealer.stage).count_speculation(holder, accounts);
}

/// Marks an output to be made again elsewhere, and puts its holders on probation.
fn ask_for_copy(state: &mut State, job: &Job, id: TaskId, waited: Duration) {
    let share =
        state.stage(job.id, id.stage).demand.of(id.index).believed(outsized::may_be_announced(job, id));
    let bytes = job.task(id).output.as_ref().map_or(0, |output| output.bytes) as f64;
    let unsent = estimate::unsent_share(state, job, id);
    for holder in state.holders(job, id).map(RunnerState::id).collect::<Vec<_>>() {
        state.avoid(job.id, id, holder);
        state.fleet.penalize(holder, state.now, waited);
        state.throughput.relieve(job.id, holder, share * bytes, unsent * bytes);
        state.fleet.update(holder, |holder| holder.uplink.add_unsent(-unsent * bytes));
    }
    probation::excuse_readers(state, job, id);
    // A notary that receives nothing may be the one that is cut off, so another tries, and measures the holders afresh.
    let is_starved = |it: &&AttemptState| {
        it.pool == SlotPool::Notary
            && !it.kind.runs_kernel()
            && it.reading.as_ref().is_some_and(ReadProgress::is_making_no_progress)
    };
    let runs = job.pipeline.consumers(id).flat_map(|reader| state.attempts_at(job.id, reader));
    let runs = runs.filter(|it| reach::is_run_cut_off(state, job, it) && !state.is_rescuer(it));
    let reads = seals::reading_tasks(job, id).flat_map(|task| state.attempts_at(job.id, task));
    let reads = reads.filter(|it| it.reading.as_ref().is_some_and(|reading| reading.stage == id.stage));
    let starved = reads.filter(is_starved).chain(runs);
    for (attempt, task, notary) in starved.map(|it| (it.id, it.task, it.runner)).collect::<Vec<_>>() {
        state.avoid(job.id, task, notary);
        state.end_attempt(attempt);
    }
    state.throughput.take_idle_worker();
    let holder = state.holders(job, id).find_map(|it| it.account);
    let accounts = state.fleet.eligible_accounts().len();
    state.stage_mut(job.id, id.stage).count_speculation(holder, accounts);
    state.task_mut(job.id, id).wants_copy = true;
    state.dirty.insert((job.id, id));
}

/// Moves an attempt's clock, and gives the task a rival if the attempt has run late.
fn review_attempt(state: &mut State, ledger: &Ledger, job: &Job, id: AttemptId) {
    let attempt = &state.attempts[&id];
    let AttemptState { task, kind, runner, .. } = *attempt;
    let is_on_a_staller = lateness::waits_on_a_staller(state, job, attempt);
    if (is_on_a_staller
        || idle_lines::is_misplaced(state, job, attempt)
        || pace::is_too_early(state, job, attempt))
        && !state.is_rescuer(attempt)
    {
        if is_on_a_staller {
            state.avoid(job.id, task, runner);
        }
        state.end_attempt(id);
        let soft = state.task_mut(job.id, task);
        soft.is_redealt = true;
        // It queues as a first try again.
        soft.was_tried = !soft.attempts.is_empty();
        return;
    }
    let is_fetching = attempt.fetched.is_none() && !attempt.is_reported && !state.is_expecting_runners();
    if is_fetching && needs::lacks_input_from_a_pass(state, job, task, kind) && !state.is_rescuer(attempt) {
        return state.end_attempt(id);
    }
    let has_waited_for_repair = attempt.has_waited_for_repair
        || lateness::unhindered_since(state, job, attempt).is_some()
            && !needs::can_fetch(state, job, task, kind);
    let is_overtaken = lateness::is_overtaken(state, attempt);
    let clock_start = lateness::clock_start_after_pause(state, job, attempt);
    state.attempts.entry(id).and_modify(|attempt| {
        attempt.has_waited_for_repair = has_waited_for_repair;
        attempt.is_overtaken = is_overtaken;
        attempt.clock_start = clock_start;
    });
    let Some(waited) = lateness::lateness(state, job, &state.attempts[&id]) else { return };
    if !has_waited_for_repair && lateness::has_silent_input(state, job, task) {
        state.attempts.entry(id).and_modify(|attempt| attempt.has_waited_for_repair = true);
        return;
    }
    give_rival(state, ledger, job, id, waited);
}

/// Stops counting on an attempt that has been `waited` for in vain, and blames its worker.
fn give_rival(state: &mut State, ledger: &Ledger, job: &Job, id: AttemptId, waited: Duration) {
    let AttemptState { task, kind, runner, account, .. } = state.attempts[&id];
    let accounts = state.fleet.eligible_accounts().len();
    state.stage_mut(job.id, task.stage).count_speculation(account, accounts);
    if kind == AttemptKind::Audit {
        state.fleet.update(runner, |runner| runner.audits_missed = runner.audits_missed.saturating_add(1));
        // An auditor can have no rival, because only the ledger's draw may name one.
        return attempts::end_late_or_given_up(state, ledger, id);
    }
    attempts::count_failure(state, job, id);
    probation::blame_lateness(state, job, id, waited);
    let soft = state.task_mut(job.id, task);
    soft.late_attempts = soft.late_attempts.saturating_add(1);
    // Until some task of the stage has finished, its time is a guess.
    let is_sure = state.stage(job.id, task.stage).last_finished.is_some();
    state.fleet.update(runner, |runner| runner.is_stalling |= is_sure);
    state.mark_late(id);
}
