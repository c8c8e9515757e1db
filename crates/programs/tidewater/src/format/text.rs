//! From FASTA and FASTQ to packed reads, with a warning for a file that can hardly be what was meant.

use std::{collections::BTreeMap, ptr};

use assay_program::{
    CutError, CutOptions, Emit, InputFile, InputSummary, cut_in_parallel,
    text::{BamQualities, InputContents, Line, Records, StopReading},
};

use super::{
    part::{LetterCounts, Packer},
    quality::{self, FileQualities},
    trimming::read_trimmed,
};
use crate::{
    Packing, Params,
    params::{PHRED_33, QUALITY_MAX},
};

/// Packs the files' reads into parts.
pub fn cut(
    params: Params,
    packing: Packing,
    files: &[InputFile],
    cutting: &CutOptions,
    emit: &Emit,
) -> Result<Vec<InputSummary>, CutError> {
    // A base that has no quality is never masked, in BAM as in FASTA.
    let bam = BamQualities { offset: params.quality_offset.unwrap_or(PHRED_33), default: QUALITY_MAX };
    let files = Vec::from_iter(files.iter().map(|file| file.clone().with_bam_qualities(bam)));
    // Two files may have one name.
    let address = |file: &InputFile| ptr::from_ref(file).addr();
    let qualities = BTreeMap::from_iter(files.iter().map(|file| (address(file), FileQualities::default())));
    cut_in_parallel(&files, cutting, emit, |contents, parts| {
        // A member of an archive is not among the files, and is read whole.
        let of_member = FileQualities::default();
        let of_file = qualities.get(&address(contents.file())).unwrap_or(&of_member);
        read(contents, params, of_file, Packer::new(params.k, packing, cutting.part_bytes, parts))
    })
}

/// Feeds every sequence of a file, or of a slice of one, to `packer`.
fn read(
    contents: InputContents,
    params: Params,
    of_file: &FileQualities,
    mut packer: Packer,
) -> Result<InputSummary, CutError> {
    let (file, is_first, is_whole) = (contents.file(), contents.is_first(), contents.is_whole());
    let summary = match params.min_quality {
        0 => read_trimmed(contents, params.trimming(), &mut packer)?,
        _ => quality::read_masked(contents, params, of_file, &mut packer)?,
    };
    // A large file is judged by its first slice, so that the warning comes once, and early.
    if is_first {
        warn_if_not_dna(file, packer.seen, is_whole);
    }
    Ok(InputSummary { content_sum: packer.finish().map_err(CutError::Emit)?, ..summary })
}

fn warn_if_not_dna(file: &InputFile, seen: LetterCounts, is_whole: bool) {
    let LetterCounts { letters, bases, masked, blanks, kmers, kmers_max } = seen;
    let scope = if is_whole { "" } else { "to judge by its start, " };
    if masked > (letters - bases) / 2 {
        if kmers < kmers_max / 2 {
            let percent = 100 * (kmers_max - kmers) / kmers_max;
            file.warn(&format!(
                "{scope}{percent}% of its k-mers are skipped, for a base below --min-quality"
            ));
        }
    } else if bases < letters / 2 {
        let percent = 100 * bases / letters;
        file.warn(&format!(
            "{scope}only {percent}% of its letters are A, C, G or T; the rest are skipped. Is it DNA?"
        ));
    } else if blanks > 0 {
        file.warn(
            "it has spaces or tabs within its sequences, and no k-mer spans one. If they are only layout, remove them \
             first, as `seqkit seq --remove-gaps` does",
        );
    } else if kmers < kmers_max / 2 {
        // A few foreign letters are enough: one in ten spoils 96% of the 31-mers.
        let percent = 100 * (kmers_max - kmers) / kmers_max;
        file.warn(&format!(
            "{scope}{percent}% of its k-mers are skipped, for a letter that is not A, C, G or T. \
             If it is RNA, turn U into T first, as `seqkit seq --rna2dna` does"
        ));
    } else if kmers == 0 {
        file.warn(&format!(
            "{scope}it yields no k-mer: no read has k letters in a row that are all A, C, G or T"
        ));
    }
}

impl Records for Packer<'_, '_> {
    #[inline(always)]
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        if line == Line::Sequence { self.extend(text).map_err(StopReading::Emit) } else { Ok(()) }
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        self.end_read();
        Ok(())
    }
}
