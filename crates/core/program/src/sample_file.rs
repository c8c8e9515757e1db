//! What a study remembers of each file of a sample, so that a later sheet's files can be told from it.

use assay_commitment::Hash;
use assay_dataflow::JobId;
use serde::{Deserialize, Serialize};

use crate::{Fingerprint, InputSummary, Sha256};

/// How the idempotency key of a job begins that a sheet makes for a study. The study's id follows.
const KEY_PREFIX: &str = "assay-study-";

/// One file that a sample's job has read: a lane, or one mate of a lane.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SampleFile {
    /// What messages call it.
    pub name: String,
    /// Hashes of the absolute paths and URLs at which it has been found. There are none if release 0.9.0 recorded it.
    pub addresses: Vec<Hash>,
    /// A hash of its URL, with the size and the `ETag` that its server then gave.
    pub version: Option<Hash>,
    /// The checksums that sheets have stated for it, and that were found to be right.
    pub checksums: Vec<String>,
    /// What it holds.
    pub contents: FileContents,
}

/// What tells one file's bytes from another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileContents {
    /// Its size, before decompression.
    pub bytes: u64,
    /// Its checksum, if that was taken.
    pub sha256: Option<Sha256>,
    /// The fingerprint of its records, unless a release before 0.9.0 read them.
    pub fingerprint: Option<Fingerprint>,
}

/// A file that a sheet has given to a sample, and that no job of the study has read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnsentFile {
    /// What messages call it.
    pub name: String,
    /// As in [`SampleFile::addresses`].
    pub address: Hash,
}

impl SampleFile {
    /// All that a job's own record says of a file.
    pub fn of(read: &InputSummary) -> Self {
        Self { name: read.shown().name, contents: FileContents::of(read), ..Self::default() }
    }
}

impl FileContents {
    /// Those of a file that has been read.
    pub fn of(read: &InputSummary) -> Self {
        let fingerprint = InputSummary::joint_fingerprint(std::slice::from_ref(read));
        Self { bytes: read.bytes, sha256: read.sha256, fingerprint }
    }

    /// Whether the two are known to differ. Nothing is known of the default.
    pub fn contradicts(&self, other: &Self) -> bool {
        let share_a_kind =
            self.sha256.and(other.sha256).is_some() || self.fingerprint.and(other.fingerprint).is_some();
        share_a_kind && !self.is_known_as(other) || *self != Self::default() && self.bytes != other.bytes
    }

    /// Whether a hash shows the two to be the same. An equal size never does, unless it is 0.
    pub fn is_known_as(&self, other: &Self) -> bool {
        self.bytes == other.bytes
            && match self.sha256.zip(other.sha256) {
                Some((one, other)) => one == other,
                None => {
                    self.bytes == 0 || self.fingerprint.is_some() && self.fingerprint == other.fingerprint
                }
            }
    }
}

/// An idempotency key that ties its upload and its job to a study, so that they are deleted with it even if they never enter it.
pub fn key_in_study(study: JobId, rest: impl std::fmt::Display) -> String {
    format!("{KEY_PREFIX}{study}-{rest}")
}

/// The study of such a key.
pub fn study_of_key(key: &str) -> Option<JobId> {
    JobId::parse_whole(key.strip_prefix(KEY_PREFIX)?.split_once('-')?.0)
}
