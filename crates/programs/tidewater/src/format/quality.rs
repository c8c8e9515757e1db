//! `--min-quality`: turns each base of a lower quality into `N` before it is packed, as Jellyfish does.

mod encoding;

use std::sync::Mutex;

use assay_program::{
    CutError, InputFile, InputSummary,
    text::{InputContents, Line, Records, SequenceFormat, StopReading},
};

use self::encoding::{PHRED_64_LETTERS, Qualities, QualityReader};
use super::{part::Packer, trimming::read_trimmed};
use crate::params::{PHRED_33, PHRED_64, Params};

const NOT_PHRED_64: &str = "it has a quality that Phred+64 cannot have, though --quality-offset is 64. For a job with both \
                            encodings, leave that out, and convert the older files to Phred+33 first";
/// A read waits in memory for its qualities. The longest have a few million bases.
const READ_BASES_MAX: usize = 64 << 20;

/// The qualities of a file that is read in slices, once one of those has left their encoding in doubt.
#[derive(Default)]
pub struct FileQualities(Mutex<Option<Qualities>>);

impl FileQualities {
    fn read_once(&self, file: &InputFile) -> Result<Qualities, CutError> {
        let mut known = self.0.lock().unwrap();
        let found = known.map_or_else(|| Qualities::of_file(file), Ok)?;
        Ok(*known.insert(found))
    }
}

/// Feeds every sequence to `packer`, with its poor bases masked. All slices of a file share `of_file`.
pub fn read_masked(
    contents: InputContents,
    params: Params,
    of_file: &FileQualities,
    packer: &mut Packer,
) -> Result<InputSummary, CutError> {
    let (file, is_first, is_whole) = (contents.file(), contents.is_first(), contents.is_whole());
    let mut masker = Masker {
        packer,
        params,
        format: None,
        bases: Vec::new(),
        done: 0,
        of_slice: QualityReader::NEW,
        of_stretch: Qualities::NONE,
    };
    let summary = read_trimmed(contents, params.trimming(), &mut masker)?;
    if masker.of_slice.all.may_be_phred_64() || masker.of_slice.all.of_older_reads().is_some() {
        // The other slices may be on other machines.
        let all = if is_whole { masker.of_slice.all } else { of_file.read_once(file)? };
        let mut suspects = [Some(all), all.of_older_reads()].into_iter().flatten();
        if let Some(doubtful) =
            suspects.find(|it| it.are_ambiguous(params.min_quality)).filter(|_| !all.has_high_phred_33())
        {
            return Err(file.malformed(if is_first { "line 4" } else { "throughout" }, doubtful.refusal()));
        }
    }
    if is_first && masker.format == Some(SequenceFormat::Fasta) {
        file.warn("FASTA has no qualities, so --min-quality masks none of its bases");
    }
    Ok(summary)
}

struct Masker<'m, 'a, 'p> {
    packer: &'m mut Packer<'a, 'p>,
    params: Params,
    /// Known from the first header on.
    format: Option<SequenceFormat>,
    /// The read that waits for its qualities, and how many of its bases have had theirs.
    bases: Vec<u8>,
    done: usize,
    /// It stays empty if the encoding was stated.
    of_slice: QualityReader,
    /// The reads since the last that ruled Phred+64 out.
    of_stretch: Qualities,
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

    /// The parser refuses a record that has too many qualities, but only once it has passed them all on. And a trimmed read keeps all of its.
    fn mask(&mut self, qualities: &[u8]) -> Result<(), StopReading> {
        let end = self.bases.len().min(self.done + qualities.len());
        let bases = &mut self.bases[self.done..end];
        let least = self.params.quality_offset.unwrap_or(PHRED_33) + self.params.min_quality;
        let mut masked = 0u32;
        for (base, &quality) in bases.iter_mut().zip(qualities) {
            *base = if quality < least { b'N' } else { *base };
            masked += u32::from(quality < least);
        }
        self.done = end;
        self.packer.seen.masked += u64::from(masked);
        self.packer.text(Line::Sequence, bases)
    }

    fn note_encoding(&mut self, qualities: &[u8]) -> Result<(), StopReading> {
        match self.params.quality_offset {
            None => self.of_slice.add(qualities),
            Some(PHRED_64) if qualities.iter().any(|letter| letter < PHRED_64_LETTERS.start()) => {
                return Err(StopReading::Refused(NOT_PHRED_64.into()));
            }
            Some(_) => {}
        }
        Ok(())
    }

    fn judge_stretch(&mut self) -> Result<(), StopReading> {
        let of_read = self.of_slice.end_read();
        self.of_stretch.add(of_read);
        if of_read.rule_out_phred_64() {
            self.of_stretch = Qualities::NONE;
        }
        // No read elsewhere excuses this.
        if self.of_stretch.are_a_run_in_phred_64() && self.of_stretch.are_ambiguous(self.params.min_quality) {
            return Err(StopReading::Refused(self.of_stretch.refusal()));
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
                self.note_encoding(text)?;
                self.mask(text)
            }
            (_, Line::Header | Line::Separator) => Ok(()),
        }
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        self.judge_stretch()?;
        self.bases.clear();
        self.done = 0;
        self.packer.end_record()
    }
}
