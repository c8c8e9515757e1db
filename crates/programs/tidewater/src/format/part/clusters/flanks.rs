//! Finding the clusters that have the same bases beside the anchor.

use crate::{
    format::part::{Anchor, coded::Placed},
    kmer::dna::mask,
};

/// A million different flanks, for the few thousand places that share an anchor in a sample of ten terabases.
const FLANK_BASES: usize = 10;
/// No search looks at more slots, so the copies of a repeat cost a bounded time.
const PROBES_MAX: usize = 16;
const EMPTY: u32 = u32::MAX;

/// A hash table from flanks to clusters, in which a flank may have several.
#[derive(Default)]
pub struct Flanks {
    /// Each has a key's tag above a cluster's number.
    slots: Vec<u32>,
    shift: u32,
}

/// Where in the table a flank's search starts, and 16 more bits of its hash.
#[derive(Clone, Copy)]
pub struct Key {
    slot: usize,
    tag: u32,
}

impl Flanks {
    /// Empties it, for a group of this size.
    #[inline(always)]
    pub fn restart(&mut self, members: usize) {
        let slots = (4 * members).next_power_of_two().max(2);
        self.shift = u64::BITS - slots.ilog2();
        self.slots.clear();
        self.slots.resize(slots + PROBES_MAX, EMPTY);
    }

    /// The keys of a member's two flanks. If it has only one, that is given twice. If it has none, its anchor's bases serve.
    #[inline(always)]
    pub fn keys(&self, member: &Placed, anchor_place: usize) -> [Key; 2] {
        let (left, right) = (anchor_place.wrapping_sub(FLANK_BASES), anchor_place + Anchor::BASES);
        let has_left = member.copied.start + FLANK_BASES <= anchor_place;
        let has_right = right + FLANK_BASES <= member.copied.end;
        let first = if has_left {
            left
        } else if has_right {
            right
        } else {
            anchor_place
        };
        let key = |start: usize| {
            let flank = member.bases(start..start + FLANK_BASES).word(0) & mask(FLANK_BASES as u32);
            let hash = (flank << 1 | u64::from(start == right)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            Key { slot: (hash >> self.shift) as usize, tag: u32::from((hash >> 24) as u16) }
        };
        [key(first), key(if has_right { right } else { first })]
    }

    /// The next cluster that has this flank, after so many slots have been searched.
    #[inline(always)]
    pub fn next(&self, key: Key, probes: &mut usize) -> Option<u16> {
        while *probes < PROBES_MAX {
            let slot = self.slots[key.slot + *probes];
            *probes += 1;
            if slot == EMPTY {
                return None;
            }
            if slot >> 16 == key.tag {
                return Some(slot as u16);
            }
        }
        None
    }

    #[inline(always)]
    pub fn insert(&mut self, key: Key, cluster: u16) {
        let (entry, slots) = (key.tag << 16 | u32::from(cluster), &mut self.slots[key.slot..][..PROBES_MAX]);
        let at = slots.iter().position(|&slot| (slot == entry) | (slot == EMPTY));
        slots[at.unwrap_or(usize::from(cluster) % PROBES_MAX)] = entry;
    }
}
