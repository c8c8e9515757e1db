//! Chooses, for each path of a block, a similar path to write it as a variant of: its *model*.
//!
//! Comparing all pairs would be too slow. Instead each path is hashed into two slots of a small table, by the bases
//! next to the minimizer on its left and on its right. In each slot the path with the highest count wins. A path that
//! wins both of its slots is an *original*, and is written in full. Any other becomes a variant of a slot's winner, if
//! that winner is an original and the variant is shorter.
//!
//! The choice does not depend on the order in which the paths come, so the seal can make it again and compare.

use std::hint::select_unpredictable as select;

use crate::{
    format::variant::Flanks,
    kmer::{Geometry, Kmer, Paths, SuperKmer},
};

/// In place of a model's number.
pub const ORIGINAL: u32 = u32::MAX;

/// How many bases next to the minimizer choose a slot, in a bucket that is one slice.
const NEAR_BASES: u32 = 6;
/// The same in a cut bucket, on a path's shorter side. On its longer one it takes the whole neighbourhood, because the
/// paths of a slice have much of that in common.
const NEAR_BASES_IF_CUT: u32 = 7;
const SLOTS_PER_PATH: usize = 8;
/// Part of the format, as a collision changes which model is found. It costs no time, so it need not be secret.
const SLOT_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
/// A variant names its model, and an original's first window is cheaper for being sorted.
const SAVING_MIN: i32 = 8;
/// The highest count that fits in a score, beside a length and a k-mer. One above it is kept for a solid block's paths.
const COUNT_MAX: u64 = (1 << 12) - 2;

/// The buffers for choosing models. Paths are numbered from those of the slice's solid block, if they serve as models,
/// on to this block's.
pub struct ModelChooser {
    geometry: Geometry,
    entries: Vec<Candidate>,
    /// One more than the number of each slot's winner. Slot 0 is for sides that are too short, and is never asked.
    winners: Vec<u32>,
    losers: Vec<u32>,
    /// What `choose` last returned.
    pub(super) chosen: Vec<u32>,
}

/// One path, as it competes for its slots.
#[derive(Clone, Copy, Default)]
struct Candidate {
    flanks: Flanks,
    score: u64,
    slots: [u32; 2],
    can_be_model: bool,
}

impl ModelChooser {
    pub fn new(geometry: Geometry) -> Self {
        Self { geometry, entries: Vec::new(), winners: Vec::new(), losers: Vec::new(), chosen: Vec::new() }
    }

    /// The number of each path's model, or [`ORIGINAL`]. No two paths start with the same k-mer.
    #[inline(always)]
    pub fn choose(&mut self, block: &Paths, solid: &[SuperKmer]) -> &[u32] {
        self.compete(block, solid);
        let (winners, entries) = (&self.winners[..], &mut self.entries[..=solid.len() + block.paths.len()]);
        // Only a path that has lost a slot can be a variant.
        self.losers.resize(block.paths.len(), 0);
        let mut losers = 0;
        for (id, entry) in (solid.len() as u32 + 1..).zip(&mut entries[solid.len() + 1..]) {
            entry.can_be_model =
                (winners[entry.slots[0] as usize] == id) & (winners[entry.slots[1] as usize] == id);
            self.losers[losers] = id;
            losers += usize::from(!entry.can_be_model);
        }
        self.chosen.clear();
        self.chosen.resize(block.paths.len(), ORIGINAL);
        for &id in &self.losers[..losers] {
            let entry = &entries[id as usize];
            let offer = |slot: u32| {
                let winner = winners[slot as usize];
                let model = &entries[winner as usize];
                (select(model.can_be_model, entry.flanks.saving(model.flanks), 0), winner - 1)
            };
            let (left, right) = (offer(entry.slots[0]), offer(entry.slots[1]));
            let (saving, model) = select(left.0 >= right.0, left, right);
            self.chosen[id as usize - solid.len() - 1] = select(saving >= SAVING_MIN, model, ORIGINAL);
        }
        &self.chosen
    }

    #[inline(always)]
    pub fn flanks(&self, path: usize) -> Flanks {
        self.entries[path + 1].flanks
    }

    #[inline(always)]
    fn compete(&mut self, block: &Paths, solid: &[SuperKmer]) {
        let paths = solid.len() + block.paths.len();
        let slots = (SLOTS_PER_PATH * paths).next_power_of_two();
        self.winners.clear();
        self.winners.resize(slots + 1, 0);
        if self.entries.len() <= paths {
            self.entries.resize(paths + 1, Candidate::default());
        }
        let mut table = SlotTable {
            geometry: self.geometry,
            is_cut: block.is_cut,
            shift: 64 - slots.ilog2(),
            entries: &mut self.entries,
        };
        for (id, &path) in (1..).zip(solid) {
            // The first wins, so the solid block's originals are preferred to its variants.
            table.enter(id, path, u64::MAX - u64::from(id));
        }
        let mut counts_at = 0;
        for (id, &path) in (solid.len() as u32 + 1..).zip(&block.paths) {
            let weight = block.counts[counts_at].min(COUNT_MAX) << 5 | u64::from(path.more);
            table.enter(id, path, weight << Kmer::BITS | path.first().0);
            counts_at += path.len() as usize;
        }
        // In a loop of its own, no slot's address is late, so the processor can overlap many.
        let (winners, entries) = (&mut self.winners[..], &self.entries[..=paths]);
        for (id, entry) in (1..).zip(&entries[1..]) {
            for slot in entry.slots {
                let winner = &mut winners[slot as usize];
                *winner = select(entry.score > entries[*winner as usize].score, id, *winner);
            }
        }
    }
}

/// Works out each path's slots.
struct SlotTable<'a> {
    geometry: Geometry,
    is_cut: bool,
    /// Turns a hash into a slot.
    shift: u32,
    entries: &'a mut [Candidate],
}

impl SlotTable<'_> {
    #[inline(always)]
    fn enter(&mut self, id: u32, path: SuperKmer, score: u64) {
        let (flanks, mut slots) = (Flanks::of(path, self.geometry), [0; 2]);
        let middle = self.geometry.middle();
        let longer_side = usize::from(path.head.place() > middle);
        for (side, slot) in slots.iter_mut().enumerate() {
            let bases =
                select(self.is_cut, select(side == longer_side, middle, NEAR_BASES_IF_CUT), NEAR_BASES);
            let (near, is_long_enough) = flanks.near(side, bases.min(middle), self.geometry);
            let hash = (2 * near + side as u64).wrapping_mul(SLOT_FACTOR) >> self.shift;
            *slot = select(is_long_enough, hash as u32 + 1, 0);
        }
        // Every path has enough bases on one side.
        let slots = [select(slots[0] == 0, slots[1], slots[0]), select(slots[1] == 0, slots[0], slots[1])];
        self.entries[id as usize] = Candidate { flanks, score, slots, can_be_model: true };
    }
}
