//! Fetched pieces, by name: in memory while there is room, and then in scratch files.
//!
//! On a worker, a task's cache [outlives the process](super::saved_inputs).

use std::{
    collections::{HashMap, HashSet},
    fs::OpenOptions,
    io::{self, Write},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use assay_commitment::{Decoder, Extent, Piece, PieceRef, Position};
use tempfile::NamedTempFile;

use super::{
    HeldOutput, OutputStore,
    budget::Allocation,
    check,
    saved_inputs::{InputIndex, ListedPiece},
};

/// Smaller pieces share one file. They are written only when whole, so a broken transfer leaves nothing there.
const SHARED_BYTES_MAX: u64 = 128 << 10;

/// The verified pieces that have been fetched for one task, or by one prefetch.
#[derive(Default)]
pub struct InputCache {
    pieces: Mutex<HashMap<PieceRef, (Piece, Backing)>>,
    /// The verified beginnings of pieces whose transfer broke.
    unfinished: Mutex<HashMap<PieceRef, (Decoder, Backing)>>,
    /// The free end of the shared file.
    shared: Mutex<Option<Extent>>,
    /// Its pieces may wait for hours, so they take no memory.
    is_on_disk: AtomicBool,
    /// Present if its pieces are to outlive the process.
    index: Option<Mutex<InputIndex>>,
    /// What an earlier process left, until an attempt wants it.
    recovered: Mutex<Vec<ListedPiece>>,
    spare: Mutex<SpareCopies>,
}

/// Copies on disk of the pieces that are in memory. Only the next process would read them, so any other write may evict them.
#[derive(Default)]
struct SpareCopies {
    /// The free end of their file.
    end: Option<Extent>,
    saved: HashSet<PieceRef>,
    allocations: Vec<Allocation>,
}

/// What keeps a cached piece's bytes in existence, and accounts for them.
pub enum Backing {
    /// The piece has memory or disk of its own.
    Allocated(Allocation),
    /// The piece is part of one of our own outputs.
    OwnOutput(Arc<HeldOutput>),
    /// The piece was prefetched into another input cache, which must not be evicted while this one needs it.
    Prefetched(Arc<InputCache>),
}

impl InputCache {
    pub fn on_disk() -> Self {
        Self { is_on_disk: true.into(), ..Self::default() }
    }

    pub(super) fn is_on_disk(&self) -> bool {
        self.is_on_disk.load(Relaxed)
    }

    /// Keeps its pieces on disk from now on, so that it need not be evicted for memory. Those that would fill over half of the disk are
    /// dropped. Blocks.
    pub fn move_to_disk(&self, output_store: &OutputStore) {
        self.is_on_disk.store(true, Relaxed);
        let pieces: Vec<_> = self.pieces.lock().unwrap().values().map(|(piece, _)| piece.clone()).collect();
        for (piece, bytes) in pieces.iter().filter_map(|piece| Some((piece, piece.in_memory()?))) {
            let moved = output_store.allocate_spare_disk(piece.name().bytes).and_then(|mut allocation| {
                let at = new_file(output_store).ok()?;
                std::fs::write(&*at.file, bytes).ok()?;
                allocation.note_written();
                self.list(output_store, piece.name(), &at);
                Some((piece.moved_to(at), Backing::Allocated(allocation)))
            });
            let mut pieces = self.pieces.lock().unwrap();
            pieces.remove(&piece.name());
            pieces.extend(moved.map(|moved| (piece.name(), moved)));
        }
    }

    pub(super) fn saved_in(index: InputIndex, recovered: Vec<ListedPiece>) -> Self {
        Self { index: Some(index.into()), recovered: recovered.into(), ..Self::default() }
    }

    /// Whether it has pieces from an earlier process, and no attempt has wanted them yet.
    pub fn is_unclaimed(&self) -> bool {
        !self.recovered.lock().unwrap().is_empty()
    }

    /// Takes in those of an earlier process's pieces that are whole. Blocks.
    pub fn verify_recovered(&self) {
        let recovered = std::mem::take(&mut *self.recovered.lock().unwrap());
        for (name, at, allocation) in recovered {
            if let Ok(piece) = Piece::verify_file(name, at) {
                self.insert(piece, Backing::Allocated(allocation));
            }
        }
    }

    /// Copies the pieces that are only in memory to disk, as long as that stays half empty. Blocks.
    pub fn save_from_memory(&self, output_store: &OutputStore) -> io::Result<()> {
        let (Some(index), mut spare) = (&self.index, self.spare.lock().unwrap()) else { return Ok(()) };
        let unsaved = |(piece, backing): &(Piece, Backing)| {
            let is_unsaved = matches!(backing, Backing::Allocated(_)) && !spare.saved.contains(&piece.name());
            Some((piece.name(), piece.in_memory().filter(|_| is_unsaved)?.clone()))
        };
        let pieces: Vec<_> = self.pieces.lock().unwrap().values().filter_map(unsaved).collect();
        let bytes = pieces.iter().map(|(name, _)| name.bytes).sum();
        let Some(mut allocation) = output_store.allocate_spare_disk(bytes).filter(|_| bytes > 0) else {
            return Ok(());
        };
        // An error deletes the earlier copies too.
        let mut copies = std::mem::take(&mut *spare);
        let mut end = copies.end.take().map_or_else(|| new_file(output_store), Ok)?;
        let (mut file, mut listed) = (OpenOptions::new().append(true).open(&*end.file)?, Vec::new());
        for (name, bytes) in pieces {
            file.write_all(&bytes)?;
            listed.push((name, end.clone()));
            end.offset += name.bytes;
        }
        index.lock().unwrap().list(output_store.scratch(), &listed)?;
        allocation.note_written();
        copies.saved.extend(listed.iter().map(|&(name, _)| name));
        copies.allocations.push(allocation);
        *spare = SpareCopies { end: Some(end), ..copies };
        Ok(())
    }

    /// Deletes the copies that [`save_from_memory`](Self::save_from_memory) has made. Returns whether there were any.
    pub fn drop_spare_copies(&self) -> bool {
        !std::mem::take(&mut *self.spare.lock().unwrap()).allocations.is_empty()
    }

    pub fn get(&self, name: PieceRef) -> Option<Piece> {
        self.pieces.lock().unwrap().get(&name).map(|(piece, _)| piece.clone())
    }

    pub fn insert(&self, piece: Piece, mut backing: Backing) {
        if let Backing::Allocated(allocation) = &mut backing {
            allocation.note_written();
        }
        self.unfinished.lock().unwrap().remove(&piece.name());
        self.pieces.lock().unwrap().entry(piece.name()).or_insert((piece, backing));
    }

    pub fn borrow_from(&self, output: Arc<HeldOutput>, piece: Piece) {
        self.insert(piece, Backing::OwnOutput(output));
    }

    /// Lets go of our own outputs, which may have been discarded since. Those that are still held cost nothing to borrow again.
    pub fn return_borrowed(&self) {
        self.pieces.lock().unwrap().retain(|_, (_, backing)| !matches!(backing, Backing::OwnOutput(_)));
    }

    pub fn borrow_prefetched(&self, lender: Arc<InputCache>, name: PieceRef) -> Option<Piece> {
        lender.get(name).inspect(|piece| self.insert(piece.clone(), Backing::Prefetched(lender)))
    }

    /// Prepares for a piece that is about to be asked for. It takes over whatever a broken transfer has left.
    pub fn expect(&self, name: PieceRef) -> Arrival<'_> {
        Arrival { cache: self, name, begun: self.unfinished.lock().unwrap().remove(&name) }
    }

    fn make_room(&self, output_store: &OutputStore, name: PieceRef) -> io::Result<(Decoder, Backing)> {
        if !self.is_on_disk()
            && let Some(allocation) = output_store.allocate(&output_store.input_memory, name.bytes)
        {
            return Ok((Decoder::new(name, None), Backing::Allocated(allocation)));
        }
        let allocation = output_store.allocate_disk(name.bytes)?;
        let new_file = || new_file(output_store);
        let at = if name.bytes > SHARED_BYTES_MAX {
            new_file()?
        } else {
            let mut shared = self.shared.lock().unwrap();
            let at = shared.take().map_or_else(new_file, Ok)?;
            *shared = Some(Extent { offset: at.offset + name.bytes, ..at.clone() });
            at
        };
        self.list(output_store, name, &at);
        Ok((Decoder::new(name, Some(at)), Backing::Allocated(allocation)))
    }

    /// Notes for the next process where a piece is. Without the entry, a restart only costs this piece.
    fn list(&self, output_store: &OutputStore, name: PieceRef, at: &Extent) {
        if let Some(index) = &self.index {
            let _ = index.lock().unwrap().list(output_store.scratch(), &[(name, at.clone())]);
        }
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

fn new_file(output_store: &OutputStore) -> io::Result<Extent> {
    Ok(Extent::start_of(NamedTempFile::new_in(output_store.scratch())?.into_temp_path()))
}

/// A piece on its way into an [`InputCache`]. If this is dropped half way, the cache keeps what has been verified.
pub struct Arrival<'a> {
    cache: &'a InputCache,
    name: PieceRef,
    begun: Option<(Decoder, Backing)>,
}

impl Arrival<'_> {
    /// Where the sender must begin.
    pub fn position(&self) -> Position {
        self.begun.as_ref().map_or_else(Position::default, |(decoder, _)| decoder.position())
    }

    /// How many of the piece's bytes are here.
    pub fn bytes(&self) -> u64 {
        self.begun.as_ref().map_or(0, |(decoder, _)| decoder.bytes())
    }

    /// Takes from the front of `input` as much as belongs to the piece. Returns whether it is now in the cache.
    pub fn feed(&mut self, output_store: &OutputStore, input: &mut &[u8]) -> io::Result<bool> {
        let (mut decoder, backing) =
            self.begun.take().map_or_else(|| self.cache.make_room(output_store, self.name), Ok)?;
        match decoder.feed(input)? {
            Some(piece) => self.cache.insert(piece, backing),
            None => self.begun = Some((decoder, backing)),
        }
        Ok(self.begun.is_none())
    }
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        let Some((mut decoder, backing)) = self.begun.take() else { return };
        decoder.discard_unverified();
        let mut unfinished = self.cache.unfinished.lock().unwrap();
        let is_furthest = unfinished.get(&self.name).is_none_or(|(other, _)| other.bytes() < decoder.bytes());
        if is_furthest && self.cache.get(self.name).is_none() {
            unfinished.insert(self.name, (decoder, backing));
        }
    }
}
