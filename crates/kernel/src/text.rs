//! Reading a job's input files: gzip, FASTA and FASTQ. Every program reads its input through this module.
//!
//! Formats are told apart by content, never by a file's name. No line is ever held whole, since one may be a
//! chromosome. The parsers on crates.io hold a record at a time, which is why this one is ours.

use std::io::{self, BufRead, BufReader, Chain, Cursor, ErrorKind, Read, Take};

use flate2::bufread::MultiGzDecoder;

use crate::{CutError, InputFile, InputSummary};

const BUFFER_BYTES: usize = 128 << 10;
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
/// Compressed files that we cannot read. Passed on as they are, they would give a wrong answer and no error.
const UNSUPPORTED_MAGIC: [(&str, &[u8]); 4] =
    [("zstd", &[0x28, 0xb5, 0x2f, 0xfd]), ("xz", b"\xfd7zXZ\0"), ("bzip2", b"BZh"), ("zip", b"PK\x03\x04")];
const MAGIC_BYTES_MAX: u64 = 6;

/// The bytes that were looked at to tell the format, then the rest of the file. `Take` counts what passes.
type Raw = Chain<Cursor<Vec<u8>>, Take<Box<dyn Read + Send>>>;

/// An open input file, whose contents are read after decompression.
pub struct Contents<'a> {
    file: &'a InputFile,
    reader: BufReader<Decoder>,
}

enum Decoder {
    Plain(Raw),
    Gzip(Box<MultiGzDecoder<BufReader<Raw>>>),
}

impl Read for Decoder {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Plain(raw) => raw.read(into),
            Self::Gzip(inflater) => inflater.read(into),
        }
    }
}

impl<'a> Contents<'a> {
    /// Opens a file, and inflates it if it is gzip. A file in another compressed format is refused.
    pub fn open(file: &'a InputFile) -> Result<Self, CutError> {
        let raw = open_raw(file)?;
        let head = raw.get_ref().0.get_ref();
        if let Some((format, _)) = UNSUPPORTED_MAGIC.iter().find(|(_, magic)| head.starts_with(magic)) {
            let cause = format!("is compressed with {format}; decompress it, or use gzip");
            return Err(file.malformed("byte 0", cause));
        }
        let decoder = match head.starts_with(GZIP_MAGIC) {
            true => Decoder::Gzip(MultiGzDecoder::new(BufReader::with_capacity(BUFFER_BYTES, raw)).into()),
            false => Decoder::Plain(raw),
        };
        Ok(Self { file, reader: BufReader::with_capacity(BUFFER_BYTES, decoder) })
    }

    /// Opens a file whose bytes are wanted as they are, even if they look compressed.
    pub fn open_verbatim(file: &'a InputFile) -> Result<Self, CutError> {
        Ok(Self { file, reader: BufReader::with_capacity(BUFFER_BYTES, Decoder::Plain(open_raw(file)?)) })
    }

    /// The contents. Pass its errors to [`Self::explain`].
    pub fn reader(&mut self) -> &mut impl BufRead {
        &mut self.reader
    }

    /// Tells a damaged file, for which `place` is reported, from a failure to read it, which may pass.
    #[cold]
    pub fn explain(&self, place: String, cause: io::Error) -> CutError {
        let is_gzip = matches!(self.reader.get_ref(), Decoder::Gzip(_));
        match cause.kind() {
            ErrorKind::UnexpectedEof if is_gzip => self.file.malformed(place, "the gzip data is cut short"),
            ErrorKind::InvalidData | ErrorKind::InvalidInput if is_gzip => {
                self.file.malformed(place, format!("the gzip data is corrupt ({cause})"))
            }
            _ => CutError::Unreadable { file: self.file.name.clone(), cause },
        }
    }

    /// Describes a file that was read to its end. Its size is that before decompression.
    pub fn summary(&self, records: u64) -> InputSummary {
        let raw = match self.reader.get_ref() {
            Decoder::Plain(raw) => raw,
            Decoder::Gzip(inflater) => inflater.get_ref().get_ref(),
        };
        InputSummary { name: self.file.name.clone(), bytes: u64::MAX - raw.get_ref().1.limit(), records }
    }
}

fn open_raw(file: &InputFile) -> Result<Raw, CutError> {
    let unreadable = |cause| CutError::Unreadable { file: file.name.clone(), cause };
    let (mut rest, mut head) = ((file.open)().map_err(unreadable)?.take(u64::MAX), Vec::new());
    rest.by_ref().take(MAGIC_BYTES_MAX).read_to_end(&mut head).map_err(unreadable)?;
    Ok(Cursor::new(head).chain(rest))
}

/// A text format for sequences.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// A `>` line, then any number of lines of sequence.
    Fasta,
    /// Exactly four lines a record.
    Fastq,
}

/// Which line of a record some text belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Line {
    /// The first, with its `>` or `@`.
    Header,
    /// The bases. In FASTA they may be wrapped over many lines.
    Sequence,
    /// FASTQ's third line, with its `+`.
    Separator,
    /// FASTQ's fourth line.
    Qualities,
}

/// Receives the records of a file from [`read_records`].
pub trait Records {
    /// Takes the next stretch of a line, without the line's end. Where a line is split between calls is arbitrary.
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), Stop>;

    /// The record is whole and well formed.
    fn end_record(&mut self) -> Result<(), Stop>;
}

/// Why a receiver of records wants no more.
pub enum Stop {
    /// It cannot take this record, for this reason. The parser adds the file and the line.
    Refused(String),
    /// See [`CutError::Emit`].
    Emit(io::Error),
}

/// Feeds every record of a file to `records`. With `only`, a file in the other format is refused.
pub fn read_records(
    contents: Contents,
    only: Option<Format>,
    records: &mut impl Records,
) -> Result<InputSummary, CutError> {
    let mut parser = Parser { contents, line: 1, records };
    let count = parser.all(only)?;
    Ok(parser.contents.summary(count))
}

struct Parser<'a, R> {
    contents: Contents<'a>,
    /// The line about to be read.
    line: u64,
    records: &'a mut R,
}

impl<R: Records> Parser<'_, R> {
    fn all(&mut self, only: Option<Format>) -> Result<u64, CutError> {
        let unexpected = match only {
            None => "neither FASTA nor FASTQ, which start with '>' and '@'",
            Some(Format::Fasta) => "not FASTA, which starts with '>'",
            Some(Format::Fastq) => "not FASTQ, which starts with '@'",
        };
        match (self.skip_blank_lines(unexpected)?, only) {
            (None, _) => Ok(0),
            (Some(b'>'), None | Some(Format::Fasta)) => self.fasta(),
            (Some(b'@'), None | Some(Format::Fastq)) => self.fastq(),
            (Some(_), _) => Err(self.malformed(self.line, unexpected)),
        }
    }

    fn fasta(&mut self) -> Result<u64, CutError> {
        let mut records = 0;
        while self.peek()?.is_some() {
            self.read_line(Some(Line::Header))?;
            while self.peek()?.is_some_and(|first| first != b'>') {
                self.read_line(Some(Line::Sequence))?;
            }
            self.end_record()?;
            records += 1;
        }
        Ok(records)
    }

    fn fastq(&mut self) -> Result<u64, CutError> {
        const NO_HEADER: &str = "a FASTQ record must start with '@'";
        let mut records = 0;
        while let Some(first) = self.skip_blank_lines(NO_HEADER)? {
            if first != b'@' {
                return Err(self.malformed(self.line, NO_HEADER));
            }
            self.fastq_record()?;
            records += 1;
        }
        Ok(records)
    }

    fn fastq_record(&mut self) -> Result<(), CutError> {
        let start = self.line;
        self.read_line(Some(Line::Header))?;
        let bases = self.read_line(Some(Line::Sequence))?;
        match self.peek()? {
            Some(b'+') => self.read_line(Some(Line::Separator))?,
            Some(_) => return Err(self.malformed(self.line, "expected '+': a FASTQ record has four lines")),
            None => return Err(self.malformed(start, "the file ends within this record")),
        };
        if bases > 0 && self.peek()?.is_none() {
            return Err(self.malformed(start, "the file ends within this record"));
        }
        match self.read_line(Some(Line::Qualities))? {
            qualities if qualities == bases => self.end_record(),
            qualities => Err(self.malformed(start + 3, &format!("{qualities} qualities for {bases} bases"))),
        }
    }

    fn end_record(&mut self) -> Result<(), CutError> {
        self.records.end_record().map_err(|stop| self.stopped(stop))
    }

    /// Returns the first byte of the next line that has any.
    fn skip_blank_lines(&mut self, otherwise: &str) -> Result<Option<u8>, CutError> {
        while let Some(b'\n' | b'\r') = self.peek()? {
            if self.read_line(None)? > 0 {
                return Err(self.malformed(self.line - 1, otherwise));
            }
        }
        self.peek()
    }

    /// Passes a line on if it has a `kind`, and returns its length without its end.
    #[inline(always)]
    fn read_line(&mut self, kind: Option<Line>) -> Result<u64, CutError> {
        // A CR at the end of the buffer may be half of a line end, so it waits for the next byte.
        let (mut length, mut held_cr) = (0, false);
        while self.peek()?.is_some() {
            let buffer = self.contents.reader.buffer();
            let end = memchr::memchr(b'\n', buffer);
            let fragment = &buffer[..end.unwrap_or(buffer.len())];
            let mut pass_on = |text: &[u8]| {
                length += text.len() as u64;
                kind.map_or(Ok(()), |kind| self.records.text(kind, text))
            };
            let released = if held_cr && !fragment.is_empty() { pass_on(b"\r") } else { Ok(()) };
            held_cr = fragment.ends_with(b"\r");
            released
                .and_then(|()| pass_on(&fragment[..fragment.len() - usize::from(held_cr)]))
                .map_err(|stop| self.stopped(stop))?;
            let used = fragment.len() + usize::from(end.is_some());
            self.contents.reader.consume(used);
            if end.is_some() {
                break;
            }
        }
        self.line += 1;
        Ok(length)
    }

    #[inline]
    fn peek(&mut self) -> Result<Option<u8>, CutError> {
        loop {
            match self.contents.reader.fill_buf() {
                Ok(buffer) => return Ok(buffer.first().copied()),
                Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                Err(cause) => return Err(self.contents.explain(format!("line {}", self.line), cause)),
            }
        }
    }

    #[cold]
    fn stopped(&self, stop: Stop) -> CutError {
        match stop {
            Stop::Refused(cause) => self.malformed(self.line, &cause),
            Stop::Emit(cause) => CutError::Emit(cause),
        }
    }

    #[cold]
    fn malformed(&self, line: u64, cause: &str) -> CutError {
        self.contents.file.malformed(format!("line {line}"), cause)
    }
}
