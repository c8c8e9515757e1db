//! The definition of a junction's minimizer, and of that minimizer's bucket. `scan` finds the same ones faster.
//!
//! An *m-mer* is any substring of a minimizer's length, which is 11 unless k is 11 too. The order of m-mers decides
//! which bucket holds a k-mer, so every constant here is part of the result's format.

use std::hint::select_unpredictable as select;

use super::dna::{mask, reverse_complement};

/// The number of buckets: one for each 11-mer together with its reverse complement. Only m-mers of low priority often
/// win, so about a tenth of the buckets get nearly all of the k-mers.
pub const BUCKETS: u32 = 1 << 21;
const MINIMIZER_BASES_MAX: u32 = 11;
/// The most bases that a k-mer has outside its minimizer.
pub const FLANK_MAX: usize = 20;
/// The most m-mers in a junction, rounded up to whole vectors.
const POSITIONS: u32 = 24;

/// Keeps a run of `A`, which is common in real reads, from ranking first.
const RANK_SALT: u32 = 0x15_a3c7;
const RANK_FACTOR: u32 = 0x9e37_79b1;
const BUCKET_STEP: u32 = 1_296_111;

/// Added to the rank of an m-mer that is not preferred. It is above every rank.
const UNFAVOURED: u32 = BUCKETS;

/// An order on the 32 trimers with their reverse complements. The constants were the best of 250 tried.
#[inline(always)]
pub fn trimer_score(forward: u16, backward: u16) -> u16 {
    (forward.min(backward) ^ 10).wrapping_mul(47) & 63
}

/// The lengths that follow from k.
#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    pub k: u32,
    /// The bases of a minimizer. It is odd, so the middle base tells a minimizer's two strands apart.
    pub m: u32,
    /// The bases of a k-mer outside its minimizer, which is also the number of m-mers in a junction. At most 20.
    pub flank: u32,
}

/// Where in a junction its minimizer starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Minimizer {
    /// The minimizer starts at this base.
    At(u32),
    /// The junction is its own reverse complement, so it has no left or right. The minimizer starts here on
    /// whichever strand one reads.
    Palindrome(u32),
}

impl Geometry {
    #[inline(always)]
    pub fn new(k: u32) -> Self {
        let m = MINIMIZER_BASES_MAX.min(k - 2);
        Self { k, m, flank: k - m }
    }

    /// The place of the k-mer that has as many bases on one side of its minimizer as on the other.
    #[inline(always)]
    pub fn middle(self) -> u32 {
        self.flank / 2
    }

    /// Finds the junction's m-mer of least priority.
    ///
    /// If that occurs twice, the occurrence nearest the start of its own oriented strand wins. If that ties too, the
    /// one on the junction's lesser strand wins. Only a palindrome can tie in all three.
    #[inline(always)]
    pub fn minimizer(self, junction: u64) -> Minimizer {
        let mirror = reverse_complement(junction, self.k - 1);
        // One number for each position, so that the loop becomes vector code.
        let mut least = u64::MAX;
        for at in 0..u64::from(POSITIONS) {
            let mirrored_at = u64::from(self.flank - 1).wrapping_sub(at) % 32;
            let (forward, backward) =
                (junction >> (2 * at) & mask(self.m), mirror >> (2 * mirrored_at) & mask(self.m));
            let is_oriented = self.is_oriented(forward as u32);
            let priority = self.priority_of(forward as u32, backward as u32);
            let (oriented_at, is_greater) =
                select(is_oriented, (at, junction > mirror), (mirrored_at, mirror > junction));
            let score = u64::from(priority) << 16 | oriented_at << 8 | u64::from(is_greater) << 7 | at;
            least = least.min(select(at < self.flank.into(), score, u64::MAX));
        }
        let (oriented_at, at) = (least as u32 >> 8 & 31, least as u32 & 31);
        if junction == mirror { Minimizer::Palindrome(oriented_at) } else { Minimizer::At(at) }
    }

    /// The priority of an m-mer, given both of its strands. The least wins.
    ///
    /// M-mers whose middle trimer scores less than all their other trimers are preferred: they are *open syncmers*. Two
    /// of those cannot be close together, so minimizers are spaced more evenly, and there are 12% fewer super-k-mers
    /// than by rank alone.
    #[inline(always)]
    pub fn priority_of(self, forward: u32, backward: u32) -> u32 {
        let score = |at: u32| {
            trimer_score((forward >> (2 * at) & 63) as u16, (backward >> (2 * (self.m - 3 - at)) & 63) as u16)
        };
        let (middle, mut others) = (self.m / 2 - 1, u16::MAX);
        for at in 0..MINIMIZER_BASES_MAX / 2 - 1 {
            let at = at.min(middle - 1);
            others = others.min(score(at)).min(score(middle + 1 + at));
        }
        self.rank(select(self.is_oriented(forward), forward, backward))
            | select(score(middle) < others, 0, UNFAVOURED)
    }

    /// Whether an m-mer is on the strand that buckets are written in: the one with `A` or `C` in the middle.
    #[inline(always)]
    pub fn is_oriented(self, mmer: u32) -> bool {
        mmer >> self.m & 1 == 0
    }

    /// A shuffled numbering of the oriented m-mers.
    #[inline(always)]
    pub fn rank(self, oriented: u32) -> u32 {
        let below = (1 << self.m) - 1;
        let packed = oriented & below | oriented >> 1 & !below;
        (packed ^ RANK_SALT).wrapping_mul(RANK_FACTOR) & self.rank_mask()
    }

    /// The highest 16 bits of [`rank`](Self::rank), from an oriented m-mer's first eight bases and its last eight. It
    /// is the same multiplication, done in words of 16 bits.
    #[inline(always)]
    pub fn top_of_rank(self, first: u16, last: u16) -> u16 {
        let low_bits = 2 * self.m - 17;
        let (low_mask, below) = ((1 << low_bits) - 1, (1 << (self.m - low_bits)) - 1);
        let high = (first >> low_bits & below | last & !below) ^ (RANK_SALT >> low_bits) as u16;
        let low = (first ^ RANK_SALT as u16) & low_mask;
        let carried = (low * (RANK_FACTOR as u16 & low_mask)) >> low_bits;
        let of_low = low.wrapping_mul((RANK_FACTOR >> low_bits) as u16).wrapping_add(carried);
        high.wrapping_mul(RANK_FACTOR as u16).wrapping_add(of_low)
    }

    /// The bucket of an oriented m-mer. Those of low rank get the most k-mers, so ranks are multiplied by the golden
    /// ratio, which spreads them evenly over every range of buckets.
    #[inline(always)]
    pub fn bucket(self, oriented: u32) -> u32 {
        self.rank(oriented).wrapping_mul(BUCKET_STEP) % BUCKETS
    }

    /// The bucket of a k-mer's first junction, which has a copy of the k-mer.
    pub fn bucket_of_kmer(self, kmer: u64) -> u32 {
        let junction = kmer & mask(self.k - 1);
        let (Minimizer::At(at) | Minimizer::Palindrome(at)) = self.minimizer(junction);
        let forward = junction >> (2 * at) & mask(self.m);
        let oriented =
            if self.is_oriented(forward as u32) { forward } else { reverse_complement(forward, self.m) };
        self.bucket(oriented as u32)
    }

    /// The oriented m-mer of a bucket.
    pub fn minimizer_bases(self, bucket: u32) -> u64 {
        let rank = bucket.wrapping_mul(const { inverse(BUCKET_STEP) });
        let packed = (rank.wrapping_mul(const { inverse(RANK_FACTOR) }) ^ RANK_SALT) & self.rank_mask();
        let below = (1 << self.m) - 1;
        (packed & below | (packed & !below) << 1).into()
    }

    #[inline(always)]
    fn rank_mask(self) -> u32 {
        (1 << (2 * self.m - 1)) - 1
    }
}

/// The odd numbers below 2^32 form a group of order 2^31.
const fn inverse(odd: u32) -> u32 {
    odd.wrapping_pow((1 << 31) - 1)
}
