//! Finding where a record starts in the middle of a file, so that its slices can be read side by side.
//!
//! This works for plain text, and for bgzip, whose blocks can be found and inflated by themselves.
//!
//! The search only guesses, and the parser proves it right: the first slice starts at a record, and a slice is
//! refused unless it ends with a whole record, so every slice that follows starts at one too. A wrong guess, which
//! takes a file that was made for the purpose, is thus an error and never a wrong count.

use std::{
    collections::VecDeque,
    io::{self, BufRead, BufReader, Cursor, Read},
    ops::Range,
};

use super::{
    SequenceFormat,
    archive::Archive,
    bgzip::{BLOCK_BYTES_MAX, BLOCK_HEADER_BYTES, END_MARKER, is_block_header},
    decode::{End, decode},
    decoded::{Damaged, Text},
};
use crate::InputFile;

const WINDOW_BYTES_MIN: u64 = 32 << 10;
const WINDOW_BYTES_MAX: u64 = 4 << 20;

/// A place in a file's text: decoding starts at byte `offset` of the file, and `skip` bytes of text come first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position {
    pub offset: u64,
    pub skip: u64,
}

/// What has to be known of a file to split it.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub is_bgzf: bool,
    format: SequenceFormat,
}

impl Layout {
    /// `None` if the file can only be read from its start.
    pub fn of(file: &InputFile) -> io::Result<Option<Self>> {
        let mut head = Vec::new();
        file.open_range(0..Archive::HEAD_BYTES as u64)?.read_to_end(&mut head)?;
        let is_bgzf = is_block_header(&head);
        if is_bgzf {
            let mut text = decode(Windows::from(file, 0), End::OfSlice)?.take(Archive::HEAD_BYTES as u64);
            head.clear();
            unless_damaged(text.read_to_end(&mut head).map(Some))?;
        }
        // A tar begins with a name, such as `@eaDir`.
        Ok(match head.first().filter(|_| Archive::of(&head).is_none()) {
            Some(b'>') => Some(Self { is_bgzf, format: SequenceFormat::Fasta }),
            Some(b'@') => Some(Self { is_bgzf, format: SequenceFormat::Fastq }),
            _ => None,
        })
    }

    /// The start of a record within `range` of the file, and near the beginning of it, if one is found.
    pub fn find_record(self, file: &InputFile, range: Range<u64>) -> io::Result<Option<Position>> {
        let bytes = range.end - range.start;
        if !self.is_bgzf {
            let text = Box::new(BufReader::new(Windows::from(file, range.start)));
            let skip = first_record(text, self.format, bytes)?;
            return Ok(skip.map(|skip| Position { offset: range.start + skip, skip: 0 }));
        }
        if is_near_unmarked_end(file, range.start)? {
            return Ok(None);
        }
        let mut raw = Vec::new();
        file.open_range(
            range.start..range.start + bytes.min(BLOCK_BYTES_MAX) + BLOCK_HEADER_BYTES as u64 - 1,
        )?
        .read_to_end(&mut raw)?;
        let Some(at) = memchr::memchr_iter(0x1f, &raw).find(|&at| is_block_header(&raw[at..])) else {
            return Ok(None);
        };
        let rest = Windows::from(file, range.start + raw.len() as u64);
        let text = decode(Cursor::new(raw.split_off(at)).chain(rest), End::OfSlice)?;
        // Text is hardly ever shorter than its blocks, so this stays short of the next slice's start.
        let skip = unless_damaged(first_record(text, self.format, (bytes - at as u64) / 2))?;
        Ok(skip.map(|skip| Position { offset: range.start + at as u64, skip }))
    }
}

/// A bgzip file without its end marker is judged by its last two blocks, so its last slice must have both.
fn is_near_unmarked_end(file: &InputFile, offset: u64) -> io::Result<bool> {
    let Some(bytes) = file.bytes().filter(|&bytes| bytes < offset + 3 * BLOCK_BYTES_MAX) else {
        return Ok(false);
    };
    let mut end = Vec::new();
    file.open_range(bytes.saturating_sub(END_MARKER.len() as u64)..bytes)?.read_to_end(&mut end)?;
    Ok(end != END_MARKER)
}

/// Damage is left to be reported by the slice that reads through it, which knows the line.
fn unless_damaged<T>(found: io::Result<Option<T>>) -> io::Result<Option<T>> {
    found.or_else(|error| error.downcast::<Damaged>().map(|_| None))
}

struct LineShape {
    start: u64,
    first: u8,
    length: u64,
}

/// How many bytes of `text` come before its first record, if it starts and can be told within `bytes_max`.
fn first_record(text: Text, format: SequenceFormat, bytes_max: u64) -> io::Result<Option<u64>> {
    let mut text = text.take(bytes_max);
    // We came in at the middle of the first line.
    let (mut start, mut lines) = (text.skip_until(b'\n')? as u64, VecDeque::new());
    while let Some(&first) = text.fill_buf()?.first() {
        if (format, first) == (SequenceFormat::Fasta, b'>') {
            return Ok(Some(start));
        }
        // A line of qualities may start with '@' too, but then the next but one is a sequence, and has no '+'.
        if let [header, bases, separator, qualities] = &*lines.make_contiguous() {
            let [header, bases, separator, qualities]: [&LineShape; 4] =
                [header, bases, separator, qualities];
            let marks = [header.first, separator.first, first];
            if format == SequenceFormat::Fastq && marks == *b"@+@" && bases.length == qualities.length {
                return Ok(Some(header.start));
            }
            lines.pop_front();
        }
        let length = text.skip_until(b'\n')? as u64;
        lines.push_back(LineShape { start, first, length });
        start += length;
    }
    Ok(None)
}

/// Reads on from an offset in ever larger ranges, since a bucket sends all that is asked for, and we need little.
pub struct Windows {
    file: InputFile,
    offset: u64,
    window_bytes: u64,
    window: Box<dyn Read + Send>,
}

impl Windows {
    pub fn from(file: &InputFile, offset: u64) -> Self {
        Self { file: file.clone(), offset, window_bytes: WINDOW_BYTES_MIN, window: Box::new(io::empty()) }
    }
}

impl Read for Windows {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let mut bytes = self.window.read(into)?;
        if bytes == 0 {
            self.window = self.file.open_range(self.offset..self.offset + self.window_bytes)?;
            self.window_bytes = WINDOW_BYTES_MAX.min(2 * self.window_bytes);
            bytes = self.window.read(into)?;
        }
        self.offset += bytes as u64;
        Ok(bytes)
    }
}
