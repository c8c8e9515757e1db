//! Writes the blocks of a packed witness.

use super::{
    CHANGES_SHIFT, COUNT_CLASSES, ExpectedSteps, IS_SINGLE, Lead, bytes_min,
    context::{self, class},
    ends_of, key,
};
use crate::{
    format::{
        bits::zigzag,
        symbols::SymbolWriter,
        variant::{self, Flanks},
    },
    kmer::{Geometry, Paths, Side, SuperKmer},
};

/// Encodes blocks. Each depends on all those before it.
pub struct PackedWriter {
    geometry: Geometry,
    symbols: SymbolWriter,
    members: Vec<Member>,
    gaps: Vec<u64>,
    payload: Vec<u8>,
}

/// A path of the block. These sort into the order in which they are written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Member {
    /// The key of its original, and that one's number.
    family: (u64, u32),
    /// The original has none.
    lead: Option<Lead>,
    id: u32,
    counts_at: u32,
}

impl Member {
    #[inline(always)]
    fn of(self, block: &Paths) -> (SuperKmer, &[u64]) {
        let path = block.paths[self.id as usize];
        (path, &block.counts[self.counts_at as usize..][..path.len() as usize])
    }
}

impl PackedWriter {
    pub fn new(geometry: Geometry) -> Self {
        let (members, gaps, payload) = Default::default();
        Self { geometry, symbols: SymbolWriter::new(context::ALL), members, gaps, payload }
    }

    /// `originals` is what a [`FamilyChooser`](super::FamilyChooser) says of the block, which has at least one path.
    #[inline(always)]
    pub fn encode(&mut self, block: &Paths, originals: &[u32]) -> &[u8] {
        let (geometry, mut members, mut counts_at) = (self.geometry, std::mem::take(&mut self.members), 0);
        members.clear();
        for (id, (&path, &of)) in (0..).zip(block.paths.iter().zip(originals)) {
            let original = block.paths[of as usize];
            let lead = (of != id).then(|| lead_of(path, original, geometry));
            members.push(Member { family: (key(original.head, geometry), of), lead, id, counts_at });
            counts_at += path.len();
        }
        members.sort_unstable();
        let families = || members.chunk_by(|one, next| one.family == next.family);
        let mut previous = 0;
        self.gaps.clear();
        self.gaps
            .extend(families().map(|it| it[0].family.0 - std::mem::replace(&mut previous, it[0].family.0)));
        // The median, since the first gap and a few others are far longer than the rest.
        let middle = (self.gaps.len() - 1) / 2;
        let plain_bits = (*self.gaps.select_nth_unstable(middle).1 | 4).ilog2() - 2;
        self.symbols.bits.put_number(self.gaps.len() as u64 - 1, 0);
        self.symbols.bits.put(plain_bits.into(), 6);
        let mut previous = 0;
        for family in families() {
            let gap = family[0].family.0 - std::mem::replace(&mut previous, family[0].family.0);
            self.symbols.put_number(context::GAP, gap >> plain_bits);
            self.symbols.bits.put(gap % (1 << plain_bits), plain_bits);
            self.put_family(block, family);
        }
        self.members = members;
        self.symbols.finish(&mut self.payload);
        self.payload.resize(self.payload.len().max(bytes_min(block)), 0);
        &self.payload
    }

    #[inline(always)]
    fn put_family(&mut self, block: &Paths, family: &[Member]) {
        let (geometry, (original, counts), variants) = (self.geometry, family[0].of(block), &family[1..]);
        let is_alone = variants.is_empty() && is_single(counts);
        self.symbols.put_number(context::FIRST_COUNT, if is_alone { 0 } else { counts[0] });
        let (ends, leans_right) = (ends_of(original, geometry), original.head.place() > geometry.middle());
        self.symbols.put(context::left_end(leans_right, counts[0]), ends[0]);
        self.symbols.put(context::right_end(leans_right, ends[0], counts[0]), ends[1]);
        self.symbols.bits.put(original.tail, 2 * original.more);
        if is_alone {
            return;
        }
        self.symbols.put_number(context::VARIANTS + class(counts[0]), variants.len() as u64);
        let (mut previous, mut steps) = (0, ExpectedSteps::NONE);
        for (left, member) in (1..=variants.len() as u32).rev().zip(variants) {
            let (lead, (path, own_counts)) = (member.lead.expect("it is a variant"), member.of(block));
            let (context, plain_bits) = context::lead(Lead::none(geometry).0 - previous, left);
            let gap = u64::from(lead.0 - std::mem::replace(&mut previous, lead.0));
            self.symbols.put_number(context, gap >> plain_bits);
            self.symbols.bits.put(gap % (1 << plain_bits), plain_bits);
            self.put_variant((path, own_counts), lead, original, class(counts[0]));
            steps.add(lead, path, own_counts, geometry);
        }
        self.put_steps(false, counts, steps.along(original));
    }

    #[inline(always)]
    fn put_variant(
        &mut self,
        (path, counts): (SuperKmer, &[u64]),
        lead: Lead,
        original: SuperKmer,
        class: usize,
    ) {
        let (geometry, side) = (self.geometry, lead.place(self.geometry).0);
        let (ends, expected) =
            (ends_of(path, geometry), lead.expected_ends(ends_of(original, geometry), geometry));
        let (flanks, model) =
            (Flanks::of(path, geometry), lead.applied_to(Flanks::of(original, geometry), geometry));
        let differing = u32::from(ends[0] != expected[0]) | u32::from(ends[1] != expected[1]) << 1;
        let single = if is_single(counts) { IS_SINGLE } else { 0 };
        let kind = differing | single | flanks.substitutions(model) << CHANGES_SHIFT;
        self.symbols.put(context::KIND + side * COUNT_CLASSES + class, kind);
        for end in (0..2).filter(|end| differing >> end & 1 == 1) {
            self.symbols.put(context::OTHER_END + 2 * side + end, ends[end]);
        }
        variant::put_changes(&mut self.symbols.bits, flanks, model);
        if single == 0 {
            self.symbols.put_number(context::VARIANT_COUNT + class, counts[0]);
            self.put_steps(true, counts, ExpectedSteps::NONE.along(path));
        }
    }

    #[inline(always)]
    fn put_steps(&mut self, is_variant: bool, counts: &[u64], expected: &[u64]) {
        let surprises = counts.array_windows().zip(expected);
        let surprises =
            surprises.map(|(&[before, count], &step)| count.wrapping_sub(before).wrapping_sub(step));
        let has_steps = surprises.clone().any(|surprise| surprise != 0);
        if counts.len() > 1 {
            self.symbols.put(context::has_steps(is_variant, counts), has_steps.into());
        }
        if has_steps {
            for (surprise, &before) in surprises.zip(counts) {
                self.symbols.put_number(context::step(is_variant, before), zigzag(surprise));
            }
        }
    }
}

#[inline(always)]
fn is_single(counts: &[u64]) -> bool {
    counts.iter().all(|&count| count == 1)
}

/// The substitution at which the path meets its original, or else its first.
#[inline(always)]
fn lead_of(path: SuperKmer, original: SuperKmer, geometry: Geometry) -> Lead {
    let changes = Flanks::of(path, geometry).changes(Flanks::of(original, geometry));
    let first = path.head.place();
    let meetings = [
        (0, first + path.more, !path.head.is_foreign(Side::Right)),
        (1, first.saturating_sub(1), !path.head.is_foreign(Side::Left)),
    ];
    let firsts = [0, 1].map(|side| (side, changes[side].trailing_zeros() / 2 % 32, true));
    let lead = |(side, base, may_be): (usize, u32, bool)| {
        let change = (changes[side] >> (2 * base) & 3) as u32;
        (may_be && change != 0).then(|| Lead(3 * (side as u32 * geometry.flank + base) + change - 1))
    };
    meetings.into_iter().chain(firsts).find_map(lead).unwrap_or(Lead::none(geometry))
}
