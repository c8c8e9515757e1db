//! Finds the anchor of every junction in a chunk, but for ties, which it only marks.
//!
//! The chunk is cut into sixteen stripes that are read side by side, a base of each at a time. So a junction's
//! neighbours are in the same lane of earlier vectors, and nothing has to move across lanes.

use std::hint::select_unpredictable as select;

use super::{Bases, MARGIN, array_at};
use crate::{
    format::part::CHUNK_BASES,
    kmer::{
        Geometry,
        anchor::{UNFAVOURED, trimer_score},
        dna::mask,
    },
};

const STRIPES: usize = 16;
const STRIPE_BASES: usize = CHUNK_BASES / STRIPES;
/// The bases in a lane's word, and the furthest that any step looks back.
const BAND: usize = 16;
/// These are read before a stripe's first anchor is known. They cover any k.
const LEAD_BASES: usize = 2 * BAND;
/// An anchor is known by its position modulo 128, which is enough within a junction. The eighth bit marks a tie.
const POSITION: u32 = 0x7f;
const TIED: u32 = 0x80;

type Row = [u32; STRIPES];

pub struct Anchors {
    by_row: [[u8; STRIPES]; STRIPE_BASES],
    /// A bit for each junction whose anchor, or whose being tied, is not the next one's.
    cuts: [u8; CHUNK_BASES / 8 + 4],
    recent: Recent,
}

/// The last few rows of each kind, by their step modulo [`BAND`].
#[derive(Default)]
#[repr(align(64))]
struct Recent {
    trimers: [Row; BAND],
    /// The least of as many trimers as an m-mer has on each side of its middle one.
    sides: [Row; BAND],
    /// The priority of each m-mer, above its position.
    ranks: [Row; BAND],
    /// The least of four ranks in a row; of equals, the first and the last.
    leftmost: [Row; BAND],
    rightmost: [Row; BAND],
}

impl Anchors {
    pub fn new() -> Self {
        Self { by_row: [[0; _]; _], cuts: [0; _], recent: Recent::default() }
    }

    /// Where a junction's anchor starts in it, unless there is a tie.
    #[inline(always)]
    pub fn offset(&self, junction: usize) -> Option<u32> {
        let anchor = u32::from(self.by_row[junction % STRIPE_BASES][junction / STRIPE_BASES % STRIPES]);
        (anchor & TIED == 0).then_some(anchor.wrapping_sub(junction as u32) & POSITION)
    }

    /// The last junction of the run that has the same anchor as this one, which is not tied.
    #[inline(always)]
    pub fn cut_after(&self, junction: usize) -> usize {
        let cuts = u32::from_le_bytes(array_at(&self.cuts, junction % CHUNK_BASES / 8)) >> (junction % 8);
        junction + cuts.trailing_zeros() as usize
    }

    #[inline(always)]
    pub fn find(&mut self, bases: &Bases, geometry: Geometry) {
        let mut stripes = Stripes::default();
        for band in (0..LEAD_BASES + STRIPE_BASES).step_by(BAND) {
            // The base read at each step ends the k-mer that starts `LEAD_BASES` steps back.
            let start = MARGIN + band - LEAD_BASES + geometry.k as usize - 1;
            for (stripe, word) in stripes.words.iter_mut().enumerate() {
                *word = bases.at(start + stripe * STRIPE_BASES) as u32;
            }
            let row = band.saturating_sub(LEAD_BASES);
            for (step, anchors) in self.by_row[row..][..BAND].iter_mut().enumerate() {
                let position =
                    ((start + step + 1) as u32).wrapping_sub(geometry.m + MARGIN as u32) & POSITION;
                *anchors = stripes.step(&mut self.recent, step, position, geometry);
            }
            for (stripe, cuts) in stripes.cuts.into_iter().enumerate() {
                let at = (stripe * STRIPE_BASES + row) / 8;
                self.cuts[at..at + BAND / 8].copy_from_slice(&(cuts as u16).to_le_bytes());
            }
        }
    }
}

/// Where each stripe has got to.
#[derive(Default)]
struct Stripes {
    /// The bases yet to be read in this band.
    words: Row,
    /// The latest m-mer, on both strands.
    forward: Row,
    backward: Row,
    /// Of the latest junction.
    anchors: Row,
    /// Of the `BAND` junctions before it.
    cuts: Row,
}

impl Stripes {
    /// Reads a base, which ends the m-mer at `position`, and returns the anchors that were the latest until now.
    ///
    /// The compiler makes vector code of one long loop that writes nothing that another turn might read. So what
    /// it needs of `recent` is copied before, and what it adds is stored after.
    #[inline(always)]
    fn step(&mut self, recent: &mut Recent, step: usize, position: u32, geometry: Geometry) -> [u8; STRIPES] {
        let (m, side, flank) = (geometry.m, geometry.m as usize / 2 - 1, geometry.flank as usize);
        let (span, reach) = (flank.min(4), flank.saturating_sub(4));
        let spans = [reach.min(4), reach.min(8), reach.min(12), reach];
        let trimers = back(&recent.trimers, step, [1, 2, side - 1]);
        let ([middle], [before]) =
            (back(&recent.trimers, step, [side]), back(&recent.sides, step, [side + 1]));
        let ranks = back(&recent.ranks, step, [1, 2.min(span - 1), span - 1]);
        let (leftmost, rightmost) =
            (back(&recent.leftmost, step, spans), back(&recent.rightmost, step, spans));
        let (mut new, mut previous) = ([Row::default(); 5], [0; STRIPES]);
        for at in 0..STRIPES {
            let (base, mmer_mask) = (self.words[at] & 3, mask(m) as u32);
            let forward = self.forward[at] >> 2 | base << (2 * m - 2);
            let backward = (self.backward[at] << 2 | base ^ 3) & mmer_mask;
            let trimer = trimer_score(forward >> (2 * m - 6), backward & 63);
            let after = least(trimer, &trimers, at, 0);
            let class = select(middle[at] < before[at].min(after), 0, UNFAVOURED);
            let upright = select(geometry.is_upright(forward), forward, backward);
            let rank = (geometry.rank(upright) | class) << 8 | position;
            let (first, last) = (least(rank, &ranks, at, 0), least(rank ^ POSITION, &ranks, at, POSITION));
            [new[0][at], new[1][at], new[2][at], new[3][at], new[4][at]] = [trimer, after, rank, first, last];
            let (first, last) = match reach {
                0 => (first, last),
                _ => (least(first, &leftmost, at, 0), least(last, &rightmost, at, 0)),
            };
            let anchor = first & POSITION | select(first ^ last == POSITION, 0, TIED);
            self.cuts[at] = self.cuts[at] >> 1 | select(anchor == self.anchors[at], 0, 1 << (BAND - 1));
            previous[at] = self.anchors[at] as u8;
            (self.words[at], self.forward[at], self.backward[at]) = (self.words[at] >> 2, forward, backward);
            self.anchors[at] = anchor;
        }
        let Recent { trimers, sides, ranks, leftmost, rightmost } = recent;
        [trimers[step], sides[step], ranks[step], leftmost[step], rightmost[step]] = new;
        previous
    }
}

/// The rows that are so many steps back.
#[inline(always)]
fn back<const N: usize>(rows: &[Row; BAND], step: usize, backs: [usize; N]) -> [Row; N] {
    let mut earlier = [Row::default(); N];
    for (row, by) in earlier.iter_mut().zip(backs) {
        *row = rows[(step + BAND - by) % BAND];
    }
    earlier
}

/// The least of `latest`, and of one lane of `rows` with some bits flipped.
#[inline(always)]
fn least<const N: usize>(mut latest: u32, rows: &[Row; N], at: usize, flip: u32) -> u32 {
    for row in rows {
        latest = latest.min(row[at] ^ flip);
    }
    latest
}
