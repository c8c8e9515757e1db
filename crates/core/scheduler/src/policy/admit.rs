//! The one order of jobs, and which of them are given work.
//!
//! Jobs are admitted in order, while it is their [turn](turns) and what they are expected to write fits on the workers' disks together.
//! That only saves work. Where the expectation is wrong, [`eviction`](super::eviction) sees to it that the first job ends.

use std::collections::BTreeMap;

use assay_dataflow::{JobId, TaskId};
use assay_ledger::{Job, Ledger, RoomWait};

use super::{estimate, eviction, standing, turns};
use crate::{
    params::{HARMLESS_BYTES, MINOR_DISK_ONE_IN, TINY_JOB_FUEL_MAX},
    state::{Admission, JobClass, Lane, SlotPool, State, WaitReason},
};

/// Which part of the order a job is in.
pub(crate) fn class(state: &State, job: &Job) -> JobClass {
    if job.is_open() {
        JobClass::OpenUpload
    } else if job.waits_for_room() {
        JobClass::WaitsForStore
    } else if can_any_worker_run(state, job) {
        JobClass::Runnable
    } else {
        JobClass::NoWorkerCanRun
    }
}

/// It goes by the ledger's sizes, so no worker can move a job back by what it says of its outputs.
fn can_any_worker_run(state: &State, job: &Job) -> bool {
    let first = job.pipeline.input_stage();
    let is_input_read = job.is_every_task(first, job.counts(first).committed);
    // A kernel that sorts on disk has its input there twice.
    let left_bytes = state.disks.largest_bytes.checked_sub(state.stage(job.id, first).declared_scratch_bytes);
    let fits = left_bytes.is_some_and(|left| estimate::input_bytes(state, job, first) <= left / 2);
    state.fleet.ranked(job.id, SlotPool::Narrow).len() > 0 && (is_input_read || fits)
}

/// The tasks that notaries run next for a job which later jobs have passed, because its first stage fits on no worker's disk.
/// Without that, a stream of later jobs would keep it waiting for ever. Once its input is read, it has its place again.
pub(crate) fn tasks_of_passed_job(state: &State, job: &Job) -> Vec<TaskId> {
    let is_passed = state.place(job.id).class == JobClass::NoWorkerCanRun
        && state.jobs[&job.id].admission == Admission::Waits(WaitReason::WorkersDisks);
    let notaries = if is_passed { state.fleet.ranked(job.id, SlotPool::Notary).len() } else { 0 };
    let first = job.pipeline.tasks().take_while(|id| id.stage == job.pipeline.input_stage());
    first.filter(|&id| job.task(id).output.is_none()).take(notaries).collect()
}

/// The jobs for whose room in the store others wait in vain, since nobody here can run any of them. `None` if there is hope.
pub(crate) fn awaited_in_vain(state: &State, ledger: &Ledger) -> Option<Vec<JobId>> {
    let awaits_others = |job: &Job| ledger.room_wait(job) == Some(RoomWait::OtherJobs);
    let is_grid_here = state.disks.workers > 0
        && !state.is_expecting_runners()
        && state.takeover.accounts_missing.is_empty();
    if !is_grid_here || !state.active_jobs(ledger).into_iter().any(awaits_others) {
        return None;
    }
    // A worker that is paused or between coordinators counts. A job that is not active waits behind those that wait for it.
    let can_run = |job: &Job| {
        if state.quarantine.contains(job.id) {
            return true;
        }
        // A task that is too large for the scratch space may be waiting for the very room that the waiting jobs have.
        state.jobs.get(&job.id).is_some_and(|it| !it.has_outgrown_scratch || ledger.have_stores_shrunk(job))
            && state.fleet.iter().any(|runner| !runner.is_notary() && runner.can_run(&job.pipeline))
    };
    let awaited = ledger.running_jobs().filter(|job| !job.is_open() && !awaits_others(job));
    awaited.map(|job| (!job.waits_for_room() && !can_run(job)).then_some(job.id)).collect()
}

/// Decides on each of the active `jobs`, which must be in order. Returns each submitter's lanes too.
pub(crate) fn admit(state: &State, jobs: &[&Job]) -> (Vec<(JobId, Admission)>, Vec<Vec<Lane>>) {
    let mut free_bytes = state.disks.total_bytes;
    let mut lanes = BTreeMap::<&str, Vec<Lane>>::new();
    let mut admissions = Vec::new();
    for job in jobs {
        let lane = turns::join(state, job, lanes.entry(job.owner_name()).or_default());
        let admission = match by_disks(state, job, free_bytes) {
            (Admission::Waits(reason), _) => Admission::Waits(reason),
            _ if lane.load.is_full() => Admission::Waits(WaitReason::Turn { first: lane.jobs[0] }),
            (admission, bytes) => {
                free_bytes -= bytes;
                lane.load += turns::load(state, job);
                admission
            }
        };
        admissions.push((job.id, admission));
    }
    (admissions, lanes.into_values().collect())
}

/// Whether a job fits in what earlier ones leave of the disks, and how much of that it keeps from later ones.
fn by_disks(state: &State, job: &Job, free_bytes: u64) -> (Admission, u64) {
    let need_bytes = need_bytes(state, job);
    let share_bytes = need_bytes.min(share_bytes_max(state, job));
    if is_tiny(state, job, need_bytes) {
        (Admission::Tiny, 0)
    } else if is_shut_out(state, job, SlotPool::Notary) {
        (Admission::Waits(WaitReason::NotariesScratch), 0)
    } else if share_bytes > free_bytes || is_shut_out(state, job, SlotPool::Narrow) {
        (Admission::Waits(WaitReason::WorkersDisks), 0)
    } else if eviction::is_worth_waiting_for(state, job.id) {
        (Admission::Admitted, share_bytes)
    } else {
        (Admission::Admitted, 0)
    }
}

/// However large a job is, it counts only for the workers that can run it, and leaves a part of their disks to small jobs.
fn share_bytes_max(state: &State, job: &Job) -> u64 {
    let able = state.fleet.ranked(job.id, SlotPool::Narrow).len() as u64;
    let bytes = state.disks.total_bytes / state.disks.workers.max(able).max(1) * able;
    bytes - bytes / MINOR_DISK_ONE_IN
}

fn is_tiny(state: &State, job: &Job, need_bytes: u64) -> bool {
    // What a user's kernels write is unknown until one has finished, which none may ever do on a full disk.
    let soft = &state.jobs[&job.id];
    let is_in_doubt = soft.has_user_kernels && soft.was_evicted_by_notary;
    !job.is_open()
        && !is_in_doubt
        && estimate::fuel_s(job) <= TINY_JOB_FUEL_MAX.as_secs()
        && need_bytes <= HARMLESS_BYTES.min(state.disks.total_bytes / MINOR_DISK_ONE_IN)
}

/// Whether earlier jobs have had to clear every disk of the pool.
fn is_shut_out(state: &State, job: &Job, pool: SlotPool) -> bool {
    let mut runners = state.fleet.ranked(job.id, pool);
    runners.len() > 0 && runners.all(|runner| standing::is_closed_to(state, job.id, runner))
}

/// The size of the outputs that a job has yet to make or to read, and of its workers' copies of its side inputs.
fn need_bytes(state: &State, job: &Job) -> u64 {
    let is_done_with = |stage| {
        job.stage_proven(stage)
            && job.pipeline.consumer_stage(stage).is_none_or(|next| job.stage_proven(next))
    };
    let is_foreseen = !state.jobs[&job.id].has_user_kernels || job.progress.committed > 0;
    let stages = (0..job.stages.len() as u8).filter(|&stage| is_foreseen && !is_done_with(stage));
    let of_stage =
        |stage| estimate::output_bytes(state, job, stage).saturating_mul(job.expected_tasks(stage).into());
    let widest = job.pipeline.stages.iter().map(|stage| stage.tasks as usize).max().unwrap_or(0);
    let copies = widest.min(state.fleet.ranked(job.id, SlotPool::Narrow).len()) as u64;
    total(stages.map(of_stage).chain([estimate::attached_bytes(job).saturating_mul(copies)]))
}

fn total(bytes: impl Iterator<Item = u64>) -> u64 {
    bytes.fold(0, u64::saturating_add)
}
