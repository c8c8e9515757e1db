//! Setting jobs aside, and taking them up again, as [`room`] decides.

use assay_ledger::{Job, Ledger};
use assay_protocol::ToRunner;

use crate::{
    params::WORKER_FAILURES_MAX,
    policy::room::{self, DiskUse},
    state::{Room, State},
};

pub(super) fn tick(state: &mut State, ledger: &Ledger) {
    // A new leader does not yet know what room there is.
    if state.is_expecting_runners() {
        return;
    }
    let mut jobs = state.active_jobs(ledger);
    jobs.sort_by_key(|job| job.number);
    let has_refusals = jobs.iter().any(|job| !job.is_open() && !state.jobs[&job.id].room.refused.is_empty());
    if has_refusals || room::are_uploads_in_the_way(state, &jobs) {
        make_room(state, &jobs);
    }
    for job in &jobs {
        let soft = &mut state.job_mut(job.id).room;
        soft.refused.clear();
        let is_new = !std::mem::replace(&mut soft.is_admitted, true) && !soft.is_set_aside;
        if is_new && room::would_collide(state, &jobs, job) {
            set_aside(state, job);
        }
        if state.jobs[&job.id].room.is_set_aside && room::may_resume(state, &jobs, job) {
            state.job_mut(job.id).room = Room { moved_at: state.now, is_admitted: true, ..Room::default() };
            state.open_job(job);
        }
    }
}

fn make_room(state: &mut State, jobs: &[&Job]) {
    let used = DiskUse::measure(state);
    let holding = || jobs.iter().copied().filter(|job| used.of(job) > 0);
    // A worker that was away when a job was set aside has come back with its outputs.
    let mut yielding: Vec<_> =
        holding().filter(|job| job.is_open() || state.jobs[&job.id].room.is_set_aside).collect();
    for job in jobs.iter().filter(|job| !job.is_open()) {
        let soft = &state.jobs[&job.id].room;
        if yielding.is_empty() && !soft.refused.is_empty() && (soft.overflows || room::is_stuck(state, job)) {
            let stays_with_notaries = soft.overflows && room::is_tiny(state, job);
            let in_the_way =
                holding().filter(|other| !stays_with_notaries && room::yields_to(state, other, job));
            let (tiny, others): (Vec<_>, Vec<_>) = in_the_way.partition(|other| room::is_tiny(state, other));
            tiny.into_iter().for_each(|tiny| state.job_mut(tiny.id).room.overflows = true);
            yielding.extend(others);
            let overflows = stays_with_notaries || yielding.is_empty() && used.is_no_room_to_come(state, job);
            state.job_mut(job.id).room.overflows = overflows;
            if overflows {
                leave_to_notaries(state, job);
            }
        }
    }
    yielding.into_iter().for_each(|job| set_aside(state, job));
}

fn leave_to_notaries(state: &mut State, job: &Job) {
    for id in std::mem::take(&mut state.job_mut(job.id).room.refused) {
        let task = state.task_mut(job.id, id);
        (task.failures, task.retry_at) = (task.failures.max(WORKER_FAILURES_MAX), Default::default());
        state.dirty.insert((job.id, id));
    }
}

/// Ends a job's attempts, and has workers delete all that they hold for it. Notaries keep what they have.
fn set_aside(state: &mut State, job: &Job) {
    let attempts = state.attempts.values().filter(|it| it.job == job.id && !it.is_reported);
    attempts.map(|it| it.id).collect::<Vec<_>>().into_iter().for_each(|id| state.end_attempt(id));
    let workers: Vec<_> = state.fleet.iter().filter(|it| !it.is_notary()).map(|it| it.id()).collect();
    for &worker in &workers {
        for (_, task) in state.holdings_of(worker).into_iter().filter(|&(of, _)| of == job.id) {
            state.remove_holder(job.id, task, worker);
        }
    }
    state.send(workers, ToRunner::Forget(job.id));
    let soft = state.job_mut(job.id);
    (soft.room, soft.outage) = (Room { is_set_aside: true, ..Room::default() }, None);
}
