//! What a mapper sends a reducer: super-k-mers in the order of [`SuperKmer::sort_key`], equal ones merged.
//!
//! These bytes cross volunteers' uplinks, and so set the time of the whole job. Sorting pays twice. Of `n` windows in
//! one bucket, each takes about `log2(n) - 1.5` bits fewer as a gap from the last. And super-k-mers of one locus become
//! neighbours, so that one which differs by an error or by the end of a read can be written as a [`variant`].
//!
//! A frame is its number of super-k-mers, the order of the code for gaps between buckets, and a *run* for each bucket.
//! A run is that gap, its length, and its super-k-mers. A super-k-mer is its window's gap, its shape and its further
//! bases; or its shape and how it differs from the one before. Variants, and *heavy* super-k-mers, whose weight is over
//! 1, are often rare. So they are not flagged: each says how many super-k-mers come before the next of its kind.
//!
//! A reducer takes any framing. A notary that checks a mapper takes only the writer's own ([`read_canonical`]), and
//! holds every piece to a length that follows from the reads ([`piece_bytes_max`]).

mod pending;

use std::ops::Range;

use assay_commitment::{Piece, PieceReader};
use assay_program::{Fault, Sink};

use self::pending::Pending;
use super::{
    bits::{BitReader, BitWriter, gap_bits},
    frame::{FrameReader, FrameWriter},
    require,
    shape::{self, ShapeCode},
    variant,
};
use crate::{
    cpu,
    kmer::{Geometry, Kmer, SuperKmer, dna::mask},
};

/// Once a frame has this many super-k-mers, it ends with the bucket.
const FRAME_SUPER_KMERS: usize = 512;
/// About what one mapper of a 20 TB job has in the busiest bucket.
const FRAME_SUPER_KMERS_MAX: usize = 2048;
/// Over the longest frame, with a bucket and a 64-bit weight for every super-k-mer. A reducer holds one for each
/// mapper.
const FRAME_BYTES_MAX: u64 = 40 * FRAME_SUPER_KMERS_MAX as u64;
const ORDER_BITS: u32 = 5;
/// A frame's bucket (4) and length (3), and its other fields and padding (10).
const FRAME_OVERHEAD_BYTES_MAX: u64 = 17;
/// The bits that a variant must save. It is enough that none takes more than [`super_kmer_bits_max`].
const SAVING_MIN: i32 = 20;

/// An upper bound on the bits that one super-k-mer adds to a piece, apart from the gap to its bucket.
///
/// - A run's windows, written as gaps, take at most one bit each more than whole windows would. Its length takes at
///   most 1.5 bits for each. Three bits cover both.
/// - A variant saves more bits than it takes to say where the next variant is.
/// - A heavy super-k-mer's two numbers take `2 log2(weight)` bits, and on average at most 16 more.
/// - Merging two equal super-k-mers into a heavy one only saves bits, since either takes more than those numbers.
#[inline(always)]
pub fn super_kmer_bits_max(more: u32, weight: u64, geometry: Geometry) -> u64 {
    let heavy = if weight > 1 { 2 * weight.ilog2() + 16 } else { 0 };
    (3 + shape::BITS_MAX + 2 * (geometry.flank + more) + heavy).into()
}

/// The most super-k-mers that can have this total of [`super_kmer_bits_max`].
pub fn super_kmers_max(bits: u64, geometry: Geometry) -> u64 {
    bits / super_kmer_bits_max(0, 1, geometry)
}

/// No piece that [`SuperKmerWriter`] writes is longer, if `bits` is the total of its super-k-mers'
/// [`super_kmer_bits_max`], and they lie in a range of so many buckets.
///
/// It remains to bound the gaps between buckets. A frame of `n` runs that spans `s` buckets has the order
/// `o = ⌊log2(s / n)⌋`, or 0. A gap `g` takes `o + 1 + 2 ⌊log2(1 + g / 2^o)⌋` bits, which is at most
/// `o + 1 + 2 g / 2^o`, and the mean of `g / 2^o` is under 2. So the frame's gaps take under `n (o + 5)` bits. For any
/// `c`, `o <= c + s / n / 2^(c + 1)`, and the spans of all frames add up to less than the range.
pub fn piece_bytes_max(bits: u64, buckets: u64, geometry: Geometry) -> u64 {
    let super_kmers = super_kmers_max(bits, geometry);
    // Only a frame's first run can continue a bucket, and it has no gap.
    let runs = super_kmers.min(buckets);
    let Some(mean_gap) = buckets.checked_div(runs) else { return 0 };
    let order = u64::from(mean_gap.ilog2());
    let gap_bits = runs * (order + 5) + buckets.div_ceil(2 << order);
    let frames = super_kmers.div_ceil(FRAME_SUPER_KMERS as u64);
    bits.div_ceil(8) + gap_bits.div_ceil(8) + frames * FRAME_OVERHEAD_BYTES_MAX
}

/// Writes pieces. Super-k-mers must come in the order of [`SuperKmer::sort_key`].
pub struct SuperKmerWriter {
    geometry: Geometry,
    shapes: ShapeCode,
    piece: u32,
    frames: FrameWriter,
    bits: BitWriter,
    pending: Box<Pending>,
}

impl SuperKmerWriter {
    pub fn new(geometry: Geometry, piece: u32, first_bucket: u32) -> Self {
        let (frames, bits) = (FrameWriter::new(first_bucket), BitWriter::default());
        Self { geometry, shapes: ShapeCode::whole(), piece, frames, bits, pending: Pending::new() }
    }

    /// Ends this piece, and starts another.
    pub fn switch(&mut self, piece: u32, first_bucket: u32, sink: &mut dyn Sink) -> Result<(), Fault> {
        self.flush(sink)?;
        self.piece = piece;
        self.frames.restart(first_bucket);
        Ok(())
    }

    #[cfg(feature = "lab")]
    #[inline(always)]
    pub fn push(&mut self, super_kmer: SuperKmer, weight: u64, sink: &mut dyn Sink) -> Result<(), Fault> {
        self.push_key(super_kmer.sort_key(self.geometry), weight, sink)
    }

    #[inline(always)]
    pub fn push_key(&mut self, sort_key: u128, weight: u64, sink: &mut dyn Sink) -> Result<(), Fault> {
        let super_kmers = self.pending.length;
        if super_kmers >= FRAME_SUPER_KMERS
            && (super_kmers == FRAME_SUPER_KMERS_MAX
                || self.pending.buckets[super_kmers - 1] != SuperKmer::split_key(sort_key).0)
        {
            self.flush(sink)?;
        }
        self.pending.push(sort_key, weight);
        Ok(())
    }

    /// Ends the frame.
    pub fn flush(&mut self, sink: &mut dyn Sink) -> Result<(), Fault> {
        if self.pending.length == 0 {
            return Ok(());
        }
        cpu::fastest(
            #[inline(always)]
            || {
                self.pending.prepare(&self.shapes, self.geometry);
                self.put_all();
            },
        );
        self.pending.length = 0;
        sink.write(self.piece, self.frames.frame(self.pending.buckets[0], self.bits.take()))
    }

    #[inline(always)]
    fn put_all(&mut self) {
        let (geometry, all, mut bits) = (self.geometry, &*self.pending, std::mem::take(&mut self.bits));
        let ([runs, variants, heavy], mut bucket) = (&all.places, all.buckets[0]);
        let gap_order = order_for((all.buckets[all.length - 1] - bucket) as usize, runs.len() - 1);
        bits.put_number(all.length as u64 - 1, 0);
        bits.put(gap_order.into(), ORDER_BITS);
        let (mut variants, mut heavy) = (Places::start(variants, &mut bits), Places::start(heavy, &mut bits));
        for &[start, end] in runs.array_windows() {
            if start > 0 {
                bits.put_number((all.buckets[start] - bucket - 1).into(), gap_order);
            }
            bits.put_number((end - start - 1) as u64, 0);
            bucket = all.buckets[start];
            let (low_bits, mut window) = (gap_bits(mask(geometry.flank) + 1, end - start), 0);
            for at in start..end.min(FRAME_SUPER_KMERS_MAX) {
                let previous = std::mem::replace(&mut window, all.rotated_window(at));
                let (body, body_bits) = all.body(at);
                if variants.put(at, &mut bits) {
                    bits.put(body, body_bits);
                    variant::put(&mut bits, all.flanks(at), all.flanks(at - 1));
                } else {
                    bits.put_gap(window - previous, low_bits);
                    bits.put(body, body_bits);
                }
                if heavy.put(at, &mut bits) {
                    bits.put_number(all.weights[at] - 2, 0);
                }
            }
        }
        self.bits = bits;
    }
}

/// The order of the code for so many numbers with this total.
#[inline(always)]
fn order_for(total: usize, numbers: usize) -> u32 {
    (total / numbers).max(1).ilog2()
}

/// Writes the positions of a frame's variants, or of its heavy super-k-mers, for a [`Countdown`] to read.
struct Places<'a> {
    /// The next of them, the rest, and the frame's length.
    next: usize,
    rest: &'a [usize],
    order: u32,
}

impl<'a> Places<'a> {
    #[inline(always)]
    fn start(places: &'a [usize], bits: &mut BitWriter) -> Self {
        let order = order_for(places[places.len() - 1] / 2, places.len());
        bits.put(order.into(), ORDER_BITS);
        bits.put_number(places[0] as u64, order);
        Self { next: places[0], rest: &places[1..], order }
    }

    /// Whether this super-k-mer is of the kind. If so, writes how many come between it and the next.
    #[inline(always)]
    fn put(&mut self, at: usize, bits: &mut BitWriter) -> bool {
        if at != self.next {
            return false;
        }
        (self.next, self.rest) = (self.rest[0], &self.rest[1..]);
        bits.put_number((self.next - at - 1) as u64, self.order);
        true
    }
}

/// How many super-k-mers come before the next of one kind.
#[derive(Clone, Copy, Default)]
struct Countdown {
    before: u64,
    order: u32,
}

impl Countdown {
    fn start(bits: &mut BitReader) -> Self {
        let order = bits.get(ORDER_BITS) as u32;
        Self { before: bits.get_number(order), order }
    }

    /// Whether the next super-k-mer is of the kind.
    #[inline(always)]
    fn get(&mut self, bits: &mut BitReader) -> bool {
        let is_due = self.before == 0;
        self.before = if is_due { bits.get_number(self.order) } else { self.before - 1 };
        is_due
    }
}

/// Reads a piece, a range of buckets at a time.
pub struct SuperKmerReader {
    frames: FrameReader<PieceReader>,
    buckets_end: u32,
    cursor: Cursor,
}

/// How far a frame has been read: up to the length of a run, whose bucket is known.
#[derive(Clone, Copy, Default)]
struct Cursor {
    position: usize,
    bucket: u32,
    /// The super-k-mers that are left in the frame.
    left: u64,
    gap_order: u32,
    variants: Countdown,
    heavy: Countdown,
}

impl SuperKmerReader {
    pub fn new(piece: PieceReader, buckets: Range<u32>) -> Self {
        let frames = FrameReader::new(piece, buckets.clone()).limited_to(FRAME_BYTES_MAX);
        Self { frames, buckets_end: buckets.end, cursor: Cursor::default() }
    }

    /// Hands each further super-k-mer below the bucket `end` to `each`, with its weight.
    #[inline(always)]
    pub fn read_below(
        &mut self,
        end: u32,
        (geometry, shapes): (Geometry, &ShapeCode),
        mut each: impl FnMut(SuperKmer, u64) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        while (self.cursor.left > 0 || self.start_frame()?) && self.cursor.bucket < end {
            let mut cursor = self.cursor;
            let mut bits = BitReader::at(self.frames.payload(), cursor.position);
            while cursor.bucket < end {
                cursor.read_run(&mut bits, geometry, shapes, &mut each)?;
                if cursor.left == 0 {
                    // Padding would not change the tally, so a mapper could make a true piece as long as it liked.
                    require(bits.is_at_padding(), "bytes follow a frame's last super-k-mer")?;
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
        let gap_order = bits.get(ORDER_BITS) as u32;
        let (variants, heavy) = (Countdown::start(&mut bits), Countdown::start(&mut bits));
        self.cursor = Cursor { position: bits.position(), bucket, left, gap_order, variants, heavy };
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
        each: &mut impl FnMut(SuperKmer, u64) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let more = bits.get_number(0);
        require(more < self.left.min(FRAME_SUPER_KMERS_MAX as u64), "a run is longer than its frame")?;
        self.left -= more + 1;
        let (low_bits, mut window) = (gap_bits(mask(geometry.flank) + 1, more as usize + 1), 0);
        // An honest run never starts with a variant. One that does gets this blank model, and fails its seal like any
        // lie.
        let mut super_kmer = SuperKmer { bucket: self.bucket, head: Kmer(0), more: 0, tail: 0 };
        for _ in 0..more + 1 {
            if self.variants.get(bits) {
                let model = std::mem::replace(&mut super_kmer, shapes.get(bits, self.bucket, geometry)?);
                variant::get(bits, &mut super_kmer, model, geometry)?;
                window = super_kmer.head.rotated_window(geometry);
            } else {
                window += bits.get_gap(low_bits);
                require(window <= mask(geometry.flank), "a k-mer is too long")?;
                super_kmer = shapes.get(bits, self.bucket, geometry)?;
                super_kmer.head = super_kmer.head.with_rotated_window(window, geometry);
                super_kmer.tail = bits.get(2 * super_kmer.more);
            }
            let weight = if self.heavy.get(bits) { bits.get_number(0).saturating_add(2) } else { 1 };
            require(!bits.has_overrun(), "a frame ends too soon")?;
            each(super_kmer, weight)?;
        }
        Ok(())
    }
}

/// Hands each super-k-mer of a piece to `each`, with its weight.
pub fn read(
    piece: &Piece,
    buckets: Range<u32>,
    geometry: Geometry,
    each: impl FnMut(SuperKmer, u64) -> Result<(), Fault>,
) -> Result<(), Fault> {
    SuperKmerReader::new(piece.reader(), buckets.clone()).read_below(
        buckets.end,
        (geometry, &ShapeCode::whole()),
        each,
    )
}

/// Like [`read`], but rejects a piece unless it is the very bytes that a mapper writes for these super-k-mers.
pub fn read_canonical(
    piece: &Piece,
    buckets: Range<u32>,
    geometry: Geometry,
    mut each: impl FnMut(SuperKmer, u64),
) -> Result<(), Fault> {
    let mut writer = SuperKmerWriter::new(geometry, 0, buckets.start);
    let (mut rewritten, mut previous) = (Hashing(blake3::Hasher::new()), None);
    read(piece, buckets, geometry, |super_kmer, weight| {
        let key = super_kmer.sort_key(geometry);
        require(previous.replace(key) < Some(key), "its super-k-mers are out of order")?;
        each(super_kmer, weight);
        writer.push_key(key, weight, &mut rewritten)
    })?;
    writer.flush(&mut rewritten)?;
    require(
        rewritten.0.finalize() == piece.name().hash.0,
        "its super-k-mers are not framed as a mapper's are",
    )
}

/// A sink that keeps only the hash of what it is given.
struct Hashing(blake3::Hasher);

impl Sink for Hashing {
    fn write(&mut self, _: u32, bytes: &[u8]) -> Result<(), Fault> {
        self.0.update(bytes);
        Ok(())
    }
}
