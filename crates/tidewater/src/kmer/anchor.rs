//! Which m-mer anchors a junction, and which bucket that is. This file is the definition; `scan` is the fast way.

use super::dna::{mask, reverse_complement};

/// One for each 11-mer and its reverse complement. About a tenth of them get nearly all of the k-mers.
pub const BUCKETS: u32 = 1 << 21;
const ANCHOR_BASES_MAX: u32 = 11;

/// Keeps a run of `A`, which is common in real reads, from ranking first.
const RANK_SALT: u32 = 0x15_a3c7;
const RANK_FACTOR: u32 = 0x9e37_79b1;
const BUCKET_STEP: u32 = 1_296_111;

/// Above every rank.
pub const UNFAVOURED: u32 = BUCKETS;

/// An order on the 32 trimers with their reverse complements. The constants were the best of 250 tried.
#[inline(always)]
pub fn trimer_score(forward: u32, backward: u32) -> u32 {
    (forward.min(backward) ^ 10).wrapping_mul(47) & 63
}

/// The lengths that follow from k.
#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    pub k: u32,
    /// The bases of an anchor. It is odd, so the middle base tells an anchor's two strands apart.
    pub m: u32,
    /// The bases of a k-mer outside its anchor, which is also the number of m-mers in a junction. At most 20.
    pub flank: u32,
}

/// Where in a junction its anchor starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Anchor {
    At(u32),
    /// The junction is its own reverse complement, so it has no left or right. The anchor starts here on
    /// whichever strand one reads.
    Palindrome(u32),
}

impl Geometry {
    pub fn new(k: u32) -> Self {
        let m = ANCHOR_BASES_MAX.min(k - 2);
        Self { k, m, flank: k - m }
    }

    /// The place of the k-mer that has as many bases on one side of its anchor as on the other.
    #[inline(always)]
    pub fn middle(self) -> u32 {
        self.flank / 2
    }

    /// The m-mer of least priority. Should it stand twice, the one nearest the start on its own strand wins, and then
    /// the smaller junction; only a palindrome can tie in all three.
    pub fn anchor(self, junction: u64) -> Anchor {
        let mirror = reverse_complement(junction, self.k - 1);
        let mmer = |strand: u64, at: u32| (strand >> (2 * at) & mask(self.m)) as u32;
        let merit = |at: u32| {
            let mirrored_at = self.flank - 1 - at;
            let (forward, backward) = (mmer(junction, at), mmer(mirror, mirrored_at));
            match self.is_upright(forward) {
                true => (self.priority(forward), at, junction, at),
                false => (self.priority(backward), mirrored_at, mirror, at),
            }
        };
        let (_, upright_at, _, at) = (1..self.flank).map(merit).fold(merit(0), Ord::min);
        if junction == mirror { Anchor::Palindrome(upright_at) } else { Anchor::At(at) }
    }

    /// M-mers whose middle trimer scores less than all their others come first. Two of those cannot be close
    /// together, so anchors are spaced more evenly, and there are 12% fewer segments than by rank alone.
    pub fn priority(self, upright: u32) -> u32 {
        let score = |at: u32| {
            let trimer = upright >> (2 * at) & 63;
            trimer_score(trimer, reverse_complement(trimer.into(), 3) as u32)
        };
        let middle = self.m / 2 - 1;
        let is_favoured = (0..self.m - 2).all(|at| at == middle || score(at) > score(middle));
        self.rank(upright) | if is_favoured { 0 } else { UNFAVOURED }
    }

    /// Whether an m-mer is on the strand that buckets are written in: the one with `A` or `C` in the middle.
    #[inline(always)]
    pub fn is_upright(self, mmer: u32) -> bool {
        mmer >> self.m & 1 == 0
    }

    /// A shuffled numbering of the upright m-mers.
    #[inline(always)]
    pub fn rank(self, upright: u32) -> u32 {
        let below = (1 << self.m) - 1;
        let packed = upright & below | upright >> 1 & !below;
        (packed ^ RANK_SALT).wrapping_mul(RANK_FACTOR) & self.rank_mask()
    }

    /// Low ranks are the busy ones. Steps of the golden ratio deal them evenly to every range of buckets.
    #[inline(always)]
    pub fn bucket(self, upright: u32) -> u32 {
        self.rank(upright).wrapping_mul(BUCKET_STEP) % BUCKETS
    }

    /// The upright m-mer of a bucket.
    pub fn anchor_bases(self, bucket: u32) -> u64 {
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
