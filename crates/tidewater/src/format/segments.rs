//! What a mapper sends a reducer: segments in bucket order, equal ones merged.
//!
//! A frame holds its number of segments and the order of the code for gaps. Each segment is then the gap from the
//! previous bucket, its weight, its shape and its flanks.

use std::ops::Range;

use assay_commit::Piece;
use assay_kernel::{Fault, Sink};

use super::{
    bits::{BitReader, BitWriter},
    frame::{FrameReader, FrameWriter},
    require, shape,
};
use crate::{
    cpu,
    kmer::{Geometry, Segment},
};

const FRAME_SEGMENTS_MAX: usize = 1024;
const ORDER_BITS: u32 = 5;

pub struct SegmentWriter {
    geometry: Geometry,
    piece: u32,
    frames: FrameWriter,
    bits: BitWriter,
    pending: Vec<(Segment, u64)>,
}

impl SegmentWriter {
    pub fn new(geometry: Geometry, piece: u32, first_bucket: u32) -> Self {
        let frames = FrameWriter::new(first_bucket);
        Self { geometry, piece, frames, bits: BitWriter::default(), pending: Vec::new() }
    }

    /// Ends this piece, and starts another.
    pub fn switch(&mut self, piece: u32, first_bucket: u32, sink: &mut dyn Sink) -> Result<(), Fault> {
        self.flush(sink)?;
        self.piece = piece;
        self.frames.restart(first_bucket);
        Ok(())
    }

    #[inline(always)]
    pub fn push(&mut self, segment: Segment, weight: u64, sink: &mut dyn Sink) -> Result<(), Fault> {
        self.pending.push((segment, weight));
        if self.pending.len() == FRAME_SEGMENTS_MAX { self.flush(sink) } else { Ok(()) }
    }

    pub fn flush(&mut self, sink: &mut dyn Sink) -> Result<(), Fault> {
        cpu::fastest(
            #[inline(always)]
            || self.write_frame(sink),
        )
    }

    #[inline(always)]
    fn write_frame(&mut self, sink: &mut dyn Sink) -> Result<(), Fault> {
        let (Some(first), Some(last)) = (self.pending.first(), self.pending.last()) else { return Ok(()) };
        let [first, last] = [first, last].map(|(segment, _)| segment.bucket);
        let order = ((last - first) / self.pending.len() as u32).max(1).ilog2();
        let (flank, mut bits, mut bucket) = (self.geometry.flank, std::mem::take(&mut self.bits), first);
        bits.put_number(self.pending.len() as u64 - 1, 0);
        bits.put(order.into(), ORDER_BITS);
        for (segment, weight) in self.pending.drain(..) {
            bits.put_number((segment.bucket - bucket).into(), order);
            bits.put_number(weight - 1, 0);
            shape::put(&mut bits, segment, self.geometry);
            bits.put(segment.head.window(), 2 * flank);
            bits.put(segment.tail, 2 * segment.more);
            bucket = segment.bucket;
        }
        self.bits = bits;
        sink.write(self.piece, self.frames.frame(first, self.bits.take()))
    }
}

/// Hands each segment of a piece to `each`, with its weight.
#[inline(always)]
pub fn read(
    piece: &Piece,
    buckets: Range<u32>,
    geometry: Geometry,
    mut each: impl FnMut(Segment, u64) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let mut frames = FrameReader::new(piece.reader(), buckets.clone());
    while let Some(mut bucket) = frames.advance()? {
        let mut bits = BitReader::new(frames.payload());
        let more = bits.get_number(0);
        let order = bits.get(ORDER_BITS) as u32;
        for _ in 0..=more {
            let gap = bits.get_number(order);
            require(gap < u64::from(buckets.end - bucket), "a bucket lies outside its task's range")?;
            bucket += gap as u32;
            let weight = bits.get_number(0).saturating_add(1);
            let mut segment = shape::get(&mut bits, bucket, geometry)?;
            segment.head.0 |= bits.get(2 * geometry.flank);
            segment.tail = bits.get(2 * segment.more);
            require(!bits.has_overrun(), "a frame ends too soon")?;
            each(segment, weight)?;
        }
        // Slack would tally, and so let a mapper make a true piece as long as it likes.
        require(bits.is_at_padding(), "bytes follow a frame's last segment")?;
    }
    frames.finish()
}
