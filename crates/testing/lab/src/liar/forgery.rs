//! What a liar says in place of the truth.

use std::io;

use assay_commitment::{Piece, PieceRef, PieceTable};
use assay_dataflow::{Pipeline, TaskId};
use assay_protocol::INLINE_PIECES_MAX;
use assay_tidewater::lab::{Lie, forge};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};

use super::LiarKind;

/// No output of a user's pipeline is padded beyond this.
const PADDED_BYTES_MAX: u64 = 64 << 20;

#[derive(Serialize, Deserialize)]
pub enum Forgery {
    /// An output that it will hold and serve.
    Pieces(Vec<Vec<u8>>),
    /// A table with no bytes behind it.
    Table(PieceTable),
    Rejection,
}

impl Forgery {
    /// `None` if this output has nothing in it to lie about.
    pub fn invent(
        kind: LiarKind,
        pipeline: &Pipeline,
        task: TaskId,
        honest: &[Piece],
        seed: u64,
        is_sent_slowly: bool,
    ) -> Option<Self> {
        let well_formed = |lie| match pipeline.program.name.as_str() {
            assay_tidewater::NAME => forge(pipeline, task, honest, seed, lie).map(Self::Pieces),
            _ if kind == LiarKind::Pad => Self::with_largest_piece(honest, |piece| {
                let room = pipeline.stage(task.stage).output_bytes_max.min(PADDED_BYTES_MAX);
                piece.resize(piece.len().max(room as usize * 3 / 4), 0);
            }),
            _ if kind == LiarKind::Respell => Self::with_largest_piece(honest, |piece| {
                *piece = piece.split_inclusive(|&byte| byte == b'\n').rev().flatten().copied().collect();
            })
            .filter(|lie| {
                !lie.false_pieces(&PieceTable(honest.iter().map(Piece::name).collect())).is_empty()
            }),
            // The lowest bit of a 32-bit number.
            _ if kind == LiarKind::Nudge => Self::with_largest_piece(honest, |piece| {
                alter_a_byte(piece, seed.checked_rem(piece.len() as u64).unwrap_or(0) & !3);
            }),
            _ => Self::with_largest_piece(honest, |piece| alter_a_byte(piece, seed)),
        };
        match kind {
            LiarKind::Reject => Some(Self::Rejection),
            LiarKind::Huge => {
                Some(Self::Table(inflated(honest, pipeline.stage(task.stage).output_bytes_max, seed)))
            }
            LiarKind::Phantom => {
                let mut table = PieceTable(honest.iter().map(Piece::name).collect());
                // It is the last piece, so that a notary gets all the others, and then lacks no byte.
                let first = if task.stage == 0 { 0 } else { honest.len() - 1 };
                table.0[first..].fill(PieceRef { bytes: 0, ..PieceRef::of(b"not empty") });
                Some(Self::Table(table))
            }
            LiarKind::Malformed => Self::with_largest_piece(honest, |piece| {
                piece.push(0);
                StdRng::seed_from_u64(seed).fill_bytes(piece);
            }),
            LiarKind::Confess if task.stage == 0 => well_formed(Lie::Respell),
            LiarKind::Respell => well_formed(Lie::Respell),
            LiarKind::Pad if is_sent_slowly => well_formed(Lie::Pad(Lie::PADDING_KMERS)),
            // Over ten times the truth. Inventing a million k-mers for a tiny task takes so long that a rival's answer can come first.
            LiarKind::Pad => {
                let bytes: u64 = honest.iter().map(|piece| piece.name().bytes).sum();
                well_formed(Lie::Pad((2 * bytes as usize).clamp(1 << 13, Lie::PADDING_KMERS)))
            }
            LiarKind::Nudge => well_formed(Lie::ChangeOne),
            LiarKind::Split => well_formed(Lie::SplitCount),
            LiarKind::Three => well_formed(Lie::InPieces(3)),
            LiarKind::Everywhere => well_formed(Lie::InEveryPiece),
            _ => well_formed(Lie::MoveOne).or_else(|| well_formed(Lie::ChangeOne)),
        }
    }

    fn with_largest_piece(honest: &[Piece], change: impl FnOnce(&mut Vec<u8>)) -> Option<Self> {
        let pieces = honest.iter().map(|piece| Ok(piece.to_bytes()?.to_vec()));
        let mut pieces = pieces.collect::<io::Result<Vec<_>>>().ok()?;
        change(pieces.iter_mut().max_by_key(|piece| piece.len())?);
        Some(Self::Pieces(pieces))
    }

    /// The pieces in which it differs from the truth.
    pub fn false_pieces(&self, truth: &PieceTable) -> Vec<u32> {
        match self {
            Self::Pieces(pieces) => {
                PieceTable(pieces.iter().map(|it| PieceRef::of(it)).collect()).changed_since(truth)
            }
            Self::Table(table) => table.changed_since(truth),
            Self::Rejection => (0..truth.0.len() as u32).collect(),
        }
    }
}

fn alter_a_byte(piece: &mut Vec<u8>, seed: u64) {
    match seed.checked_rem(piece.len() as u64) {
        Some(at) => piece[at as usize] ^= 1,
        None => piece.push(1),
    }
}

/// Just within the stage's limit, or absurdly beyond it where no notary has to accept the table first.
fn inflated(honest: &[Piece], bytes_max: u64, seed: u64) -> PieceTable {
    let mut table = PieceTable(honest.iter().map(Piece::name).collect());
    let is_absurd = table.0.len() <= INLINE_PIECES_MAX as usize && seed.is_multiple_of(2);
    let extra = if is_absurd { u64::MAX / 2 } else { bytes_max.saturating_sub(table.bytes()) };
    table.0[0].bytes += extra;
    table
}
