//! Reading coded chunks, which may be hostile.
//!
//! It holds one payload. Every step yields bases or uses bits, and both are bounded by the chunk's header.

use std::{io::BufRead, ops::Range};

use assay_program::Fault;

use super::{CLIP_ORDER, CODED_BASES_MAX, Codes, PAYLOAD_BYTES_MAX, SEQUENCE_BASES_MAX, TRANSITION};
use crate::{
    format::{
        bits::BitReader,
        frame::{get_bytes, get_varint},
        part::{
            BASES_PER_BYTE_MAX, CHUNK_BASES, NOT_READS, Sequence,
            sequence::{BaseWriter, repeated},
        },
        require,
    },
    params::K_MIN,
};

/// Unpacks a coded chunk, some [`CHUNK_BASES`] at a time.
#[derive(Default)]
pub struct CodedReader {
    payload: Vec<u8>,
    codes: Codes,
    reference: Range<usize>,
    layout: Bits,
    substitutions: Bits,
    /// How many bases have been unpacked, and how many will be.
    bases: Range<usize>,
    next_substitution: u64,
    cluster: Cluster,
}

/// A field of the payload, and how many of its bits have been read.
#[derive(Default)]
struct Bits {
    bytes: Range<usize>,
    position: usize,
}

#[derive(Clone, Copy, Default)]
struct Cluster {
    sequences_left: u64,
    start_bits: u32,
    /// Where in the reference the last sequence started, and where the furthest one ended.
    start: usize,
    end: usize,
}

impl CodedReader {
    /// Reads what follows a chunk's mark as far as its payload. Returns the bases that it unpacks to, and the payload's bytes.
    pub fn read_sizes(part: &mut impl BufRead) -> Result<(usize, usize), Fault> {
        let (bases, bytes) = (get_varint(part)?, get_varint(part)?);
        require(bases > 0 && bytes <= PAYLOAD_BYTES_MAX as u64, NOT_READS)?;
        let bases_max = CODED_BASES_MAX.min(bytes as usize * BASES_PER_BYTE_MAX);
        require(bases <= bases_max as u64, "a chunk of reads unpacks to more bases than it may")?;
        Ok((bases as usize, bytes as usize))
    }

    /// Reads what follows a chunk's mark.
    pub fn open(&mut self, part: &mut impl BufRead) -> Result<(), Fault> {
        let (bases, bytes) = Self::read_sizes(part)?;
        get_bytes(part, bytes, &mut self.payload)?;
        let mut header = &self.payload[..];
        let mut up_to = |max: usize| {
            let number = get_varint(&mut header)?;
            require(number <= max as u64, NOT_READS).map(|()| number as usize)
        };
        let (usual_length, longest) = (up_to(SEQUENCE_BASES_MAX)?, up_to(SEQUENCE_BASES_MAX)?);
        let order_max = CODED_BASES_MAX.ilog2() as usize;
        let (length_order, substitution_bits) = (up_to(order_max)? as u32, up_to(order_max)? as u32);
        let lengths = [up_to(bytes)?, up_to(bytes)?, up_to(bytes)?];
        let mut end = bytes - header.len();
        let [reference, layout, substitutions] = lengths.map(|length| {
            end += length;
            end - length..end
        });
        require(end <= bytes, NOT_READS)?;

        let mut bits = BitReader::new(&self.payload[substitutions.clone()]);
        self.next_substitution = bits.get_gap(substitution_bits);
        self.substitutions = Bits { bytes: substitutions, position: bits.position() };
        self.layout = Bits { bytes: layout, position: 0 };
        self.codes = Codes { usual_length, longest, length_order, substitution_bits };
        (self.reference, self.bases, self.cluster) = (reference, 0..bases, Cluster::default());
        Ok(())
    }

    pub fn has_more(&self) -> bool {
        !self.bases.is_empty()
    }

    /// Unpacks the next sequences, at least one, into empty buffers.
    #[inline(always)]
    pub fn read(&mut self, lengths: &mut Vec<usize>, bases: &mut BaseWriter) -> Result<(), Fault> {
        let (codes, mut cluster) = (self.codes, self.cluster);
        let mut bits = BitReader::at(&self.payload[self.layout.bytes.clone()], self.layout.position);
        while bases.bases() < self.bases.len() && bases.bases() + codes.longest <= CHUNK_BASES {
            if cluster.sequences_left == 0 {
                cluster.sequences_left = bits.get_number(0).min(CODED_BASES_MAX as u64) + 1;
                cluster.start_bits = codes.start_bits(cluster.sequences_left as usize);
                cluster.start = cluster.end;
            } else {
                let gap = bits.get_gap(cluster.start_bits);
                require(gap <= 2 * SEQUENCE_BASES_MAX as u64, NOT_READS)?;
                cluster.start += gap as usize;
            }
            cluster.sequences_left -= 1;
            let mut length = get_length(&mut bits, codes);
            let is_clipped = length > codes.longest;
            if is_clipped {
                length = get_length(&mut bits, codes);
            }
            require((K_MIN as usize..=codes.longest).contains(&length), NOT_READS)?;
            let (mut copied, mut tail) = (length, 0);
            if is_clipped {
                let head = get_clipped_length(&mut bits, length)?;
                tail = get_clipped_length(&mut bits, length - head)?;
                copied -= head + tail;
                get_clipped(&mut bits, head, bases);
            }
            cluster.end = cluster.end.max(cluster.start + copied);
            require(cluster.end <= 4 * self.reference.len(), NOT_READS)?;
            let start = 4 * self.reference.start + cluster.start;
            bases.append(Sequence { packed: &self.payload, start, length: copied, is_continued: false });
            get_clipped(&mut bits, tail, bases);
            lengths.push(length);
        }
        require(!bits.has_overrun() && bases.bases() <= self.bases.len(), NOT_READS)?;
        (self.layout.position, self.cluster) = (bits.position(), cluster);
        self.substitute(bases)?;
        self.bases.start += bases.bases();
        let has_ended = cluster.sequences_left == 0 && self.next_substitution == self.bases.end as u64;
        require(self.has_more() || has_ended, NOT_READS)
    }

    #[inline(always)]
    fn substitute(&mut self, bases: &mut BaseWriter) -> Result<(), Fault> {
        let Bits { bytes, position } = &mut self.substitutions;
        let mut bits = BitReader::at(&self.payload[bytes.clone()], *position);
        let (mut next, end) = (self.next_substitution, (self.bases.start + bases.bases()) as u64);
        while next < end {
            let code = bits.peek() & 3;
            bits.skip(1 + code as u32 % 2);
            bases.change(next as usize - self.bases.start, if code % 2 == 1 { code } else { TRANSITION });
            next += 1 + bits.get_gap(self.codes.substitution_bits);
        }
        (self.next_substitution, *position) = (next, bits.position());
        require(!bits.has_overrun(), NOT_READS)
    }
}

/// One more than the longest says that the sequence is clipped.
#[inline(always)]
fn get_length(bits: &mut BitReader, codes: Codes) -> usize {
    if bits.get(1) == 1 {
        return codes.usual_length;
    }
    (codes.longest as u64 + 1).saturating_sub(bits.get_number(codes.length_order)) as usize
}

#[inline(always)]
fn get_clipped_length(bits: &mut BitReader, length_max: usize) -> Result<usize, Fault> {
    let length = bits.get_number(CLIP_ORDER);
    require(length <= length_max as u64, NOT_READS).map(|()| length as usize)
}

#[inline(always)]
fn get_clipped(bits: &mut BitReader, length: usize, bases: &mut BaseWriter) {
    if length == 0 {
        return;
    }
    let run = (bits.get(1) == 1).then(|| repeated(bits.get(2)));
    for at in (0..length).step_by(BaseWriter::STEP_BASES) {
        let count = (length - at).min(BaseWriter::STEP_BASES);
        let word = run.unwrap_or_else(|| bits.get(2 * count as u32));
        bases.append_word(word, count);
    }
}
