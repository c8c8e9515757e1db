//! Counted k-mers of one bucket, written as paths: well under a byte a k-mer, against five for a sorted list.
//!
//! Most paths are sequencing errors, a base away from some other path. So a block has two lists:
//!
//! - **Originals**, in the order of their first windows. Each is the gap from the previous first window, its shape,
//!   a base for each further k-mer, and its counts.
//! - **Variants**, in the order of their models. Each is the gap from the previous model, its shape, how it differs
//!   from its model, and its counts. A model is an original or, for weak k-mers, a path of the slice's solid block.
//!
//! A block starts with a bit that says whether its bucket is cut into slices, and the lengths of the two lists. A slice
//! of a cut bucket has a block of each class. If it has no k-mers of one, that block has no bytes.

mod counts;
mod models;
mod reader;
mod writer;

pub use models::ModelChooser;
pub use reader::{BlockReader, DecodedBlock};
pub use writer::BlockWriter;

/// The most k-mers that a slice of a bucket has, in its solid block and its weak one together.
pub const SLICE_KMERS: usize = 1 << 16;

/// Whether a block's payload is from one of several slices. One with no bytes may be either.
pub fn is_of_cut_bucket(payload: &[u8]) -> bool {
    payload.first().is_some_and(|byte| byte & 1 == 1)
}

/// Solid and weak k-mers travel apart, since the graph needs only the solid ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KmerClass {
    Solid = 0,
    Weak = 1,
}
