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
use crate::{
    InputFile,
    advice::{self, Advice},
};

/// Text is parsed while it is still in the processor's second cache.
pub const BUFFER_BYTES: usize = 256 << 10;
/// So many of a file's first bytes tell its format.
pub const MAGIC_BYTES_MAX: u64 = 10;

/// Formats that we do not read, and the command for each that has one. Passed on as they are, they could give a wrong answer.
const UNSUPPORTED: [(&[u8], &str, Option<Advice>); 10] = [
    (b"7z\xbc\xaf\x27\x1c", "is a 7z archive; unpack it, and give its files of reads", None),
    (b"Rar!\x1a\x07", "is a RAR archive; unpack it, and give its files of reads", None),
    (b"\x04\x22\x4d\x18", "is compressed with LZ4", Some(advice::LZ4)),
    (
        b"\x02\x21\x4c\x18",
        "is in LZ4's old format, which shows no damage. Once you know it to be whole, unpack it",
        None,
    ),
    (b"LZIP\x01", "is compressed with lzip", Some(advice::LZIP)),
    (b"\x89LZO\0", "is compressed with lzop", Some(advice::LZOP)),
    (b"\x1f\x9d\x90", "is a .Z file, which shows no damage. Once you know it to be whole, unpack it", None),
    (b"CRAM\x02", "is CRAM", Some(advice::CRAM)),
    (b"CRAM\x03", "is CRAM", Some(advice::CRAM)),
    (b"NCBI.sra", "is an SRA archive; convert it to files of FASTQ with SRA Toolkit", None),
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
    if let Some(&(_, what, advice)) = UNSUPPORTED.iter().find(|(magic, ..)| head.starts_with(magic)) {
        return Err(Damaged(advice.map_or(what.into(), |advice| format!("{what}; {advice}"))).into());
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
