//! Which records a job has read, and which versions of its URLs' files.
//!
//! Its fingerprint covers the versions, but also its widths and how the files were named. By this note a client can tell that a request
//! with another fingerprint has the same files.

use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_program::Fingerprint;

use crate::{Ledger, Outcome};

impl Ledger {
    /// The hash that the client of this upload or job gave for them, if any.
    pub fn input_version(&self, id: JobId) -> Option<Hash> {
        self.added.input_versions.get(&id).copied()
    }

    /// The joint fingerprint of the files that were uploaded for a job, from format 8 on. Two uploads of the same files may have different
    /// parts, so a repeated command is known by this. It lasts as long as the job's key, which the list of files does not.
    pub fn uploaded_records(&self, job: JobId) -> Option<Fingerprint> {
        self.added_in_8.uploaded_records.get(&job).copied()
    }

    pub(crate) fn note_input_version(&mut self, upload: JobId, version: Hash) -> Outcome {
        if self.format() < 6 || self.upload(upload).is_none() {
            return Outcome::Stale;
        }
        self.added.input_versions.entry(upload).or_insert(version);
        Outcome::Done
    }
}
