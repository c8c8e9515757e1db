//! Writing a reducer's *table*.
//!
//! A table has a piece for each graph task that reads it: the solid k-mers of that task's buckets, and the
//! spectrum of those buckets. Only the seal needs the weak k-mers. If it is a joint one, a weak block follows each solid one, for
//! the graph task to pass on. Otherwise they are in a last piece, the witness.
//!
//! A block depends on its own slice alone, so each thread has a [`SliceEncoder`]. A frame depends on the one before it, so
//! all blocks pass through one [`TableWriter`].

use std::{mem, ops::Range};

use assay_program::{Fault, Sink};

use super::{
    linker::{LinkRule, Linker},
    slicer::{BucketSlice, SliceSink},
};
use crate::{
    cpu,
    format::{
        block::{BlockWriter, KmerClass},
        frame::{END, FrameWriter},
        spectrum::Spectrum,
    },
    job::{KmerJob, Witnesses},
};

/// Blocks are handed on once they take this much.
const BATCH_BYTES: usize = 64 << 10;
/// The most that their spectrum takes, but for counts in the thousands.
const SPECTRUM_BYTES: usize = 8 << 10;

/// Some consecutive blocks, all in the buckets of one piece.
#[derive(Default)]
pub struct Blocks {
    piece: usize,
    spectrum: Spectrum,
    /// Each block's bucket, its length, and whether it is for the witness.
    labels: Vec<(u32, usize, bool)>,
    payloads: Vec<u8>,
}

impl Blocks {
    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        self.payloads.capacity() + size_of_val(&self.labels[..]) + SPECTRUM_BYTES
    }

    fn push(&mut self, bucket: u32, payload: &[u8], is_of_witness: bool) {
        self.labels.push((bucket, payload.len(), is_of_witness));
        self.payloads.extend_from_slice(payload);
    }
}

/// Turns slices into blocks, and gives those to `emit`.
pub struct SliceEncoder<F> {
    pieces: Vec<Range<u32>>,
    solid: BlockWriter,
    weak: BlockWriter,
    witnesses: Witnesses,
    linker: Linker,
    blocks: Blocks,
    emit: F,
}

impl<F: FnMut(Blocks) -> Result<(), Fault>> SliceEncoder<F> {
    pub fn new(job: &KmerJob, reducer: u32, emit: F) -> Self {
        Self {
            pieces: job.table_pieces(reducer).collect(),
            solid: BlockWriter::new(job.params, KmerClass::Solid),
            weak: BlockWriter::new(job.params, KmerClass::Weak),
            witnesses: job.witnesses(),
            linker: Linker::new(job.geometry),
            blocks: Blocks::default(),
            emit,
        }
    }

    /// Emits what it has.
    pub fn flush(&mut self) -> Result<(), Fault> {
        let next = Blocks { piece: self.blocks.piece, ..Blocks::default() };
        (self.emit)(mem::replace(&mut self.blocks, next))
    }

    /// Writes a block of each class, even an empty one, into the graph task's piece.
    fn write_pair(&mut self, slice: &BucketSlice) {
        let (paths, solid) = (self.linker.link(slice, KmerClass::Solid, LinkRule::Heaviest), &mut self.solid);
        let payload = cpu::fastest(
            #[inline(always)]
            || solid.encode(paths, &[]),
        );
        self.blocks.push(slice.bucket, payload, false);
        let (paths, weak) = (self.linker.link(slice, KmerClass::Weak, LinkRule::Heaviest), &mut self.weak);
        let payload = cpu::fastest(
            #[inline(always)]
            || weak.encode_without_variants(paths),
        );
        self.blocks.push(slice.bucket, payload, false);
    }
}

impl<F: FnMut(Blocks) -> Result<(), Fault>> SliceSink for SliceEncoder<F> {
    fn take(&mut self, slice: BucketSlice) -> Result<(), Fault> {
        if slice.bucket >= self.pieces[self.blocks.piece].end || self.blocks.payloads.len() >= BATCH_BYTES {
            self.flush()?;
            self.blocks.piece = self.pieces.partition_point(|piece| piece.end <= slice.bucket);
        }
        for class in slice.classes {
            cpu::fastest(
                #[inline(always)]
                || self.blocks.spectrum.add_all(&class.kmers, &class.counts),
            )?;
        }
        if self.witnesses == Witnesses::OfGraphTasks {
            self.write_pair(&slice);
            return Ok(());
        }
        let mut write = |class: KmerClass, writer: &mut BlockWriter, solid: &[_]| {
            if slice.classes[class as usize].is_empty() && !slice.is_cut {
                return false;
            }
            let paths = self.linker.link(&slice, class, LinkRule::Heaviest);
            let payload = cpu::fastest(
                #[inline(always)]
                || writer.encode(paths, solid),
            );
            self.blocks.push(slice.bucket, payload, matches!(class, KmerClass::Weak));
            true
        };
        let has_solid = write(KmerClass::Solid, &mut self.solid, &[]);
        if self.witnesses == Witnesses::OfReducers {
            write(KmerClass::Weak, &mut self.weak, if has_solid { self.solid.written() } else { &[] });
        }
        Ok(())
    }
}

/// Frames blocks, which must come in order, and ends each piece with its spectrum.
pub struct TableWriter<'a> {
    output: &'a mut dyn Sink,
    /// The buckets of each piece but the witness, and the one being written.
    pieces: Vec<Range<u32>>,
    piece: usize,
    spectrum: Spectrum,
    frames: FrameWriter,
    witness_frames: FrameWriter,
}

impl<'a> TableWriter<'a> {
    pub fn new(job: &KmerJob, reducer: u32, output: &'a mut dyn Sink) -> Self {
        let frames = || FrameWriter::new(job.reducer_buckets(reducer).start);
        let (pieces, spectrum) = (job.table_pieces(reducer).collect(), Spectrum::default());
        Self { output, pieces, piece: 0, spectrum, frames: frames(), witness_frames: frames() }
    }

    pub fn write(&mut self, blocks: Blocks) -> Result<(), Fault> {
        self.end_pieces_before(blocks.piece)?;
        blocks.spectrum.lines().try_for_each(|(count, halves)| self.spectrum.add(count, halves))?;
        let mut payloads = &blocks.payloads[..];
        for (bucket, bytes, is_of_witness) in blocks.labels {
            let (piece, frames) = match is_of_witness {
                true => (self.pieces.len(), &mut self.witness_frames),
                false => (self.piece, &mut self.frames),
            };
            self.output.write(piece as u32, frames.frame(bucket, &payloads[..bytes]))?;
            payloads = &payloads[bytes..];
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<(), Fault> {
        self.end_pieces_before(self.pieces.len())
    }

    fn end_pieces_before(&mut self, end: usize) -> Result<(), Fault> {
        while self.piece < end {
            let mut trailer = vec![END];
            mem::take(&mut self.spectrum).encode(&mut trailer);
            self.output.write(self.piece as u32, &trailer)?;
            self.frames.restart(self.pieces[self.piece].end);
            self.piece += 1;
        }
        Ok(())
    }
}
