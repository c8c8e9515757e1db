//! What a later sheet means for a sample that its study has already.
//!
//! A sheet adds. The files that the sample has need not be listed again, nor exist any more, and no read of theirs is dropped unless
//! the sheet has a changed file in its place (`journal/studies.md`).

use std::path::PathBuf;

use anyhow::bail;
use assay_api::{SampleState, SampleStatus};
use assay_program::{InputSummary, shown_name, without_folders};

use super::Session;
use crate::{
    LocalFile,
    cli::{dataset, given::GivenInput},
    input::{is_result, is_url},
};

/// What to do for the sample.
#[derive(Debug, PartialEq)]
pub(super) enum Step {
    /// Nothing: its job has all that the sheet lists.
    Keep,
    /// Its job has files of these names and sizes. Only its key can tell whether they have changed.
    Compare,
    /// Count the sheet's files.
    CountSheet,
    /// Count its kept input, and these further files.
    CountKept(Vec<PathBuf>),
}

/// How a file of the sheet relates to those that the sample has.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Relation {
    /// It has the checksum of one.
    Same,
    /// It has the name of one, and cannot be read.
    Gone,
    /// It has the name of one, and no checksum is known.
    Alike,
    /// It has the name of one, and other contents.
    Changed,
    New,
}

type Related = (PathBuf, Relation);

/// It reads each local file that has the size of one of the sample's.
pub(super) async fn next_step(
    session: &Session<'_>,
    sample: &SampleStatus,
    files: &[PathBuf],
    must_keep: bool,
) -> anyhow::Result<Step> {
    let mut listed = Vec::new();
    for file in files {
        let is_remote = is_url(file) || is_result(file);
        // A pattern or a result's folder may stand for more files than it did.
        if is_remote && !sample.files.iter().any(|it| it.name == shown_name(&file.to_string_lossy())) {
            let mut given = GivenInput::of_files(std::slice::from_ref(file))?;
            given.inspect(session.grid, None).await?;
            let urls = Vec::from_iter(given.names.iter().map(|name| name.display().to_string()));
            listed.extend(session.client.measure(&urls).await?.files.into_iter().map(|it| it.url.into()));
        } else {
            listed.push(file.clone());
        }
    }
    let earlier = sample.files.clone();
    let (related, unlisted) = tokio::task::spawn_blocking(move || relate(listed, earlier)).await??;
    let step = step(sample, &related, &unlisted, must_keep)?;
    for (file, _) in related.iter().filter(|(_, relation)| *relation == Relation::Changed) {
        eprintln!(
            "warning: {} has changed, and takes the place of the file that {} had. If it is a further lane, list both.",
            file.display(),
            sample.name
        );
    }
    Ok(step)
}

/// Also returns the earlier files that none stands for. Checksums are matched first, since two lanes' files may have one name.
fn relate(
    files: Vec<PathBuf>,
    mut unlisted: Vec<InputSummary>,
) -> anyhow::Result<(Vec<Related>, Vec<InputSummary>)> {
    let (mut related, mut others) = (Vec::new(), Vec::new());
    for file in files {
        let local = LocalFile::inspect(&file).ok();
        let bytes = local.as_ref().and_then(|it| it.bytes);
        let may_be_known = unlisted.iter().any(|it| Some(it.bytes) == bytes && it.sha256.is_some());
        let checksum = local.filter(|_| may_be_known).map(|it| it.input_file().sha256()).transpose()?;
        match unlisted.iter().position(|it| checksum.is_some() && it.sha256 == checksum) {
            Some(at) => {
                unlisted.remove(at);
                related.push((file, Relation::Same));
            }
            None => others.push((file, bytes)),
        }
    }
    for (file, bytes) in others {
        let name = shown_name(&file.to_string_lossy());
        let namesake = unlisted.iter().position(|it| without_folders(&it.name) == without_folders(&name));
        let relation = match (namesake.map(|at| unlisted.remove(at)), bytes) {
            (None, _) => Relation::New,
            (Some(earlier), Some(bytes)) if earlier.bytes != bytes || earlier.sha256.is_some() => {
                anyhow::ensure!(
                    earlier.name == name,
                    "{name} has the name of its {}, and other reads. If it is a further lane, list both files. If it takes that \
                     one's place, give --replace",
                    earlier.name
                );
                Relation::Changed
            }
            (Some(_), None) if !(is_url(&file) || is_result(&file) || file.exists() || name == "-") => {
                Relation::Gone
            }
            (Some(_), _) => Relation::Alike,
        };
        related.push((file, relation));
    }
    Ok((related, unlisted))
}

fn step(
    sample: &SampleStatus,
    related: &[Related],
    unlisted: &[InputSummary],
    must_keep: bool,
) -> anyhow::Result<Step> {
    let with = |relation| related.iter().filter(move |(_, it)| *it == relation).map(|(file, _)| file);
    let (new, changed) = (Vec::from_iter(with(Relation::New).cloned()), with(Relation::Changed).next());
    let gone = with(Relation::Gone).map(|file| shown_name(&file.to_string_lossy()));
    let missing = gone.chain(unlisted.iter().map(|file| file.name.clone())).next();
    let is_current = sample.state != SampleState::Lacking && new.is_empty() && changed.is_none();
    if is_current && (sample.dataset.is_some() || !must_keep) {
        let may_differ = missing.is_none() && with(Relation::Alike).next().is_some();
        return Ok(if may_differ { Step::Compare } else { Step::Keep });
    }
    match (sample.dataset, changed, missing) {
        (Some(kept), None, _) => {
            Ok(Step::CountKept([dataset::name_of(kept)].into_iter().chain(new).collect()))
        }
        (_, _, None) => Ok(Step::CountSheet),
        (_, Some(changed), Some(missing)) => bail!(
            "{} has changed, so the sample must be uploaded again, with {missing} too. To count only what the sheet lists, give \
             --replace",
            changed.display()
        ),
        (None, None, Some(missing)) if new.is_empty() => {
            bail!("its reads were not kept, so it must be uploaded again, with {missing} too")
        }
        (None, None, Some(missing)) => bail!(
            "its earlier reads were not kept, so a further lane needs {missing} too, in the sheet and readable. To count only what \
             the sheet lists, give --replace"
        ),
    }
}
