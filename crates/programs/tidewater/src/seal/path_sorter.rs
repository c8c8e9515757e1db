//! Puts a bucket's paths in the order in which its shard is cut, and shows that no k-mer is in two of them.
//!
//! Paths are cut into *runs*, whose k-mers have one count and one [`neighbourhood`]. Those are sorted by only the first bits of that,
//! which takes one pass, and keeps each path's runs together for the linker. Equal k-mers then come in one batch, where they are
//! looked for. A batch that outgrows the cache has its k-mers sorted instead.

use assay_program::{Fault, Workspace};

use super::distinct::DistinctChecker;
use crate::{
    Params, cpu,
    format::require,
    kmer::{CountedKmers, Geometry, Kmer, Paths, SPREAD, SuperKmer, append},
    sorter::Sorter,
    stage::slicer::{neighbourhood, slice_order},
};

const TWICE: &str = "a k-mer occurs twice";
/// So many bits of a neighbourhood are sorted by. In the largest buckets of 20 TB, a few hundred k-mers share them.
const SORTED_BITS: u32 = 15;
/// A batch ends with the group of neighbourhoods in which it reaches this many k-mers.
const BATCH_KMERS: usize = 1 << 9;
const BATCH_KMERS_MAX: usize = 1 << 15;
/// A guess at the runs of a large bucket. It only sets how many partitions they are scattered to.
const RUNS_EXPECTED: u64 = 1 << 20;
/// Marks a k-mer with which a run must start.
const STARTS: u64 = 1 << 63;

/// K-mers that occur nowhere else in their bucket. They follow all earlier ones in [`slice_order`].
pub struct DistinctBatch<'a> {
    pub bucket: u32,
    /// The solid k-mers, and the weak ones.
    pub classes: &'a [CountedKmers; 2],
    /// Whether no earlier k-mer has a neighbourhood that one of these has.
    pub starts_neighbourhood: bool,
}

type Take<'a> = dyn FnMut(DistinctBatch) -> Result<(), Fault> + 'a;

/// Takes blocks in the order of their buckets. One serves many tasks, so that its memory is mapped only once.
pub struct PathSorter<'a> {
    /// The last bits of a neighbourhood, which are not sorted by.
    unsorted_bits: u32,
    /// A block's k-mers, and where each of its runs starts.
    kmers: Vec<Kmer>,
    starts: Vec<u32>,
    /// Each has its neighbourhood in place of its bucket.
    runs: Sorter<'a>,
    batch: Batch<'a>,
}

struct Batch<'a> {
    geometry: Geometry,
    min_count: u64,
    bucket: u32,
    /// The bucket's k-mers that have come in, and not gone out. A sorter gives equal keys only once, so then some are left.
    kmers_owed: u64,
    classes: [CountedKmers; 2],
    distinct: DistinctChecker,
    /// The batch's earlier k-mers, if it has grown too large.
    overflow: Sorter<'a>,
    has_overflowed: bool,
}

impl<'a> PathSorter<'a> {
    /// Uses a quarter of the workspace's memory.
    pub fn new(params: Params, workspace: &'a Workspace) -> Self {
        let geometry = Geometry::new(params.k);
        let unsorted_bits = (geometry.flank + 1).saturating_sub(SORTED_BITS);
        let mut runs = Sorter::new(workspace.memory_bytes / 32 * 7, &workspace.scratch);
        runs.expect(RUNS_EXPECTED, SuperKmer::keys(0..2 << geometry.flank));
        runs.sort_only_above(SuperKmer::keys(0..1 << unsorted_bits).end.ilog2());
        let batch = Batch {
            geometry,
            min_count: params.min_count,
            bucket: 0,
            kmers_owed: 0,
            classes: Default::default(),
            distinct: DistinctChecker::new(),
            overflow: Sorter::new(workspace.memory_bytes / 32, &workspace.scratch),
            has_overflowed: false,
        };
        Self { unsorted_bits, kmers: Vec::new(), starts: Vec::new(), runs, batch }
    }

    /// The block's paths are all of one bucket. If that is a new one, `take` first gets the last one's k-mers.
    pub fn add(&mut self, block: &Paths, take: &mut Take) -> Result<(), Fault> {
        let Some(&SuperKmer { bucket, .. }) = block.paths.first() else { return Ok(()) };
        if bucket != self.batch.bucket {
            self.end_bucket(take)?;
            self.batch.bucket = bucket;
        }
        self.batch.kmers_owed += block.counts.len() as u64;
        let geometry = self.batch.geometry;
        cpu::fastest(
            #[inline(always)]
            || {
                self.find_runs(block);
                for &[start, end] in self.starts.array_windows() {
                    let [first, last] = [start, end - 1].map(|at| Kmer(self.kmers[at as usize].0 & !STARTS));
                    let run = SuperKmer::between(neighbourhood(first, geometry), first, last, geometry);
                    self.runs.push(run.key(), block.counts[start as usize])?;
                }
                Ok(())
            },
        )
    }

    /// Hands over all that it has. Any bucket may follow.
    pub fn end_bucket(&mut self, take: &mut Take) -> Result<(), Fault> {
        let (batch, unsorted_bits, mut group) = (&mut self.batch, self.unsorted_bits, 0);
        cpu::fastest(
            #[inline(always)]
            || {
                self.runs.drain(
                    #[inline(always)]
                    |key, count| {
                        let run = SuperKmer::from_key(key);
                        let is_new = std::mem::replace(&mut group, run.bucket >> unsorted_bits) != group;
                        if is_new & (batch.has_overflowed | (batch.len() >= BATCH_KMERS)) {
                            batch.end(take)?;
                        } else if batch.len() >= BATCH_KMERS_MAX {
                            batch.overflow()?;
                        }
                        let class = &mut batch.classes[usize::from(count < batch.min_count)];
                        class.push_super_kmer(run, count, batch.geometry);
                        Ok(())
                    },
                )
            },
        )?;
        batch.end(take)?;
        require(batch.kmers_owed == 0, TWICE)
    }

    /// No branch depends on where a run ends, since that cannot be guessed.
    #[inline(always)]
    fn find_runs(&mut self, block: &Paths) {
        let geometry = self.batch.geometry;
        self.kmers.clear();
        for path in &block.paths {
            let mut kmers: [_; SPREAD] = path.spread(geometry);
            for kmer in &mut kmers {
                let starts = (kmer.place() == path.head.place()) | (kmer.place() == geometry.middle() + 1);
                kmer.0 |= if starts { STARTS } else { 0 };
            }
            append(&mut self.kmers, kmers, path.len());
        }
        self.starts.resize(self.kmers.len() + 1, 0);
        let (starts, mut found, mut previous) = (&mut self.starts[..], 0, 0);
        for (at, (kmer, &count)) in (0..).zip(self.kmers.iter().zip(&block.counts)) {
            starts[found] = at;
            found += usize::from(kmer.0 & STARTS | count ^ std::mem::replace(&mut previous, count) != 0);
        }
        starts[found] = self.kmers.len() as u32;
        self.starts.truncate(found + 1);
    }
}

impl Batch<'_> {
    #[inline(always)]
    fn len(&self) -> usize {
        self.classes[0].len() + self.classes[1].len()
    }

    #[cold]
    fn overflow(&mut self) -> Result<(), Fault> {
        self.has_overflowed = true;
        for class in &mut self.classes {
            class
                .iter()
                .try_for_each(|(kmer, count)| self.overflow.push(slice_order(kmer, self.geometry), count))?;
            class.clear();
        }
        Ok(())
    }

    #[inline(never)]
    fn end(&mut self, take: &mut Take) -> Result<(), Fault> {
        let mut starts_neighbourhood = true;
        let (bucket, min_count) = (self.bucket, self.min_count);
        if self.has_overflowed {
            self.overflow()?;
        }
        let Self { kmers_owed, classes, distinct, overflow, has_overflowed, .. } = self;
        let mut hand_over = |classes: &mut [CountedKmers; 2]| {
            distinct.kmers.clear();
            classes.iter().for_each(|class| distinct.kmers.extend(&class.kmers));
            *kmers_owed -= distinct.kmers.len() as u64;
            if distinct.kmers.is_empty() {
                return Ok(());
            }
            let are_distinct = cpu::fastest(
                #[inline(always)]
                || distinct.are_distinct(),
            );
            require(are_distinct, TWICE)?;
            take(DistinctBatch {
                bucket,
                classes,
                starts_neighbourhood: std::mem::take(&mut starts_neighbourhood),
            })?;
            classes.iter_mut().for_each(CountedKmers::clear);
            Ok(())
        };
        if std::mem::take(has_overflowed) {
            overflow.drain(|key, count| {
                let class = &mut classes[usize::from(count < min_count)];
                class.push(Kmer::of_low_bits(key), count);
                if class.len() >= BATCH_KMERS { hand_over(classes) } else { Ok(()) }
            })?;
        }
        hand_over(classes)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use assay_program::Scratch;
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;
    use crate::kmer::dna::mask;

    /// A path whose half flank on the left of the minimizer is zeros, but for the bits of `free`. So many may share a neighbourhood.
    fn path((first, more, left, right): (u32, u32, u64, u64), free: u64, geometry: Geometry) -> SuperKmer {
        let (flank, middle) = (geometry.flank, geometry.middle());
        let first = first % (flank + 1);
        let more = more % (flank + 1 - first);
        let left = left & (mask(middle) | (free & mask(middle)) << (2 * middle));
        let right = right & mask(flank);
        let bases = (u128::from(right) << (2 * flank) | u128::from(left)) >> (2 * first);
        let head = Kmer::new(first, bases as u64 & mask(flank), [first == 0, first + more == flank]);
        SuperKmer { bucket: 5, head, more, tail: (bases >> (2 * flank)) as u64 & mask(more) }
    }

    /// What comes out, if it is not refused. It panics unless batches come in order, and tell the truth about their neighbourhoods.
    fn sorted(
        paths: &[(SuperKmer, Vec<u64>)],
        params: Params,
        memory_bytes: usize,
    ) -> Option<Vec<(Kmer, u64)>> {
        let workspace = Workspace { memory_bytes, scratch: Scratch::unlimited(std::env::temp_dir()) };
        let (mut sorter, geometry) = (PathSorter::new(params, &workspace), Geometry::new(params.k));
        let (mut all, mut last) = (Vec::new(), None);
        let mut take = |DistinctBatch { classes: [solid, weak], starts_neighbourhood, .. }: DistinctBatch| {
            assert!(solid.counts.iter().all(|&it| it > 1) && weak.counts.iter().all(|&it| it == 1));
            let keys = || solid.kmers.iter().chain(&weak.kmers).map(|&kmer| slice_order(kmer, geometry));
            let shift = if starts_neighbourhood { Kmer::BITS } else { 0 };
            assert!(last.map(|it: u128| it >> shift) < keys().min().map(|it| it >> shift));
            last = keys().max();
            all.extend(solid.iter().chain(weak.iter()));
            Ok(())
        };
        for block in paths.chunks(1000) {
            let (paths, counts): (_, Vec<_>) = block.iter().cloned().unzip();
            sorter.add(&Paths { paths, counts: counts.concat(), is_cut: false }, &mut take).ok()?;
        }
        sorter.end_bucket(&mut take).ok()?;
        all.sort();
        Some(all)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn each_kmer_comes_out_in_order_and_none_may_go_in_twice(
            k in prop_oneof![3 => Just(31), 1 => (5..16u32).prop_map(|half| 2 * half + 1)],
            drawn in vec((any::<(u32, u32, u64, u64)>(), any::<u64>(), 0..70u32), 1..25_000),
            free in prop_oneof![Just(0), Just(0x3), Just(0xc_0003), Just(u64::MAX)],
            memory_bytes in prop_oneof![Just(0), Just(1 << 20), Just(1 << 28)],
            (repeated, from, place, is_whole) in any::<(Index, Index, Index, bool)>(),
        ) {
            let (params, geometry) = (Params { k, ..Params::default() }, Geometry::new(k));
            let (mut paths, mut truth) = (Vec::new(), BTreeMap::new());
            for (recipe, steps, shift) in drawn {
                let path = path(recipe, free, geometry);
                let count = |at: u32| (steps >> 2).checked_shr(shift).unwrap_or(0) + 1 + (steps >> (at / 3) & 1);
                if path.kmers(geometry).all(|kmer| !truth.contains_key(&kmer)) {
                    truth.extend(path.kmers(geometry).zip((0..).map(count)));
                    paths.push((path, Vec::from_iter((0..path.len()).map(count))));
                }
            }
            prop_assert!(sorted(&paths, params, memory_bytes) == Some(Vec::from_iter(truth)));

            let (path, counts) = repeated.get(&paths).clone();
            let kmer = path.kmer(from.index(counts.len()) as u32, geometry);
            let again = if is_whole { (path, counts) } else { (SuperKmer::between(5, kmer, kmer, geometry), vec![1]) };
            paths.insert(place.index(paths.len() + 1), again);
            prop_assert!(sorted(&paths, params, memory_bytes).is_none());
        }
    }
}
