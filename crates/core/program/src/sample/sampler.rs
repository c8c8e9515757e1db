//! Takes a [`ReadSample`] while a file is parsed. Most reads cost three short hashes, and nothing more.

use memchr::memchr2;
use twox_hash::XxHash3_64;

use super::{BY_NAME_MAX, BY_QUALITIES_MAX, FIRST_MATES, Key, OTHER_READS, ReadSample, SECOND_MATES};
use crate::{fingerprint, text::Line};

/// The length of the k-mer that marks a read. Mates that run into their adapters share up to 19 bases.
const MARK_BASES: usize = 20;
/// That k-mer is sought among the first of a read's bases. Trimming takes up to 150 from the start of a long one.
const SEARCHED_BASES: usize = 512;
/// So many of a read's first qualities choose it. Few reads are trimmed to less.
const START_LETTERS: usize = 64;
/// Today's instruments give most bases one quality. Five dips in a read's start can lie in millions of ways.
const QUALITY_CHANGES_MIN: usize = 10;

#[derive(Default)]
pub struct Sampler {
    sample: ReadSample,
    /// The starts of the lines of a read that comes in pieces.
    pieces: [Vec<u8>; 3],
}

impl Sampler {
    pub fn adding_to(sample: ReadSample) -> Self {
        Self { sample, ..Self::default() }
    }

    /// `name` is the start of `header` that a fingerprint has. FASTA has no `qualities`.
    #[inline(always)]
    pub fn add_read(&mut self, header: &[u8], name: &[u8], bases: &[u8], qualities: &[u8]) {
        // BAM cannot hold an empty read.
        if bases.is_empty() {
            return;
        }
        let (name, bases) = (
            if name.starts_with(b">") { first_word(name) } else { name },
            &bases[..bases.len().min(SEARCHED_BASES)],
        );
        self.sample.sides |= match header[name.len()..] {
            [b'/', b'1', ..] | [b' ', b'1', b':', b'N' | b'Y', ..] => FIRST_MATES,
            [b'/', b'2', ..] | [b' ', b'2', b':', b'N' | b'Y', ..] => SECOND_MATES,
            _ => OTHER_READS,
        };
        self.sample.bases_sum = self.sample.bases_sum.wrapping_add(XxHash3_64::oneshot(bases));
        let name = name.get(1..).unwrap_or_default();
        let hash = XxHash3_64::oneshot(name);
        if self.sample.by_name.wants(hash) {
            self.sample.by_name.push(Key::new(hash, is_unique(name), least_kmer(bases)), BY_NAME_MAX);
        }
        if !qualities.is_empty() {
            self.sample.has_qualities = true;
            let start = &qualities[..qualities.len().min(START_LETTERS)];
            let hash = XxHash3_64::oneshot(start);
            if self.sample.by_qualities.wants(hash) && varies(start) {
                let mark = XxHash3_64::oneshot(&bases[..bases.len().min(START_LETTERS)].to_ascii_uppercase());
                self.sample.by_qualities.push(Key::new(hash, false, Some(mark)), BY_QUALITIES_MAX);
            }
        }
    }

    /// Takes the next stretch of a read.
    pub fn update_line(&mut self, line: Line, text: &[u8]) {
        let (piece, most) = match line {
            Line::Header => (&mut self.pieces[0], usize::MAX),
            Line::Sequence => (&mut self.pieces[1], SEARCHED_BASES),
            Line::Separator => return,
            Line::Qualities => (&mut self.pieces[2], START_LETTERS),
        };
        piece.extend_from_slice(&text[..text.len().min(most - piece.len())]);
    }

    pub fn end_record(&mut self) {
        let mut pieces = std::mem::take(&mut self.pieces);
        self.add_read(&pieces[0], fingerprint::name(&pieces[0]), &pieces[1], &pieces[2]);
        pieces.iter_mut().for_each(Vec::clear);
        self.pieces = pieces;
    }

    pub fn finish(mut self) -> ReadSample {
        self.sample.shrink_to(ReadSample::BYTES_MAX);
        self.sample
    }
}

/// Without the `/1` or `/2` of a mate.
#[inline(always)]
fn first_word(header: &[u8]) -> &[u8] {
    match &header[..memchr2(b' ', b'\t', header).unwrap_or(header.len())] {
        [name @ .., b'/', b'1' | b'2'] | name => name,
    }
}

#[inline(always)]
fn varies(qualities: &[u8]) -> bool {
    let (ones, nexts) = (&qualities[..qualities.len() - 1], &qualities[1..]);
    // A file of one quality has every read come here.
    ones != nexts && ones.iter().zip(nexts).filter(|(one, next)| one != next).count() >= QUALITY_CHANGES_MIN
}

/// The least hash of a k-mer on the strand that was read. One of fewer than three letters, such as a tail of G, does not count.
fn least_kmer(bases: &[u8]) -> Option<u64> {
    const KMER_BITS: u64 = (1 << (2 * MARK_BASES)) - 1;
    /// The lower bit of each base.
    const LOWER: u64 = KMER_BITS / 3;
    let (mut least, mut packed, mut run) = (u64::MAX, 0u64, 0);
    for &base in bases {
        let code = base >> 1 & 3;
        run = (run + 1) * usize::from(base & !b' ' == b"ACTG"[usize::from(code)]);
        packed = (packed << 2 | u64::from(code)) & KMER_BITS;
        let hash = packed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        if hash < least && run >= MARK_BASES {
            let has = |code: &u64| {
                let differences = packed ^ (LOWER * code);
                (differences | differences >> 1) & LOWER != LOWER
            };
            least = if (0..4).filter(has).count() >= 3 { hash } else { least };
        }
    }
    Some(least).filter(|&least| least != u64::MAX)
}

/// Whether the name has the id of a run, so that no other read in the world has it, but for its mate.
fn is_unique(name: &[u8]) -> bool {
    let parts = |separator: u8| name.split(move |&letter| letter == separator);
    let is_number = |text: &[u8]| !text.is_empty() && text.iter().all(u8::is_ascii_digit);
    match name {
        // SRR123.45
        [b'S' | b'E' | b'D', b'R', b'R', ..] => {
            parts(b'.').zip([3, 0]).filter(|&(part, letters)| is_number(&part[letters..])).count() == 2
        }
        // PacBio's mINSTRUMENT_DATE_TIME/WELL/KIND
        [b'm', b'0'..=b'9', ..] => parts(b'/').nth(1).is_some_and(is_number),
        // Illumina's INSTRUMENT:RUN:FLOWCELL:LANE:TILE:X:Y, or Nanopore's UUID
        _ => {
            let mut place = parts(b':').skip(3);
            place.by_ref().take(3).all(is_number) && place.next().is_some()
                || parts(b'-').map(<[u8]>::len).eq([8, 4, 4, 4, 12])
        }
    }
}
