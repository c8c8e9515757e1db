//! What can go wrong between two nodes.

use std::{io, net::SocketAddr, time::Duration};

use assay_commitment::NodeId;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use the UDP address {address}: {why}. Is another node running there?")]
    Bind { address: SocketAddr, why: String },
    #[error("the network settings are wrong: {0}")]
    Config(String),
    #[error("cannot reach {peer}: {why}")]
    Unreachable { peer: NodeId, why: String },
    #[error("no answer within {0:?}")]
    Timeout(Duration),
    /// The stream ended cleanly, between two frames.
    #[error("the peer ended the stream")]
    Ended,
    #[error("the connection broke: {0}")]
    Broken(#[from] io::Error),
    #[error("a frame of {bytes} bytes exceeds the limit of {bytes_max}")]
    TooLong { bytes: usize, bytes_max: usize },
    #[error("a frame is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("no coordinator could answer: {0}")]
    Unavailable(String),
}

/// An error with its causes. iroh's outermost messages alone say little.
pub(crate) fn with_causes(error: &impl std::error::Error) -> String {
    let causes = std::iter::successors(error.source(), |cause| cause.source());
    causes.fold(error.to_string(), |text, cause| format!("{text}: {cause}"))
}
