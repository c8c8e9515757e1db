//! Which files are which sample: from a sample sheet, or else from the files' names.

mod folders;

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

use assay_program::{read_saved_text, shown_name};

use super::{NAME, Sample, SampleTable, table};
use crate::PipelineFileError;

/// The second name of each is the one in nf-core's sheets.
const FILE: [&str; 2] = ["file", "fastq_1"];
const MATE: [&str; 2] = ["mate", "fastq_2"];
const COMPRESSIONS: [&str; 5] = ["gz", "bgz", "zst", "xz", "bz2"];

/// A job's samples, each with its fields and its files.
#[derive(Clone)]
pub struct SampleSheet {
    columns: Vec<String>,
    entries: Vec<Entry>,
    /// The line of the first row that has a file and no mate.
    pub(crate) unpaired_line: Option<u64>,
    /// The further fields that name a file of the same format as their row's, each with its column. They may be mates.
    like_input: Vec<(String, PathBuf)>,
}

#[derive(Clone)]
struct Entry {
    fields: Vec<String>,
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
        let header = csv::StringRecord::from_iter(rows.next().unwrap_or_default().iter().map(column_name));
        if let Some((first, second)) = repeated_column(&header) {
            return Err(refuse(format!(
                "its columns \"{first}\" and \"{second}\" say the same; give a sample's further files rows of their own"
            )));
        }
        let find = |names: &[&str]| header.iter().position(|column| names.contains(&column));
        let no_name = || refuse(format!("its first line must name the columns, of which one is \"{NAME}\""));
        let (name, paths) = (find(&[NAME]).ok_or_else(no_name)?, [find(&FILE), find(&MATE)]);
        let others = (0..header.len()).filter(|&at| at != name && !paths.contains(&Some(at)));
        let kept: Vec<_> = std::iter::once(name).chain(others).collect();
        let fields_of =
            |row: &csv::StringRecord| kept.iter().map(|&at| row[at].to_owned()).collect::<Vec<_>>();

        let columns = fields_of(&header);
        let mut sheet = Self { columns, entries: Vec::new(), unpaired_line: None, like_input: Vec::new() };
        let mut places = BTreeMap::new();
        for row in rows {
            let (line, fields) = (row.position().map_or(0, csv::Position::line), fields_of(&row));
            let refuse = |cause: &str| PipelineFileError {
                place: format!("{}:{line}", path.display()),
                cause: cause.into(),
            };
            let [file, mate] = paths.map(|at| Some(&row[at?]).filter(|file| !file.is_empty()));
            if row[name].is_empty() || fields.iter().any(|field| field.contains(char::is_control)) {
                return Err(refuse("a sample needs a name, and its fields cannot have tabs or line ends"));
            }
            if file.is_none() && paths != [None; 2] {
                return Err(refuse("it names no file"));
            }
            if let Some(&at) =
                kept[1..].iter().find(|&&at| file.is_some() && looks_like_input(&header[at], &row[at]))
            {
                return Err(refuse(&format!(
                    "its column \"{}\" looks like input, but would not be read. Call it \"mate\", or give its files rows of their own. \
                     If it is only a label, call it otherwise, and end none of its fields in .fq or .fastq",
                    &header[at]
                )));
            }
            for &at in kept[1..].iter().filter(|&&at| file.is_some_and(|it| is_file_like(it, &row[at], path)))
            {
                sheet.like_input.push((header[at].to_owned(), beside(path, &row[at])));
            }
            if file.is_some() && mate.is_none() {
                sheet.unpaired_line.get_or_insert(line);
            }
            let place = *places.entry(row[name].to_owned()).or_insert(sheet.entries.len());
            match sheet.entries.get(place) {
                None => sheet.entries.push(Entry { fields, files: Vec::new() }),
                Some(earlier) if earlier.fields == fields => {}
                Some(_) => return Err(refuse("an earlier row has this sample's name, and other fields")),
            }
            sheet.entries[place].files.extend(file.into_iter().chain(mate).map(|file| beside(path, file)));
        }
        if sheet.entries.is_empty() { Err(refuse("it has no samples".into())) } else { Ok(sheet) }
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
            let fields = vec![name.replace(char::is_control, " ")];
            entries.push(Entry { fields, files: files.iter().map(PathBuf::from).collect() });
        }
        Ok(Self { columns: vec![NAME.into()], entries, unpaired_line: None, like_input: Vec::new() })
    }

    /// Every file, in the order in which the job must read them.
    pub fn files(&self) -> Vec<PathBuf> {
        self.entries.iter().flat_map(|entry| entry.files.clone()).collect()
    }

    /// Each sample's name and files.
    pub fn samples(&self) -> impl Iterator<Item = (&str, &[PathBuf])> {
        self.entries.iter().map(|entry| (entry.fields[0].as_str(), &entry.files[..]))
    }

    /// The fields that name a file like the input, which is not among it. Each comes with its column.
    pub fn unread_files(&self) -> impl Iterator<Item = &(String, PathBuf)> {
        let read: BTreeSet<_> = self.entries.iter().flat_map(|entry| &entry.files).collect();
        self.like_input.iter().filter(move |(_, file)| !read.contains(file))
    }

    pub(crate) fn table(&self) -> SampleTable {
        let sample = |entry: &Entry| Sample { fields: entry.fields.clone(), files: entry.files.len() as u32 };
        SampleTable { columns: self.columns.clone(), samples: self.entries.iter().map(sample).collect() }
    }
}

/// The columns that have a meaning may be named in any case.
fn column_name(given: &str) -> &str {
    let mut known = [NAME].into_iter().chain(FILE).chain(MATE);
    known.find(|name| name.eq_ignore_ascii_case(given)).unwrap_or(given)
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

/// Only one of two such columns would be read.
fn repeated_column(header: &csv::StringRecord) -> Option<(&str, &str)> {
    let mut seen = BTreeMap::new();
    header.iter().filter(|column| !column.is_empty()).find_map(|column| {
        let meaning =
            [FILE, MATE].iter().find(|names| names.contains(&column)).map_or(column, |names| names[0]);
        Some((seen.insert(meaning, column)?, column))
    })
}
