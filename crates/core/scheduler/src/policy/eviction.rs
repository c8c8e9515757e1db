//! Whose bytes go when a worker's disk, or a notary's scratch space, is full.
//!
//! All that is not in the store can be made again. So a write that lacks room evicts the copies that nobody needs, and then
//! the jobs that come later in the order. The disk stays closed to later jobs until the writer's has ended. Hence a job waits only
//! for earlier ones, and the first waits for none.
//!
//! Bytes go only from a disk whose own runner says that it is full. A worker that lies about that loses nothing that it could
//! not have deleted by itself.

use std::cmp::Reverse;

use assay_dataflow::{JobId, ProofMethod, TaskId};
use assay_ledger::Job;
use assay_protocol::{AttemptId, AttemptKind, FailureKind};

use super::{estimate, needs, passes, retry, standing};
use crate::{
    params::{HOSTILE_ONE_IN, SPARE_DISK_ONE_IN, WORKER_FAILURES_MAX},
    state::{Admission, AttemptState, RunnerState, SlotPool, State},
};

/// Whether a job can count on so much of a runner's disk, beside its side inputs. Later jobs' bytes count as free.
pub(crate) fn has_room(state: &State, job: &Job, runner: &RunnerState, bytes: u64) -> bool {
    let fits_beside = |taken: u64| {
        bytes <= runner.disk_bytes.saturating_sub(taken).saturating_sub(estimate::attached_bytes(job))
    };
    let is_evictable = |other| state.place(other) > state.place(job.id);
    !standing::is_closed_to(state, job.id, runner)
        && (fits_beside(runner.used_bytes()) || fits_beside(runner.bytes_of(|other| !is_evictable(other))))
}

/// The job that loses its bytes on this disk next, to a write of `writer`'s. The largest goes first, so that few are hurt.
pub(crate) fn next_victim(state: &State, writer: JobId, runner: &RunnerState) -> Option<(JobId, u64)> {
    let later = runner.bytes_by_job().filter(|&(job, _)| state.place(job) > state.place(writer));
    later.min_by_key(|&(job, bytes)| Reverse((state.place(job).class, bytes, state.place(job))))
}

/// Of the jobs that have begun during their uploads and hold outputs on this disk, the one that takes most of it.
pub(crate) fn largest_early_job(state: &State, runner: &RunnerState) -> Option<JobId> {
    let early = runner
        .bytes_by_job()
        .filter(|&(job, _)| state.early_jobs.contains_key(&job) && runner.holds_any_of(job));
    early.max_by_key(|&(_, bytes)| bytes).map(|(job, _)| job)
}

/// Whether a job will free its room in time. One that waits out an outage may not, so others go on as if it had ended.
pub(crate) fn is_worth_waiting_for(state: &State, job: JobId) -> bool {
    state.jobs[&job].outage.as_ref().is_none_or(|outage| {
        matches!(outage.error.kind, FailureKind::DiskFull | FailureKind::OutputTooLarge)
            || !outage.is_from_notary && !retry::is_outage_believed(state, job)
    })
}

/// Whether a disk on which this attempt found nothing to evict will have more room later.
pub(crate) fn is_room_to_come(state: &State, job: &Job, failed: &AttemptState, runner: &RunnerState) -> bool {
    let is_awaited = |other| state.place(other) < state.place(job.id) && is_worth_waiting_for(state, other);
    let is_tiny_and_crowded_out =
        state.jobs[&job.id].admission == Admission::Tiny && is_short_of_disk(runner);
    let awaits_others =
        !is_tiny_and_crowded_out && runner.bytes_of(is_awaited) > runner.bytes_of(|other| other == job.id);
    // Only older attempts count, or some that are all bound to fail could wait for each other for ever. A sampled audit
    // has no deadline, and may be waiting for a withholder.
    let may_finish = |other: &AttemptState| {
        other.job == job.id
            && other.id < failed.id
            && !other.is_late
            // A suspect may take any time to send what it is accused of, and the run that would settle that is what waits for room.
            && (other.kind != AttemptKind::Seal || !job.task(other.task).disputed)
            && !passes::may_await(job, other, failed.task)
            && !other.kind.is_background(&job.pipeline, other.task)
            && needs::can_fetch(state, job, other.task, other.kind)
    };
    awaits_others || runner.attempts.iter().any(|id| may_finish(&state.attempts[id]))
}

/// Whether a worker that has yet to fail at this attempt's task has room for it. Its size is an estimate, which is believed
/// only until several have failed.
pub(crate) fn fits_elsewhere(state: &State, job: &Job, failed: &AttemptState) -> bool {
    state.task(job.id, failed.task).avoided.len() < WORKER_FAILURES_MAX.into()
        && state.fleet.ranked(job.id, failed.pool).any(|worker| {
            standing::could_take_over(state, job, failed, worker)
                && has_room(state, job, worker, failed.cost.disk)
        })
}

/// One of the job's mappers that a notary holds, if some worker has the room to make it again.
pub(crate) fn mapper_for_workers(state: &State, job: &Job, notary: &RunnerState) -> Option<TaskId> {
    let (_, task) = notary.holdings().find(|&(of, task)| of == job.id && job.feeds_a_shuffle(task.stage))?;
    let bytes = estimate::cost(state, job, task, AttemptKind::Restore).disk;
    let mut workers = state.fleet.ranked(job.id, SlotPool::Narrow);
    workers.any(|it| !it.is_on_probation && has_room(state, job, it, bytes)).then_some(task)
}

/// The reducers that must give up their room, because the mappers that they wait for fit almost nowhere. They left room for as many as
/// were expected, but an upload may bring more, and some are lost. Each worker keeps its oldest, so that a reducer can run there afterwards.
pub(crate) fn reducers_in_the_way(state: &State, job: &Job, mappers: u8) -> Vec<AttemptId> {
    let stage = state.stage(job.id, mappers);
    let queue = state.jobs[&job.id].queues[SlotPool::Narrow as usize].iter();
    let queued = queue.filter(|it| it.task.stage == mappers);
    let workers = state.fleet.ranked(job.id, SlotPool::Narrow);
    // A few disks have room for one mapper after another, or only seem to.
    let few = workers.len().div_ceil(HOSTILE_ONE_IN as usize);
    // Rivals may have taken the room that was made, from a mapper that has no attempt at all.
    if stage.making.saturating_sub(stage.late) as usize > few
        || stage.summary.all_available
        || queued.clone().next().is_none()
    {
        return Vec::new();
    }
    let mapper_bytes = estimate::cost(state, job, TaskId::new(mappers, 0), AttemptKind::Produce).disk;
    let is_full = |worker: &&RunnerState| !has_room(state, job, worker, mapper_bytes);
    if workers.clone().filter(|worker| !is_full(worker)).nth(few).is_some() {
        return Vec::new();
    }
    let on_worker = |worker: &RunnerState| {
        let mut waiting: Vec<_> = waiting_reducers(state, job, mappers, worker).skip(1).collect();
        let (mut free_bytes, mut ended) = (worker.free_disk_bytes(), Vec::new());
        // The mapper's size is an estimate, and one that is tried in vain costs its whole input.
        while free_bytes < 2 * mapper_bytes
            && let Some(youngest) = waiting.pop()
        {
            free_bytes += youngest.cost.disk;
            ended.push(youngest.id);
        }
        Some(ended).filter(|ended| !ended.is_empty() && free_bytes >= mapper_bytes)
    };
    workers.filter(is_full).filter_map(on_worker).take(queued.count()).flatten().collect()
}

/// The reducers on a worker that still collect these mappers' pieces, oldest first.
pub(crate) fn waiting_reducers<'a>(
    state: &'a State,
    job: &'a Job,
    mappers: u8,
    worker: &'a RunnerState,
) -> impl Iterator<Item = &'a AttemptState> {
    worker.attempts.iter().map(|id| &state.attempts[id]).filter(move |it| {
        it.job == job.id
            && job.pipeline.shuffled_from(it.task.stage) == Some(mappers)
            && it.is_making()
            && it.fetched.is_none()
    })
}

/// Whether a worker has so little free disk that it should give up its spare copies before a write fails.
pub(crate) fn is_short_of_disk(worker: &RunnerState) -> bool {
    !worker.is_notary() && worker.free_disk_bytes() < worker.disk_bytes / SPARE_DISK_ONE_IN
}

/// Whether a copy of an output can go without delaying its job: a holder that is no worse has it too, or nobody is due to read it.
pub(crate) fn is_spare(state: &State, job: &Job, id: TaskId, holder: &RunnerState) -> bool {
    let mut others = state
        .holders(job, id)
        .filter(|other| other.id() != holder.id() && other.takes_work() && !other.is_on_probation);
    if holder.is_notary() {
        !is_in_use_on_notaries(state, job, id)
            && (others.any(|other| !other.is_notary())
                || is_unneeded(state, job, id)
                || has_been_read(state, job, id))
    } else {
        let is_as_good = |other: &RunnerState| {
            other.is_notary()
                || other.uplink.rate() >= holder.uplink.rate() && other.peer.reach <= holder.peer.reach
        };
        (others.any(is_as_good) || is_unneeded(state, job, id)) && !is_read_in_place(state, job, id, holder)
    }
}

fn is_in_use_on_notaries(state: &State, job: &Job, id: TaskId) -> bool {
    // A notary's own run of it may be on its way into the ledger.
    state.attempts_at(job.id, id).any(|it| it.pool == SlotPool::Notary)
        || state.stage(job.id, id.stage).demand.of(id.index).readers > 0
        // If that run is yet to be checked or stored, workers have failed at the task, and may withhold it again.
        || job.task(id).adjudicated && needs::need_to_read(job, id).is_some()
}

/// A task that runs where its input is held reads it from there, so deleting it would free nothing.
fn is_read_in_place(state: &State, job: &Job, id: TaskId, worker: &RunnerState) -> bool {
    let mut readers = worker.attempts.iter().map(|attempt| &state.attempts[attempt]);
    let reads_it = |reader: TaskId| {
        job.pipeline.producer_stage(reader.stage) == Some(id.stage)
            && job.pipeline.reads(reader).producers.contains(&id.index)
    };
    readers.any(|it| it.job == job.id && reads_it(it.task))
}

/// Whether the readers of a proven output have all run, and only await their seals. Those do not read it from a holder, and
/// may be waiting for its room.
fn has_been_read(state: &State, job: &Job, id: TaskId) -> bool {
    let has_run = |reader: TaskId| {
        job.pipeline.stage(reader.stage).proof_method == ProofMethod::Seal && job.task(reader).is_readable()
    };
    job.task(id).proven
        && needs::need_to_read(job, id).is_none()
        && !needs::is_wanted(state, job, id)
        && job.pipeline.consumers(id).all(has_run)
}

/// Whether every task that reads an output is proven.
fn is_unneeded(state: &State, job: &Job, id: TaskId) -> bool {
    let is_read_for_good = || match job.pipeline.shuffled_to(id.stage) {
        Some(reducers) => job.stage_proven(reducers),
        None => job.task(id).proven && job.pipeline.consumers(id).all(|reader| job.task(reader).proven),
    };
    needs::need_to_read(job, id).is_none() && !needs::is_wanted(state, job, id) && is_read_for_good()
}
