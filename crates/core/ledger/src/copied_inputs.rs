//! Kept inputs that a client has read back, and cut again into an upload of its own.
//!
//! The job has its own copy, so such an input may be deleted. But it expires only a whole period after its last job, as any other does.

use assay_dataflow::{DatasetName, JobId};
use imbl::OrdMap;

use crate::{Ledger, Outcome, Refusal};

/// For each open upload and running job that has copied any, their ids. Some may have been deleted since.
pub(crate) type CopiedInputs = OrdMap<JobId, Vec<JobId>>;

impl Ledger {
    pub(crate) fn note_copied(&mut self, upload: JobId, names: &[DatasetName]) -> Outcome {
        if self.format() < 6 || self.upload(upload).is_none() {
            return Outcome::Stale;
        }
        let most = self.included_max();
        if names.len() > most {
            return Outcome::Refused(Refusal::InvalidJob(format!("it reads over {most} datasets")));
        }
        let ids = names.iter().filter_map(|&name| Some(self.kept_input(name).ok()?.job)).collect();
        self.added.copied_inputs.insert(upload, ids);
        Outcome::Done
    }

    /// Begins the period of all that a job or an upload had copied, now that it has ended.
    pub(crate) fn release_copied(&mut self, job: JobId) {
        for id in self.added.copied_inputs.remove(&job).unwrap_or_default() {
            self.keep_input(id);
        }
    }
}
