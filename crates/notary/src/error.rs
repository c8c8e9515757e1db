//! Why a notary could not do something, sorted by what the asker should do next.

use std::{io, sync::Arc};

use assay_api::{Cause, Problem};
use assay_dataflow::JobId;
use assay_kernel::Fault;

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Error {
    /// No notary would do it.
    #[error("{0}")]
    Invalid(String),
    #[error("job {job} is not {expected}")]
    Phase { job: JobId, expected: &'static str },
    #[error(transparent)]
    Store(#[from] assay_store::Error),
    /// This notary cannot, now. It says nothing about the job or its workers.
    #[error("{0}")]
    Local(String),
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Rejected(why) => Self::Invalid(why),
            Fault::Local(cause) => cause.into(),
        }
    }
}

impl From<io::Error> for Error {
    fn from(cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::StorageFull => Self::Store(assay_store::Error::Full),
            _ => Self::Local(cause.to_string()),
        }
    }
}

impl From<assay_net::Error> for Error {
    fn from(cause: assay_net::Error) -> Self {
        Self::Local(cause.to_string())
    }
}

/// A cache shares one failure among all who waited for the same entry.
impl From<Arc<Self>> for Error {
    fn from(shared: Arc<Self>) -> Self {
        Arc::unwrap_or_clone(shared)
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::other(error)
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let cause = match &error {
            Error::Invalid(_) => Cause::Invalid,
            Error::Phase { .. } => Cause::Conflict,
            Error::Store(assay_store::Error::Full) => Cause::Full,
            Error::Store(assay_store::Error::Missing(_)) => Cause::NotFound,
            Error::Store(_) | Error::Local(_) => Cause::Unavailable,
        };
        cause.because(error)
    }
}
