//! Adds up the k-mers of one bucket after another, and hands them on in blocks, solid apart from weak.
//!
//! Nearly every bucket is counted in a hash table that fits the processor's cache. One that does not goes through
//! a [`Sorter`], and is cut into blocks in an order that keeps neighbouring k-mers together. Which k-mers share a
//! block depends only on the k-mers and their counts.

use assay_kernel::{Fault, Room};

use super::index::Index;
use crate::{
    Params, cpu,
    format::{
        block::{BLOCK_KMERS_MAX, Class, Decoded},
        require,
    },
    kmer::{Counted, Geometry, Kmer, Segment, dna::mask},
    sorter::Sorter,
};

/// The distinct k-mers of one class in one bucket, in no particular order.
pub struct Block<'a> {
    pub bucket: u32,
    pub class: Class,
    pub kmers: &'a [Kmer],
    pub counts: &'a [u64],
    /// False if there were too many, and this is a stretch of them in [`block_order`].
    pub is_whole: bool,
}

impl<'a> Block<'a> {
    pub fn of(Counted { kmers, counts }: &'a Counted, bucket: u32, class: Class, is_whole: bool) -> Self {
        Self { bucket, class, kmers, counts, is_whole }
    }
}

pub trait BlockSink {
    fn take(&mut self, block: Block) -> Result<(), Fault>;
}

pub struct Counter<'a, S> {
    geometry: Geometry,
    min_count: u64,
    bucket: u32,
    /// The bucket's k-mers as they came, repeats and all.
    pending: Counted,
    index: Index,
    totals: Vec<u64>,
    classes: [Counted; 2],
    overflow: Sorter<'a>,
    has_overflowed: bool,
    /// How many more k-mers may overflow. A few hostile bytes can stand for many.
    allowance: u64,
    sink: S,
}

impl<'a, S: BlockSink> Counter<'a, S> {
    /// Takes a quarter of the room. It rejects its input rather than spill more than `kmers_max` k-mers.
    pub fn new(params: Params, kmers_max: u64, room: &'a Room, sink: S) -> Self {
        Self {
            geometry: Geometry::new(params.k),
            min_count: params.min_count,
            bucket: 0,
            pending: Counted::default(),
            index: Index::new(),
            totals: Vec::new(),
            classes: Default::default(),
            overflow: Sorter::new(room.memory_bytes / 4, &room.scratch),
            has_overflowed: false,
            allowance: kmers_max,
            sink,
        }
    }

    /// Buckets must come in order.
    #[inline(always)]
    pub fn add_segment(&mut self, segment: Segment, weight: u64) -> Result<(), Fault> {
        self.make_room(segment.bucket, segment.len() as usize)?;
        self.pending.push_segment(segment, weight, self.geometry);
        Ok(())
    }

    pub fn add_block(&mut self, block: &Decoded) -> Result<(), Fault> {
        self.make_room(block.bucket, block.kmers.len())?;
        self.pending.kmers.extend(&block.kmers);
        self.pending.counts.extend(&block.paths.counts);
        Ok(())
    }

    pub fn finish(mut self) -> Result<S, Fault> {
        self.end_bucket()?;
        Ok(self.sink)
    }

    #[inline(always)]
    fn make_room(&mut self, bucket: u32, kmers: usize) -> Result<(), Fault> {
        if bucket != self.bucket {
            assert!(bucket > self.bucket, "buckets come in order");
            self.end_bucket()?;
            self.bucket = bucket;
        } else if self.pending.len() + kmers > BLOCK_KMERS_MAX {
            self.overflow()?;
        }
        Ok(())
    }

    #[inline(never)]
    fn end_bucket(&mut self) -> Result<(), Fault> {
        let mut is_whole = [true; 2];
        if self.has_overflowed {
            is_whole = self.drain_overflow()?;
        } else {
            cpu::fastest(
                #[inline(always)]
                || self.count_pending(),
            )?;
        }
        for class in [Class::Solid, Class::Weak] {
            let (kmers, is_whole) = (&mut self.classes[class as usize], is_whole[class as usize]);
            if !kmers.is_empty() {
                self.sink.take(Block::of(kmers, self.bucket, class, is_whole))?;
                kmers.clear();
            }
        }
        Ok(())
    }

    /// Moves `pending` to `classes`, each k-mer once.
    #[inline(always)]
    fn count_pending(&mut self) -> Result<(), Fault> {
        let mut numbering = self.index.start(self.pending.len());
        self.totals.clear();
        self.totals.resize(self.pending.len() + 1, 0);
        let (totals, mut overflowed) = (&mut self.totals[..], false);
        for (kmer, count) in self.pending.iter() {
            let total = &mut totals[numbering.number(kmer.0)];
            let (sum, carry) = total.overflowing_add(count);
            (*total, overflowed) = (sum, overflowed | carry);
        }
        self.pending.clear();
        let (kmers, min_count) = (numbering.keys(), self.min_count);
        let counts = &totals[1..=kmers.len()];
        let [solid, weak] = &mut self.classes;
        // If the solid k-mers come first, as when a graph task has no others, the list need only be cut in two.
        let solids = counts.iter().filter(|&&count| count >= min_count).count();
        if counts[..solids].iter().fold(true, |all, &count| all & (count >= min_count)) {
            for (class, range) in [(solid, 0..solids), (weak, solids..counts.len())] {
                class.kmers.extend(kmers[range.clone()].iter().map(|&kmer| Kmer(kmer)));
                class.counts.extend(&counts[range]);
            }
        } else {
            select(kmers, counts, solid, |count| count >= min_count);
            select(kmers, counts, weak, |count| count < min_count);
        }
        require(!overflowed, "a count passes 64 bits")
    }

    #[cold]
    fn overflow(&mut self) -> Result<(), Fault> {
        self.has_overflowed = true;
        self.count_pending()?;
        for class in &mut self.classes {
            require(class.len() as u64 <= self.allowance, "it has more k-mers than the whole input")?;
            self.allowance -= class.len() as u64;
            for (kmer, count) in class.iter() {
                self.overflow.push(block_order(kmer, self.geometry), count)?;
            }
            class.clear();
        }
        Ok(())
    }

    /// Hands on every block but the last of each class. Returns, for each class, whether there was no other.
    #[cold]
    fn drain_overflow(&mut self) -> Result<[bool; 2], Fault> {
        self.overflow()?;
        self.has_overflowed = false;
        let mut is_whole = [true; 2];
        self.overflow.drain(|key, count| {
            let class = if count < self.min_count { Class::Weak } else { Class::Solid };
            let kmers = &mut self.classes[class as usize];
            if kmers.len() == BLOCK_KMERS_MAX {
                is_whole[class as usize] = false;
                self.sink.take(Block::of(kmers, self.bucket, class, false))?;
                kmers.clear();
            }
            kmers.push(Kmer::of_low_bits(key), count);
            Ok(())
        })?;
        Ok(is_whole)
    }
}

/// Writes every k-mer, and moves on only from those that are wanted, so that no branch depends on a count.
#[inline(always)]
fn select(kmers: &[u64], counts: &[u64], into: &mut Counted, wanted: impl Fn(u64) -> bool) {
    let total = counts.iter().filter(|&&count| wanted(count)).count();
    into.kmers.resize(total + 1, Kmer(0));
    into.counts.resize(total + 1, 0);
    let (into_kmers, into_counts, mut at) = (&mut into.kmers[..], &mut into.counts[..], 0);
    for (&kmer, &count) in kmers.iter().zip(counts) {
        (into_kmers[at], into_counts[at]) = (Kmer(kmer), count);
        at += usize::from(wanted(count));
    }
    into.kmers.pop();
    into.counts.pop();
}

/// The order in which a bucket that is too large for one block is cut.
#[inline(always)]
pub fn block_order(kmer: Kmer, geometry: Geometry) -> u128 {
    u128::from(neighbourhood(kmer, geometry)) << Kmer::BITS | u128::from(kmer.0)
}

/// The half flank next to the anchor, on the side where the k-mer has more bases. The k-mers of a junction all
/// have the same one, unless it is the junction at which the longer side changes.
#[inline(always)]
pub fn neighbourhood(kmer: Kmer, geometry: Geometry) -> u64 {
    let half = geometry.flank / 2;
    let leans_right = kmer.place() > half;
    let start = if leans_right { geometry.flank } else { half };
    u64::from(leans_right) << geometry.flank | kmer.window() >> (2 * (start - kmer.place())) & mask(half)
}
