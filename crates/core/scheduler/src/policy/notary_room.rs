//! When a job stops waiting for room on the notaries' disks.
//!
//! Full notaries first drop the outputs that they can do without (`disk`). What is left cannot be taken back: the saved parts of
//! open uploads, which may stay open for ever, and the inputs and half-stored results of jobs that wait for room themselves. Nor
//! can a job be refused beforehand, since nobody knows how much it will write. So a job that lacks the room of those fails, and
//! names the cause, once an operator has had time to act. One that their room would not help goes on waiting, as in any outage.

use assay_ledger::{Job, Ledger};

use super::estimate;
use crate::{
    params::NEGLIGIBLE_DISK_ONE_IN,
    state::{RoomWait, SlotPool, State},
};

/// If uploads and jobs that stand still have the room that the job lacks, what those jobs hold. `None` also if jobs that are
/// getting somewhere are about to free enough.
pub(crate) fn deadlocked_bytes(state: &State, ledger: &Ledger, job: &Job, wait: RoomWait) -> Option<u64> {
    // Later jobs do not count, or a stream of them could put the end of the wait off for ever.
    let others =
        ledger.running_jobs().filter(|it| it.id != job.id && !it.is_open() && it.number <= wait.newest_job);
    let is_moving = |other: &&Job| {
        let room = state.jobs.get(&other.id).map(|soft| &soft.room);
        room.is_some_and(|room| room.notary_wait.is_none() && room.moved_at > wait.since)
    };
    let (moving, still): (Vec<_>, Vec<_>) = others.partition(is_moving);
    let to_be_freed = moving.iter().map(|it| it.input.bytes).fold(0, u64::saturating_add);
    let held = still.iter().map(|it| held_bytes(it)).fold(0, u64::saturating_add);
    // Each of many notaries holds only a share of the uploads.
    let notaries = state.fleet.ranked(job.id, SlotPool::Notary).len() as u64;
    let uploaded = wait.upload_bytes.saturating_mul(notaries.div_ceil(NEGLIGIBLE_DISK_ONE_IN));
    let negligible = unstored_bytes(state, job) / NEGLIGIBLE_DISK_ONE_IN;
    (uploaded.saturating_add(held) > negligible && to_be_freed <= negligible).then_some(held)
}

/// What the store keeps for a job until it ends.
fn held_bytes(job: &Job) -> u64 {
    let stored = job.tasks().filter_map(|(_, task)| task.output.as_ref().filter(|_| task.stored));
    stored.map(|output| output.bytes).fold(job.input.bytes, u64::saturating_add).max(job.charged_bytes())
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
