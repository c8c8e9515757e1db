//! Reads FASTA and FASTQ, plain or gzip, told apart by content.
//!
//! No line is ever held whole, since one may be a chromosome. The parsers on crates.io hold a record at a time,
//! which is why this one is ours.

use std::io::{self, BufRead, BufReader, ErrorKind, Read};

use assay_kernel::{CutError, InputFile, InputSummary};
use flate2::bufread::MultiGzDecoder;

use super::part::Packer;

const BUFFER_BYTES: usize = 128 << 10;
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];

/// Feeds every sequence of a file to `packer`.
pub fn read(file: &InputFile, packer: &mut Packer) -> Result<InputSummary, CutError> {
    let unreadable = |cause| CutError::Unreadable { file: file.name.clone(), cause };
    // `Take` counts the bytes that pass.
    let mut raw = (file.open)().map_err(unreadable)?.take(u64::MAX);
    let mut head = Vec::new();
    raw.by_ref().take(GZIP_MAGIC.len() as u64).read_to_end(&mut head).map_err(unreadable)?;
    let (gzip, whole) = (head == GZIP_MAGIC, head.as_slice().chain(&mut raw));
    let text: Box<dyn Read> = match gzip {
        true => Box::new(MultiGzDecoder::new(BufReader::with_capacity(BUFFER_BYTES, whole))),
        false => Box::new(whole),
    };
    let text = BufReader::with_capacity(BUFFER_BYTES, text);
    let records = Parser { text, name: &file.name, gzip, line: 1, packer }.records()?;
    Ok(InputSummary { name: file.name.clone(), bytes: u64::MAX - raw.limit(), records })
}

struct Parser<'a, 'p, R> {
    text: R,
    name: &'a str,
    gzip: bool,
    /// The line about to be read.
    line: u64,
    packer: &'a mut Packer<'p>,
}

#[derive(Clone, Copy, PartialEq)]
enum Line {
    Sequence,
    Other,
}

impl<R: BufRead> Parser<'_, '_, R> {
    fn records(mut self) -> Result<u64, CutError> {
        const NEITHER: &str = "neither FASTA nor FASTQ, which start with '>' and '@'";
        match self.skip_blank_lines(NEITHER)? {
            None => Ok(0),
            Some(b'>') => self.fasta(),
            Some(b'@') => self.fastq(),
            Some(_) => Err(self.malformed(self.line, NEITHER)),
        }
    }

    fn fasta(&mut self) -> Result<u64, CutError> {
        let mut records = 0;
        while let Some(first) = self.peek()? {
            if first == b'>' {
                records += 1;
                self.packer.end_sequence();
            }
            self.read_line(if first == b'>' { Line::Other } else { Line::Sequence })?;
        }
        self.packer.end_sequence();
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
        self.read_line(Line::Other)?;
        let bases = self.read_line(Line::Sequence)?;
        self.packer.end_sequence();
        match self.peek()? {
            Some(b'+') => self.read_line(Line::Other)?,
            Some(_) => return Err(self.malformed(self.line, "expected '+': a FASTQ record has four lines")),
            None => return Err(self.malformed(start, "the file ends within this record")),
        };
        if bases > 0 && self.peek()?.is_none() {
            return Err(self.malformed(start, "the file ends within this record"));
        }
        match self.read_line(Line::Other)? {
            qualities if qualities == bases => Ok(()),
            qualities => Err(self.malformed(start + 3, &format!("{qualities} qualities for {bases} bases"))),
        }
    }

    /// Returns the first byte of the next line that has any.
    fn skip_blank_lines(&mut self, otherwise: &str) -> Result<Option<u8>, CutError> {
        while let Some(b'\n' | b'\r') = self.peek()? {
            if self.read_line(Line::Other)? > 0 {
                return Err(self.malformed(self.line - 1, otherwise));
            }
        }
        self.peek()
    }

    /// Returns the length of the line, without its end.
    fn read_line(&mut self, kind: Line) -> Result<u64, CutError> {
        // A CR at the end of the buffer may be half of a line end, so it waits for the next byte.
        let (mut length, mut held_cr) = (0, false);
        while self.peek()?.is_some() {
            let buffer = self.text.fill_buf().expect("peeking filled the buffer");
            let end = memchr::memchr(b'\n', buffer);
            let fragment = &buffer[..end.unwrap_or(buffer.len())];
            if held_cr && !fragment.is_empty() {
                length += 1;
                self.packer.end_sequence();
            }
            held_cr = fragment.ends_with(b"\r");
            let letters = &fragment[..fragment.len() - usize::from(held_cr)];
            length += letters.len() as u64;
            if kind == Line::Sequence {
                self.packer.extend(letters).map_err(CutError::Emit)?;
            }
            let used = fragment.len() + usize::from(end.is_some());
            self.text.consume(used);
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
            match self.text.fill_buf() {
                Ok(buffer) => return Ok(buffer.first().copied()),
                Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                Err(cause) => return Err(self.failed(cause)),
            }
        }
    }

    #[cold]
    fn failed(&self, cause: io::Error) -> CutError {
        match cause.kind() {
            ErrorKind::UnexpectedEof if self.gzip => self.malformed(self.line, "the gzip data is cut short"),
            ErrorKind::InvalidData | ErrorKind::InvalidInput if self.gzip => {
                self.malformed(self.line, &format!("the gzip data is corrupt ({cause})"))
            }
            _ => CutError::Unreadable { file: self.name.into(), cause },
        }
    }

    #[cold]
    fn malformed(&self, line: u64, cause: &str) -> CutError {
        CutError::Malformed { file: self.name.into(), place: format!("line {line}"), cause: cause.into() }
    }
}
