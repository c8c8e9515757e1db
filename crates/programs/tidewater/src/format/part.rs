//! Parts: reads at two bits a base, with everything that holds no k-mer of any allowed length left out.
//!
//! A part is a list of chunks, each of which can be read by itself. A chunk is a zero, a [label](ChunkLabel), the lengths
//! of its sequences, run-length coded and ended by a zero, and then their bases with no gaps. A sequence that outgrows a
//! chunk goes on in another, 30 bases back. A reader skips all but `k - 1` of those, and so meets each k-mer once.
//!
//! A chunk with no lengths is [`coded`]: it holds overlapping sequences in fewer bytes. The two kinds may be mixed.
//!
//! Chunks that are [packed for one k](PackedFor::OneK) lack the zero and the label, and go back `k - 1` bases.

mod clusters;
mod coded;
mod group_coder;
mod lanes;
mod packer;
mod sequence;

use std::io::BufRead;

use assay_commitment::Piece;
use assay_program::Fault;

pub use self::group_coder::{Anchor, GroupCoder};
use self::{coded::CodedReader, sequence::BaseWriter};
pub use self::{
    packer::{LetterCounts, Packer},
    sequence::Sequence,
};
use super::{
    frame::{END, at_end, get_bytes, get_varint, put_varint},
    malformed, require,
};
use crate::{
    PackedFor, Packing, cpu,
    params::{K_MAX, K_MIN},
};

/// The scan works on a chunk at a time, in the fastest cache. Overlaps cost a long sequence under 1%.
pub const CHUNK_BASES: usize = 4096;
/// No chunk, and so no part, unpacks to more bases than this for each of its bytes. That bounds the work that a byte can
/// cause. A diverse sample has about 10, and a deep one 24.
pub const BASES_PER_BYTE_MAX: usize = 64;
/// How far back a sequence goes on.
const REPEATED_BASES: usize = K_MAX as usize - 1;
/// The first byte of a chunk that has a label. One that has none begins with a number of sequences.
const LABELLED: u8 = 0;
const NOT_READS: &str = "the input is not packed reads";

/// What a chunk says of itself, in one byte.
struct ChunkLabel {
    min_quality: u8,
    /// Whether its first sequence begins with [`REPEATED_BASES`] that another chunk has too.
    is_continued: bool,
}

impl ChunkLabel {
    fn encode(self) -> u8 {
        self.min_quality << 1 | u8::from(self.is_continued)
    }

    fn decode(byte: u8) -> Self {
        Self { min_quality: byte >> 1, is_continued: byte & 1 == 1 }
    }
}

enum ChunkKind {
    Plain { bytes: usize },
    Coded,
}

/// What a part would take at four bases a byte, or what it does take if that is more. It believes the chunks' headers,
/// which reading the part will check.
pub fn unpacked_bytes(part: &Piece, packing: Packing) -> Result<u64, Fault> {
    let (mut reader, mut chunk, mut unpacked) = (part.reader(), ReadChunk::default(), 0);
    while packing.may_be_grouped && !at_end(&mut reader)? {
        let (bases, bytes) = match chunk.read_header(&mut reader, packing)? {
            ChunkKind::Plain { bytes } => (4 * bytes, bytes),
            ChunkKind::Coded => CodedReader::read_sizes(&mut reader)?,
        };
        get_bytes(&mut reader, bytes, &mut chunk.packed)?;
        unpacked += bases as u64;
    }
    Ok(part.name().bytes.max(unpacked / 4))
}

/// Writes the lengths of a plain chunk's sequences.
fn put_lengths(part: &mut Vec<u8>, lengths: &[usize]) {
    for run in lengths.chunk_by(usize::eq) {
        put_varint(part, run.len() as u64);
        put_varint(part, run[0] as u64);
    }
    part.push(END);
}

/// Up to [`CHUNK_BASES`] of a part: reads, or stretches of them, with their bases end to end. One value reads one part.
#[derive(Default)]
pub struct ReadChunk {
    /// The bases in each sequence.
    pub lengths: Vec<usize>,
    /// Four bases a byte.
    pub packed: Vec<u8>,
    /// Whether the first sequence begins with [`REPEATED_BASES`] that another has too.
    is_continued: bool,
    coded: CodedReader,
    /// Where bases are put together.
    joined: BaseWriter,
}

impl ReadChunk {
    /// Reads the next [`sequences`](Self::sequences) as the part holds them, for every k. Returns false at the part's end.
    /// A chunk that a job of this `packing` could miscount is rejected.
    pub fn read_whole(&mut self, part: &mut impl BufRead, packing: Packing) -> Result<bool, Fault> {
        if self.coded.has_more() {
            return self.read_coded().map(|()| true);
        }
        let ahead @ &[_, ..] = part.fill_buf()? else { return Ok(false) };
        // The next chunk then comes from main memory while this one is scanned.
        for line in (CHUNK_BASES / 4..CHUNK_BASES / 2).step_by(64) {
            cpu::prefetch(ahead.as_ptr().wrapping_add(line));
        }
        match self.read_header(part, packing)? {
            ChunkKind::Plain { bytes } => get_bytes(part, bytes, &mut self.packed)?,
            ChunkKind::Coded => {
                self.coded.open(part)?;
                self.read_coded()?;
            }
        }
        Ok(true)
    }

    pub fn sequences(&self) -> impl Iterator<Item = Sequence<'_>> {
        sequences(&self.packed, &self.lengths, self.is_continued)
    }

    /// The [sum](super::sequence_sum) over those sequences.
    pub fn content_sum(&self) -> assay_dataflow::ContentSum {
        super::sequence_sum::sum_of(&self.packed, &self.lengths, self.is_continued)
    }

    /// Reads a chunk's label and lengths.
    fn read_header(&mut self, part: &mut impl BufRead, packing: Packing) -> Result<ChunkKind, Fault> {
        let (label, length_min) = if part.fill_buf()?.first() == Some(&LABELLED) {
            get_bytes(part, 2, &mut self.packed)?;
            (ChunkLabel::decode(self.packed[1]), K_MIN)
        } else if let PackedFor::OneK(k) = packing.packed_for {
            (ChunkLabel { min_quality: packing.min_quality, is_continued: false }, k)
        } else {
            return Err(malformed("the input is not packed reads for every k"));
        };
        let bases = self.read_lengths(part, length_min)?;
        require(bases > 0 || (packing.may_be_grouped && !label.is_continued), NOT_READS)?;
        require(label.min_quality == packing.min_quality, "the reads were packed with another min-quality")?;
        require(!label.is_continued || self.lengths[0] >= REPEATED_BASES, NOT_READS)?;
        self.is_continued = label.is_continued;
        Ok(if bases == 0 { ChunkKind::Coded } else { ChunkKind::Plain { bytes: bases.div_ceil(4) } })
    }

    fn read_coded(&mut self) -> Result<(), Fault> {
        self.lengths.clear();
        self.joined.clear();
        cpu::fastest(
            #[inline(always)]
            || self.coded.read(&mut self.lengths, &mut self.joined),
        )?;
        self.packed.clear();
        self.packed.extend_from_slice(self.joined.packed());
        Ok(())
    }

    /// Returns their sum.
    fn read_lengths(&mut self, part: &mut impl BufRead, length_min: u32) -> Result<usize, Fault> {
        self.lengths.clear();
        let mut bases = 0u64;
        while let times @ 1.. = get_varint(part)? {
            let length = get_varint(part)?;
            bases = bases.saturating_add(times.saturating_mul(length));
            require(length >= length_min.into() && bases <= CHUNK_BASES as u64, NOT_READS)?;
            self.lengths.extend(std::iter::repeat_n(length as usize, times as usize));
        }
        Ok(bases as usize)
    }

    /// Leaves out the k-mers that a continuation repeats, and then every sequence that is shorter than `k`. Returns whether
    /// any is left.
    pub fn narrow(&mut self, k: u32) -> bool {
        let skipped = if std::mem::take(&mut self.is_continued) { (K_MAX - k) as usize } else { 0 };
        let has_kmer = |length: usize| length >= k as usize;
        if skipped == 0 && self.lengths.iter().all(|&length| has_kmer(length)) {
            return true;
        }
        self.lengths[0] -= skipped;
        self.joined.clear();
        for sequence in sequences(&self.packed, &self.lengths, false).filter(|it| has_kmer(it.length)) {
            self.joined.append(Sequence { start: sequence.start + skipped, ..sequence });
        }
        self.lengths.retain(|&length| has_kmer(length));
        self.packed.clear();
        self.packed.extend_from_slice(self.joined.packed());
        !self.lengths.is_empty()
    }
}

fn sequences<'a>(
    packed: &'a [u8],
    lengths: &[usize],
    is_continued: bool,
) -> impl Iterator<Item = Sequence<'a>> {
    lengths.iter().scan(0, move |end, &length| {
        let start = std::mem::replace(end, *end + length);
        Some(Sequence { packed, start, length, is_continued: is_continued && start == 0 })
    })
}
