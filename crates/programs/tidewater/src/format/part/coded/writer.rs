//! Writing coded chunks.

use std::{array::from_fn, ops::Range};

use super::{CLIP_ORDER, Codes, SEQUENCE_BASES_MAX, TRANSITION};
use crate::format::{
    bits::BitWriter,
    frame::put_varint,
    part::{
        BASES_PER_BYTE_MAX, Sequence,
        lanes::{self, LANES, LANES_BASES, Lanes},
        sequence::{BaseWriter, WORD_BASES, Word, differences, repeated},
    },
};

/// A sequence in its place beside a consensus. Places count bases from the start of the consensus's first word.
pub struct Placed<'a> {
    /// From the word in which it starts, with arbitrary bases around it.
    pub words: &'a [[Word; LANES]],
    pub whole: Range<usize>,
    /// What is copied from the consensus. The rest is clipped.
    pub copied: Range<usize>,
}

impl<'a> Placed<'a> {
    /// The place of its first word.
    #[inline(always)]
    fn origin(&self) -> usize {
        self.whole.start / WORD_BASES * WORD_BASES
    }

    #[inline(always)]
    pub fn bases(&self, places: Range<usize>) -> Sequence<'a> {
        Sequence::of(self.words.as_flattened(), places.start - self.origin()..places.end - self.origin())
    }

    /// Its bases, 256 at a time, each time with the place of the first.
    #[inline(always)]
    pub fn lanes(&self) -> impl Iterator<Item = (usize, Lanes)> {
        let origin = self.origin();
        self.words.iter().enumerate().map(
            #[inline(always)]
            move |(index, words)| (origin + index * LANES_BASES, lanes::load(words)),
        )
    }

    /// Calls `each` with the place and the change of every base in `places` that differs from the consensus.
    #[inline(always)]
    pub fn for_each_mismatch(
        &self,
        consensus: &[Word],
        places: &Range<usize>,
        mut each: impl FnMut(usize, u64),
    ) {
        for (origin, bases) in self.lanes() {
            let (others, within) =
                (lanes::load(&consensus[origin / WORD_BASES..]), lanes::within(origin, places));
            let changes: Lanes = from_fn(|lane| bases[lane] ^ others[lane]);
            lanes::for_each_place(
                from_fn(|lane| differences(changes[lane]) & within[lane]),
                #[inline(always)]
                |at| each(origin + at, changes[at / WORD_BASES] >> (at % WORD_BASES * 2) & 3),
            );
        }
    }
}

/// Gathers clusters for one chunk. Its codes are chosen when it is full.
#[derive(Default)]
pub struct CodedWriter {
    bases: usize,
    reference: BaseWriter,
    cluster_sizes: Vec<usize>,
    sequences: Vec<Entry>,
    /// The clipped ends, end to end.
    clipped: BaseWriter,
    /// Each one's place in the unpacked bases, times four, plus its change.
    substitutions: Vec<u32>,
    layout_bits: BitWriter,
    substitution_bits: BitWriter,
}

struct Entry {
    gap: u16,
    length: u16,
    clipped: [u16; 2],
}

impl CodedWriter {
    /// How many bases the chunk unpacks to so far.
    pub fn bases(&self) -> usize {
        self.bases
    }

    /// Adds a cluster of at least one sequence. They are in the order in which their copied bases start.
    #[inline(always)]
    pub fn push<'a>(&mut self, consensus: &[Word], sequences: impl ExactSizeIterator<Item = Placed<'a>>) {
        self.cluster_sizes.push(sequences.len());
        let (mut first, mut last, mut end) = (None, None, 0);
        for sequence in sequences {
            let Placed { whole, copied, .. } = &sequence;
            let clipped = [whole.start..copied.start, copied.end..whole.end];
            if whole != copied {
                clipped.iter().for_each(|end| self.clipped.append(sequence.bases(end.clone())));
            }
            sequence.for_each_mismatch(
                consensus,
                copied,
                #[inline(always)]
                |place, change| {
                    self.substitutions.push(((self.bases + place - whole.start) << 2) as u32 | change as u32)
                },
            );
            self.sequences.push(Entry {
                gap: (copied.start - last.replace(copied.start).unwrap_or(copied.start)) as u16,
                length: whole.len() as u16,
                clipped: [clipped[0].len() as u16, clipped[1].len() as u16],
            });
            self.bases += whole.len();
            first.get_or_insert(copied.start);
            end = end.max(copied.end);
        }
        self.reference.append(Sequence::of(consensus, first.expect("a cluster is not empty")..end));
    }

    /// Appends what follows the chunk's mark, and starts afresh.
    #[inline(always)]
    pub fn write(&mut self, part: &mut Vec<u8>) {
        let codes = self.fit_codes();
        self.put_layout(codes);
        self.put_substitutions(codes);
        let fields = [self.reference.packed(), self.layout_bits.take(), self.substitution_bits.take()];
        let orders = [codes.length_order, codes.substitution_bits].map(|order| order as usize);
        let mut header = Vec::new();
        for number in
            [codes.usual_length, codes.longest].into_iter().chain(orders).chain(fields.map(<[u8]>::len))
        {
            put_varint(&mut header, number as u64);
        }
        let bytes = fields.iter().map(|field| field.len()).sum::<usize>() + header.len();
        let bytes = bytes.max(self.bases.div_ceil(BASES_PER_BYTE_MAX));
        put_varint(part, self.bases as u64);
        put_varint(part, bytes as u64);
        let end = part.len() + bytes;
        part.extend_from_slice(&header);
        fields.iter().for_each(|field| part.extend_from_slice(field));
        part.resize(end, 0);

        self.bases = 0;
        self.reference.clear();
        self.cluster_sizes.clear();
        self.sequences.clear();
        self.clipped.clear();
        self.substitutions.clear();
    }

    fn fit_codes(&self) -> Codes {
        let mut counts = [0; SEQUENCE_BASES_MAX + 1];
        self.sequences.iter().for_each(|entry| counts[usize::from(entry.length)] += 1);
        let longest = counts.iter().rposition(|&count| count > 0).expect("a chunk is not empty");
        let usual_length = (0..=longest).max_by_key(|&length| counts[length]).expect("a range is not empty");
        counts[usual_length] = 0;
        let cost = |&order: &u32| -> usize {
            let bits = |length: usize| 2 * (longest + 1 - length + (1 << order)).ilog2() - order;
            (0..=longest).map(|length| counts[length] * bits(length) as usize).sum()
        };
        Codes {
            usual_length,
            longest,
            length_order: (0..=longest.ilog2()).min_by_key(cost).expect("a range is not empty"),
            substitution_bits: ((self.bases / (self.substitutions.len() + 1)) | 1).ilog2(),
        }
    }

    #[inline(always)]
    fn put_layout(&mut self, codes: Codes) {
        let (mut bits, mut entries) = (std::mem::take(&mut self.layout_bits), self.sequences.iter());
        let mut clipped =
            Sequence { packed: self.clipped.packed(), start: 0, length: 0, is_continued: false };
        for &size in &self.cluster_sizes {
            bits.put_number(size as u64 - 1, 0);
            for (index, entry) in entries.by_ref().take(size).enumerate() {
                if index > 0 {
                    bits.put_gap(entry.gap.into(), codes.start_bits(size));
                }
                if entry.clipped != [0; 2] {
                    bits.put(0, 1);
                    bits.put_number(0, codes.length_order);
                }
                bits.put(u64::from(usize::from(entry.length) == codes.usual_length), 1);
                if usize::from(entry.length) != codes.usual_length {
                    bits.put_number(codes.longest as u64 + 1 - u64::from(entry.length), codes.length_order);
                }
                if entry.clipped != [0; 2] {
                    entry.clipped.iter().for_each(|&length| bits.put_number(length.into(), CLIP_ORDER));
                    for length in entry.clipped {
                        clipped = Sequence {
                            start: clipped.start + clipped.length,
                            length: length.into(),
                            ..clipped
                        };
                        put_clipped(&mut bits, clipped);
                    }
                }
            }
        }
        self.layout_bits = bits;
    }

    #[inline(always)]
    fn put_substitutions(&mut self, codes: Codes) {
        let (mut bits, mut next) = (std::mem::take(&mut self.substitution_bits), 0);
        for &substitution in &self.substitutions {
            let (place, change) = (u64::from(substitution >> 2), u64::from(substitution & 3));
            bits.put_gap(place - next, codes.substitution_bits);
            // The others are 1 and 3, so their low bit tells them from a transition, which needs no high bit.
            let is_transition = change == TRANSITION;
            bits.put(if is_transition { 0 } else { change }, 2 - u32::from(is_transition));
            next = place + 1;
        }
        bits.put_gap(self.bases as u64 - next, codes.substitution_bits);
        self.substitution_bits = bits;
    }
}

#[inline(always)]
fn put_clipped(bits: &mut BitWriter, end: Sequence) {
    if end.length == 0 {
        return;
    }
    let halves =
        || (0..end.length).step_by(WORD_BASES / 2).map(|at| (at, (end.length - at).min(WORD_BASES / 2)));
    let (base, mask) = (end.word(0) & 3, |bases: usize| (1 << (2 * bases)) - 1);
    if halves().all(|(at, bases)| (end.word(at) ^ repeated(base)) & mask(bases) == 0) {
        return bits.put(base << 1 | 1, 3);
    }
    bits.put(0, 1);
    halves().for_each(|(at, bases)| bits.put(end.word(at) & mask(bases), 2 * bases as u32));
}
