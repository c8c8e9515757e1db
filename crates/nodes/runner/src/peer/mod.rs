//! The protocol between runners.
//!
//! Either end of a connection may make requests. A request is one stream: a frame with the attempt's fetch capability, then a
//! frame with a [`PeerQuery`]. Pieces come back in the order asked for, each as one byte that says whether it follows,
//! then its bao encoding. That byte is all that a small piece costs. A holder that cannot begin soon first sends one
//! byte to say that the request is queued. The queries that only notaries answer come back as one frame.

mod accept;
mod buffer_pool;
mod connections;
mod notaries;
mod pull;
mod send_buffer;
mod serve;
#[cfg(feature = "lab")]
mod slow_sender;

use std::io;

use assay_commitment::{PieceRef, Root, Signed};
use assay_dataflow::TaskId;
use assay_net::encode_frame;
use assay_protocol::FetchCapability;
use serde::{Deserialize, Serialize};

pub use self::{
    accept::serve,
    pull::{PullError, PullEvent},
};
use crate::{UploadKind, node::RunnerNode};

pub const ALPN: &[u8] = b"assay/peer";

/// The most pieces or roots in one query. At under 50 bytes each they fit in [`QUERY_BYTES_MAX`].
pub const BATCH_MAX: usize = assay_fetch::params::BATCH_PIECES_MAX;
const QUERY_BYTES_MAX: usize = 64 << 10;
/// The longest piece table is 2.7 MB.
const TABLE_BYTES_MAX: usize = 3 << 20;

pub const PIECE_MISSING: u8 = 0;
pub const PIECE_FOLLOWS: u8 = 1;
pub const REQUEST_QUEUED: u8 = 2;

/// What one runner asks of another. Only notaries answer any but `Pieces`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeerQuery {
    /// Asks for these pieces, in this order.
    Pieces(Vec<WantedPiece>),
    /// One row of each of these stored tables. A reducer needs 2,000 names, and not 4 million.
    Column { piece: u32, roots: Vec<Root> },
    /// Asks for the whole of the piece table that has this root.
    Table(Root),
    /// The table follows in a frame of its own.
    StoreTable { replaces: Option<Root> },
}

/// A piece that a reader asks for. It is given by name as well as by location, so an output whose root is out of date
/// can still serve those of its pieces that have not changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantedPiece {
    pub location: PieceLocation,
    pub name: PieceRef,
}

/// Where a holder should look for a piece: in a task's output, or among the job's uploads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PieceLocation {
    Output { task: TaskId, piece: u32 },
    Input(UploadKind),
}

/// Makes requests of other runners for one attempt, showing its fetch capability.
#[derive(Clone, Copy)]
pub struct PeerClient<'a> {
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
    fn the_longest_honest_query_is_admitted() {
        let name = PieceRef { bytes: u64::MAX, ..PieceRef::of(&[]) };
        let location = PieceLocation::Output { task: TaskId::new(u8::MAX, u32::MAX), piece: u32::MAX };
        assert!(
            encode_frame(&PeerQuery::Pieces(vec![WantedPiece { location, name }; BATCH_MAX])).len()
                < QUERY_BYTES_MAX
        );
    }

    proptest! {
        #[test]
        fn no_request_makes_a_decoder_panic(variant in 0..5u8, rest: Vec<u8>) {
            let _ = postcard::from_bytes::<PeerQuery>(&[&[variant], &rest[..]].concat());
            let _ = postcard::from_bytes::<Signed<FetchCapability>>(&rest);
            let _ = postcard::from_bytes::<assay_commitment::PieceTable>(&rest);
        }
    }

    #[test]
    fn requests_between_peers_keep_their_released_format() {
        use assay_schema::{Schema, VersionedBy};
        Schema::default()
            .with::<Signed<FetchCapability>>("ticket")
            .with::<PeerQuery>("query")
            .with::<Result<Vec<PieceRef>, String>>("column")
            .with::<Result<assay_commitment::PieceTable, String>>("table")
            .with::<Result<Signed<assay_protocol::TableAck>, String>>("deposit")
            .check("peer", VersionedBy::Protocol);
    }
}
