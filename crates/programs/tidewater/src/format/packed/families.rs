//! Chooses which paths of a block are originals, and of which of those each other one is a variant.
//!
//! A path with one error still has the true half flank on one side of the minimizer. So paths are taken heaviest first, and each is
//! compared with the originals so far that share either of its half flanks.

use crate::{
    format::variant::Flanks,
    kmer::{Geometry, Paths},
};

/// The most originals with which a path is compared on each side. It bounds the time that a repeat takes.
const CANDIDATES_MAX: u32 = 32;
const SLOTS_PER_PATH: usize = 4;
/// Fixed, since a collision can change which original is found, and every run must write the same bytes.
const SLOT_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

/// The buffers for choosing.
#[derive(Default)]
pub struct FamilyChooser {
    /// For each path, the number of its original, which may be its own.
    originals: Vec<u32>,
    flanks: Vec<Flanks>,
    heaviest_first: Vec<u64>,
    /// The length of each slot's list of originals, and its latest entry.
    slots: Vec<[u32; 2]>,
    /// An original, and the entry before it in its slot's list.
    entries: Vec<[u32; 2]>,
}

impl FamilyChooser {
    /// The number of each path's original. That of an original is its own.
    #[inline(always)]
    pub fn choose(&mut self, block: &Paths, geometry: Geometry) -> &[u32] {
        self.flanks.clear();
        self.heaviest_first.clear();
        for (id, (path, counts)) in (0..).zip(block.iter()) {
            self.flanks.push(Flanks::of(path, geometry));
            let weight = counts.iter().map(|&count| count.min(1 << 26)).sum::<u64>();
            self.heaviest_first.push(!weight << 32 | id);
        }
        self.heaviest_first.sort_unstable();
        self.originals.resize(block.paths.len(), 0);
        self.entries.clear();
        self.slots.clear();
        self.slots.resize((SLOTS_PER_PATH * block.paths.len()).next_power_of_two().max(2), [0; 2]);
        let shift = 64 - self.slots.len().ilog2();
        for id in self.heaviest_first.iter().map(|&key| key as u32) {
            let path = self.flanks[id as usize];
            let slots = [0, 1].map(|side| {
                let (near, is_covered) = path.near(side, geometry.middle(), geometry);
                is_covered.then_some(((2 * near + side as u64).wrapping_mul(SLOT_FACTOR) >> shift) as usize)
            });
            // An original saves about a half flank too, by being sorted.
            let mut best = (geometry.flank as i32 + 1, id);
            for slot in slots.into_iter().flatten() {
                let [length, mut entry] = self.slots[slot];
                for _ in 0..length {
                    let [original, earlier] = self.entries[entry as usize];
                    let saving = path.saving(self.flanks[original as usize]);
                    // Of equals the earlier wins, which is the heavier.
                    best = if saving >= best.0 { (saving, original) } else { best };
                    entry = earlier;
                }
            }
            self.originals[id as usize] = best.1;
            for slot in slots.into_iter().flatten().filter(|_| best.1 == id) {
                if let [length @ ..CANDIDATES_MAX, latest] = self.slots[slot] {
                    self.slots[slot] = [length + 1, self.entries.len() as u32];
                    self.entries.push([id, latest]);
                }
            }
        }
        &self.originals
    }
}
