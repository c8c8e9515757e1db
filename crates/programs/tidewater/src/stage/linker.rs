//! Joins a block's k-mers into paths. The paths, and their order, depend only on the k-mers and their counts.
//!
//! The k-mers mostly come in the order in which they overlap. So a quick pass finds *stretches* that certainly
//! stay together, and only the junctions between stretches are looked up. That pass can change no path.

use std::{hint::select_unpredictable, ops::Range};

use super::{
    index::KeyIndex,
    slicer::{BucketSlice, neighbourhood},
    stretches::Stretches,
};
use crate::{
    cpu,
    format::block::{KmerClass, SLICE_KMERS},
    kmer::{CountedKmers, Geometry, Kmer, Paths, SPREAD, Side, SuperKmer, append},
    sorter::radix,
};

/// A stretch's number, from one, fits in this many bits. Zero stands for none.
const ID_BITS: u32 = SLICE_KMERS.ilog2() + 1;
const ID_MASK: u64 = (1 << ID_BITS) - 1;

/// When a path goes on through a junction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkRule {
    /// For tables. The commonest k-mer on the left continues as the commonest on the right. An error that branches off
    /// does not break the true path, so this takes the fewest bytes.
    Heaviest,
    /// For shards. A path goes on only where there is exactly one k-mer on each side, so it is a piece of a unitig.
    Unbranched,
}

/// The best k-mer so far on each side of one junction. Each is its score in the high bits, and its number in the low.
#[derive(Clone, Copy, Default)]
pub struct LinkCandidates([u64; 2]);

impl LinkCandidates {
    /// Considers a k-mer that has this junction on its `side`. Its `id` is not zero.
    #[inline(always)]
    pub fn offer(&mut self, rule: LinkRule, side: Side, id: u32, kmer: Kmer, count: u64, geometry: Geometry) {
        let (chosen, far) = (&mut self.0[side as usize], side.other());
        *chosen = match rule {
            LinkRule::Heaviest => {
                let tie_break = kmer.base_at(far, geometry) << 1 | u64::from(kmer.is_foreign(far));
                (*chosen).max((count.min(u32::MAX.into()) << 3 | tie_break) << ID_BITS | u64::from(id))
            }
            // A second k-mer leaves a mark, but no number.
            LinkRule::Unbranched => select_unpredictable(*chosen == 0, id.into(), 1 << ID_BITS),
        };
    }

    /// The numbers of the k-mers by which a path enters and leaves, if one goes through.
    pub fn link(self) -> Option<(u32, u32)> {
        let [leaves, enters] = self.ids();
        (enters != 0 && leaves != 0).then_some((enters as u32, leaves as u32))
    }

    #[inline(always)]
    fn ids(self) -> [u64; 2] {
        [self.0[0] & ID_MASK, self.0[1] & ID_MASK]
    }
}

/// Tells which k-mers of a slice enter a *closed* junction, given the slice's first and last neighbourhoods.
///
/// A closed junction may have further k-mers in another slice of its bucket. So it cannot be known to be unbranched,
/// and a shard's paths must end there.
#[inline(always)]
pub fn closed_junctions(outermost: [u32; 2], geometry: Geometry) -> impl Fn(Kmer) -> bool {
    move |kmer| {
        let neighbourhood = neighbourhood(kmer, geometry);
        (kmer.place() == geometry.middle())
            | (neighbourhood == outermost[0])
            | (neighbourhood == outermost[1])
    }
}

/// The buffers for joining k-mers into paths.
pub struct Linker {
    geometry: Geometry,
    stretches: Stretches,
    index: KeyIndex<u32>,
    junctions: Vec<LinkCandidates>,
    /// For each stretch, its two junctions.
    ends: Vec<[u32; 2]>,
    starts: Vec<u64>,
    spare: Vec<u64>,
    paths: Paths,
}

impl Linker {
    pub fn new(geometry: Geometry) -> Self {
        let (junctions, ends, starts, spare, paths) = Default::default();
        let (stretches, index) = (Stretches::new(), KeyIndex::new());
        Self { geometry, stretches, index, junctions, ends, starts, spare, paths }
    }

    /// The paths of one class of a slice.
    pub fn link(&mut self, slice: &BucketSlice, class: KmerClass, rule: LinkRule) -> &Paths {
        let block = &slice.classes[class as usize];
        self.paths.clear();
        self.paths.is_cut = slice.is_cut;
        if !block.is_empty() {
            cpu::fastest(
                #[inline(always)]
                || {
                    self.join(block, rule);
                    self.find_starts(&block.kmers);
                    self.walk(slice.bucket, block);
                },
            );
        }
        &self.paths
    }

    /// Finds the stretches, and which of them meet.
    #[inline(always)]
    fn join(&mut self, block: &CountedKmers, rule: LinkRule) {
        let (kmers, geometry) = (&block.kmers[..], self.geometry);
        if rule == LinkRule::Heaviest || !self.paths.is_cut {
            self.stretches.find(block, geometry, None::<fn(_) -> _>);
            return self.meet(block, rule);
        }
        let neighbourhoods = kmers.iter().map(|&kmer| neighbourhood(kmer, geometry));
        let outermost = neighbourhoods.fold([u32::MAX, 0], |[least, most], it| [least.min(it), most.max(it)]);
        let is_closed = closed_junctions(outermost, geometry);
        self.stretches.find(block, geometry, Some(&is_closed));
        self.meet(block, rule);
        for (stretch, ends) in self.stretches.iter().zip(&self.ends) {
            if is_closed(kmers[stretch.end - 1]) {
                self.junctions[ends[Side::Right as usize] as usize] = LinkCandidates::default();
            }
        }
    }

    #[inline(always)]
    fn meet(&mut self, block: &CountedKmers, rule: LinkRule) {
        self.junctions.clear();
        self.ends.resize(self.stretches.iter().len(), [0; 2]);
        let (geometry, kmers, counts) = (self.geometry, &block.kmers[..], &block.counts[..]);
        for section in self.stretches.sections() {
            let mut numbering = self.index.start(2 * section.len());
            let earlier = self.junctions.len();
            self.junctions.resize(earlier + 2 * section.len() + 1, LinkCandidates::default());
            let junctions = &mut self.junctions[earlier..];
            let stretches = (section.start as u32 + 1..).zip(self.stretches.among(section.clone()));
            for ((id, Range { start, end }), ends) in stretches.zip(&mut self.ends[section]) {
                for (at, side) in [(start, Side::Left), (end - 1, Side::Right)] {
                    let junction = numbering.number(kmers[at].junction(side, geometry));
                    junctions[junction].offer(rule, side, id, kmers[at], counts[at], geometry);
                    ends[side as usize] = (earlier + junction) as u32;
                }
            }
            self.junctions.truncate(earlier + 1 + numbering.keys().len());
        }
    }

    #[inline(always)]
    fn find_starts(&mut self, kmers: &[Kmer]) {
        self.starts.resize(self.ends.len(), 0);
        let (junctions, starts, mut found) = (&self.junctions[..], &mut self.starts[..], 0);
        for ((id, stretch), ends) in (1..).zip(self.stretches.iter()).zip(&self.ends) {
            let [leaves, enters] = junctions[ends[Side::Left as usize] as usize].ids();
            starts[found] = kmers[stretch.start].by_window() << ID_BITS | id;
            found += usize::from((leaves != id) | (enters == 0));
        }
        self.starts.truncate(found);
        radix::sort(&mut self.starts, &mut self.spare);
    }

    #[inline(always)]
    fn walk(&mut self, bucket: u32, block: &CountedKmers) {
        let (kmers, counts) = (&block.kmers[..], &block.counts[..]);
        for start in &self.starts {
            let mut id = start & ID_MASK;
            let first = kmers[self.stretches.get(id as usize - 1).start];
            let last = loop {
                let stretch = self.stretches.get(id as usize - 1);
                match counts[stretch.start..].first_chunk::<SPREAD>() {
                    Some(&counts) => append(&mut self.paths.counts, counts, stretch.len() as u32),
                    None => self.paths.counts.extend(&counts[stretch.clone()]),
                }
                let [leaves, enters] =
                    self.junctions[self.ends[id as usize - 1][Side::Right as usize] as usize].ids();
                if (enters != id) | (leaves == 0) {
                    break kmers[stretch.end - 1];
                }
                id = leaves;
            };
            self.paths.paths.push(SuperKmer::between(bucket, first, last, self.geometry));
        }
    }
}
