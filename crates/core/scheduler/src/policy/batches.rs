//! How many of a batch of jobs are under way at once.
//!
//! Slots are shared fairly, but there are many more of them than cores, since a large job's attempts mostly wait for
//! bytes. A batch of tiny jobs would fill them all, and so queue *inside* the runners and the leader: for disks,
//! connections and the log, where the first to come is served first. Every step of anybody's job would then wait behind the
//! whole batch. So a batch begins a job only while it has too few under way to keep the fleet busy.

use std::collections::BTreeMap;

use assay_ledger::Job;

use crate::{
    params::{ACTIVE_JOBS_MAX, JOBS_AWAITING_PROOF_MIN, JOBS_UNDER_WAY_MIN, JOBS_UNDER_WAY_PER_CORE},
    state::{RunnerState, SlotPool, State},
};

/// Those of the active `jobs` that may be given attempts: all that have begun, and each submitter's oldest of the rest.
///
/// A job counts only while it has an attempt or is ready for its next, so one that waits for something else holds up no other.
/// Open uploads are counted apart.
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
    let mut counts = BTreeMap::<_, (usize, usize)>::new();
    for job in jobs.iter().filter(|job| is_under_way(job) && !job.is_open() && !job.waits_for_room()) {
        let [narrow, wide, _] = state.jobs[&job.id].running;
        let awaits_first_proof = narrow + wide == 0 && job.stages.iter().all(|stage| stage.proven == 0);
        let (all, waiting) = counts.entry((job.owner_name(), false)).or_default();
        (*all, *waiting) = (*all + 1, *waiting + usize::from(awaits_first_proof));
    }
    let mut limits = BTreeMap::new();
    jobs.sort_by_key(|job| job.number);
    jobs.retain(|job| {
        let workers = state.fleet.ranked(job.id, SlotPool::Narrow);
        // One that has met a full disk has begun too, and those under way may be waiting for it.
        let has_begun = job.progress.committed > 0 || state.jobs[&job.id].outage.is_some();
        if is_under_way(job) || has_begun || workers.len() == 0 {
            return true;
        }
        let (all, waiting) = counts.entry((job.owner_name(), job.is_open())).or_default();
        (*all, *waiting) = (*all + 1, *waiting + 1);
        let (all_max, waiting_max) = *limits.entry(workers.len()).or_insert_with(|| limits_for(state, job));
        // Jobs that all began together would move in a convoy, and leave each resource idle while they use the next.
        *all <= all_max && *waiting <= waiting_max
    });
    jobs
}

/// How many jobs may be under way, and how many of those may wait for the notaries to give them their first proof.
fn limits_for(state: &State, job: &Job) -> (usize, usize) {
    let cores = |pool| -> u32 {
        state.fleet.ranked(job.id, pool).take(ACTIVE_JOBS_MAX).map(RunnerState::credible_cores).sum()
    };
    let [workers, notaries] =
        [SlotPool::Narrow, SlotPool::Notary].map(|it| JOBS_UNDER_WAY_PER_CORE * cores(it) as usize);
    (JOBS_UNDER_WAY_MIN.max(workers), JOBS_AWAITING_PROOF_MIN.max(notaries))
}
