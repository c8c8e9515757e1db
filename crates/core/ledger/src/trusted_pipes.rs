//! Which results rest on a submitter's word that a pipe brought all of its input.
//!
//! A pipe ends in the same way whether its writer has finished or failed, so nobody else can know.

use assay_dataflow::JobId;

use crate::{Ledger, Outcome};

impl Ledger {
    /// Whether this upload, job or kept input has read a pipe, or has read a dataset or a result that did. That is settled when the job
    /// is acknowledged, so its receipt can say so.
    pub fn has_trusted_pipe(&self, id: JobId) -> bool {
        self.added_in_9.trusted_pipes.contains(&id)
    }

    pub(crate) fn trust_pipe(&mut self, upload: JobId) -> Outcome {
        if self.format() < 9 || self.upload(upload).is_none() {
            return Outcome::Stale;
        }
        self.added_in_9.trusted_pipes.insert(upload);
        Outcome::Done
    }

    /// For a job that has just been acknowledged, and has `read` these kept inputs.
    pub(crate) fn inherit_trusted_pipe(&mut self, job: JobId, read: &[JobId]) {
        if read.iter().copied().chain(self.parents(job).into_keys()).any(|id| self.has_trusted_pipe(id)) {
            self.added_in_9.trusted_pipes.insert(job);
        }
    }
}
