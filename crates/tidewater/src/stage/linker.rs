//! Joins a block's k-mers into paths. The paths, and their order, depend only on the k-mers and their counts.
//!
//! The k-mers mostly come in the order in which they overlap. So a quick pass finds *stretches* that certainly
//! stay together, and only the junctions between stretches are looked up. That pass can change no path.

use std::{hint::select_unpredictable, ops::Range};

use super::{
    counter::{Block, neighbourhood},
    index::Index,
    stretches::Stretches,
};
use crate::{
    format::block::BLOCK_KMERS_MAX,
    kmer::{Geometry, Kmer, Paths, SPREAD, Segment, Side, append},
};

/// A stretch's number, from one, fits in this many bits. Zero stands for none.
const ID_BITS: u32 = BLOCK_KMERS_MAX.ilog2() + 1;
const ID_MASK: u64 = (1 << ID_BITS) - 1;

/// When a path goes on through a junction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    /// The commonest k-mer on the left continues as the commonest on the right. An error that branches off does
    /// not break the true path, so this takes the fewest bytes.
    Heaviest,
    /// Only if it has one k-mer on each side. The paths are then pieces of unitigs.
    Unbranched,
}

/// The k-mer that may leave one junction and the one that may enter it: each a number, under its merit.
#[derive(Clone, Copy, Default)]
pub struct Meeting([u64; 2]);

impl Meeting {
    /// Considers a k-mer that has this junction on its `side`. Its `id` is not zero.
    #[inline(always)]
    pub fn offer(&mut self, rule: Rule, side: Side, id: u32, kmer: Kmer, count: u64, geometry: Geometry) {
        let (chosen, far) = (&mut self.0[side as usize], side.other());
        *chosen = match rule {
            Rule::Heaviest => {
                let tie_break = kmer.base_at(far, geometry) << 1 | u64::from(kmer.is_foreign(far));
                (*chosen).max((count.min(u32::MAX.into()) << 3 | tie_break) << ID_BITS | u64::from(id))
            }
            // A second k-mer leaves a mark, but no number.
            Rule::Unbranched => select_unpredictable(*chosen == 0, id.into(), 1 << ID_BITS),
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

/// In a block that is part of a bucket, a junction may have further k-mers in another, so it cannot be known to
/// be unbranched. Given the block's first and last k-mers, this tells which k-mers enter such a junction.
pub fn closed_junctions(outermost: [Kmer; 2], geometry: Geometry) -> impl Fn(Kmer) -> bool {
    let shared = outermost.map(|kmer| neighbourhood(kmer, geometry));
    move |kmer| kmer.place() == geometry.flank / 2 || shared.contains(&neighbourhood(kmer, geometry))
}

pub struct Linker {
    geometry: Geometry,
    stretches: Stretches,
    index: Index,
    junctions: Vec<Meeting>,
    /// For each stretch, its two junctions.
    ends: Vec<[u32; 2]>,
    starts: Vec<u64>,
    paths: Paths,
}

impl Linker {
    pub fn new(geometry: Geometry) -> Self {
        let (junctions, ends, starts, paths) = Default::default();
        Self { geometry, stretches: Stretches::new(), index: Index::new(), junctions, ends, starts, paths }
    }

    #[inline(always)]
    pub fn link(&mut self, block: &Block, rule: Rule) -> &Paths {
        let kmers = block.kmers;
        if rule == Rule::Unbranched && !block.is_whole {
            self.stretches.singly(kmers.len());
            self.meet(block, rule);
            self.close_incomplete_junctions(kmers);
        } else {
            self.stretches.find(kmers, self.geometry);
            self.meet(block, rule);
        }
        self.find_starts(kmers);
        self.walk(block);
        &self.paths
    }

    #[inline(always)]
    fn meet(&mut self, block: &Block, rule: Rule) {
        let stretches = self.stretches.iter();
        let mut numbering = self.index.start(2 * stretches.len());
        self.junctions.clear();
        self.junctions.resize(2 * stretches.len() + 1, Meeting::default());
        self.ends.resize(stretches.len(), [0; 2]);
        let (geometry, junctions) = (self.geometry, &mut self.junctions[..]);
        let (kmers, counts) = (block.kmers, block.counts);
        for ((id, Range { start, end }), ends) in (1..).zip(stretches).zip(&mut self.ends) {
            for (at, side) in [(start, Side::Left), (end - 1, Side::Right)] {
                let junction = numbering.number(kmers[at].junction(side, geometry));
                junctions[junction].offer(rule, side, id, kmers[at], counts[at], geometry);
                ends[side as usize] = junction as u32;
            }
        }
    }

    #[cold]
    fn close_incomplete_junctions(&mut self, kmers: &[Kmer]) {
        let is_closed = closed_junctions([kmers[0], kmers[kmers.len() - 1]], self.geometry);
        for (&kmer, ends) in kmers.iter().zip(&self.ends) {
            if is_closed(kmer) {
                self.junctions[ends[Side::Right as usize] as usize] = Meeting::default();
            }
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
        self.starts.sort_unstable();
    }

    #[inline(always)]
    fn walk(&mut self, block: &Block) {
        let (kmers, counts) = (block.kmers, block.counts);
        self.paths.clear();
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
            self.paths.paths.push(Segment::between(block.bucket, first, last, self.geometry));
        }
    }
}
