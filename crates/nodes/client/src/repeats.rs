//! Reads that are given twice would be counted twice. Overlapping patterns do that unnoticed, so it is refused unless
//! the user says that it is meant.
//!
//! One file that is named twice is found before anything is uploaded. Any other repeat is found once it has been read, by
//! [`SeenFiles`]. A coordinator compares the files of several sources in the same way.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use anyhow::{bail, ensure};
use assay_api::{DatasetContents, Upload, notary::Measured};
use assay_dataflow::JobId;
use assay_program::{Evidence, InputSummary, ReadSample, Repeat, SeenFiles};

use crate::{LocalFile, input::names};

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
    /// Where each group of `seen` was read. A file is a group of its own, unless its job had been made before.
    places: Vec<Place>,
    seen: SeenFiles<Arc<InputSummary>>,
    /// The jobs whose files have passed. A second try at one must not take its files for copies.
    passed: BTreeSet<JobId>,
}

/// Where a file was read.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// On a disk, in a bucket or in a result, where two names are two files.
    Stored,
    /// A pipe or a web address may lead to any other file.
    Unknown,
}

impl FilesRead {
    /// Adds files that an earlier command has read.
    pub fn add_stored(&self, read: impl Iterator<Item = InputSummary>) {
        let files = &mut *self.0.lock().unwrap();
        read.for_each(|file| _ = files.add(file, Place::Stored));
    }

    /// Likewise for the files of a `job` that a key has found. They are refused only if they repeat another job's.
    pub fn check_found(&self, job: JobId, read: Vec<InputSummary>) -> anyhow::Result<()> {
        let Files { places, seen, passed } = &mut *self.0.lock().unwrap();
        places.push(Place::Stored);
        for file in read.into_iter().filter(|_| !passed.contains(&job)).map(Arc::new) {
            // Mates that 0.8.0 has counted as two samples have as many reads.
            let repeat =
                seen.add(places.len() - 1, file.clone()).filter(|it| it.evidence != Evidence::EqualCounts);
            if let Some(repeat) = repeat.filter(|it| !are_equal_outputs(&it.file, &file)) {
                bail!("{}. {ADVICE}", repeat.evidence.describe(&repeat.file.name, &file.name));
            }
        }
        passed.insert(job);
        Ok(())
    }

    /// As [`check`](Self::check), once for each upload.
    pub fn check_upload(
        &self,
        upload: &Upload,
        files: &[LocalFile],
        read: &[InputSummary],
    ) -> anyhow::Result<()> {
        if !self.0.lock().unwrap().passed.contains(&upload.id) {
            self.check(&upload.draft.program.name, files, read)?;
            self.0.lock().unwrap().passed.insert(upload.id);
        }
        Ok(())
    }

    /// Adds what `program` has `read` of each of these files, or else of URLs, and refuses it if it repeats any file. Datasets among the
    /// files are left to [`check_datasets`].
    pub fn check(&self, program: &str, files: &[LocalFile], read: &[InputSummary]) -> anyhow::Result<()> {
        let is_pipeline = program != assay_tidewater::NAME;
        let known = &mut *self.0.lock().unwrap();
        for (at, file) in read.iter().enumerate() {
            let place = match files.get(at) {
                Some(given) if given.dataset().is_some() => continue,
                Some(given) if given.is_streamed() || given.bytes.is_some() => Place::Stored,
                None if names::is_stored(file.name.as_ref()) => Place::Stored,
                _ => Place::Unknown,
            };
            ensure!(
                !file.samples.iter().any(ReadSample::repeats_itself),
                "{} has many reads twice, under one name, so some input is given more than once. {ADVICE}",
                file.name
            );
            if let Some(evidence) = SeenFiles::within(file) {
                bail!("{}. {ADVICE}", evidence.describe(&format!("a file within {}", file.name), "another"));
            }
            let Some(repeat) = known.add(file.clone(), place) else { continue };
            // A pipeline may well take two files that are equal.
            let are_two = ![known.places[repeat.group], place].contains(&Place::Unknown);
            let is_excused = is_pipeline && are_two && are_equal(&repeat.file, file)
                || are_equal_outputs(&repeat.file, file)
                || !counts_for(program, repeat.evidence);
            ensure!(is_excused, "{}. {ADVICE}", repeat.evidence.describe(&repeat.file.name, &file.name));
        }
        Ok(())
    }
}

impl Files {
    fn add(&mut self, file: InputSummary, place: Place) -> Option<Repeat<Arc<InputSummary>>> {
        self.places.push(place);
        self.seen.add(self.places.len() - 1, file.into())
    }
}

/// Whether two files of different names have the same records, and nothing shows that one is the other in another packing.
fn are_equal(one: &InputSummary, other: &InputSummary) -> bool {
    one.name != other.name
        && (one.bytes, &one.fingerprints) == (other.bytes, &other.fingerprints)
        && one.sha256.zip(other.sha256).is_none_or(|(one, other)| one == other)
}

/// Two tasks may well write the same output.
fn are_equal_outputs(one: &InputSummary, other: &InputSummary) -> bool {
    [one, other].iter().all(|file| names::is_result(file.name.as_ref())) && are_equal(one, other)
}

/// A pipeline's files need not be reads, and often have as many records.
fn counts_for(program: &str, evidence: Evidence) -> bool {
    program == assay_tidewater::NAME || evidence == Evidence::SameRecords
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

/// Refuses reads that are in two of the datasets of a job of `program`, or in one of them and among the `uploaded`.
pub(crate) fn check_datasets<'a>(
    program: &str,
    datasets: &[&'a DatasetContents],
    uploaded: impl Iterator<Item = &'a InputSummary>,
) -> anyhow::Result<()> {
    let mut seen = SeenFiles::default();
    let refuse = |file: &InputSummary, repeat: Option<Repeat<&InputSummary>>| {
        let Some(repeat) = repeat.filter(|it| counts_for(program, it.evidence)) else { return Ok(()) };
        let kept = format!("{} of dataset {}", repeat.file.name, datasets[repeat.group].dataset.id);
        bail!("{}. {ADVICE}", repeat.evidence.describe(&kept, &file.name))
    };
    for (at, dataset) in datasets.iter().enumerate() {
        dataset.files.iter().try_for_each(|file| refuse(file, seen.add(at, file)))?;
    }
    uploaded.into_iter().try_for_each(|file| refuse(file, seen.find(datasets.len(), file)))
}
