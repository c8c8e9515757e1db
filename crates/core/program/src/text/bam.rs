//! The reads of a BAM file as FASTQ, as `samtools fastq` gives them: each once, on the strand that was sequenced.
//!
//! Like samtools, it takes neighbouring records of one name together. Of those it gives one first mate, then one second
//! mate, then one read that is neither.
//!
//! `noodles-bam` allocates whatever a record's first four bytes ask for, and notaries read strangers' files. We need
//! only four fields, so this is ours.

use std::io::{self, BufRead, ErrorKind, Read};

use super::decoded::{Damaged, Text};

pub const MAGIC: &[u8] = b"BAM\x01";
/// The longest reads have a few million bases.
const RECORD_BYTES_MAX: u64 = 64 << 20;
/// A record's fields up to its name.
const FIXED_BYTES: usize = 32;
const IS_PAIRED: u16 = 0x1;
const IS_REVERSED: u16 = 0x10;
const IS_FIRST_MATE: u16 = 0x40;
const IS_SECOND_MATE: u16 = 0x80;
const IS_SECONDARY_OR_SUPPLEMENTARY: u16 = 0x100 | 0x800;
const BASES: &[u8; 16] = b"=ACMGRSVTWYHKDBN";
const COMPLEMENTS: &[u8; 16] = b"=TGKCYSBAWRDMHVN";
const NO_QUALITY: u8 = 0xff;
/// Reads that have no name are not the same read. samtools takes them to be, and drops all but the first.
const NO_NAME: &[u8] = b"*";

/// How BAM's qualities, which are numbers, become the letters of FASTQ.
#[derive(Clone, Copy)]
pub struct BamQualities {
    /// The letter for quality 0.
    pub offset: u8,
    /// The quality of the bases of a read that has none.
    pub default: u8,
}

impl BamQualities {
    /// As `samtools fastq` writes them.
    pub const SAMTOOLS: Self = Self { offset: b'!', default: 1 };
}

pub struct Fastq {
    bam: Text,
    letters: BamQualities,
    record: Vec<u8>,
    /// The name of the latest records, and the best of them of each kind, in the order in which they are given.
    name: Vec<u8>,
    kept: [KeptRead; 3],
    text: io::Cursor<Vec<u8>>,
}

#[derive(Default)]
struct KeptRead {
    /// Empty if there is none.
    fastq: Vec<u8>,
    has_qualities: bool,
}

/// The fields that we need of one record.
struct Record<'a> {
    name: &'a [u8],
    flags: u16,
    packed_bases: &'a [u8],
    qualities: &'a [u8],
}

impl Fastq {
    /// `bam` is inflated, and its magic number has been read.
    pub fn new(bam: Text, letters: BamQualities) -> io::Result<Self> {
        let (record, name, kept, text) = Default::default();
        let mut this = Self { bam, letters, record, name, kept, text };
        let header_bytes = this.number()?;
        this.skip(header_bytes)?;
        for _reference in 0..this.number()? {
            let name_bytes = this.number()?;
            this.skip(name_bytes + 4)?;
        }
        Ok(this)
    }

    fn number(&mut self) -> io::Result<u64> {
        let mut bytes = [0; 4];
        self.bam.read_exact(&mut bytes).map_err(cut_short)?;
        Ok(u32::from_le_bytes(bytes).into())
    }

    fn skip(&mut self, bytes: u64) -> io::Result<()> {
        let skipped = io::copy(&mut self.bam.by_ref().take(bytes), &mut io::sink())?;
        if skipped == bytes { Ok(()) } else { Err(cut_short(ErrorKind::UnexpectedEof.into())) }
    }

    fn convert_next(&mut self) -> io::Result<()> {
        let corrupt = || io::Error::from(Damaged("the BAM data is corrupt".into()));
        let bytes = Some(self.number()?).filter(|&bytes| bytes <= RECORD_BYTES_MAX).ok_or_else(corrupt)?;
        if (bytes as u32).to_le_bytes() == MAGIC {
            return Err(Damaged("another BAM file was joined to it; give each by itself".into()).into());
        }
        self.record.resize(bytes as usize, 0);
        self.bam.read_exact(&mut self.record).map_err(cut_short)?;
        let record = Record::parse(&self.record).ok_or_else(corrupt)?;
        if record.flags & IS_SECONDARY_OR_SUPPLEMENTARY != 0 {
            return Ok(());
        }
        if record.name != self.name || record.name == NO_NAME {
            release(&mut self.kept, &mut self.text);
            record.name.clone_into(&mut self.name);
        }
        let Some(&first_quality) = record.qualities.first() else { return Ok(()) };
        let (kept, has_qualities) = (&mut self.kept[record.kind()], first_quality != NO_QUALITY);
        if kept.fastq.is_empty() || has_qualities && !kept.has_qualities {
            kept.fastq.clear();
            kept.has_qualities = has_qualities;
            record.write_fastq(self.letters, &mut kept.fastq);
        }
        Ok(())
    }
}

/// Moves the reads of one name to `text`, which has been read to its end.
fn release(kept: &mut [KeptRead; 3], text: &mut io::Cursor<Vec<u8>>) {
    text.set_position(0);
    text.get_mut().clear();
    kept.iter_mut().for_each(|read| text.get_mut().append(&mut read.fastq));
}

fn cut_short(error: io::Error) -> io::Error {
    if error.kind() == ErrorKind::UnexpectedEof {
        Damaged("the BAM data is cut short".into()).into()
    } else {
        error
    }
}

impl<'a> Record<'a> {
    fn parse(record: &'a [u8]) -> Option<Self> {
        let (fixed, mut rest) = record.split_first_chunk::<FIXED_BYTES>()?;
        let short = |at: usize| u16::from_le_bytes([fixed[at], fixed[at + 1]]);
        let (name_bytes, cigar_steps, flags) = (usize::from(fixed[8]), usize::from(short(12)), short(14));
        let length = usize::from(short(16)) | usize::from(short(18)) << 16;
        let name = rest.split_off(..name_bytes)?.strip_suffix(b"\0")?;
        // Some writers pad a name with more zeros.
        let name = name.split(|&byte| byte == 0).next().filter(|name| !name.contains(&b'\n'))?;
        rest.split_off(..4 * cigar_steps)?;
        let (packed_bases, qualities) = (rest.split_off(..length.div_ceil(2))?, rest.split_off(..length)?);
        Some(Self { name, flags, packed_bases, qualities })
    }

    /// Its place in [`Fastq::kept`].
    fn kind(&self) -> usize {
        match self.flags & (IS_FIRST_MATE | IS_SECOND_MATE) {
            IS_FIRST_MATE => 0,
            IS_SECOND_MATE => 1,
            _ => 2,
        }
    }

    fn write_fastq(&self, BamQualities { offset, default }: BamQualities, text: &mut Vec<u8>) {
        let (is_reversed, length) = (self.flags & IS_REVERSED != 0, self.qualities.len());
        let letters = if is_reversed { COMPLEMENTS } else { BASES };
        let mate = if self.flags & IS_PAIRED == 0 { "" } else { ["/1", "/2", ""][self.kind()] };
        text.extend([b"@", self.name, mate.as_bytes(), b"\n"].into_iter().flatten());
        let start = text.len();
        let unpack = |pair: &u8| [pair >> 4, pair & 15].map(|base| letters[usize::from(base)]);
        text.extend(self.packed_bases.iter().flat_map(unpack));
        text.truncate(start + length);
        text.extend(b"\n+\n");
        let printable = |&quality: &u8| {
            offset + (b'~' - offset).min(if quality == NO_QUALITY { default } else { quality })
        };
        text.extend(self.qualities.iter().map(printable));
        if is_reversed {
            text[start..start + length].reverse();
            text[start + length + 3..].reverse();
        }
        text.push(b'\n');
    }
}

impl Read for Fastq {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.text.fill_buf()?.is_empty() {
            if self.bam.fill_buf()?.is_empty() {
                release(&mut self.kept, &mut self.text);
                break;
            }
            self.convert_next()?;
        }
        self.text.read(into)
    }
}
