//! What a mapper sends a reducer: segments in order of bucket and first window, equal ones merged.
//!
//! These bytes cross volunteers' uplinks, and so set the time of the whole job. Sorting pays for itself: of `n` windows
//! in one bucket, each takes about `log2(n) - 1.5` bits fewer as a gap from the last.
//!
//! A frame starts with its number of segments, the orders of two codes, and how many segments come before the first
//! *heavy* one, whose weight is over 1. Then comes a *run* for each bucket: the gap from the previous bucket, the
//! number of segments, and for each its window's gap, its shape and its further bases. A heavy one adds its weight,
//! and the number of segments before the next.
//!
//! A reducer takes any framing. A notary that checks a mapper takes only the writer's own ([`read_canonical`]), and
//! holds every piece to a length that follows from the reads ([`piece_bytes_max`]).

use std::ops::Range;

use assay_commit::{Piece, PieceReader};
use assay_kernel::{Fault, Sink};

use super::{
    bits::{BitReader, BitWriter, gap_bits},
    frame::{FrameReader, FrameWriter},
    require,
    shape::{self, ShapeCode},
};
use crate::{
    cpu,
    kmer::{Geometry, Segment, dna::mask},
};

/// Once a frame has this many segments, it ends with the bucket.
const FRAME_SEGMENTS: usize = 512;
/// About what one mapper of a 20 TB job has in the busiest bucket.
const FRAME_SEGMENTS_MAX: usize = 2048;
/// Over the longest frame, with a bucket and a 64-bit weight for every segment. A reducer holds one for each mapper.
const FRAME_BYTES_MAX: u64 = 40 * FRAME_SEGMENTS_MAX as u64;
const ORDER_BITS: u32 = 5;
/// A frame's bucket (4) and length (3), and its first four fields and padding (8).
const FRAME_OVERHEAD_BYTES_MAX: u64 = 15;

/// The most bits that a segment takes, apart from the gap to its bucket.
///
/// The gaps between a run's windows take at most one bit each more than whole windows would, and its length at most a
/// bit and a half for each. A heavy segment's two numbers take `2 log2(weight)` bits and on average at most 16 more. Merging equal
/// segments only saves bits, since one of these is worth more than that.
#[inline(always)]
pub fn segment_bits_max(more: u32, weight: u64, geometry: Geometry) -> u64 {
    let heavy = if weight > 1 { 2 * weight.ilog2() + 16 } else { 0 };
    (3 + shape::BITS_MAX + 2 * (geometry.flank + more) + heavy).into()
}

/// The most segments that can have this total of [`segment_bits_max`].
pub fn segments_max(bits: u64, geometry: Geometry) -> u64 {
    bits / segment_bits_max(0, 1, geometry)
}

/// No piece that [`SegmentWriter`] writes is longer, if `bits` is the total of its segments' [`segment_bits_max`],
/// and they lie in a range of so many buckets.
///
/// It remains to bound the gaps between buckets. A frame of `n` runs that spans `s` buckets has the order
/// `o = ⌊log2(s / n)⌋`, or 0. A gap `g` takes `o + 1 + 2 ⌊log2(1 + g / 2^o)⌋` bits, which is at most
/// `o + 1 + 2 g / 2^o`, and the mean of `g / 2^o` is under 2. So the frame's gaps take under `n (o + 5)` bits. For any
/// `c`, `o <= c + s / n / 2^(c + 1)`, and the spans of all frames add up to less than the range.
pub fn piece_bytes_max(bits: u64, buckets: u64, geometry: Geometry) -> u64 {
    let segments = segments_max(bits, geometry);
    // Only a frame's first run can continue a bucket, and it has no gap.
    let runs = segments.min(buckets);
    let Some(mean_gap) = buckets.checked_div(runs) else { return 0 };
    let order = u64::from(mean_gap.ilog2());
    let gap_bits = runs * (order + 5) + buckets.div_ceil(2 << order);
    let frames = segments.div_ceil(FRAME_SEGMENTS as u64);
    bits.div_ceil(8) + gap_bits.div_ceil(8) + frames * FRAME_OVERHEAD_BYTES_MAX
}

/// Writes pieces. Segments must come in the order of [`Segment::sort_key`].
pub struct SegmentWriter {
    geometry: Geometry,
    shapes: ShapeCode,
    piece: u32,
    frames: FrameWriter,
    bits: BitWriter,
    pending: Vec<(Segment, u64)>,
    /// Where in `pending` each run starts, and where each heavy segment is.
    runs: Vec<usize>,
    heavy: Vec<usize>,
}

impl SegmentWriter {
    pub fn new(geometry: Geometry, piece: u32, first_bucket: u32) -> Self {
        let (frames, (bits, pending, runs, heavy)) = (FrameWriter::new(first_bucket), Default::default());
        Self { geometry, shapes: ShapeCode::whole(), piece, frames, bits, pending, runs, heavy }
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
        let segments = self.pending.len();
        if segments >= FRAME_SEGMENTS
            && (segments == FRAME_SEGMENTS_MAX || self.pending[segments - 1].0.bucket != segment.bucket)
        {
            self.flush(sink)?;
        }
        self.pending.push((segment, weight));
        Ok(())
    }

    /// Ends the frame.
    pub fn flush(&mut self, sink: &mut dyn Sink) -> Result<(), Fault> {
        let Some(&(Segment { bucket, .. }, _)) = self.pending.first() else { return Ok(()) };
        cpu::fastest(
            #[inline(always)]
            || {
                self.find_runs();
                self.spell();
            },
        );
        self.pending.clear();
        sink.write(self.piece, self.frames.frame(bucket, self.bits.take()))
    }

    /// Both lists end with the frame's length. No branch depends on a segment.
    #[inline(always)]
    fn find_runs(&mut self) {
        let length = self.pending.len();
        self.runs.resize(length + 1, 0);
        self.heavy.resize(length + 1, 0);
        let (mut runs, mut heavy, mut bucket) = (0, 0, u32::MAX);
        for (at, (segment, weight)) in self.pending.iter().enumerate() {
            (self.runs[runs], self.heavy[heavy]) = (at, at);
            runs += usize::from(std::mem::replace(&mut bucket, segment.bucket) != segment.bucket);
            heavy += usize::from(*weight > 1);
        }
        (self.runs[runs], self.heavy[heavy]) = (length, length);
        self.runs.truncate(runs + 1);
        self.heavy.truncate(heavy + 1);
    }

    #[inline(always)]
    fn spell(&mut self) {
        let (geometry, all, mut bits) = (self.geometry, &self.pending[..], std::mem::take(&mut self.bits));
        let mut bucket = all[0].0.bucket;
        let order_for = |total: usize, numbers: usize| (total / numbers).max(1).ilog2();
        let gap_order = order_for((all[all.len() - 1].0.bucket - bucket) as usize, self.runs.len() - 1);
        let heavy_order = order_for(all.len() / 2, self.heavy.len());
        bits.put_number(all.len() as u64 - 1, 0);
        bits.put((gap_order | heavy_order << ORDER_BITS).into(), 2 * ORDER_BITS);
        bits.put_number(self.heavy[0] as u64, heavy_order);
        let mut between_heavy = self.heavy.array_windows().map(|[one, next]| (next - one - 1) as u64);
        for &[start, end] in self.runs.array_windows() {
            if start > 0 {
                bits.put_number((all[start].0.bucket - bucket - 1).into(), gap_order);
            }
            bits.put_number((end - start - 1) as u64, 0);
            bucket = all[start].0.bucket;
            let (low_bits, mut window) = (gap_bits(mask(geometry.flank) + 1, end - start), 0);
            for &(segment, weight) in &all[start..end] {
                let previous = std::mem::replace(&mut window, segment.head.window());
                bits.put_gap(window - previous, low_bits);
                self.shapes.put(&mut bits, segment, geometry);
                bits.put(segment.tail, 2 * segment.more);
                if weight > 1 {
                    bits.put_number(weight - 2, 0);
                    bits.put_number(between_heavy.next().expect("it is listed"), heavy_order);
                }
            }
        }
        self.bits = bits;
    }
}

/// Reads a piece, a range of buckets at a time.
pub struct SegmentReader {
    frames: FrameReader<PieceReader>,
    buckets_end: u32,
    cursor: Cursor,
}

/// How far a frame has been read: up to the length of a run, whose bucket is known.
#[derive(Clone, Copy, Default)]
struct Cursor {
    position: usize,
    bucket: u32,
    /// The segments that are left in the frame, and those before its next heavy one.
    left: u64,
    before_heavy: u64,
    gap_order: u32,
    heavy_order: u32,
}

impl SegmentReader {
    pub fn new(piece: &Piece, buckets: Range<u32>) -> Self {
        let frames = FrameReader::new(piece.reader(), buckets.clone()).limited_to(FRAME_BYTES_MAX);
        Self { frames, buckets_end: buckets.end, cursor: Cursor::default() }
    }

    /// Hands each further segment below the bucket `end` to `each`, with its weight.
    #[inline(always)]
    pub fn read_below(
        &mut self,
        end: u32,
        (geometry, shapes): (Geometry, &ShapeCode),
        mut each: impl FnMut(Segment, u64) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        while (self.cursor.left > 0 || self.start_frame()?) && self.cursor.bucket < end {
            let mut cursor = self.cursor;
            let mut bits = BitReader::at(self.frames.payload(), cursor.position);
            while cursor.bucket < end {
                cursor.read_run(&mut bits, geometry, shapes, &mut each)?;
                if cursor.left == 0 {
                    // Slack would tally, and so let a mapper make a true piece as long as it likes.
                    require(bits.is_at_padding(), "bytes follow a frame's last segment")?;
                    break;
                }
                let gap = bits.get_number(cursor.gap_order);
                let room = self.buckets_end - cursor.bucket - 1;
                require(gap < room.into(), "a bucket lies outside its task's range")?;
                cursor.bucket += gap as u32 + 1;
            }
            self.cursor = Cursor { position: bits.position(), ..cursor };
        }
        Ok(())
    }

    /// Returns false at the end of the piece, however often it is called.
    fn start_frame(&mut self) -> Result<bool, Fault> {
        let Some(bucket) = self.frames.advance()? else { return self.frames.finish().map(|()| false) };
        require(bucket >= self.cursor.bucket, "its buckets are out of order")?;
        let mut bits = BitReader::new(self.frames.payload());
        let left = bits.get_number(0).saturating_add(1);
        let [gap_order, heavy_order] = [(); 2].map(|()| bits.get(ORDER_BITS) as u32);
        let before_heavy = bits.get_number(heavy_order);
        self.cursor =
            Cursor { position: bits.position(), bucket, left, before_heavy, gap_order, heavy_order };
        Ok(true)
    }
}

impl Cursor {
    #[inline(always)]
    fn read_run(
        &mut self,
        bits: &mut BitReader,
        geometry: Geometry,
        shapes: &ShapeCode,
        each: &mut impl FnMut(Segment, u64) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let more = bits.get_number(0);
        require(more < self.left.min(FRAME_SEGMENTS_MAX as u64), "a run is longer than its frame")?;
        self.left -= more + 1;
        let (low_bits, mut window) = (gap_bits(mask(geometry.flank) + 1, more as usize + 1), 0);
        for _ in 0..more + 1 {
            window += bits.get_gap(low_bits);
            let mut segment = shapes.get(bits, self.bucket, geometry)?;
            segment.head.0 |= window;
            segment.tail = bits.get(2 * segment.more);
            let mut weight = 1;
            if self.before_heavy == 0 {
                weight = bits.get_number(0).saturating_add(2);
                self.before_heavy = bits.get_number(self.heavy_order);
            } else {
                self.before_heavy -= 1;
            }
            require(window <= mask(geometry.flank) && !bits.has_overrun(), "a frame is garbled")?;
            each(segment, weight)?;
        }
        Ok(())
    }
}

/// Hands each segment of a piece to `each`, with its weight.
pub fn read(
    piece: &Piece,
    buckets: Range<u32>,
    geometry: Geometry,
    each: impl FnMut(Segment, u64) -> Result<(), Fault>,
) -> Result<(), Fault> {
    SegmentReader::new(piece, buckets.clone()).read_below(buckets.end, (geometry, &ShapeCode::whole()), each)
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
        let key = segment.sort_key();
        require(previous.replace(key) < Some(key), "its segments are out of order")?;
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
