//! A file's compressed bytes, and what may follow a whole stream of them.

use std::{
    io::{self, BufRead, ErrorKind, Read},
    ops::Range,
};

use super::{Compression, MAGIC_BYTES_MAX};
use crate::text::decoded::{Damaged, PADDING_BYTES_MAX};

const BUFFER_BYTES: usize = 64 << 10;

/// A failure to read the compressed bytes, marked so that it is known again after passing through a decoder.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct ReadFailure(pub io::Error);

/// What follows a whole stream.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Next {
    Stream,
    /// Zeros up to the end, with which tapes and `dd` fill their last block.
    Padding,
    Nothing,
}

/// A buffered reader that can look some bytes ahead, which the standard one cannot.
pub struct Source {
    raw: Box<dyn Read + Send>,
    buffer: Vec<u8>,
    unread: Range<usize>,
}

impl Source {
    pub fn new(raw: impl Read + Send + 'static) -> Self {
        Self { raw: Box::new(raw), buffer: vec![0; BUFFER_BYTES], unread: 0..0 }
    }

    /// Call it after a whole stream. Bytes that `gzip` would skip with a warning are refused, since they may be reads, or a
    /// stream whose start is damaged.
    pub fn after_stream(&mut self, format: Compression) -> io::Result<Next> {
        let zeros = self.skip_zeros()?;
        // Only xz allows zeros between streams. Elsewhere they stand where streams were lost.
        let is_adjacent = zeros == 0 || format == Compression::Xz && zeros.is_multiple_of(4);
        let name = format.name();
        let rest = self.peek(MAGIC_BYTES_MAX as usize)?;
        let cause = match Compression::of(rest) {
            None if rest.is_empty() && zeros > PADDING_BYTES_MAX => format!(
                "{zeros} zero bytes follow its {name} data, as in an unfinished download or copy. Fetch it again. If you know it to be \
                 whole, unpack it"
            ),
            None if rest.is_empty() => return Ok(if zeros == 0 { Next::Nothing } else { Next::Padding }),
            Some(next) if next == format && is_adjacent => return Ok(Next::Stream),
            None if format.is_cut_magic(rest) => return Err(ErrorKind::UnexpectedEof.into()),
            Some(next) if next == format => return Err(Self::hole(format)),
            Some(next) => {
                format!("{} data was joined to its {name} data; give each file by itself", next.name())
            }
            None => format!(
                "the {name} data is whole up to here, but other bytes follow: an index, another file, or damage. If they \
                 hold no reads, unpack it with `{name} -dc FILE > NEW`, and give that file"
            ),
        };
        Err(Damaged(cause).into())
    }

    /// The error for zeros between two streams.
    pub fn hole(format: Compression) -> io::Error {
        let name = format.name();
        Damaged(format!(
            "zero bytes stand between two streams of {name} data, where some may be lost. If padded files were joined, give \
             each by itself"
        ))
        .into()
    }

    fn skip_zeros(&mut self) -> io::Result<u64> {
        let mut zeros = 0;
        while let more @ 1.. = self.fill_buf()?.iter().take_while(|&&byte| byte == 0).count() {
            self.consume(more);
            zeros += more as u64;
        }
        Ok(zeros)
    }

    /// At least so many of the next bytes, unless the file ends sooner.
    pub fn peek(&mut self, bytes: usize) -> io::Result<&[u8]> {
        while self.unread.len() < bytes {
            self.buffer.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
            match self.raw.read(&mut self.buffer[self.unread.end..]) {
                Ok(0) => break,
                Ok(more) => self.unread.end += more,
                Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                Err(cause) => return Err(io::Error::other(ReadFailure(cause))),
            }
        }
        Ok(&self.buffer[self.unread.clone()])
    }
}

impl BufRead for Source {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.peek(1)
    }

    fn consume(&mut self, bytes: usize) {
        self.unread.start += bytes;
    }
}

impl Read for Source {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(into)?;
        self.consume(bytes);
        Ok(bytes)
    }
}
