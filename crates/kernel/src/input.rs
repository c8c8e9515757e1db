//! The files that a job starts from.

use std::io::{self, Read};

use serde::{Deserialize, Serialize};

/// A file on a client's disk or in a bucket. It is opened when its turn comes, as there may be thousands.
pub struct InputFile {
    pub name: String,
    pub open: Box<dyn Fn() -> io::Result<Box<dyn Read + Send>> + Send + Sync>,
}

/// What was read of one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputSummary {
    pub name: String,
    pub bytes: u64,
    pub records: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum CutError {
    #[error("{file}: {place}: {cause}")]
    Malformed { file: String, place: String, cause: String },
    #[error("{file}: {cause}")]
    Unreadable { file: String, cause: io::Error },
    /// The receiver of the parts gave up.
    #[error(transparent)]
    Emit(io::Error),
}
