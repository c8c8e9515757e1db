//! The name by which users know a dataset.

use std::{fmt, num::ParseIntError, str::FromStr};

use assay_commitment::Hash;
use serde::{Deserialize, Serialize};

use crate::JobId;

/// Names a closed input by its content. It is written like a job's id.
///
/// A restore can open an upload again, which may then be closed with other files. That gives another name, so a name never
/// stands for two inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct DatasetName(JobId);

impl DatasetName {
    /// The name of what `upload` was closed with, given the root of its list of parts.
    pub fn of(upload: JobId, parts_root: Hash) -> Self {
        let Hash(digest) = Hash::of_value("assay dataset", &(upload, parts_root));
        Self(JobId(u64::from_be_bytes(*digest.first_chunk().expect("8 of 32 bytes"))))
    }
}

impl fmt::Display for DatasetName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for DatasetName {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}
