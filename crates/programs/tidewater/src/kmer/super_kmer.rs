//! A k-mer within its bucket, and a run of consecutive ones, each packed into machine words.
//!
//! Join the two flanks of a minimizer, leaving the minimizer out, and number their `2 * flank` bases from the left. A
//! k-mer is then the *window* of `flank` bases that starts at some *place* from 0 to `flank`.

use std::{hint::black_box, ops::Range};

use super::{Geometry, dna::mask};

/// Twenty bases: a 31-mer without its minimizer. This is where the limit on k comes from.
const WINDOW_BITS: u32 = 40;
const WINDOW_MASK: u64 = (1 << WINDOW_BITS) - 1;
const PLACE_BITS: u32 = 5;
const PLACE_MASK: u32 = (1 << PLACE_BITS) - 1;
const FOREIGN_SHIFT: u32 = WINDOW_BITS + PLACE_BITS;
const FOREIGN_LEFT: u64 = 1 << FOREIGN_SHIFT;
const FOREIGN_RIGHT: u64 = 2 << FOREIGN_SHIFT;
/// The 21 k-mers of the longest super-k-mer, rounded up to whole vectors.
pub const SPREAD: usize = 24;
const LANES: [u64; SPREAD] =
    [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23];

/// One end of a k-mer, as it is oriented in its bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Left = 0,
    Right = 1,
}

impl Side {
    #[inline(always)]
    pub fn other(self) -> Self {
        if self == Self::Left { Self::Right } else { Self::Left }
    }
}

/// One copy of a k-mer, within a bucket. From the low end: its window, its place, and which sides are foreign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kmer(pub u64);

impl Kmer {
    pub const BITS: u32 = FOREIGN_SHIFT + 2;
    pub const TAG_BITS: u32 = Self::BITS - WINDOW_BITS;

    #[inline(always)]
    pub fn new(place: u32, window: u64, foreign: [bool; 2]) -> Self {
        Self::of_fields(place.into(), window, u64::from(foreign[0]) | u64::from(foreign[1]) << 1)
    }

    /// `foreign` has a bit for each [`Side`].
    #[inline(always)]
    pub fn of_fields(place: u64, window: u64, foreign: u64) -> Self {
        Self(window | place << WINDOW_BITS | foreign << FOREIGN_SHIFT)
    }

    /// The k-mer at the low end of a sorting key.
    #[inline(always)]
    pub fn of_low_bits(key: u128) -> Self {
        Self(key as u64 & ((1 << Self::BITS) - 1))
    }

    #[inline(always)]
    pub fn window(self) -> u64 {
        self.0 & WINDOW_MASK
    }

    #[inline(always)]
    pub fn place(self) -> u32 {
        (self.0 >> WINDOW_BITS) as u32 & PLACE_MASK
    }

    /// The same bits with the window highest, to sort by.
    #[inline(always)]
    pub fn by_window(self) -> u64 {
        self.window() << Self::TAG_BITS | self.0 >> WINDOW_BITS
    }

    /// Its window, with the left flank's bases above the right's. The highest is then the one next to the minimizer, so
    /// k-mers of one locus sort together although they start at different places.
    #[inline(always)]
    pub fn rotated_window(self, geometry: Geometry) -> u64 {
        rotated(self.window(), self.place(), geometry)
    }

    /// The k-mer of this place and these sides that has that [`rotated_window`](Self::rotated_window).
    #[inline(always)]
    pub fn with_rotated_window(self, rotated_bases: u64, geometry: Geometry) -> Self {
        Self(self.0 & !WINDOW_MASK | rotated(rotated_bases, geometry.flank - self.place(), geometry))
    }

    /// Whether the junction on this side belongs to another bucket, where the k-mer has its other copy.
    #[inline(always)]
    pub fn is_foreign(self, side: Side) -> bool {
        self.0 >> (FOREIGN_SHIFT + side as u32) & 1 == 1
    }

    /// The weight of this copy in the spectrum, in halves: 1 if the k-mer has another copy, and 2 if not. That way the
    /// two buckets need not agree on which of them counts it.
    #[inline(always)]
    pub fn halves(self) -> u64 {
        2 - u64::from(self.0 >> FOREIGN_SHIFT != 0)
    }

    /// The base that this k-mer adds to the junction on its other side.
    #[inline(always)]
    pub fn base_at(self, side: Side, geometry: Geometry) -> u64 {
        self.window() >> (2 * (geometry.flank - 1) * side as u32) & 3
    }

    /// A name for the junction on one side, within the bucket. K-mers that meet at a junction agree on its
    /// name, unless it is foreign.
    #[inline(always)]
    pub fn junction(self, side: Side, geometry: Geometry) -> u64 {
        let window = self.window() >> (2 * side as u32) & mask(geometry.flank - 1);
        let kept = u64::from(PLACE_MASK) << WINDOW_BITS | FOREIGN_LEFT << side as u32;
        window | ((self.0 & kept) + ((side as u64) << WINDOW_BITS))
    }

    /// All k bases, on the minimizer's strand.
    pub fn bases(self, bucket: u32, geometry: Geometry) -> u64 {
        let before = geometry.flank - self.place();
        let (left, right) = (self.window() & mask(before), self.window() >> (2 * before));
        left | (geometry.minimizer_bases(bucket) | right << (2 * geometry.m)) << (2 * before)
    }
}

/// A window, with its last few `bases` moved to its start.
#[inline(always)]
pub fn rotated(window: u64, bases: u32, geometry: Geometry) -> u64 {
    window << (2 * bases) & mask(geometry.flank) | window >> (2 * (geometry.flank - bases))
}

impl From<Kmer> for u64 {
    #[inline(always)]
    fn from(kmer: Kmer) -> Self {
        kmer.0
    }
}

/// Consecutive k-mers around one minimizer: a super-k-mer of a read, or a path of a table or a shard. Only its two ends
/// can be foreign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SuperKmer {
    pub bucket: u32,
    /// Its first k-mer, except that the mark for a foreign right side is that of its last k-mer.
    pub head: Kmer,
    /// How many k-mers follow the first.
    pub more: u32,
    /// The base that each of those adds, the first lowest.
    pub tail: u64,
}

impl SuperKmer {
    /// Mixes a super-k-mer's head in its key. It is odd, and so can be undone.
    const MIX: u64 = 0x9e37_79b9_7f4a_7c15;
    const UNMIX: u64 = 0xf1de_83e1_9937_733d;
    const HEAD_SHIFT: u32 = WINDOW_BITS + PLACE_BITS;
    const BUCKET_SHIFT: u32 = Self::HEAD_SHIFT + Kmer::BITS;

    /// The path from `first` to `last`. It is at most two windows long, so those two hold all of its bases.
    #[inline(always)]
    pub fn between(bucket: u32, first: Kmer, last: Kmer, geometry: Geometry) -> Self {
        let more = last.place() - first.place();
        let head = Kmer(first.0 | last.0 & FOREIGN_RIGHT);
        Self { bucket, head, more, tail: last.window() >> (2 * (geometry.flank - more)) }
    }

    /// Its k-mers up to and including `place`, and the rest, if it has both.
    #[inline(always)]
    pub fn split_after(self, place: u32, geometry: Geometry) -> Option<[Self; 2]> {
        let more = place.checked_sub(self.head.place()).filter(|&more| more < self.more)?;
        let left = Self { head: self.first(), more, tail: self.tail & mask(more), ..self };
        let head = Kmer(self.kmer(more + 1, geometry).0 | self.head.0 & FOREIGN_RIGHT);
        Some([left, Self { head, more: self.more - more - 1, tail: self.tail >> (2 * more + 2), ..self }])
    }

    #[inline(always)]
    pub fn len(self) -> u32 {
        self.more + 1
    }

    #[inline(always)]
    pub fn first(self) -> Kmer {
        Kmer(self.head.0 & !(u64::from(self.more > 0) * FOREIGN_RIGHT))
    }

    #[inline(always)]
    pub fn kmer(self, index: u32, geometry: Geometry) -> Kmer {
        self.lane(index.into(), geometry)
    }

    /// The k-mer at `index`. It uses only 64-bit words, and cannot panic for any index, so that `spread` becomes vector
    /// code.
    #[inline(always)]
    fn lane(self, index: u64, geometry: Geometry) -> Kmer {
        let flank = u64::from(geometry.flank);
        let entered = self.tail << ((2 * flank).wrapping_sub(2 * index) & 63);
        let window = (self.head.window() >> ((2 * index) & 63) | entered) & mask(geometry.flank);
        let left = if index == 0 { FOREIGN_LEFT } else { 0 };
        let right = if index == u64::from(self.more) { FOREIGN_RIGHT } else { 0 };
        let kept = u64::from(PLACE_MASK) << WINDOW_BITS | left | right;
        Kmer(((self.head.0 & kept) + (index << WINDOW_BITS)) | window)
    }

    pub fn kmers(self, geometry: Geometry) -> impl Iterator<Item = Kmer> {
        (0..self.len()).map(move |index| self.kmer(index, geometry))
    }

    /// Its longest parts whose k-mers have one count, each with that count.
    #[inline(always)]
    pub fn runs(self, counts: &[u64], geometry: Geometry) -> impl Iterator<Item = (Self, u64)> {
        let mut start = 0;
        counts.chunk_by(|one, next| one == next).map(move |run| {
            let [first, last] = [start, start + run.len() as u32 - 1].map(|at| self.kmer(at, geometry));
            start += run.len() as u32;
            (Self::between(self.bucket, first, last, geometry), run[0])
        })
    }

    /// Its k-mers, and then unspecified values. A fixed amount of vector work is faster than a loop of unpredictable
    /// length.
    #[inline(always)]
    pub fn spread(self, geometry: Geometry) -> [Kmer; SPREAD] {
        let mut kmers = [Kmer(0); SPREAD];
        // If it sees the indexes, the compiler simplifies each lane in its own way, and they no longer form vectors.
        for (kmer, &index) in kmers.iter_mut().zip(black_box(&LANES)) {
            *kmer = self.lane(index, geometry);
        }
        kmers
    }

    /// The whole super-k-mer in 113 bits, in the order of a mapper's piece: by bucket, and then by its first k-mer's
    /// [`rotated_window`](Kmer::rotated_window).
    #[inline(always)]
    pub fn sort_key(self, geometry: Geometry) -> u128 {
        let head = self.head.rotated_window(geometry) << Kmer::TAG_BITS | self.head.0 >> WINDOW_BITS;
        let rest = self.tail << PLACE_BITS | u64::from(self.more);
        Self::least_key(self.bucket) | u128::from(head) << Self::HEAD_SHIFT | u128::from(rest)
    }

    /// A key's bucket, its head, and the rest, which is the tail above `more`.
    #[inline(always)]
    pub fn split_key(key: u128) -> (u32, u64, u64) {
        let head = Kmer::of_low_bits(key >> Self::HEAD_SHIFT).0;
        ((key >> Self::BUCKET_SHIFT) as u32, head, key as u64 & ((1 << Self::HEAD_SHIFT) - 1))
    }

    /// From the [fields](Self::split_key) of a [`sort_key`](Self::sort_key).
    #[inline(always)]
    pub fn from_sort_fields(bucket: u32, head: u64, rest: u64, geometry: Geometry) -> Self {
        let tags = Kmer((head % (1 << Kmer::TAG_BITS)) << WINDOW_BITS);
        let head = tags.with_rotated_window(head >> Kmer::TAG_BITS, geometry);
        Self { bucket, head, more: rest as u32 & PLACE_MASK, tail: rest >> PLACE_BITS }
    }

    /// A key for sorting when it only matters that equal super-k-mers end up together. After the bucket comes an
    /// invertible hash. The super-k-mers of one locus are much alike, and without it the radix sort would need many
    /// more bits to tell them apart.
    #[inline(always)]
    pub fn key(self) -> u128 {
        let rest = self.tail << PLACE_BITS | u64::from(self.more);
        let head = (self.head.0 ^ Self::salt(rest)).wrapping_mul(Self::MIX) & ((1 << Kmer::BITS) - 1);
        Self::least_key(self.bucket) | u128::from(head) << Self::HEAD_SHIFT | u128::from(rest)
    }

    #[inline(always)]
    pub fn from_key(key: u128) -> Self {
        let (bucket, head, rest) = Self::split_key(key);
        let head = Kmer::of_low_bits((head.wrapping_mul(Self::UNMIX) ^ Self::salt(rest)).into());
        Self { bucket, head, more: rest as u32 & PLACE_MASK, tail: rest >> PLACE_BITS }
    }

    /// The keys that the super-k-mers of these buckets have.
    pub fn keys(buckets: Range<u32>) -> Range<u128> {
        Self::least_key(buckets.start)..Self::least_key(buckets.end)
    }

    #[inline(always)]
    fn least_key(bucket: u32) -> u128 {
        u128::from(bucket) << Self::BUCKET_SHIFT
    }

    #[inline(always)]
    fn salt(rest: u64) -> u64 {
        rest.wrapping_mul(Self::MIX) >> (64 - Kmer::BITS)
    }
}
