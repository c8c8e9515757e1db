//! Further fields that may name reads, which would be left out in silence.

use std::{fs, io::BufRead, path::Path};

use assay_program::{InputFile, text::InputContents};

use super::{
    beside,
    columns::{AT_ENA, Columns, NamedFile, has_word, words_of},
    formats::{FASTQ, OTHER_READS, PERHAPS_READS, format_of, has_format},
    is_remote,
};

/// ENA's columns that end so have further addresses of a run's reads.
pub const ADDRESSES_AT_ENA: [&str; 3] = ["_ftp", "_galaxy", "_aspera"];
/// Those that end so have free text, which is often a file's name.
const TEXT_AT_ENA: [&str; 4] = ["_alias", "_title", "library_name", "description"];
/// A column with one of these words has sentences, which may mention a file.
pub const NOTES: [&str; 8] =
    ["note", "notes", "comment", "comments", "remark", "remarks", "description", "protocol"];
/// A FASTA file in a column with one of these words has no reads.
const REFERENCES: [&str; 14] = [
    "ref",
    "reference",
    "genome",
    "transcriptome",
    "assembly",
    "contigs",
    "host",
    "primer",
    "primers",
    "adapter",
    "adapters",
    "index",
    "db",
    "database",
];

/// How sure it is that a field names reads.
#[derive(Clone, Copy, PartialEq)]
pub enum Unread {
    /// Its column is misspelt, or it is FASTQ.
    Reads,
    /// It is a file of the same format as the input. A pipeline may have another use for it.
    LikeInput,
    /// It has another format of reads. The k-mer job takes them all, but a pipeline only one.
    OtherFormat,
}

impl Columns {
    /// Judges the cell `at` of a row of the `sheet`, from which the job reads these `files`.
    pub(super) fn unread(
        &self,
        row: &[String],
        at: usize,
        files: &[NamedFile],
        sheet: &Path,
    ) -> Option<Unread> {
        let (column, lower, first) = (&self.header[at], &self.lower[at], &files.first()?.name);
        let field = self.cell(row, at).filter(|&field| files.iter().all(|file| file.name != field))?;
        let is_at_ena = |endings: &[&str]| self.is_of_ena() && endings.iter().any(|it| lower.ends_with(it));
        if lower == AT_ENA[0] && !self.reads_from_ena() {
            // The row's own files are copies of these, as fetchngs makes them, or else these would be lost.
            let copies = files.iter().filter(|file| self.pair.contains(&Some(file.column))).count();
            return (copies < field.split(';').count().min(2)).then_some(Unread::Reads);
        }
        let is_sentence = has_word(column, &NOTES) && field.contains(' ');
        if is_at_ena(&ADDRESSES_AT_ENA) || is_at_ena(&TEXT_AT_ENA) || is_sentence || self.naming.contains(&at)
        {
            return None;
        }
        let is_misspelt = ["file", "fastq", "mate"].contains(&&*words_of(column).concat());
        if is_misspelt || has_format(field, &FASTQ) {
            return Some(Unread::Reads);
        }
        let is_reference = lower == "fasta" || has_word(column, &REFERENCES);
        let judge = |name: &str| {
            let (path, format) = (beside(sheet, name.trim_start_matches('@')), format_of(name));
            let found = fs::metadata(&path).ok();
            let is_file = found.as_ref().is_some_and(|it| !it.is_dir());
            if format == format_of(first) && if is_remote(name) { is_remote(first) } else { is_file } {
                return Some(Unread::LikeInput);
            }
            let has_sequences = || {
                has_format(name, &PERHAPS_READS) && (is_file || is_remote(name)) || begins_as_sequences(&path)
            };
            let is_folder_or_list =
                name.starts_with('@') || has_word(column, &["fastq", "fastqs", "fq", "reads"]);
            let may_be_reads = has_format(name, &FASTQ)
                || has_format(name, &OTHER_READS)
                || !is_reference && has_sequences()
                || is_folder_or_list && found.is_some() && name.contains(char::is_alphabetic);
            may_be_reads.then_some(Unread::OtherFormat)
        };
        judge(field).or_else(|| {
            field.split(';').map(str::trim).filter(|it| *it != field && !it.is_empty()).find_map(judge)
        })
    }
}

/// Whether this is a file of FASTA, FASTQ or BAM, whatever it is called.
fn begins_as_sequences(path: &Path) -> bool {
    let begins_so = || {
        let file = InputFile::at(path).ok()?;
        let mut contents = InputContents::open(&file).ok()?;
        let head = contents.reader().fill_buf().ok()?;
        Some([&b">"[..], b"@", b"BAM\x01"].iter().any(|start| head.starts_with(start)))
    };
    // What is read from a pipe is gone.
    path.is_file() && begins_so() == Some(true)
}
