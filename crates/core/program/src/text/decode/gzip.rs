//! Any number of gzip members. The library's own reader stops after one, and copies its output once more.

use std::{
    io::{self, BufRead, Read},
    ops::Range,
};

use sirocco::inflate::Decoder;

use super::{
    BUFFER_BYTES, Compression, End,
    end_marker::UnmarkedBlocks,
    source::{Next, Source},
};
use crate::text::bgzip::{BLOCK_HEADER_BYTES, is_block_header};

pub struct Gzip {
    source: Source,
    decoder: Box<Decoder>,
    buffer: Vec<u8>,
    unread: Range<usize>,
    is_buffer_full: bool,
    place: Place,
    end: End,
    blocks: UnmarkedBlocks,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    BetweenMembers,
    InPlainMember,
    /// In a member that is a block of bgzip.
    InBlock,
    AtEnd,
}

impl Gzip {
    pub fn new(source: Source, end: End) -> Self {
        Self {
            source,
            decoder: Box::new(Decoder::new(sirocco::Format::Gzip)),
            buffer: vec![0; BUFFER_BYTES],
            unread: 0..0,
            is_buffer_full: false,
            place: Place::BetweenMembers,
            end,
            blocks: UnmarkedBlocks::default(),
        }
    }

    fn fill(&mut self) -> io::Result<()> {
        while self.unread.is_empty() {
            match self.place {
                Place::BetweenMembers => self.place = self.next_member()?,
                Place::InPlainMember | Place::InBlock => self.inflate()?,
                Place::AtEnd => break,
            }
        }
        Ok(())
    }

    fn next_member(&mut self) -> io::Result<Place> {
        match self.source.after_stream(Compression::Gzip)? {
            Next::Stream if is_block_header(self.source.peek(BLOCK_HEADER_BYTES)?) => Ok(Place::InBlock),
            Next::Stream => self.blocks.check_whole().map(|()| Place::InPlainMember),
            Next::Nothing if self.end == End::OfSlice => Ok(Place::AtEnd),
            Next::Nothing => self.blocks.check_whole().map(|()| Place::AtEnd),
            Next::Padding if self.end == End::OfSlice => Err(Source::hole(Compression::Gzip)),
            // No writer pads blocks, but a download that reserved its room and then stopped leaves zeros.
            Next::Padding => self.blocks.check_marked().map(|()| Place::AtEnd),
        }
    }

    fn inflate(&mut self) -> io::Result<()> {
        let input = self.source.fill_buf()?;
        if self.is_buffer_full {
            self.decoder.make_room(&mut self.buffer);
        }
        let buffer_address = self.buffer.as_ptr().addr();
        let step = self.decoder.decompress(input, &mut self.buffer, input.is_empty())?;
        let start = step.output.as_ptr().addr() - buffer_address;
        self.unread = start..start + step.output.len();
        self.is_buffer_full = step.full;
        self.source.consume(step.consumed);
        if self.place == Place::InBlock {
            self.blocks.add_text(step.output);
            if step.done {
                self.blocks.end_block();
            }
        }
        if step.done {
            self.place = Place::BetweenMembers;
        }
        Ok(())
    }
}

impl BufRead for Gzip {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.fill().map_err(|error| Compression::Gzip.explain(error))?;
        Ok(&self.buffer[self.unread.clone()])
    }

    fn consume(&mut self, bytes: usize) {
        self.unread.start += bytes;
    }
}

impl Read for Gzip {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(into)?;
        self.consume(bytes);
        Ok(bytes)
    }
}
