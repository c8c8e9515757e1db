//! Results that a restore or a forced recovery has made the ledger forget.
//!
//! The ledger can go back in time while the store does not. A job that was finalized meanwhile is then running again, and its
//! input is gone. So notaries store the ledger's [`Finalization`] before they delete the input, and hand it back.

use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_protocol::{Fate, Finalization};

use crate::{Change, Ending, Job, Ledger, Outcome, UnixTime};

impl Job {
    /// The hash of all that decides the job's result.
    pub(crate) fn plan(&self) -> Hash {
        Hash::of_value("assay plan", &(self.input, &*self.pipeline))
    }
}

impl Ledger {
    /// What has become of the job's result.
    pub fn fate(&self, id: JobId) -> Fate {
        let Some(job) = self.job(id) else {
            let is_deleted = self.tombstones.has_id(id) && !self.tables().undeleted.contains(&id);
            return if is_deleted { Fate::Deleted } else { Fate::NoResult };
        };
        match job.ending {
            _ if job.is_deleted => Fate::Deleted,
            None => Fate::Awaited(job.plan()),
            Some(Ending::Failed { .. }) => Fate::NoResult,
            Some(Ending::Finalized { root, listing, .. }) => Fate::Finalized(Finalization {
                job: id,
                plan: job.plan(),
                root,
                listing,
                bytes: job.stored_bytes,
            }),
        }
    }

    pub(crate) fn finalize_again(
        &mut self,
        record: Finalization,
        at: UnixTime,
        changes: &mut Vec<Change>,
    ) -> Outcome {
        let at = self.no_earlier_than_clock(at);
        self.on_job(record.job, changes, |work| work.finalize_again(record, at))
    }
}
