//! What is known of an upload's tasks, kept in the store where any notary finds it.
//!
//! Like a tally, a record is named for what it is about, goes when its upload does, and costs only time if it is lost.

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use assay_program::InputSummary;
use assay_store::{Kind, Store};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::error::Error;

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
    /// Under their shown names, which have no secret in them.
    pub files: Vec<InputSummary>,
    pub warnings: Vec<String>,
}

pub async fn save(store: &Store, upload: JobId, name: Hash, record: &impl Serialize) -> Result<(), Error> {
    let json = serde_json::to_vec(record).expect("a record always serializes");
    Ok(store.save_tally(upload, name, &json).await?)
}

pub async fn find<T: DeserializeOwned>(store: &Store, upload: JobId, name: Hash) -> Option<T> {
    serde_json::from_slice(&store.find(Kind::Tally.key(upload, name)).await?).ok()
}
