//! What can go wrong between a node and a server.

use std::{io, time::Duration};

use assay_commitment::NodeId;
use hyper::StatusCode;

/// Why an exchange with another node failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No connection could be made, or whoever answered did not have the expected key.
    #[error("cannot reach {peer}: {why}")]
    Unreachable {
        /// The node that was dialled.
        peer: NodeId,
        /// The reason, with its causes.
        why: String,
    },
    /// The server is overloaded, and has done nothing. Ask again after this long, or ask another.
    #[error("the server is busy, and asks for a pause of {0:?}")]
    Later(Duration),
    /// The server answered with an error.
    #[error("the server answered {status}: {why}")]
    Refused {
        /// The answer's status.
        status: StatusCode,
        /// The start of the answer's text.
        why: String,
    },
    /// The peer did not answer within this time.
    #[error("no answer within {0:?}")]
    Timeout(Duration),
    /// The stream ended cleanly, between two frames.
    #[error("the peer ended the stream")]
    Ended,
    /// The connection failed, or ended in the middle of a message.
    #[error("the connection broke: {0}")]
    Broken(#[from] io::Error),
    /// The peer announced a longer message than the reader allows.
    #[error("a message of {bytes} bytes exceeds the limit of {bytes_max}")]
    TooLong {
        /// The length that the peer announced.
        bytes: usize,
        /// The reader's limit.
        bytes_max: usize,
    },
    /// A message is not what was expected.
    #[error("a message is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    /// Every coordinator was tried. This is the last one's reason for not answering.
    #[error("no coordinator could answer: {0}")]
    Unavailable(String),
}

/// An error with its causes. hyper's outermost messages alone say little.
pub(crate) fn with_causes(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(error.source(), |cause| cause.source());
    causes.fold(error.to_string(), |text, cause| format!("{text}: {cause}"))
}
