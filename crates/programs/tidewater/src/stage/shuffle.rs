//! The reducer: from super-k-mers to a *table* of exact counts.
//!
//! A table has a piece for each graph task that reads it: the solid k-mers of that task's buckets, and the
//! spectrum of those buckets. Only the seal needs the weak k-mers. If it is a joint one, a weak block follows each solid one, for
//! the graph task to pass on. Otherwise they are in a last piece, the witness.

use std::ops::{Range, RangeInclusive};

use assay_commitment::{CHUNK_BYTES, Piece};
use assay_dataflow::share;
use assay_program::{Fault, Sink, Workspace};

use super::{
    bytes,
    counter::KmerCounter,
    linker::{LinkRule, Linker},
    slicer::{BucketSlice, SliceSink},
};
use crate::{
    cpu,
    format::{
        block::{BlockWriter, KmerClass},
        frame::{END, FrameWriter},
        shape::ShapeCode,
        spectrum::Spectrum,
        super_kmers::SuperKmerReader,
    },
    job::{KmerJob, Witnesses},
    kmer::SuperKmer,
    sorter::Sorter,
};

/// A little under the usual, for k = 31.
const PIECE_BYTES_PER_SUPER_KMER: u64 = 8;
/// The bytes of input that are sorted at a time. Their super-k-mers stay in the processor's second cache.
const PASS_BYTES: u64 = 512 << 10;
/// An open piece holds a window of its file in memory, and a frame. An honest frame is no longer than this.
const FRAME_BYTES: u64 = 16 << 10;
/// A longer window saves seeks. With the shortest, 8,000 pieces can be open in the default memory.
const WINDOW_BYTES: RangeInclusive<u64> = CHUNK_BYTES as u64..=64 << 10;

/// Every piece is in bucket order, so the reducer reads them side by side, and sorts a few buckets at a time. However
/// large its input, it then needs scratch space only for a bucket that outgrows the room.
pub fn run(
    job: &KmerJob,
    reducer: u32,
    pieces: &[Piece],
    output: &mut dyn Sink,
    workspace: &Workspace,
) -> Result<(), Fault> {
    let (buckets, shapes, memory) =
        (job.reducer_buckets(reducer), &ShapeCode::whole(), workspace.memory_bytes as u64);
    let window_bytes = (memory / 2 / pieces.len().max(1) as u64).saturating_sub(FRAME_BYTES);
    let window_bytes = window_bytes.clamp(*WINDOW_BYTES.start(), *WINDOW_BYTES.end());
    let reader_bytes = |piece: &Piece| (2 * piece.name().bytes).min(window_bytes + FRAME_BYTES);
    let readers_bytes: u64 = pieces.iter().map(reader_bytes).sum();
    // With no room to keep all pieces open, each is read whole in its turn.
    let (passes, readers_bytes) = match readers_bytes <= memory / 8 * 5 {
        true => ((bytes(pieces) / PASS_BYTES).clamp(1, buckets.len() as u64) as u32, readers_bytes),
        false => (1, 0),
    };
    let open = |piece: &Piece| piece.reader().holding_at_most(window_bytes as usize);
    let mut readers: Vec<_> =
        pieces.iter().map(|piece| Some(SuperKmerReader::new(open(piece), buckets.clone()))).collect();
    let mut sorter = Sorter::new((memory / 4 * 3).saturating_sub(readers_bytes) as usize, &workspace.scratch);
    let mut table = TableWriter::start(job, reducer, output, workspace);
    for pass in 0..passes {
        let Range { start, end } = share(pass, passes, buckets.len() as u32);
        let (start, end) = (buckets.start + start, buckets.start + end);
        sorter.expect(
            bytes(pieces) / PIECE_BYTES_PER_SUPER_KMER / u64::from(passes),
            SuperKmer::keys(start..end),
        );
        for slot in &mut readers {
            let reader = slot.as_mut().expect("it is closed in the last pass");
            let push = |super_kmer: SuperKmer, weight| Ok(sorter.push(super_kmer.key(), weight)?);
            cpu::fastest(
                #[inline(always)]
                || reader.read_below(end, (job.geometry, shapes), push),
            )?;
            slot.take_if(|_| end == buckets.end);
        }
        cpu::fastest(
            #[inline(always)]
            || {
                sorter.drain(
                    #[inline(always)]
                    |key, weight| table.add_super_kmer(SuperKmer::from_key(key), weight),
                )
            },
        )?;
    }
    table.finish()?.finish()
}

/// Writes the one table that a multiset of k-mers has.
pub struct TableWriter<'a> {
    output: &'a mut dyn Sink,
    /// The buckets of each piece but the witness, and the one being written.
    pieces: Vec<Range<u32>>,
    piece: usize,
    spectrum: Spectrum,
    solid: (BlockWriter, FrameWriter),
    weak: (BlockWriter, FrameWriter),
    witnesses: Witnesses,
    linker: Linker,
}

impl<'a> TableWriter<'a> {
    pub fn start(
        job: &KmerJob,
        reducer: u32,
        output: &'a mut dyn Sink,
        workspace: &'a Workspace,
    ) -> KmerCounter<'a, Self> {
        KmerCounter::new(job.params, job.kmers_max(), workspace, Self::new(job, reducer, output))
    }

    pub fn new(job: &KmerJob, reducer: u32, output: &'a mut dyn Sink) -> Self {
        let writer = |class| {
            (BlockWriter::new(job.params, class), FrameWriter::new(job.reducer_buckets(reducer).start))
        };
        Self {
            output,
            pieces: job.table_pieces(reducer).collect(),
            piece: 0,
            spectrum: Spectrum::default(),
            solid: writer(KmerClass::Solid),
            weak: writer(KmerClass::Weak),
            witnesses: job.witnesses(),
            linker: Linker::new(job.geometry),
        }
    }

    pub fn finish(mut self) -> Result<(), Fault> {
        (self.piece..self.pieces.len()).try_for_each(|_| self.end_piece())
    }

    /// Writes a block of each class, even an empty one, into the graph task's piece.
    fn write_pair(&mut self, slice: &BucketSlice) -> Result<(), Fault> {
        let (solid, frames) = &mut self.solid;
        let paths = self.linker.link(slice, KmerClass::Solid, LinkRule::Heaviest);
        let payload = cpu::fastest(
            #[inline(always)]
            || solid.encode(paths, &[]),
        );
        self.output.write(self.piece as u32, frames.frame(slice.bucket, payload))?;
        let (paths, weak) = (self.linker.link(slice, KmerClass::Weak, LinkRule::Heaviest), &mut self.weak.0);
        let payload = cpu::fastest(
            #[inline(always)]
            || weak.encode_without_variants(paths),
        );
        self.output.write(self.piece as u32, frames.frame(slice.bucket, payload))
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

impl SliceSink for TableWriter<'_> {
    fn take(&mut self, slice: BucketSlice) -> Result<(), Fault> {
        while slice.bucket >= self.pieces[self.piece].end {
            self.end_piece()?;
        }
        for class in slice.classes {
            cpu::fastest(
                #[inline(always)]
                || self.spectrum.add_all(&class.kmers, &class.counts),
            )?;
        }
        if self.witnesses == Witnesses::OfGraphTasks {
            return self.write_pair(&slice);
        }
        let mut write = |class: KmerClass,
                         piece: usize,
                         (writer, frames): &mut (BlockWriter, FrameWriter),
                         solid: &[_]| {
            if slice.classes[class as usize].is_empty() && !slice.is_cut {
                return Ok(false);
            }
            let paths = self.linker.link(&slice, class, LinkRule::Heaviest);
            let payload = cpu::fastest(
                #[inline(always)]
                || writer.encode(paths, solid),
            );
            self.output.write(piece as u32, frames.frame(slice.bucket, payload)).map(|()| true)
        };
        let has_solid = write(KmerClass::Solid, self.piece, &mut self.solid, &[])?;
        if self.witnesses == Witnesses::OfReducers {
            write(
                KmerClass::Weak,
                self.pieces.len(),
                &mut self.weak,
                if has_solid { self.solid.0.written() } else { &[] },
            )?;
        }
        Ok(())
    }
}
