//! Side inputs: files that every task of a stage can read, such as a reference genome.
//!
//! A side input is cut into attachments, so it is pinned, stored and delivered as the modules are: a worker fetches
//! it once for a job, however many of the job's tasks it runs, and from another worker if one has it.

use std::{
    io::{self, BufRead, Read},
    path::PathBuf,
};

use assay_commitment::{Extent, Piece, PieceRef};
use assay_program::{CutError, InputFile, Sha256, text::InputContents};
use tempfile::NamedTempFile;

/// Half of the most that a notary takes in one request.
const CHUNK_BYTES: u64 = 64 << 20;

/// A side input that lies in an earlier job's result, as the grid describes it.
#[derive(Clone, Debug)]
pub struct StoredSide {
    /// `job:ID/PATH`, with the whole id.
    pub name: String,
    /// Whether it is decompressed.
    pub inflate: bool,
    /// The attachments that it is cut into.
    pub pieces: Vec<PieceRef>,
    /// Its checksum, before decompression.
    pub sha256: Sha256,
}

/// The pieces lie in temporary files, so a side input may be larger than memory, and may change once it is read.
pub fn cut(path: PathBuf, inflate: bool) -> Result<(Vec<Piece>, Sha256), CutError> {
    let unreadable = |cause| CutError::Unreadable { file: path.display().to_string(), cause };
    let file = InputFile::at(&path).map_err(unreadable)?.with_checksum(true);
    let mut contents =
        if inflate { InputContents::open(&file) } else { InputContents::open_verbatim(&file) }?;
    let mut pieces = Vec::new();
    loop {
        match next_piece(contents.reader()) {
            Ok(Some(piece)) => pieces.push(piece),
            Ok(None) => return Ok((pieces, contents.summary(0).sha256.expect("it was read to its end"))),
            Err(cause) => {
                return Err(
                    contents.explain(format!("after byte {}", pieces.len() as u64 * CHUNK_BYTES), cause)
                );
            }
        }
    }
}

fn next_piece(contents: &mut impl BufRead) -> io::Result<Option<Piece>> {
    let mut copy = NamedTempFile::new()?;
    let bytes = io::copy(&mut contents.take(CHUNK_BYTES), &mut copy)?;
    if bytes == 0 {
        return Ok(None);
    }
    Piece::from_file(Extent::start_of(copy.into_temp_path()), bytes).map(Some)
}
