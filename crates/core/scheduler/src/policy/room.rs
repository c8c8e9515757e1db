//! Which jobs have the workers' disks, when those cannot hold all of them.
//!
//! A mapper's output stays until every reducer is proven, and a reducer needs every mapper. So jobs that each fit may together
//! fill the disks, with none able to finish. But whatever a worker holds can be made again. So jobs have an order: acknowledged
//! ones by age, and then open uploads. A job that is stuck for want of room has those behind it *set aside*: they lose all that
//! they have on workers, and wait until they fit. The oldest job is never set aside, so it ends. If it does not fit even by
//! itself, notaries run the tasks for which no worker has room. So they do if the room is held by jobs that wait for something else.
//!
//! A job whose size can be foreseen is set aside before it begins, and so loses nothing. A tiny job never is. In place of
//! that, notaries run its tasks that do not fit.

use std::collections::BTreeMap;

use assay_dataflow::{JobId, Stage};
use assay_ledger::Job;
use assay_protocol::AttemptKind;

use super::{disk, estimate, needs};
use crate::{
    params::{
        DISK_OVER_NEED, DORMANT_AFTER, NEED_OVERESTIMATED, NEGLIGIBLE_DISK_ONE_IN, SMALL_JOB_DISK_ONE_IN,
        STARVED_FOR, TINY_JOB_BYTES_MAX, TINY_JOB_FUEL_MAX,
    },
    state::{AttemptState, RunnerState, SlotPool, State},
};

/// What each job takes of the workers' disks, with its outputs and its attempts.
pub(crate) struct DiskUse(BTreeMap<JobId, u64>);

impl DiskUse {
    /// It visits every output that a worker holds.
    pub fn measure(state: &State) -> Self {
        let mut by_job = BTreeMap::<_, u64>::new();
        let attempts = state.attempts.values().map(|attempt| (attempt.job, attempt.cost.disk));
        for (job, bytes) in workers(state).flat_map(RunnerState::held_sizes).chain(attempts) {
            let sum = by_job.entry(job).or_default();
            *sum = sum.saturating_add(bytes);
        }
        Self(by_job)
    }

    pub fn of(&self, job: &Job) -> u64 {
        self.0.get(&job.id).copied().unwrap_or(0)
    }

    /// Whether the job would gain little from the end of all others that are getting anywhere.
    pub fn is_no_room_to_come(&self, state: &State, job: &Job) -> bool {
        let others =
            self.0.iter().filter(|&(&id, _)| id != job.id && !is_dormant(state, id)).map(|(_, &bytes)| bytes);
        total(others) <= self.of(job) / NEGLIGIBLE_DISK_ONE_IN
    }
}

/// Whether a full disk at this attempt is the whole fleet's trouble: no worker that has yet to fail at the task has room for it.
/// The worker's word alone does not decide that, or it could have other submitters' work thrown away.
pub(crate) fn is_starved(state: &State, job: &Job, attempt: &AttemptState) -> bool {
    let avoided = &state.task(job.id, attempt.task).avoided;
    let could_take = |worker: &RunnerState| {
        worker.id() != attempt.runner
            && !avoided.contains(&worker.principal())
            && disk::room_for(state, job, worker) >= attempt.cost.disk
    };
    attempt.pool != SlotPool::Notary && !state.fleet.ranked(job.id, attempt.pool).any(could_take)
}

/// Whether a starved job has finished nothing for a while, and has nothing left under way that might make room by finishing.
pub(crate) fn is_stuck(state: &State, job: &Job) -> bool {
    let Some(since) = state.jobs[&job.id].room.starved_since else { return false };
    let may_finish = |attempt: &AttemptState| {
        attempt.job == job.id
            && attempt.started < since
            && !attempt.is_late
            && attempt.kind != AttemptKind::Audit
            && needs::can_fetch(state, job, attempt.task, attempt.kind)
    };
    state.now >= since + STARVED_FOR && !state.attempts.values().any(may_finish)
}

/// Whether `other` gives its room up to a `job` that is stuck. One that is not starved itself will end, or soon be, or is dormant.
pub(crate) fn yields_to(state: &State, other: &Job, job: &Job) -> bool {
    other.number > job.number && state.jobs[&other.id].room.starved_since.is_some()
}

/// Whether notaries could run all of a job in seconds. It would gain others no room by waiting for their end.
pub(crate) fn is_tiny(state: &State, job: &Job) -> bool {
    let fuel_s =
        |stage: &Stage| u64::from(stage.tasks) * stage.budget.map_or(0, |it| u64::from(it.kernel_seconds));
    total(job.pipeline.stages.iter().map(fuel_s)) <= TINY_JOB_FUEL_MAX.as_secs()
        && need_bytes(state, job) <= TINY_JOB_BYTES_MAX.min(capacity_bytes(state) / SMALL_JOB_DISK_ONE_IN)
}

/// Whether the acknowledged jobs may need disk that open uploads have. It is cheap, and says no if the disks are mostly empty.
pub(crate) fn are_uploads_in_the_way(state: &State, jobs: &[&Job]) -> bool {
    if !jobs.iter().any(|job| job.is_open() && !state.jobs[&job.id].room.is_set_aside) {
        return false;
    }
    let free = total(workers(state).map(RunnerState::free_disk_bytes));
    let needs = jobs.iter().filter(|job| !job.is_open()).map(|job| need_bytes(state, job));
    free < capacity_bytes(state) / 2 && free < total(needs)
}

/// Whether a job that has yet to begin would plainly not fit beside the older ones. What a user's kernels write cannot be foreseen,
/// and a small job fits in the gaps.
pub(crate) fn would_collide(state: &State, jobs: &[&Job], job: &Job) -> bool {
    if job.is_open() || job.progress.committed > 0 || state.jobs[&job.id].has_user_kernels {
        return false;
    }
    let (need, capacity) = (need_bytes(state, job), capacity_bytes(state));
    let is_ahead = |other: &&&Job| {
        other.number < job.number
            && !other.is_open()
            && !is_dormant(state, other.id)
            && (other.progress.committed > 0 || !state.jobs[&other.id].has_user_kernels)
    };
    let all_needs = || total(jobs.iter().filter(is_ahead).map(|it| need_bytes(state, it)).chain([need]));
    capacity > 0
        && need > capacity / SMALL_JOB_DISK_ONE_IN
        && all_needs() as f64 > NEED_OVERESTIMATED * capacity as f64
        && !may_resume(state, jobs, job)
}

/// Whether a job that was set aside may go on. An upload does so only once it is acknowledged.
pub(crate) fn may_resume(state: &State, jobs: &[&Job], job: &Job) -> bool {
    let room = |job: &Job| &state.jobs[&job.id].room;
    let others =
        jobs.iter().filter(|it| !it.is_open() && !room(it).is_set_aside && !is_dormant(state, it.id));
    let mut older = others.clone().filter(|it| it.number < job.number);
    let need = need_bytes(state, job);
    let left = capacity_bytes(state).saturating_sub(total(others.map(|it| need_bytes(state, it))));
    let is_first = total(older.clone().map(|it| need_bytes(state, it))) <= need / NEGLIGIBLE_DISK_ONE_IN;
    !job.is_open()
        && (is_first || need.saturating_mul(DISK_OVER_NEED) <= left)
        && older.all(|it| room(it).starved_since.is_none())
}

/// Whether a job seems to wait for something other than room: an able worker, a part of its input, or a slow kernel.
fn is_dormant(state: &State, job: JobId) -> bool {
    let room = &state.jobs[&job].room;
    state.now >= room.moved_at.max(room.refused_at) + DORMANT_AFTER
}

/// The size of all of a job's outputs, and of its workers' copies of its side inputs, as far as it can be told.
fn need_bytes(state: &State, job: &Job) -> u64 {
    let of_stage =
        |stage| estimate::output_bytes(state, job, stage).saturating_mul(job.expected_tasks(stage).into());
    let widest = job.pipeline.stages.iter().map(|stage| stage.tasks as usize).max().unwrap_or(0);
    let copies = widest.min(state.fleet.ranked(job.id, SlotPool::Narrow).len()) as u64;
    total((0..job.stages.len() as u8).map(of_stage).chain([disk::attached_bytes(job).saturating_mul(copies)]))
}

fn capacity_bytes(state: &State) -> u64 {
    total(workers(state).filter(|worker| worker.takes_work()).map(|worker| worker.disk_bytes))
}

fn workers(state: &State) -> impl Iterator<Item = &RunnerState> {
    state.fleet.iter().filter(|runner| !runner.is_notary())
}

fn total(bytes: impl Iterator<Item = u64>) -> u64 {
    bytes.fold(0, u64::saturating_add)
}
