//! Deleting jobs, on request or by age, and keeping the ledger's memory of them bounded.
//!
//! Deletion is a fact in the ledger, and never a message to the notaries. Each of them keeps comparing its disk with
//! the ledger, so one that was down, or that comes back with an old disk, frees its copies too. Repair copies only what
//! the ledger lists, so it cannot bring them back. No object is shared between jobs, so no other job is affected.

use std::sync::Arc;

use assay_dataflow::JobId;
use imbl::{OrdSet, Vector};
use serde::{Deserialize, Serialize};

use crate::{Ending, Job, Ledger, Outcome, Refusal, UnixTime};

/// How many jobs without data (failed, cancelled or deleted) keep their status. Each takes a few kilobytes.
pub const STATUSES_KEPT_MAX: usize = 10_000;
/// How many older ones, and abandoned uploads, are remembered by id, so that a notary with an old disk is still told to
/// delete them. They take about 5 MB, and last seven years at a hundred jobs a day.
pub const IDS_KEPT_MAX: usize = 250_000;

/// What is remembered of jobs and uploads that the store holds nothing for, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tombstones {
    /// Those that are still among the ledger's jobs.
    statuses: Vector<JobId>,
    /// Those of which only the id is left.
    ids: Vector<JobId>,
    /// The same ids, for looking up.
    index: OrdSet<JobId>,
}

impl Tombstones {
    pub fn has_id(&self, id: JobId) -> bool {
        self.index.contains(&id)
    }

    pub fn add_id(&mut self, id: JobId) {
        self.ids.push_back(id);
        self.index.insert(id);
        if self.ids.len() > IDS_KEPT_MAX {
            self.ids.pop_front().map(|oldest| self.index.remove(&oldest));
        }
    }
}

/// How long results are kept.
///
/// Expiry cannot be undone, so it does not go by any one host's date: a leader whose clock jumped ten years would
/// delete everything. The ledger has a clock of its own, which follows the leader's but can gain only two periods for
/// each that passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Counted from a job's finalization.
    pub seconds: u64,
    /// Starts as the time at which the operator set this.
    pub clock: UnixTime,
}

impl Retention {
    const PERIOD_S_MAX: u64 = 600;

    /// How many seconds a leader must let pass before each [`Command::Expire`](crate::Command::Expire).
    pub fn period_s(self) -> u64 {
        (self.seconds / 10).clamp(1, Self::PERIOD_S_MAX)
    }

    /// When `job`'s result is due to be deleted, if it has one that is not published.
    pub fn expiry(self, job: &Job) -> Option<UnixTime> {
        match job.ending {
            Some(Ending::Finalized { at, .. }) if !job.is_deleted && job.publication.is_none() => {
                Some(at.saturating_add(self.seconds))
            }
            _ => None,
        }
    }

    /// The jobs whose results are due to be deleted now.
    pub fn expired(self, ledger: &Ledger) -> impl Iterator<Item = JobId> {
        ledger
            .jobs()
            .filter(move |job| self.expiry(job).is_some_and(|due| due <= self.clock))
            .map(|job| job.id)
    }
}

impl Ledger {
    /// `None`, the default, keeps every result until somebody deletes it.
    pub fn retention(&self) -> Option<Retention> {
        self.retention
    }

    /// The time to record for a job's end. A clock that is far behind must not make a new result look old.
    pub(crate) fn no_earlier_than_clock(&self, at: UnixTime) -> UnixTime {
        self.retention.map_or(at, |retention| at.max(retention.clock))
    }

    pub(crate) fn expire(&mut self, now: UnixTime) -> Outcome {
        let Some(retention) = &mut self.retention else { return Outcome::Stale };
        retention.clock =
            now.clamp(retention.clock, retention.clock.saturating_add(2 * retention.period_s()));
        let retention = *retention;
        for id in retention.expired(self).collect::<Vec<_>>() {
            self.delete(id);
        }
        Outcome::Done
    }

    /// The job keeps what its status shows. Its key is freed, so that the same request can be run again.
    pub(crate) fn delete(&mut self, id: JobId) -> Outcome {
        let job = match self.jobs.get_mut(&id) {
            None => return Outcome::Refused(Refusal::UnknownJob),
            Some(job) if job.ending.is_none() => return Outcome::Refused(Refusal::JobRunning),
            Some(job) if job.publication.is_some() => return Outcome::Refused(Refusal::Published),
            Some(job) if job.is_deleted => return Outcome::Done,
            Some(job) => Arc::make_mut(job),
        };
        job.is_deleted = true;
        self.keys.remove(&(job.owner.clone(), job.key.clone()));
        if matches!(job.ending, Some(Ending::Finalized { .. })) {
            let bytes = job.drop_data();
            self.quotas.free_result(&job.owner, bytes);
            self.add_tombstone(id);
        }
        Outcome::Done
    }

    /// Notes that a job has no data any more, and forgets the oldest such job if there are too many.
    pub(crate) fn add_tombstone(&mut self, id: JobId) {
        let statuses = &mut self.tombstones.statuses;
        statuses.push_back(id);
        if statuses.len() > STATUSES_KEPT_MAX
            && let Some(oldest) = statuses.pop_front().and_then(|oldest| self.jobs.remove(&oldest))
        {
            // A deleted job's key may belong to a newer job by now.
            if !oldest.is_deleted {
                self.keys.remove(&(oldest.owner.clone(), oldest.key.clone()));
            }
            self.tombstones.add_id(oldest.id);
        }
    }
}
