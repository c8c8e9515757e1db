//! For tests and benchmarks only: synthetic reads, and lies.

mod forge;
mod reads;

pub use forge::{Lie, forge};
pub use reads::{Shape, write_reads};
