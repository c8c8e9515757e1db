//! The reducer's counting step: from super-k-mers, in the order of their buckets, to each distinct k-mer with its count.
//!
//! A super-k-mer comes with its *weight*, the number of times that it occurred. The counted k-mers go to a [`Slicer`] in
//! two *classes*, solid and then weak. It hands them on in *slices*, which are portions of a bucket small enough to encode
//! in memory. [`crate::kmer`] draws a super-k-mer, and defines its *flanks*.
//!
//! K-mers are counted in a hash table that fits the processor's cache, a batch of super-k-mers at a time. All
//! occurrences of a k-mer must be in the same batch.
//!
//! - **A small bucket** is one batch. Its *isolated* super-k-mers, which share no k-mer or junction with another, skip
//!   the hash table, since each of their k-mers' counts is simply the weight.
//! - **A large bucket** has to be divided into batches. Each super-k-mer is split into two *halves*, after the k-mer that
//!   has the minimizer at its centre. All k-mers of a half contain the same few bases on one side of the minimizer: their
//!   [`neighbourhood`]. So sorting the halves by that brings equal k-mers together, at a tenth of the cost of sorting
//!   k-mers. Only a neighbourhood that is itself too large for the hash table has its k-mers sorted.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use assay_program::{Fault, Workspace};

use super::{
    index::KeyIndex,
    isolated::IsolationFilter,
    slicer::{SliceSink, Slicer, neighbourhood, slice_order},
};
use crate::{
    Params, cpu,
    format::require,
    kmer::{CountedKmers, Geometry, Kmer, SuperKmer},
    sorter::Sorter,
};

/// A bucket is large if its super-k-mers have more k-mers than this, repeats and all.
const SMALL_BUCKET_KMERS_MAX: usize = 1 << 15;
/// A batch of halves ends with the neighbourhood in which it reaches this many k-mers.
const BATCH_KMERS: usize = 1 << 9;
/// A guess at the halves of a large bucket. It only sets how many partitions they are scattered to.
const HALVES_EXPECTED: u64 = 1 << 20;

/// Takes super-k-mers in the order of their buckets, and gives slices of counted k-mers to its sink.
pub struct KmerCounter<'a, S> {
    bucket: u32,
    /// The bucket's latest super-k-mers, and the number of their k-mers.
    super_kmers: Vec<(SuperKmer, u64)>,
    kmers: usize,
    is_large: bool,
    isolation: IsolationFilter,
    /// The halves of a large bucket's earlier super-k-mers. Each has its neighbourhood in place of its bucket. A
    /// [`Sorter`] adds up the weights of equal keys, and goes on into files when its memory is full.
    halves: Sorter<'a>,
    batch: KmerBatch<'a, S>,
}

impl<'a, S: SliceSink> KmerCounter<'a, S> {
    /// Uses a quarter of the workspace's memory. It rejects its input rather than count more than `kmers_left` k-mers
    /// of large buckets. A task's counters share that number, so that the outcome does not depend on how many they are.
    pub fn new(params: Params, kmers_left: &'a AtomicU64, workspace: &'a Workspace, sink: S) -> Self {
        let geometry = Geometry::new(params.k);
        let mut halves = Sorter::new(workspace.memory_bytes / 32 * 7, &workspace.scratch);
        halves.expect(HALVES_EXPECTED, SuperKmer::keys(0..2 << geometry.flank));
        let batch = KmerBatch {
            geometry,
            min_count: params.min_count,
            pending: CountedKmers::default(),
            index: KeyIndex::new(),
            totals: Vec::new(),
            overflow: Sorter::new(workspace.memory_bytes / 32, &workspace.scratch),
            has_overflowed: false,
            kmers_left,
            slicer: Slicer::new(geometry, sink),
        };
        Self {
            bucket: 0,
            super_kmers: Vec::new(),
            kmers: 0,
            is_large: false,
            isolation: IsolationFilter::new(),
            halves,
            batch,
        }
    }

    /// Buckets must come in order.
    #[inline(always)]
    pub fn add_super_kmer(&mut self, super_kmer: SuperKmer, weight: u64) -> Result<(), Fault> {
        if super_kmer.bucket != self.bucket {
            self.end_bucket()?;
            self.bucket = super_kmer.bucket;
        } else if self.kmers > SMALL_BUCKET_KMERS_MAX {
            self.split_super_kmers()?;
        }
        self.super_kmers.push((super_kmer, weight));
        self.kmers += super_kmer.len() as usize;
        Ok(())
    }

    /// Gives the sink all that it has. Only later buckets may follow.
    pub fn flush(&mut self) -> Result<&mut S, Fault> {
        self.end_bucket()?;
        self.batch.slicer.flush()
    }

    #[inline(never)]
    fn end_bucket(&mut self) -> Result<(), Fault> {
        if self.is_large {
            return self.end_large_bucket();
        }
        self.kmers = 0;
        let (super_kmers, batch) = (&self.super_kmers[..], &mut self.batch);
        let (geometry, min_count) = (batch.geometry, batch.min_count);
        cpu::fastest(
            #[inline(always)]
            || {
                let (overlapping, isolated) = self.isolation.divide(super_kmers, geometry);
                for (super_kmer, weight) in overlapping.iter().map(|&at| super_kmers[at as usize]) {
                    batch.pending.push_super_kmer(super_kmer, weight, geometry);
                }
                batch.end(self.bucket)?;
                batch.slicer.add(
                    self.bucket,
                    #[inline(always)]
                    |classes| {
                        for (super_kmer, weight) in isolated.iter().map(|&at| super_kmers[at as usize]) {
                            let class = &mut classes[usize::from(weight < min_count)];
                            class.isolated_paths.push(class.len() as u32);
                            class.push_super_kmer(super_kmer, weight, geometry);
                        }
                    },
                )
            },
        )?;
        self.super_kmers.clear();
        Ok(())
    }

    #[inline(never)]
    fn split_super_kmers(&mut self) -> Result<(), Fault> {
        (self.is_large, self.kmers) = (true, 0);
        let geometry = self.batch.geometry;
        for (super_kmer, weight) in self.super_kmers.drain(..) {
            let mut push = |half: SuperKmer| {
                self.halves
                    .push(SuperKmer { bucket: neighbourhood(half.head, geometry), ..half }.key(), weight)
            };
            match super_kmer.split_after(geometry.middle(), geometry) {
                Some([left, right]) => push(left).and_then(|()| push(right))?,
                None => push(super_kmer)?,
            }
        }
        Ok(())
    }

    fn end_large_bucket(&mut self) -> Result<(), Fault> {
        self.split_super_kmers()?;
        self.is_large = false;
        let (bucket, batch, mut neighbourhood) = (self.bucket, &mut self.batch, 0);
        cpu::fastest(
            #[inline(always)]
            || {
                self.halves.drain(
                    #[inline(always)]
                    |key, weight| {
                        let half = SuperKmer::from_key(key);
                        let is_new = std::mem::replace(&mut neighbourhood, half.bucket) != half.bucket;
                        if batch.pending.len() >= BATCH_KMERS || batch.has_overflowed {
                            batch.make_room(bucket, is_new, half.len() as usize)?;
                        }
                        batch.pending.push_super_kmer(half, weight, batch.geometry);
                        Ok(())
                    },
                )
            },
        )?;
        batch.make_room(bucket, true, 0)
    }
}

/// K-mers that are being counted together.
struct KmerBatch<'a, S> {
    geometry: Geometry,
    min_count: u64,
    /// As they came, repeats and all.
    pending: CountedKmers,
    index: KeyIndex<u16>,
    totals: Vec<u64>,
    /// The batch's earlier k-mers, if they were too many for the table.
    overflow: Sorter<'a>,
    has_overflowed: bool,
    /// How many more k-mers large buckets may have. It bounds the work that a lying mapper can cause, since a few
    /// bytes of its piece can decode to many k-mers.
    kmers_left: &'a AtomicU64,
    slicer: Slicer<S>,
}

impl<S: SliceSink> KmerBatch<'_, S> {
    /// In a large bucket, ends the batch if `may_end`, which is true between neighbourhoods. Otherwise it makes room
    /// for `kmers` more, by counting the pending k-mers into `overflow` if necessary.
    #[inline(never)]
    fn make_room(&mut self, bucket: u32, may_end: bool, kmers: usize) -> Result<(), Fault> {
        if !may_end && self.pending.len() + kmers <= SMALL_BUCKET_KMERS_MAX {
            return Ok(());
        }
        let spend = |left: u64| left.checked_sub(self.pending.len() as u64);
        let had_enough = self.kmers_left.fetch_update(Relaxed, Relaxed, spend).is_ok();
        require(had_enough, "it has more k-mers than the whole input")?;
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
    pending: &mut CountedKmers,
    index: &'a mut KeyIndex<u16>,
    totals: &'a mut Vec<u64>,
) -> Result<(&'a [u64], &'a [u64]), Fault> {
    let mut numbering = index.start(pending.len());
    // The index numbers distinct k-mers from 1, so `totals[0]` is unused.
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
fn classify(kmers: &[u64], counts: &[u64], min_count: u64, [solid, weak]: &mut [CountedKmers; 2]) {
    let (mut solids, mut weaks) = (solid.len(), weak.len());
    let new_solids = counts.iter().filter(|&&count| count >= min_count).count();
    for (class, new) in [(&mut *solid, new_solids), (&mut *weak, counts.len() - new_solids)] {
        class.note_seam();
        class.kmers.resize(class.len() + new + 1, Kmer(0));
        class.counts.resize(class.kmers.len(), 1);
    }
    let (solid_kmers, weak_kmers) = (&mut solid.kmers[..], &mut weak.kmers[..]);
    let solid_counts = &mut solid.counts[..solid_kmers.len()];
    // Otherwise every weak count is 1, which `resize` has written already.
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
