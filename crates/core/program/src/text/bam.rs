//! The reads of a BAM file as FASTQ, as `samtools fastq` gives them: each once, on the strand that was sequenced.
//!
//! `noodles-bam` allocates whatever a record's first four bytes ask for, and notaries read strangers' files. We need
//! only three fields, so this is ours.

use std::io::{self, BufRead, ErrorKind, Read};

use super::decode::{Damaged, Text};

pub const MAGIC: &[u8] = b"BAM\x01";
/// The longest reads have a few million bases.
const RECORD_BYTES_MAX: u64 = 64 << 20;
/// A record's fields up to its name.
const FIXED_BYTES: usize = 32;
const IS_REVERSED: u16 = 0x10;
const IS_SECONDARY_OR_SUPPLEMENTARY: u16 = 0x100 | 0x800;
const BASES: &[u8; 16] = b"=ACMGRSVTWYHKDBN";
const COMPLEMENTS: &[u8; 16] = b"=TGKCYSBAWRDMHVN";
const NO_QUALITY: u8 = 0xff;

pub struct Fastq {
    bam: Text,
    record: Vec<u8>,
    text: io::Cursor<Vec<u8>>,
}

impl Fastq {
    /// `bam` is inflated, and its magic number has been read.
    pub fn new(bam: Text) -> io::Result<Self> {
        let mut this = Self { bam, record: Vec::new(), text: io::Cursor::default() };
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
        self.record.resize(bytes as usize, 0);
        self.bam.read_exact(&mut self.record).map_err(cut_short)?;
        self.text.set_position(0);
        self.text.get_mut().clear();
        convert(&self.record, self.text.get_mut()).ok_or_else(corrupt)
    }
}

fn cut_short(error: io::Error) -> io::Error {
    if error.kind() == ErrorKind::UnexpectedEof {
        Damaged("the BAM data is cut short".into()).into()
    } else {
        error
    }
}

fn convert(record: &[u8], text: &mut Vec<u8>) -> Option<()> {
    let (fixed, mut rest) = record.split_first_chunk::<FIXED_BYTES>()?;
    let short = |at: usize| u16::from_le_bytes([fixed[at], fixed[at + 1]]);
    let (name_bytes, cigar_steps, flags) = (usize::from(fixed[8]), usize::from(short(12)), short(14));
    let length = usize::from(short(16)) | usize::from(short(18)) << 16;
    let name = rest.split_off(..name_bytes)?.strip_suffix(b"\0").filter(|name| !name.contains(&b'\n'))?;
    rest.split_off(..4 * cigar_steps)?;
    let (packed, qualities) = (rest.split_off(..length.div_ceil(2))?, rest.split_off(..length)?);
    if flags & IS_SECONDARY_OR_SUPPLEMENTARY != 0 {
        return Some(());
    }
    let is_reversed = flags & IS_REVERSED != 0;
    let letters = if is_reversed { COMPLEMENTS } else { BASES };
    text.extend([b"@", name, b"\n"].into_iter().flatten());
    let start = text.len();
    text.extend(packed.iter().flat_map(|pair| [pair >> 4, pair & 15].map(|base| letters[usize::from(base)])));
    text.truncate(start + length);
    text.extend(b"\n+\n");
    text.extend(
        qualities.iter().map(|&quality| b'!' + if quality == NO_QUALITY { 1 } else { quality.min(93) }),
    );
    if is_reversed {
        text[start..start + length].reverse();
        text[start + length + 3..].reverse();
    }
    text.push(b'\n');
    Some(())
}

impl Read for Fastq {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.text.fill_buf()?.is_empty() && !self.bam.fill_buf()?.is_empty() {
            self.convert_next()?;
        }
        self.text.read(into)
    }
}
