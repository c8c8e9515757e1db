//! Results that a restore or a forced recovery has made the ledger forget.
//!
//! The ledger can go back in time while the store does not. A job that was finalized meanwhile is then running again, and its
//! input is gone. So notaries store the ledger's [`Finalization`] before they delete the input, and hand it back.
//!
//! The ledger may also have forgotten that a result was published, or that the retention period was lengthened. So nothing expires
//! until the operator has set that period again.
//!
//! Nothing on a snapshot of a whole disk shows that it is one. So notaries also store a [`RetentionMark`] of the latest such change,
//! and a store that was not taken back is the witness.

use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_protocol::{Fate, Finalization, PlanId, RetentionMark};
use serde::{Deserialize, Serialize};

use crate::{Change, Ending, Job, Ledger, Outcome, Tables, UnixTime};

/// What the ledger knows of having gone back in time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Setbacks {
    epoch: u64,
    /// Rises whenever the ledger finds that it has gone back. The marks from before have then been dealt with.
    count: u64,
    pub is_retention_paused: bool,
    retention_mark: Option<RetentionMark>,
}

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
    /// The latest epoch of the log that a leader has [recorded](crate::Command::WentBack).
    pub fn epoch(&self) -> u64 {
        self.tables().setbacks.epoch
    }

    /// Whether there is a retention period, which has not been set again since the ledger went back in time.
    pub fn is_retention_paused(&self) -> bool {
        self.tables().setbacks.is_retention_paused
    }

    /// Whether it has never heard of this job or upload, or has forgotten it.
    pub fn is_unknown(&self, id: JobId) -> bool {
        self.job(id).is_none() && self.upload(id).is_none() && !self.tombstones.has_id(id)
    }

    pub(crate) fn delete_forgotten(&mut self, id: JobId) -> Outcome {
        if !self.is_unknown(id) {
            return Outcome::Stale;
        }
        self.keep_only_id(id, true);
        Outcome::Done
    }

    pub(crate) fn went_back(&mut self, epoch: u64, nonce: u64) -> Outcome {
        if epoch > self.epoch() {
            self.tables_mut().setbacks.epoch = epoch;
            self.note_setback(self.tables().setbacks.count, nonce);
        }
        Outcome::Done
    }

    /// The mark of the latest change to the retention period, or publication, if there has been any.
    pub fn retention_mark(&self) -> Option<RetentionMark> {
        self.tables().setbacks.retention_mark
    }

    /// Marks the latest edit as one that must not be forgotten unnoticed.
    pub(crate) fn move_retention_mark(&mut self) {
        let Tables { setbacks, edits, .. } = self.tables_mut();
        setbacks.retention_mark =
            Some(RetentionMark { setbacks: setbacks.count, edits: edits.count(), edit_mark: edits.mark() });
    }

    /// Whether this mark shows a setback that the ledger has not recorded. One that is merely old does not.
    pub fn has_forgotten(&self, mark: RetentionMark) -> bool {
        let Tables { setbacks, edits, .. } = self.tables();
        mark.setbacks > setbacks.count
            || mark.setbacks == setbacks.count && edits.lack(mark.edits, mark.edit_mark)
    }

    pub(crate) fn forgot(&mut self, mark: RetentionMark, nonce: u64) -> Outcome {
        if !self.has_forgotten(mark) {
            return Outcome::Stale;
        }
        self.note_setback(mark.setbacks, nonce);
        Outcome::Done
    }

    fn note_setback(&mut self, earlier_setbacks: u64, nonce: u64) {
        let has_period = self.retention.is_some();
        let Tables { setbacks, edits, .. } = self.tables_mut();
        (setbacks.count, setbacks.is_retention_paused) = (earlier_setbacks.saturating_add(1), has_period);
        edits.forget_all(nonce);
    }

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
