//! The four kernels, `count`, `shuffle`, `graph` and `summarize`, and the steps that they share.
//!
//! A reducer passes each bucket through `counter`, which adds up its k-mers, then `slicer`, which cuts a large one into
//! slices, and `linker`, which joins a slice's k-mers into paths. A graph task uses the last two.

mod bins;
pub mod count;
pub mod counter;
pub mod graph;
pub mod index;
mod isolated;
pub mod linker;
pub mod packed_witness;
mod pieces;
pub mod shuffle;
pub mod slicer;
mod stretches;
pub mod summarize;
pub mod table;
pub mod witness;

fn bytes(pieces: &[assay_commitment::Piece]) -> u64 {
    pieces.iter().map(|piece| piece.name().bytes).sum()
}
