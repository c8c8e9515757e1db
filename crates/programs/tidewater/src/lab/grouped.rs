//! Groups of awkward sequences for the coder of parts, made from any bytes, and a check that they come back.

use assay_program::{CutError, Fault, PartWriter, collect_parts};

use super::reads::Random;
use crate::{
    Packing, Params,
    format::part::{Anchor, BASES_PER_BYTE_MAX, CHUNK_BASES, GroupCoder, ReadChunk, Sequence},
};

/// Where every place that is read has the anchor.
const MIDDLE: usize = 1100;

/// A sequence with one base in each byte.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HeldSequence {
    bases: Vec<u8>,
    is_continued: bool,
}

impl HeldSequence {
    /// The lesser of its strands, unless it is a continuation, which must keep its own.
    fn canonical(self) -> Self {
        let other = reverse_complement(&self.bases);
        if self.is_continued || self.bases <= other { self } else { Self { bases: other, ..self } }
    }
}

/// Codes the sequences that a recipe describes, and returns the parts. It panics unless they hold just those sequences.
///
/// The first byte sets the size of a part. Each eight after it make a sequence, which may come many times.
pub fn code_and_check(recipe: &[u8]) -> Vec<Vec<u8>> {
    let (&size, records) = recipe.split_first().unwrap_or((&0, &[]));
    let (part_bytes, mut expected) = (1 << (size % 24), Vec::new());
    let parts = collect_parts(|emit| {
        let mut parts = PartWriter::new(part_bytes, emit);
        let mut coder = GroupCoder::new(packing(), part_bytes, &mut parts);
        for &record @ [kind, .., times] in records.as_chunks::<8>().0 {
            let (held, anchor) = make(record);
            // Among other bases, at every alignment.
            let start = usize::from(times % 7);
            let among_others = [&[3; 7][..start], &held.bases, &[2, 1, 3]].concat();
            let byte = |four: &[u8]| four.iter().rev().fold(0, |byte, base| byte << 2 | base);
            let packed = Vec::from_iter(among_others.chunks(4).map(byte));
            let sequence = Sequence {
                packed: &packed,
                start,
                length: held.bases.len(),
                is_continued: held.is_continued,
            };
            let times = 1 << times.saturating_sub(247);
            (0..times).try_for_each(|_| coder.push(sequence, anchor)).map_err(CutError::Emit)?;
            expected.extend(std::iter::repeat_n(held.canonical(), times));
            if kind >= 240 {
                coder.end_group().map_err(CutError::Emit)?;
            }
        }
        coder.finish().and_then(|()| parts.flush()).map_err(CutError::Emit)
    })
    .unwrap();
    let mut found =
        Vec::from_iter(parts.iter().flat_map(|part| unpack(part).unwrap()).map(HeldSequence::canonical));
    found.sort();
    expected.sort();
    assert!(found == expected, "other sequences came back");
    parts
}

/// The sequences of a part. It panics if the part is accepted although it is beyond its bounds.
pub fn unpack(mut part: &[u8]) -> Result<Vec<HeldSequence>, Fault> {
    let (bases_max, mut chunk, mut all) = (part.len() * BASES_PER_BYTE_MAX, ReadChunk::default(), Vec::new());
    while chunk.read_whole(&mut part, packing())? {
        let bases: usize = chunk.lengths.iter().sum();
        assert!((1..=CHUNK_BASES).contains(&bases) && chunk.packed.len() == bases.div_ceil(4));
        all.extend(chunk.sequences().map(|sequence| HeldSequence {
            bases: (0..sequence.length).map(|at| sequence.word(at) as u8 & 3).collect(),
            is_continued: sequence.is_continued,
        }));
    }
    assert!(all.iter().map(|held| held.bases.len()).sum::<usize>() <= bases_max);
    Ok(all)
}

fn packing() -> Packing {
    Packing::of(&Params::default().program()).expect("this build runs its own version")
}

fn make([kind, place, before, after, flaw, at, amount, _]: [u8; 8]) -> (HeldSequence, Option<Anchor>) {
    let scale = |reach: u8| if kind % 32 >= 28 { 4 * usize::from(reach) } else { usize::from(reach) / 2 };
    let (before, after) = (scale(before), scale(after));
    let mut bases =
        Vec::from_iter((MIDDLE - before..MIDDLE + Anchor::BASES + after).map(|at| base(place % 8, at)));
    let (at, amount) = (usize::from(at) * bases.len() / 256, usize::from(amount));
    let mut random = Random((amount << 16 | at) as u64);
    match flaw % 16 {
        0..4 => bases[at..]
            .iter_mut()
            .step_by(17)
            .zip(1..=1 + amount as u8 % 3)
            .for_each(|(base, change)| *base ^= change),
        4 => bases[at..].iter_mut().step_by(1 + amount % 16).for_each(|base| *base ^= random.below(4) as u8),
        5 => bases[..at].fill_with(|| random.below(4) as u8),
        6 => bases[at..].fill(amount as u8 % 4),
        7 => bases[..at].fill(amount as u8 % 4),
        8 => bases.insert(at, amount as u8 % 4),
        9 => drop(bases.remove(at)),
        10 => bases.truncate(at.max(11)),
        _ => {}
    }
    let is_reversed = kind % 2 == 1;
    let mut anchor = Some(Anchor { at: if is_reversed { after } else { before }, is_reversed });
    match place / 8 {
        0 => anchor = None,
        1 => anchor = Some(Anchor { at: amount, is_reversed: !is_reversed }),
        _ => {}
    }
    let is_continued = place / 8 == 2 && bases.len() >= 30;
    (
        HeldSequence { bases: if is_reversed { reverse_complement(&bases) } else { bases }, is_continued },
        anchor,
    )
}

/// Places 0 to 3 are copies of one repeat, 4 to 6 share the anchor alone, and 7 is all `A`.
fn base(place: u8, at: usize) -> u8 {
    let own = Random::at(place.into(), at as u64);
    let is_shared = (MIDDLE..MIDDLE + Anchor::BASES).contains(&at) || (place < 4 && own % 64 >= place.into());
    let draw = if is_shared { Random::at(99, at as u64) } else { own };
    if place == 7 { 0 } else { (draw >> 62) as u8 }
}

fn reverse_complement(bases: &[u8]) -> Vec<u8> {
    bases.iter().rev().map(|base| 3 - base).collect()
}
