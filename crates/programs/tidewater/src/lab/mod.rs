//! For tests and benchmarks only: synthetic reads, and lies.

mod diverse;
pub(crate) mod forge;
mod loci;
mod natural;
pub(crate) mod reads;
mod stream;

pub use forge::{Lie, forge, rewrite};
pub use loci::{first_reducers_pieces, spectrum_of};
pub use reads::{Shape, SyntheticRead, SyntheticReads};
pub use stream::{Encoding, write_reads};

pub use crate::result::export_shard;
