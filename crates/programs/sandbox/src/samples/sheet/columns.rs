//! Which of a sheet's columns name its samples and their files: ours, those of nf-core's pipelines, and those of ENA's file reports.

use std::collections::BTreeMap;

use assay_program::{StatedChecksum, shell_word};

use super::formats::{has_format, is_sequence_file};
use crate::samples::NAME;

/// The first of these that a sheet has names its samples.
const NAMES: [&str; 6] = [NAME, "sample_id", "sampleid", "sample_name", "id", "run_accession"];
/// Otherwise these two do together, as in nf-core's cutandrun.
const NAMES_TOGETHER: [&str; 2] = ["group", "replicate"];
const FILE: [&str; 2] = ["file", "fastq_1"];
const MATE: [&str; 2] = ["mate", "fastq_2"];
/// For a sheet without [`FILE`]: the files and mates of nf-core's mag, detaxizer, ampliseq, bacass or eager, genomeassembler,
/// airrflow, and scnanoseq.
const OTHER_PAIRS: [&[&str]; 7] = [
    &["short_reads_1", "short_reads_2"],
    &["short_reads_fastq_1", "short_reads_fastq_2"],
    &["forwardreads", "reversereads"],
    &["r1", "r2"],
    &["shortread_f", "shortread_r"],
    &["filename_r1", "filename_r2"],
    &["fastq"],
];
const LONG_READS: [&str; 5] = ["long_reads", "long_reads_fastq_1", "longfastq", "ontreads", "hifireads"];
/// They are read only in a row that has no other file. Beside one they are a reference or an alignment.
const IN_PLACE_OF_FASTQ: [&str; 2] = ["fasta", "bam"];
/// A run's files at ENA: those that it made, or else those that it was given.
pub const AT_ENA: [&str; 2] = ["fastq_ftp", "submitted_ftp"];
const INDEXES: [&str; 4] = ["bai", "crai", "csi", "pbi"];
/// What some pipelines want in a cell that has nothing.
const NOTHING: &str = "NA";

/// A file as a row names it.
pub struct NamedFile {
    /// The place of its cell.
    pub column: usize,
    pub name: String,
    pub checksum: Option<StatedChecksum>,
}

/// Where a sheet has what.
pub struct Columns {
    /// As the sheet has them.
    pub header: Vec<String>,
    /// The same in lower case.
    pub lower: Vec<String>,
    /// The columns whose cells together name a sample.
    pub naming: Vec<usize>,
    /// The columns of the files and of their mates.
    pub pair: [Option<usize>; 2],
    long_reads: Vec<usize>,
}

pub fn names_samples(column: &str) -> bool {
    NAMES.iter().chain(&NAMES_TOGETHER[..1]).any(|name| name.eq_ignore_ascii_case(column))
}

/// The words of a column's name, in lower case. `runID` and `Run id` both have `run` and `id`.
pub fn words_of(column: &str) -> Vec<String> {
    let mut spaced = String::new();
    for letter in column.chars() {
        if letter.is_uppercase() && spaced.ends_with(char::is_lowercase) {
            spaced.push(' ');
        }
        spaced.push(letter);
    }
    let words = spaced.split(|letter: char| !letter.is_alphabetic()).filter(|word| !word.is_empty());
    words.map(str::to_lowercase).collect()
}

pub fn has_word(column: &str, words: &[&str]) -> bool {
    words_of(column).iter().any(|word| words.contains(&&**word))
}

/// The flag that leaves a column out.
pub fn ignoring(column: &str) -> String {
    flag("--ignore-column", column)
}

/// A flag with its value, as a user can paste it.
pub fn flag(name: &str, column: &str) -> String {
    format!("{name}{}{}", if column.starts_with('-') { '=' } else { ' ' }, shell_word(column))
}

impl Columns {
    /// `sample_by` has the columns that name the samples, if the user has chosen them.
    pub fn of(header: Vec<String>, sample_by: &[String]) -> Result<Self, String> {
        let lower = header.iter().map(|column| column.to_lowercase()).collect();
        let mut columns = Self { header, lower, naming: Vec::new(), pair: [None; 2], long_reads: Vec::new() };
        columns.naming = columns.find_naming(sample_by)?;
        let find_pair = |names: &&[&str]| [0, 1].map(|side| columns.find(&[names.get(side)?]));
        columns.pair = match [columns.find(&FILE), columns.find(&MATE)] {
            [None, None] => OTHER_PAIRS.iter().map(find_pair).find(|it| it[0].is_some()).unwrap_or_default(),
            ours => ours,
        };
        columns.long_reads = LONG_READS.iter().filter_map(|name| columns.find(&[name])).collect();
        columns.refuse_repeats().map(|()| columns)
    }

    pub fn find(&self, names: &[&str]) -> Option<usize> {
        names.iter().find_map(|name| self.lower.iter().position(|column| column == name))
    }

    fn find_naming(&self, sample_by: &[String]) -> Result<Vec<usize>, String> {
        if sample_by.is_empty() {
            let together = || NAMES_TOGETHER.iter().map(|name| self.find(&[name])).collect();
            let naming = self.find(&NAMES).map(|at| vec![at]).or_else(together);
            return naming.ok_or(format!(
                "its first line must name the columns, of which one is \"{NAME}\". If another names the samples, give \
                 --sample-by COLUMN"
            ));
        }
        let find = |name: &String| {
            self.find(&[&name.to_lowercase()]).ok_or(format!("it has no column \"{name}\" for --sample-by"))
        };
        let naming: Vec<_> = sample_by.iter().map(find).collect::<Result<_, _>>()?;
        match self.find(&[NAME]).filter(|at| !naming.contains(at)) {
            Some(_) => {
                Err(format!("--sample-by must include its column \"{NAME}\", or give {}", ignoring(NAME)))
            }
            None => Ok(naming),
        }
    }

    /// Only one of two such columns would be read.
    fn refuse_repeats(&self) -> Result<(), String> {
        let mut seen = BTreeMap::new();
        for (column, lower) in self.header.iter().zip(&self.lower) {
            let is_used = |at: usize| self.lower[at] == *lower;
            let meaning = match [FILE, MATE].into_iter().find(|names| names.contains(&&**lower)) {
                Some(names) => names[0],
                None if self.read().chain(self.naming.clone()).any(is_used) || AT_ENA.contains(&&**lower) => {
                    lower
                }
                None => column,
            };
            if let Some(first) = seen.insert(meaning, column) {
                return Err(format!(
                    "its columns \"{first}\" and \"{column}\" say the same; give a sample's further files rows of their own"
                ));
            }
        }
        Ok(())
    }

    /// The columns that are read in every row.
    fn read(&self) -> impl Iterator<Item = usize> {
        self.pair.into_iter().flatten().chain(self.long_reads.iter().copied())
    }

    /// The columns that may be a sample's further fields.
    pub fn fields(&self) -> impl Iterator<Item = usize> {
        (0..self.header.len()).filter(|&at| self.lower[at] != NAME && self.read().all(|read| read != at))
    }

    /// Whether every row must name a file.
    pub fn has_files(&self) -> bool {
        self.read().next().is_some() || self.reads_from_ena()
    }

    /// Whether ENA's addresses stand in the place of files and mates.
    pub fn reads_from_ena(&self) -> bool {
        self.pair == [None; 2] && self.find(&AT_ENA).is_some()
    }

    /// Whether it is one of ENA's reports, or was made from one.
    pub fn is_of_ena(&self) -> bool {
        self.find(&AT_ENA).or(self.find(&["run_accession"])).is_some()
    }

    /// Whether these files of a row are a file, its mate, and nothing else.
    pub fn is_pair(&self, files: &[NamedFile]) -> bool {
        files.len() == 2 && files.iter().all(|file| !self.long_reads.contains(&file.column))
    }

    /// A row's cell, unless it has nothing.
    pub fn cell<'a>(&self, row: &'a [String], at: usize) -> Option<&'a str> {
        let is_ours = [FILE[0], MATE[0]].contains(&&*self.lower[at]);
        Some(&*row[at]).filter(|&cell| !cell.is_empty() && (is_ours || cell != NOTHING))
    }

    /// The files that a row gives the job, each with its checksums.
    pub fn files(&self, row: &[String]) -> Result<Vec<NamedFile>, String> {
        if !self.has_files() {
            return Ok(Vec::new());
        }
        let filled = |at: Option<usize>| Some((at?, self.cell(row, at?)?));
        let first_filled = |names: [&str; 2]| names.iter().find_map(|name| filled(self.find(&[name])));
        if filled(self.pair[0]).is_none() && filled(self.pair[1]).is_some() {
            return Err("it names no file, but only a mate".into());
        }
        let mut files = Vec::new();
        if let Some((column, addresses)) = first_filled(AT_ENA).filter(|_| self.reads_from_ena()) {
            files.extend(addresses.split(';').map(|it| NamedFile {
                column,
                name: url_at_ena(it),
                checksum: None,
            }));
        }
        let mut cells = Vec::from_iter(self.read().filter_map(|at| filled(Some(at))));
        if cells.is_empty() && files.is_empty() {
            cells.extend(first_filled(IN_PLACE_OF_FASTQ));
        }
        for (column, name) in cells {
            refuse_several_files(name)?;
            files.push(NamedFile { column, name: name.into(), checksum: None });
        }
        self.add_checksums(row, &mut files)?;
        files.retain(|file| {
            !(AT_ENA.contains(&&*self.lower[file.column]) && has_format(&file.name, &INDEXES))
        });
        Ok(files)
    }
}

/// ENA gives its addresses no scheme. It serves each by HTTPS too.
fn url_at_ena(address: &str) -> String {
    match address.trim().trim_start_matches("ftp://") {
        url if url.contains("://") => url.to_owned(),
        // ENA does not escape the `#` in the names of the Sanger Institute's files.
        path => format!("https://{}", path.replace('#', "%23")),
    }
}

/// A cell that was copied from ENA's report would otherwise be looked for as one local file.
fn refuse_several_files(cell: &str) -> Result<(), String> {
    if cell.contains(';') && cell.split(';').all(is_sequence_file) {
        return Err("it has several files in one cell. Give each a cell or a row of its own, and a web address its https://. \
                    ENA's file report needs no change: leave its column the name \"fastq_ftp\""
            .into());
    }
    Ok(())
}
