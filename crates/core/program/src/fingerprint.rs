//! What tells an input's records from any others, however they were packed.
//!
//! A fingerprint of reads is the sum of a hash of each, so slices can be read in any order, on any machine. It is stored, and so must
//! never change. It guards against mistakes, and not against a submitter, who may repeat reads at will. So the hash is XXH3, which is
//! fast, and not cryptographic. See `journal/input-fingerprints.md`.

use std::ops::Range;

use assay_dataflow::ContentSum;
use memchr::memchr2;
use serde::{Deserialize, Serialize};
use twox_hash::{
    XxHash3_128,
    xxhash3_128::{DEFAULT_SECRET_LENGTH, RawHasher, SecretBuffer},
};

use crate::{ReadSample, sample::Sampler, text::Line};

/// Stands for the unpacked records of one file, before any masking or trimming.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Fingerprint(ContentSum);

impl Fingerprint {
    /// That of the records of both.
    pub(crate) fn plus(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// Works out a [`Fingerprint`], and a [`ReadSample`]. A read is hashed as its two or four lines with an LF between each two, and none at the end.
/// Of FASTQ, only what survives a conversion to BAM and back counts: the first line is cut to the read's name, and the third to a bare `+`.
#[derive(Default)]
pub struct Fingerprinter {
    sum: Option<Fingerprint>,
    /// The record that comes in pieces, and the number of its present line.
    open: Option<(RawHasher<&'static [u8; DEFAULT_SECRET_LENGTH]>, usize)>,
    /// The start of that record's first line, until the line has ended.
    header: Vec<u8>,
    /// A copy of the last read whose lines had to be cut.
    shortened: Vec<u8>,
    /// `None` until a read has come.
    sampler: Option<Sampler>,
}

/// BAM allows 254.
const NAME_BYTES_MAX: usize = 1024;

/// A header line of FASTQ without its comment, and without the `/1` or `/2` of a mate. In FASTA the comment may be all that tells two
/// samples apart.
#[inline(always)]
pub(crate) fn name(header: &[u8]) -> &[u8] {
    let header = &header[..header.len().min(NAME_BYTES_MAX)];
    if header.starts_with(b">") {
        return header;
    }
    match &header[..memchr2(b' ', b'\t', header).unwrap_or(header.len())] {
        [name @ .., b'/', b'1' | b'2'] | name => name,
    }
}

impl Fingerprinter {
    pub(crate) fn adding_to(sample: Option<ReadSample>) -> Self {
        Self { sampler: sample.map(Sampler::adding_to), ..Self::default() }
    }

    /// Adds a whole read, each of whose lines ends in LF alone. Its first line has `header_bytes`, and in FASTQ, its third line
    /// has the range `separator`.
    #[inline(always)]
    pub(crate) fn add_read(&mut self, text: &[u8], header_bytes: usize, separator: Option<Range<usize>>) {
        let name = name(&text[..header_bytes]);
        let (bases, qualities) = match &separator {
            Some(line) => (&text[header_bytes + 1..line.start - 1], &text[line.end + 1..text.len() - 1]),
            None => (&text[header_bytes + 1..text.len() - 1], &[][..]),
        };
        self.sampler.get_or_insert_default().add_read(&text[..header_bytes], name, bases, qualities);
        let after_plus = separator.map_or(text.len()..text.len(), |line| line.start + 1..line.end);
        let kept = if name.len() == header_bytes && after_plus.is_empty() {
            text
        } else {
            self.shortened.clear();
            for stretch in [name, &text[header_bytes..after_plus.start], &text[after_plus.end..]] {
                self.shortened.extend_from_slice(stretch);
            }
            &self.shortened
        };
        self.add(XxHash3_128::oneshot(kept.trim_ascii_end()));
    }

    /// Takes the next stretch of a read, as [`Records::text`](crate::text::Records::text) does.
    pub(crate) fn update_line(&mut self, line: Line, text: &[u8]) {
        if line == Line::Header {
            return self.header.extend(text.iter().take(NAME_BYTES_MAX - self.header.len()));
        }
        self.end_header();
        self.sampler.get_or_insert_default().update_line(line, text);
        let (hasher, at) = self.open_record();
        let ends = &b"\n\n\n"[std::mem::replace(at, line as usize)..line as usize];
        hasher.write(ends);
        match line {
            Line::Separator if ends.is_empty() => {}
            Line::Separator => hasher.write(b"+"),
            _ => hasher.write(text),
        }
    }

    fn end_header(&mut self) {
        if self.header.is_empty() {
            return;
        }
        let mut header = std::mem::take(&mut self.header);
        self.sampler.get_or_insert_default().update_line(Line::Header, &header);
        self.update(name(&header));
        header.clear();
        self.header = header;
    }

    /// Takes the next bytes of a file that is not of reads. Their order may matter, so the whole file is one record.
    pub fn update(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.open_record().0.write(bytes);
        }
    }

    fn open_record(&mut self) -> &mut (RawHasher<&'static [u8; DEFAULT_SECRET_LENGTH]>, usize) {
        self.open.get_or_insert_with(|| (RawHasher::new(SecretBuffer::default()), 0))
    }

    pub(crate) fn end_record(&mut self) {
        self.end_header();
        if let Some((hasher, _)) = self.open.take() {
            self.add(hasher.finish_128());
            self.sampler.iter_mut().for_each(Sampler::end_record);
        }
    }

    #[inline(always)]
    fn add(&mut self, hash: u128) {
        self.sum = Some(Fingerprint(self.sum.map_or(ContentSum(0), |sum| sum.0) + ContentSum(hash)));
    }

    /// Neither is there if there were no records, and only reads have a sample.
    pub(crate) fn finish(mut self) -> (Option<Fingerprint>, Option<ReadSample>) {
        self.end_record();
        (self.sum, self.sampler.map(Sampler::finish))
    }
}
