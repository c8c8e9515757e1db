//! The consensus of each cluster, by a running vote on 32 bases at a time.
//!
//! Each place has one candidate base and its lead, from 0 to 3. A vote for it adds one, and a vote against it takes one away.
//! With no lead, the vote's base becomes the candidate. This is Boyer and Moore's majority vote, in two bits.

use std::ops::Range;

use crate::format::part::{
    coded::Placed,
    sequence::{WORD_BASES, bases_within, differences},
};

/// About what a substitution takes, and what it takes to say that a sequence is clipped.
const SUBSTITUTION_BITS: i32 = 9;
const CLIPPING_BITS: i32 = 20;

/// All of them have the same number of words.
#[derive(Default)]
pub struct Consensuses {
    words_each: usize,
    bases: Vec<[u8; 8]>,
    /// Two bits for each base.
    leads: Vec<u64>,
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
        self.bases.clear();
        self.leads.clear();
    }

    #[inline(always)]
    pub fn bases(&self, cluster: usize) -> &[[u8; 8]] {
        &self.bases[cluster * self.words_each..][..self.words_each]
    }

    /// Adds the consensus of a new cluster.
    #[inline(always)]
    pub fn push(&mut self, member: &Placed) {
        let words = self.bases.len();
        self.bases.resize(words + self.words_each, [0; 8]);
        self.leads.resize(words + self.words_each, 0);
        self.vote(words / self.words_each, member);
    }

    #[inline(always)]
    pub fn vote(&mut self, cluster: usize, member: &Placed) {
        let first = member.whole.start / WORD_BASES;
        let at = cluster * self.words_each + first;
        let places = self.bases[at..].iter_mut().zip(&mut self.leads[at..]);
        for (index, (&word, (candidates, leads))) in (first..).zip(member.words.iter().zip(places)) {
            let (voting, old) = (bases_within(index, &member.copied), u64::from_le_bytes(*candidates));
            let changes = u64::from_le_bytes(word) ^ old;
            let open = voting & !differences(*leads);
            let against = voting & differences(changes) & !open;
            let rising = voting & !against & !(*leads & *leads >> 1);
            *candidates = (old ^ changes & (3 * open)).to_le_bytes();
            *leads = *leads + rising - against;
        }
    }

    /// For each of a member's words, its index and the low bits of the bases at these places that the consensus does not have.
    #[inline(always)]
    fn compare(
        &self,
        cluster: usize,
        member: &Placed,
        places: &Range<usize>,
    ) -> impl Iterator<Item = (usize, u64)> {
        let first = member.whole.start / WORD_BASES;
        (first..).zip(member.words.iter().zip(&self.bases(cluster)[first..])).map(
            #[inline(always)]
            |(index, (&word, &other))| {
                let changes = u64::from_le_bytes(word) ^ u64::from_le_bytes(other);
                (index, differences(changes) & bases_within(index, places))
            },
        )
    }

    #[inline(always)]
    pub fn mismatches(&self, cluster: usize, member: &Placed, places: &Range<usize>) -> usize {
        let mut count = 0;
        for (_, bases) in self.compare(cluster, member, places) {
            count += bases.count_ones() as usize;
        }
        count
    }

    /// The stretch of a member that it saves most to copy from a consensus with this span, if any saves at all.
    pub fn best_copy(&self, cluster: usize, member: &Placed, span: &Range<usize>) -> Option<Range<usize>> {
        let overlap = member.copied.start.max(span.start)..member.copied.end.min(span.end);
        let mismatches = self.compare(cluster, member, &overlap).flat_map(|(index, bases)| {
            let each = std::iter::successors(Some(bases), |&left| Some(left & left.wrapping_sub(1)));
            each.take_while(|&left| left != 0)
                .map(move |left| index * WORD_BASES + left.trailing_zeros() as usize / 2)
        });
        // Kadane's algorithm: a stretch starts afresh after a mismatch that leaves it with a loss.
        let (mut best, mut saving_max, mut start, mut inside, mut all) = (None, 0, overlap.start, 0, 0);
        for end in mismatches.chain([overlap.end]) {
            if saving(end - start, inside) - CLIPPING_BITS > saving_max {
                (best, saving_max) = (Some(start..end), saving(end - start, inside) - CLIPPING_BITS);
            }
            (inside, all) = (inside + 1, all + 1);
            if saving(end + 1 - start, inside) < 0 {
                (start, inside) = (end + 1, 0);
            }
        }
        if overlap == member.copied && saving(overlap.len(), all - 1) > saving_max {
            Some(overlap)
        } else {
            best
        }
    }
}
