//! Fetched pieces, by name: in memory while there is room, and then in scratch files.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex},
};

use assay_commitment::{Decoder, Extent, Piece, PieceRef};
use tempfile::NamedTempFile;

use super::{Output, Shelf, budget::Lease, check};

/// Smaller pieces share one file. They are written only when whole, so a broken transfer leaves nothing there.
const SHARED_BYTES_MAX: u64 = 128 << 10;

#[derive(Default)]
pub struct Stash {
    pieces: Mutex<HashMap<PieceRef, (Piece, Backing)>>,
    /// The free end of the shared file.
    shared: Mutex<Option<Extent>>,
    /// Its pieces may wait for hours, so they take no memory.
    is_on_disk: bool,
}

pub enum Backing {
    Leased(#[expect(dead_code, reason = "held only to be dropped with the piece")] Lease),
    /// The piece is part of one of our own outputs.
    Shelved(Arc<Output>),
    /// The piece was prefetched into another stash, which must not be evicted while this one needs it.
    Prefetched(Arc<Stash>),
}

impl Stash {
    pub fn on_disk() -> Self {
        Self { is_on_disk: true, ..Self::default() }
    }

    pub fn get(&self, name: PieceRef) -> Option<Piece> {
        self.pieces.lock().unwrap().get(&name).map(|(piece, _)| piece.clone())
    }

    pub fn insert(&self, piece: Piece, backing: Backing) {
        self.pieces.lock().unwrap().entry(piece.name()).or_insert((piece, backing));
    }

    pub fn borrow_from(&self, output: Arc<Output>, piece: Piece) {
        self.insert(piece, Backing::Shelved(output));
    }

    pub fn borrow_prefetched(&self, lender: Arc<Stash>, name: PieceRef) -> Option<Piece> {
        lender.get(name).inspect(|piece| self.insert(piece.clone(), Backing::Prefetched(lender)))
    }

    /// Makes room for a piece that is about to arrive.
    pub fn expect(&self, shelf: &Shelf, name: PieceRef) -> io::Result<(Decoder, Backing)> {
        if !self.is_on_disk
            && let Some(lease) = shelf.lease(&shelf.stash_memory, name.bytes)
        {
            return Ok((Decoder::new(name, None), Backing::Leased(lease)));
        }
        let lease = shelf.lease_disk(name.bytes)?;
        let new_file =
            || io::Result::Ok(Extent::start_of(NamedTempFile::new_in(shelf.scratch())?.into_temp_path()));
        let at = if name.bytes > SHARED_BYTES_MAX {
            new_file()?
        } else {
            let mut shared = self.shared.lock().unwrap();
            let at = shared.take().map_or_else(new_file, Ok)?;
            *shared = Some(Extent { offset: at.offset + name.bytes, ..at.clone() });
            at
        };
        Ok((Decoder::new(name, Some(at)), Backing::Leased(lease)))
    }

    /// Reads every piece through, and drops those that fail, naming any output that they belong to. Blocks.
    pub fn drop_unreadable(&self, blame: impl Fn(&Arc<Output>, &io::Error)) {
        *self.shared.lock().unwrap() = None;
        let pieces: Vec<_> = self.pieces.lock().unwrap().values().map(|(piece, _)| piece.clone()).collect();
        for piece in pieces {
            let Err(error) = check(&piece) else { continue };
            let dropped = self.pieces.lock().unwrap().remove(&piece.name());
            match dropped {
                Some((_, Backing::Shelved(output))) => blame(&output, &error),
                Some((_, Backing::Prefetched(lender))) => {
                    drop(lender.pieces.lock().unwrap().remove(&piece.name()))
                }
                _ => {}
            }
        }
    }
}
