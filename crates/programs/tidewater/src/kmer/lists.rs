//! Lists of k-mers and of paths, with their counts.

use super::{Geometry, Kmer, SPREAD, SuperKmer};

/// The fewest k-mers between two seams.
const SECTION_KMERS: usize = 1 << 9;

/// K-mers, and a count for each.
#[derive(Clone, Debug, Default)]
pub struct CountedKmers {
    pub kmers: Vec<Kmer>,
    pub counts: Vec<u64>,
    /// The list may end with whole paths that are known to meet no other k-mer. This is where each of those starts.
    pub isolated_paths: Vec<u32>,
    /// Some places in the list at which a new neighbourhood starts, and no earlier one comes again.
    pub seams: Vec<u32>,
}

impl CountedKmers {
    pub fn len(&self) -> usize {
        self.kmers.len()
    }

    pub fn is_empty(&self) -> bool {
        self.kmers.is_empty()
    }

    pub fn clear(&mut self) {
        self.kmers.clear();
        self.isolated_paths.clear();
        self.seams.clear();
        self.counts.clear();
    }

    pub fn truncate(&mut self, kmers: usize) {
        self.kmers.truncate(kmers);
        self.counts.truncate(kmers);
    }

    /// Says that the next k-mer starts a new neighbourhood, and that no earlier one comes again.
    #[inline(always)]
    pub fn note_seam(&mut self) {
        if self.len() >= self.seams.last().map_or(0, |&seam| seam as usize) + SECTION_KMERS {
            self.seams.push(self.len() as u32);
        }
    }

    #[inline(always)]
    pub fn push(&mut self, kmer: Kmer, count: u64) {
        self.kmers.push(kmer);
        self.counts.push(count);
    }

    #[inline(always)]
    pub fn push_super_kmer(&mut self, super_kmer: SuperKmer, weight: u64, geometry: Geometry) {
        append(&mut self.kmers, super_kmer.spread(geometry), super_kmer.len());
        append(&mut self.counts, [weight; SPREAD], super_kmer.len());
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
    pub paths: Vec<SuperKmer>,
    pub counts: Vec<u64>,
    /// Whether they are from one of several slices of their bucket.
    pub is_cut: bool,
}

impl Paths {
    pub fn clear(&mut self) {
        self.paths.clear();
        self.counts.clear();
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (SuperKmer, &[u64])> {
        let mut counts = &self.counts[..];
        self.paths
            .iter()
            .map(move |&path| (path, counts.split_off(..path.len() as usize).expect("a count each")))
    }
}
