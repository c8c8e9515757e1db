//! Why an attempt ended without an outcome.
//!
//! The scheduler has to tell an outage, which it waits out however long it lasts, from a failure that would only
//! repeat. So a runner reports a [`FailureKind`], and the text beside it is only for people.

use std::io;

use serde::{Deserialize, Serialize};

/// What ended an attempt. Inside a runner it travels in an [`io::Error`], and converts to and from one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct AttemptError {
    /// What the scheduler acts on. From a worker, it is only a claim.
    pub kind: FailureKind,
    /// The cause, in words for an operator.
    pub message: String,
}

/// The causes of a failed attempt, sorted by what would mend them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureKind {
    /// The store, a notary or a coordinator did not answer, or the store had no room.
    Unavailable,
    /// The runner's own disk, or its quota of it, is full.
    DiskFull,
    /// The task needs more memory than the runner can spare.
    OutOfMemory,
    /// Something else is wrong with the runner: it is paused, or its operating system returned an error.
    Machine,
    /// Something that the task reads could not be fetched, though it may still exist.
    InputsUnreachable,
    /// Every notary answered, and none has a good copy of something that the task reads.
    InputsLost,
    /// The program, or our own code around it, failed or panicked.
    Program,
    /// The task's own output has filled a notary's disk.
    OutputTooLarge,
    /// Compiling a user's module takes more memory than it may, on this notary's kind of processor.
    ModuleTooLarge,
}

impl FailureKind {
    /// Whether time, or an operator, can mend it. Such a failure fails no job, unless a user's output fits on no notary.
    pub fn is_transient(self) -> bool {
        !matches!(self, Self::InputsLost | Self::Program | Self::ModuleTooLarge)
    }

    /// Whether the runner had too little disk or memory.
    pub fn is_for_want_of_room(self) -> bool {
        matches!(self, Self::DiskFull | Self::OutputTooLarge | Self::OutOfMemory)
    }

    /// An error of this kind.
    pub fn because(self, message: impl ToString) -> AttemptError {
        AttemptError { kind: self, message: message.to_string() }
    }
}

impl From<AttemptError> for io::Error {
    fn from(error: AttemptError) -> Self {
        let kind = match error.kind {
            FailureKind::DiskFull | FailureKind::OutputTooLarge => io::ErrorKind::StorageFull,
            FailureKind::OutOfMemory => io::ErrorKind::OutOfMemory,
            _ => io::ErrorKind::Other,
        };
        Self::new(kind, error)
    }
}

impl From<io::Error> for AttemptError {
    fn from(error: io::Error) -> Self {
        if let Some(typed) = error.get_ref().and_then(|inner| inner.downcast_ref::<Self>()) {
            return typed.clone();
        }
        let kind = match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => FailureKind::DiskFull,
            io::ErrorKind::OutOfMemory => FailureKind::OutOfMemory,
            // The standard library never returns this kind, so it marks an error that a program made up itself.
            io::ErrorKind::Other => FailureKind::Program,
            _ => FailureKind::Machine,
        };
        kind.because(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kind_of(error: impl Into<io::Error>) -> FailureKind {
        AttemptError::from(error.into()).kind
    }

    #[test]
    fn a_kind_survives_a_trip_through_an_io_error() {
        for kind in [FailureKind::Unavailable, FailureKind::DiskFull, FailureKind::InputsLost] {
            assert_eq!(kind_of(kind.because("why")), kind);
        }
    }

    #[test]
    fn the_systems_errors_are_transient_and_a_programs_are_not() {
        assert_eq!(kind_of(io::ErrorKind::StorageFull), FailureKind::DiskFull);
        assert!((1..40).all(|code| kind_of(io::Error::from_raw_os_error(code)).is_transient()));
        assert!(!kind_of(io::Error::other("it panicked")).is_transient());
    }
}
