//! A file that is given twice would be counted twice. Overlapping patterns do that unnoticed, so it is refused unless
//! the user says that it is meant.
//!
//! Paths to one file are found before anything is uploaded. A pipe can be told only by its checksum, once it is read.
//! A coordinator compares the files of several sources.

mod compressed;
mod pipes;
mod spellings;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use assay_api::DatasetContents;
use assay_program::{InputSummary, SeenFiles};
use indicatif::ProgressBar;
use percent_encoding::percent_decode_str;

pub(crate) use self::{
    pipes::{PipeWatch, SheetWatch},
    spellings::{check_objects, check_spellings},
};
use crate::{LocalFile, input::warn, measured_input::MeasuredInput};

const ADVICE: &str = "If it should count each time, give --allow-repeats";

/// Refuses two paths that lead to one file, or to a file and its compressed copy.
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
    compressed::check_copies(files.iter().filter(|file| is_on_disk(file)).map(LocalFile::input_file))
}

fn is_on_disk(file: &LocalFile) -> bool {
    file.bytes.is_some() && !file.is_streamed()
}

/// Refuses an input that names a file twice.
pub(crate) fn check_names(input: &MeasuredInput) -> anyhow::Result<()> {
    match input {
        MeasuredInput::Files(files) => check_paths(files),
        MeasuredInput::Urls(_, measured) => match &measured.repeated {
            Some(name) => bail!("{name} is given more than once. {ADVICE}"),
            None => Ok(()),
        },
    }
}

/// Refuses a pipe that brought the bytes of another input, and two URLs that did so and may well be of one object.
/// Two files that are known to be distinct may well have equal
/// contents, so those draw a warning.
pub(crate) fn check_contents(
    input: &MeasuredInput,
    read: &[InputSummary],
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    let is_pipe = |at: usize| matches!(input, MeasuredInput::Files(files) if files[at].bytes.is_none());
    let was_compared = |at: usize| matches!(input, MeasuredInput::Files(files) if is_on_disk(&files[at]));
    let (mut seen, mut stems, mut is_warned) = (BTreeMap::new(), SeenFiles::default(), false);
    for (at, file) in read.iter().enumerate().filter(|(_, file)| file.records > 0) {
        if let Some((first, copy)) = stems.add_by_stem(at, file)
            && !(was_compared(first) && was_compared(at))
        {
            bail!(
                "{} and {} seem to be one file, which is given more than once. {ADVICE}",
                copy.name,
                file.name
            );
        }
        let Some(first) = file.sha256.and_then(|sha256| seen.insert(sha256, at)) else { continue };
        let equal = format!("{} and {} have the same contents", read[first].name, file.name);
        if is_pipe(first) || is_pipe(at) || is_one_object(&read[first].name, &file.name) {
            bail!("{equal}, so one file is given more than once. {ADVICE}");
        }
        if !std::mem::replace(&mut is_warned, true) {
            warn(progress, &format!("{equal}, and each is counted"));
        }
    }
    Ok(())
}

/// Whether two names differ only as those of one object do: in their queries, hosts or escapes, or as a bucket's key from its URL.
fn is_one_object(one: &str, other: &str) -> bool {
    let path = |url: &str| {
        let (_, rest) = url.split_once("://")?;
        Some(percent_decode_str(&rest[rest.find('/')?..]).decode_utf8_lossy().into_owned())
    };
    let is_key_of = |key: &str, url: &str| {
        key.starts_with("s3://")
            && url.starts_with("http")
            && path(url).zip(path(key)).is_some_and(|(url, key)| url.ends_with(&key))
    };
    one == other
        || path(one).is_some() && path(one) == path(other)
        || is_key_of(one, other)
        || is_key_of(other, one)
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
    match crate::origin::overlap::shared_file(datasets.iter().map(|it| &it.files[..]).chain([uploaded])) {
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

#[test]
fn two_names_of_one_object_are_told_from_two_objects() {
    for url in ["https://host/lab/run/a%20b.fq", "https://lab.host/run/a b.fq", "s3://mirror/run/a b.fq"] {
        assert!(
            is_one_object("s3://lab/run/a b.fq", url) && is_one_object(url, "s3://lab/run/a b.fq"),
            "{url}"
        );
    }
    assert!(is_one_object("http://host/%61.fq", "https://HOST:443/a.fq"));
    for (one, other) in
        [("a.fq", "b.fq"), ("s3://lab/a.fq", "s3://lab/old/a.fq"), ("https://host/1/a", "https://host/2/a")]
    {
        assert!(!is_one_object(one, other), "{one}");
    }
}
