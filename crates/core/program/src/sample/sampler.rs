//! Takes a [`ReadSample`] while a file is parsed. Most reads cost two short hashes, and nothing more.

use memchr::memchr2;
use twox_hash::XxHash3_64;

use super::{BY_NAME_MAX, BY_QUALITIES_MAX, Key, ReadSample};
use crate::text::Line;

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
    /// `name` has its `>` or `@`. FASTA has no `qualities`.
    #[inline(always)]
    pub fn add_read(&mut self, name: &[u8], bases: &[u8], qualities: &[u8]) {
        let name = match name {
            [b'>', title @ ..] => match &title[..memchr2(b' ', b'\t', title).unwrap_or(title.len())] {
                [name @ .., b'/', b'1' | b'2'] | name => name,
            },
            [_, name @ ..] | name => name,
        };
        let hash = XxHash3_64::oneshot(name);
        // BAM cannot hold an empty read.
        if self.sample.by_name.wants(hash) && !bases.is_empty() {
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

    /// Takes the next stretch of a read. Of its first line that is only the name.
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
        self.add_read(&pieces[0], &pieces[1], &pieces[2]);
        pieces.iter_mut().for_each(Vec::clear);
        self.pieces = pieces;
    }

    pub fn finish(mut self) -> ReadSample {
        self.sample.shrink_to(ReadSample::BYTES_MAX);
        self.sample
    }
}

#[inline(always)]
fn varies(qualities: &[u8]) -> bool {
    let changes = qualities.iter().zip(&qualities[1..]).map(|(one, next)| u8::from(one != next));
    usize::from(changes.sum::<u8>()) >= QUALITY_CHANGES_MIN
}

/// The least hash of a k-mer on the strand that was read. One of fewer than three letters, such as a tail of G, does not count.
fn least_kmer(bases: &[u8]) -> Option<u64> {
    let (mut least, mut packed, mut run) = (None, 0u64, 0);
    for (at, &base) in bases.iter().enumerate().take(SEARCHED_BASES) {
        let code = |base: u8| base >> 1 & 3;
        run = if matches!(base.to_ascii_uppercase(), b'A' | b'C' | b'G' | b'T') { run + 1 } else { 0 };
        packed = (packed << 2 | u64::from(code(base))) & ((1 << (2 * MARK_BASES)) - 1);
        let hash = XxHash3_64::oneshot(&packed.to_le_bytes());
        if run >= MARK_BASES && least.is_none_or(|least| hash < least) {
            let letters =
                bases[at + 1 - MARK_BASES..=at].iter().fold(0u8, |all, &base| all | 1 << code(base));
            least = Some(hash).filter(|_| letters.count_ones() >= 3).or(least);
        }
    }
    least
}

/// Whether the name has the id of a run, so that no other read in the world has it, but for its mate.
fn is_unique(name: &[u8]) -> bool {
    let parts = |separator: u8| Vec::from_iter(name.split(|&letter| letter == separator));
    let is_number = |text: &&[u8]| !text.is_empty() && text.iter().all(u8::is_ascii_digit);
    // INSTRUMENT:RUN:FLOWCELL:LANE:TILE:X:Y
    let is_illumina =
        || parts(b':').get(3..6).is_some_and(|place| place.iter().all(is_number)) && parts(b':').len() >= 7;
    // SRR123.45
    let is_archived = || {
        matches!(name, [b'S' | b'E' | b'D', b'R', b'R', ..])
            && matches!(parts(b'.')[..], [run, read, ..] if is_number(&&run[3..]) && is_number(&read))
    };
    // A UUID
    let is_nanopore = || parts(b'-').iter().map(|part| part.len()).eq([8, 4, 4, 4, 12]);
    // mINSTRUMENT_DATE_TIME/WELL/KIND
    let is_pacbio = || matches!(parts(b'/')[..], [[b'm', b'0'..=b'9', ..], well, _, ..] if is_number(&well));
    is_illumina() || is_archived() || is_nanopore() || is_pacbio()
}
