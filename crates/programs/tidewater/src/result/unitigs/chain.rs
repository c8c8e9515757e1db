//! A *chain* is a stretch of a unitig: at first one path of a shard, and in the end the whole unitig.
//!
//! It holds its two outermost k-mers, and the middle base of each of its k-mers, which is the same on both strands as k
//! is odd. Of a k-mer's two copies only one brings its middle base and its count. So joining two chains is putting their
//! middles end to end, with no overlap to remove. A short chain's record leaves them out, as its two ends hold all its bases.

use super::{bins::LENGTH_BITS, rope::Rope};
use crate::kmer::{
    Geometry, Side, SuperKmer,
    dna::{canonical, mask, reverse_complement},
};

/// Every hash is below this.
pub const HASHES: u64 = 1 << 62;
/// It decides the order of the output.
const HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

/// The length of a short chain's record.
const SHORT_WORDS: usize = 3;
const BASES_BITS: u32 = 12;
/// A record's first word has room for a smaller sum of counts. This value there says that it is in the last two.
const LARGE_SUM: u64 = u64::MAX >> (LENGTH_BITS + BASES_BITS);

/// Spreads sequences of one length evenly. No two get the same hash.
#[inline(always)]
pub fn hash(bases: u64) -> u64 {
    bases.wrapping_mul(HASH_FACTOR) % HASHES
}

/// What lies beyond the end of a chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Beyond {
    /// A junction of the path's own bucket, whose other k-mers have not been looked at yet.
    Junction = 0,
    /// The chain that has the other copy of the last k-mer.
    Copy = 1,
    /// The unitig ends here, and overlaps no k-mer.
    Nothing = 2,
    /// The unitig ends here, and overlaps others, or itself.
    Links = 3,
}

/// One end of a chain: its last k-mer, as read on the way out, and what lies beyond.
#[derive(Clone, Copy)]
pub struct End(pub u64);

impl End {
    #[inline(always)]
    pub fn new(kmer: u64, beyond: Beyond) -> Self {
        Self(kmer << 2 | beyond as u64)
    }

    #[inline(always)]
    pub fn kmer(self) -> u64 {
        self.0 >> 2
    }

    #[inline(always)]
    pub fn junction(self) -> u64 {
        self.kmer() >> 2
    }

    #[inline(always)]
    pub fn faces(self, beyond: Beyond) -> bool {
        self.0 & 3 == beyond as u64
    }

    /// Whether the other copy of its k-mer is the one that counts. The two are left on opposite strands.
    #[inline(always)]
    fn is_skipped(self, k: u32) -> bool {
        self.faces(Beyond::Copy) & (self.kmer() != canonical(self.kmer(), k))
    }
}

/// The kind of end at which chains are being joined: [`Beyond::Junction`] or [`Beyond::Copy`].
#[derive(Clone, Copy)]
pub struct Seam {
    pub beyond: Beyond,
    pub k: u32,
}

impl Seam {
    /// The bases that an end shares with those that it meets: as read on the way out, and on the other strand.
    #[inline(always)]
    pub fn strands(self, end: End) -> [u64; 2] {
        let dropped = u32::from(self.beyond == Beyond::Junction);
        let leaving = end.kmer() >> (2 * dropped);
        [leaving, reverse_complement(leaving, self.k - dropped)]
    }

    /// The hash that ends have in common if they meet, or [`HASHES`] for an end of another kind.
    #[inline(always)]
    pub fn key(self, end: End) -> u64 {
        let [leaving, mirror] = self.strands(end);
        std::hint::select_unpredictable(end.faces(self.beyond), hash(leaving.min(mirror)), HASHES)
    }

    /// The key of the end that a sweep comes to first, if it starts at `from` and wraps around.
    #[inline(always)]
    pub fn next_key(self, record: &[u64], from: u64) -> Option<u64> {
        let [left, right] = ends(record).map(|end| self.key(end));
        let least = left.min(right);
        let most = left.max(right);
        let is_between = (least < from) & (from <= most) & (most < HASHES);
        (least < HASHES).then_some(std::hint::select_unpredictable(is_between, most, least))
    }
}

/// The left and right ends of the chain in a record.
#[inline(always)]
pub fn ends(record: &[u64]) -> [End; 2] {
    [End(record[1]), End(record[2])]
}

/// A chain, as it is read from a record or written to one.
#[derive(Clone, Copy)]
pub struct Chain<'a> {
    pub ends: [End; 2],
    pub counts: u128,
    pub middles: Rope<'a>,
}

impl<'a> Chain<'a> {
    /// Reads the record with which `words` start. A short chain's middles are put in `spare`.
    #[inline(always)]
    pub fn read(words: &'a [u64], k: u32, spare: &'a mut [u64; 1]) -> Self {
        let ends = ends(words);
        let mut rope = &words[SHORT_WORDS..usize::from(words[0] as u8)];
        let mut counts = u128::from(words[0] >> (LENGTH_BITS + BASES_BITS));
        if counts == LARGE_SUM.into() {
            let (rest, &[low, high]) = rope.split_last_chunk().expect("a large sum has two words");
            rope = rest;
            counts = u128::from(high) << 64 | u128::from(low);
        }
        let bases = (words[0] >> LENGTH_BITS) as u32 % (1 << BASES_BITS);
        if rope.is_empty() && bases > 0 {
            let [skipped_first, skipped_last] = ends.map(|end| u32::from(end.is_skipped(k)));
            let last = u128::from(ends[1].kmer()) << (2 * (skipped_first + bases + skipped_last - 1));
            let all_bases = u128::from(reverse_complement(ends[0].kmer(), k)) | last;
            *spare = [(all_bases >> (k - 1 + 2 * skipped_first)) as u64 & mask(bases)];
            rope = spare;
        }
        Self { ends, counts, middles: Rope::from_words(bases, rope) }
    }

    #[inline(always)]
    pub fn write(self, k: u32, to: &mut Vec<u64>) {
        let Rope { bases, packed, references } = self.middles;
        write_record(self.ends, self.counts, bases, to, |to| {
            if bases >= k || !references.is_empty() {
                to.extend(packed);
                to.extend(references.as_flattened());
            }
        });
    }
}

/// Appends a path of a shard to `to`, as the record of a chain. Every path is short.
#[inline(always)]
pub fn write_path(path: SuperKmer, counts: &[u64], geometry: Geometry, to: &mut Vec<u64>) {
    let [first, last] = [0, path.more].map(|at| path.kmer(at, geometry).bases(path.bucket, geometry));
    let end =
        |kmer, side| End::new(kmer, if path.head.is_foreign(side) { Beyond::Copy } else { Beyond::Junction });
    let ends = [end(reverse_complement(first, geometry.k), Side::Left), end(last, Side::Right)];
    let [skipped_first, skipped_last] = ends.map(|end| usize::from(end.is_skipped(geometry.k)));
    let counts = &counts[skipped_first..counts.len() - skipped_last];
    write_record(ends, counts.iter().copied().map(u128::from).sum(), counts.len() as u32, to, |_| ());
}

#[inline(always)]
fn write_record(
    ends: [End; 2],
    counts: u128,
    bases: u32,
    to: &mut Vec<u64>,
    write_rope: impl FnOnce(&mut Vec<u64>),
) {
    let start = to.len();
    let small_sum = counts.min(LARGE_SUM.into()) as u64;
    to.extend([(small_sum << BASES_BITS | u64::from(bases)) << LENGTH_BITS, ends[0].0, ends[1].0]);
    write_rope(to);
    if small_sum == LARGE_SUM {
        to.extend([counts as u64, (counts >> 64) as u64]);
    }
    to[start] |= (to.len() - start) as u64;
}
