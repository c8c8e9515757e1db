//! Counted k-mers of one bucket, written as paths: well under a byte a k-mer, against five for a sorted list.
//!
//! Most paths are sequencing errors, a base away from some other path. So a block has two lists:
//!
//! - **Originals**, in the order of their first windows. Each is the gap from the previous first window, its shape,
//!   a base for each further k-mer, and its counts.
//! - **Variants**, in the order of their models. Each is the gap from the previous model, its shape, how it differs
//!   from its model, and its counts. A model is an original or, for weak k-mers, a path of the bucket's solid block.

mod counts;
mod models;
mod reader;
mod variant;
mod writer;

pub use models::Models;
pub use reader::{BlockReader, Decoded};
pub use writer::BlockWriter;

/// A bucket with more k-mers takes several blocks, so that none needs more than a few megabytes of memory.
pub const BLOCK_KMERS_MAX: usize = 1 << 16;

/// Solid and weak k-mers travel apart, since the graph needs only the solid ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Solid = 0,
    Weak = 1,
}

/// The Rice code's parameter for the gaps in a sorted list of numbers below `bound`.
#[inline(always)]
fn gap_bits(bound: u64, numbers: usize) -> u32 {
    (bound | 1).ilog2().saturating_sub((numbers | 1).ilog2() + 1)
}
