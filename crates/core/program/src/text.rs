//! Reading a job's input files: FASTA and FASTQ, compressed or not. Every program reads its input through this module.
//!
//! Formats are told apart by content, never by a file's name. No line is ever held whole, since one may be a
//! chromosome. The parsers on crates.io hold a record at a time, which is why this one is ours.
//!
//! The seals prove only that the grid counted what it was sent. So whatever can be seen to be cut short, joined to
//! another format or filled with junk is refused here. `docs/input.md` lists the damage that nobody can see.

pub(crate) mod archive;
mod bam;
pub(crate) mod bgzip;
mod blanks;
mod contents;
pub(crate) mod decode;
mod decoded;
pub(crate) mod decoder_slots;
mod error_page;
mod junk;
mod read_ahead;
pub(crate) mod split;

use std::io::{self, BufRead};

use memchr::{memchr, memchr3};

use self::blanks::{HeldBlanks, is_blank};
pub use self::{bam::BamQualities, contents::InputContents};
use crate::{CutError, Fingerprinter, InputSummary, Observed, advice, observed::FirstRead};

/// Editors on Windows begin a file with it, and `cat` then leaves it between records.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Whether a file that begins with `head` is compressed, and so marks its own end.
pub fn is_compressed(head: &[u8]) -> bool {
    decode::Compression::of(head).is_some()
}

/// A text format for sequences.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SequenceFormat {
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
    /// Takes the next stretch of a line, without the line's end and any blanks before that. Where a line is split between
    /// calls is arbitrary.
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading>;

    /// The record is whole and well formed.
    fn end_record(&mut self) -> Result<(), StopReading>;
}

/// Why a receiver of records wants no more.
pub enum StopReading {
    /// It cannot take this record, for this reason. The parser adds the file and the line.
    Refused(String),
    /// See [`CutError::Emit`].
    Emit(io::Error),
}

/// Feeds every record of a file to `records`. With `only`, a file in the other format is refused.
pub fn read_records(
    mut contents: InputContents,
    only: Option<SequenceFormat>,
    records: &mut impl Records,
) -> Result<InputSummary, CutError> {
    let (blanks, fingerprint) =
        (HeldBlanks::default(), Fingerprinter::adding_to(contents.begun_sample.take()));
    let mut parser = Parser { contents, line: 1, is_line_ended: true, blanks, fingerprint, records };
    let (count, observed) = parser.all(only)?;
    parser.contents.note_lines(parser.line - 1);
    Ok(InputSummary { observed, ..parser.contents.summary(count) }.fingerprinted(parser.fingerprint))
}

struct Parser<'a, R> {
    contents: InputContents<'a>,
    /// The line about to be read.
    line: u64,
    /// Whether the last line that `read_line` took had its line end.
    is_line_ended: bool,
    blanks: HeldBlanks,
    fingerprint: Fingerprinter,
    records: &'a mut R,
}

impl<R: Records> Parser<'_, R> {
    fn all(&mut self, only: Option<SequenceFormat>) -> Result<(u64, Observed), CutError> {
        self.refuse_lookalikes()?;
        let unexpected = match only {
            None if self.contents.file.is_member => {
                "neither FASTA nor FASTQ, which start with '>' and '@' (unpack the archive, and give its files of reads)"
            }
            None => "neither FASTA nor FASTQ, which start with '>' and '@' (give a list of files as @LIST)",
            Some(SequenceFormat::Fasta) => "not FASTA, which starts with '>'",
            Some(SequenceFormat::Fastq) => "not FASTQ, which starts with '@'",
        };
        while self.skip_blank_lines(unexpected)?.is_some_and(begins_comment) {
            self.skip_comment()?;
            if !self.skip_blank_lines(unexpected)?.is_some_and(|next| next == b'>' || begins_comment(next)) {
                return Err(self.malformed(self.line, unexpected));
            }
        }
        let (first, reads) = match (self.skip_blank_lines(unexpected)?, only) {
            (None, _) => (None, 0),
            (Some(b'>'), None | Some(SequenceFormat::Fasta)) => (self.first_read(), self.fasta()?),
            (Some(b'@'), None | Some(SequenceFormat::Fastq)) => (self.first_read(), self.fastq()?),
            (Some(_), _) => return Err(self.malformed(self.line, unexpected)),
        };
        // An assembly has no mate, and an import's record is charged for each name that it has.
        if first.is_none() && reads > 0 && self.contents.is_first() {
            return Ok((reads, Observed::default()));
        }
        Ok((reads, Observed::of_reads(&self.contents.file.name, reads, first)))
    }

    /// Call it at the first header. The first buffer has at least 512 bytes of the text.
    fn first_read(&mut self) -> Option<FirstRead> {
        let is_first = self.contents.is_first();
        let buffer = self.contents.text.fill_buf().expect("peeking filled the buffer");
        let head = &buffer[..buffer.len().min(archive::Archive::HEAD_BYTES)];
        FirstRead::of(&head[..memchr(b'\n', head).unwrap_or(head.len())]).filter(|_| is_first)
    }

    /// Names the files that would otherwise be taken for malformed FASTQ.
    fn refuse_lookalikes(&mut self) -> Result<(), CutError> {
        if !self.contents.is_first() || self.peek()?.is_none() {
            return Ok(());
        }
        self.contents.require_decoded_text()?;
        let head = self.contents.text.fill_buf().expect("peeking filled the buffer");
        if head.starts_with(b"@HD\tVN:") || head.starts_with(b"@SQ\tSN:") {
            return Err(self.malformed(1, "is SAM, in which samtools may not see a cut. Once you know it to be whole, convert it to BAM"));
        }
        // These have no magic number, and only where reads are due can they be told from other data.
        let (format, advice) = match head {
            [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..] => ("zlib", advice::ZLIB),
            // Its properties, its dictionary's size, and a length that is not known.
            [..=224, 0, _, _, _, rest @ ..] if rest.starts_with(&[0xff; 8]) => ("LZMA", advice::XZ),
            _ => return Ok(()),
        };
        Err(self.malformed(1, &format!("is compressed with {format}; {advice}")))
    }

    fn fasta(&mut self) -> Result<u64, CutError> {
        let mut records = 0;
        while self.peek()?.is_some() {
            // This always leaves a record: the last, or one that is unusual.
            records += self.ordinary_fasta_records()?;
            self.read_line(Some(Line::Header))?;
            while let Some(first) = self.peek_line()?.filter(|&first| first != b'>') {
                if first == b'+' {
                    return Err(self.malformed(self.line, junk::FASTQ_IN_FASTA));
                } else if begins_comment(first) {
                    self.skip_comment()?;
                } else {
                    self.read_line(Some(Line::Sequence))?;
                }
            }
            // FASTA has no other sign of its end. The torn record must not reach a part.
            if !self.is_line_ended {
                self.contents.accept_unended_line(self.line - 1)?;
                self.contents
                    .file
                    .warn("its last line has no line end. If it was cut short, reads are missing");
            }
            self.end_record()?;
            records += 1;
        }
        Ok(records)
    }

    /// The fast path: takes records for as long as they have two lines, and the next begins in the buffer.
    fn ordinary_fasta_records(&mut self) -> Result<u64, CutError> {
        let buffer = self.contents.text.fill_buf().expect("peeking filled the buffer");
        let (mut rest, mut lines, mut outcome) = (buffer, 0, Ok(()));
        while outcome.is_ok()
            && let before = rest
            && let Some([header, bases]) = split_off_fasta_record(&mut rest)
        {
            self.fingerprint.add_read(&before[..before.len() - rest.len()], header.len(), None);
            outcome = (self.records.text(Line::Header, header).map(|()| lines += 1))
                .and_then(|()| self.records.text(Line::Sequence, bases).map(|()| lines += 1))
                .and_then(|()| self.records.end_record());
        }
        let used = buffer.len() - rest.len();
        self.contents.text.consume(used);
        self.line += lines;
        outcome.map(|()| lines / 2).map_err(|stop| self.stopped(stop))
    }

    fn fastq(&mut self) -> Result<u64, CutError> {
        const NO_HEADER: &str = "a FASTQ record must start with '@'";
        let mut records = 0;
        while let Some(first) = self.skip_blank_lines(NO_HEADER)? {
            if first != b'@' {
                return Err(self.malformed(self.line, NO_HEADER));
            }
            records += match self.ordinary_fastq_records()? {
                0 => self.fastq_record().map(|()| 1)?,
                many => many,
            };
        }
        Ok(records)
    }

    /// The fast path: takes records for as long as they are whole in the buffer, and have nothing unusual in them.
    fn ordinary_fastq_records(&mut self) -> Result<u64, CutError> {
        let buffer = self.contents.text.fill_buf().expect("peeking filled the buffer");
        let (mut rest, mut records, mut outcome) = (buffer, 0, Ok(()));
        while outcome.is_ok()
            && let before = rest
            && let Some([header, bases, separator, qualities]) = split_off_fastq_record(&mut rest)
        {
            let (text, plus) = (&before[..before.len() - rest.len()], header.len() + bases.len() + 2);
            self.fingerprint.add_read(text, header.len(), Some(plus..plus + separator.len()));
            outcome = (self.records.text(Line::Header, header))
                .and_then(|()| self.records.text(Line::Sequence, bases))
                .and_then(|()| self.records.text(Line::Separator, separator))
                .and_then(|()| self.records.text(Line::Qualities, qualities))
                .and_then(|()| self.records.end_record());
            records += u64::from(outcome.is_ok());
        }
        let used = buffer.len() - rest.len();
        self.contents.text.consume(used);
        self.line += 4 * records;
        outcome.map(|()| records).map_err(|stop| self.stopped(stop))
    }

    fn fastq_record(&mut self) -> Result<(), CutError> {
        let start = self.line;
        self.read_line(Some(Line::Header))?;
        let bases = self.read_line(Some(Line::Sequence))?;
        match self.peek()? {
            Some(b'+') => self.read_line(Some(Line::Separator))?,
            Some(_) => return Err(self.malformed(self.line, "expected '+': a FASTQ record has four lines")),
            None => return Err(self.torn(start)),
        };
        // Only at the very end of a file may an empty line of qualities be left out.
        if (bases > 0 || self.contents.is_cut_off) && self.peek()?.is_none() {
            return Err(self.torn(start));
        }
        match self.read_line(Some(Line::Qualities))? {
            qualities if qualities == bases => self.end_record(),
            qualities => Err(self.malformed(start + 3, &format!("{qualities} qualities for {bases} bases"))),
        }
    }

    fn end_record(&mut self) -> Result<(), CutError> {
        self.fingerprint.end_record();
        self.records.end_record().map_err(|stop| self.stopped(stop))
    }

    /// Returns the first byte of the next line that has any.
    fn skip_blank_lines(&mut self, otherwise: &str) -> Result<Option<u8>, CutError> {
        while self.peek_line()?.is_some_and(|first| first == b'\n' || is_blank(first)) {
            if self.read_line(None)? > 0 {
                return Err(self.malformed(self.line - 1, otherwise));
            }
        }
        self.peek()
    }

    /// Returns the first byte of the line that is about to be read, past a byte order mark.
    #[inline]
    fn peek_line(&mut self) -> Result<Option<u8>, CutError> {
        let first = self.peek()?;
        if first != Some(BYTE_ORDER_MARK[0]) {
            return Ok(first);
        }
        for &byte in BYTE_ORDER_MARK {
            if self.peek()? != Some(byte) {
                return Err(self.malformed(self.line, &junk::binary(BYTE_ORDER_MARK[0])));
            }
            self.contents.text.consume(1);
        }
        self.peek()
    }

    /// Passes a line on if it has a `kind`, and returns its length. Both leave out its end, and any blanks before that.
    #[inline(always)]
    fn read_line(&mut self, kind: Option<Line>) -> Result<u64, CutError> {
        self.take_line(kind, |records, fingerprint, line, text| {
            fingerprint.update_line(line, text);
            records.text(line, text)
        })
    }

    /// A header within a comment is refused, since its sequence would run on from the one before.
    #[cold]
    fn skip_comment(&mut self) -> Result<u64, CutError> {
        self.take_line(Some(Line::Header), |_, _, _, text| match text.contains(&b'>') {
            true => Err(StopReading::Refused(junk::HEADER_IN_COMMENT.into())),
            false => Ok(()),
        })
    }

    #[inline(always)]
    fn take_line(
        &mut self,
        kind: Option<Line>,
        pass_on: impl Fn(&mut R, &mut Fingerprinter, Line, &[u8]) -> Result<(), StopReading>,
    ) -> Result<u64, CutError> {
        let mut length = 0;
        self.is_line_ended = false;
        while self.peek()?.is_some() {
            let buffer = self.contents.text.fill_buf().expect("peeking filled the buffer");
            let end = memchr(b'\n', buffer);
            let fragment = &buffer[..end.unwrap_or(buffer.len())];
            let passed = self.blanks.trim(fragment, |text| {
                length += text.len() as u64;
                let Some(kind) = kind else { return Ok(()) };
                match junk::find(kind, text) {
                    Some(cause) => Err(StopReading::Refused(cause)),
                    None => pass_on(self.records, &mut self.fingerprint, kind, text),
                }
            });
            let used = fragment.len() + usize::from(end.is_some());
            passed.map_err(|stop| self.stopped(stop))?;
            self.contents.text.consume(used);
            if end.is_some() {
                self.is_line_ended = true;
                break;
            }
        }
        self.blanks.end_line();
        self.line += 1;
        Ok(length)
    }

    #[inline]
    fn peek(&mut self) -> Result<Option<u8>, CutError> {
        let first = self.contents.fill().map(|buffer| buffer.first().copied());
        first.map_err(|cause| self.contents.explain(format!("line {}", self.line), cause))
    }

    #[cold]
    fn torn(&self, line: u64) -> CutError {
        match self.contents.is_cut_off {
            true => self.malformed(line, "this record lacks some of its four lines"),
            false => self.malformed(line, "the file ends within this record"),
        }
    }

    #[cold]
    fn stopped(&self, stop: StopReading) -> CutError {
        match stop {
            StopReading::Refused(cause) => self.malformed(self.line, &cause),
            StopReading::Emit(cause) => CutError::Emit(cause),
        }
    }

    #[cold]
    fn malformed(&self, line: u64, cause: &str) -> CutError {
        self.contents.file.malformed(format!("line {line}"), cause)
    }
}

/// Whether a line of FASTA that begins so is a comment.
fn begins_comment(first: u8) -> bool {
    matches!(first, b';' | b'#')
}

/// The four lines of the record that `text` begins with, if it is whole and well formed, and its lines end in LF alone.
#[inline(always)]
fn split_off_fastq_record<'a>(text: &mut &'a [u8]) -> Option<[&'a [u8]; 4]> {
    let mut rest = *text;
    let (header, bases) = (split_off_line(&mut rest)?, split_off_bases(&mut rest)?);
    let separator = split_off_line(&mut rest)?;
    // There are as many qualities as bases, so the end of their line need not be searched for.
    let (qualities, [b'\n', rest @ ..]) = rest.split_at_checked(bases.len())? else { return None };
    let is_ordinary = header.starts_with(b"@") && separator.starts_with(b"+") && junk::are_graphic(qualities);
    is_ordinary.then(|| *text = rest).map(|()| [header, bases, separator, qualities])
}

/// The two lines of the record that `text` begins with, if they end in LF alone, and another record follows.
#[inline(always)]
fn split_off_fasta_record<'a>(text: &mut &'a [u8]) -> Option<[&'a [u8]; 2]> {
    let mut rest = *text;
    let lines = [split_off_line(&mut rest)?, split_off_bases(&mut rest)?];
    rest.starts_with(b">").then(|| *text = rest).map(|()| lines)
}

/// The first line of `text`, if it has only letters.
#[inline(always)]
fn split_off_bases<'a>(text: &mut &'a [u8]) -> Option<&'a [u8]> {
    let line = &text[..memchr(b'\n', text)?];
    *text = &text[line.len() + 1..];
    junk::are_letters(line).then_some(line)
}

/// The first line of `text`, unless it ends in a blank, or has a CR or a zero byte.
#[inline(always)]
fn split_off_line<'a>(text: &mut &'a [u8]) -> Option<&'a [u8]> {
    let end = if text.starts_with(b"+\n") { 1 } else { memchr3(b'\n', b'\r', 0, text)? };
    let (line, is_ended) = (&text[..end], text[end] == b'\n');
    *text = &text[end + 1..];
    Some(line).filter(|line| is_ended && !line.last().copied().is_some_and(is_blank))
}
