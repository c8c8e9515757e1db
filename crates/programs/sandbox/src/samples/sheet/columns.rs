//! What a sheet's columns mean: ours, those of nf-core's pipelines, and those of ENA's file reports.

use assay_program::StatedChecksum;
use csv::StringRecord;

use super::format_of;
use crate::samples::NAME;

/// The first of these that a sheet has names its samples.
const NAMES: [&str; 6] = [NAME, "sample_id", "sampleid", "sample_name", "id", "run_accession"];
const FILE: [&str; 2] = ["file", "fastq_1"];
const MATE: [&str; 2] = ["mate", "fastq_2"];
/// For a sheet without [`FILE`]: the files and mates of nf-core's mag, detaxizer, ampliseq, and bacass or eager.
const OTHER_PAIRS: [[&str; 2]; 4] = [
    ["short_reads_1", "short_reads_2"],
    ["short_reads_fastq_1", "short_reads_fastq_2"],
    ["forwardreads", "reversereads"],
    ["r1", "r2"],
];
const LONG_READS: [&str; 3] = ["long_reads", "long_reads_fastq_1", "longfastq"];
/// They are read only in a row that has no other file. Beside one they are a reference or an alignment.
const IN_PLACE_OF_FASTQ: [&str; 2] = ["fasta", "bam"];
/// A run's files at ENA: those that it made, or else those that it was given. Each comes with its checksums.
const AT_ENA: [[&str; 2]; 2] = [["fastq_ftp", "fastq_md5"], ["submitted_ftp", "submitted_md5"]];
/// ENA's columns that end so have further addresses of a run's reads, or free text, which is often a file's name.
const PASSED_OVER_ENDINGS: [&str; 6] = ["_ftp", "_galaxy", "_aspera", "_alias", "_title", "library_name"];
const ALGORITHMS: [&str; 3] = ["md5", "md5sum", "sha256"];
/// What some pipelines want in a cell that has nothing.
const NOTHING: &str = "NA";

/// A file as a row names it, and its checksum.
pub type Cell = (String, Option<StatedChecksum>);

/// Where a sheet has what.
pub struct Columns {
    /// In lower case.
    header: Vec<String>,
    pub name: usize,
    /// The columns that are read in every row: the files', their mates', and that of long reads.
    read: [Option<usize>; 3],
}

pub fn names_samples(column: &str) -> bool {
    NAMES.iter().any(|name| name.eq_ignore_ascii_case(column))
}

impl Columns {
    pub fn of(header: &StringRecord) -> Result<Self, String> {
        let mut columns =
            Self { header: header.iter().map(str::to_ascii_lowercase).collect(), name: 0, read: [None; 3] };
        columns.name = columns
            .find(&NAMES)
            .ok_or(format!("its first line must name the columns, of which one is \"{NAME}\""))?;
        let pair = match [columns.find(&FILE), columns.find(&MATE)] {
            [None, None] => OTHER_PAIRS
                .map(|pair| pair.map(|it| columns.find(&[it])))
                .into_iter()
                .find(|it| it[0].is_some()),
            ours => Some(ours),
        };
        let [file, mate] = pair.unwrap_or_default();
        columns.read = [file, mate, columns.find(&LONG_READS)];
        columns.refuse_repeats(header).map(|()| columns)
    }

    fn find(&self, names: &[&str]) -> Option<usize> {
        names.iter().find_map(|name| self.header.iter().position(|column| column == name))
    }

    /// Only one of two such columns would be read.
    fn refuse_repeats(&self, header: &StringRecord) -> Result<(), String> {
        let mut seen = std::collections::BTreeMap::new();
        for (column, lower) in header.iter().zip(&self.header).filter(|(column, _)| !column.is_empty()) {
            let is_used = |at: &usize| self.header[*at] == *lower;
            let synonyms =
                [&FILE[..], &MATE, &LONG_READS].into_iter().find(|names| names.contains(&&**lower));
            let meaning = match synonyms {
                Some(names) => names[0],
                None if self.read.iter().flatten().chain([&self.name]).any(is_used) => lower,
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

    /// The columns that are a sample's further fields.
    pub fn fields(&self) -> impl Iterator<Item = usize> {
        (0..self.header.len()).filter(|&at| self.header[at] != NAME && !self.read.contains(&Some(at)))
    }

    /// Whether every row must name a file.
    pub fn has_files(&self) -> bool {
        self.has_own_files() || AT_ENA.iter().any(|[files, _]| self.find(&[files]).is_some())
    }

    fn has_own_files(&self) -> bool {
        self.read != [None; 3]
    }

    /// Whether this field of a row is known to name no reads besides the row's `files`.
    pub fn is_passed_over(&self, at: usize, row: &StringRecord, files: &[Cell]) -> bool {
        let is_of_ena = self.find(&["run_accession", "fastq_ftp", "submitted_ftp"]).is_some()
            && PASSED_OVER_ENDINGS.iter().any(|ending| self.header[at].ends_with(ending));
        is_of_ena || at == self.name || files.iter().any(|(file, _)| *file == row[at])
    }

    /// Whether the row has a file, its mate, and nothing else.
    pub fn is_pair(&self, row: &StringRecord, files: &[Cell]) -> bool {
        files.len() == 2 && self.cell(row, self.read[2]).is_none()
    }

    fn cell<'a>(&self, row: &'a StringRecord, at: Option<usize>) -> Option<&'a str> {
        let is_ours = [FILE[0], MATE[0]].contains(&&*self.header[at?]);
        Some(&row[at?]).filter(|&cell| !cell.is_empty() && (is_ours || cell != NOTHING))
    }

    /// The files that a row gives the job.
    pub fn files(&self, row: &StringRecord) -> Result<Vec<Cell>, String> {
        if !self.has_own_files() {
            return self.files_at_ena(row);
        }
        let filled = |at: Option<usize>| Some((at?, self.cell(row, at)?));
        if filled(self.read[0]).is_none() && filled(self.read[1]).is_some() {
            return Err("it names no file, but only a mate".into());
        }
        let mut cells = Vec::from_iter(self.read.into_iter().filter_map(filled));
        if cells.is_empty() {
            cells.extend(IN_PLACE_OF_FASTQ.iter().find_map(|column| filled(self.find(&[column]))));
        }
        let mut files = Vec::new();
        for &(at, file) in &cells {
            refuse_address_of_ena(file)?;
            files.push((file.to_owned(), None));
            let side = self.read[..2].iter().position(|&it| it == Some(at));
            for algorithm in ALGORITHMS {
                let numbered = side.map(|side| format!("{algorithm}_{}", side + 1));
                for column in numbered.into_iter().chain([format!("{}_{algorithm}", self.header[at])]) {
                    self.add_checksums(
                        row,
                        &column,
                        files.last_chunk_mut::<1>().expect("it was just added"),
                    )?;
                }
            }
        }
        for algorithm in ALGORITHMS {
            self.add_checksums(row, algorithm, &mut files)?;
            self.add_checksums(row, &format!("fastq_{algorithm}"), &mut files)?;
        }
        Ok(files)
    }

    /// ENA joins a run's addresses by `;`, and gives them no scheme. It serves each by HTTPS too.
    fn files_at_ena(&self, row: &StringRecord) -> Result<Vec<Cell>, String> {
        let filled =
            |[files, checksums]: [&'static str; 2]| Some((self.cell(row, self.find(&[files]))?, checksums));
        let Some((addresses, checksums)) = AT_ENA.into_iter().find_map(filled) else { return Ok(Vec::new()) };
        let url = |address: &str| match address.strip_prefix("ftp://").unwrap_or(address) {
            url if url.contains("://") => url.to_owned(),
            // ENA does not escape the `#` in the names of the Sanger Institute's files.
            path => format!("https://{}", path.replace('#', "%23")),
        };
        let mut files = Vec::from_iter(addresses.split(';').map(|address| (url(address.trim()), None)));
        self.add_checksums(row, checksums, &mut files)?;
        files.retain(|(url, _)| format_of(url).is_none_or(|it| !["bai", "crai", "pbi"].contains(&&*it)));
        Ok(files)
    }

    /// Gives these files the checksums in a column, which are joined by `;`.
    fn add_checksums(&self, row: &StringRecord, column: &str, files: &mut [Cell]) -> Result<(), String> {
        let Some(cell) = self.cell(row, self.find(&[column])) else { return Ok(()) };
        let stated = Vec::from_iter(cell.split(';').map(str::trim));
        // ENA lists the reads that have lost their mates first, and fetchngs leaves that file out.
        let stated = if (stated.len(), files.len()) == (3, 2) { &stated[1..] } else { &stated };
        if stated.len() != files.len() {
            return Err(format!(
                "its column \"{column}\" must have one checksum for each of the row's files, joined by `;`. It has {} for {}",
                stated.len(),
                files.len()
            ));
        }
        for ((_, checksum), digits) in files.iter_mut().zip(stated).filter(|(_, digits)| !digits.is_empty()) {
            let parsed = StatedChecksum::try_from(digits.to_string());
            checksum.get_or_insert(
                parsed.map_err(|why| format!("its column \"{column}\" has \"{digits}\": {why}"))?,
            );
        }
        Ok(())
    }
}

/// A cell that was copied from ENA's report would otherwise be looked for as one local file.
fn refuse_address_of_ena(cell: &str) -> Result<(), String> {
    let is_reads = |file| matches!(format_of(file).as_deref(), Some("fq" | "fastq" | "fa" | "bam"));
    if cell.contains(';') && cell.split(';').all(is_reads) {
        return Err("it has several files in one cell. Give each a cell or a row of its own, and a web address its https://. \
                    ENA's file report needs no change: leave its column the name \"fastq_ftp\""
            .into());
    }
    Ok(())
}
