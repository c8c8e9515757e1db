//! From FASTA and FASTQ to packed reads, with a warning for a file that can hardly be what was meant.

use assay_kernel::{
    CutError, InputFile, InputSummary,
    text::{Contents, Line, Records, Stop, read_records},
};

use super::part::{Packer, Seen};

/// Feeds every sequence of a file to `packer`.
pub fn read(file: &InputFile, packer: &mut Packer) -> Result<InputSummary, CutError> {
    let summary = read_records(Contents::open(file)?, None, packer)?;
    warn_if_barren(file, std::mem::take(&mut packer.seen));
    Ok(summary)
}

fn warn_if_barren(file: &InputFile, Seen { letters, bases, kmers }: Seen) {
    if bases < letters / 2 {
        let percent = 100 * bases / letters;
        file.warn(&format!(
            "only {percent}% of its letters are A, C, G or T; the rest are skipped. Is it DNA?"
        ));
    } else if kmers == 0 {
        file.warn("it yields no k-mer: no read has k letters in a row that are all A, C, G or T");
    }
}

impl Records for Packer<'_> {
    #[inline(always)]
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), Stop> {
        if line == Line::Sequence { self.extend(text).map_err(Stop::Emit) } else { Ok(()) }
    }

    fn end_record(&mut self) -> Result<(), Stop> {
        self.end_sequence();
        Ok(())
    }
}
