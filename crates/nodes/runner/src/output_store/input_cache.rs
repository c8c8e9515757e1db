//! Fetched pieces, by name: in memory while there is room, and then in scratch files.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex},
};

use assay_commitment::{Decoder, Extent, Piece, PieceRef};
use tempfile::NamedTempFile;

use super::{HeldOutput, OutputStore, budget::Allocation, check};

/// Smaller pieces share one file. They are written only when whole, so a broken transfer leaves nothing there.
const SHARED_BYTES_MAX: u64 = 128 << 10;

/// The verified pieces that have been fetched for one task, or by one prefetch.
#[derive(Default)]
pub struct InputCache {
    pieces: Mutex<HashMap<PieceRef, (Piece, Backing)>>,
    /// The free end of the shared file.
    shared: Mutex<Option<Extent>>,
    /// Its pieces may wait for hours, so they take no memory.
    is_on_disk: bool,
}

/// What keeps a cached piece's bytes in existence, and accounts for them.
pub enum Backing {
    /// The piece has memory or disk of its own.
    Allocated(#[expect(dead_code, reason = "held only to be dropped with the piece")] Allocation),
    /// The piece is part of one of our own outputs.
    OwnOutput(Arc<HeldOutput>),
    /// The piece was prefetched into another input cache, which must not be evicted while this one needs it.
    Prefetched(Arc<InputCache>),
}

impl InputCache {
    pub fn on_disk() -> Self {
        Self { is_on_disk: true, ..Self::default() }
    }

    pub fn get(&self, name: PieceRef) -> Option<Piece> {
        self.pieces.lock().unwrap().get(&name).map(|(piece, _)| piece.clone())
    }

    pub fn insert(&self, piece: Piece, backing: Backing) {
        self.pieces.lock().unwrap().entry(piece.name()).or_insert((piece, backing));
    }

    pub fn borrow_from(&self, output: Arc<HeldOutput>, piece: Piece) {
        self.insert(piece, Backing::OwnOutput(output));
    }

    pub fn borrow_prefetched(&self, lender: Arc<InputCache>, name: PieceRef) -> Option<Piece> {
        lender.get(name).inspect(|piece| self.insert(piece.clone(), Backing::Prefetched(lender)))
    }

    /// Makes room for a piece that is about to arrive.
    pub fn expect(&self, output_store: &OutputStore, name: PieceRef) -> io::Result<(Decoder, Backing)> {
        if !self.is_on_disk
            && let Some(allocation) = output_store.allocate(&output_store.input_memory, name.bytes)
        {
            return Ok((Decoder::new(name, None), Backing::Allocated(allocation)));
        }
        let allocation = output_store.allocate_disk(name.bytes)?;
        let new_file = || {
            io::Result::Ok(Extent::start_of(NamedTempFile::new_in(output_store.scratch())?.into_temp_path()))
        };
        let at = if name.bytes > SHARED_BYTES_MAX {
            new_file()?
        } else {
            let mut shared = self.shared.lock().unwrap();
            let at = shared.take().map_or_else(new_file, Ok)?;
            *shared = Some(Extent { offset: at.offset + name.bytes, ..at.clone() });
            at
        };
        Ok((Decoder::new(name, Some(at)), Backing::Allocated(allocation)))
    }

    /// Reads every piece through, and drops those that fail, naming any output that they belong to. Blocks.
    pub fn drop_unreadable(&self, blame: impl Fn(&Arc<HeldOutput>, &io::Error)) {
        *self.shared.lock().unwrap() = None;
        let pieces: Vec<_> = self.pieces.lock().unwrap().values().map(|(piece, _)| piece.clone()).collect();
        for piece in pieces {
            let Err(error) = check(&piece) else { continue };
            let dropped = self.pieces.lock().unwrap().remove(&piece.name());
            match dropped {
                Some((_, Backing::OwnOutput(output))) => blame(&output, &error),
                Some((_, Backing::Prefetched(lender))) => {
                    drop(lender.pieces.lock().unwrap().remove(&piece.name()))
                }
                _ => {}
            }
        }
    }
}
