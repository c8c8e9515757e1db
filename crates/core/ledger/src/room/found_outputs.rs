//! Results that lie in the folder of an open upload, since a restore has taken the ledger back to before their job.
//!
//! They take room even when the upload is left, and are the room for its result if it is closed again.

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use imbl::OrdMap;

use super::Footprint;
use crate::{Ledger, Outcome, dataset::DatasetId, open_upload::OpenUpload};

/// For each such upload, how many bytes each notary holds.
pub(crate) type FoundOutputs = OrdMap<JobId, OrdMap<NodeId, u64>>;

impl Ledger {
    /// The bytes are there already, so this is never refused.
    pub(crate) fn note_found_outputs(&mut self, id: JobId, notary: NodeId, bytes: u64) -> Outcome {
        let Some(open) =
            self.open_upload(id).ok().filter(|_| self.format() >= 6).map(|(_, open)| open.clone())
        else {
            return Outcome::Stale;
        };
        self.added.found_outputs.entry(id).or_default().insert(notary, bytes);
        let found = Footprint::new(0, self.found_bytes(&open));
        self.datasets.update(DatasetId::Input(id), |it| it.grant = it.grant.with(found, u64::max));
        Outcome::Done
    }

    /// The least that an upload's grant must have besides its input, for what has been found.
    pub(super) fn found_bytes(&self, open: &OpenUpload) -> u64 {
        let Some(found) = self.added.found_outputs.get(&open.upload.job) else { return 0 };
        let one_copy = found.values().copied().fold(0, u64::saturating_add) / self.stores.copies_of_results();
        found.values().copied().fold(one_copy, u64::max).saturating_add(open.working_bytes())
    }
}
