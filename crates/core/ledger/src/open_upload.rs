//! An upload: what its sender has declared, and what the ledger holds of it while it is open.

use std::sync::Arc;

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::{DatasetName, JobId, Pipeline, ResultSize};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::{FinishedSource, UnixTime};

/// A job whose input is still being sent to the notaries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    /// The id that the job will have.
    pub job: JobId,
    /// The name of the token that opened it. A token that replaces another under its name inherits its jobs.
    pub owner: String,
    /// The client's idempotency key.
    pub key: String,
    /// A hash of the request, so that a retry can be told from a reuse of the key.
    pub fingerprint: Hash,
    /// The pipeline as planned before the input was read. Notaries tally the parts for it.
    pub draft: Arc<Pipeline>,
    /// When it began, for people to read. It expires by its [age](crate::Ledger::upload_age).
    pub opened: UnixTime,
    /// The client's estimate of the least that it will store. It only serves to refuse an upload that cannot fit at
    /// once.
    pub expected_bytes: u64,
    /// If it comes from several machines, what each has saved once it has finished. Otherwise it is empty.
    pub sources: Vec<Option<Arc<FinishedSource>>>,
}

/// What an upload asks of the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terms {
    /// The kept inputs that the job reads, besides what is uploaded.
    pub datasets: Vec<DatasetName>,
    /// Whether the input is to stay when the job ends.
    pub keeps_input: bool,
    /// About how much will be uploaded. That much is granted at once, and any more piece by piece.
    pub input_bytes: u64,
    /// The room to claim for the result.
    pub result: ResultSize,
}

/// The contents of an open dataset.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OpenUpload {
    pub upload: Upload,
    pub terms: Terms,
    /// As in [`ClosedInput::includes`].
    pub includes: Vec<JobId>,
    /// What notaries have been allowed to store.
    pub pieces: OrdSet<PieceRef>,
    /// For each source that has said so, how many files it has, and how long their names are.
    pub announced: OrdMap<u32, (u64, u64)>,
    /// Whether its grant covers what is still to come. It loses that when it is left, or an acknowledged job needs the room.
    pub has_claim: bool,
}

impl OpenUpload {
    pub fn new(upload: Upload, terms: Terms) -> Self {
        Self {
            upload,
            terms,
            includes: Vec::new(),
            pieces: OrdSet::new(),
            announced: OrdMap::new(),
            has_claim: true,
        }
    }
}

impl Default for Terms {
    /// Those of an upload that an earlier format opened. Few results are larger than their input.
    fn default() -> Self {
        let result = ResultSize::Estimated { bytes: 0, percent_of_input: 100 };
        Self { datasets: Vec::new(), keeps_input: false, input_bytes: 0, result }
    }
}
