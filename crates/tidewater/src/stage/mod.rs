//! The four kernels, and the parts that they share.

pub mod count;
pub mod counter;
pub mod graph;
mod index;
mod linker;
pub mod shuffle;
pub mod summarize;
