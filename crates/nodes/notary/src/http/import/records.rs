//! What is known of an upload's tasks, kept in the store where any notary finds it.
//!
//! Like a tally, a record is named for what it is about, goes when its upload does, and costs only time if it is lost. Its size
//! and number are the client's choice, so it is charged to the upload as a part is.

use std::collections::BTreeMap;

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use assay_program::InputSummary;
use assay_store::{Kind, Store};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{error::Error, jobs::OpenUpload, notary::Notary};

/// What the store adds to a record: its checksum, and its header in a pack.
const OVERHEAD_BYTES: u64 = 128;

/// The outcome of a finished task.
#[derive(Serialize, Deserialize)]
pub enum TaskRecord {
    Done(TaskOutput),
    /// Its file is to be read in shares instead.
    Divisible,
}

/// What a task has made of its files.
#[derive(Default, Serialize, Deserialize)]
pub struct TaskOutput {
    pub parts: Vec<PieceRef>,
    /// Those that it has read, by their numbers, and under their shown names, which have no secret in them.
    pub files: BTreeMap<usize, InputSummary>,
    pub warnings: Vec<String>,
    /// What a summary does not carry, by the same numbers.
    #[serde(default)]
    pub observed: BTreeMap<usize, assay_program::Observed>,
}

/// Saves a record, if the ledger grants its room and the store takes it.
pub async fn save(notary: &Notary, upload: &OpenUpload, name: Hash, record: &impl Serialize) {
    let json = serde_json::to_vec(record).expect("a record always serializes");
    let hash = Hash::of_value("assay import record", &(name, Hash::of(&json)));
    let saving = async {
        notary.charge(upload, PieceRef { hash, bytes: json.len() as u64 + OVERHEAD_BYTES }).await?;
        Ok::<_, Error>(notary.store.save_tally(upload.job, name, &json).await?)
    };
    if let Err(error) = saving.await {
        tracing::debug!(%error, "an import goes on without one of its records");
    }
}

pub async fn find<T: DeserializeOwned>(store: &Store, upload: JobId, name: Hash) -> Option<T> {
    serde_json::from_slice(&store.find(Kind::Tally.key(upload, name)).await?).ok()
}
