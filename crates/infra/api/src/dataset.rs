//! Inputs that are kept for later jobs, and the room in the store.

use assay_commitment::PieceRef;
use assay_dataflow::{DatasetName, JobId, ProgramRef};
use assay_program::InputSummary;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Ancestor, JobInput};

/// How the message of a 409 begins if the store would lack room for an upload even after every running job.
pub const NO_ROOM: &str = "the store is too full";
/// How that of a 507 begins if running jobs have the room.
pub const ROOM_TAKEN: &str = "the store is full for now";

/// An input that later jobs can read with no second upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Dataset {
    /// Its name, which follows from its content.
    #[schema(value_type = String)]
    pub id: DatasetName,
    /// The stored size of all that a job reads of it, in one copy.
    pub bytes: u64,
    /// How much of that belongs to no dataset that it includes. That counts against the quota, and deleting it frees that.
    pub own_bytes: u64,
    /// The name of the token that uploaded it.
    pub owner: String,
    /// The job that it was uploaded for.
    #[schema(value_type = String)]
    pub job: JobId,
    /// The files that it was made of.
    pub input: JobInput,
    /// The other datasets that are part of it.
    #[schema(value_type = Vec<String>)]
    pub includes: Vec<DatasetName>,
    /// When the retention period will delete it unless it is used, in Unix time.
    pub expires_at: Option<u64>,
    /// The notaries say that no copy is left of some part of it. A backup may bring that back.
    #[serde(default)]
    pub data_lost: bool,
}

impl Dataset {
    /// Fails unless this is enough of an id to delete a dataset by. Fewer digits may fit one by accident.
    pub fn check_digits_to_delete(id: &str) -> Result<(), crate::Problem> {
        let why = "to delete a dataset, give at least 8 digits of its id; see `assay dataset list`";
        if id.len() >= 8 { Ok(()) } else { Err(crate::Cause::Invalid.because(why)) }
    }
}

/// A dataset, and what it holds.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DatasetContents {
    /// The dataset.
    #[serde(flatten)]
    pub dataset: Dataset,
    /// The files that it was made of.
    #[schema(value_type = Vec<Object>)]
    pub files: Vec<InputSummary>,
    /// The hashes and lengths of its parts, each as often as it counts.
    #[schema(value_type = Vec<Object>)]
    pub parts: Vec<PieceRef>,
    /// For each of those, its size if it were not compressed. A coordinator of 0.8.0 has no compressed parts, and leaves this out.
    #[serde(default)]
    pub unpacked_bytes: Vec<u64>,
    /// The programs that packed them. A job may have to run an earlier version, to read what an earlier release packed.
    #[schema(value_type = Vec<Object>)]
    pub packed_by: Vec<ProgramRef>,
    /// The jobs whose results it was made of, with their ancestors. The grid may have forgotten their statuses.
    #[serde(default)]
    pub ancestors: Vec<Ancestor>,
    /// Whether the grid knows that no release before 0.6.0 read any of its files. Those read some files otherwise.
    #[serde(default)]
    pub read_as_today: bool,
    /// The `input_version` with which it was uploaded, for as long as the grid lists its job.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub input_version: Option<assay_commitment::Hash>,
}

impl DatasetContents {
    /// Each part with its unpacked size.
    pub fn sized_parts(&self) -> impl Iterator<Item = (PieceRef, u64)> {
        let unpacked = |at: usize| self.unpacked_bytes.get(at).copied();
        self.parts.iter().enumerate().map(move |(at, &part)| (part, unpacked(at).unwrap_or(part.bytes)))
    }
}

/// How the store's room is used, in bytes of one copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Room {
    /// Results, datasets, and uploads that have been left.
    pub kept_bytes: u64,
    /// What running jobs and live uploads have for their inputs and results.
    pub granted_bytes: u64,
    /// What could still be granted. It is below zero if disks were lost or filled, and null for a bucket.
    pub free_bytes: Option<i64>,
}

/// What a job that has outgrown its claim waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum RoomWait {
    /// Other jobs to end.
    OtherJobs,
    /// The operator, since a disk was lost, drained or filled after the job was acknowledged, or a backup is open.
    Operator,
}

impl RoomWait {
    /// The wait in words.
    pub fn sentence(self) -> &'static str {
        match self {
            Self::OtherJobs => {
                "The job's result is larger than the room that it claimed, or its files fit too few disks, so it waits for room in \
                 the store until other jobs have ended. If there is none then, it fails, and its input is kept as a dataset."
            }
            Self::Operator => {
                "The job waits for room in the store, since a notary's disk was lost, is being drained or is full of other files, or an open \
                 backup keeps what was deleted. It will not fail. Ask the operator, or delete results or datasets. If you cancel it, its \
                 input is kept as a dataset."
            }
        }
    }
}
