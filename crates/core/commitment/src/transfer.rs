//! Pieces in transit, in bao's encoding: each chunk follows the hashes that tie it to the piece's name.
//!
//! A hostile sender is found out at its first wrong chunk, and so wastes at most 16 KiB of the receiver's link.
//! A piece of one chunk travels as its bare bytes. Neither end here touches the network.

use std::io;

use serde::{Deserialize, Serialize};

use crate::{
    CHUNK_BYTES, Extent, Mismatch, Piece, PieceRef,
    piece::PieceStorage,
    tree::{PARENT_BYTES, TreeItem, TreeVerifier, walk},
};

/// How much a decoder gathers between writes to disk.
const FLUSH_BYTES: usize = 8 * CHUNK_BYTES;

type Walk = Box<dyn Iterator<Item = TreeItem> + Send + Sync>;

/// A place in a piece's encoding, from which a broken transfer can resume. It counts chunks and pairs of hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position(pub u32);

/// Turns a piece into bytes to send. It buffers nothing between calls, so a slow reader costs no memory.
pub struct Encoder {
    piece: Piece,
    offset: u64,
    walk: Walk,
    parents_sent: usize,
}

impl Encoder {
    /// An encoder at the start of `piece`.
    pub fn new(piece: Piece) -> Self {
        Self { offset: 0, walk: Box::new(walk(piece.name().bytes)), parents_sent: 0, piece }
    }

    /// An encoder for a receiver whose [`Decoder`] is at `position`.
    pub fn resuming(piece: Piece, position: Position) -> Self {
        let mut encoder = Self::new(piece);
        for item in encoder.walk.by_ref().take(position.0 as usize) {
            match item {
                TreeItem::Parent => encoder.parents_sent += 1,
                TreeItem::Chunk { bytes } => encoder.offset += bytes as u64,
            }
        }
        encoder
    }

    /// Appends to `out` until it holds at least `bytes`. Returns whether the piece has ended.
    pub fn fill(&mut self, out: &mut Vec<u8>, bytes: usize) -> io::Result<bool> {
        let mut append_chunk = self.piece.chunks_to_send(self.offset);
        while out.len() < bytes {
            match self.walk.next() {
                None => return Ok(true),
                Some(TreeItem::Parent) => {
                    out.extend_from_slice(self.piece.tree().parents[self.parents_sent].as_flattened());
                    self.parents_sent += 1;
                }
                Some(TreeItem::Chunk { bytes: chunk_bytes }) => {
                    append_chunk(out, chunk_bytes)?;
                    self.offset += chunk_bytes as u64;
                }
            }
        }
        Ok(false)
    }
}

/// Turns received bytes into a piece. After an error it must be dropped.
pub struct Decoder {
    name: PieceRef,
    walk: Walk,
    /// What is being received, and where it starts in `buffer`. Before that lie verified bytes.
    current: Option<TreeItem>,
    start: usize,
    buffer: Vec<u8>,
    verifier: TreeVerifier,
    disk: Option<Extent>,
    flushed: u64,
}

impl Decoder {
    /// Receives into the existing file at `disk`, or else into memory, which the caller must have to spare.
    pub fn new(name: PieceRef, disk: Option<Extent>) -> Self {
        let held =
            if disk.is_some() { name.bytes.min((FLUSH_BYTES + CHUNK_BYTES) as u64) } else { name.bytes };
        let mut walk: Walk = Box::new(walk(name.bytes));
        let buffer = Vec::with_capacity(held as usize + PARENT_BYTES);
        Self {
            name,
            current: walk.next(),
            walk,
            start: 0,
            buffer,
            verifier: name.hash.into(),
            disk,
            flushed: 0,
        }
    }

    /// Takes from the front of `input` as much as belongs to the piece, and returns the piece once it is whole.
    /// Wrong bytes give a [`Mismatch`]; any other error is the disk's.
    pub fn feed(&mut self, input: &mut &[u8]) -> io::Result<Option<Piece>> {
        while let Some(node) = self.current {
            let end = self.start + if let TreeItem::Chunk { bytes } = node { bytes } else { PARENT_BYTES };
            let (taken, rest) = input.split_at(input.len().min(end - self.buffer.len()));
            self.buffer.extend_from_slice(taken);
            *input = rest;
            if self.buffer.len() < end {
                return Ok(None);
            }
            self.check(node)?;
            self.current = self.walk.next();
            if self.buffer.len() >= FLUSH_BYTES || self.current.is_none() {
                self.flush()?;
            }
            self.start = self.buffer.len();
            if self.current.is_none() {
                return Ok(Some(self.finish()));
            }
        }
        Ok(None)
    }

    /// Where its verified bytes end.
    pub fn position(&self) -> Position {
        Position((self.verifier.tree.parents.len() + self.verifier.tree.chunks.len()) as u32)
    }

    /// About how many of the piece's bytes it has been fed.
    pub fn bytes(&self) -> u64 {
        self.name.bytes.min(self.flushed + self.buffer.len() as u64)
    }

    /// Goes back to its [`position`](Self::position), so that another sender can take over from there.
    pub fn discard_unverified(&mut self) {
        self.buffer.truncate(self.start);
    }

    fn check(&mut self, node: TreeItem) -> Result<(), Mismatch> {
        let received = &self.buffer[self.start..];
        let is_sound = match node {
            TreeItem::Chunk { .. } => self.verifier.accepts_chunk(received),
            TreeItem::Parent => {
                let children = received.as_chunks().0.try_into().expect("a parent is two hashes");
                self.buffer.truncate(self.start);
                self.verifier.accepts_parent(children)
            }
        };
        if !is_sound {
            self.current = None;
            return Err(Mismatch(self.name));
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        if let Some(disk) = &self.disk {
            disk.write(self.flushed, &self.buffer)?;
            self.flushed += self.buffer.len() as u64;
            self.buffer.clear();
        }
        Ok(())
    }

    fn finish(&mut self) -> Piece {
        let buffer = std::mem::take(&mut self.buffer);
        let body = self.disk.take().map_or_else(|| PieceStorage::Memory(buffer.into()), PieceStorage::Disk);
        Piece::assemble(self.name, body, std::mem::take(&mut self.verifier.tree))
    }
}
