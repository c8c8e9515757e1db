//! Results that a restore or a forced recovery has made the ledger forget.
//!
//! The ledger can go back in time while the store does not. A job that was finalized meanwhile is then running again, and its
//! input is gone. So notaries store the ledger's [`Finalization`] before they delete the input, and hand it back.

use assay_commitment::Hash;
use assay_dataflow::{DatasetName, JobId};
use assay_protocol::{Fate, Finalization, PlanId};
use imbl::OrdSet;

use crate::{Change, Ending, Job, Ledger, Outcome, UnixTime, dataset::DatasetId};

impl Job {
    /// The hash of all that decides the job's result.
    pub(crate) fn plan(&self) -> Hash {
        Hash::of_value("assay plan", &(self.input, &*self.pipeline))
    }

    /// What an attempt that is given out now is for.
    pub fn plan_id(&self) -> PlanId {
        if self.open.is_some() { self.early_plan_id() } else { shorten(self.plan()) }
    }

    /// Whether an attempt that was given out for `plan` is one of this job's, or of the early job that it has taken over from.
    pub fn has_plan(&self, plan: PlanId) -> bool {
        plan == self.plan_id() || plan == self.early_plan_id()
    }

    /// All that a mapper's output depends on besides its split. The close changes none of it.
    fn early_plan_id(&self) -> PlanId {
        let reducers = self.pipeline.stages.get(1).map(|stage| stage.tasks);
        shorten(Hash::of_value("assay early plan", &(self.pipeline.program.digest(), reducers)))
    }
}

fn shorten(hash: Hash) -> PlanId {
    PlanId(*hash.0.first_chunk().expect("8 of 32 bytes"))
}

impl Ledger {
    /// Whether it has never heard of this job or upload, or has forgotten it.
    pub fn is_unknown(&self, id: JobId) -> bool {
        self.job(id).is_none()
            && self.datasets.get(DatasetId::Input(id)).is_none()
            && !self.tombstones.has_id(id)
    }

    /// Whether only the id is left of this job or upload, which nobody has deleted. Notaries spare what another history made of it.
    pub fn has_lapsed(&self, id: JobId) -> bool {
        self.format() >= 6 && self.undeleted.contains(&id)
    }

    pub(crate) fn delete_forgotten(&mut self, id: JobId) -> Outcome {
        if self.has_lapsed(id) {
            self.undeleted.remove(&id);
            return Outcome::Done;
        }
        if !self.is_unknown(id) {
            return Outcome::Stale;
        }
        self.keep_only_id(id, true);
        Outcome::Done
    }

    pub(crate) fn note_input_deleted(&mut self, id: JobId) {
        if self.format() >= 6 && self.fate(id) == Fate::NoResult {
            self.added.deleted_inputs.insert(id);
        }
    }

    /// Finds the failed jobs whose own datasets were deleted in an earlier format.
    pub(crate) fn migrate_deleted_inputs(&self) -> OrdSet<JobId> {
        let is_deleted = |job: &&Job| {
            self.fate(job.id) == Fate::NoResult
                && self.deleted_dataset(job) == Some(DatasetName::of(job.id, job.input.hash))
        };
        self.jobs().filter(is_deleted).map(|job| job.id).collect()
    }

    /// What has become of the job's result.
    pub fn fate(&self, id: JobId) -> Fate {
        match self.fate_of_result(id) {
            Fate::NoResult if self.added.deleted_inputs.contains(&id) => Fate::InputDeleted,
            fate => fate,
        }
    }

    fn fate_of_result(&self, id: JobId) -> Fate {
        let Some(job) = self.job(id) else {
            let is_deleted = self.tombstones.has_id(id) && !self.undeleted.contains(&id);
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
                bytes: job.result_bytes,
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
