//! Well-formed lies.

use assay_commit::Piece;
use assay_dataflow::{Pipeline, TaskId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    ChangeOne,
    MoveOne,
    InPieces(u32),
    InEveryPiece,
}

pub fn forge(_: &Pipeline, _: TaskId, _honest: &[Piece], _seed: u64, _: Lie) -> Option<Vec<Vec<u8>>> {
    None
}
