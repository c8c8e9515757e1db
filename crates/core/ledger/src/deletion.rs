//! Deleting jobs, on request or by age, and keeping the ledger's memory of them bounded.
//!
//! Deletion is a fact in the ledger, and never a message to the notaries. Each of them keeps comparing its disk with
//! the ledger, so one that was down, or that comes back with an old disk, frees its copies too. Repair copies only what
//! the ledger lists, so it cannot bring them back. A kept input is deleted by itself: see `kept_input`.

use std::sync::Arc;

use assay_dataflow::{Extra, JobId, Pipeline, Stage};
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};

use crate::{
    Ending, FILE_NAME_BYTES_MAX, Job, Ledger, Outcome, Refusal, StudyRefusal, UnixTime, dataset::DatasetId,
};

/// How many jobs without data (failed, cancelled or deleted) keep their status. Each takes a few kilobytes.
/// Beyond that, each such job takes the place of its own owner's oldest, so nobody can push out another's.
pub const STATUSES_KEPT_MAX: usize = 10_000;
/// How many of them each owner keeps, however many the others have. Only the operator can add owners.
pub const STATUSES_KEPT_MIN: usize = 1_000;
/// A status counts once for every this many bytes of its texts, or part of it. An ordinary one has a few hundred.
const STATUS_TEXT_BYTES: usize = 8 << 10;
/// How many older ones, and abandoned uploads, are remembered by id, so that a notary with an old disk is still told to
/// delete them. They take about 5 MB, and last seven years at a hundred jobs a day.
pub const IDS_KEPT_MAX: usize = 250_000;

/// What is remembered of jobs and uploads that the store holds nothing for, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tombstones {
    /// In format 2, those that are still among the ledger's jobs. Later they are in [`Statuses`].
    statuses: Vector<JobId>,
    /// Those of which only the id is left.
    ids: Vector<JobId>,
    /// The same ids, for looking up.
    index: OrdSet<JobId>,
}

/// The jobs without data that are still among the ledger's jobs: by owner, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Statuses {
    by_owner: OrdMap<String, OwnStatuses>,
    count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct OwnStatuses {
    /// Each with how many times it counts.
    jobs: Vector<(JobId, u64)>,
    count: u64,
}

impl Statuses {
    fn add(&mut self, job: &Job) {
        let count = job.text_bytes().div_ceil(STATUS_TEXT_BYTES).max(1) as u64;
        let own = self.by_owner.entry(job.owner.clone()).or_default();
        own.jobs.push_back((job.id, count));
        own.count += count;
        self.count += count;
    }

    fn take_surplus(&mut self, owner: &str) -> Option<JobId> {
        let own = self.by_owner.get_mut(owner)?;
        if self.count <= STATUSES_KEPT_MAX as u64 || own.count <= STATUSES_KEPT_MIN as u64 {
            return None;
        }
        let (id, count) = own.jobs.pop_front()?;
        own.count -= count;
        self.count -= count;
        Some(id)
    }
}

impl Job {
    /// The size of all that a submitter can make long in a status.
    fn text_bytes(&self) -> usize {
        let of_extra = |extra: &Extra| if let Extra::File(path) = extra { path.len() } else { 0 };
        let of_stage = |stage: &Stage| stage.name.len() + stage.extras.iter().map(of_extra).sum::<usize>();
        let of_pipeline =
            |it: &Pipeline| it.program.params.len() + it.stages.iter().map(of_stage).sum::<usize>();
        let reason = if let Some(Ending::Failed { reason, .. }) = &self.ending { reason.len() } else { 0 };
        of_pipeline(&self.pipeline)
            + of_pipeline(&self.draft)
            + reason
            + self.inputs.first().map_or(0, |file| file.name.len())
    }
}

impl Tombstones {
    pub fn has_id(&self, id: JobId) -> bool {
        self.index.contains(&id)
    }

    /// Returns the id that had to make room.
    pub fn add_id(&mut self, id: JobId) -> Option<JobId> {
        self.ids.push_back(id);
        self.index.insert(id);
        if self.ids.len() <= IDS_KEPT_MAX {
            return None;
        }
        self.ids.pop_front().inspect(|oldest| _ = self.index.remove(oldest))
    }
}

/// How long results and kept inputs stay.
///
/// They expire by their age. The methods here only replay logs of format 2, in which they expired by a
/// date that followed the leader's at a bounded pace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Counted from a job's finalization.
    pub seconds: u64,
    /// That date. It is 0 after format 2.
    pub clock: UnixTime,
}

impl Retention {
    const PERIOD_S_MAX: u64 = 600;

    /// How many seconds a leader must let pass before each [`Command::Expire`](crate::Command::Expire).
    pub fn period_s(self) -> u64 {
        (self.seconds / 10).clamp(1, Self::PERIOD_S_MAX)
    }

    /// When `job`'s result is due to be deleted, if it has one that is not published.
    fn expiry(self, job: &Job) -> Option<UnixTime> {
        match job.ending {
            Some(Ending::Finalized { at, .. }) if !job.is_deleted && job.publication.is_none() => {
                Some(at.saturating_add(self.seconds))
            }
            _ => None,
        }
    }

    /// The jobs whose results are due to be deleted now.
    fn expired(self, ledger: &Ledger) -> impl Iterator<Item = JobId> {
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
        if let Some(study) = self.study_that_keeps(id) {
            return Outcome::Refused(StudyRefusal::Published(study).into());
        }
        let job = match self.jobs.get_mut(&id).filter(|job| !job.is_open()) {
            None => return Outcome::Refused(Refusal::UnknownJob),
            Some(job) if job.ending.is_none() => return Outcome::Refused(Refusal::JobRunning),
            Some(job) if job.publication.is_some() => return Outcome::Refused(Refusal::Published),
            Some(job) if job.is_deleted => return Outcome::Done,
            Some(job) => Arc::make_mut(job),
        };
        job.is_deleted = true;
        self.keys.remove(&(job.owner.clone(), job.key.clone()));
        if matches!(job.ending, Some(Ending::Finalized { .. })) {
            job.drop_data();
            self.release(DatasetId::Result(id));
            self.update_samples_of(id);
            self.add_tombstone(id);
        }
        Outcome::Done
    }

    /// Notes that a job has no data any more, and forgets an older such job if there are too many.
    pub(crate) fn add_tombstone(&mut self, id: JobId) {
        let surplus: Vec<_> = if self.format() >= 3 {
            self.shorten_status(id);
            let (job, statuses) = (self.jobs[&id].clone(), &mut self.statuses);
            statuses.add(&job);
            std::iter::from_fn(|| statuses.take_surplus(&job.owner)).collect()
        } else {
            let statuses = &mut self.tombstones.statuses;
            statuses.push_back(id);
            Vec::from_iter(if statuses.len() > STATUSES_KEPT_MAX { statuses.pop_front() } else { None })
        };
        for oldest in surplus {
            let Some(oldest) = self.jobs.remove(&oldest) else { continue };
            // A deleted job's key may belong to a newer job by now.
            if !oldest.is_deleted {
                self.keys.remove(&(oldest.owner.clone(), oldest.key.clone()));
            }
            self.keep_only_id(oldest.id, oldest.is_deleted);
            self.forget_parents(oldest.id);
        }
    }

    pub(crate) fn keep_only_id(&mut self, id: JobId, is_deleted: bool) {
        if self.format() < 5 || self.closed_input(id).is_none() {
            self.edits.taken_up.remove(&id);
        }
        self.forget_reader(id);
        self.added.input_versions.remove(&id);
        self.added_in_8.uploaded_records.remove(&id);
        if !is_deleted {
            self.undeleted.insert(id);
        }
        if let Some(forgotten) = self.tombstones.add_id(id) {
            self.undeleted.remove(&forgotten);
            self.added.deleted_inputs.remove(&forgotten);
        }
    }

    /// Drops what neither a status nor a retry under the job's key has a use for.
    fn shorten_status(&mut self, id: JobId) {
        let Some(job) = self.jobs.get_mut(&id).map(Arc::make_mut) else { return };
        // In format 2, the name of the first file could take megabytes.
        if job.inputs.first().is_some_and(|file| file.name.len() > FILE_NAME_BYTES_MAX) {
            let name = &mut Arc::make_mut(&mut job.inputs)[0].name;
            *name = name[..name.floor_char_boundary(FILE_NAME_BYTES_MAX)].into();
        }
        for pipeline in [&mut job.pipeline, &mut job.draft].map(Arc::make_mut) {
            // One is enough to show that the program was the submitter's own.
            pipeline.program.attachments = pipeline.program.attachments.iter().take(1).copied().collect();
            pipeline.input_ends = Vec::new();
        }
    }

    /// Sorts the one queue of format 2 by owner.
    pub(crate) fn migrate_statuses(&mut self) -> Statuses {
        let (queue, mut statuses) = (std::mem::take(&mut self.tombstones.statuses), Statuses::default());
        queue.iter().for_each(|&id| self.shorten_status(id));
        queue.into_iter().filter_map(|id| self.job(id)).for_each(|job| statuses.add(job));
        statuses
    }
}
