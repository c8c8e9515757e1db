//! How many of a batch of jobs are under way at once.
//!
//! Slots are shared fairly, but there are many more of them than cores, since a large job's attempts mostly wait for
//! bytes. A batch of tiny jobs would fill them all, and so queue *inside* the runners and the leader: for disks,
//! connections and the log, where the first to come is served first. Every step of anybody's job would then wait behind the
//! whole batch. So a batch begins a job only while it has too few under way to keep the fleet busy.

use std::collections::BTreeMap;

use assay_ledger::Job;

use crate::{
    params::{ACTIVE_JOBS_MAX, JOBS_UNDER_WAY_MIN, JOBS_UNDER_WAY_PER_CORE},
    state::{RunnerState, SlotPool, State},
};

/// Those of the active `jobs` that may be given attempts: all that have begun, and each submitter's oldest of the rest.
///
/// A job counts only while it has an attempt or is ready for its next, so one that waits for something else holds up no other.
pub(crate) fn admitted<'a>(state: &State, mut jobs: Vec<&'a Job>) -> Vec<&'a Job> {
    if jobs.len() <= JOBS_UNDER_WAY_MIN {
        return jobs;
    }
    let is_under_way = |job: &Job| {
        let soft = &state.jobs[&job.id];
        let is_between_attempts =
            job.progress.committed > 0 && soft.queues.iter().any(|queue| !queue.is_empty());
        is_between_attempts || soft.running.iter().any(|&attempts| attempts > 0)
    };
    let mut counts = BTreeMap::<_, usize>::new();
    for job in jobs.iter().filter(|job| is_under_way(job) && !job.is_open()) {
        *counts.entry(job.owner_name()).or_default() += 1;
    }
    let mut limits = BTreeMap::new();
    jobs.sort_by_key(|job| job.number);
    jobs.retain(|job| {
        let workers = state.fleet.ranked(job.id, SlotPool::Narrow);
        if is_under_way(job) || job.progress.committed > 0 || workers.len() == 0 {
            return true;
        }
        let count = counts.entry(job.owner_name()).or_default();
        *count += 1;
        *count <= *limits.entry(workers.len()).or_insert_with(|| limit(workers))
    });
    jobs
}

fn limit<'a>(workers: impl Iterator<Item = &'a RunnerState>) -> usize {
    let cores: u32 = workers.take(ACTIVE_JOBS_MAX).map(RunnerState::credible_cores).sum();
    JOBS_UNDER_WAY_MIN.max(JOBS_UNDER_WAY_PER_CORE * cores as usize)
}
