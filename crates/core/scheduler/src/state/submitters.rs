//! Each submitter's running jobs, in the order in which they were acknowledged.
//!
//! Only a submitter's oldest [`ACTIVE_JOBS_MAX`] jobs are *active*, if there is [room](super::task_room) for their tasks. The others wait here and have no other state, so
//! however many there are, a step does not look at them and no runner hears of them. The rule depends on the ledger alone, and
//! a job only ever moves forward. So a new leader finds the same jobs active, and no job loses its place once begun.
//!
//! A submitter's open uploads have a queue of their own. They may stay open for a week, and must take no job's place or share.

use std::collections::BTreeMap;

use assay_dataflow::JobId;
use assay_ledger::Job;

use crate::params::ACTIVE_JOBS_MAX;

/// The running jobs of all submitters, active or waiting.
#[derive(Default)]
pub(crate) struct Submitters {
    jobs: Queues,
    uploads: Queues,
}

/// Either all acknowledged jobs, or all open uploads.
#[derive(Default)]
struct Queues {
    /// By the submitter's name, and then by [`Job::number`].
    queues: BTreeMap<String, BTreeMap<u64, JobId>>,
    /// Each job's keys in `queues`. The ledger may have forgotten a job by the time that the scheduler hears of its end.
    places: BTreeMap<JobId, (String, u64)>,
}

impl Submitters {
    /// Puts a job in its submitter's queue, unless it is there. Returns whether it is active.
    pub fn insert(&mut self, job: &Job) -> bool {
        let Queues { queues, places } = if job.is_open() { &mut self.uploads } else { &mut self.jobs };
        places.insert(job.id, (job.owner_name().into(), job.number));
        let queue = queues.entry(job.owner_name().into()).or_default();
        queue.insert(job.number, job.id);
        queue.values().take(ACTIVE_JOBS_MAX).any(|&id| id == job.id)
    }

    /// Removes a job or an upload. Returns the one that now has its queue's last active place, if any has.
    pub fn remove(&mut self, id: JobId) -> Option<JobId> {
        self.uploads.remove(id).or(self.jobs.remove(id))
    }

    /// Takes a job that has been acknowledged out of the uploads. Returns the upload that now has the last active place.
    pub fn close_upload(&mut self, id: JobId) -> Option<JobId> {
        self.uploads.remove(id)
    }

    pub fn contains(&self, id: JobId) -> bool {
        self.jobs.places.contains_key(&id) || self.uploads.places.contains_key(&id)
    }
}

impl Queues {
    fn remove(&mut self, id: JobId) -> Option<JobId> {
        let (name, number) = self.places.remove(&id)?;
        let queue = self.queues.get_mut(&name).expect("a queue lasts as long as its jobs");
        queue.remove(&number);
        let last_active = queue.values().nth(ACTIVE_JOBS_MAX - 1).copied();
        if queue.is_empty() {
            self.queues.remove(&name);
        }
        last_active
    }
}
