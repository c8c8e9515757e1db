//! Verified bytes: the only thing a kernel can read.

use std::io::{self, BufRead, Read};

use bytes::{Buf, Bytes};

use crate::PieceRef;

/// Bytes that match their name. Cheap to clone. A piece may be larger than memory, so it is read as a stream.
#[derive(Clone, Debug)]
pub struct Piece {
    name: PieceRef,
    bytes: Bytes,
}

#[derive(Debug, thiserror::Error)]
#[error("the bytes do not match piece {}", .0.hash)]
pub struct Mismatch(pub PieceRef);

impl Piece {
    /// Names bytes that we made ourselves.
    pub fn from_bytes(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self { name: PieceRef::of(&bytes), bytes }
    }

    /// Checks bytes that someone else gave us.
    pub fn verify(name: PieceRef, bytes: Bytes) -> Result<Self, Mismatch> {
        if PieceRef::of(&bytes) == name { Ok(Self { name, bytes }) } else { Err(Mismatch(name)) }
    }

    pub fn name(&self) -> PieceRef {
        self.name
    }

    /// Reads from the start. Bytes that have rotted on disk give an I/O error, never wrong data.
    pub fn reader(&self) -> PieceReader {
        self.reader_at(0)
    }

    pub fn reader_at(&self, offset: u64) -> PieceReader {
        PieceReader(self.bytes.slice(offset.min(self.name.bytes) as usize..))
    }
}

/// A stream of verified bytes.
pub struct PieceReader(Bytes);

impl BufRead for PieceReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        Ok(&self.0)
    }

    fn consume(&mut self, bytes: usize) {
        self.0.advance(bytes);
    }
}

impl Read for PieceReader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let read = self.fill_buf()?.read(into)?;
        self.consume(read);
        Ok(read)
    }
}
