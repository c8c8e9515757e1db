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

/// One foreign letter in so many costs 3% of the 31-mers. Fewer are taken for unknown bases.
const LETTERS_PER_FOREIGN_MIN: u64 = 1000;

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
    // A large file is spoken of by its first slice, so that it is said once, and early.
    let doubt = match sign_of_lost_kmers(packer.seen) {
        Some(sign) if is_first => Some(file.doubt(sign)),
        Some(sign) => Some(format!("{}: {sign}", file.name)),
        None if is_first => {
            warn_of_few_kmers(file, packer.seen, is_whole);
            None
        }
        None => None,
    };
    Ok(InputSummary { content_sum: packer.finish().map_err(CutError::Emit)?, ..summary.doubted(doubt) })
}

/// An unknown base rightly breaks a sequence. These break one that may be whole, or are of no sequence at all.
fn sign_of_lost_kmers(seen: LetterCounts) -> Option<&'static str> {
    if seen.blanks > 0 {
        Some(
            "it has spaces or tabs within its sequences, and no k-mer spans one. Is it a report? If they are only layout, remove them",
        )
    } else if seen.foreign > seen.letters / LETTERS_PER_FOREIGN_MIN {
        Some(
            "its sequences have letters that DNA has not, and no k-mer spans one. If it is RNA, turn U into T. If it is aligned, remove its gaps",
        )
    } else {
        None
    }
}

/// The count is right, but may be smaller than its submitter expects.
fn warn_of_few_kmers(file: &InputFile, seen: LetterCounts, is_whole: bool) {
    let LetterCounts { letters, bases, masked, kmers, kmers_max, .. } = seen;
    let scope = if is_whole { "" } else { "to judge by its start, " };
    if masked > (letters - bases) / 2 {
        if kmers < kmers_max / 2 {
            let percent = 100 * (kmers_max - kmers) / kmers_max;
            file.warn(&format!(
                "{scope}{percent}% of its k-mers are skipped, for a base below --min-quality"
            ));
        }
    } else if kmers < kmers_max / 2 {
        // A few are enough: one in ten spoils 96% of the 31-mers.
        let percent = 100 * (kmers_max - kmers) / kmers_max;
        file.warn(&format!("{scope}{percent}% of its k-mers are skipped, for N or another unknown base"));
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
