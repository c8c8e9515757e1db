//! Counted k-mers of one bucket, written as paths: a byte or so a k-mer, against five for a sorted list.
//!
//! A block is its number of paths, and then the paths in the order of their first windows. Each is the gap from
//! the previous first window (Rice-coded), its shape, a base for each further k-mer, and its counts: the first,
//! whether the rest are the same, and if not, each step.

use std::{
    io::BufRead,
    ops::{Range, RangeInclusive},
};

use assay_kernel::Fault;

use super::{
    bits::{BitReader, BitWriter},
    frame::FrameReader,
    require, shape,
};
use crate::{
    Params, cpu,
    kmer::{Geometry, Kmer, SPREAD, Segment, dna::mask},
};

/// A bucket with more k-mers takes several blocks, so that none needs more than a few megabytes of memory.
pub const BLOCK_KMERS_MAX: usize = 1 << 16;

/// K-mers, and a count for each.
#[derive(Clone, Debug, Default)]
pub struct Counted {
    pub kmers: Vec<Kmer>,
    pub counts: Vec<u64>,
}

impl Counted {
    pub fn len(&self) -> usize {
        self.kmers.len()
    }

    pub fn is_empty(&self) -> bool {
        self.kmers.is_empty()
    }

    pub fn clear(&mut self) {
        self.kmers.clear();
        self.counts.clear();
    }

    #[inline(always)]
    pub fn push(&mut self, kmer: Kmer, count: u64) {
        self.kmers.push(kmer);
        self.counts.push(count);
    }

    #[inline(always)]
    pub fn push_segment(&mut self, segment: Segment, weight: u64, geometry: Geometry) {
        append(&mut self.kmers, segment.spread(geometry), segment.len());
        append(&mut self.counts, [weight; SPREAD], segment.len());
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (Kmer, u64)> {
        self.kmers.iter().copied().zip(self.counts.iter().copied())
    }
}

/// Appends the first few of `items`. Copying them all and taking some back needs no loop.
#[inline(always)]
pub fn append<T: Copy>(to: &mut Vec<T>, items: [T; SPREAD], wanted: u32) {
    let length = to.len() + wanted as usize;
    to.extend_from_slice(&items);
    to.truncate(length);
}

/// Paths, and the counts of their k-mers, path after path.
#[derive(Clone, Debug, Default)]
pub struct Paths {
    pub paths: Vec<Segment>,
    pub counts: Vec<u64>,
}

impl Paths {
    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (Segment, &[u64])> {
        let mut counts = &self.counts[..];
        self.paths
            .iter()
            .map(move |&path| (path, counts.split_off(..path.len() as usize).expect("a count each")))
    }
}

/// Solid and weak k-mers travel apart, since the graph needs only the solid ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Solid = 0,
    Weak = 1,
}

#[derive(Clone)]
pub struct BlockCode {
    geometry: Geometry,
    /// The counts of the class. If there is only one, as for weak k-mers by default, none is written.
    counts: RangeInclusive<u64>,
}

impl BlockCode {
    pub fn new(params: Params, class: Class) -> Self {
        let counts = match class {
            Class::Solid => params.min_count..=u64::MAX,
            Class::Weak => 1..=params.min_count - 1,
        };
        Self { geometry: Geometry::new(params.k), counts }
    }

    /// There is at least one path, and they are in order.
    #[inline(always)]
    pub fn encode<'a>(&self, block: &Paths, buffer: &'a mut Buffer) -> &'a [u8] {
        let mut bits = std::mem::take(&mut buffer.0);
        let low_bits = self.gap_low_bits(block.paths.len());
        bits.put_number(block.paths.len() as u64 - 1, 0);
        let mut previous = 0;
        for (path, counts) in block.iter() {
            let window = path.head.window();
            let gap = window - std::mem::replace(&mut previous, window);
            bits.put_unary((gap >> low_bits) as u32);
            bits.put(gap & ((1 << low_bits) - 1), low_bits);
            shape::put(&mut bits, path, self.geometry);
            bits.put(path.tail, 2 * path.more);
            self.put_counts(&mut bits, counts);
        }
        buffer.0 = bits;
        buffer.0.take()
    }

    #[inline(always)]
    fn decode(&self, bucket: u32, payload: &[u8], block: &mut Paths) -> Result<(), Fault> {
        block.paths.clear();
        block.counts.clear();
        let mut bits = BitReader::new(payload);
        let more = bits.get_number(0);
        require(more < BLOCK_KMERS_MAX as u64, "a block is too large")?;
        let (flank, low_bits) = (self.geometry.flank, self.gap_low_bits(more as usize + 1));
        let mut window = 0;
        for _ in 0..=more {
            window += bits.get_unary().min(4 * BLOCK_KMERS_MAX as u64) << low_bits | bits.get(low_bits);
            require(window <= mask(flank), "a k-mer is too long")?;
            let mut path = shape::get(&mut bits, bucket, self.geometry)?;
            path.head.0 |= window;
            path.tail = bits.get(2 * path.more);
            block.paths.push(path);
            self.get_counts(&mut bits, path.len(), &mut block.counts)?;
            require(!bits.has_overrun(), "a block ends too soon")?;
            require(block.counts.len() <= BLOCK_KMERS_MAX, "a block is too large")?;
        }
        Ok(())
    }

    /// The bits of the mean gap between this many windows.
    fn gap_low_bits(&self, paths: usize) -> u32 {
        (2 * self.geometry.flank).saturating_sub(paths.ilog2() + 1)
    }

    #[inline(always)]
    fn put_counts(&self, bits: &mut BitWriter, counts: &[u64]) {
        if self.counts.start() == self.counts.end() {
            return;
        }
        bits.put_number(counts[0] - self.counts.start(), 0);
        let varies = counts.iter().any(|&count| count != counts[0]);
        bits.put(varies.into(), 1);
        if varies {
            let order = step_order(counts[0]);
            for [before, count] in counts.array_windows() {
                bits.put_number(zigzag(count.wrapping_sub(*before)), order);
            }
        }
    }

    #[inline(always)]
    fn get_counts(&self, bits: &mut BitReader, kmers: u32, counts: &mut Vec<u64>) -> Result<(), Fault> {
        let (start, mut count) = (counts.len(), *self.counts.start());
        if self.counts.start() == self.counts.end() {
            append(counts, [count; _], kmers);
            return Ok(());
        }
        count = count.wrapping_add(bits.get_number(0));
        append(counts, [count; _], kmers);
        let mut fits = self.counts.contains(&count);
        if bits.get(1) == 1 {
            let order = step_order(count);
            for next in &mut counts[start + 1..] {
                count = count.wrapping_add(unzigzag(bits.get_number(order)));
                fits &= self.counts.contains(&count);
                *next = count;
            }
        }
        require(fits, "a count is in the wrong class")
    }
}

/// Reads a list of blocks, one in hand at a time.
pub struct BlockReader<R> {
    frames: FrameReader<R>,
    code: BlockCode,
    bucket: Option<u32>,
    paths: Paths,
    kmers: Counted,
}

impl<R: BufRead> BlockReader<R> {
    pub fn new(source: R, buckets: Range<u32>, params: Params, class: Class) -> Result<Self, Fault> {
        let (frames, code) = (FrameReader::new(source, buckets), BlockCode::new(params, class));
        let mut reader =
            Self { frames, code, bucket: None, paths: Paths::default(), kmers: Counted::default() };
        reader.advance()?;
        Ok(reader)
    }

    /// The bucket of the block in hand.
    pub fn bucket(&self) -> Option<u32> {
        self.bucket
    }

    pub fn paths(&self) -> &Paths {
        &self.paths
    }

    pub fn kmers(&self) -> &Counted {
        &self.kmers
    }

    pub fn advance(&mut self) -> Result<(), Fault> {
        let frame = self.frames.next()?;
        self.bucket = frame.map(|(bucket, _)| bucket);
        let Some((bucket, payload)) = frame else { return Ok(()) };
        cpu::fastest(
            #[inline(always)]
            || {
                self.code.decode(bucket, payload, &mut self.paths)?;
                self.kmers.clear();
                for path in &self.paths.paths {
                    append(&mut self.kmers.kmers, path.spread(self.code.geometry), path.len());
                }
                self.kmers.counts.extend(&self.paths.counts);
                Ok(())
            },
        )
    }

    /// What follows the list.
    pub fn rest(self) -> R {
        self.frames.source
    }
}

/// Space to encode a block in.
#[derive(Default)]
pub struct Buffer(BitWriter);

/// Reads start and stop at random, so steps grow with the square root of the count.
#[inline(always)]
fn step_order(count: u64) -> u32 {
    count.ilog2().saturating_sub(4) / 2
}

#[inline(always)]
fn zigzag(step: u64) -> u64 {
    step << 1 ^ ((step as i64) >> 63) as u64
}

#[inline(always)]
fn unzigzag(code: u64) -> u64 {
    code >> 1 ^ (code & 1).wrapping_neg()
}
