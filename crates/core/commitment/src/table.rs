//! Piece tables, which list an output's pieces, and roots, which are their hashes.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Hash, hash::encode};

const DOMAIN: &str = "assay piece table";

/// The name of some bytes: their hash, and how many there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PieceRef {
    /// The BLAKE3 hash of the bytes.
    pub hash: Hash,
    /// How many there are.
    pub bytes: u64,
}

impl PieceRef {
    /// The name of these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self { hash: Hash::of(bytes), bytes: bytes.len() as u64 }
    }
}

/// Every piece of one task's output, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceTable(pub Vec<PieceRef>);

impl PieceTable {
    /// The hash that commits to every piece, and to their order.
    pub fn root(&self) -> Root {
        Root(Hash::of_value(DOMAIN, self))
    }

    /// The stored form, whose hash is the root.
    pub fn encode(&self) -> Vec<u8> {
        encode(DOMAIN, self)
    }

    /// Reads what [`encode`](Self::encode) wrote, or returns `None` if the bytes are anything else.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (domain, table): (&str, Self) = postcard::from_bytes(bytes).ok()?;
        (domain == DOMAIN).then_some(table)
    }

    /// The size of the whole output. It saturates, because the sizes are a worker's claim.
    pub fn bytes(&self) -> u64 {
        self.0.iter().fold(0, |sum, piece| sum.saturating_add(piece.bytes))
    }

    /// Whether no piece is named as empty with the hash of other bytes. Nobody could deliver such a piece, and yet its
    /// reader would lack no byte of it.
    pub fn has_possible_names(&self) -> bool {
        self.0.iter().all(|piece| piece.bytes > 0 || *piece == PieceRef::of(&[]))
    }

    /// The pieces that differ from those of `earlier`. Only their consumers have to run again.
    pub fn changed_since(&self, earlier: &Self) -> Vec<u32> {
        (0..self.0.len()).filter(|&i| earlier.0.get(i) != Some(&self.0[i])).map(|i| i as u32).collect()
    }
}

/// What a task's runner commits to: the hash of its piece table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Root(pub Hash);

impl Root {
    /// The one outcome of a kernel that refuses its input. It carries no reason, so honest runs agree on it.
    pub const REJECTED: Self = Self(Hash([0; 32]));
}

impl fmt::Display for Root {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
