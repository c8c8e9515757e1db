//! Which versions of its URLs' files a job has read.
//!
//! Its fingerprint covers them, but also its widths and how the files were named. By this note a client can tell that a request
//! with another fingerprint has the same files.

use assay_commitment::Hash;
use assay_dataflow::JobId;

use crate::{Ledger, Outcome};

impl Ledger {
    /// The hash that the client of this upload or job gave for them, if any.
    pub fn input_version(&self, id: JobId) -> Option<Hash> {
        self.added.input_versions.get(&id).copied()
    }

    pub(crate) fn note_input_version(&mut self, upload: JobId, version: Hash) -> Outcome {
        if self.format() < 6 || self.upload(upload).is_none() {
            return Outcome::Stale;
        }
        self.added.input_versions.entry(upload).or_insert(version);
        Outcome::Done
    }
}
