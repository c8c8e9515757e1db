//! The pass that a shuffle is in (`policy::passes`).

use std::collections::BTreeSet;

use assay_protocol::PieceRange;

/// The present pass of the shuffle that a stage feeds. Any other stage is in one pass for good.
#[derive(Default)]
pub(crate) struct Pass {
    /// The reducers that may run. The stage's holders have their pieces, and may have no others.
    pub reducers: PieceRange,
    /// The mappers that have an output from an earlier pass, and are yet to be run for this one.
    pub unmade: BTreeSet<u32>,
}

impl Pass {
    /// Whether the shuffle has been too large for one pass.
    pub fn is_partial(&self) -> bool {
        self.reducers != PieceRange::ALL
    }
}
