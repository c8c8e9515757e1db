//! The reducer: from segments to a *table* of exact counts.
//!
//! A table has a piece for each graph task that reads it: the solid k-mers of that task's buckets, and the
//! spectrum of those buckets. Its last piece, the witness, holds the weak k-mers. Only the seal reads that.

use std::ops::Range;

use assay_commit::Piece;
use assay_kernel::{Fault, Room, Sink};

use super::{
    bytes,
    counter::{Block, BlockSink, Counter},
    linker::{Linker, Rule},
};
use crate::{
    cpu,
    format::{
        block::{BlockWriter, Class},
        frame::{END, FrameWriter},
        segments,
        spectrum::Spectrum,
    },
    job::Job,
    kmer::Segment,
    sorter::Sorter,
};

/// A little under the usual, for k = 31.
const PIECE_BYTES_PER_SEGMENT: u64 = 8;

pub fn run(
    job: &Job,
    reducer: u32,
    pieces: &[Piece],
    output: &mut dyn Sink,
    room: &Room,
) -> Result<(), Fault> {
    let mut sorter = Sorter::new(room.memory_bytes / 4 * 3, &room.scratch)
        .expecting(bytes(pieces) / PIECE_BYTES_PER_SEGMENT, Segment::keys(job.reducer_buckets(reducer)));
    for piece in pieces {
        let push = |segment: Segment, weight| Ok(sorter.push(segment.key(), weight)?);
        cpu::fastest(
            #[inline(always)]
            || segments::read(piece, job.reducer_buckets(reducer), job.geometry, push),
        )?;
    }
    let mut table = Table::start(job, reducer, output, room);
    cpu::fastest(
        #[inline(always)]
        || {
            sorter.drain(
                #[inline(always)]
                |key, weight| table.add_segment(Segment::from_key(key), weight),
            )
        },
    )?;
    table.finish()?.finish()
}

/// Writes the one table that a multiset of k-mers has.
pub struct Table<'a> {
    output: &'a mut dyn Sink,
    /// The buckets of each piece but the witness, and the one being written.
    pieces: Vec<Range<u32>>,
    piece: usize,
    spectrum: Spectrum,
    solid: (BlockWriter, FrameWriter),
    weak: Option<(BlockWriter, FrameWriter)>,
    linker: Linker,
    /// The bucket of the last solid block, if that was its only one.
    solid_bucket: Option<u32>,
}

impl<'a> Table<'a> {
    pub fn start(job: &Job, reducer: u32, output: &'a mut dyn Sink, room: &'a Room) -> Counter<'a, Self> {
        let writer = |class| {
            (BlockWriter::new(job.params, class), FrameWriter::new(job.reducer_buckets(reducer).start))
        };
        let table = Self {
            output,
            pieces: job.table_pieces(reducer).collect(),
            piece: 0,
            spectrum: Spectrum::default(),
            solid: writer(Class::Solid),
            weak: job.has_witnesses().then(|| writer(Class::Weak)),
            linker: Linker::new(job.geometry),
            solid_bucket: None,
        };
        Counter::new(job.params, job.kmers_max(), room, table)
    }

    pub fn finish(mut self) -> Result<(), Fault> {
        (self.piece..self.pieces.len()).try_for_each(|_| self.end_piece())
    }

    fn end_piece(&mut self) -> Result<(), Fault> {
        let mut trailer = vec![END];
        std::mem::take(&mut self.spectrum).encode(&mut trailer);
        self.output.write(self.piece as u32, &trailer)?;
        self.solid.1.restart(self.pieces[self.piece].end);
        self.piece += 1;
        Ok(())
    }
}

impl BlockSink for Table<'_> {
    fn take(&mut self, block: Block) -> Result<(), Fault> {
        while block.bucket >= self.pieces[self.piece].end {
            self.end_piece()?;
        }
        cpu::fastest(
            #[inline(always)]
            || self.spectrum.add_all(block.kmers, block.counts),
        )?;
        let (piece, (writer, frames), solid) = match (block.class, &mut self.weak) {
            (Class::Solid, _) => {
                self.solid_bucket = block.is_whole.then_some(block.bucket);
                (self.piece, &mut self.solid, &[][..])
            }
            // Where a class has several blocks, the two classes' do not cover the same k-mers.
            (Class::Weak, Some(weak)) if block.is_whole && self.solid_bucket == Some(block.bucket) => {
                (self.pieces.len(), weak, self.solid.0.written())
            }
            (Class::Weak, Some(weak)) => (self.pieces.len(), weak, &[][..]),
            (Class::Weak, None) => return Ok(()),
        };
        let linker = &mut self.linker;
        let payload = cpu::fastest(
            #[inline(always)]
            || writer.encode(linker.link(&block, Rule::Heaviest), solid),
        );
        self.output.write(piece as u32, frames.frame(block.bucket, payload))
    }
}
