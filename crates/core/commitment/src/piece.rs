//! Verified bytes: the only thing a kernel can read.
//!
//! A [`Piece`] is any bytes that are known to match their *name*, which is their hash and length. Besides the pieces of
//! outputs, the type holds parts and attachments. The hash is the root of a BLAKE3 Merkle tree over chunks of 16 KiB, so
//! each chunk can be checked alone.
//!
//! A piece in memory was checked when it was made. A piece on disk is checked again on every read, a chunk at
//! a time, because a volunteer's disk is no more trusted than the network.

use std::{
    fmt,
    io::{self, BufRead, BufReader, Read},
    sync::Arc,
};

use bytes::{Buf, Bytes};

use crate::{CHUNK_BYTES, Extent, PieceRef, tree::Tree};

/// How much of a file one reader holds, unless it is [told](PieceReader::holding_at_most) to hold less.
const WINDOW_BYTES: usize = 4 * CHUNK_BYTES;

/// Bytes that match their name. Cheap to clone. A piece may be larger than memory, so it is read as a stream.
#[derive(Clone)]
pub struct Piece {
    name: PieceRef,
    body: PieceStorage,
    /// `None` for a piece of one chunk.
    tree: Option<Arc<Tree>>,
    is_sent_unchecked: bool,
}

/// Where a piece's bytes are.
#[derive(Clone)]
pub(crate) enum PieceStorage {
    Memory(Bytes),
    Disk(Extent),
}

/// The error for bytes that differ from the piece that they should be, which it names.
#[derive(Debug, thiserror::Error)]
#[error("the bytes do not match piece {}", .0.hash)]
pub struct Mismatch(pub PieceRef);

impl Mismatch {
    /// Whether an I/O error says that bytes were wrong, rather than that they could not be read or written.
    pub fn caused(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

impl From<Mismatch> for io::Error {
    fn from(mismatch: Mismatch) -> Self {
        Self::new(io::ErrorKind::InvalidData, mismatch)
    }
}

impl Piece {
    /// Makes a piece of bytes that this node produced, by hashing them.
    pub fn from_bytes(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        if bytes.len() <= CHUNK_BYTES {
            return Self {
                name: PieceRef::of(&bytes),
                body: PieceStorage::Memory(bytes),
                tree: None,
                is_sent_unchecked: false,
            };
        }
        let (name, tree) = Tree::build(&*bytes, bytes.len() as u64).expect("memory is always readable");
        Self::assemble(name, PieceStorage::Memory(bytes), tree)
    }

    /// Makes a piece of bytes that came from elsewhere, if they match `name`.
    pub fn verify(name: PieceRef, bytes: Bytes) -> Result<Self, Mismatch> {
        Self::from_bytes(bytes).named(name)
    }

    /// Makes a piece of `bytes` bytes of a file, by reading and hashing them once.
    pub fn from_file(at: Extent, bytes: u64) -> io::Result<Self> {
        let file = BufReader::with_capacity(WINDOW_BYTES, at.open(0)?.take(bytes));
        let (name, tree) = Tree::build(file, bytes)?;
        Ok(Self::assemble(name, PieceStorage::Disk(at), tree))
    }

    /// Makes a piece of part of a file, if it matches `name`. It reads the bytes once.
    pub fn verify_file(name: PieceRef, at: Extent) -> io::Result<Self> {
        // The tree is allocated up front, so a claimed size must be backed by real bytes first.
        if at.bytes()? < name.bytes {
            return Err(Mismatch(name).into());
        }
        Ok(Self::from_file(at, name.bytes)?.named(name)?)
    }

    /// Stands for a piece that only another machine has. Every read of it fails.
    pub fn elsewhere(name: PieceRef) -> Self {
        Self { name, body: PieceStorage::Disk(Extent::start_of("")), tree: None, is_sent_unchecked: false }
    }

    pub(crate) fn assemble(name: PieceRef, body: PieceStorage, tree: Tree) -> Self {
        Self {
            name,
            body,
            tree: (!tree.parents.is_empty()).then(|| Arc::new(tree)),
            is_sent_unchecked: false,
        }
    }

    fn named(self, name: PieceRef) -> Result<Self, Mismatch> {
        if self.name == name { Ok(self) } else { Err(Mismatch(name)) }
    }

    /// The same piece, read from a copy of its bytes. Should the copy be wrong, reading it fails.
    pub fn moved_to(&self, copy: Extent) -> Self {
        Self { body: PieceStorage::Disk(copy), is_sent_unchecked: false, ..self.clone() }
    }

    /// Lets an [`Encoder`](crate::Encoder) send the piece from its file without hashing it once more, for a sender that
    /// has just checked the file. The receiver checks every chunk anyway, and so does every other way of reading it.
    pub fn sent_unchecked(self) -> Self {
        Self { is_sent_unchecked: true, ..self }
    }

    /// The piece's hash and length.
    pub fn name(&self) -> PieceRef {
        self.name
    }

    /// All of it at once, if it is in memory.
    pub fn in_memory(&self) -> Option<&Bytes> {
        match &self.body {
            PieceStorage::Memory(bytes) => Some(bytes),
            PieceStorage::Disk(_) => None,
        }
    }

    /// Brings all of it into memory. Only for pieces known to be small.
    pub fn to_bytes(&self) -> io::Result<Bytes> {
        self.window(0, usize::MAX)
    }

    /// Reads from the start. Bytes that were corrupted on disk give an I/O error, never wrong data.
    pub fn reader(&self) -> PieceReader {
        self.reader_at(0)
    }

    /// Like [`reader`](Self::reader), but from `offset` on. An offset past the end gives no bytes.
    pub fn reader_at(&self, offset: u64) -> PieceReader {
        let next = offset.min(self.name.bytes);
        PieceReader { piece: self.clone(), window: Bytes::new(), window_bytes: WINDOW_BYTES, next }
    }

    pub(crate) fn tree(&self) -> &Tree {
        static NONE: Tree = Tree { parents: Vec::new(), chunks: Vec::new() };
        self.tree.as_deref().unwrap_or(&NONE)
    }

    /// A function that appends the next chunk, of the given size, from `offset` on. It is for sending only.
    pub(crate) fn chunks_to_send(
        &self,
        mut offset: u64,
    ) -> impl FnMut(&mut Vec<u8>, usize) -> io::Result<()> {
        let mut file = None;
        move |out, bytes| {
            match &self.body {
                PieceStorage::Memory(whole) => out.extend_from_slice(&whole[offset as usize..][..bytes]),
                PieceStorage::Disk(at) => {
                    let file = match &mut file {
                        Some(file) => file,
                        None => file.insert(at.open(offset)?),
                    };
                    let (start, index) = (out.len(), (offset / CHUNK_BYTES as u64) as usize);
                    out.resize(start + bytes, 0);
                    file.read_exact(&mut out[start..]).inspect_err(|_| out.truncate(start))?;
                    if !self.is_sent_unchecked && !self.tree().matches(self.name, index, &out[start..]) {
                        out.truncate(start);
                        return Err(Mismatch(self.name).into());
                    }
                }
            }
            offset += bytes as u64;
            Ok(())
        }
    }

    /// Verified bytes from `offset` on. From disk, whole chunks are read, up to `bytes_max`.
    fn window(&self, offset: u64, bytes_max: usize) -> io::Result<Bytes> {
        let at = match &self.body {
            PieceStorage::Memory(bytes) => return Ok(bytes.slice(offset as usize..)),
            PieceStorage::Disk(at) => at,
        };
        let first = (offset / CHUNK_BYTES as u64) as usize;
        let start = first as u64 * CHUNK_BYTES as u64;
        let mut window = vec![0; (self.name.bytes - start).min(bytes_max as u64) as usize];
        at.open(start)?.read_exact(&mut window)?;
        let is_sound = |(index, chunk)| self.tree().matches(self.name, index, chunk);
        if !(first..).zip(window.chunks(CHUNK_BYTES)).all(is_sound) {
            return Err(Mismatch(self.name).into());
        }
        Ok(Bytes::from(window).slice((offset - start) as usize..))
    }
}

impl fmt::Debug for Piece {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("Piece").field(&self.name).finish()
    }
}

/// A stream of verified bytes.
pub struct PieceReader {
    piece: Piece,
    window: Bytes,
    window_bytes: usize,
    /// The offset of the first byte after the window.
    next: u64,
}

impl PieceReader {
    /// For one of many that are open at once. It holds one chunk at least.
    pub fn holding_at_most(self, bytes: usize) -> Self {
        Self { window_bytes: (bytes / CHUNK_BYTES * CHUNK_BYTES).clamp(CHUNK_BYTES, WINDOW_BYTES), ..self }
    }
}

impl BufRead for PieceReader {
    #[inline]
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.window.is_empty() && self.next < self.piece.name.bytes {
            self.window = self.piece.window(self.next, self.window_bytes)?;
            self.next += self.window.len() as u64;
        }
        Ok(&self.window)
    }

    #[inline]
    fn consume(&mut self, bytes: usize) {
        self.window.advance(bytes);
    }
}

impl Read for PieceReader {
    #[inline]
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let read = self.fill_buf()?.read(into)?;
        self.consume(read);
        Ok(read)
    }
}
