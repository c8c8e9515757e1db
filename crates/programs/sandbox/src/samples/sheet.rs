//! Which files are which sample: from a sample sheet, or else from the files' names.

pub(super) mod columns;
mod folders;

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

use assay_program::{StatedChecksum, read_saved_text, shown_name};

use self::columns::Columns;
use super::{NAME, Sample, SampleTable, table};
use crate::PipelineFileError;

const COMPRESSIONS: [&str; 5] = ["gz", "bgz", "zst", "xz", "bz2"];

/// A job's samples, each with its fields and its files.
#[derive(Clone, Default)]
pub struct SampleSheet {
    /// Those besides the names and the files.
    columns: Vec<String>,
    entries: Vec<Entry>,
    /// The line of the first row that has a file and no mate.
    pub(crate) unpaired_line: Option<u64>,
    /// The further fields that name a file of the same format as their row's, each with its column. They may be mates.
    like_input: Vec<(String, PathBuf)>,
    /// The place of each sample among the entries.
    places: BTreeMap<String, usize>,
    /// The columns that a job cannot read, each with the first row that shows why.
    unfit_columns: BTreeMap<String, PipelineFileError>,
    checksums: BTreeMap<PathBuf, StatedChecksum>,
}

#[derive(Clone)]
struct Entry {
    name: String,
    /// What its rows have in each further column.
    fields: Vec<BTreeSet<String>>,
    files: Vec<PathBuf>,
}

/// What a submitter has said of a job's samples.
#[derive(Clone, Copy)]
pub enum Samples<'a> {
    /// The job's files are [the sheet's](SampleSheet::files).
    Sheet(&'a SampleSheet),
    /// Only the names of its files. If the pipeline has samples, each file or pair of files is one.
    Files(&'a [String]),
}

impl SampleSheet {
    /// Reads a table with a header, whose fields are separated by tabs, commas or semicolons. Rows with one name are one
    /// sample, such as one that was sequenced in several lanes.
    pub fn read(path: &Path) -> Result<Self, PipelineFileError> {
        let refuse = |cause: String| PipelineFileError { place: path.display().to_string(), cause };
        let text = read_saved_text(path).map_err(|error| refuse(error.to_string()))?;
        let mut rows = table::rows(&text).map_err(refuse)?.into_iter();
        let header = rows.next().unwrap_or_default();
        let columns = Columns::of(&header).map_err(refuse)?;
        let mut sheet =
            Self { columns: columns.fields().map(|at| header[at].to_owned()).collect(), ..Self::default() };
        for row in rows {
            let line = row.position().map_or(0, csv::Position::line);
            let refuse =
                |cause: String| PipelineFileError { place: format!("{}:{line}", path.display()), cause };
            let name = &row[columns.name];
            if name.is_empty() || name.contains(char::is_control) {
                return Err(refuse("a sample needs a name, which cannot have tabs or line ends".into()));
            }
            let files = columns.files(&row).map_err(refuse)?;
            if files.is_empty() && columns.has_files() {
                return Err(refuse("it names no file".into()));
            }
            if let Some((first, _)) = files.first() {
                for at in columns.fields().filter(|&at| !columns.is_passed_over(at, &row, &files)) {
                    sheet.check_unread(path, first, (&header[at], &row[at])).map_err(refuse)?;
                }
                if !columns.is_pair(&row, &files) {
                    sheet.unpaired_line.get_or_insert(line);
                }
            }
            let place = sheet.add_fields(name, columns.fields().map(|at| &row[at]), refuse);
            for (file, checksum) in files {
                let file = beside(path, &file);
                if let Some(checksum) = checksum
                    && *sheet.checksums.entry(file.clone()).or_insert_with(|| checksum.clone()) != checksum
                {
                    return Err(refuse("an earlier row gives its file another checksum".into()));
                }
                sheet.entries[place].files.push(file);
            }
        }
        if sheet.entries.is_empty() { Err(refuse("it has no samples".into())) } else { Ok(sheet) }
    }

    /// Refuses or notes a further field that may name reads, in a row whose first file is `file`.
    fn check_unread(&mut self, path: &Path, file: &str, (column, field): (&str, &str)) -> Result<(), String> {
        if looks_like_input(column, field) {
            return Err(format!(
                "its column \"{column}\" looks like input, but would not be read. Call it \"mate\", or give its files rows of their own. \
                 If it is only a label, call it otherwise, and end none of its fields in .fq or .fastq"
            ));
        }
        if is_file_like(file, field, path) {
            self.like_input.push((column.to_owned(), beside(path, field)));
        }
        Ok(())
    }

    /// Returns the sample's place. Its rows may differ, as lanes do, in the columns that the job does not read.
    fn add_fields<'a>(
        &mut self,
        name: &str,
        fields: impl Iterator<Item = &'a str>,
        refuse: impl Fn(String) -> PipelineFileError,
    ) -> usize {
        let place = *self.places.entry(name.to_owned()).or_insert_with(|| {
            let fields = vec![BTreeSet::new(); self.columns.len()];
            self.entries.push(Entry { name: name.to_owned(), fields, files: Vec::new() });
            self.entries.len() - 1
        });
        for ((column, known), field) in self.columns.iter().zip(&mut self.entries[place].fields).zip(fields) {
            known.insert(field.replace(char::is_control, " "));
            let cause = if field.contains(char::is_control) {
                "its field has a tab or a line end"
            } else if known.len() > 1 {
                "an earlier row has this sample's name, and another field"
            } else {
                continue;
            };
            let refusal = || refuse(format!("{cause} in the column \"{column}\", which the job reads"));
            self.unfit_columns.entry(column.clone()).or_insert_with(refusal);
        }
        place
    }

    /// Makes a sample of each file, or of each two.
    pub(crate) fn of_files(names: &[String], is_paired: bool) -> Result<Self, String> {
        let (mut entries, mut seen) = (Vec::new(), BTreeMap::new());
        for files in names.chunks(if is_paired { 2 } else { 1 }) {
            let name = match files {
                [first, second] => name_of_pair(stem(first), stem(second)),
                _ => stem(&files[0]),
            };
            if let Some(other) = seen.insert(name, &files[0]) {
                return Err(format!(
                    "{other} and {} would both be the sample \"{name}\"; name them with --samples",
                    files[0]
                ));
            }
            let (name, files) =
                (name.replace(char::is_control, " "), files.iter().map(PathBuf::from).collect());
            entries.push(Entry { name, fields: Vec::new(), files });
        }
        Ok(Self { entries, ..Self::default() })
    }

    /// Every file, in the order in which the job must read them.
    pub fn files(&self) -> Vec<PathBuf> {
        self.entries.iter().flat_map(|entry| entry.files.clone()).collect()
    }

    /// Each sample's name and files.
    pub fn samples(&self) -> impl Iterator<Item = (&str, &[PathBuf])> {
        self.entries.iter().map(|entry| (entry.name.as_str(), &entry.files[..]))
    }

    /// The fields that name a file like the input, which is not among it. Each comes with its column.
    pub fn unread_files(&self) -> impl Iterator<Item = &(String, PathBuf)> {
        let read: BTreeSet<_> = self.entries.iter().flat_map(|entry| &entry.files).collect();
        self.like_input.iter().filter(move |(_, file)| !read.contains(file))
    }

    /// A sample's further fields that are not empty, by their columns. Where its rows differ, their fields are joined by `;`.
    /// These may be published, so paths and URLs are left out.
    pub fn fields(&self, sample: &str) -> BTreeMap<String, String> {
        let fields =
            self.places.get(sample).into_iter().flat_map(|&place| self.entries[place].joined_fields());
        self.columns
            .iter()
            .cloned()
            .zip(fields)
            .filter(|(_, field)| !field.is_empty() && !field.split(';').any(is_address))
            .collect()
    }

    /// Whether it has this further column, even if its fields are empty.
    pub fn has_column(&self, name: &str) -> bool {
        self.columns.iter().any(|column| column == name)
    }

    /// The checksums that the sheet gives for these of its files.
    pub fn checksums_of(&self, files: &[PathBuf]) -> BTreeMap<PathBuf, StatedChecksum> {
        files.iter().filter_map(|file| Some((file.clone(), self.checksums.get(file)?.clone()))).collect()
    }

    /// The same, for all its files.
    pub fn checksums(&self) -> &BTreeMap<PathBuf, StatedChecksum> {
        &self.checksums
    }

    /// Refuses a sheet that does not give each sample one plain field in each of these columns.
    pub(crate) fn check_columns(&self, read: &BTreeSet<&str>) -> Result<(), PipelineFileError> {
        read.iter().find_map(|column| self.unfit_columns.get(*column).cloned()).map_or(Ok(()), Err)
    }

    pub(crate) fn table(&self) -> SampleTable {
        let sample = |entry: &Entry| Sample {
            fields: [entry.name.clone()].into_iter().chain(entry.joined_fields()).collect(),
            files: entry.files.len() as u32,
        };
        let columns = [NAME.to_owned()].into_iter().chain(self.columns.clone()).collect();
        SampleTable { columns, samples: self.entries.iter().map(sample).collect() }
    }
}

impl Entry {
    fn joined_fields(&self) -> impl Iterator<Item = String> {
        let join = |all: &BTreeSet<String>| {
            Vec::from_iter(all.iter().map(String::as_str).filter(|it| !it.is_empty())).join(";")
        };
        self.fields.iter().map(join)
    }
}

/// A sheet's paths start from its own folder. Only a name that begins with `@` gives one that does, which is a list's.
pub fn beside(sheet: &Path, file: &str) -> PathBuf {
    if let Some(list) = file.strip_prefix('@') {
        return OsString::from_iter(["@".as_ref(), sheet.with_file_name(list).as_os_str()]).into();
    }
    match sheet.with_file_name(file) {
        _ if is_remote(file) => file.into(),
        path if path.to_string_lossy().starts_with('@') => Path::new(".").join(path),
        path => path,
    }
}

fn is_remote(file: &str) -> bool {
    file.contains("://") || file.starts_with("job:")
}

fn is_address(field: &str) -> bool {
    let Some((top, _)) = field.split_once(['/', '\\']) else { return false };
    let is_root_or_host =
        ["", "~", ".", ".."].contains(&top) || top.ends_with(':') || top.starts_with("ftp.");
    let is_doi = top.strip_prefix("10.").is_some_and(|it| it.len() >= 4 && it.parse::<u64>().is_ok());
    is_root_or_host || !is_doi && format_of(field).is_some_and(|ending| !ending.contains(' '))
}

/// Whether a `field` of the `sheet` names a real file, of the same format as `file`.
fn is_file_like(file: &str, field: &str, sheet: &Path) -> bool {
    let is_real = || match is_remote(field) {
        true => is_remote(file),
        false => fs::metadata(beside(sheet, field)).is_ok_and(|found| !found.is_dir()),
    };
    !field.is_empty() && format_of(file) == format_of(field) && is_real()
}

/// `runs/ann.FNA.2.gz` has the format `fa`.
fn format_of(file: &str) -> Option<String> {
    let name = shown_name(file).rsplit('/').next()?.to_lowercase();
    let is_format = |end: &&str| !COMPRESSIONS.contains(end) && end.contains(char::is_alphabetic);
    let ending = name.split_once('.')?.1.rsplit('.').find(is_format)?;
    Some(if ["fasta", "fna", "fas"].contains(&ending) { "fa" } else { ending }.into())
}

/// Whether a further field is probably a file whose column is misspelt. Its reads would be left out in silence.
fn looks_like_input(column: &str, field: &str) -> bool {
    let letters = column.to_lowercase().replace(|letter: char| !letter.is_alphabetic(), "");
    !field.is_empty() && ["file", "fastq", "mate"].contains(&&*letters)
        || matches!(format_of(field).as_deref(), Some("fq" | "fastq"))
}

/// `runs/ann.fq.gz` is `ann`.
fn stem(path: &str) -> &str {
    let name = Path::new(path).file_name().and_then(|name| name.to_str()).unwrap_or(path);
    let name =
        name.rsplit_once('.').filter(|(_, end)| COMPRESSIONS.contains(end)).map_or(name, |(rest, _)| rest);
    name.rsplit_once('.').filter(|(rest, _)| !rest.is_empty()).map_or(name, |(rest, _)| rest)
}

/// `ann_R1_001` and `ann_R2_001` are `ann`.
fn name_of_pair<'a>(first: &'a str, second: &str) -> &'a str {
    let differs = first.char_indices().zip(second.chars()).find(|&((_, a), b)| a != b);
    let shared = &first[..differs.map_or(first.len(), |((at, _), _)| at)];
    let name = ["_R", ".R", "_", ".", "-"].iter().find_map(|end| shared.strip_suffix(end)).unwrap_or(shared);
    if name.is_empty() { first } else { name }
}
