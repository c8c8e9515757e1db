//! What the ledger and the store tell each other.

use std::{collections::BTreeSet, sync::Arc};

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, Pipeline, Splits};
use serde::{Deserialize, Serialize};

/// What the store must hold for a job. It only shrinks, unless the ledger is restored, so acting on an old answer is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Needed {
    /// Every object: the job is being uploaded or is running.
    Everything,
    /// The parts of its input, which is kept although the job has ended, and its result if it has one.
    Input {
        /// That result's listing.
        listing: Option<PieceRef>,
    },
    /// Only the result: the job is finalized.
    Result {
        /// The listing, which is kept with the files that it names.
        listing: PieceRef,
    },
    /// No object: the job failed, or was deleted.
    Nothing,
}

impl Needed {
    /// The listing of the job's result, if it has one.
    pub fn listing(self) -> Option<PieceRef> {
        match self {
            Self::Input { listing } => listing,
            Self::Result { listing } => Some(listing),
            Self::Everything | Self::Nothing => None,
        }
    }

    /// Whether the job has ended, and something of it is kept.
    pub fn is_kept(self) -> bool {
        matches!(self, Self::Input { .. } | Self::Result { .. })
    }
}

/// What the store should hold for a job, with all that a notary needs to know of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StorageState {
    /// The ledger has never heard of the job. That is no reason to delete anything.
    Unknown,
    /// The job's input is being uploaded.
    Uploading {
        /// The pipeline as it is planned so far. Its program is final, and its first sealed stage can only be narrowed
        /// to a divisor of its width.
        draft: Arc<Pipeline>,
    },
    /// The job has been acknowledged, and has not ended.
    Running {
        /// The pipeline that runs.
        pipeline: Arc<Pipeline>,
        /// The draft for which the parts were tallied.
        draft: Arc<Pipeline>,
        /// The parts of its input, and which task reads each.
        splits: Arc<Splits>,
        /// Those of them that are stored under other ids, because they belong to kept inputs.
        included: Vec<(JobId, Arc<Vec<PieceRef>>)>,
    },
    /// The job has ended, and its input is kept.
    Kept {
        /// The parts that were uploaded for it.
        parts: Arc<Vec<PieceRef>>,
        /// The name of its result's listing, if it has a result.
        listing: Option<PieceRef>,
    },
    /// Only the listing, and the files that it names, are still needed.
    Finalized {
        /// The name of the result's listing.
        listing: PieceRef,
    },
    /// Failed, cancelled, abandoned or deleted. Nothing is needed.
    Discarded,
}

impl StorageState {
    /// What the store must hold, in short.
    pub fn needed(&self) -> Needed {
        match *self {
            Self::Unknown | Self::Uploading { .. } | Self::Running { .. } => Needed::Everything,
            Self::Kept { listing, .. } => Needed::Input { listing },
            Self::Finalized { listing } => Needed::Result { listing },
            Self::Discarded => Needed::Nothing,
        }
    }

    /// What the ledger names of the input that is stored under this job's id: a running job's parts and attachments, or a kept input's parts.
    pub fn own_input(&self) -> Vec<PieceRef> {
        match self {
            Self::Running { pipeline, splits, included, .. } => {
                let elsewhere: BTreeSet<_> = included.iter().flat_map(|(_, parts)| parts.iter()).collect();
                let own = splits.parts().iter().filter(|part| !elsewhere.contains(part));
                own.chain(&pipeline.program.attachments).copied().collect()
            }
            Self::Kept { parts, .. } => parts.to_vec(),
            _ => Vec::new(),
        }
    }
}

/// A file takes a whole number of these.
pub const DISK_BLOCK_BYTES: u64 = 4096;

/// The most room that so many objects take, of `bytes` in all. Those of up to four blocks share a file, and waste none.
pub fn in_whole_blocks(bytes: u64, objects: u64) -> u64 {
    bytes.saturating_add(objects.saturating_mul(DISK_BLOCK_BYTES).min(bytes / 4))
}

/// How many notaries hold each object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies {
    /// How many make an object saved.
    pub quorum: u8,
    /// How many a part of an input has, where there is room.
    pub input: u8,
    /// Likewise, any other object.
    pub other: u8,
}
