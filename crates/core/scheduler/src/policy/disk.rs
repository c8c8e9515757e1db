//! How much room a worker's disk has, and which outputs it gives up when that runs short. It never gives up the only copy of
//! one that may be read.

use assay_dataflow::{ProofMethod, TaskId};
use assay_ledger::Job;

use super::needs;
use crate::{
    params::DISK_RESERVE_ONE_IN,
    state::{RunnerState, SlotPool, State},
};

/// How much of a worker's disk the job may count on. What is set aside for an open upload rests on its submitter's guess, and
/// may stay unused for a week, so it keeps no acknowledged job away.
///
/// The job's side inputs come off that, once for all its tasks on the worker.
pub(crate) fn room_for(state: &State, job: &Job, worker: &RunnerState) -> u64 {
    if job.is_open() || state.early_jobs.is_empty() {
        return worker.free_disk_bytes().saturating_sub(attached_bytes(job));
    }
    let attempts = worker.attempts.iter().map(|id| &state.attempts[id]);
    let guessed = attempts.filter(|it| state.early_jobs.contains_key(&it.job)).map(|it| it.cost.disk);
    worker.free_disk_bytes_but_for(guessed.sum()).saturating_sub(attached_bytes(job))
}

/// The size of a job's modules and side inputs, which each of its workers keeps.
pub(crate) fn attached_bytes(job: &Job) -> u64 {
    job.pipeline.program.attachments.iter().fold(0, |sum, piece| piece.bytes.saturating_add(sum))
}

/// Whether a worker has so little free disk that it should give up its redundant copies.
pub(crate) fn is_short_of_disk(worker: &RunnerState) -> bool {
    !worker.is_notary() && worker.free_disk_bytes() < worker.disk_bytes / DISK_RESERVE_ONE_IN
}

/// Whether a full notary can do without an output: no worker lacks it, and either a worker has it or nobody is due to read it.
pub(crate) fn is_spare_on_notary(state: &State, job: &Job, id: TaskId) -> bool {
    let is_steady = |it: &RunnerState| !it.is_notary() && it.takes_work() && !it.is_on_probation;
    // A notary's own run of it may be on its way into the ledger.
    state.attempts_at(job.id, id).all(|it| it.pool != SlotPool::Notary)
        && state.stage(job.id, id.stage).demand.of(id.index).worst_reader().is_none()
        // If that run is yet to be checked or stored, workers have failed at the task, and may withhold it again.
        && !(job.task(id).adjudicated && needs::need_to_read(job, id).is_some())
        && (state.holders(job, id).any(is_steady) || is_unneeded(state, job, id) || has_been_read(state, job, id))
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

/// Whether a worker's copy of an output is redundant: either a holder that is no worse has it too, or every task that
/// reads it is proven.
pub(crate) fn is_redundant(state: &State, job: &Job, id: TaskId, worker: &RunnerState) -> bool {
    let is_as_good = |other: &RunnerState| {
        let is_steady = other.takes_work() && !other.is_on_probation;
        other.id() != worker.id()
            && is_steady
            && (other.is_notary()
                || other.uplink.rate() >= worker.uplink.rate() && other.peer.reach <= worker.peer.reach)
    };
    // A task that runs where its input is held reads it from there.
    let is_being_read_here = || {
        let mut readers = worker.attempts.iter().map(|attempt| &state.attempts[attempt]);
        !job.feeds_a_shuffle(id.stage)
            && readers
                .any(|it| it.job == job.id && job.pipeline.producers(it.task).any(|source| source == id))
    };
    (state.holders(job, id).any(is_as_good) || is_unneeded(state, job, id)) && !is_being_read_here()
}
