//! A file that is given twice would be counted twice. Overlapping patterns do that unnoticed, so it is refused unless
//! the user says that it is meant.
//!
//! One file that is named twice is found before anything is uploaded. Any other repeat is found once it has been read, by
//! [`SeenFiles`]. A coordinator compares the files of several sources in the same way.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use anyhow::{bail, ensure};
use assay_api::{DatasetContents, notary::Measured};
use assay_program::{InputFile, InputSummary, SeenFiles};
use indicatif::ProgressBar;

use crate::{
    LocalFile,
    input::{names, warn},
};

pub(crate) const ADVICE: &str = "If it should count each time, give --allow-repeats";

/// Refuses two paths that lead to one file.
pub(crate) fn check_paths(files: &[LocalFile]) -> anyhow::Result<()> {
    let mut of_results = BTreeSet::new();
    for file in
        files.iter().filter(|file| file.is_streamed() && file.bytes != Some(0)).map(LocalFile::input_file)
    {
        ensure!(of_results.insert(&file.name), "{} is given more than once. {ADVICE}", file.name);
    }
    let mut seen = BTreeMap::new();
    for file in files.iter().map(LocalFile::input_file) {
        match file.identity().and_then(|identity| seen.insert(identity, &file.name)) {
            None => {}
            Some(first) if *first == file.name => bail!("{first} is given more than once. {ADVICE}"),
            Some(first) => bail!("{first} is given more than once, also as {}. {ADVICE}", file.name),
        }
    }
    Ok(())
}

/// Refuses two URLs that lead to one file.
pub(crate) fn check_urls(found: &Measured) -> anyhow::Result<()> {
    found.repeated.iter().try_for_each(|name| bail!("{name} is given more than once. {ADVICE}"))
}

/// The files that one command has read so far, for one job or for the samples of a sheet.
#[derive(Default)]
pub(crate) struct FilesRead(Mutex<Files>);

#[derive(Default)]
struct Files {
    all: Vec<Arc<ReadFile>>,
    /// Each file is a group of its own, numbered by its place in `all`.
    seen: SeenFiles<Arc<InputSummary>>,
}

type ReadFile = (Arc<InputSummary>, Place);

impl Files {
    /// Returns each new file that repeats an earlier one, after that one.
    fn add(&mut self, new: impl IntoIterator<Item = ReadFile>) -> Vec<[Arc<ReadFile>; 2]> {
        let add = |new: ReadFile| {
            let (at, new) = (self.all.len(), Arc::new(new));
            self.all.push(new.clone());
            let (first, _) = self.seen.add(at, new.0.clone())?;
            Some([self.all[first].clone(), new])
        };
        new.into_iter().filter_map(add).collect()
    }
}

/// Where a file was read. Two names of one kind of place are two files, but nothing is known of a pipe or a web address.
enum Place {
    Disk(InputFile),
    Store,
    Unknown,
}

impl FilesRead {
    /// Adds what was `read` of each of these files, or else of URLs. Datasets among the files are left to [`check_datasets`].
    pub fn add(&self, files: &[LocalFile], read: &[InputSummary]) {
        self.0.lock().unwrap().add(placed(files, read));
    }

    /// Adds files that an earlier command has read.
    pub fn add_stored(&self, read: impl Iterator<Item = InputSummary>) {
        self.0.lock().unwrap().add(read.map(|summary| (summary.into(), Place::Store)));
    }

    /// Adds what was read, and refuses it if it repeats any file. Distinct files may well have equal bytes, as the outputs of two
    /// tasks do, so those only draw a warning.
    pub fn check(
        &self,
        files: &[LocalFile],
        read: &[InputSummary],
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        for archive in read {
            let distinct = BTreeSet::from_iter(&archive.fingerprints).len();
            let name = &archive.name;
            ensure!(
                distinct == archive.fingerprints.len(),
                "a file within {name} is given more than once. {ADVICE}"
            );
        }
        let (repeats, mut is_warned) = (self.0.lock().unwrap().add(placed(files, read)), false);
        for [first, new] in repeats {
            let (other, file) = (&first.0, &new.0);
            let both = format!("{} and {}", other.name, file.name);
            let have =
                if file.lacks_fingerprints() || other.lacks_fingerprints() { "seem to have" } else { "have" };
            ensure!(
                are_twins(&first, &new)?,
                "{both} {have} reads in common, so one file is given more than once. {ADVICE}"
            );
            if !std::mem::replace(&mut is_warned, true) {
                warn(progress, &format!("{both} have the same contents, and each is counted"));
            }
        }
        Ok(())
    }
}

fn placed(files: &[LocalFile], read: &[InputSummary]) -> Vec<ReadFile> {
    let place = |at: usize, summary: &InputSummary| match files.get(at) {
        Some(file) if file.dataset().is_some() => None,
        Some(file) if file.is_streamed() => Some(Place::Store),
        Some(file) if file.bytes.is_some() => Some(Place::Disk(file.input_file().clone())),
        None if names::is_stored(summary.name.as_ref()) => Some(Place::Store),
        _ => Some(Place::Unknown),
    };
    read.iter()
        .enumerate()
        .filter_map(|(at, summary)| Some((summary.clone().into(), place(at, summary)?)))
        .collect()
}

/// Whether two files with the same records are known to be distinct, and neither is the other in another packing.
fn are_twins(one: &ReadFile, other: &ReadFile) -> anyhow::Result<bool> {
    let checksums = one.0.sha256.zip(other.0.sha256);
    Ok(one.0.bytes == other.0.bytes
        && one.0.name != other.0.name
        && match (&one.1, &other.1, checksums) {
            (Place::Unknown, ..) | (_, Place::Unknown, _) => false,
            (.., Some((one, other))) => one == other,
            (Place::Disk(one), Place::Disk(other), None) => one.sha256()? == other.sha256()?,
            (.., None) => true,
        })
}

/// The grid reads a dataset's parts only once for a job, so `--allow-repeats` is no advice here.
pub(crate) fn check_included(datasets: &[DatasetContents]) -> anyhow::Result<()> {
    let mut seen = BTreeSet::new();
    for id in datasets.iter().flat_map(|it| it.dataset.includes.iter().chain([&it.dataset.id])) {
        ensure!(
            seen.insert(id),
            "dataset {id} is given more than once, by itself or within another. It can count only once"
        );
    }
    Ok(())
}

/// Refuses a file that is in two of a job's datasets, or in one of them and among the `uploaded`.
pub(crate) fn check_datasets(datasets: &[&DatasetContents], uploaded: &[InputSummary]) -> anyhow::Result<()> {
    match SeenFiles::shared_by(datasets.iter().map(|it| &it.files[..]).chain([uploaded])) {
        Some((file, [first, _])) => {
            bail!(
                "{} is given more than once: dataset {} has it. {ADVICE}",
                file.name,
                datasets[first].dataset.id
            )
        }
        None => Ok(()),
    }
}
