//! What a mapper says of its pieces that are far larger than the others, so that the leader knows of large reducers in time.

use serde::{Deserialize, Serialize};

/// One such piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LargePiece {
    /// Its place in its output.
    pub index: u32,
    /// How many times the mean it is.
    pub times: u32,
}

impl LargePiece {
    /// The most that one output reports.
    pub const REPORTED_MAX: usize = 8;
    /// Smaller differences are within the margins of every estimate.
    const TIMES_MIN: u32 = 3;

    /// The largest of pieces with these sizes, as far as they are large.
    pub fn among(sizes: impl ExactSizeIterator<Item = u64> + Clone) -> Vec<Self> {
        let mean = sizes.clone().fold(0, u64::saturating_add) / sizes.len().max(1) as u64;
        let piece = |(index, bytes): (u32, u64)| Self { index, times: (bytes / mean.max(1)) as u32 };
        let mut large: Vec<_> =
            (0..).zip(sizes).map(piece).filter(|it| it.times >= Self::TIMES_MIN).collect();
        large.sort_by_key(|it| std::cmp::Reverse(it.times));
        large.truncate(Self::REPORTED_MAX);
        large
    }
}
