//! For tests and benchmarks only: synthetic reads, and lies.

pub(crate) mod forge;
pub(crate) mod reads;

pub use forge::{Lie, forge};
pub use reads::{Shape, write_reads};
