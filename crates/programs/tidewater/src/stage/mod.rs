//! The four kernels, and the parts that they share.

pub mod count;
pub mod counter;
pub mod graph;
pub mod index;
pub mod linker;
mod loners;
pub mod shuffle;
pub mod slicer;
mod stretches;
pub mod summarize;

fn bytes(pieces: &[assay_commitment::Piece]) -> u64 {
    pieces.iter().map(|piece| piece.name().bytes).sum()
}
