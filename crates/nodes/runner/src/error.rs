//! The reasons for which a runner itself gives an attempt up.
//!
//! The scheduler acts on an error's [`FailureKind`]: it waits out an outage, but counts a failure that would only
//! repeat. So every error that a runner makes is listed here with its kind. Errors travel up through kernels and
//! readers as [`io::Error`]s, which keep that kind. Those from the operating system get theirs in [`AttemptError`].

use std::{io, time::Duration};

use assay_protocol::{AttemptError, AttemptKind, FailureKind};

/// Why a step of an attempt failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum StepError {
    #[error("{wanted_bytes} more bytes would pass the disk limit of {limit_bytes}")]
    DiskLimit { wanted_bytes: u64, limit_bytes: u64 },
    #[error("the output has come to {} MB, and the disk has no room for more", bytes / 1_000_000)]
    OutputTooLarge { bytes: u64 },
    #[error("what it reads is unproven, and unpacks to over {} MB", limit_bytes / 1_000_000)]
    Swollen { limit_bytes: u64 },
    #[error("no notary could answer: {last_cause}")]
    NotariesUnavailable { last_cause: String },
    #[error("a notary gave the wrong table")]
    WrongTable,
    #[error("the worker is paused")]
    Paused,
    #[error("the task has had a core for {} s, which is this PC's limit", .0.as_secs())]
    TimeLimit(Duration),
    #[error("its memory was needed for another submitter's code")]
    Displaced,
    #[error("the attempt was ended")]
    Cancelled,
    #[error("a newer output of the task is here")]
    Overtaken,
    #[error("the attempt panicked")]
    Panicked,
    #[error("this runner cannot make an attempt of the kind {0:?}")]
    UnsupportedKind(AttemptKind),
    #[error("the assignment does not name every part")]
    UnnamedPart,
    #[error("a producer's table lacks the piece that this task reads")]
    ShortTable,
}

impl From<StepError> for AttemptError {
    fn from(error: StepError) -> Self {
        use StepError::*;
        let kind = match error {
            DiskLimit { .. } => FailureKind::DiskFull,
            OutputTooLarge { .. } => FailureKind::OutputTooLarge,
            Displaced => FailureKind::OutOfMemory,
            NotariesUnavailable { .. } | WrongTable => FailureKind::Unavailable,
            Paused | TimeLimit(_) | Cancelled | Overtaken => FailureKind::Machine,
            Panicked | Swollen { .. } | UnsupportedKind(_) | UnnamedPart | ShortTable => FailureKind::Program,
        };
        kind.because(error)
    }
}

impl From<StepError> for io::Error {
    fn from(error: StepError) -> Self {
        AttemptError::from(error).into()
    }
}
