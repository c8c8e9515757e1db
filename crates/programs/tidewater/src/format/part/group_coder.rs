//! Writing parts from reads that have been grouped by their anchors.

use std::io;

use assay_program::PartWriter;

use super::{CHUNK_BASES, ChunkLabel, LABELLED, Sequence, put_lengths, sequence::BaseWriter};
use crate::Packing;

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
    min_quality: u8,
    chunk_bases: usize,
    is_continued: bool,
    lengths: Vec<usize>,
    plain: BaseWriter,
    parts: &'a mut PartWriter<'p>,
}

impl<'a, 'p> GroupCoder<'a, 'p> {
    /// A longer sequence is written plain, so there is no point in grouping it.
    pub const SEQUENCE_BASES_MAX: usize = 1023;

    pub fn new(packing: Packing, part_bytes: usize, parts: &'a mut PartWriter<'p>) -> Self {
        let chunk_bases = part_bytes.saturating_mul(4).min(CHUNK_BASES);
        let (lengths, plain) = Default::default();
        Self { min_quality: packing.min_quality, chunk_bases, is_continued: false, lengths, plain, parts }
    }

    /// Adds a sequence to the open group. One that has no anchor, is too long or is a continuation is written plain.
    pub fn push(&mut self, sequence: Sequence, _anchor: Option<Anchor>) -> io::Result<()> {
        if sequence.is_continued || self.plain.bases() + sequence.length > self.chunk_bases {
            self.write_plain()?;
            self.is_continued = sequence.is_continued;
        }
        self.lengths.push(sequence.length);
        self.plain.append(sequence);
        Ok(())
    }

    /// Says that later sequences have another anchor.
    pub fn end_group(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Writes all that is held. It does not flush the parts.
    pub fn finish(mut self) -> io::Result<()> {
        self.write_plain()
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
}
