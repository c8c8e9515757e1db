//! Which inputs may have been read by release 0.5.0, or an earlier one.
//!
//! Those took FASTA's comments for bases, and accepted files that are now refused. So equal files need not give the records today
//! that they gave such a job, and no new job may read what it kept, unless its submitter states that it is sound.

use assay_dataflow::JobId;
use imbl::OrdSet;

use crate::{Ledger, Outcome};

impl Ledger {
    /// Whether that may be so of this upload, job or kept input. Before format 6, nothing records that it is not.
    pub fn may_have_older_reader(&self, id: JobId) -> bool {
        self.format() < 6 || self.added.older_readers.contains(&id)
    }

    pub(crate) fn note_older_reader(&mut self, upload: JobId) -> Outcome {
        if self.format() < 6 || self.upload(upload).is_none() {
            return Outcome::Stale;
        }
        self.added.older_readers.insert(upload);
        Outcome::Done
    }

    /// Whether this upload or job rests on a submitter's word that such an input is sound: its own, or one of an earlier job whose
    /// result it reads. That is settled when the job is acknowledged, so its receipt can say so.
    pub fn is_stated_sound(&self, id: JobId) -> bool {
        self.added_in_8.stated_sound.contains(&id)
    }

    pub(crate) fn state_sound(&mut self, upload: JobId) -> Outcome {
        if self.format() < 8 || self.upload(upload).is_none() {
            return Outcome::Stale;
        }
        self.added_in_8.stated_sound.insert(upload);
        Outcome::Done
    }

    /// The ids of the kept inputs that an open upload's job will read, where they lie or as copies.
    pub fn inputs_read_by(&self, upload: JobId) -> impl Iterator<Item = JobId> {
        let includes = self.open_upload(upload).map_or(&[][..], |(_, open)| &open.includes);
        includes.iter().chain(self.added.copied_inputs.get(&upload).into_iter().flatten()).copied()
    }

    /// A job that has just been acknowledged has the records of its datasets, and rests on what they and its parents do.
    pub(crate) fn inherit_older_reader(&mut self, job: JobId) {
        let includes = &self.closed_input(job).expect("the job was acknowledged").includes;
        let copied = self.added.copied_inputs.get(&job).into_iter().flatten();
        let read = Vec::from_iter(includes.iter().chain(copied).copied());
        if read.iter().any(|id| self.added.older_readers.contains(id)) {
            self.added.older_readers.insert(job);
        }
        self.inherit_trusted_pipe(job, &read);
        if read.into_iter().chain(self.parents(job).into_keys()).any(|id| self.is_stated_sound(id)) {
            self.added_in_8.stated_sound.insert(job);
        }
    }

    /// Call it when an upload, a job or a kept input has gone. The note stays while another of them has that id.
    pub(crate) fn forget_reader(&mut self, id: JobId) {
        if !self.has_job_or_input(id) {
            self.added.older_readers.remove(&id);
            self.added_in_8.stated_sound.remove(&id);
            self.added_in_9.trusted_pipes.remove(&id);
        }
    }

    pub(crate) fn has_job_or_input(&self, id: JobId) -> bool {
        self.owner(id).is_some() || self.closed_input(id).is_some()
    }

    pub(crate) fn migrate_older_readers(&self) -> OrdSet<JobId> {
        self.jobs.keys().copied().chain(self.datasets.inputs().map(|(id, _)| id)).collect()
    }
}
