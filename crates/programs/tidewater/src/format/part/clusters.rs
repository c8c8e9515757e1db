//! Sorts a group's sequences into *clusters* that come from one place of one genome, and finds each cluster's consensus.
//!
//! All sequences are turned to the anchor's strand, and laid so that their anchors coincide. An anchor is short, so in a
//! large sample a group comes from thousands of places. They are told apart by their *flanks*, the few bases on either side
//! of the anchor. A sequence need match only one of them, so an error in the other does no harm.
//!
//! Sequences are taken from left to right. Each joins the nearest of the clusters that have one of its flanks, and votes
//! on the consensus, or it starts a cluster. One that stays alone may then be clipped to fit a cluster that it nearly joined.
//! These choices change the size of a chunk, and never what it unpacks to.

mod consensus;
mod flanks;

use std::{array::from_fn, hint::select_unpredictable as select, io, ops::Range};

use self::{consensus::Consensuses, flanks::Flanks};
use super::{
    Anchor, Sequence,
    coded::{Placed, SEQUENCE_BASES_MAX},
    lanes::{self, LANES, LANES_BASES},
    sequence::{WORD_BASES, Word, repeated},
};
use crate::{cpu, kmer::dna::mask};

/// The place at which every anchor starts.
const ANCHOR_PLACE: usize = SEQUENCE_BASES_MAX + 1;
/// Clusters are numbered in 16 bits.
const MEMBERS_MAX: usize = u16::MAX as usize;
/// If every member were a cluster, their consensuses would have no more words than this, at 24 bytes with their votes.
const CONSENSUS_WORDS_MAX: usize = 1 << 20;
/// A run of one base at an end is clipped if it is this long. Two-colour sequencers read `G` once the signal is gone.
const RUN_BASES_MIN: usize = 16;
/// A sequence joins a cluster if it has no more mismatches than these, and one for each so many bases. It would save bits with
/// three times as many, but another copy of a repeat does better in a cluster of its own.
const MISMATCHES_FREE: usize = 4;
const BASES_PER_MISMATCH: usize = 16;
/// Before and after the given bytes, so that lanes can be loaded from any sequence on either strand.
const MARGIN: [u8; LANES_BASES / 4 + 1] = [0; _];
const NONE: u16 = u16::MAX;

/// The sequences that share an anchor.
#[derive(Default)]
pub struct Group {
    members: Vec<Member>,
    /// The members' bytes as they were given, after a margin.
    given: Vec<u8>,
    /// The members on the anchor's strand, each at its place in a word.
    aligned: Vec<[Word; LANES]>,
    /// The most bases that a member has before its anchor's start, and from there on.
    reach: [usize; 2],
    /// The members' indices, each with its start above it.
    order: Vec<u32>,
    clusters: Vec<Cluster>,
    consensuses: Consensuses,
    flanks: Flanks,
}

#[derive(Clone)]
struct Member {
    /// Where it starts: at first among the given bases, and then among the aligned lanes.
    at: u32,
    is_reversed: bool,
    whole: Range<u16>,
    /// What is compared with a consensus.
    copied: Range<u16>,
    /// The next of its cluster.
    next: u16,
}

struct Cluster {
    first: u16,
    last: u16,
    /// The places that the consensus covers.
    span: Range<usize>,
    /// For one that has a single member, the nearest cluster that had its flank but was too unlike it.
    rival: u16,
    has_adopted: bool,
}

/// The members of one cluster, leftmost first.
pub struct Members<'a> {
    group: &'a Group,
    order: &'a [u32],
}

impl Group {
    #[inline(always)]
    pub fn push(&mut self, sequence: Sequence, anchor: Anchor) {
        let Sequence { packed, start, length, .. } = sequence;
        if self.members.is_empty() {
            self.given.clear();
            self.given.extend_from_slice(&MARGIN);
        }
        let at = (4 * self.given.len() + start % 4) as u32;
        self.given.extend_from_slice(&packed[start / 4..(start + length).div_ceil(4)]);
        let before = if anchor.is_reversed { length - Anchor::BASES - anchor.at } else { anchor.at };
        let whole = (ANCHOR_PLACE - before) as u16..(ANCHOR_PLACE - before + length) as u16;
        self.members.push(Member {
            at,
            is_reversed: anchor.is_reversed,
            copied: whole.clone(),
            whole,
            next: NONE,
        });
        self.reach = [self.reach[0].max(before), self.reach[1].max(length - before)];
    }

    pub fn is_full(&self) -> bool {
        self.members.len() == MEMBERS_MAX || self.members.len() * self.words().len() >= CONSENSUS_WORDS_MAX
    }

    /// The words that the members touch.
    #[inline(always)]
    fn words(&self) -> Range<usize> {
        (ANCHOR_PLACE - self.reach[0]) / WORD_BASES..(ANCHOR_PLACE + self.reach[1]).div_ceil(WORD_BASES)
    }

    /// Hands each cluster's consensus and members to `each`, and starts afresh.
    #[inline(always)]
    pub fn drain(&mut self, mut each: impl FnMut(&[Word], Members) -> io::Result<()>) -> io::Result<()> {
        let anchor_place = self.align();
        let mut order = std::mem::take(&mut self.order);
        self.sort(&mut order, anchor_place);
        self.clusters.clear();
        self.consensuses.restart(self.words().len());
        self.flanks.restart(self.members.len());
        for (at, &key) in order.iter().enumerate() {
            self.prefetch(|ahead| order.get(at + ahead).map(|&key| key as u16));
            self.assign(key as u16, anchor_place);
        }
        for cluster in 0..self.clusters.len() {
            self.try_to_adopt(cluster);
        }
        for (index, cluster) in self.clusters.iter().enumerate().filter(|(_, cluster)| cluster.first != NONE)
        {
            self.prefetch(|ahead| self.clusters.get(index + ahead).map(|cluster| cluster.first));
            order.clear();
            let mut member = cluster.first;
            while member != NONE {
                order.push(self.sort_key(member));
                self.prefetch_bases(member);
                member = self.members[usize::from(member)].next;
            }
            if cluster.has_adopted {
                order.sort_unstable();
            }
            each(self.consensuses.bases(index), Members { group: self, order: &order })?;
        }
        (self.order, self.reach) = (order, [0; 2]);
        self.members.clear();
        Ok(())
    }

    /// Turns and shifts the members' bases to their places, and clips the runs at their ends. From here on, places count from
    /// the first word that a member touches. Returns the anchor's.
    #[inline(always)]
    fn align(&mut self) -> usize {
        let skipped = self.words().start * WORD_BASES;
        self.given.extend_from_slice(&MARGIN);
        self.aligned.clear();
        for member in &mut self.members {
            let (start, length) = (usize::from(member.whole.start) - skipped, member.whole.len());
            let (at, lead_in, first) = (member.at as usize, start % WORD_BASES, self.aligned.len());
            for index in 0..(lead_in + length).div_ceil(LANES_BASES) {
                let done = index * LANES_BASES;
                let from = select(
                    member.is_reversed,
                    at + length + lead_in - done - LANES_BASES,
                    at - lead_in + done,
                );
                let bases = lanes::load_unaligned(&self.given, from);
                let (other, flip) = (lanes::reversed(bases), u64::from(member.is_reversed).wrapping_neg());
                self.aligned.push(from_fn(|lane| (bases[lane] & !flip | other[lane] & flip).to_le_bytes()));
            }
            let [head, tail] =
                end_runs(Sequence::of(self.aligned[first..].as_flattened(), lead_in..lead_in + length));
            let anchor = ANCHOR_PLACE - skipped;
            member.at = first as u32;
            member.whole = start as u16..(start + length) as u16;
            member.copied =
                (start + head).min(anchor) as u16..(start + length - tail).max(anchor + Anchor::BASES) as u16;
        }
        ANCHOR_PLACE - skipped
    }

    /// Lists all members from left to right.
    #[inline(always)]
    fn sort(&mut self, order: &mut Vec<u32>, anchor_place: usize) {
        order.clear();
        order.extend((0..self.members.len()).map(|index| self.sort_key(index as u16)));
        if self.members.len() < anchor_place / 4 {
            return order.sort_unstable();
        }
        let ends = &mut [0u16; ANCHOR_PLACE + 2][..anchor_place + 2];
        self.members.iter().for_each(|member| ends[usize::from(member.copied.start) + 1] += 1);
        (1..ends.len()).for_each(|start| ends[start] += ends[start - 1]);
        for (index, member) in self.members.iter().enumerate() {
            let end = &mut ends[usize::from(member.copied.start)];
            order[usize::from(*end)] = self.sort_key(index as u16);
            *end += 1;
        }
    }

    /// A large group does not fit in a core's cache. `upcoming` tells which member will be wanted so many steps from now.
    #[inline(always)]
    fn prefetch(&self, upcoming: impl Fn(usize) -> Option<u16>) {
        if let (Some(soon), Some(later)) = (upcoming(3), upcoming(6)) {
            cpu::prefetch(self.members.as_ptr().wrapping_add(later.into()));
            self.prefetch_bases(soon);
        }
    }

    #[inline(always)]
    fn prefetch_bases(&self, member: u16) {
        if let Some(member) = self.members.get(usize::from(member)) {
            let words = self.aligned.as_ptr().wrapping_add(member.at as usize).cast::<Word>();
            cpu::prefetch(words);
            cpu::prefetch(words.wrapping_add(LANES - 1));
        }
    }

    #[inline(always)]
    fn sort_key(&self, member: u16) -> u32 {
        u32::from(self.members[usize::from(member)].copied.start) << 16 | u32::from(member)
    }

    /// Puts a member into the nearest cluster, or into a new one.
    #[inline(always)]
    fn assign(&mut self, index: u16, anchor_place: usize) {
        let member = placed(&self.members, &self.aligned, index);
        let keys = self.flanks.keys(&member, anchor_place);
        let (mut nearest, mut saving_max, mut is_near) = (NONE, i32::MIN, false);
        'search: for key in keys {
            let (seen, mut probes) = (nearest, 0);
            while let Some(cluster) = self.flanks.next(key, &mut probes) {
                if cluster == seen {
                    continue;
                }
                let overlap =
                    member.copied.start..member.copied.end.min(self.clusters[usize::from(cluster)].span.end);
                let mismatches = self.consensuses.mismatches(cluster.into(), &member);
                let saving = consensus::saving(overlap.len(), mismatches);
                if saving > saving_max {
                    (nearest, saving_max) = (cluster, saving);
                    is_near = mismatches <= MISMATCHES_FREE + overlap.len() / BASES_PER_MISMATCH;
                    if mismatches <= 1 {
                        break 'search;
                    }
                }
            }
        }
        let (copied, new) = (member.copied.clone(), self.clusters.len() as u16);
        let cluster = if is_near { nearest } else { new };
        if is_near {
            self.consensuses.vote(cluster.into(), &member);
            self.link(cluster.into(), index);
            let span = &mut self.clusters[usize::from(cluster)].span;
            span.end = span.end.max(copied.end);
        } else {
            self.consensuses.push(&member);
            if let Some(nearest) = self.clusters.get_mut(usize::from(nearest))
                && nearest.rival == NONE
            {
                nearest.rival = new;
            }
            self.clusters.push(Cluster {
                first: index,
                last: index,
                span: copied,
                rival: nearest,
                has_adopted: false,
            });
        }
        for key in keys {
            self.flanks.insert(key, cluster);
        }
    }

    #[inline(always)]
    fn link(&mut self, cluster: usize, member: u16) {
        let last = std::mem::replace(&mut self.clusters[cluster].last, member);
        self.members[usize::from(last)].next = member;
    }

    /// Moves the only member of a cluster to its rival, if that saves bits. Such a member has an indel, an adapter or many errors.
    #[inline(always)]
    fn try_to_adopt(&mut self, cluster: usize) {
        let Cluster { first: index, last, rival, .. } = self.clusters[cluster];
        let rival = usize::from(rival);
        let Some(other) = self.clusters.get(rival).filter(|other| index == last && other.first != NONE)
        else {
            return;
        };
        let member = placed(&self.members, &self.aligned, index);
        if let Some(copied) = self.consensuses.best_copy(rival, &member, &other.span) {
            self.members[usize::from(index)].copied = copied.start as u16..copied.end as u16;
            self.link(rival, index);
            self.clusters[rival].has_adopted = true;
            self.clusters[cluster].first = NONE;
        }
    }
}

impl<'a> Members<'a> {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Takes the next members, until they have so many bases or none is left.
    #[inline(always)]
    pub fn take(&mut self, bases: usize) -> impl ExactSizeIterator<Item = Placed<'a>> {
        let (group, mut count, mut taken_bases) = (self.group, 0, 0);
        while count < self.order.len() && taken_bases < bases {
            taken_bases += group.members[usize::from(self.order[count] as u16)].whole.len();
            count += 1;
        }
        let taken = self.order.split_off(..count).expect("there are so many");
        taken.iter().map(
            #[inline(always)]
            |&key| placed(&group.members, &group.aligned, key as u16),
        )
    }
}

#[inline(always)]
fn placed<'a>(members: &[Member], aligned: &'a [[Word; LANES]], index: u16) -> Placed<'a> {
    let Member { at, whole, copied, .. } = &members[usize::from(index)];
    let widen = |places: &Range<u16>| usize::from(places.start)..usize::from(places.end);
    let (whole, copied) = (widen(whole), widen(copied));
    let count = (whole.start % WORD_BASES + whole.len()).div_ceil(LANES_BASES);
    Placed { words: &aligned[*at as usize..][..count], whole, copied }
}

/// The lengths of the runs of one base with which a sequence starts and ends, or zero for one under [`RUN_BASES_MIN`].
#[inline(always)]
fn end_runs(sequence: Sequence) -> [usize; 2] {
    let Some(last) = sequence.length.checked_sub(RUN_BASES_MIN) else { return [0; 2] };
    let is_run = |at| {
        let word = sequence.word(at);
        (word ^ repeated(word & 3)) & mask(RUN_BASES_MIN as u32) == 0
    };
    if !(is_run(0) | is_run(last)) {
        return [0; 2];
    }
    let length = |windows| if windows == 0 { 0 } else { windows + RUN_BASES_MIN - 1 };
    [
        length((0..=last).take_while(|&at| is_run(at)).count()),
        length((0..=last).rev().take_while(|&at| is_run(at)).count()),
    ]
}
