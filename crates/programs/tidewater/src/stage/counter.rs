//! Adds up the k-mers of one bucket after another, and hands them to a [`Slicer`], solid apart from weak.
//!
//! K-mers are counted in a hash table that fits the processor's cache, a batch of segments at a time. A small bucket
//! is one batch. In a large one, each segment is split at the middle place. All k-mers of such a half have the same
//! [`neighbourhood`], so sorting the halves by that brings equal k-mers together, at a tenth of the cost of sorting
//! k-mers. Only a neighbourhood that is itself too large for the table has its k-mers sorted.

use assay_program::{Fault, Room};

use super::{
    index::Index,
    loners::Loners,
    slicer::{SliceSink, Slicer, neighbourhood, slice_order},
};
use crate::{
    Params, cpu,
    format::require,
    kmer::{Counted, Geometry, Kmer, Segment},
    sorter::Sorter,
};

/// A bucket is large if its segments have more k-mers than this, repeats and all.
const SMALL_BUCKET_KMERS_MAX: usize = 1 << 15;
/// A batch of halves ends with the neighbourhood in which it reaches this many k-mers.
const BATCH_KMERS: usize = 1 << 9;
/// A guess at the halves of a large bucket. It only sets how many piles they are dealt to.
const HALVES_EXPECTED: u64 = 1 << 20;

pub struct Counter<'a, S> {
    bucket: u32,
    /// The bucket's latest segments, and the number of their k-mers.
    segments: Vec<(Segment, u64)>,
    kmers: usize,
    is_large: bool,
    loners: Loners,
    /// The halves of a large bucket's earlier segments. Each has its neighbourhood in place of its bucket.
    halves: Sorter<'a>,
    batch: Batch<'a, S>,
}

impl<'a, S: SliceSink> Counter<'a, S> {
    /// Takes a quarter of the room. It rejects its input rather than take more than `kmers_max` k-mers of large buckets.
    pub fn new(params: Params, kmers_max: u64, room: &'a Room, sink: S) -> Self {
        let geometry = Geometry::new(params.k);
        let mut halves = Sorter::new(room.memory_bytes / 32 * 7, &room.scratch);
        halves.expect(HALVES_EXPECTED, Segment::keys(0..2 << geometry.flank));
        let batch = Batch {
            geometry,
            min_count: params.min_count,
            pending: Counted::default(),
            index: Index::new(),
            totals: Vec::new(),
            overflow: Sorter::new(room.memory_bytes / 32, &room.scratch),
            has_overflowed: false,
            allowance: kmers_max,
            slicer: Slicer::new(geometry, sink),
        };
        Self {
            bucket: 0,
            segments: Vec::new(),
            kmers: 0,
            is_large: false,
            loners: Loners::new(),
            halves,
            batch,
        }
    }

    /// Buckets must come in order.
    #[inline(always)]
    pub fn add_segment(&mut self, segment: Segment, weight: u64) -> Result<(), Fault> {
        if segment.bucket != self.bucket {
            self.end_bucket()?;
            self.bucket = segment.bucket;
        } else if self.kmers > SMALL_BUCKET_KMERS_MAX {
            self.split_segments()?;
        }
        self.segments.push((segment, weight));
        self.kmers += segment.len() as usize;
        Ok(())
    }

    pub fn finish(mut self) -> Result<S, Fault> {
        self.end_bucket()?;
        self.batch.slicer.finish()
    }

    #[inline(never)]
    fn end_bucket(&mut self) -> Result<(), Fault> {
        if self.is_large {
            return self.end_large_bucket();
        }
        self.kmers = 0;
        let (segments, batch) = (&self.segments[..], &mut self.batch);
        let (geometry, min_count) = (batch.geometry, batch.min_count);
        cpu::fastest(
            #[inline(always)]
            || {
                let (meeting, lone) = self.loners.divide(segments, geometry);
                for (segment, weight) in meeting.iter().map(|&at| segments[at as usize]) {
                    batch.pending.push_segment(segment, weight, geometry);
                }
                batch.end(self.bucket)?;
                batch.slicer.add(
                    self.bucket,
                    #[inline(always)]
                    |classes| {
                        for (segment, weight) in lone.iter().map(|&at| segments[at as usize]) {
                            let class = &mut classes[usize::from(weight < min_count)];
                            class.lone_paths.push(class.len() as u32);
                            class.push_segment(segment, weight, geometry);
                        }
                    },
                )
            },
        )?;
        self.segments.clear();
        Ok(())
    }

    #[inline(never)]
    fn split_segments(&mut self) -> Result<(), Fault> {
        (self.is_large, self.kmers) = (true, 0);
        let geometry = self.batch.geometry;
        for (segment, weight) in self.segments.drain(..) {
            let mut push = |half: Segment| {
                self.halves.push(Segment { bucket: neighbourhood(half.head, geometry), ..half }.key(), weight)
            };
            match segment.split_after(geometry.middle(), geometry) {
                Some([left, right]) => push(left).and_then(|()| push(right))?,
                None => push(segment)?,
            }
        }
        Ok(())
    }

    fn end_large_bucket(&mut self) -> Result<(), Fault> {
        self.split_segments()?;
        self.is_large = false;
        let (bucket, batch, mut neighbourhood) = (self.bucket, &mut self.batch, 0);
        cpu::fastest(
            #[inline(always)]
            || {
                self.halves.drain(
                    #[inline(always)]
                    |key, weight| {
                        let half = Segment::from_key(key);
                        let is_new = std::mem::replace(&mut neighbourhood, half.bucket) != half.bucket;
                        if batch.pending.len() >= BATCH_KMERS || batch.has_overflowed {
                            batch.make_room(bucket, is_new, half.len() as usize)?;
                        }
                        batch.pending.push_segment(half, weight, batch.geometry);
                        Ok(())
                    },
                )
            },
        )?;
        batch.make_room(bucket, true, 0)
    }
}

/// K-mers that are being counted together.
struct Batch<'a, S> {
    geometry: Geometry,
    min_count: u64,
    /// As they came, repeats and all.
    pending: Counted,
    index: Index<u16>,
    totals: Vec<u64>,
    /// The batch's earlier k-mers, if they were too many for the table.
    overflow: Sorter<'a>,
    has_overflowed: bool,
    /// How many more k-mers large buckets may have. A few hostile bytes can stand for many.
    allowance: u64,
    slicer: Slicer<S>,
}

impl<S: SliceSink> Batch<'_, S> {
    /// In a large bucket: ends the batch if it may end here, and otherwise sees that it can take so many more k-mers.
    #[inline(never)]
    fn make_room(&mut self, bucket: u32, may_end: bool, kmers: usize) -> Result<(), Fault> {
        if !may_end && self.pending.len() + kmers <= SMALL_BUCKET_KMERS_MAX {
            return Ok(());
        }
        let allowance = self.allowance.checked_sub(self.pending.len() as u64);
        require(allowance.is_some(), "it has more k-mers than the whole input")?;
        self.allowance = allowance.unwrap_or(0);
        if may_end && !self.has_overflowed {
            return self.end(bucket);
        }
        let (kmers, counts) = count(&mut self.pending, &mut self.index, &mut self.totals)?;
        for (&kmer, &count) in kmers.iter().zip(counts) {
            self.overflow.push(slice_order(Kmer(kmer), self.geometry), count)?;
        }
        self.has_overflowed = !may_end;
        if !may_end {
            return Ok(());
        }
        self.overflow.drain(|key, count| {
            let class = usize::from(count < self.min_count);
            self.slicer.add(bucket, |classes| classes[class].push(Kmer::of_low_bits(key), count))
        })
    }

    /// Moves `pending` to the slicer, each k-mer once.
    #[inline(never)]
    fn end(&mut self, bucket: u32) -> Result<(), Fault> {
        cpu::fastest(
            #[inline(always)]
            || {
                let (kmers, counts) = count(&mut self.pending, &mut self.index, &mut self.totals)?;
                self.slicer.add(
                    bucket,
                    #[inline(always)]
                    |classes| classify(kmers, counts, self.min_count, classes),
                )
            },
        )
    }
}

/// Empties `pending`, and returns its distinct k-mers with their counts, in the order in which they first came.
#[inline(always)]
fn count<'a>(
    pending: &mut Counted,
    index: &'a mut Index<u16>,
    totals: &'a mut Vec<u64>,
) -> Result<(&'a [u64], &'a [u64]), Fault> {
    let mut numbering = index.start(pending.len());
    totals.clear();
    totals.resize(pending.len() + 1, 0);
    let (totals, mut overflowed) = (&mut totals[..], false);
    for (kmer, count) in pending.iter() {
        let total = &mut totals[numbering.number(kmer.0)];
        let (sum, carry) = total.overflowing_add(count);
        (*total, overflowed) = (sum, overflowed | carry);
    }
    pending.clear();
    require(!overflowed, "a count passes 64 bits")?;
    let kmers = numbering.keys();
    Ok((kmers, &totals[1..=kmers.len()]))
}

/// Appends each k-mer to its class. It writes each to both, and moves on in one, so that no branch depends on a count.
#[inline(always)]
fn classify(kmers: &[u64], counts: &[u64], min_count: u64, [solid, weak]: &mut [Counted; 2]) {
    let (mut solids, mut weaks) = (solid.len(), weak.len());
    let new_solids = counts.iter().filter(|&&count| count >= min_count).count();
    for (class, new) in [(&mut *solid, new_solids), (&mut *weak, counts.len() - new_solids)] {
        class.kmers.resize(class.len() + new + 1, Kmer(0));
        class.counts.resize(class.kmers.len(), 1);
    }
    let (solid_kmers, weak_kmers) = (&mut solid.kmers[..], &mut weak.kmers[..]);
    let solid_counts = &mut solid.counts[..solid_kmers.len()];
    if min_count > 2 {
        let mut at = weaks;
        for &count in counts {
            weak.counts[at] = count;
            at += usize::from(count < min_count);
        }
    }
    for (&kmer, &count) in kmers.iter().zip(counts) {
        (solid_kmers[solids], solid_counts[solids], weak_kmers[weaks]) = (Kmer(kmer), count, Kmer(kmer));
        (solids, weaks) = (solids + usize::from(count >= min_count), weaks + usize::from(count < min_count));
    }
    solid.truncate(solids);
    weak.truncate(weaks);
}
