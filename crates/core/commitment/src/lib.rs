//! Commitments: how bytes are named, pinned and signed.
//!
//! A task's output is a list of pieces. Each piece is named by its BLAKE3 hash, the list of names is the
//! [`PieceTable`], and the hash of that table is the [`Root`] that a worker signs. Bytes reach a kernel only as
//! a [`Piece`], which cannot be made from bytes that differ from its name.

#![warn(missing_docs)]

mod extent;
mod hash;
mod piece;
mod sign;
mod table;
mod transfer;
mod tree;
mod writer;

pub use extent::Extent;
pub use hash::{BadHex, Hash};
pub use piece::{Mismatch, Piece, PieceReader};
pub use sign::{BadSignature, NodeId, SecretKey, Signed, Statement};
pub use table::{PieceRef, PieceTable, Root};
pub use transfer::{Decoder, Encoder, Position};
pub use tree::CHUNK_BYTES;
pub use writer::PieceWriter;
