//! The *packed witness*: all the counted k-mers of a graph task, solid and weak, in the fewest bytes. A notary makes the shard from it.
//!
//! A shard's blocks must cut a large bucket's paths at the middle of the flanks, at every branch, and wherever a count passes from
//! one class to the other. Here a path goes through all of those, so each locus pays for its bases once.
//!
//! It is a list of frames, each with a block of [`symbols`](super::symbols). A bucket may have any number of blocks. A block is a list
//! of *families*, which are an *original* path with the *variants* that are written as changes to it:
//!
//! | | In order |
//! |---|---|
//! | Block | The number of families; how many low bits of a gap are plain; the families, by their originals' [keys](key) |
//! | Family | The gap to its key; its first count; its two [ends](ends_of); its further bases; the number of variants; the variants; its steps |
//! | Variant | The gap to its [`Lead`]; its kind; the ends that differ from those expected; its other changes; its first count; its steps |
//! | Steps | Whether any is unexpected; and if so, by how much each differs from what is expected |
//!
//! A *step* is the change of the count from one k-mer to the next. Reads that have an error leave the original where their variant
//! starts, and come back where it ends. So the steps there are expected, and only those at the ends of reads cost bits.
//!
//! The form is free: a reader takes any paths in any order, and the seal sorts them.

mod families;
mod reader;
mod writer;

use assay_program::Fault;
pub use families::FamilyChooser;
pub use reader::PackedReader;
pub use writer::PackedWriter;

use super::{require, variant::Flanks};
use crate::kmer::{Geometry, Kmer, Paths, SPREAD, Side, SuperKmer, dna::mask, rotated};

/// The most k-mers in a block.
pub const BLOCK_KMERS: usize = 1 << 15;

const COUNT_CLASSES: usize = 32;

/// The first context of each field. It has one for each combination of what is listed beside it.
mod context {
    use super::COUNT_CLASSES;

    pub const GAP: usize = 0;
    /// The symbol is zero if all its counts are 1 and it has no variants. Then no more of it follows than its ends and bases.
    pub const FIRST_COUNT: usize = GAP + 1;
    /// Whether it leans right; whether its count is 1.
    pub const LEFT_END: usize = FIRST_COUNT + 1;
    /// What kind of left end it has; whether its count is 1.
    pub const RIGHT_END: usize = LEFT_END + 4;
    /// The original's count.
    pub const VARIANTS: usize = RIGHT_END + 8;
    /// The gap that is to be expected.
    pub const LEAD: usize = VARIANTS + COUNT_CLASSES;
    /// The side of the lead; the original's count.
    pub const KIND: usize = LEAD + COUNT_CLASSES;
    /// The side of the lead; the side of the end.
    pub const OTHER_END: usize = KIND + 3 * COUNT_CLASSES;
    /// The original's count.
    pub const VARIANT_COUNT: usize = OTHER_END + 6;
    /// Whether it is a variant; whether it is long; its first count.
    pub const HAS_STEPS: usize = VARIANT_COUNT + COUNT_CLASSES;
    /// Whether it is a variant; the count before the step.
    pub const STEP: usize = HAS_STEPS + 4 * COUNT_CLASSES;
    pub const ALL: usize = STEP + 2 * COUNT_CLASSES;

    #[inline(always)]
    pub fn left_end(leans_right: bool, count: u64) -> usize {
        LEFT_END + 2 * usize::from(leans_right) + usize::from(count == 1)
    }

    #[inline(always)]
    pub fn right_end(leans_right: bool, left_end: u32, count: u64) -> usize {
        let left = if leans_right { 3 } else { usize::from(left_end > 1) << (left_end % 2) };
        RIGHT_END + 2 * left + usize::from(count == 1)
    }

    #[inline(always)]
    pub fn has_steps(is_variant: bool, counts: &[u64]) -> usize {
        HAS_STEPS
            + (2 * usize::from(is_variant) + usize::from(counts.len() > 8)) * COUNT_CLASSES
            + class(counts[0])
    }

    #[inline(always)]
    pub fn step(is_variant: bool, count: u64) -> usize {
        STEP + usize::from(is_variant) * COUNT_CLASSES + class(count)
    }

    /// The context of the gap to the next lead, and how many of its low bits are plain. The variants that are `left` share the `room`.
    #[inline(always)]
    pub fn lead(room: u32, left: u32) -> (usize, u32) {
        let expected = room / (left + 1);
        (LEAD + class(expected.into()), u32::from(expected >= 12))
    }

    /// Small counts have a class each, and larger ones two for each doubling.
    #[inline(always)]
    pub fn class(count: u64) -> usize {
        let doublings = (count | 4).ilog2();
        let of_large = 2 * doublings as usize + 2 + (count >> (doublings - 1) & 1) as usize;
        std::hint::select_unpredictable(count < 8, count as usize, of_large.min(COUNT_CLASSES - 1))
    }
}

/// The bits of a variant's kind. The lowest two say which of its ends are not the expected ones.
const IS_SINGLE: u32 = 1 << 2;
/// From this bit on it is the number of substitutions besides the lead.
const CHANGES_SHIFT: u32 = 3;

/// The bytes that a block must have for these paths. A writer pads one that is shorter.
///
/// Likely symbols take next to no room, so without this a few bytes could fill a notary's scratch space. Ordinary reads take several
/// times as many.
#[inline(always)]
fn bytes_min(block: &Paths) -> usize {
    // A notary sorts a record for each run of equal counts.
    let steps =
        block.counts.iter().zip(block.counts.iter().skip(1)).filter(|(one, next)| one != next).count();
    (block.counts.len() + 8 * (block.paths.len() + steps)) / 16
}

/// What originals are sorted by: whether the first k-mer leans right, and then its window, turned so that its neighbourhood is highest.
#[inline(always)]
fn key(first: Kmer, geometry: Geometry) -> u64 {
    let leans_right = u64::from(first.place() > geometry.middle());
    leans_right << (2 * geometry.flank) | rotated(first.window(), turn(first.place(), geometry), geometry)
}

#[inline(always)]
fn window_of_key(key: u64, place: u32, geometry: Geometry) -> u64 {
    rotated(key & mask(geometry.flank), geometry.flank - turn(place, geometry), geometry)
}

/// How many bases of the window at this place lie after its neighbourhood.
#[inline(always)]
fn turn(place: u32, geometry: Geometry) -> u32 {
    let middle = geometry.middle();
    if place > middle { place - middle } else { geometry.flank - 2 * middle + place }
}

/// Each of a path's ends as a symbol: twice the places by which it falls short of the furthest, plus one if it is foreign.
#[inline(always)]
fn ends_of(SuperKmer { head, more, .. }: SuperKmer, geometry: Geometry) -> [u32; 2] {
    let end = |inset: u32, side| inset << 1 | u32::from(head.is_foreign(side));
    [end(head.place(), Side::Left), end(geometry.flank - head.place() - more, Side::Right)]
}

/// A path with these ends, as yet without bases.
#[inline(always)]
fn with_ends(bucket: u32, [left, right]: [u32; 2], geometry: Geometry) -> Result<SuperKmer, Fault> {
    let (first, inset) = (left >> 1, right >> 1);
    // The junction beyond the furthest k-mer lacks the minimizer, so it is foreign.
    require((first + inset <= geometry.flank) & (left != 0) & (right != 0), "a path has impossible ends")?;
    let head = Kmer::new(first, 0, [left & 1 == 1, right & 1 == 1]);
    Ok(SuperKmer { bucket, head, more: geometry.flank - inset - first, tail: 0 })
}

/// The substitution that explains a variant: three times its base's number on the joined flanks, plus which of the other bases it is.
/// The number after the last stands for none.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Lead(u32);

impl Lead {
    #[inline(always)]
    fn none(geometry: Geometry) -> Self {
        Self(6 * geometry.flank)
    }

    /// Its flank, or 2 for none, and its base's number there.
    #[inline(always)]
    fn place(self, geometry: Geometry) -> (usize, u32) {
        let base = self.0 / 3;
        let side = u32::from(base >= geometry.flank) + u32::from(base >= 2 * geometry.flank);
        (side as usize, base - side * geometry.flank)
    }

    #[inline(always)]
    fn applied_to(self, original: Flanks, geometry: Geometry) -> Flanks {
        let (side, base) = self.place(geometry);
        let change = u64::from(self.0 % 3 + 1) << (2 * base);
        original.changed([0, 1].map(|it| change * u64::from(side == it)))
    }

    /// The ends of the original's k-mers that have this base.
    #[inline(always)]
    fn expected_ends(self, [left, right]: [u32; 2], geometry: Geometry) -> [u32; 2] {
        let (side, base) = self.place(geometry);
        let insets = [u32::from(side == 1) * (base + 1), u32::from(side == 0) * (geometry.flank - base)];
        [left.max(insets[0] << 1), right.max(insets[1] << 1)]
    }
}

/// The step that is expected before the k-mer at each place of an original.
struct ExpectedSteps([u64; SPREAD]);

impl ExpectedSteps {
    const NONE: Self = Self([0; _]);

    /// A variant that reaches as far as its lead does meets the original there.
    #[inline(always)]
    fn add(&mut self, lead: Lead, variant: SuperKmer, counts: &[u64], geometry: Geometry) {
        let ((side, base), first) = (lead.place(geometry), variant.head.place());
        let comes_back = u64::from((side == 0) & (first + variant.more == base)) * counts[counts.len() - 1];
        let leaves = u64::from((side == 1) & (first == base + 1)) * counts[0];
        let step = &mut self.0[base as usize + 1];
        *step = step.wrapping_add(comes_back).wrapping_sub(leaves);
    }

    /// Those between the k-mers of this path.
    #[inline(always)]
    fn along(&self, path: SuperKmer) -> &[u64] {
        &self.0[path.head.place() as usize + 1..][..path.more as usize]
    }
}
