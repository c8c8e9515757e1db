//! Why a notary could not do something, sorted by what the asker should do next.

use std::{io, sync::Arc};

use assay_api::{Cause, Problem};
use assay_commitment::Root;
use assay_dataflow::{JobId, TaskId};
use assay_program::{Fault, TooLargeToCompile};
use assay_protocol::{AttemptError, FailureKind};

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Error {
    /// The request or the job is at fault, so every notary would refuse it.
    #[error("{0}")]
    Invalid(String),
    #[error("job {job} is not {expected}")]
    Phase { job: JobId, expected: &'static str },
    /// The ledger does not allow it: the submitter is over their quota, the store has no room, or the result was deleted.
    #[error("{0}")]
    Refused(String),
    /// The ledger will allow it once other jobs have ended.
    #[error("{0}")]
    RoomTaken(String),
    /// Something that was confirmed as saved is on no notary any more.
    #[error(
        "DATA IS LOST: no notary has a good copy of {0}. Restore a notary from a backup, or submit the job again"
    )]
    Lost(assay_store::Key),
    /// No notary has what was stored for these tasks of a running job. The ledger is told, and has it made again.
    #[error("what was stored for {} tasks is lost", .0.len())]
    OutputsLost(Vec<TaskId>),
    #[error("no notary has the piece table {0}, so its task is being run again")]
    TableLost(Root),
    #[error(transparent)]
    Store(#[from] assay_store::Error),
    /// This notary cannot do it at present. That says nothing about the job or its workers.
    #[error("{0}")]
    Local(String),
    /// Waiting will not help, but it is no verdict on the job's data: another kind of processor might succeed.
    #[error("the pipeline cannot be run: {0}")]
    Uncompilable(TooLargeToCompile),
    /// A step of an attempt, or this machine, failed.
    #[error(transparent)]
    Attempt(AttemptError),
}

impl Error {
    /// Converts a failure to read what was stored for `task`.
    pub fn in_output_of(self, task: TaskId) -> Self {
        if self.is_lost_or_unread() { Self::OutputsLost(vec![task]) } else { self }
    }

    /// Whether what can be made or sent again should be. A bad sector may stay bad, so only what cannot be replaced waits for it.
    pub fn is_lost_or_unread(&self) -> bool {
        self.is_loss() || matches!(self, Self::Store(error) if error.is_unread())
    }

    /// Whether every notary has answered, and none has a good copy.
    pub fn is_loss(&self) -> bool {
        matches!(
            self,
            Self::Lost(_) | Self::Store(assay_store::Error::Missing(_) | assay_store::Error::Corrupt(_))
        )
    }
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
        if let Some(too_large) = TooLargeToCompile::within(&cause) {
            return Self::Uncompilable(too_large);
        }
        match cause.downcast::<assay_store::Error>() {
            Ok(error) => Self::Store(error),
            Err(cause) => match (cause.kind(), AttemptError::from(cause)) {
                (io::ErrorKind::StorageFull, AttemptError { kind: FailureKind::Unavailable, .. }) => {
                    Self::Store(assay_store::Error::Full)
                }
                (_, error) => Self::Attempt(error),
            },
        }
    }
}

impl From<assay_https::Error> for Error {
    fn from(cause: assay_https::Error) -> Self {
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
        let kind = match &error {
            Error::Attempt(error) => error.kind,
            // The scheduler waits it out like any outage of the store, but the runner must see that it is for want of room.
            Error::Store(assay_store::Error::Full) | Error::RoomTaken(_) => {
                return Self::new(io::ErrorKind::StorageFull, FailureKind::Unavailable.because(error));
            }
            Error::Invalid(_) => FailureKind::Program,
            Error::Uncompilable(_) => FailureKind::ModuleTooLarge,
            Error::Lost(_)
            | Error::OutputsLost(_)
            | Error::Store(assay_store::Error::Missing(_) | assay_store::Error::Corrupt(_)) => {
                FailureKind::InputsLost
            }
            Error::Store(_)
            | Error::Phase { .. }
            | Error::Refused(_)
            | Error::Local(_)
            | Error::TableLost(_) => FailureKind::Unavailable,
        };
        kind.because(error).into()
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let cause = match &error {
            Error::Attempt(AttemptError { kind: FailureKind::DiskFull, .. }) => {
                return Error::Store(assay_store::Error::Full).into();
            }
            Error::Invalid(_) => Cause::Invalid,
            Error::Phase { .. } | Error::Refused(_) | Error::Uncompilable(_) => Cause::Conflict,
            Error::Lost(_) => Cause::Lost,
            Error::Store(assay_store::Error::Full) | Error::RoomTaken(_) => Cause::Full,
            Error::Store(assay_store::Error::Missing(_)) => Cause::NotFound,
            Error::Store(_)
            | Error::Local(_)
            | Error::OutputsLost(_)
            | Error::TableLost(_)
            | Error::Attempt(_) => Cause::Unavailable,
        };
        cause.because(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_output_that_no_disk_can_read_is_made_again_though_it_is_not_called_lost() {
        let (task, unread) = (TaskId::new(0, 0), Error::Store(assay_store::Error::unread()));
        assert!(!unread.is_loss());
        assert!(matches!(unread.in_output_of(task), Error::OutputsLost(tasks) if tasks == [task]));
        let outage = Error::Store(assay_store::Error::Unavailable("a notary is silent".into()));
        assert!(matches!(outage.in_output_of(task), Error::Store(_)));
    }
}
