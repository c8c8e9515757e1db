//! A file that is given twice would be counted twice. Overlapping patterns do that unnoticed, so it is refused unless
//! the user says that it is meant.
//!
//! Paths to one file are found before anything is uploaded. A pipe can be told only by its checksum, once it is read.
//! A coordinator compares the files of several sources.

use std::collections::BTreeMap;

use anyhow::bail;
use assay_api::DatasetContents;
use assay_program::InputSummary;
use indicatif::ProgressBar;

use crate::{LocalFile, input::warn, measured_input::MeasuredInput};

const ADVICE: &str = "If it should count each time, give --allow-repeats";

/// Refuses two paths that lead to one file.
pub(crate) fn check_paths(files: &[LocalFile]) -> anyhow::Result<()> {
    let mut of_results = std::collections::BTreeSet::new();
    for file in
        files.iter().filter(|file| file.is_streamed() && file.bytes != Some(0)).map(LocalFile::input_file)
    {
        anyhow::ensure!(of_results.insert(&file.name), "{} is given more than once. {ADVICE}", file.name);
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

/// Refuses a pipe that brought the bytes of another input, and two URLs that did so and differ only in their queries.
/// Two files that are known to be distinct may well have equal
/// contents, so those draw a warning.
pub(crate) fn check_contents(
    input: &MeasuredInput,
    read: &[InputSummary],
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    let is_pipe = |at: usize| matches!(input, MeasuredInput::Files(files) if files[at].bytes.is_none());
    let (mut seen, mut is_warned) = (BTreeMap::new(), false);
    for (at, file) in read.iter().enumerate().filter(|(_, file)| file.records > 0) {
        let Some(first) = file.sha256.and_then(|sha256| seen.insert(sha256, at)) else { continue };
        let equal = format!("{} and {} have the same contents", read[first].name, file.name);
        if is_pipe(first) || is_pipe(at) || read[first].name == file.name {
            bail!("{equal}, so one file is given more than once. {ADVICE}");
        }
        if !std::mem::replace(&mut is_warned, true) {
            warn(progress, &format!("{equal}, and each is counted"));
        }
    }
    Ok(())
}

/// Refuses a file that is in two of a job's datasets, or in one of them and among the `uploaded`. Nobody can tell whether they were
/// once distinct files, so they are told by their checksums, and by their names and sizes where one has none.
pub(crate) fn check_datasets(datasets: &[DatasetContents], uploaded: &[InputSummary]) -> anyhow::Result<()> {
    let mut by_checksum = BTreeMap::new();
    let mut by_name = BTreeMap::new();
    for (at, files) in datasets.iter().map(|it| &it.files[..]).chain([uploaded]).enumerate() {
        for file in files.iter().filter(|file| file.records > 0) {
            let equal = file.sha256.map(|sha256| *by_checksum.entry(sha256).or_insert(at));
            let (namesake, checksum) =
                *by_name.entry((&file.name, file.bytes, file.records)).or_insert((at, file.sha256));
            let namesake = checksum.and(file.sha256).is_none().then_some(namesake);
            if let Some(first) = equal.into_iter().chain(namesake).find(|&first| first != at) {
                bail!(
                    "{} is given more than once: dataset {} has it. {ADVICE}",
                    file.name,
                    datasets[first].dataset.id
                );
            }
        }
    }
    Ok(())
}
