//! Tallies the k-mers of super-k-mers. Nearly all of a job's items pass through here.
//!
//! Super-k-mers wait until there are enough of one length to go side by side through the cipher. So no lane is idle,
//! and no loop has a length that the processor must guess.

use assay_program::{LANES, Lanes, Tallier, Tally, TallyKey};

use crate::{
    cpu,
    format::super_kmers::super_kmer_bits_max,
    job::reducer_of,
    kmer::{FLANK_MAX, Geometry, Kmer, SuperKmer},
};

/// A tail and a bucket share a word.
const BUCKET_SHIFT: usize = 2 * FLANK_MAX;

/// Adds the k-mers of super-k-mers to the tallies of their reducers.
pub struct SuperKmerTallier {
    geometry: Geometry,
    reducers: u32,
    tallier: Tallier,
    /// One for each length, and how many of its lanes are in use.
    batches: Box<[Batch; FLANK_MAX + 1]>,
    used: [u8; FLANK_MAX + 1],
    weights_are_repeats: bool,
}

/// Super-k-mers of one length that wait for the cipher.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Batch {
    heads: [u64; LANES],
    tails_and_buckets: [u64; LANES],
    /// Nearly all are 1, and only the others are written. That keeps the batches within the fastest cache.
    weights: [u64; LANES],
    is_weighted: bool,
}

const ONES: [u64; LANES] = [1; _];

impl SuperKmerTallier {
    pub fn new(key: &TallyKey, reducers: u32, geometry: Geometry) -> Self {
        let batch = Batch { heads: [0; _], tails_and_buckets: [0; _], weights: ONES, is_weighted: false };
        let tallier = Tallier::new(key, reducers as usize);
        Self {
            geometry,
            reducers,
            tallier,
            batches: Box::new([batch; _]),
            used: [0; _],
            weights_are_repeats: false,
        }
    }

    /// Makes a weight count for as many [bits](Tally::bits) as that many super-k-mers without one would.
    pub fn of_repeats(self) -> Self {
        Self { weights_are_repeats: true, ..self }
    }

    /// Like [`add`](Self::add), where weights are common.
    #[inline(always)]
    pub fn add_weighted(&mut self, super_kmer: SuperKmer, weight: u64) {
        let more = super_kmer.more as usize;
        let (batch, lane) = (&mut self.batches[more], usize::from(self.used[more]) % LANES);
        (batch.weights[lane], batch.is_weighted) = (weight, true);
        self.add(super_kmer, 1);
    }

    #[inline(always)]
    pub fn add(&mut self, SuperKmer { bucket, head, more, tail }: SuperKmer, weight: u64) {
        let (batch, lane) = (&mut self.batches[more as usize], usize::from(self.used[more as usize]) % LANES);
        self.used[more as usize] = lane as u8 + 1;
        (batch.heads[lane], batch.tails_and_buckets[lane]) =
            (head.0, u64::from(bucket) << BUCKET_SHIFT | tail);
        if weight != 1 {
            (batch.weights[lane], batch.is_weighted) = (weight, true);
        }
        if lane == LANES - 1 {
            self.settle(more);
        }
    }

    pub fn finish(mut self) -> Vec<Tally> {
        (0..=self.geometry.flank).for_each(|more| self.settle(more));
        self.tallier.finish()
    }

    #[inline(never)]
    fn settle(&mut self, more: u32) {
        let (batch, used) = (&mut self.batches[more as usize], std::mem::take(&mut self.used[more as usize]));
        let weights = &if batch.is_weighted { &batch.weights } else { &ONES }[..used.into()];
        let lanes = FullBatch {
            batch,
            weights,
            more,
            reducers: self.reducers,
            geometry: self.geometry,
            weights_are_repeats: self.weights_are_repeats,
        };
        cpu::fastest(
            #[inline(always)]
            || self.tallier.add_lanes(&lanes),
        );
        if std::mem::take(&mut batch.is_weighted) {
            batch.weights = ONES;
        }
    }
}

/// A batch, as the tallier reads it.
struct FullBatch<'a> {
    batch: &'a Batch,
    weights: &'a [u64],
    weights_are_repeats: bool,
    more: u32,
    reducers: u32,
    geometry: Geometry,
}

impl Lanes for FullBatch<'_> {
    #[inline(always)]
    fn weights(&self) -> &[u64] {
        self.weights
    }

    #[inline(always)]
    fn length(&self) -> u32 {
        self.more + 1
    }

    #[inline(always)]
    fn kind(&self, lane: usize) -> u64 {
        self.batch.tails_and_buckets[lane] >> BUCKET_SHIFT
    }

    /// A k-mer takes no more than a flank's length of the tail, so the bucket above it does no harm.
    #[inline(always)]
    fn name(&self, lane: usize, index: u32) -> u64 {
        let (head, tail) = (Kmer(self.batch.heads[lane]), self.batch.tails_and_buckets[lane]);
        SuperKmer { bucket: 0, head, more: self.more, tail }.kmer(index, self.geometry).0
    }

    #[inline(always)]
    fn account(&self, lane: usize) -> u32 {
        reducer_of(self.kind(lane) as u32, self.reducers)
    }

    #[inline(always)]
    fn bits(&self, weight: u64) -> u64 {
        match self.weights_are_repeats {
            true => weight * super_kmer_bits_max(self.more, 1, self.geometry),
            false => super_kmer_bits_max(self.more, weight, self.geometry),
        }
    }
}
