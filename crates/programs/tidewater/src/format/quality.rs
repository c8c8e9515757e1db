//! `--min-quality`: turns each base of a lower quality into `N` before it is packed, as Jellyfish does.

use std::ops::RangeInclusive;

use assay_program::{
    CutError, InputSummary,
    text::{InputContents, Line, Records, SequenceFormat, StopReading, read_records},
};

use super::part::Packer;

/// The letters that stand for quality 0: today, and in Illumina's files until 2011.
const PHRED_33: u8 = b'!';
const PHRED_64: u8 = b'@';
/// Those files have no lower letter, which is Solexa's -5, and their best is one of these. As Phred+33, that would be no
/// base under 26, and the best from 64 to 73. No instrument gives that.
const PHRED_64_LOWEST: u8 = b';';
const PHRED_64_HIGHEST: RangeInclusive<u8> = b'a'..=b'j';
const LOOKS_LIKE_PHRED_64: &str = "its qualities look like Phred+64, and --min-quality takes Phred+33; read it as <(seqtk seq -Q64 -V FILE)";
/// A file's encoding is judged by this many of its first qualities.
const JUDGED_QUALITIES: usize = 100_000;
/// A read waits in memory for its qualities. The longest have a few million bases.
const READ_BASES_MAX: usize = 64 << 20;

/// Feeds every sequence to `packer`, with its poor bases masked.
pub fn read_masked(
    contents: InputContents,
    min_quality: u8,
    packer: &mut Packer,
) -> Result<InputSummary, CutError> {
    let file = contents.file();
    let is_first = contents.is_first();
    let first_qualities = is_first.then(Vec::new);
    let mut masker =
        Masker { packer, min_quality, format: None, bases: Vec::new(), done: 0, first_qualities };
    let summary = read_records(contents, None, &mut masker)?;
    masker.judge_encoding().map_err(|cause| file.malformed("line 4", cause))?;
    if is_first && masker.format == Some(SequenceFormat::Fasta) {
        file.warn("FASTA has no qualities, so --min-quality masks none of its bases");
    }
    Ok(summary)
}

struct Masker<'m, 'a, 'p> {
    packer: &'m mut Packer<'a, 'p>,
    min_quality: u8,
    /// Known from the first header on.
    format: Option<SequenceFormat>,
    /// The read that waits for its qualities, and how many of its bases have had theirs.
    bases: Vec<u8>,
    done: usize,
    /// Those at the file's start, until they are judged.
    first_qualities: Option<Vec<u8>>,
}

impl Masker<'_, '_, '_> {
    fn hold(&mut self, bases: &[u8]) -> Result<(), StopReading> {
        if self.bases.len() + bases.len() > READ_BASES_MAX {
            let cause = format!("with --min-quality, a read may have at most {READ_BASES_MAX} bases");
            return Err(StopReading::Refused(cause));
        }
        self.bases.extend_from_slice(bases);
        Ok(())
    }

    /// The parser refuses a record that has too many qualities, but only once it has passed them all on.
    fn mask(&mut self, qualities: &[u8]) -> Result<(), StopReading> {
        let end = self.bases.len().min(self.done + qualities.len());
        let bases = &mut self.bases[self.done..end];
        let least = PHRED_33 + self.min_quality;
        let mut masked = 0u32;
        for (base, &quality) in bases.iter_mut().zip(qualities) {
            *base = if quality < least { b'N' } else { *base };
            masked += u32::from(quality < least);
        }
        self.done = end;
        self.packer.seen.masked += u64::from(masked);
        self.packer.text(Line::Sequence, bases)
    }

    fn sample(&mut self, qualities: &[u8]) -> Result<(), String> {
        let Some(first) = &mut self.first_qualities else { return Ok(()) };
        first.extend(qualities.iter().take(JUDGED_QUALITIES - first.len()));
        if first.len() == JUDGED_QUALITIES { self.judge_encoding() } else { Ok(()) }
    }

    /// Refuses a file that seems to be in Phred+64, if taking it for Phred+33 would keep poor bases.
    fn judge_encoding(&mut self) -> Result<(), String> {
        let first = self.first_qualities.take().unwrap_or_default();
        let poor = PHRED_64_LOWEST..PHRED_64 + self.min_quality;
        if first.iter().min().is_some_and(|lowest| poor.contains(lowest))
            && first.iter().max().is_some_and(|highest| PHRED_64_HIGHEST.contains(highest))
        {
            return Err(LOOKS_LIKE_PHRED_64.into());
        }
        Ok(())
    }
}

impl Records for Masker<'_, '_, '_> {
    #[inline(always)]
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        let of_header = || if text.starts_with(b">") { SequenceFormat::Fasta } else { SequenceFormat::Fastq };
        match (*self.format.get_or_insert_with(of_header), line) {
            (SequenceFormat::Fasta, _) => self.packer.text(line, text),
            (_, Line::Sequence) => self.hold(text),
            (_, Line::Qualities) => {
                self.sample(text).map_err(StopReading::Refused)?;
                self.mask(text)
            }
            (_, Line::Header | Line::Separator) => Ok(()),
        }
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        self.bases.clear();
        self.done = 0;
        self.packer.end_record()
    }
}
