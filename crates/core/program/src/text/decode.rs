//! Decompressing a file. Its format is recognised by its first bytes.

use std::{
    io::{self, BufRead, BufReader, Cursor, ErrorKind, Read},
    ops::Range,
};

use sirocco::inflate::Decoder;

use super::{
    bam,
    split::{BLOCK_HEADER_BYTES, is_block_header},
};
use crate::InputFile;

/// Text is parsed while it is still in the processor's second cache.
pub const BUFFER_BYTES: usize = 256 << 10;
const COMPRESSED_BUFFER_BYTES: usize = 64 << 10;
const MAGIC_BYTES_MAX: u64 = 10;
/// Twice what `xz -9` needs, and what zstd allows by itself. A notary reads strangers' files.
const XZ_MEMORY_KIB_MAX: u32 = 130 << 10;

/// Formats that we do not read, and the way round each. Passed on as they are, they could give a wrong answer.
const UNSUPPORTED: [(&[u8], &str); 5] = [
    (b"PK\x03\x04", "is a zip archive; read it as <(unzip -p FILE)"),
    (b"7z\xbc\xaf\x27\x1c", "is a 7z archive; read it as <(7z e -so FILE)"),
    (b"\x04\x22\x4d\x18", "is compressed with LZ4; read it as <(lz4 -dc FILE)"),
    (b"CRAM\x03", "is CRAM; read it as <(samtools fastq FILE)"),
    (b"NCBI.sra", "is an SRA archive; read it as <(fasterq-dump --split-spot --stdout FILE)"),
];

/// What a tar archive has at byte 257, in its POSIX and GNU forms.
const TAR_MAGIC: [&[u8]; 2] = [b"ustar\x0000", b"ustar  \0"];
const TAR_MAGIC_AT: Range<usize> = 257..265;

const NO_END_MARKER: &str = "the bgzip or BAM data is cut short: it lacks the empty block that marks its end. \
                             If you know that it is whole, read it as <(gzip -dc FILE)";

/// Where the bytes that are decoded stop.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    OfFile,
    /// At a block in the middle of a bgzip file.
    OfSlice,
}

pub type Text = Box<dyn BufRead + Send>;

/// The cause of an error that lies in a file's bytes, so that reading it again will not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Damaged(pub String);

impl From<Damaged> for io::Error {
    fn from(damaged: Damaged) -> Self {
        Self::new(ErrorKind::InvalidData, damaged)
    }
}

/// A failure to read the compressed bytes, marked so that it is known again after passing through a decoder.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct ReadFailure(io::Error);

/// Whether a file that begins with these bytes is in a format whose decoder notices a cut.
pub fn is_compressed(head: &[u8]) -> bool {
    has_large_window(head) || matches!(head, [0x1f, 0x8b, ..] | [b'B', b'Z', b'h', ..])
}

/// Whether a file that begins with these bytes is zstd or xz.
pub fn has_large_window(head: &[u8]) -> bool {
    matches!(head, [0x28, 0xb5, ..] | [0x50, 0x2a, 0x4d, 0x18, ..] | [0xfd, b'7', ..])
}

/// The contents of a whole file. A BAM file is converted to FASTQ.
pub fn decode_file(raw: impl Read + Send + 'static, file: &InputFile) -> io::Result<Text> {
    let (mut text, mut head) = (decode(raw, End::OfFile)?, Vec::new());
    text.by_ref().take(bam::MAGIC.len() as u64).read_to_end(&mut head)?;
    if head == bam::MAGIC {
        return Ok(verbatim(bam::Fastq::new(text, file.default_quality)?));
    }
    text.by_ref().take((TAR_MAGIC_AT.end - head.len()) as u64).read_to_end(&mut head)?;
    if head.get(TAR_MAGIC_AT).is_some_and(|magic| TAR_MAGIC.contains(&magic)) {
        return Err(Damaged("is a tar archive; unpack it, or read it as <(tar -xOf FILE)".into()).into());
    }
    Ok(Box::new(Cursor::new(head).chain(text)))
}

/// What `raw` holds, once it is decompressed.
pub fn decode(mut raw: impl Read + Send + 'static, end: End) -> io::Result<Text> {
    let mut head = Vec::new();
    raw.by_ref().take(MAGIC_BYTES_MAX).read_to_end(&mut head)?;
    if let Some((_, advice)) = UNSUPPORTED.iter().find(|(magic, _)| head.starts_with(magic)) {
        return Err(Damaged((*advice).into()).into());
    }
    let raw = Cursor::new(head.clone()).chain(raw);
    let compressed = |raw| BufReader::with_capacity(COMPRESSED_BUFFER_BYTES, TagReadErrors(raw));
    Ok(match head[..] {
        [0x1f, 0x8b, ..] => Box::new(Gzip::new(compressed(raw), end)),
        // The second is a skippable frame, with which pzstd begins.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50, 0x2a, 0x4d, 0x18, ..] => {
            classifying_errors("zstd", zstd::Decoder::with_buffer(compressed(raw))?)
        }
        [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => classifying_errors(
            "xz",
            lzma_rust2::XzReader::new_mem_limit(compressed(raw), true, XZ_MEMORY_KIB_MAX),
        ),
        [b'B', b'Z', b'h', b'1'..=b'9', 0x31, 0x41, 0x59, 0x26, ..]
        | [b'B', b'Z', b'h', _, 0x17, 0x72, ..] => {
            classifying_errors("bzip2", bzip2::bufread::MultiBzDecoder::new(compressed(raw)))
        }
        _ => verbatim(raw),
    })
}

pub fn verbatim(raw: impl Read + Send + 'static) -> Text {
    Box::new(BufReader::with_capacity(BUFFER_BYTES, raw))
}

fn classifying_errors(format: &'static str, decoder: impl Read + Send + 'static) -> Text {
    verbatim(ClassifyErrors { format, decoder })
}

/// Treats every error of a decoder as [`Damaged`] data, unless it came from reading the file underneath.
fn classify(format: &str, error: io::Error) -> io::Error {
    match error.downcast::<ReadFailure>() {
        Ok(ReadFailure(cause)) => cause,
        Err(error) if error.get_ref().is_some_and(|cause| cause.is::<Damaged>()) => error,
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            Damaged(format!("the {format} data is cut short")).into()
        }
        Err(error) if error.to_string().contains("too much memory") => {
            Damaged("needs over 128 MiB to unpack; read it as <(zstd -dc --long=31 FILE)".into()).into()
        }
        Err(error) => Damaged(format!("the {format} data is corrupt ({error})")).into(),
    }
}

struct TagReadErrors<R>(R);

impl<R: Read> Read for TagReadErrors<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(into) {
                Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                outcome => return outcome.map_err(|cause| io::Error::other(ReadFailure(cause))),
            }
        }
    }
}

struct ClassifyErrors<R> {
    format: &'static str,
    decoder: R,
}

impl<R: Read> Read for ClassifyErrors<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.decoder.read(into).map_err(|error| classify(self.format, error))
    }
}

/// Any number of gzip members. The library's own reader stops after one, and copies its output once more.
///
/// `bgzip` and `samtools` write whole members, so one that is killed leaves valid gzip. Only the empty block with which
/// they end tells that they had finished.
struct Gzip<R> {
    compressed: R,
    decoder: Box<Decoder>,
    buffer: Vec<u8>,
    unread: Range<usize>,
    is_buffer_full: bool,
    is_between_members: bool,
    end: End,
    /// The first bytes of the member that is being read, and whether it has yielded text.
    member_head: Vec<u8>,
    has_member_text: bool,
    /// Whether the last whole member was a bgzip block with text in it, which another block must follow.
    is_block_due: bool,
}

impl<R: BufRead> Gzip<R> {
    fn new(compressed: R, end: End) -> Self {
        let (decoder, buffer) = (Box::new(Decoder::new(sirocco::Format::Gzip)), vec![0; BUFFER_BYTES]);
        Self {
            compressed,
            decoder,
            buffer,
            unread: 0..0,
            is_buffer_full: false,
            is_between_members: true,
            end,
            member_head: Vec::new(),
            has_member_text: false,
            is_block_due: false,
        }
    }

    fn inflate(&mut self) -> io::Result<()> {
        while self.unread.is_empty() {
            let input = self.compressed.fill_buf()?;
            if input.is_empty() && self.is_between_members {
                if self.is_block_due && self.end == End::OfFile {
                    return Err(Damaged(NO_END_MARKER.into()).into());
                }
                break;
            }
            if self.is_buffer_full {
                self.decoder.make_room(&mut self.buffer);
            }
            let buffer_address = self.buffer.as_ptr().addr();
            let step = self.decoder.decompress(input, &mut self.buffer, input.is_empty())?;
            let start = step.output.as_ptr().addr() - buffer_address;
            self.unread = start..start + step.output.len();
            (self.is_buffer_full, self.is_between_members) = (step.full, step.done);
            let consumed = step.consumed;
            self.member_head.extend(&input[..consumed.min(BLOCK_HEADER_BYTES - self.member_head.len())]);
            self.has_member_text |= !self.unread.is_empty();
            self.compressed.consume(consumed);
            if self.is_between_members {
                self.end_member()?;
            }
        }
        Ok(())
    }

    fn end_member(&mut self) -> io::Result<()> {
        let is_block = is_block_header(&self.member_head);
        if self.is_block_due && !is_block {
            return Err(Damaged(NO_END_MARKER.into()).into());
        }
        self.is_block_due = is_block && self.has_member_text;
        self.member_head.clear();
        self.has_member_text = false;
        Ok(())
    }
}

impl<R: BufRead> BufRead for Gzip<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.inflate().map_err(|error| classify("gzip", error))?;
        Ok(&self.buffer[self.unread.clone()])
    }

    fn consume(&mut self, bytes: usize) {
        self.unread.start += bytes;
    }
}

impl<R: BufRead> Read for Gzip<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(into)?;
        self.consume(bytes);
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zstd_window_that_is_too_large_is_not_called_corrupt() {
        let empty_frame_with_a_gibibyte = [0x28, 0xb5, 0x2f, 0xfd, 0, 20 << 3, 1, 0, 0];
        let error =
            decode(Cursor::new(empty_frame_with_a_gibibyte), End::OfFile).unwrap().fill_buf().err().unwrap();
        assert!(error.to_string().contains("zstd -dc --long=31"), "{error}");
    }
}
