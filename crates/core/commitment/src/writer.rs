//! Making a piece from a plain stream of any length.

use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
};

use tempfile::NamedTempFile;

use crate::{Extent, Mismatch, Piece, PieceRef};

/// Gathers bytes in memory, and past a threshold in a file that is deleted with the last clone of the piece.
pub struct PieceWriter {
    spill_dir: PathBuf,
    memory_bytes_max: usize,
    expected: Option<PieceRef>,
    memory: Vec<u8>,
    file: Option<BufWriter<NamedTempFile>>,
    bytes: u64,
}

impl PieceWriter {
    /// A writer that moves to a temporary file in `spill_dir` once it has more than `memory_bytes_max`.
    pub fn new(spill_dir: impl Into<PathBuf>, memory_bytes_max: usize) -> Self {
        let spill_dir = spill_dir.into();
        Self { spill_dir, memory_bytes_max, expected: None, memory: Vec::new(), file: None, bytes: 0 }
    }

    /// Admits only this piece: a byte too many fails the write, and any other difference fails `finish`.
    pub fn expecting(self, name: PieceRef) -> Self {
        let memory = Vec::with_capacity(name.bytes.min(self.memory_bytes_max as u64) as usize);
        Self { expected: Some(name), memory, ..self }
    }

    /// Returns the piece. It hashes all that was written, so call it where blocking is allowed.
    pub fn finish(self) -> io::Result<Piece> {
        let piece = match self.file {
            None => Piece::from_bytes(self.memory),
            Some(file) => {
                Piece::from_file(Extent::start_of(file.into_inner()?.into_temp_path()), self.bytes)?
            }
        };
        match self.expected {
            Some(name) if name != piece.name() => Err(Mismatch(name).into()),
            _ => Ok(piece),
        }
    }
}

impl Write for PieceWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes += bytes.len() as u64;
        if let Some(name) = self.expected.filter(|name| self.bytes > name.bytes) {
            return Err(Mismatch(name).into());
        }
        if self.file.is_none() && self.bytes > self.memory_bytes_max as u64 {
            let mut file = BufWriter::with_capacity(1 << 16, NamedTempFile::new_in(&self.spill_dir)?);
            file.write_all(&std::mem::take(&mut self.memory))?;
            self.file = Some(file);
        }
        match &mut self.file {
            Some(file) => file.write_all(bytes)?,
            None => self.memory.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
