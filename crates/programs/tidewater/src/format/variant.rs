//! Delta coding: a path or a super-k-mer is written as a *variant* of a similar one in its bucket, its *model*.
//!
//! The encoding is the number of substitutions where the two overlap, each one's place and kind, and then the bases
//! that reach further than the model's, on the left and on the right.

use assay_program::Fault;

use crate::{
    format::{
        bits::{BitReader, BitWriter},
        malformed, require,
    },
    kmer::{Geometry, SuperKmer, dna::mask},
};

/// The numbers of substitutions that can be written, commonest first, and the code of each.
const SUBSTITUTIONS: [u32; 5] = [1, 2, 0, 3, 4];
const SUBSTITUTIONS_CODE: [u32; 5] = [2, 0, 1, 3, 4];
/// A substitution is at one of 40 places, and to one of three other bases.
const SUBSTITUTION_BITS: u32 = 7;
/// The low bit of every base.
const LOW_BITS: u64 = 0x5555_5555_5555_5555;

/// A path's bases at their places, so that paths can be compared a flank at a time.
#[derive(Clone, Copy, Default)]
pub struct Flanks {
    /// The left flank, and the right.
    bases: [u64; 2],
    /// The bits of `bases` that the path covers.
    known: [u64; 2],
}

impl Flanks {
    #[inline(always)]
    pub fn of(path: SuperKmer, geometry: Geometry) -> Self {
        let (first, window, all) = (path.head.place(), path.head.window(), mask(geometry.flank));
        let right = window >> (2 * (geometry.flank - first)) | path.tail << (2 * first);
        Self {
            bases: [window << (2 * first) & all, right],
            known: [all & !mask(first), mask(first + path.more)],
        }
    }

    #[inline(always)]
    pub fn into_words(self) -> [u64; 4] {
        [self.bases[0], self.bases[1], self.known[0], self.known[1]]
    }

    #[inline(always)]
    pub fn from_words(words: [u64; 4]) -> Self {
        Self { bases: [words[0], words[1]], known: [words[2], words[3]] }
    }

    /// The few bases next to the minimizer on one side, and whether the path has them. Paths of one locus mostly share
    /// them.
    #[inline(always)]
    pub fn near(self, side: usize, near: u32, geometry: Geometry) -> (u64, bool) {
        let wanted = mask(near) << if side == 0 { 2 * (geometry.flank - near) } else { 0 };
        (self.bases[side] & wanted, self.known[side] & wanted == wanted)
    }

    /// How many bits it saves to write this path as a variant of `model`. It may be negative.
    #[inline(always)]
    pub fn saving(self, model: Self) -> i32 {
        let shared =
            (self.known[0] & model.known[0]).count_ones() + (self.known[1] & model.known[1]).count_ones();
        let substitutions = self.substitutions(model);
        let saving = shared as i32 - (substitutions * (SUBSTITUTION_BITS + 1)) as i32;
        std::hint::select_unpredictable((substitutions as usize) < SUBSTITUTIONS.len(), saving, -1)
    }

    #[inline(always)]
    pub fn substitutions(self, model: Self) -> u32 {
        self.substituted(model, 0).count_ones() + self.substituted(model, 1).count_ones()
    }

    /// The bits of each flank that differ, where both have bases.
    #[inline(always)]
    pub fn changes(self, model: Self) -> [u64; 2] {
        [0, 1].map(|side| (self.bases[side] ^ model.bases[side]) & self.known[side] & model.known[side])
    }

    /// The same path with these bits flipped.
    #[inline(always)]
    pub fn changed(self, changes: [u64; 2]) -> Self {
        Self { bases: [0, 1].map(|side| self.bases[side] ^ changes[side] & self.known[side]), ..self }
    }

    /// The low bit of each base that differs.
    #[inline(always)]
    fn substituted(self, model: Self, side: usize) -> u64 {
        let differs = self.changes(model)[side];
        (differs | differs >> 1) & LOW_BITS
    }

    /// The bits on one side that the model lacks, as the lowest and how many.
    #[inline(always)]
    fn beyond(self, model: Self, side: usize) -> (u32, u32) {
        let beyond = self.known[side] & !model.known[side];
        (beyond.trailing_zeros() % 64, beyond.count_ones())
    }
}

/// Writes how `path` differs from `model`. Its [`saving`](Flanks::saving) must not be negative.
#[inline(always)]
pub fn put(bits: &mut BitWriter, path: Flanks, model: Flanks) {
    bits.put_unary(SUBSTITUTIONS_CODE[path.substitutions(model) as usize]);
    put_changes(bits, path, model);
}

/// The same without the number of substitutions.
#[inline(always)]
pub fn put_changes(bits: &mut BitWriter, path: Flanks, model: Flanks) {
    // Forty bits on each side, of which every second is used, interleave into one word.
    let mut substituted = path.substituted(model, 0) | path.substituted(model, 1) << 1;
    while substituted != 0 {
        let at = substituted.trailing_zeros();
        let side = at as usize % 2;
        let change = (path.bases[side] ^ model.bases[side]) >> (at & !1) & 3;
        bits.put(3 * u64::from(at) + change - 1, SUBSTITUTION_BITS);
        substituted &= substituted - 1;
    }
    for side in 0..2 {
        let (lowest, length) = path.beyond(model, side);
        bits.put(path.bases[side] >> lowest & ((1 << length) - 1), length);
    }
}

/// Fills in the bases of a path that has only its shape.
#[inline(always)]
pub fn get(
    bits: &mut BitReader,
    path: &mut SuperKmer,
    model: SuperKmer,
    geometry: Geometry,
) -> Result<(), Fault> {
    let substitutions = usize::try_from(bits.get_unary()).ok().and_then(|code| SUBSTITUTIONS.get(code));
    let substitutions = *substitutions.ok_or_else(|| malformed("a variant has too many substitutions"))?;
    get_changes(bits, path, Flanks::of(model, geometry), substitutions, geometry)
}

/// The same, if the number of substitutions is known.
#[inline(always)]
pub fn get_changes(
    bits: &mut BitReader,
    path: &mut SuperKmer,
    model: Flanks,
    substitutions: u32,
    geometry: Geometry,
) -> Result<(), Fault> {
    let (shape, mut bases) = (Flanks::of(*path, geometry), model.bases);
    // Where the next one may be: within both paths, and after the last.
    let mut open =
        shape.known[0] & model.known[0] & LOW_BITS | (shape.known[1] & model.known[1] & LOW_BITS) << 1;
    for _ in 0..substitutions {
        let code = bits.get(SUBSTITUTION_BITS);
        let (at, change) = (code / 3, code % 3 + 1);
        require(open >> at & 1 == 1, "a substitution is out of place")?;
        open &= !1 << at;
        bases[at as usize % 2] ^= change << (at & !1);
    }
    for (side, bases) in bases.iter_mut().enumerate() {
        let (lowest, length) = shape.beyond(model, side);
        *bases = (*bases | bits.get(length) << lowest) & shape.known[side];
    }
    let (first, [left, right]) = (path.head.place(), bases);
    path.head.0 |= (left >> (2 * first) | right << (2 * (geometry.flank - first))) & mask(geometry.flank);
    path.tail = right >> (2 * first);
    Ok(())
}
