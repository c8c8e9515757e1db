//! Writing parts from reads that have been grouped by their anchors.

use std::io;

use assay_program::PartWriter;

use super::{
    CHUNK_BASES, ChunkLabel, LABELLED, Sequence,
    clusters::Group,
    coded::{self, CODED_BASES_MAX, CodedWriter},
    put_lengths,
    sequence::BaseWriter,
};
use crate::{Packing, cpu};

/// Where a sequence has the short stretch that it shares with the rest of its group.
#[derive(Clone, Copy, Debug)]
pub struct Anchor {
    /// How many of the sequence's bases come before it, on the strand that is given.
    pub at: usize,
    /// Whether the sequence has the reverse complement of the group's stretch.
    pub is_reversed: bool,
}

impl Anchor {
    /// The length of the stretch.
    pub const BASES: usize = 15;
}

/// Turns groups of sequences into chunks. The bytes depend on the calls and their order alone.
pub struct GroupCoder<'a, 'p> {
    /// Whether the job's version reads coded chunks.
    may_code: bool,
    group: Group,
    chunks: Chunks<'a, 'p>,
}

/// The plain chunk and the coded one that are being filled.
struct Chunks<'a, 'p> {
    min_quality: u8,
    plain_bases_max: usize,
    is_continued: bool,
    lengths: Vec<usize>,
    plain: BaseWriter,
    /// A coded chunk is written once it has so many.
    coded_bases_full: usize,
    coded: CodedWriter,
    parts: &'a mut PartWriter<'p>,
}

impl<'a, 'p> GroupCoder<'a, 'p> {
    /// A longer sequence is written plain, so there is no point in grouping it.
    pub const SEQUENCE_BASES_MAX: usize = coded::SEQUENCE_BASES_MAX;

    pub fn new(packing: Packing, part_bytes: usize, parts: &'a mut PartWriter<'p>) -> Self {
        let chunks = Chunks {
            min_quality: packing.min_quality,
            plain_bases_max: part_bytes.saturating_mul(4).min(CHUNK_BASES),
            is_continued: false,
            lengths: Vec::new(),
            plain: BaseWriter::default(),
            coded_bases_full: part_bytes.clamp(1, CODED_BASES_MAX - Self::SEQUENCE_BASES_MAX),
            coded: CodedWriter::default(),
            parts,
        };
        Self { may_code: packing.may_be_grouped, group: Group::default(), chunks }
    }

    /// Adds a sequence to the open group. One that has no anchor, is too long or is a continuation is written plain.
    pub fn push(&mut self, sequence: Sequence, anchor: Option<Anchor>) -> io::Result<()> {
        let fits = |anchor: &Anchor| anchor.at + Anchor::BASES <= sequence.length;
        let is_codable =
            self.may_code && !sequence.is_continued && sequence.length <= Self::SEQUENCE_BASES_MAX;
        let Some(anchor) = anchor.filter(|anchor| is_codable && fits(anchor)) else {
            return self.chunks.push_plain(sequence);
        };
        cpu::fastest(
            #[inline(always)]
            || self.group.push(sequence, anchor),
        );
        if self.group.is_full() { self.end_group() } else { Ok(()) }
    }

    /// Says that later sequences have another anchor.
    pub fn end_group(&mut self) -> io::Result<()> {
        let Self { group, chunks, .. } = self;
        cpu::fastest(
            #[inline(always)]
            || {
                group.drain(
                    #[inline(always)]
                    |consensus, mut members| {
                        while !members.is_empty() {
                            let taken = members.take(chunks.coded_bases_full - chunks.coded.bases());
                            chunks.coded.push(consensus, taken);
                            if chunks.coded.bases() >= chunks.coded_bases_full {
                                chunks.write_coded()?;
                            }
                        }
                        Ok(())
                    },
                )
            },
        )
    }

    /// Writes all that is held. It does not flush the parts.
    pub fn finish(mut self) -> io::Result<()> {
        self.end_group()?;
        self.chunks.write_coded()?;
        self.chunks.write_plain()
    }
}

impl Chunks<'_, '_> {
    fn push_plain(&mut self, sequence: Sequence) -> io::Result<()> {
        if sequence.is_continued || self.plain.bases() + sequence.length > self.plain_bases_max {
            self.write_plain()?;
            self.is_continued = sequence.is_continued;
        }
        self.lengths.push(sequence.length);
        self.plain.append(sequence);
        Ok(())
    }

    fn write_plain(&mut self) -> io::Result<()> {
        if self.lengths.is_empty() {
            return Ok(());
        }
        self.parts.push(|part| {
            let label = ChunkLabel { min_quality: self.min_quality, is_continued: self.is_continued };
            part.extend([LABELLED, label.encode()]);
            put_lengths(part, &self.lengths);
            part.extend_from_slice(self.plain.packed());
            self.lengths.clear();
            self.plain.clear();
        })
    }

    #[inline(never)]
    fn write_coded(&mut self) -> io::Result<()> {
        if self.coded.bases() == 0 {
            return Ok(());
        }
        self.parts.push(|part| {
            part.extend([
                LABELLED,
                ChunkLabel { min_quality: self.min_quality, is_continued: false }.encode(),
            ]);
            put_lengths(part, &[]);
            cpu::fastest(
                #[inline(always)]
                || self.coded.write(part),
            );
        })
    }
}
