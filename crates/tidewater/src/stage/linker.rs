//! Joins a block's k-mers into paths. The paths, and their order, depend only on the k-mers and their counts.

use std::hint::select_unpredictable;

use super::{
    counter::{Block, neighbourhood},
    index::Index,
};
use crate::{
    format::block::{BLOCK_KMERS_MAX, Paths},
    kmer::{Geometry, Kmer, Segment, Side},
};

/// A k-mer's position in its block, plus one, fits in this many bits. Zero stands for none.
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

pub struct Linker {
    geometry: Geometry,
    index: Index,
    /// For each junction, and each side of the k-mers that meet it, the one that may go on.
    junctions: Vec<[u64; 2]>,
    /// For each k-mer, its two junctions.
    ends: Vec<[u32; 2]>,
    successors: Vec<u32>,
    starts: Vec<u64>,
    paths: Paths,
}

impl Linker {
    pub fn new(geometry: Geometry) -> Self {
        let (junctions, ends, successors, starts, paths) = Default::default();
        Self { geometry, index: Index::new(), junctions, ends, successors, starts, paths }
    }

    #[inline(always)]
    pub fn link(&mut self, block: &Block, rule: Rule) -> &Paths {
        self.meet(block, rule);
        if rule == Rule::Unbranched && !block.is_whole {
            self.close_incomplete_junctions(&block.kmers.kmers);
        }
        self.find_starts(&block.kmers.kmers);
        self.walk(block);
        &self.paths
    }

    #[inline(always)]
    fn meet(&mut self, block: &Block, rule: Rule) {
        let mut numbering = self.index.start(2 * block.kmers.len());
        self.junctions.clear();
        self.junctions.resize(2 * block.kmers.len() + 1, [0; 2]);
        self.ends.resize(block.kmers.len(), [0; 2]);
        let (geometry, junctions) = (self.geometry, &mut self.junctions[..]);
        for ((id, (kmer, count)), ends) in (1..).zip(block.kmers.iter()).zip(&mut self.ends) {
            for (side, far) in [(Side::Left, Side::Right), (Side::Right, Side::Left)] {
                let junction = numbering.number(kmer.junction(side, geometry));
                let chosen = &mut junctions[junction][side as usize];
                *chosen = match rule {
                    Rule::Heaviest => {
                        let tie_break = kmer.base_at(far, geometry) << 1 | u64::from(kmer.is_foreign(far));
                        (*chosen).max((count.min(u32::MAX.into()) << 3 | tie_break) << ID_BITS | id)
                    }
                    // A second k-mer leaves a mark, but no id.
                    Rule::Unbranched => select_unpredictable(*chosen == 0, id, 1 << ID_BITS),
                };
                ends[side as usize] = junction as u32;
            }
        }
    }

    /// A junction may have further k-mers in another block, so it cannot be known to be unbranched.
    #[cold]
    fn close_incomplete_junctions(&mut self, kmers: &[Kmer]) {
        let shared = [kmers[0], kmers[kmers.len() - 1]].map(|kmer| neighbourhood(kmer, self.geometry));
        for (&kmer, ends) in kmers.iter().zip(&self.ends) {
            if kmer.place() == self.geometry.flank / 2 || shared.contains(&neighbourhood(kmer, self.geometry))
            {
                self.junctions[ends[Side::Right as usize] as usize] = [0; 2];
            }
        }
    }

    #[inline(always)]
    fn find_starts(&mut self, kmers: &[Kmer]) {
        self.successors.resize(kmers.len(), 0);
        self.starts.resize(kmers.len(), 0);
        let chosen = |junction: u32| {
            let [leaves, enters] = self.junctions[junction as usize];
            [leaves & ID_MASK, enters & ID_MASK]
        };
        let mut starts = 0;
        for (((id, kmer), ends), successor) in (1..).zip(kmers).zip(&self.ends).zip(&mut self.successors) {
            let [left, right] = [chosen(ends[0]), chosen(ends[1])];
            *successor = select_unpredictable(right[1] == id, right[0] as u32, 0);
            // The window first, for the sake of the gaps between windows.
            self.starts[starts] = (kmer.window() << 7 | kmer.0 >> 40) << ID_BITS | id;
            starts += usize::from((left[0] != id) | (left[1] == 0));
        }
        self.starts.truncate(starts);
        self.starts.sort_unstable();
    }

    #[inline(always)]
    fn walk(&mut self, block: &Block) {
        let (kmers, counts) = (&block.kmers.kmers, &block.kmers.counts);
        self.paths.paths.clear();
        self.paths.counts.resize(counts.len(), 0);
        let (successors, mut ordered) = (&self.successors[..], self.paths.counts.iter_mut());
        for start in &self.starts {
            let mut at = (start & ID_MASK) as usize - 1;
            let first = kmers[at];
            for count in &mut ordered {
                *count = counts[at];
                let Some(next) = successors[at].checked_sub(1) else { break };
                at = next as usize;
            }
            // A path is at most two windows long, so its first and last k-mers hold all of its bases.
            let last = kmers[at];
            self.paths.paths.push(Segment {
                bucket: block.bucket,
                first: first.place(),
                last: last.place(),
                foreign: [first.is_foreign(Side::Left), last.is_foreign(Side::Right)],
                bases: u128::from(first.window())
                    | u128::from(last.window()) << (2 * (last.place() - first.place())),
            });
        }
    }
}
