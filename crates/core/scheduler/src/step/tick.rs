//! All that happens because time passes.

use std::collections::BTreeSet;

use assay_commitment::NodeId;
use assay_ledger::{Job, Ledger};
use assay_protocol::{AttemptId, FetchCapability, ToRunner};

use super::{eviction::discard_spare_copies, presence, probation, redo};
use crate::{
    Effect,
    params::{TICK_EACH, TICK_MIN},
    policy::{admit, eviction, inflow, needs, sybils, verdicts},
    state::{AttemptState, JobState, RunnerState, RunsOn, State},
    throughput::measure,
};

pub(super) fn run(state: &mut State, ledger: &Ledger, mut reviewed: BTreeSet<NodeId>) {
    review_runners(state, ledger, &reviewed);
    state.dirty.append(&mut state.parked);
    for job in state.active_jobs(ledger) {
        for task in admit::tasks_of_passed_job(state, job) {
            state.task_mut(job.id, task).runs_on = RunsOn::NotaryForWantOfRoom;
            state.dirty.insert((job.id, task));
        }
    }
    let outputs = measure::run(state, ledger, &mut reviewed);
    state.jobs.values_mut().flat_map(|job| &mut job.stages).for_each(|stage| stage.shares = None);
    for (id, job) in state.attempts.values().map(|it| (it.id, it.job)).collect::<Vec<_>>() {
        ledger.running_job(job).into_iter().for_each(|job| renew(state, job, id));
    }
    redo::tick(state, ledger, &reviewed);
    let visited = reviewed.len() + state.attempts.len() + outputs / 10;
    state.last_tick = state.now;
    state.next_tick = state.now + TICK_MIN.max(TICK_EACH * visited as u32);
}

/// Drops runners that have stayed away, releases those that may leave, and applies the limits on disks and accounts.
fn review_runners(state: &mut State, ledger: &Ledger, reviewed: &BTreeSet<NodeId>) {
    let those = |state: &State, test: &dyn Fn(&RunnerState) -> bool| -> Vec<NodeId> {
        state.fleet.those(reviewed).filter(|runner| test(runner)).map(RunnerState::id).collect()
    };
    for id in those(state, &|runner| presence::has_lease_ended(runner, state.now)) {
        presence::remove(state, ledger, id);
    }
    let is_needed =
        |(job, task)| ledger.running_job(job).is_some_and(|job| needs::needs_handing_over(state, job, task));
    let released = those(state, &|runner| runner.leaving && !runner.holdings().any(is_needed));
    state.send(released, ToRunner::Released);
    // A pass is planned for all of every disk.
    let has_passes = state.jobs.values().any(JobState::has_passes);
    let is_short =
        |runner: &RunnerState| eviction::is_short_of_disk(runner) || has_passes && !runner.is_notary();
    for id in those(state, &is_short) {
        discard_spare_copies(state, ledger, id, is_short);
    }
    probation::tick(state);
    for (id, is_over_limit) in sybils::changes(state, ledger, reviewed) {
        state.fleet.update(id, |worker| worker.is_over_limit = is_over_limit);
    }
    for (id, cores_max) in sybils::core_limits(state, ledger, reviewed) {
        state.fleet.update(id, |worker| worker.cores_max = cores_max);
    }
}

/// Renews an attempt's capability when that is due, and its claim on a notary's link.
fn renew(state: &mut State, job: &Job, id: AttemptId) {
    let AttemptState { task, kind, runner, capability_expires, started, fetched, .. } = state.attempts[&id];
    let inflow = inflow::of_read(state, job, task, kind, state.now - started);
    state.set_inflow(id, if fetched.is_some() { 0 } else { inflow });
    if capability_expires < state.date() + FetchCapability::LIFETIME_SECONDS * 2 / 3 {
        let capability = FetchCapability::new(
            job.assigned_pipeline(),
            (job.id, verdicts::plan_of(state, job, &state.attempts[&id]), task),
            id,
            kind,
            runner,
            state.date(),
        );
        state.attempts.entry(id).and_modify(|attempt| attempt.capability_expires = capability.expires);
        state.effects.push(Effect::Renew(capability));
    }
}
