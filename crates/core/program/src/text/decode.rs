//! Decompressing a file. Its format is recognised by its first bytes.
//!
//! A compressed file is any number of whole streams of one format, and then perhaps zeros. `source` applies that rule to
//! every format, so a library's decoder only ever sees one stream.

mod compression;
mod end_marker;
mod gzip;
mod source;
mod streams;

use std::io::{self, BufReader, Cursor, Read};

pub use self::compression::Compression;
use self::{gzip::Gzip, source::Source, streams::Streams};
use super::{
    archive::Archive,
    bam,
    decoded::{Damaged, Text},
};
use crate::InputFile;

/// Text is parsed while it is still in the processor's second cache.
pub const BUFFER_BYTES: usize = 256 << 10;
/// So many of a file's first bytes tell its format.
pub const MAGIC_BYTES_MAX: u64 = 10;

/// Formats that we do not read, and the way round each. Passed on as they are, they could give a wrong answer.
const UNSUPPORTED: [(&[u8], &str); 10] = [
    (b"7z\xbc\xaf\x27\x1c", "is a 7z archive; read it with --from-command '7z e -so FILE'"),
    (b"Rar!\x1a\x07", "is a RAR archive; read it with --from-command 'unrar p -inul FILE'"),
    (b"\x04\x22\x4d\x18", "is compressed with LZ4; read it with --from-command 'lz4 -dc FILE'"),
    (b"\x02\x21\x4c\x18", "is compressed with LZ4; read it with --from-command 'lz4 -dc FILE'"),
    (b"LZIP\x01", "is compressed with lzip; read it with --from-command 'lzip -dc FILE'"),
    (b"\x89LZO\0", "is compressed with lzop; read it with --from-command 'lzop -dc FILE'"),
    (b"\x1f\x9d\x90", "is a .Z file; read it with --from-command 'gzip -dc FILE'"),
    (b"CRAM\x02", "is CRAM; read it with --from-command 'samtools fastq FILE'"),
    (b"CRAM\x03", "is CRAM; read it with --from-command 'samtools fastq FILE'"),
    (b"NCBI.sra", "is an SRA archive; read it with --from-command 'fasterq-dump --split-spot --stdout FILE'"),
];

/// Where the bytes that are decoded stop.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    OfFile,
    /// At a block in the middle of a bgzip file.
    OfSlice,
}

/// A file's contents, and the kind of archive that they are, if any.
pub type Decoded = (Text, Option<Archive>);

/// The contents of a whole file. A BAM file is converted to FASTQ.
pub fn decode_file(raw: impl Read + Send + 'static, file: &InputFile) -> io::Result<Decoded> {
    let (mut text, mut head) = (decode(raw, End::OfFile)?, Vec::new());
    text.by_ref().take(bam::MAGIC.len() as u64).read_to_end(&mut head)?;
    if head == bam::MAGIC {
        return Ok((verbatim(bam::Fastq::new(text, file.bam_qualities)?), None));
    }
    text.by_ref().take((Archive::HEAD_BYTES - head.len()) as u64).read_to_end(&mut head)?;
    let archive = Archive::of(&head);
    Ok((Box::new(Cursor::new(head).chain(text)), archive))
}

/// What `raw` holds, once it is decompressed.
pub fn decode(mut raw: impl Read + Send + 'static, end: End) -> io::Result<Text> {
    let mut head = Vec::new();
    raw.by_ref().take(MAGIC_BYTES_MAX).read_to_end(&mut head)?;
    if let Some((_, advice)) = UNSUPPORTED.iter().find(|(magic, _)| head.starts_with(magic)) {
        return Err(Damaged((*advice).into()).into());
    }
    let raw = Cursor::new(head.clone()).chain(raw);
    Ok(match Compression::of(&head) {
        None => verbatim(raw),
        Some(Compression::Gzip) => Box::new(Gzip::new(Source::new(raw), end)),
        Some(format) => verbatim(Streams::new(format, Source::new(raw))?),
    })
}

pub fn verbatim(raw: impl Read + Send + 'static) -> Text {
    Box::new(BufReader::with_capacity(BUFFER_BYTES, raw))
}
