//! What a mapper sends a reducer: segments in bucket order, equal ones merged.
//!
//! A frame holds its number of segments and the order of the code for gaps. Each segment is then the gap from the
//! previous bucket, its weight, its shape and its flanks.
//!
//! A reducer takes segments in any order and framing. A notary that checks a mapper takes only the writer's own
//! ([`read_canonical`]), and holds every piece to a length that follows from the reads ([`piece_bytes_max`]).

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
/// A frame's bucket (4), its length (3), and its number of segments, order and padding (5).
const FRAME_OVERHEAD_BYTES_MAX: u64 = 12;

/// The most bits that a segment takes, apart from the gap to its bucket. Merging equal segments only saves bits: the
/// sum of two weights takes at most two more than both.
#[inline(always)]
pub fn segment_bits_max(more: u32, weight: u64, geometry: Geometry) -> u64 {
    (2 * (weight | 1).ilog2() + 1 + shape::BITS_MAX + 2 * (geometry.flank + more)).into()
}

/// The most segments that can have this total of [`segment_bits_max`].
pub fn segments_max(bits: u64, geometry: Geometry) -> u64 {
    bits / segment_bits_max(0, 1, geometry)
}

/// No piece that [`SegmentWriter`] writes is longer, if `bits` is the total of its segments' [`segment_bits_max`],
/// and they lie in a range of so many buckets.
///
/// It remains to bound the gaps. A frame of `n` segments that spans `s` buckets has the order `o = ⌊log2(s / n)⌋`, or
/// 0. A gap `g` takes `o + 1 + 2 ⌊log2(1 + g / 2^o)⌋` bits, which is at most `o + 1 + 2 g / 2^o`, and the mean of
/// `g / 2^o` is under 2. So the frame's gaps take under `n (o + 5)` bits. For any `c`, `o <= c + s / n / 2^(c + 1)`,
/// and the spans of all frames add up to less than the range.
pub fn piece_bytes_max(bits: u64, buckets: u64, geometry: Geometry) -> u64 {
    let segments = segments_max(bits, geometry);
    let Some(mean_gap) = buckets.checked_div(segments) else { return 0 };
    let order = u64::from(mean_gap.max(1).ilog2());
    let gap_bits = segments * (order + 5) + buckets.div_ceil(2 << order);
    bits.div_ceil(8)
        + gap_bits.div_ceil(8)
        + segments.div_ceil(FRAME_SEGMENTS_MAX as u64) * FRAME_OVERHEAD_BYTES_MAX
}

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

/// Like [`read`], but rejects a piece unless it is the very bytes that a mapper writes for these segments.
pub fn read_canonical(
    piece: &Piece,
    buckets: Range<u32>,
    geometry: Geometry,
    mut each: impl FnMut(Segment, u64),
) -> Result<(), Fault> {
    let mut writer = SegmentWriter::new(geometry, 0, buckets.start);
    let (mut rewritten, mut previous) = (Hashing(blake3::Hasher::new()), None);
    read(piece, buckets, geometry, |segment, weight| {
        require(previous.replace(segment.key()) < Some(segment.key()), "its segments are out of order")?;
        each(segment, weight);
        writer.push(segment, weight, &mut rewritten)
    })?;
    writer.flush(&mut rewritten)?;
    require(rewritten.0.finalize() == piece.name().hash.0, "its segments are not framed as a mapper's are")
}

/// A sink that keeps only the hash of what it is given.
struct Hashing(blake3::Hasher);

impl Sink for Hashing {
    fn write(&mut self, _: u32, bytes: &[u8]) -> Result<(), Fault> {
        self.0.update(bytes);
        Ok(())
    }
}
