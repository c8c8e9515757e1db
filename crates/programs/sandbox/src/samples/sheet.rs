//! Which files are which sample: from a sample sheet, or else from the files' names.
//!
//! Every cell of a sheet is used, kept as a field, or refused. Only the user can leave a column out.

mod checksums;
mod columns;
mod folders;
pub(super) mod formats;
mod lanes;
mod private;
mod reader;
mod unread;

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    path::{Path, PathBuf},
};

use assay_program::StatedChecksum;

pub use self::columns::ignoring;
use self::{formats::COMPRESSIONS, unread::Unread};
use super::{NAME, Sample, SampleTable};
use crate::PipelineFileError;

/// A job's samples, each with its fields and its files.
#[derive(Clone, Default)]
pub struct SampleSheet {
    /// Those besides the names and the files.
    columns: Vec<String>,
    /// The places of those among them in which two rows of one sample must agree.
    telling_apart: BTreeSet<usize>,
    entries: Vec<Entry>,
    /// The line of the first row that has a file and no mate.
    pub(crate) unpaired_line: Option<usize>,
    /// The further fields that name a file which may have reads, each with its column.
    unread: Vec<(Unread, String, PathBuf)>,
    /// The place of each sample among the entries.
    places: BTreeMap<String, usize>,
    /// The columns that a job cannot read, each with the first row that shows why.
    unfit_columns: BTreeMap<String, PipelineFileError>,
    /// The columns that a study cannot keep, each with the first row that shows why.
    private_columns: BTreeMap<String, PipelineFileError>,
    checksums: BTreeMap<PathBuf, StatedChecksum>,
    /// Each file that a row gives a mate, with that mate.
    pub mates: BTreeMap<PathBuf, PathBuf>,
}

#[derive(Clone, Default)]
struct Entry {
    name: String,
    /// What its rows have in each further column.
    fields: Vec<BTreeSet<String>>,
    files: Vec<PathBuf>,
    /// Those among its fields that gave it files, as `bam` does in some rows. A study does not keep them.
    cells_read: BTreeSet<String>,
    /// Its first run for which ENA's report lists no file.
    run_without_files: Option<PipelineFileError>,
}

/// What a user has said of a sheet's columns.
#[derive(Clone, Default)]
pub struct SheetOptions {
    /// The sheet is read as if it lacked these.
    pub ignored_columns: Vec<String>,
    /// Rows that agree in these are one sample, whatever else they say. Their cells, joined by `_`, are its name.
    pub sample_by: Vec<String>,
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
    /// Reads a table with a header, whose fields are separated by tabs, commas or semicolons. Rows with one name are the lanes
    /// of one sample, and are refused if anything says otherwise.
    pub fn read(path: &Path) -> Result<Self, PipelineFileError> {
        Self::read_with(path, &SheetOptions::default())
    }

    /// The same, with the user's word on its columns.
    pub fn read_with(path: &Path, options: &SheetOptions) -> Result<Self, PipelineFileError> {
        reader::read(path, options)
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
            entries.push(Entry { name, files, ..Entry::default() });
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

    /// The fields that name a file which may have reads, and is not among the input. Each comes with its column.
    pub fn unread_files(&self) -> impl Iterator<Item = (&str, &Path)> {
        self.unread_among(&[Unread::LikeInput, Unread::OtherFormat])
    }

    /// Those of them that have the input's format.
    pub(crate) fn unread_like_input(&self) -> impl Iterator<Item = (&str, &Path)> {
        self.unread_among(&[Unread::LikeInput])
    }

    fn unread_among(&self, kinds: &'static [Unread]) -> impl Iterator<Item = (&str, &Path)> {
        let read: BTreeSet<_> = self.entries.iter().flat_map(|entry| &entry.files).collect();
        let unread =
            self.unread.iter().filter(move |(kind, _, file)| kinds.contains(kind) && !read.contains(file));
        unread.map(|(_, column, file)| (&**column, &**file))
    }

    /// A sample's further fields that are not empty, by their columns. Where its rows differ, their fields are joined by `;`.
    pub fn fields(&self, sample: &str) -> BTreeMap<String, String> {
        let fields = self.entry(sample).into_iter().flat_map(|it| it.joined_fields(&it.cells_read));
        self.columns.iter().cloned().zip(fields).filter(|(_, field)| !field.is_empty()).collect()
    }

    fn entry(&self, sample: &str) -> Option<&Entry> {
        Some(&self.entries[*self.places.get(sample)?])
    }

    /// The column that says that this sample is not the one which had these `earlier` fields, as another `patient` does.
    pub fn tells_apart(&self, sample: &str, earlier: &BTreeMap<String, String>) -> Option<&str> {
        let entry = self.entry(sample)?;
        let differs = |&at: &usize| {
            let earlier = earlier.get(&self.columns[at]).filter(|it| !it.is_empty());
            let is_other = |field: &String, earlier: &String| {
                field != earlier && earlier.split(';').all(|it| it != field)
            };
            earlier.is_some_and(|it| {
                entry.fields[at].iter().any(|field| !field.is_empty() && is_other(field, it))
            })
        };
        self.telling_apart.iter().copied().find(differs).map(|at| &*self.columns[at])
    }

    /// Refuses a sample of which ENA's report has a run with no files. It holds up no other sample of a study.
    pub fn check_has_files(&self, sample: &str) -> Result<(), PipelineFileError> {
        self.entry(sample).and_then(|it| it.run_without_files.clone()).map_or(Ok(()), Err)
    }

    /// Refuses a sheet whose fields have a local folder or a URL's secret, and so must not be stored in a study.
    pub fn check_can_be_shared(&self) -> Result<(), PipelineFileError> {
        let Some(first) = self.private_columns.values().next() else { return Ok(()) };
        let flags = Vec::from_iter(self.private_columns.keys().map(|column| ignoring(column)));
        let cause = format!(
            "{}. A study keeps its fields, which every user of the grid can read. Change the sheet, or give {}",
            first.cause,
            flags.join(" ")
        );
        Err(PipelineFileError { cause, ..first.clone() })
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

    /// Refuses a sheet that does not give each sample its files, and one plain field in each of these columns.
    pub(crate) fn check_columns(&self, read: &BTreeSet<&str>) -> Result<(), PipelineFileError> {
        self.entries.iter().try_for_each(|entry| self.check_has_files(&entry.name))?;
        read.iter().find_map(|column| self.unfit_columns.get(*column).cloned()).map_or(Ok(()), Err)
    }

    pub(crate) fn table(&self) -> SampleTable {
        let sample = |entry: &Entry| Sample {
            fields: [entry.name.clone()].into_iter().chain(entry.joined_fields(&BTreeSet::new())).collect(),
            files: entry.files.len() as u32,
        };
        let columns = [NAME.to_owned()].into_iter().chain(self.columns.clone()).collect();
        SampleTable { columns, samples: self.entries.iter().map(sample).collect() }
    }
}

impl Entry {
    fn joined_fields(&self, left_out: &BTreeSet<String>) -> impl Iterator<Item = String> {
        let join = |all: &BTreeSet<String>| {
            Vec::from_iter(all.difference(left_out).map(String::as_str).filter(|it| !it.is_empty())).join(";")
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
