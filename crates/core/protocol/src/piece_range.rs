//! Which pieces of an output a runner keeps.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Consecutive pieces of an output. A mapper's `n`th piece is for the `n`th reducer, so this also names a *pass*: the reducers
/// that run now, when the disks cannot hold the whole shuffle. An output's root is always that of all its pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceRange {
    /// The first of them.
    pub start: u32,
    /// The one after the last.
    pub end: u32,
}

impl PieceRange {
    /// Every piece, however many there are.
    pub const ALL: Self = Self { start: 0, end: u32::MAX };

    /// Whether it has the piece with this index.
    pub fn contains(self, piece: u32) -> bool {
        (self.start..self.end).contains(&piece)
    }

    /// Whether it has every piece that `other` has.
    pub fn covers(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// Its indexes in an output of so many pieces.
    pub fn among(self, pieces: u32) -> Range<u32> {
        let end = self.end.min(pieces);
        self.start.min(end)..end
    }

    /// Its part of an output of this size, if the pieces are alike.
    pub fn share_of(self, bytes: u64, pieces: u32) -> u64 {
        if self == Self::ALL {
            return bytes;
        }
        (u128::from(bytes) * self.among(pieces).len() as u128 / u128::from(pieces.max(1))) as u64
    }
}

impl Default for PieceRange {
    fn default() -> Self {
        Self::ALL
    }
}
