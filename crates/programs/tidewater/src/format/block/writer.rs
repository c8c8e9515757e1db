//! Writes a block.

use super::{
    KmerClass, SLICE_KMERS,
    counts::CountCode,
    models::{ModelChooser, ORIGINAL},
};
use crate::{
    Params,
    format::{
        bits::{BitWriter, gap_bits},
        shape::ShapeCode,
        variant,
    },
    kmer::{Geometry, Paths, SuperKmer, dna::mask},
};

/// Enough bits to number the paths of a slice's two blocks.
const ID_BITS: u32 = SLICE_KMERS.ilog2() + 1;
const ID_MASK: u64 = (1 << ID_BITS) - 1;

/// Encodes the blocks of one class, and reuses its buffers.
pub struct BlockWriter {
    geometry: Geometry,
    counts: CountCode,
    /// For whole buckets, and for cut ones.
    shapes: [ShapeCode; 2],
    bits: BitWriter,
    models: ModelChooser,
    entries: Vec<PathOffsets>,
    originals: Vec<u32>,
    /// Each is its model's number above its own.
    variants: Vec<u64>,
    written: Vec<SuperKmer>,
}

/// Where a path's counts start, and how many originals come before it.
#[derive(Clone, Copy, Default)]
struct PathOffsets {
    counts_at: u32,
    originals_before: u32,
}

impl BlockWriter {
    pub fn new(params: Params, class: KmerClass) -> Self {
        let (geometry, counts) = (Geometry::new(params.k), CountCode::new(class, params.min_count));
        let (bits, entries, originals, variants, written) = Default::default();
        let shapes = [ShapeCode::whole(), ShapeCode::cut(geometry)];
        Self {
            geometry,
            counts,
            shapes,
            bits,
            models: ModelChooser::new(geometry),
            entries,
            originals,
            variants,
            written,
        }
    }

    /// The last block's paths, in the order in which a reader gets them.
    pub fn written(&self) -> &[SuperKmer] {
        &self.written
    }

    /// The paths are in the order of their first windows. For a weak block, `solid` is the paths of its slice's solid
    /// block.
    #[inline(always)]
    pub fn encode(&mut self, block: &Paths, solid: &[SuperKmer]) -> &[u8] {
        self.models.choose(block, solid);
        self.put_all(block, solid)
    }

    /// Quicker to write and to read, and longer: for a block that seldom leaves its machine.
    #[inline(always)]
    pub fn encode_without_variants(&mut self, block: &Paths) -> &[u8] {
        self.models.chosen.clear();
        self.models.chosen.resize(block.paths.len(), ORIGINAL);
        self.put_all(block, &[])
    }

    /// A lie that no tally shows: one path, if there is such a path, goes without its model.
    #[cfg(test)]
    pub fn encode_with_an_original(
        &mut self,
        block: &Paths,
        solid: &[SuperKmer],
        path: Option<usize>,
    ) -> &[u8] {
        self.models.choose(block, solid);
        path.and_then(|path| self.models.chosen.get_mut(path))
            .into_iter()
            .for_each(|model| *model = ORIGINAL);
        self.put_all(block, solid)
    }

    #[inline(always)]
    fn put_all(&mut self, block: &Paths, solid: &[SuperKmer]) -> &[u8] {
        self.written.clear();
        if block.paths.is_empty() {
            return &[];
        }
        self.divide(block);
        let mut bits = std::mem::take(&mut self.bits);
        bits.put(block.is_cut.into(), 1);
        bits.put_number(self.originals.len() as u64, 2);
        bits.put_number(self.variants.len() as u64, 2);
        self.put_originals(&mut bits, block);
        self.put_variants(&mut bits, block, solid.len());
        self.bits = bits;
        self.bits.take()
    }

    /// Lists the originals and the variants, with no branch on which a path is.
    #[inline(always)]
    fn divide(&mut self, block: &Paths) {
        self.entries.resize(block.paths.len(), PathOffsets::default());
        self.originals.resize(block.paths.len(), 0);
        self.variants.resize(block.paths.len(), 0);
        let (mut originals, mut counts_at) = (0, 0);
        for (id, (path, &model)) in block.paths.iter().zip(&self.models.chosen).enumerate() {
            self.entries[id] = PathOffsets { counts_at, originals_before: originals as u32 };
            self.originals[originals] = id as u32;
            self.variants[id - originals] = u64::from(model) << ID_BITS | id as u64;
            originals += usize::from(model == ORIGINAL);
            counts_at += path.len();
        }
        self.originals.truncate(originals);
        self.variants.truncate(block.paths.len() - originals);
        self.variants.sort_unstable();
    }

    #[inline(always)]
    fn put_originals(&mut self, bits: &mut BitWriter, block: &Paths) {
        let (gap_bits, mut previous) = (gap_bits(mask(self.geometry.flank) + 1, self.originals.len()), 0);
        for &id in &self.originals {
            let (path, entry) = (block.paths[id as usize], self.entries[id as usize]);
            bits.put_gap(path.head.window() - std::mem::replace(&mut previous, path.head.window()), gap_bits);
            self.shapes[usize::from(block.is_cut)].put(bits, path, self.geometry);
            bits.put(path.tail, 2 * path.more);
            self.counts.put(bits, &block.counts[entry.counts_at as usize..][..path.len() as usize]);
            self.written.push(path);
        }
    }

    #[inline(always)]
    fn put_variants(&mut self, bits: &mut BitWriter, block: &Paths, solid: usize) {
        let (gap_bits, mut previous) =
            (gap_bits((solid + self.originals.len()) as u64, self.variants.len()), 0);
        for &pair in &self.variants {
            let (id, model) = ((pair & ID_MASK) as usize, (pair >> ID_BITS) as usize);
            let (path, entry) = (block.paths[id], self.entries[id]);
            // A reader numbers only the paths that can be models.
            let place =
                model.min(solid) + self.entries[model.saturating_sub(solid)].originals_before as usize;
            bits.put_gap((place - std::mem::replace(&mut previous, place)) as u64, gap_bits);
            self.shapes[usize::from(block.is_cut)].put(bits, path, self.geometry);
            variant::put(bits, self.models.flanks(solid + id), self.models.flanks(model));
            self.counts.put(bits, &block.counts[entry.counts_at as usize..][..path.len() as usize]);
            self.written.push(path);
        }
    }
}
