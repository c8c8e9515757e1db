//! What can go wrong between two nodes.

use std::{io, net::SocketAddr, time::Duration};

use assay_commitment::NodeId;

/// Why an endpoint could not be opened, or an exchange with a peer failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The UDP socket could not be opened.
    #[error("cannot use the UDP address {address}: {why}. Is another node running there?")]
    Bind {
        /// The configured address.
        address: SocketAddr,
        /// The system's reason.
        why: String,
    },
    /// The settings contradict each other, or do not parse.
    #[error("the network settings are wrong: {0}")]
    Config(String),
    /// A dial failed or timed out.
    #[error("cannot reach {peer}: {why}")]
    Unreachable {
        /// The node that was dialled.
        peer: NodeId,
        /// QUIC's reason, with its causes.
        why: String,
    },
    /// The peer did not answer within this time.
    #[error("no answer within {0:?}")]
    Timeout(Duration),
    /// The stream ended cleanly, between two frames.
    #[error("the peer ended the stream")]
    Ended,
    /// The connection or stream failed, or the stream ended in the middle of a frame.
    #[error("the connection broke: {0}")]
    Broken(#[from] io::Error),
    /// The peer announced a longer frame than the reader allows.
    #[error("a frame of {bytes} bytes exceeds the limit of {bytes_max}")]
    TooLong {
        /// The length that the peer announced.
        bytes: usize,
        /// The reader's limit.
        bytes_max: usize,
    },
    /// A frame's content is not the message that was expected.
    #[error("a frame is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}

/// An error with its causes. iroh's outermost messages alone say little.
pub(crate) fn with_causes(error: &impl std::error::Error) -> String {
    let causes = std::iter::successors(error.source(), |cause| cause.source());
    causes.fold(error.to_string(), |text, cause| format!("{text}: {cause}"))
}
