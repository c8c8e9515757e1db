//! Finding the clusters that have the same bases beside the anchor.

use crate::{
    format::part::{Anchor, Sequence, coded::Placed, sequence::WORD_BASES},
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
    /// Each has 16 bits of a key, above a cluster's number.
    slots: Vec<u32>,
    shift: u32,
}

/// A hash of each flank that a member has.
#[inline(always)]
pub fn keys(member: &Placed, anchor_place: usize) -> [Option<u64>; 2] {
    let bases = Sequence::of(member.words, 0..0);
    let skipped = member.whole.start / WORD_BASES * WORD_BASES;
    let starts = [anchor_place.wrapping_sub(FLANK_BASES), anchor_place + Anchor::BASES];
    std::array::from_fn(|side| {
        let start = starts[side];
        (member.copied.start..=member.copied.end.saturating_sub(FLANK_BASES)).contains(&start).then(|| {
            let flank = bases.word(start - skipped) & mask(FLANK_BASES as u32);
            (flank << 1 | side as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        })
    })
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

    #[inline(always)]
    pub fn clusters(&self, key: u64) -> impl Iterator<Item = u16> {
        let slots = self.slots[(key >> self.shift) as usize..][..PROBES_MAX]
            .iter()
            .take_while(|&&slot| slot != EMPTY);
        slots.filter(move |&&slot| slot >> 16 == tag(key)).map(|&slot| slot as u16)
    }

    #[inline(always)]
    pub fn insert(&mut self, key: u64, cluster: u16) {
        let entry = tag(key) << 16 | u32::from(cluster);
        let slots = &mut self.slots[(key >> self.shift) as usize..][..PROBES_MAX];
        let at = slots.iter().position(|&slot| slot == entry || slot == EMPTY);
        slots[at.unwrap_or(usize::from(cluster) % PROBES_MAX)] = entry;
    }
}

#[inline(always)]
fn tag(key: u64) -> u32 {
    (key >> 24) as u16 as u32
}
