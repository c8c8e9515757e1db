//! Writing parts.

use std::io;

use assay_dataflow::ContentSum;
use assay_program::PartWriter;

use super::{CHUNK_BASES, ChunkLabel, LABELLED, REPEATED_BASES, put_lengths};
use crate::{PackedFor, Packing, cpu, format::sequence_sum::sum_of, params::K_MIN};

const CHUNK_BASES_MIN: usize = 128;
const _: () = assert!(CHUNK_BASES_MIN / 4 > REPEATED_BASES, "a sequence that is split has enough to repeat");

/// IUPAC's codes, `X` for a masked base, and `.` for one that old instruments could not call.
const IS_OF_DNA: [bool; 256] = {
    let (codes, mut table, mut at) = (b"ACGTNRYSWKMBDHVX.", [false; 256], 0);
    while at < codes.len() {
        table[codes[at] as usize] = true;
        table[codes[at].to_ascii_lowercase() as usize] = true;
        at += 1;
    }
    table
};

/// Counts of what a [`Packer`] was given.
#[derive(Clone, Copy, Default)]
pub struct LetterCounts {
    pub letters: u64,
    /// The letters that are `ACGT`.
    pub bases: u64,
    /// The letters that were turned into `N` for their quality.
    pub masked: u64,
    /// The letters that are spaces or tabs.
    pub blanks: u64,
    /// The letters that stand for no base of DNA, known or unknown, such as RNA's `U` and an alignment's `-`.
    pub foreign: u64,
    pub kmers: u64,
    /// How many k-mers there would be if every letter were a base.
    pub kmers_max: u64,
}

/// Turns the text of sequences into chunks, which are the units of parts. How the text is split between calls makes no
/// difference.
pub struct Packer<'a, 'p> {
    pub seen: LetterCounts,
    /// How many letters came before this record.
    record_start: u64,
    /// For `seen` alone.
    k: usize,
    packing: Packing,
    /// Whether the chunk's first sequence began in the chunk before.
    is_continued: bool,
    chunk_bases: usize,
    /// The chunk so far: whole sequences, and from `open` on, the one being read.
    letters: Vec<u8>,
    lengths: Vec<usize>,
    open: usize,
    sum: ContentSum,
    parts: &'a mut PartWriter<'p>,
}

impl<'a, 'p> Packer<'a, 'p> {
    pub fn new(k: u32, packing: Packing, part_bytes: usize, parts: &'a mut PartWriter<'p>) -> Self {
        let chunk_bases = part_bytes.saturating_mul(4).clamp(CHUNK_BASES_MIN, CHUNK_BASES);
        let (seen, letters, lengths) = Default::default();
        Self {
            seen,
            record_start: 0,
            k: k as usize,
            packing,
            is_continued: false,
            chunk_bases,
            letters,
            lengths,
            open: 0,
            sum: ContentSum::default(),
            parts,
        }
    }

    /// Continues the sequence. Anything but `ACGT`, in either case, breaks it.
    pub fn extend(&mut self, text: &[u8]) -> io::Result<()> {
        self.seen.letters += text.len() as u64;
        if are_bases(text) {
            return self.append(text);
        }
        self.seen.blanks += text.iter().filter(|&&letter| letter <= b' ').count() as u64;
        self.seen.foreign += text.iter().filter(|&&letter| !IS_OF_DNA[usize::from(letter)]).count() as u64;
        for (index, letters) in text.split(|&letter| !is_base(letter)).enumerate() {
            if index > 0 {
                self.end_sequence();
            }
            self.append(letters)?;
        }
        Ok(())
    }

    pub fn end_read(&mut self) {
        let letters = self.seen.letters - std::mem::replace(&mut self.record_start, self.seen.letters);
        self.seen.kmers_max += letters.saturating_sub(self.k as u64 - 1);
        self.end_sequence();
    }

    pub fn end_sequence(&mut self) {
        let length = self.letters.len() - self.open;
        let length_min = match self.packing.packed_for {
            PackedFor::EveryK => K_MIN,
            PackedFor::OneK(k) => k,
        };
        if length < length_min as usize {
            self.letters.truncate(self.open);
        } else {
            self.seen.kmers += (length + 1).saturating_sub(self.k) as u64;
            self.lengths.push(length);
        }
        self.open = self.letters.len();
    }

    /// Returns the [sum](sum_of) over all the sequences that it has written.
    pub fn finish(mut self) -> io::Result<ContentSum> {
        self.end_sequence();
        self.write_chunk()?;
        Ok(self.sum)
    }

    fn append(&mut self, mut letters: &[u8]) -> io::Result<()> {
        self.seen.bases += letters.len() as u64;
        while let Some(fitting) = letters.split_off(..self.chunk_bases - self.letters.len()) {
            self.letters.extend_from_slice(fitting);
            self.make_room()?;
        }
        self.letters.extend_from_slice(letters);
        Ok(())
    }

    /// Writes a full chunk. A short open sequence moves to the next one whole; a long one is split.
    fn make_room(&mut self) -> io::Result<()> {
        let mut kept = self.open;
        let is_split = self.letters.len() - self.open >= self.chunk_bases / 4;
        if is_split {
            self.end_sequence();
            kept = match self.packing.packed_for {
                PackedFor::EveryK => self.open - REPEATED_BASES,
                PackedFor::OneK(k) => self.open - (k as usize - 1),
            };
        }
        self.write_chunk()?;
        self.is_continued = is_split;
        self.letters.drain(..kept);
        self.open = 0;
        Ok(())
    }

    fn write_chunk(&mut self) -> io::Result<()> {
        if self.lengths.is_empty() {
            return Ok(());
        }
        self.parts.push(|part| {
            if self.packing.packed_for == PackedFor::EveryK {
                let label =
                    ChunkLabel { min_quality: self.packing.min_quality, is_continued: self.is_continued };
                part.extend([LABELLED, label.encode()]);
            }
            put_lengths(part, &self.lengths);
            let (fours, rest) = self.letters[..self.open].as_chunks::<4>();
            let start = part.len();
            part.resize(start + fours.len(), 0);
            cpu::fastest(
                #[inline(always)]
                || part[start..].iter_mut().zip(fours).for_each(|(byte, &four)| *byte = pack(four)),
            );
            if !rest.is_empty() {
                part.push(pack(std::array::from_fn(|at| rest.get(at).copied().unwrap_or(b'A'))));
            }
            self.sum += sum_of(&part[start..], &self.lengths, self.is_continued);
            self.lengths.clear();
        })
    }
}

/// Whether all of the text is `ACGT`. It checks blocks of 32 letters, and lets the last overlap the one before: a read
/// is so short that a scalar loop over the remainder would take most of the time.
#[inline(always)]
fn are_bases(text: &[u8]) -> bool {
    let Some(last) = text.last_chunk::<32>() else { return text.iter().all(|&letter| is_base(letter)) };
    cpu::fastest(
        #[inline(always)]
        || {
            let is_clean = |block: &[u8; 32]| block.iter().fold(true, |all, &letter| all & is_base(letter));
            text.as_chunks().0.iter().all(is_clean) && is_clean(last)
        },
    )
}

#[inline(always)]
fn is_base(letter: u8) -> bool {
    let upper = letter & !0x20;
    (upper == b'A') | (upper == b'C') | (upper == b'G') | (upper == b'T')
}

/// Three bits of a letter's ASCII code tell which base it is, in either case.
#[inline(always)]
fn pack(letters: [u8; 4]) -> u8 {
    let word = u32::from_le_bytes(letters);
    let bases = (word >> 1 ^ word >> 2) & 0x0303_0303;
    let pairs = bases | bases >> 6;
    (pairs & 0x0f | pairs >> 12 & 0xf0) as u8
}
