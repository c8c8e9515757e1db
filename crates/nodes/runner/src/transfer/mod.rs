//! Asking a holder for pieces, and sending them. The bytes are the same whatever carries them:
//!
//! | Reader | Holder | Carried by |
//! |---|---|---|
//! | a worker | a worker | a QUIC stream ([`Peers`](crate::Peers)) |
//! | a worker | a worker that it cannot dial | streams that both open to one notary, the reader to [`THROUGH_PATH`] |
//! | anybody | a notary | an HTTPS request to [`PIECES_PATH`] |
//! | a notary | a worker | a connection that the worker opens to [`UPLOADS_PATH`], when it is summoned |
//!
//! A request is a frame with the attempt's fetch capability, then a frame that lists [`AskedPiece`]s. They come back in
//! that order, each as one byte that says whether it follows, then its bao encoding. A holder that cannot begin soon
//! first sends one byte to say that the request is queued. The reader may keep its request open, to [pace](Credited) the reply.

mod credit;
mod lingering;
mod memory;
mod notaries;
mod partitions;
mod pull;
mod serve;
#[cfg(feature = "lab")]
mod slow_sender;

use std::io;

use assay_commitment::{PieceRef, Position, Root, Signed};
use assay_dataflow::{JobId, TaskId};
use assay_https::encode_frame;
use assay_protocol::FetchCapability;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncRead;

pub use self::{
    credit::{CreditWriter, Credited, FIRST_CREDIT_BYTES},
    lingering::Lingering,
    memory::{Quota, Reservation},
    serve::{Reader, Wants, read_capability},
};
pub(crate) use self::{
    memory::MemoryPool,
    notaries::{NotaryReply, open_ended},
    partitions::Partition,
    pull::{PullError, PullEvent},
};
use crate::RunnerNode;
pub use crate::links::Prospect;

/// Where a notary takes a request for pieces.
pub const PIECES_PATH: &str = "/v1/pieces";
/// Where it takes a capability and a [`ColumnQuery`], and answers with the pieces' names.
pub const COLUMN_PATH: &str = "/v1/tables/column";
/// Where it takes a capability and a root, and answers with that root's piece table.
pub const TABLE_PATH: &str = "/v1/tables/read";
/// Where it takes a capability, the root that is replaced if any, and a piece table, and answers with its acknowledgement.
pub const STORE_TABLE_PATH: &str = "/v1/tables/store";
/// Where a summoned worker opens a stream. The notary then sends [`UploadOrder`]s on it, one after another.
pub const UPLOADS_PATH: &str = "/v1/uploads";
/// Where a worker shows a capability, and opens a stream for its requests to workers that it cannot dial.
pub const THROUGH_PATH: &str = "/v1/through";

/// The most pieces in one request, or roots in one query.
pub const BATCH_MAX: usize = assay_fetch::params::BATCH_PIECES_MAX;
/// The longest frame that lists so many, and the most memory that the list takes.
pub const QUERY_BYTES_MAX: usize = 72 * BATCH_MAX;

/// The holder does not have the piece, or the reader may not have it.
pub const PIECE_MISSING: u8 = 0;
/// The piece's encoding comes next.
pub const PIECE_FOLLOWS: u8 = 1;
/// The holder will serve the request in its turn.
pub const REQUEST_QUEUED: u8 = 2;

/// A piece that a reader wants. It is sent as an [`AskedPiece`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(into = "AskedPiece")]
pub struct WantedPiece {
    /// Where to look for it.
    pub location: PieceLocation,
    /// Its hash and length.
    pub name: PieceRef,
    /// How far the reader got in a transfer that broke, whoever the sender was. The reply begins there.
    pub resume_at: Position,
}

impl WantedPiece {
    /// All of a piece.
    pub fn new(location: PieceLocation, name: PieceRef) -> Self {
        Self { location, name, resume_at: Position::default() }
    }
}

/// What a request says of a [`WantedPiece`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskedPiece {
    /// Where to look for it.
    pub location: PieceLocation,
    /// What it is known by there.
    pub name: AskedName,
    /// Where the reply begins.
    pub resume_at: Position,
}

/// As much of a piece's name as its holder needs. The reader verifies what comes against the whole name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AskedName {
    /// An upload is found by its name.
    Whole(PieceRef),
    /// An output's piece is found by its position. This much lets an output whose root is out of date leave out the pieces that have
    /// changed, and serve the others.
    Short {
        /// The piece's length.
        bytes: u64,
        /// The start of its hash.
        hash: [u8; 2],
    },
}

impl AskedName {
    /// What a request says of an output's piece.
    pub fn short(PieceRef { hash, bytes }: PieceRef) -> Self {
        Self::Short { bytes, hash: [hash.0[0], hash.0[1]] }
    }

    /// Whether the reader may mean this piece.
    pub fn fits(self, name: PieceRef) -> bool {
        self == Self::short(name) || self == Self::Whole(name)
    }

    /// The piece's length.
    pub fn bytes(self) -> u64 {
        match self {
            Self::Whole(PieceRef { bytes, .. }) | Self::Short { bytes, .. } => bytes,
        }
    }
}

impl From<WantedPiece> for AskedPiece {
    fn from(WantedPiece { location, name, resume_at }: WantedPiece) -> Self {
        let name = match location {
            PieceLocation::Output { .. } => AskedName::short(name),
            PieceLocation::Input(_) => AskedName::Whole(name),
        };
        Self { location, name, resume_at }
    }
}

/// A request for pieces, ready to be sent.
#[derive(Clone, Copy)]
pub struct PieceRequest<'a> {
    /// The capability and the list.
    pub encoded: &'a [u8],
    /// The job of that capability.
    pub job: JobId,
    /// About how long the reply will be, by the sizes that producers claim.
    pub reply_bytes: u64,
}

/// Where a holder should look for a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PieceLocation {
    /// In a task's output.
    Output {
        /// The task that wrote it.
        task: TaskId,
        /// Its index in that output.
        piece: u32,
    },
    /// Among the job's uploads.
    Input(UploadKind),
}

/// The two kinds of file that a client uploads for a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadKind {
    /// A stretch of the job's input.
    Part,
    /// A file that the job's program is loaded from, such as its WebAssembly module.
    Attachment,
}

/// Asks for one row of each of many stored tables. A reducer needs 2,000 names, and not 4 million.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnQuery {
    /// Which row.
    pub piece: u32,
    /// Which tables.
    pub roots: Vec<Root>,
}

/// What a notary tells a worker that has answered its summons.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadOrder {
    /// A request for pieces follows.
    Pieces,
    /// Send any bytes until the notary hangs up, so that it can time the line.
    Junk,
    /// The rest of the stream carries other workers' requests, many at once.
    PassThrough,
}

/// A holder's answer to a request for pieces. Dropping it cancels the request.
pub trait Reply: AsyncRead + Send + Unpin {
    /// The rest of the request, if that is still open.
    fn take_credit_writer(&mut self) -> Option<CreditWriter> {
        None
    }

    /// All of it has been read, so its connection can carry another request.
    fn finish(self: Box<Self>) {}
}

/// Makes requests of other runners for one attempt, showing its fetch capability.
#[derive(Clone, Copy)]
pub(crate) struct PeerClient<'a> {
    pub node: &'a RunnerNode,
    pub capability: &'a Signed<FetchCapability>,
}

impl PeerClient<'_> {
    /// A whole request: the attempt's latest capability, and then these frames.
    fn with_capability(self, frames: &[u8]) -> Vec<u8> {
        let latest = self.node.attempt_table.capability(self.capability.body.attempt);
        [&encode_frame(latest.as_ref().unwrap_or(self.capability))[..], frames].concat()
    }
}

fn denied(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, why)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_longest_honest_request_is_admitted() {
        let name = PieceRef { bytes: u64::MAX, ..PieceRef::of(&[]) };
        let output = PieceLocation::Output { task: TaskId::new(u8::MAX, u32::MAX), piece: u32::MAX };
        for location in [output, PieceLocation::Input(UploadKind::Part)] {
            let want = WantedPiece { location, name, resume_at: Position(u32::MAX) };
            assert!(encode_frame(&vec![want; BATCH_MAX]).len() < QUERY_BYTES_MAX);
        }
        assert!(size_of::<AskedPiece>() * BATCH_MAX <= QUERY_BYTES_MAX);
    }

    proptest! {
        #[test]
        fn no_request_makes_a_decoder_panic(bytes: Vec<u8>) {
            let _ = postcard::from_bytes::<Vec<AskedPiece>>(&bytes);
            let _ = postcard::from_bytes::<ColumnQuery>(&bytes);
            let _ = postcard::from_bytes::<Signed<FetchCapability>>(&bytes);
            let _ = postcard::from_bytes::<assay_commitment::PieceTable>(&bytes);
        }
    }

    #[test]
    fn requests_between_peers_keep_their_released_format() {
        use assay_schema::{Schema, VersionedBy};
        Schema::default()
            .with::<Signed<FetchCapability>>("capability")
            .with::<Vec<AskedPiece>>("wants")
            .with::<UploadOrder>("order")
            .with::<ColumnQuery>("column query")
            .with::<Vec<PieceRef>>("column")
            .with::<assay_commitment::PieceTable>("table")
            .with::<Signed<assay_protocol::TableAck>>("table acknowledgement")
            .check("peer", VersionedBy::Protocol);
    }
}
