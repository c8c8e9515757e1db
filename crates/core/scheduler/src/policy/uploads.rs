//! When a job stops waiting for room that open uploads hold on the notaries' disks.
//!
//! An upload's saved parts are never taken back, since a pipe cannot be sent again. Nor can a job be refused beforehand, since
//! nobody knows how much it will write. And an upload may stay open for ever. So the job fails, and names the cause, once an
//! operator has had time to make room. A job that the uploads' room would not help waits for the operator, as in any outage.

use assay_ledger::{Job, Ledger};

use super::estimate;
use crate::{
    params::NEGLIGIBLE_DISK_ONE_IN,
    state::{SlotPool, State, UploadWait},
};

/// Whether the job lacks the uploads' room, and no job that is getting anywhere is about to free as much.
pub(crate) fn are_the_cause(state: &State, ledger: &Ledger, job: &Job, wait: UploadWait) -> bool {
    // Only those count that were there when the wait began. Otherwise a stream of jobs could put its end off for ever.
    let is_moving = |other: &&Job| {
        let room = &state.jobs[&other.id].room;
        other.number <= wait.newest_job && room.upload_wait.is_none() && room.moved_at > wait.since
    };
    let others = state.active_jobs(ledger).into_iter().filter(|it| !it.is_open()).filter(is_moving);
    let to_be_freed = others.map(|it| it.input.bytes).fold(0, u64::saturating_add);
    // Each of many notaries holds only a share of the uploads.
    let notaries = state.fleet.ranked(job.id, SlotPool::Notary).len() as u64;
    let need = unstored_bytes(state, job);
    wait.upload_bytes.saturating_mul(notaries.max(NEGLIGIBLE_DISK_ONE_IN)) >= need
        && to_be_freed <= need / NEGLIGIBLE_DISK_ONE_IN
}

/// What the job has yet to put in the store, as far as it can be told.
fn unstored_bytes(state: &State, job: &Job) -> u64 {
    let unstored = job.tasks().filter(|(id, task)| job.pipeline.must_store(id.stage) && !task.stored);
    let bytes = unstored.map(|(id, task)| match task.output.as_ref().filter(|_| job.is_confirmed(id)) {
        Some(output) => output.bytes,
        None => estimate::output_bytes(state, job, id.stage),
    });
    bytes.fold(0, u64::saturating_add)
}
