//! Chooses a model for each path, and writes a list of blocks.
//!
//! Paths that share the bases next to the anchor on one side meet in a slot of a small table, and the heaviest
//! keeps it. A path that keeps all of its slots is an original. Any other becomes a variant of a slot's keeper, if
//! the keeper is an original and that saves bits.

use std::hint::select_unpredictable;

use super::{
    BLOCK_KMERS_MAX, Class,
    counts::CountCode,
    gap_bits,
    variant::{self, Flanks},
};
use crate::{
    Params,
    format::{bits::BitWriter, shape},
    kmer::{Geometry, Paths, Segment, dna::mask},
};

/// Numbers the paths of two blocks.
const ID_BITS: u32 = BLOCK_KMERS_MAX.ilog2() + 1;
const ID_MASK: u64 = (1 << ID_BITS) - 1;
const SLOTS_PER_PATH: usize = 8;
/// Part of the format, as a collision changes which model is found. It costs no time, so it need not be secret.
const SLOT_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
/// A variant names its model, and an original's first window is cheaper for being sorted.
const SAVING_MIN: i32 = 8;

pub struct BlockWriter {
    geometry: Geometry,
    counts: CountCode,
    bits: BitWriter,
    /// The solid block's paths, if they serve as models, and then this block's.
    entries: Vec<Entry>,
    /// The merit and number of each slot's keeper. Slot 0 is for sides that are too short, and is never asked.
    keepers: Vec<u64>,
    originals: Vec<u32>,
    /// Each is its model's number above its own.
    variants: Vec<u64>,
    written: Vec<Segment>,
}

#[derive(Clone, Copy)]
struct Entry {
    flanks: Flanks,
    slots: [u32; 2],
    /// Where its counts start.
    counts_at: u32,
    /// Its place among the models, if it is one.
    model: u32,
    can_be_model: bool,
}

impl BlockWriter {
    pub fn new(params: Params, class: Class) -> Self {
        let (geometry, counts) = (Geometry::new(params.k), CountCode::new(class, params.min_count));
        let (bits, entries, keepers, originals, variants, written) = Default::default();
        Self { geometry, counts, bits, entries, keepers, originals, variants, written }
    }

    /// The last block's paths, in the order in which a reader gets them.
    pub fn written(&self) -> &[Segment] {
        &self.written
    }

    /// There is at least one path, and they are in the order of their first windows. `solid` is empty, or the
    /// paths of the last solid block of the same bucket.
    #[inline(always)]
    pub fn encode(&mut self, block: &Paths, solid: &[Segment]) -> &[u8] {
        self.compete(block, solid);
        self.choose(solid.len());
        let mut bits = std::mem::take(&mut self.bits);
        bits.put((!solid.is_empty()).into(), 1);
        bits.put_number(self.originals.len() as u64, 2);
        bits.put_number(self.variants.len() as u64, 2);
        self.written.clear();
        self.put_originals(&mut bits, block, solid.len());
        self.put_variants(&mut bits, block, solid.len());
        self.bits = bits;
        self.bits.take()
    }

    #[inline(always)]
    fn compete(&mut self, block: &Paths, solid: &[Segment]) {
        let slots = (SLOTS_PER_PATH * (solid.len() + block.paths.len())).next_power_of_two();
        self.keepers.clear();
        self.keepers.resize(slots + 1, 0);
        self.entries.clear();
        for &path in solid {
            // Of equals the first wins, so the solid block's originals are preferred to its variants.
            self.enter(path, u64::from(u32::MAX) << 5, 0, slots);
        }
        let mut counts_at = 0;
        for &path in &block.paths {
            let count = block.counts[counts_at as usize].min(u64::from(u32::MAX) - 1);
            self.enter(path, count << 5 | u64::from(path.more), counts_at, slots);
            counts_at += path.len();
        }
    }

    #[inline(always)]
    fn enter(&mut self, path: Segment, merit: u64, counts_at: u32, table_slots: usize) {
        let (flanks, id, mut slots) = (Flanks::of(path, self.geometry), self.entries.len(), [0; 2]);
        for (side, slot) in slots.iter_mut().enumerate() {
            let near = flanks.near(side, self.geometry);
            let hash =
                (2 * near.unwrap_or(0) + side as u64).wrapping_mul(SLOT_FACTOR) >> (64 - table_slots.ilog2());
            *slot = select_unpredictable(near.is_some(), hash as u32 + 1, 0);
            let keeper = &mut self.keepers[*slot as usize];
            *keeper = (*keeper).max(merit << ID_BITS | (ID_MASK - id as u64));
        }
        // Every path has enough bases on one side.
        let slots = [
            select_unpredictable(slots[0] == 0, slots[1], slots[0]),
            select_unpredictable(slots[1] == 0, slots[0], slots[1]),
        ];
        self.entries.push(Entry { flanks, slots, counts_at, model: id as u32, can_be_model: true });
    }

    #[inline(always)]
    fn choose(&mut self, solid: usize) {
        let (keepers, entries) = (&self.keepers[..], &mut self.entries[..]);
        let keeper = |slot: u32| (!keepers[slot as usize] & ID_MASK) as usize;
        for (id, entry) in entries.iter_mut().enumerate().skip(solid) {
            entry.can_be_model = (keeper(entry.slots[0]) == id) & (keeper(entry.slots[1]) == id);
        }
        self.originals.resize(entries.len() - solid, 0);
        self.variants.resize(entries.len() - solid, 0);
        let (mut originals, mut variants) = (0, 0);
        for id in solid..entries.len() {
            let entry = entries[id];
            let offer = |model: usize| {
                let usable = entries[model].can_be_model & (model != id);
                select_unpredictable(usable, entry.flanks.saving(entries[model].flanks), 0) << ID_BITS
                    | model as i32
            };
            let best = offer(keeper(entry.slots[0])).max(offer(keeper(entry.slots[1])));
            let is_variant = best >> ID_BITS >= SAVING_MIN;
            entries[id].model = (solid + originals) as u32;
            self.originals[originals] = id as u32;
            self.variants[variants] = (best as u64 & ID_MASK) << ID_BITS | id as u64;
            (originals, variants) =
                (originals + usize::from(!is_variant), variants + usize::from(is_variant));
        }
        self.originals.truncate(originals);
        self.variants.truncate(variants);
        self.variants.sort_unstable();
    }

    #[inline(always)]
    fn put_originals(&mut self, bits: &mut BitWriter, block: &Paths, solid: usize) {
        let (gap_bits, mut previous) = (gap_bits(mask(self.geometry.flank) + 1, self.originals.len()), 0);
        for &id in &self.originals {
            let path = block.paths[id as usize - solid];
            bits.put_gap(path.head.window() - std::mem::replace(&mut previous, path.head.window()), gap_bits);
            shape::put(bits, path, self.geometry);
            bits.put(path.tail, 2 * path.more);
            self.counts.put(
                bits,
                &block.counts[self.entries[id as usize].counts_at as usize..][..path.len() as usize],
            );
            self.written.push(path);
        }
    }

    #[inline(always)]
    fn put_variants(&mut self, bits: &mut BitWriter, block: &Paths, solid: usize) {
        let (gap_bits, mut previous) =
            (gap_bits((solid + self.originals.len()) as u64, self.variants.len()), 0);
        for &pair in &self.variants {
            let (id, model) = ((pair & ID_MASK) as usize, &self.entries[(pair >> ID_BITS) as usize]);
            let (path, entry) = (block.paths[id - solid], &self.entries[id]);
            bits.put_gap((model.model - std::mem::replace(&mut previous, model.model)).into(), gap_bits);
            shape::put(bits, path, self.geometry);
            variant::put(bits, entry.flanks, model.flanks);
            self.counts.put(bits, &block.counts[entry.counts_at as usize..][..path.len() as usize]);
            self.written.push(path);
        }
    }
}
