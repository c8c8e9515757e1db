//! Cuts a bucket's counted k-mers into *slices*, so that no later step needs more than a few megabytes of memory.
//!
//! Nearly every bucket of a small job is one slice. At 20 TB a busy one has ten million k-mers. It is cut every
//! [`SLICE_KMERS`] k-mers of both classes together, in [`slice_order`]. That order keeps most k-mers of a locus with
//! each other and with their errors, so a slice's weak k-mers can be written as variants of its solid ones. Which
//! k-mers share a slice depends on the k-mers alone.

use std::ops::RangeInclusive;

use assay_program::Fault;

use crate::{
    format::block::SLICE_KMERS,
    kmer::{CountedKmers, Geometry, Kmer, SuperKmer, dna::mask},
};

/// Distinct k-mers of one bucket, in no particular order.
pub struct BucketSlice<'a> {
    pub bucket: u32,
    /// The solid k-mers, and the weak ones.
    pub classes: &'a [CountedKmers; 2],
    /// Whether the bucket has other slices.
    pub is_cut: bool,
}

/// Writes slices: into a table, or into a shard.
pub trait SliceSink {
    fn take(&mut self, slice: BucketSlice) -> Result<(), Fault>;
}

/// Gathers counted k-mers, and gives them to its sink a slice at a time.
pub struct Slicer<S> {
    geometry: Geometry,
    bucket: u32,
    /// The slice that is being filled, and what does not fit in it.
    classes: [CountedKmers; 2],
    surplus: [CountedKmers; 2],
    is_cut: bool,
    keys: Vec<u128>,
    sink: S,
}

impl<S: SliceSink> Slicer<S> {
    pub fn new(geometry: Geometry, sink: S) -> Self {
        let (classes, surplus, keys) = Default::default();
        Self { geometry, bucket: 0, classes, surplus, is_cut: false, keys, sink }
    }

    /// Lets `fill` append a batch of up to [`SLICE_KMERS`] k-mers to the two classes. A batch may be in any order, but
    /// must follow the earlier ones: in a later bucket, or else later in [`slice_order`], unless the bucket is too
    /// small to be cut.
    #[inline(always)]
    pub fn add(&mut self, bucket: u32, fill: impl FnOnce(&mut [CountedKmers; 2])) -> Result<(), Fault> {
        if bucket != self.bucket {
            assert!(bucket > self.bucket, "buckets come in order");
            self.end_bucket()?;
            self.bucket = bucket;
        }
        let starts = [self.classes[0].len(), self.classes[1].len()];
        fill(&mut self.classes);
        if self.classes[0].len() + self.classes[1].len() > SLICE_KMERS { self.cut(starts) } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<S, Fault> {
        self.end_bucket()?;
        Ok(self.sink)
    }

    /// Gives the sink all that it has. Only later buckets may follow.
    pub fn flush(&mut self) -> Result<&mut S, Fault> {
        self.end_bucket()?;
        Ok(&mut self.sink)
    }

    fn end_bucket(&mut self) -> Result<(), Fault> {
        let is_cut = std::mem::take(&mut self.is_cut);
        if self.classes.iter().any(|class| !class.is_empty()) {
            self.sink.take(BucketSlice { bucket: self.bucket, classes: &self.classes, is_cut })?;
        }
        self.classes.iter_mut().for_each(CountedKmers::clear);
        Ok(())
    }

    /// Hands on a full slice. Only the last batch, which begins at `starts`, has to be compared.
    #[inline(never)]
    fn cut(&mut self, starts: [usize; 2]) -> Result<(), Fault> {
        let geometry = self.geometry;
        self.keys.clear();
        for (class, start) in self.classes.iter().zip(starts) {
            self.keys.extend(class.kmers[start..].iter().map(|&kmer| slice_order(kmer, geometry)));
        }
        let first_of_surplus = *self.keys.select_nth_unstable(SLICE_KMERS - starts[0] - starts[1]).1;
        for ((class, surplus), start) in self.classes.iter_mut().zip(&mut self.surplus).zip(starts) {
            let mut kept = start;
            for at in start..class.len() {
                let (kmer, count) = (class.kmers[at], class.counts[at]);
                if slice_order(kmer, geometry) < first_of_surplus {
                    (class.kmers[kept], class.counts[kept], kept) = (kmer, count, kept + 1);
                } else {
                    surplus.push(kmer, count);
                }
            }
            class.truncate(kept);
        }
        self.is_cut = true;
        self.sink.take(BucketSlice { bucket: self.bucket, classes: &self.classes, is_cut: true })?;
        std::mem::swap(&mut self.classes, &mut self.surplus);
        self.surplus.iter_mut().for_each(CountedKmers::clear);
        Ok(())
    }
}

/// The order in which a large bucket is cut.
#[inline(always)]
pub fn slice_order(kmer: Kmer, geometry: Geometry) -> u128 {
    u128::from(neighbourhood(kmer, geometry)) << Kmer::BITS | u128::from(kmer.0)
}

/// The first and the last of these paths' k-mers in [`slice_order`].
pub fn span<'a>(paths: impl IntoIterator<Item = &'a SuperKmer>, geometry: Geometry) -> RangeInclusive<u128> {
    let (mut first, mut last) = (u128::MAX, 0);
    for &path in paths {
        // Few paths have a neighbourhood that could move the span.
        let [least, most] = neighbourhoods(path, geometry);
        if least <= first >> Kmer::BITS || most >= last >> Kmer::BITS {
            for key in path.kmers(geometry).map(|kmer| slice_order(kmer, geometry)) {
                (first, last) = (first.min(key), last.max(key));
            }
        }
    }
    first..=last
}

/// A path's neighbourhoods are those of its two ends, the lesser first.
#[inline(always)]
pub fn neighbourhoods(path: SuperKmer, geometry: Geometry) -> [u128; 2] {
    [0, path.more].map(|at| u128::from(neighbourhood(path.kmer(at, geometry), geometry)))
}

/// A k-mer's *neighbourhood*: the half flank next to the minimizer on its longer side, and which side that is.
///
/// Equal k-mers have the same one. So do all of a path's k-mers up to the middle place, and all of them after it.
#[inline(always)]
pub fn neighbourhood(kmer: Kmer, geometry: Geometry) -> u32 {
    let middle = geometry.middle();
    let leans_right = kmer.place() > middle;
    let start = if leans_right { geometry.flank } else { middle };
    (u64::from(leans_right) << geometry.flank | kmer.window() >> (2 * (start - kmer.place())) & mask(middle))
        as u32
}
