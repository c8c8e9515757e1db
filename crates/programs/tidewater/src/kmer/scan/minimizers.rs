//! Finds the minimizer of every junction in a chunk, but for ties, which it only marks.
//!
//! The chunk is cut into 32 stripes that are read side by side, a base of each at a time. So a junction's neighbours
//! are in the same lane of earlier vectors, and nothing has to move across lanes. Lanes have 16 bits, which is not a
//! whole priority. That makes a false tie in about one read of a thousand, and halves the work.

use std::hint::{black_box, select_unpredictable as select};

use super::{MARGIN, PaddedBases, array_at};
use crate::{
    format::part::CHUNK_BASES,
    kmer::{FLANK_MAX, Geometry, minimizer::trimer_score},
};

const STRIPES: usize = 32;
const STRIPE_BASES: usize = CHUNK_BASES / STRIPES;
/// The bases in a lane.
const WORD_BASES: usize = 8;
/// A stripe, and the rest of the k-mer that starts at its last base.
const ROWS: usize = STRIPE_BASES + 4 * WORD_BASES;
/// The positions that are ranked at a time, and how far an m-mer reaches back.
const BAND: usize = 32;
const HISTORY: usize = 10;
/// A minimizer is known by its position modulo 128, which is enough within a junction. The eighth bit marks a tie.
const POSITION: u16 = 0x7f;
const TIED: u16 = 0x80;
/// Marks the last junction of a read.
const LAST: u16 = 0x100;

/// Room for a run at every junction, and for a few that are written beyond the last.
pub type RunEnds = [u16; CHUNK_BASES + 8];

/// A word for each stripe.
type Row = [u16; STRIPES];

/// What is known of one junction.
#[derive(Clone, Copy, Default)]
pub struct Mark(u16);

impl Mark {
    /// Stands before a chunk's first run.
    pub const END_OF_READ: Self = Self(LAST);

    /// Where the minimizer starts in the junction, unless that [is tied](Self::is_tied).
    #[inline(always)]
    pub fn offset(self, junction: u16) -> u16 {
        self.0.wrapping_sub(junction) & POSITION
    }

    /// Whether there may be a tie.
    #[inline(always)]
    pub fn is_tied(self) -> bool {
        self.0 & TIED != 0
    }

    /// Whether a read ends with this junction. Only [`Minimizers::list_runs`] marks those.
    #[inline(always)]
    pub fn is_last(self) -> bool {
        self.0 & LAST != 0
    }
}

/// The minimizer of each junction of a chunk. To stay in the fastest cache, most arrays hold one band of positions at a
/// time, and minimizers overwrite the priorities that they were chosen by.
#[repr(C, align(64))]
pub struct Minimizers {
    /// For each position of a band, and for the few before it: the eight bases that end there, their reverse
    /// complement, and the score of the last trimer.
    forward: [Row; HISTORY + BAND],
    backward: [Row; HISTORY + BAND],
    trimers: [Row; HISTORY + BAND],
    /// For each position, at first the highest bits of the priority of the m-mer that ends there, less 2^15. Then the
    /// minimizer of the junction that starts there.
    rows: [Row; ROWS],
    /// A bit for each junction whose minimizer, or whose being tied, is not the next one's.
    cuts: [u8; CHUNK_BASES / 8 + 8],
}

impl Minimizers {
    pub fn new() -> Self {
        let band = [[0; _]; _];
        Self { forward: band, backward: band, trimers: band, rows: [[0; _]; _], cuts: [0; _] }
    }

    #[inline(always)]
    pub fn mark(&self, junction: usize) -> Mark {
        Mark(self.rows[junction % STRIPE_BASES][junction / STRIPE_BASES % STRIPES])
    }

    /// How many junctions after this one are sure to have its minimizer. Call it after [`list_runs`](Self::list_runs).
    #[inline(always)]
    pub fn same_after(&self, junction: usize) -> usize {
        let cuts = u64::from_le_bytes(array_at(&self.cuts, junction / 8)) >> (junction % 8);
        select(self.mark(junction).is_tied(), 0, cuts.trailing_zeros() as usize)
    }

    /// Lists the last junction of every run: of junctions in one read that have one minimizer, or that are all tied.
    #[inline(always)]
    pub fn list_runs<'a>(&mut self, lengths: &[usize], k: usize, ends: &'a mut RunEnds) -> &'a [u16] {
        let mut bases = 0;
        for length in lengths {
            bases += length;
            // The junctions after a read's last reach into the next read.
            let last = bases + 1 - k;
            let cuts = self.cuts[last / 8..].first_chunk_mut().expect("there are spare bytes");
            let kept = u64::from_le_bytes(*cuts) & !(((1 << (k - 1)) - 1) << (last % 8));
            *cuts = (kept | 1 << (last % 8)).to_le_bytes();
            self.rows[last % STRIPE_BASES][last / STRIPE_BASES % STRIPES] |= LAST;
        }
        let mut found = 0;
        for start in (0..bases).step_by(64) {
            let mut cuts = u64::from_le_bytes(array_at(&self.cuts, start / 8));
            cuts &= u64::MAX >> (start + 64).saturating_sub(bases);
            let next = found + cuts.count_ones() as usize;
            // Eight at a time, whether there are so many or not, so that the loop seldom runs twice.
            while found < next {
                for end in &mut ends[found % CHUNK_BASES..][..8] {
                    (*end, cuts) = (start as u16 + cuts.trailing_zeros() as u16, cuts & cuts.wrapping_sub(1));
                }
                found += 8;
            }
            found = next;
        }
        &ends[..found]
    }

    #[inline(always)]
    pub fn find(&mut self, bases: &PaddedBases, geometry: Geometry) {
        for band in (0..ROWS).step_by(BAND) {
            self.roll(bases, band);
            self.rank(band, geometry);
        }
        self.choose(geometry);
        self.mark_cuts();
    }

    /// Reads a band of each stripe. What the first one finds before it belongs to no m-mer that is asked for.
    #[inline(always)]
    fn roll(&mut self, bases: &PaddedBases, band: usize) {
        for rows in [&mut self.forward, &mut self.backward, &mut self.trimers] {
            rows.copy_within(BAND.., 0);
        }
        let (mut forward, mut backward) = (self.forward[HISTORY - 1], self.backward[HISTORY - 1]);
        let mut longs = [0; STRIPES];
        for (stripe, long) in longs.iter_mut().enumerate() {
            *long = u64::from_le_bytes(array_at(&bases.0, (MARGIN + stripe * STRIPE_BASES + band) / 4));
        }
        for start in (0..BAND).step_by(WORD_BASES) {
            let mut words: Row = [0; _];
            for (word, long) in words.iter_mut().zip(longs) {
                *word = (long >> (2 * start)) as u16;
            }
            for row in HISTORY + start..HISTORY + start + WORD_BASES {
                for at in 0..STRIPES {
                    forward[at] = forward[at] >> 2 | words[at] << 14;
                    backward[at] = backward[at] << 2 | !words[at] & 3;
                    words[at] >>= 2;
                    (self.forward[row][at], self.backward[row][at]) = (forward[at], backward[at]);
                    self.trimers[row][at] = trimer_score(forward[at] >> 10, backward[at] & 63);
                }
            }
        }
    }

    #[inline(always)]
    fn rank(&mut self, band: usize, geometry: Geometry) {
        #[inline(always)]
        fn back(rows: &[Row], by: usize) -> &[u16] {
            rows[HISTORY - by..][..BAND].as_flattened()
        }
        let (m, side) = (geometry.m as usize, geometry.m as usize / 2 - 1);
        // An m-mer's first eight bases and its last eight, on each strand.
        let forward = [back(&self.forward, m - WORD_BASES), back(&self.forward, 0)];
        let backward = [back(&self.backward, 0), back(&self.backward, m - WORD_BASES)];
        // With nine bases there are three trimers on each side of the middle one, and one is looked at twice.
        let trimers = |by| back(&self.trimers, by);
        let (middle, after) = (trimers(side), [trimers(0), trimers(1), trimers(2), trimers(side - 1)]);
        let before = [trimers(side + 1), trimers(side + 2), trimers(side + 3), trimers(2 * side)];
        for (at, priority) in self.rows[band..][..BAND].as_flattened_mut().iter_mut().enumerate() {
            let least = |[a, b, c, d]: [&[u16]; 4]| a[at].min(b[at]).min(c[at].min(d[at]));
            let is_oriented = forward[0][at] & 1 << m == 0;
            let first = select(is_oriented, forward[0][at], backward[0][at]);
            let last = select(is_oriented, forward[1][at], backward[1][at]);
            let class = select(middle[at] < least(before).min(least(after)), 1 << 15, 0);
            *priority = geometry.top_of_rank(first, last) >> 1 | class;
        }
    }

    /// The least of every `flank` m-mers in a row, by van Herk's method: each such window is the end of one block of
    /// that many and the start of the next.
    #[inline(always)]
    fn choose(&mut self, geometry: Geometry) {
        let (flank, m) = (geometry.flank as usize, geometry.m as usize);
        let mut ends = [Best::at(&self.rows, m, 0); FLANK_MAX];
        for block in (0..=STRIPE_BASES).step_by(flank) {
            let mut best = Best::at(&self.rows, m, block + flank - 1);
            for at in (0..flank - 1).rev() {
                ends[at + 1] = best;
                best = best.or(&Best::at(&self.rows, m, block + at));
            }
            self.rows[block] = best.positions;
            best = Best::at(&self.rows, m, block + flank);
            for (junction, end) in (block + 1..STRIPE_BASES + 1).zip(&ends[1..flank]) {
                self.rows[junction] = end.or(&best).positions;
                best = best.or(&Best::at(&self.rows, m, junction + flank));
            }
        }
    }

    #[inline(always)]
    fn mark_cuts(&mut self) {
        for start in (0..STRIPE_BASES).step_by(16) {
            let mut cuts: Row = [0; _];
            // If it sees how many turns there are, the compiler makes vectors of those and not of the stripes.
            for bit in 0..black_box(16) {
                let (row, next) = (&self.rows[start + bit], &self.rows[start + bit + 1]);
                for at in 0..STRIPES {
                    cuts[at] |= u16::from(row[at] != next[at]).wrapping_neg() & 1 << bit;
                }
            }
            for (stripe, cuts) in cuts.into_iter().enumerate() {
                self.cuts[(stripe * STRIPE_BASES + start) / 8..][..2].copy_from_slice(&cuts.to_le_bytes());
            }
        }
    }
}

/// For each stripe, the least priority of some m-mers, and where it occurs.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Best {
    priorities: Row,
    positions: Row,
}

impl Best {
    #[inline(always)]
    fn at(priorities: &[Row; ROWS], m: usize, start: usize) -> Self {
        Self { priorities: priorities[start + m - 1], positions: [start as u16 & POSITION; _] }
    }

    /// The two have no m-mer in common.
    #[inline(always)]
    fn or(mut self, other: &Self) -> Self {
        for at in 0..STRIPES {
            let (ours, theirs) = (self.priorities[at] as i16, other.priorities[at] as i16);
            let position = select(theirs < ours, other.positions[at], self.positions[at]);
            (self.priorities[at], self.positions[at]) =
                (ours.min(theirs) as u16, select(ours == theirs, TIED, position));
        }
        self
    }
}
