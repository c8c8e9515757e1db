//! The consensus of each cluster, by a running vote on 256 bases at a time.
//!
//! Each place has one candidate base and its lead, from 0 to 3. A vote for it adds one, and a vote against it takes one away.
//! With no lead, the vote's base becomes the candidate. This is Boyer and Moore's majority vote, in two bits.

use std::{array::from_fn, ops::Range};

use crate::format::part::{
    coded::Placed,
    lanes::{self, LANES},
    sequence::{WORD_BASES, Word, differences},
};

/// About what a substitution takes, and what it takes to say that a sequence is clipped.
const SUBSTITUTION_BITS: i32 = 9;
const CLIPPING_BITS: i32 = 20;

/// All of them have the same number of words. Lanes that are loaded from one may reach into the next, or into spare words.
#[derive(Default)]
pub struct Consensuses {
    count: usize,
    words_each: usize,
    bases: Vec<Word>,
    /// Two bits for each base.
    leads: Vec<Word>,
}

/// How many bits are saved by copying some bases and mending the mismatches, rather than writing them.
#[inline(always)]
pub fn saving(bases: usize, mismatches: usize) -> i32 {
    2 * bases as i32 - SUBSTITUTION_BITS * mismatches as i32
}

impl Consensuses {
    #[inline(always)]
    pub fn restart(&mut self, words_each: usize) {
        self.words_each = words_each;
        self.count = 0;
    }

    #[inline(always)]
    pub fn bases(&self, cluster: usize) -> &[Word] {
        &self.bases[cluster * self.words_each..]
    }

    /// Adds the consensus of a new cluster.
    #[inline(always)]
    pub fn push(&mut self, member: &Placed) {
        let words = self.count * self.words_each..(self.count + 1) * self.words_each;
        if self.bases.len() < words.end + LANES {
            self.bases.resize(words.end + LANES, [0; 8]);
            self.leads.resize(words.end + LANES, [0; 8]);
        }
        self.leads[words].fill([0; 8]);
        for (origin, bases) in member.lanes() {
            let at = self.count * self.words_each + origin / WORD_BASES;
            lanes::store(bases, &mut self.bases[at..]);
            lanes::store(lanes::within(origin, &member.copied), &mut self.leads[at..]);
        }
        self.count += 1;
    }

    #[inline(always)]
    pub fn vote(&mut self, cluster: usize, member: &Placed) {
        for (origin, bases) in member.lanes() {
            let (at, voting) =
                (cluster * self.words_each + origin / WORD_BASES, lanes::within(origin, &member.copied));
            let (mut candidates, mut leads) =
                (lanes::load(&self.bases[at..]), lanes::load(&self.leads[at..]));
            for lane in 0..LANES {
                let (changes, lead) = (bases[lane] ^ candidates[lane], leads[lane]);
                let open = voting[lane] & !differences(lead);
                let against = voting[lane] & differences(changes) & !open;
                let rising = voting[lane] & !against & !(lead & lead >> 1);
                candidates[lane] ^= changes & (open | open << 1);
                leads[lane] = lead + rising - against;
            }
            lanes::store(candidates, &mut self.bases[at..]);
            lanes::store(leads, &mut self.leads[at..]);
        }
    }

    /// At how many places a member differs from a candidate that has a lead.
    #[inline(always)]
    pub fn mismatches(&self, cluster: usize, member: &Placed) -> usize {
        let mut count = 0;
        for (origin, bases) in member.lanes() {
            let (at, within) =
                (cluster * self.words_each + origin / WORD_BASES, lanes::within(origin, &member.copied));
            let (candidates, leads) = (lanes::load(&self.bases[at..]), lanes::load(&self.leads[at..]));
            count += lanes::count(from_fn(|lane| {
                differences(bases[lane] ^ candidates[lane]) & differences(leads[lane]) & within[lane]
            }));
        }
        count
    }

    /// The stretch of a member that it saves most to copy from a consensus with this span, if any saves at all.
    #[inline(always)]
    pub fn best_copy(&self, cluster: usize, member: &Placed, span: &Range<usize>) -> Option<Range<usize>> {
        let overlap = member.copied.start.max(span.start)..member.copied.end.min(span.end);
        // Kadane's algorithm: a stretch starts afresh after a mismatch that leaves it with a loss.
        let (mut best, mut saving_max, mut start, mut inside, mut all) = (None, 0, overlap.start, 0, 0);
        let mut stop_at = |end: usize| {
            if saving(end - start, inside) - CLIPPING_BITS > saving_max {
                (best, saving_max) = (Some(start..end), saving(end - start, inside) - CLIPPING_BITS);
            }
            (inside, all) = (inside + 1, all + 1);
            if saving(end + 1 - start, inside) < 0 {
                (start, inside) = (end + 1, 0);
            }
        };
        member.for_each_mismatch(self.bases(cluster), &overlap, |place, _| stop_at(place));
        stop_at(overlap.end);
        if overlap == member.copied && saving(overlap.len(), all - 1) > saving_max {
            Some(overlap)
        } else {
            best
        }
    }
}
