//! Parts: reads at two bits a base, with everything that holds no k-mer left out.
//!
//! A part is a list of chunks. A chunk is the lengths of its sequences, run-length coded and ended by a zero, and
//! then their bases with no gaps. A sequence that outgrows a chunk goes on in the next, `k - 1` bases back.

use std::io::{self, BufRead};

use assay_program::{Fault, PartWriter};

use super::{
    frame::{END, at_end, get_bytes, get_varint, put_varint},
    require,
};
use crate::cpu;

/// The scan works on a chunk at a time, in the fastest cache. Overlaps cost a long sequence under 1%.
pub const CHUNK_BASES: usize = 4096;
const CHUNK_BASES_MIN: usize = 128;

/// One chunk of a part: some reads, or stretches of them, with their bases end to end.
#[derive(Default)]
pub struct ReadChunk {
    /// The bases in each sequence, at least k.
    pub lengths: Vec<usize>,
    /// Four bases a byte.
    pub packed: Vec<u8>,
}

impl ReadChunk {
    /// Reads the next chunk, if there is one.
    pub fn read(&mut self, part: &mut impl BufRead, k: u32) -> Result<bool, Fault> {
        if at_end(part)? {
            return Ok(false);
        }
        self.lengths.clear();
        let mut bases = 0u64;
        while let times @ 1.. = get_varint(part)? {
            let length = get_varint(part)?;
            bases = bases.saturating_add(times.saturating_mul(length));
            require(length >= k.into() && bases <= CHUNK_BASES as u64, "the input is not packed reads")?;
            self.lengths.extend(std::iter::repeat_n(length as usize, times as usize));
        }
        require(bases > 0, "the input is not packed reads")?;
        get_bytes(part, bases.div_ceil(4) as usize, &mut self.packed)?;
        Ok(true)
    }
}

/// Counts of what a [`Packer`] was given.
#[derive(Clone, Copy, Default)]
pub struct LetterCounts {
    pub letters: u64,
    /// The letters that are `ACGT`.
    pub bases: u64,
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
    k: usize,
    chunk_bases: usize,
    /// The chunk so far: whole sequences, and from `open` on, the one being read.
    letters: Vec<u8>,
    lengths: Vec<usize>,
    open: usize,
    parts: &'a mut PartWriter<'p>,
}

impl<'a, 'p> Packer<'a, 'p> {
    pub fn new(k: u32, part_bytes: usize, parts: &'a mut PartWriter<'p>) -> Self {
        let chunk_bases = part_bytes.saturating_mul(4).clamp(CHUNK_BASES_MIN, CHUNK_BASES);
        let (seen, letters, lengths) = Default::default();
        Self { seen, record_start: 0, k: k as usize, chunk_bases, letters, lengths, open: 0, parts }
    }

    /// Continues the sequence. Anything but `ACGT`, in either case, breaks it.
    pub fn extend(&mut self, text: &[u8]) -> io::Result<()> {
        self.seen.letters += text.len() as u64;
        if are_bases(text) {
            return self.append(text);
        }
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
        match self.letters.len() - self.open {
            length if length < self.k => self.letters.truncate(self.open),
            length => {
                self.seen.kmers += (length - self.k + 1) as u64;
                self.lengths.push(length);
            }
        }
        self.open = self.letters.len();
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.end_sequence();
        self.write_chunk()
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
        if self.letters.len() - self.open >= self.chunk_bases / 4 {
            self.end_sequence();
            kept = self.open - (self.k - 1);
        }
        self.write_chunk()?;
        self.letters.drain(..kept);
        self.open = 0;
        Ok(())
    }

    fn write_chunk(&mut self) -> io::Result<()> {
        if self.lengths.is_empty() {
            return Ok(());
        }
        self.parts.push(|part| {
            for run in self.lengths.chunk_by(usize::eq) {
                put_varint(part, run.len() as u64);
                put_varint(part, run[0] as u64);
            }
            part.push(END);
            self.lengths.clear();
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
