//! All that happens because time passes.

use std::time::Duration;

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{Job, Ledger};
use assay_protocol::{AttemptId, AttemptKind, FetchCapability, ToRunner};

use super::{attempts, eviction::discard_spare_copies, presence, probation};
use crate::{
    Effect, backstop,
    params::{TICK_EACH, TICK_MIN},
    policy::{audits, estimate, eviction, inflow, needs, reach, retry, silence, speculation, sybils},
    state::{AttemptState, ReadProgress, RunnerState, SlotPool, State},
    throughput::measure,
};

pub(super) fn run(state: &mut State, ledger: &Ledger) {
    review_runners(state, ledger);
    state.dirty.append(&mut state.parked);
    let outputs = measure::run(state, ledger);
    for job in state.active_jobs(ledger) {
        for stage in 0..job.stages.len() as u8 {
            state.stage_mut(job.id, stage).shares = None;
            if state.is_admitted(job.id) {
                attempts::place_twins(state, job, stage);
            }
        }
        if retry::are_notaries_out(state, job.id) {
            state.job_mut(job.id).notaries_out_at = state.now;
        } else if !job.is_open() {
            // Until an input is closed no holder keeps the job waiting, however far behind it is.
            (0..job.stages.len() as u8).for_each(|stage| copy_slow_outputs(state, job, stage));
        }
    }
    // Oldest first, so that those get the rivals when the budget is short.
    for id in state.attempts.keys().copied().collect::<Vec<_>>() {
        review_attempt(state, ledger, id);
    }
    let visited = state.fleet.iter().len() + state.attempts.len() + outputs / 10;
    state.last_tick = state.now;
    state.next_tick = state.now + TICK_MIN.max(TICK_EACH * visited as u32);
}

/// Drops runners that have stayed away, releases those that may leave, and applies the limits on disks and accounts.
fn review_runners(state: &mut State, ledger: &Ledger) {
    let those = |state: &State, test: &dyn Fn(&RunnerState) -> bool| -> Vec<NodeId> {
        state.fleet.iter().filter(|runner| test(runner)).map(RunnerState::id).collect()
    };
    for id in those(state, &|runner| presence::has_lease_ended(runner, state.now)) {
        presence::remove(state, ledger, id);
    }
    for id in those(state, &|runner| runner.suspect_since.is_some()) {
        presence::copy_overdue_outputs(state, ledger, id);
    }
    let is_needed =
        |(job, task)| ledger.running_job(job).is_some_and(|job| needs::needs_handing_over(state, job, task));
    let released = those(state, &|runner| runner.leaving && !runner.holdings().any(is_needed));
    state.send(released, ToRunner::Released);
    for id in those(state, &eviction::is_short_of_disk) {
        discard_spare_copies(state, ledger, id, eviction::is_short_of_disk);
    }
    probation::tick(state);
    for (id, is_over_limit) in sybils::changes(state, ledger) {
        state.fleet.update(id, |worker| worker.is_over_limit = is_over_limit);
    }
    for (id, cores_max) in sybils::core_limits(state, ledger) {
        state.fleet.update(id, |worker| worker.cores_max = cores_max);
    }
}

/// Asks for another copy of each awaited output whose holders have been too slow for too long.
fn copy_slow_outputs(state: &mut State, job: &Job, stage: u8) {
    for index in state.stage(job.id, stage).demand.active().collect::<Vec<_>>() {
        let id = TaskId::new(stage, index);
        if state
            .stage(job.id, stage)
            .demand
            .of(index)
            .is_yet_to_be_asked_for(audits::may_be_announced(job, id))
        {
            state.task_mut(job.id, id).unasked_at = state.now;
        }
        let is_candidate = state.task(job.id, id).is_held && !state.task(job.id, id).wants_copy;
        let is_slow = is_candidate && speculation::are_holders_slow(state, job, id);
        let (step, window) = (state.now - state.last_tick, state.rate_window());
        let slow_for = &mut state.task_mut(job.id, id).slow_for;
        // The first sign of slowness comes at the end of a whole window of it.
        *slow_for = if is_slow { window.max(*slow_for + step) } else { slow_for.saturating_sub(step) };
        let waited = *slow_for;
        if is_slow && speculation::has_waited_enough(state, job, stage, waited) {
            ask_for_copy(state, job, id, waited);
        }
    }
}

/// Marks an output to be made again elsewhere, and puts its holders on probation.
fn ask_for_copy(state: &mut State, job: &Job, id: TaskId, waited: Duration) {
    let share = state.stage(job.id, id.stage).demand.of(id.index).believed(audits::may_be_announced(job, id));
    let bytes = job.task(id).output.as_ref().map_or(0, |output| output.bytes) as f64;
    let unsent = state.stage(job.id, id.stage).demand.of(id.index).claimed()
        + estimate::unstarted_share(state, job, id.stage);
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
    let runs = runs.filter(|it| reach::is_run_cut_off(state, job, it) && !backstop::is_rescuer(state, it));
    let starved = state.attempts_at(job.id, id).filter(is_starved).chain(runs);
    for (attempt, task, notary) in starved.map(|it| (it.id, it.task, it.runner)).collect::<Vec<_>>() {
        state.avoid(job.id, task, notary);
        state.end_attempt(attempt);
    }
    state.throughput.take_idle_worker();
    let (holder, accounts) =
        (state.holders(job, id).find_map(|it| it.account), state.fleet.eligible_accounts().len());
    state.stage_mut(job.id, id.stage).count_speculation(holder, accounts);
    state.task_mut(job.id, id).wants_copy = true;
    state.dirty.insert((job.id, id));
}

/// Renews an attempt's capability when that is due, and gives the task a rival if the attempt has run late.
fn review_attempt(state: &mut State, ledger: &Ledger, id: AttemptId) {
    let Some(attempt) = state.attempts.get(&id) else { return };
    let Some(job) = ledger.running_job(attempt.job) else { return };
    let AttemptState { task, kind, runner, capability_expires, started, .. } = *attempt;
    let inflow = inflow::of_read(state, job, task, kind, state.now - started);
    let has_waited_for_repair = attempt.has_waited_for_repair
        || speculation::unhindered_since(state, job, attempt).is_some()
            && !needs::can_fetch(state, job, task, kind);
    let is_overtaken = speculation::is_overtaken(state, attempt);
    let clock_start = speculation::clock_start_after_pause(state, job, attempt);
    state.attempts.entry(id).and_modify(|attempt| {
        attempt.has_waited_for_repair = has_waited_for_repair;
        (attempt.is_overtaken, attempt.clock_start) = (is_overtaken, clock_start);
    });
    state.set_inflow(id, inflow);
    if capability_expires < state.date() + FetchCapability::LIFETIME_SECONDS * 2 / 3 {
        let capability = FetchCapability::new(
            job.assigned_pipeline(),
            (job.id, job.plan_id(), task),
            id,
            kind,
            runner,
            state.date(),
        );
        state.attempts.entry(id).and_modify(|attempt| attempt.capability_expires = capability.expires);
        state.effects.push(Effect::Renew(capability));
    }
    let Some(waited) = speculation::lateness(state, job, &state.attempts[&id]) else { return };
    if !has_waited_for_repair && silence::has_silent_input(state, job, task) {
        state.attempts.entry(id).and_modify(|attempt| attempt.has_waited_for_repair = true);
        return;
    }
    let (account, accounts) = (state.attempts[&id].account, state.fleet.eligible_accounts().len());
    state.stage_mut(job.id, task.stage).count_speculation(account, accounts);
    if kind == AttemptKind::Audit {
        // An auditor can have no rival, because only the ledger's draw may name one.
        return attempts::end_late_or_given_up(state, ledger, id);
    }
    state.count_failure(job.id, task, runner);
    probation::blame_lateness(state, job, id, waited);
    let soft = state.task_mut(job.id, task);
    soft.late_attempts = soft.late_attempts.saturating_add(1);
    state.mark_late(id);
}
