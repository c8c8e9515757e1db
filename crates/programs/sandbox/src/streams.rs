//! The bytes that go into a module and come out of it.

use std::{
    io::{self, Read},
    mem,
    sync::mpsc::SyncSender,
};

use assay_commitment::{Piece, PieceReader};
use assay_program::{Fault, Sink};

use crate::{
    fault::rejected,
    packed::{self, RecentBlocks},
};

const BATCH_BYTES_MAX: usize = 256 << 10;
const BATCH_WRITES_MAX: usize = 8192;

/// A task's inputs, or its side inputs.
pub struct Inputs {
    /// What messages call one.
    noun: &'static str,
    streams: Vec<Stream>,
    /// The stream that was read last, and a reader of the piece that comes next in it.
    open: Option<(u32, Option<PieceReader>)>,
    blocks: RecentBlocks,
}

/// Pieces that are read as one: an input is a single piece, and a large side input or a standard input is many.
struct Stream {
    /// Each with the offset at which it begins. None is empty.
    pieces: Vec<(u64, Tail)>,
    bytes: u64,
    /// Where the last read ended.
    offset: u64,
}

/// What a module sees of a piece: all of it, or what follows a part's label.
#[derive(Clone)]
pub struct Tail {
    pub piece: Piece,
    skipped: u64,
    /// Its plain length, if it is a packed part.
    unpacked_bytes: Option<u64>,
}

impl Tail {
    pub fn whole(piece: &Piece) -> Self {
        Self { piece: piece.clone(), skipped: 0, unpacked_bytes: None }
    }

    pub fn of_part(part: &Piece, may_be_packed: bool) -> io::Result<Self> {
        Ok(Self {
            unpacked_bytes: if may_be_packed { packed::plain_bytes(part)? } else { None },
            ..Self::whole(part)
        })
    }

    pub fn past(self, skipped: u64) -> Self {
        Self { skipped, ..self }
    }

    pub fn bytes(&self) -> u64 {
        self.unpacked_bytes.unwrap_or(self.piece.name().bytes).saturating_sub(self.skipped)
    }
}

impl Inputs {
    pub fn new(noun: &'static str, streams: impl Iterator<Item = impl IntoIterator<Item = Tail>>) -> Self {
        Self {
            noun,
            streams: streams.map(Stream::new).collect(),
            open: None,
            blocks: RecentBlocks::default(),
        }
    }

    pub fn bytes(&self, input: u32) -> Result<u64, Fault> {
        Ok(self.stream(input)?.bytes)
    }

    /// Where the last read of `input` ended.
    pub fn offset(&self, input: u32) -> Result<u64, Fault> {
        Ok(self.stream(input)?.offset)
    }

    /// Whether the last read ended at the end of `input`.
    pub fn is_exhausted(&self, input: usize) -> bool {
        self.streams[input].offset == self.streams[input].bytes
    }

    /// How many new readers it takes to read so many bytes from `offset` on.
    pub fn switches(&self, input: u32, offset: u64, bytes: u64) -> u64 {
        let stream = &self.streams[input as usize];
        let later_pieces = stream.begun_by(offset + bytes) - stream.begun_by(offset);
        u64::from(!self.is_open_at(input, offset)) + later_pieces as u64
    }

    /// Whether a read from here would continue the latest read, and so need no new reader.
    fn is_open_at(&self, input: u32, offset: u64) -> bool {
        self.open.as_ref().is_some_and(|(open, _)| *open == input)
            && self.streams[input as usize].offset == offset
    }

    /// The stream must have that many bytes from `offset` on.
    pub fn read(&mut self, input: u32, offset: u64, mut into: &mut [u8]) -> io::Result<()> {
        if !self.is_open_at(input, offset) {
            self.open = None;
        }
        let (stream, (_, reader)) =
            (&mut self.streams[input as usize], self.open.get_or_insert((input, None)));
        stream.offset = offset;
        while !into.is_empty() {
            let (tail, at) = stream.position();
            let read = match tail.unpacked_bytes {
                Some(bytes) => {
                    *reader = None;
                    self.blocks.from(&tail.piece, bytes, at)?.read(into)?
                }
                None => reader.get_or_insert_with(|| tail.piece.reader_at(at)).read(into)?,
            };
            if read == 0 {
                *reader = None;
            }
            stream.offset += read as u64;
            into = &mut into[read..];
        }
        Ok(())
    }

    /// Moves back by so many bytes from where the last read of `input` ended.
    pub fn unread(&mut self, input: u32, bytes: u64) -> Result<(), Fault> {
        let too_many = || rejected(format!("gave back more of {} {input} than it had read", self.noun));
        let offset = self.offset(input)?.checked_sub(bytes).ok_or_else(too_many)?;
        self.streams[input as usize].offset = offset;
        self.open = None;
        Ok(())
    }

    fn stream(&self, input: u32) -> Result<&Stream, Fault> {
        let missing = || rejected(format!("read {} {input}, but has only {}", self.noun, self.streams.len()));
        self.streams.get(input as usize).ok_or_else(missing)
    }
}

impl Stream {
    fn new(tails: impl IntoIterator<Item = Tail>) -> Self {
        let mut stream = Self { pieces: Vec::new(), bytes: 0, offset: 0 };
        for tail in tails.into_iter().filter(|tail| tail.bytes() > 0) {
            let start = stream.bytes;
            stream.bytes += tail.bytes();
            stream.pieces.push((start, tail));
        }
        stream
    }

    /// How many pieces begin at or before `offset`.
    fn begun_by(&self, offset: u64) -> usize {
        self.pieces.partition_point(|&(start, _)| start <= offset)
    }

    /// The piece in which `offset` lies, and the place in it.
    fn position(&self) -> (&Tail, u64) {
        let (start, tail) = &self.pieces[self.begun_by(self.offset) - 1];
        (tail, tail.skipped + self.offset - start)
    }
}

pub fn total_bytes(pieces: &[Piece]) -> u64 {
    pieces.iter().map(|piece| piece.name().bytes).sum()
}

/// A task's outputs. They leave the module's thread in batches, through a bounded channel.
pub struct Outputs {
    count: u32,
    bytes_max: u64,
    written: u64,
    batch: OutputBatch,
    to: SyncSender<OutputBatch>,
}

/// Several writes, to be passed to the sink together.
#[derive(Default)]
pub struct OutputBatch {
    bytes: Vec<u8>,
    /// Each write's output and length.
    writes: Vec<(u32, usize)>,
}

impl Outputs {
    pub fn new(count: u32, bytes_max: u64, to: SyncSender<OutputBatch>) -> Self {
        Self { count, bytes_max, written: 0, batch: OutputBatch::default(), to }
    }

    pub fn write(&mut self, output: u32, bytes: &[u8]) -> Result<(), Fault> {
        let Self { count, bytes_max, .. } = *self;
        if output >= count {
            return Err(Fault::Rejected(format!("the module wrote output {output}, but has only {count}")));
        }
        self.written += bytes.len() as u64;
        if self.written > bytes_max {
            return Err(Fault::Rejected(format!("the module wrote over {bytes_max} bytes; see output_mib")));
        }
        for chunk in bytes.chunks(BATCH_BYTES_MAX) {
            self.batch.bytes.extend_from_slice(chunk);
            self.batch.writes.push((output, chunk.len()));
            if self.batch.bytes.len() >= BATCH_BYTES_MAX || self.batch.writes.len() >= BATCH_WRITES_MAX {
                self.flush()?;
            }
        }
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.to.send(mem::take(&mut self.batch)).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

impl OutputBatch {
    pub fn deliver(&self, sink: &mut dyn Sink) -> Result<(), Fault> {
        let mut rest = self.bytes.as_slice();
        self.writes.iter().try_for_each(|&(output, length)| {
            let bytes;
            (bytes, rest) = rest.split_at(length);
            sink.write(output, bytes)
        })
    }
}
