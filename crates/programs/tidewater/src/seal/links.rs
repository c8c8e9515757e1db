//! Checks that no k-mer of a slice occurs twice, and that its paths are those that the linker would make.
//!
//! Call it a *visit* when a path passes through a junction, or starts or ends there. Both checks concern only junctions
//! with several visits: two equal k-mers start at the same junction, and where a path is alone, no rule could have
//! ended it or led it elsewhere. So every visit goes into a hash table, and only the few that collide are examined.

use assay_program::Fault;

use crate::{
    cpu,
    format::{block::DecodedBlock, require},
    kmer::{Geometry, Kmer, Side},
    stage::{
        index::secret_factor,
        linker::{LinkCandidates, LinkRule},
    },
};

/// Flags above the bits of a visit. Those bits are a k-mer, for a visit to its left junction, or with `END` the name of
/// a junction at which a path ends.
const WEAK: u64 = 1 << Kmer::BITS;
const LAST_OF_PATH: u64 = WEAK << 1;
const END: u64 = WEAK << 2;
const SLOTS_PER_VISIT: usize = 4;
/// These stay in the fastest cache, so fewer would only collide more.
const SLOTS_MIN: usize = 4096;
/// These about fill the second cache. A full slice then collides more, which costs less than missing that cache.
const SLOTS_MAX: usize = 1 << 18;

/// The hash table of visits, which is reused for each slice.
pub struct LinkChecker {
    geometry: Geometry,
    rule: LinkRule,
    factor: u64,
    /// The solid k-mers, the weak ones, and then the ends of paths.
    visits: Vec<u64>,
    /// For each end, the visit of its k-mer.
    ends: Vec<u32>,
    /// The latest visit with each hash. Visits are numbered on from `first`, so that this need not be cleared.
    slots: Vec<u32>,
    first: u32,
    shift: u32,
    /// For each visit, the one before it with the same hash. If there is none, it is out of range.
    earlier: Vec<u32>,
    collisions: Vec<Collision>,
    /// The second visit to each junction that paths of one class visit more than once.
    meetings: Vec<u32>,
}

/// A visit that is being compared with the earlier ones that have its hash.
#[derive(Clone, Copy, Default)]
struct Collision {
    visit: u32,
    /// The next to compare it with.
    other: u32,
    /// How many so far were of its class, and to its junction.
    shared: u32,
}

/// A bucket's blocks of both classes, and for [`LinkRule::Unbranched`] the k-mers after which no path goes on.
pub struct SliceBlocks<'a> {
    pub solid: &'a DecodedBlock,
    pub weak: &'a DecodedBlock,
    pub is_closed: &'a dyn Fn(Kmer) -> bool,
}

impl LinkChecker {
    pub fn new(geometry: Geometry, rule: LinkRule) -> Self {
        let (visits, ends, slots, earlier, collisions, meetings) = Default::default();
        Self {
            geometry,
            rule,
            factor: secret_factor(),
            visits,
            ends,
            slots,
            first: 1,
            shift: 0,
            earlier,
            collisions,
            meetings,
        }
    }

    pub fn check(&mut self, pair: &SliceBlocks) -> Result<(), Fault> {
        cpu::fastest(
            #[inline(always)]
            || self.list_visits(pair),
        );
        cpu::fastest(
            #[inline(always)]
            || self.chain(),
        );
        let meetings = cpu::fastest(
            #[inline(always)]
            || self.compare_collisions(),
        )?;
        for &meeting in &self.meetings[..meetings] {
            let is_linked = self.is_linked_by_the_rule(self.visits[meeting as usize], pair);
            require(is_linked, "paths are not joined as they should be")?;
        }
        self.first += self.visits.len() as u32;
        Ok(())
    }

    #[inline(always)]
    fn list_visits(&mut self, SliceBlocks { solid, weak, .. }: &SliceBlocks) {
        self.visits.clear();
        self.visits.extend(solid.kmers.iter().map(|kmer| kmer.0));
        self.visits.extend(weak.kmers.iter().map(|kmer| kmer.0 | WEAK));
        let (kmers, paths) = (self.visits.len(), solid.paths.paths.len() + weak.paths.paths.len());
        self.visits.resize(kmers + paths, 0);
        self.ends.resize(paths, 0);
        let (visits, ends, mut next, mut found) = (&mut self.visits[..], &mut self.ends[..], 0, 0);
        for block in [solid, weak] {
            for path in &block.paths.paths {
                next += path.len() as usize;
                let last = visits[next - 1];
                visits[next - 1] = last | LAST_OF_PATH;
                visits[kmers + found] = Kmer(last).junction(Side::Right, self.geometry) | last & WEAK | END;
                ends[found] = next as u32 - 1;
                // No k-mer leaves a foreign junction.
                found += usize::from(!path.head.is_foreign(Side::Right));
            }
        }
        self.visits.truncate(kmers + found);
        self.ends.truncate(found);
    }

    /// Enters every visit in the table. No address depends on what an earlier load found, so the processor can wait for
    /// many loads at once.
    #[inline(always)]
    fn chain(&mut self) {
        let visits = self.visits.len();
        let slots = (SLOTS_PER_VISIT * visits).next_power_of_two().clamp(SLOTS_MIN, SLOTS_MAX);
        if self.slots.len() < slots || self.first > u32::MAX / 2 {
            (self.slots, self.first) = (vec![0; slots.max(self.slots.len())], 1);
        }
        if self.earlier.len() < visits {
            self.earlier.resize(visits, 0);
            self.collisions.resize(visits, Collision::default());
            self.meetings.resize(visits, 0);
        }
        self.shift = 64 - slots.ilog2();
        let (slot_of, first) = (self.slot_of(), self.first);
        let (slots, earlier) = (&mut self.slots[..], &mut self.earlier[..visits]);
        for (slot, &visit) in earlier.iter_mut().zip(&self.visits) {
            *slot = slot_of(visit) as u32;
        }
        for (number, entry) in (first..).zip(earlier) {
            *entry = std::mem::replace(&mut slots[*entry as usize], number).wrapping_sub(first);
        }
    }

    /// Compares each visit with all the earlier ones that have its hash, and returns the number of meetings.
    ///
    /// Each round takes every collision one step down its chain, so that no branch depends on a chain's length.
    #[inline(always)]
    fn compare_collisions(&mut self) -> Result<usize, Fault> {
        let junction = self.junction_mask() | WEAK;
        let Self { visits, earlier, collisions, meetings, .. } = self;
        let (visits, collisions, meetings) = (&visits[..], &mut collisions[..], &mut meetings[..]);
        let (earlier, is_visit) = (&earlier[..visits.len()], |number: u32| number < visits.len() as u32);
        let (mut open, mut met) = (0, 0);
        for (start, earlier) in (0..).step_by(64).zip(earlier.chunks(64)) {
            let mut collided =
                (0..).zip(earlier).fold(0, |bits, (at, &it)| bits | u64::from(is_visit(it)) << at);
            while collided != 0 {
                let at = collided.trailing_zeros();
                collisions[open] = Collision { visit: start + at, other: earlier[at as usize], shared: 0 };
                (open, collided) = (open + 1, collided & (collided - 1));
            }
        }
        while open > 0 {
            let mut are_distinct = true;
            for at in 0..std::mem::take(&mut open) {
                let Collision { visit, other, shared } = collisions[at];
                let (ours, theirs) = (visits[visit as usize], visits[other as usize]);
                are_distinct &= (ours ^ theirs) & !(WEAK | LAST_OF_PATH) | ours & END != 0;
                let (other, shared) =
                    (earlier[other as usize], shared + u32::from((ours ^ theirs) & junction == 0));
                (collisions[open], meetings[met]) = (Collision { visit, other, shared }, visit);
                open += usize::from(is_visit(other));
                met += usize::from(!is_visit(other) & (shared == 1));
            }
            require(are_distinct, "a k-mer occurs twice")?;
        }
        Ok(met)
    }

    /// Whether the one path that goes through this visit's junction is the one that the rule picks, or else
    /// none does and the rule picks none.
    #[inline(never)]
    fn is_linked_by_the_rule(
        &self,
        visit: u64,
        SliceBlocks { solid, weak, is_closed }: &SliceBlocks,
    ) -> bool {
        let kmers = self.visits.len() - self.ends.len();
        let (block, start) = if visit & WEAK == 0 { (solid, 0) } else { (weak, solid.kmers.len()) };
        let (mut meeting, mut through, mut paths_through) = (LinkCandidates::default(), None, 0);
        let mut offer = |side, at: usize| {
            let (kmer, count) = (block.kmers[at - start], block.paths.counts[at - start]);
            meeting.offer(self.rule, side, (at - start) as u32 + 1, kmer, count, self.geometry);
            (at - start) as u32 + 1
        };
        let latest = self.slots[self.slot_of()(visit)] - self.first;
        let junction = self.junction_mask() | WEAK;
        for at in self.chain_from(latest).filter(|&at| (self.visits[at] ^ visit) & junction == 0) {
            if at >= kmers {
                offer(Side::Right, self.ends[at - kmers] as usize);
                continue;
            }
            let leaves = offer(Side::Left, at);
            if at > 0 && self.visits[at - 1] & LAST_OF_PATH == 0 {
                through = Some((offer(Side::Right, at - 1), leaves));
                paths_through += 1;
            }
        }
        let link = meeting.link().filter(|&(enters, _)| !is_closed(block.kmers[enters as usize - 1]));
        paths_through <= 1 && through == link
    }

    #[inline(always)]
    fn chain_from(&self, visit: u32) -> impl Iterator<Item = usize> {
        let within = |visit: u32| Some(visit as usize).filter(|&visit| visit < self.visits.len());
        std::iter::successors(within(visit), move |&visit| within(self.earlier[visit]))
    }

    /// The class is left out, so that a k-mer cannot be both solid and weak.
    #[inline(always)]
    fn slot_of(&self) -> impl Fn(u64) -> usize + use<> {
        let (junction, factor, shift) = (self.junction_mask(), self.factor, self.shift);
        move |visit| ((visit & junction).wrapping_mul(factor) >> shift) as usize
    }

    /// The bits of a k-mer that name its left junction.
    #[inline(always)]
    fn junction_mask(&self) -> u64 {
        Kmer(u64::MAX).junction(Side::Left, self.geometry)
    }
}
