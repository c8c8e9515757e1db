//! Why the store could not do something. Errors travel between notaries, so they hold only text.

use std::{error::Error as _, io, iter};

use serde::{Deserialize, Serialize};

use crate::Key;

/// Why a save or a read failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// Every notary answered, and none has it.
    #[error("the store does not hold {0}")]
    Missing(Key),
    /// Every notary answered, and the only copies found failed their hash check.
    #[error("a copy of {0} does not match its name")]
    Corrupt(Key),
    /// A disk has no room, or its quota is used up.
    #[error("a notary's disk is full: free some space on it, or add notaries")]
    Full,
    /// It may work later, or through another notary.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
}

impl Error {
    /// A write seemed to succeed, and reading it back has failed.
    pub(crate) fn not_stored(name: &dyn std::fmt::Display) -> Self {
        Self::Unavailable(format!("{name} was written, but cannot be read back"))
    }

    /// This failure, if only one copy has been tried.
    pub(crate) fn of_one_copy(self) -> Self {
        match self {
            Self::Missing(_) | Self::Corrupt(_) => Self::Unavailable(self.to_string()),
            other => other,
        }
    }

    /// Of two notaries' failures, the one to report. `Missing` stands only if all say so.
    pub(crate) fn worse(self, other: Self) -> Self {
        let severity = |error: &Self| match error {
            Self::Missing(_) => 0,
            Self::Corrupt(_) => 1,
            Self::Unavailable(_) => 2,
            Self::Full => 3,
        };
        if severity(&other) > severity(&self) { other } else { self }
    }
}

pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether the process has run out of descriptors or memory. That says nothing of the file that it wanted.
pub(crate) fn is_shortage(error: &(dyn std::error::Error + 'static)) -> bool {
    const ENFILE_OR_EMFILE: [i32; 2] = [23, 24];
    let is_short = |error: &io::Error| {
        error.kind() == io::ErrorKind::OutOfMemory
            || error.raw_os_error().is_some_and(|code| ENFILE_OR_EMFILE.contains(&code))
    };
    iter::successors(Some(error), |&cause| cause.source())
        .any(|cause| cause.downcast_ref().is_some_and(is_short))
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        if is_full(&error) { Self::Full } else { Self::Unavailable(error.to_string()) }
    }
}

/// S3 has no word for it, so these are HTTP's, Ceph's, MinIO's and Garage's.
const FULL_BUCKET: [&str; 3] = ["507 Insufficient Storage", "QuotaExceeded", "quota is reached"];

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        let text = error.to_string();
        let mut causes = iter::successors(error.source(), |&cause| cause.source());
        if causes.any(|cause| cause.downcast_ref().is_some_and(is_full))
            || FULL_BUCKET.iter().any(|it| text.contains(it))
        {
            Self::Full
        } else {
            Self::Unavailable(text)
        }
    }
}

impl From<assay_https::Error> for Error {
    fn from(error: assay_https::Error) -> Self {
        Self::Unavailable(format!("another notary: {error}"))
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::other(error)
    }
}
