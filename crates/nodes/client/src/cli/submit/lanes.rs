//! What a later sheet means for a sample that its study has already.
//!
//! A sheet adds. The files that the sample has need not be listed again, nor exist any more, and no read of theirs is dropped unless
//! the sheet has a changed file in its place (`journal/studies.md`).

use std::path::{Component, Path, PathBuf};

use anyhow::bail;
use assay_api::{SampleState, SampleStatus, notary::RemoteFile};
use assay_program::{InputSummary, shown_name, without_folders};

use super::{Session, sample_key::SampleRequest};
use crate::{
    LocalFile,
    cli::given::GivenInput,
    input::{StatedChecksums, names},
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

/// It reads each local file that has the size of one of the sample's, and holds that to the sheet's checksum. Also returns the
/// sample's files whose checksums it could not compare.
pub(super) async fn next_step(
    session: &Session<'_>,
    sample: &SampleStatus,
    SampleRequest { files, stated, keep_input, .. }: &SampleRequest,
) -> anyhow::Result<(Step, Vec<PathBuf>)> {
    let mut listed = Vec::new();
    for file in files {
        if !names::is_remote(file) {
            listed.push((file.clone(), None));
            continue;
        }
        match measure(session, file).await {
            Ok(found) => listed.extend(found.into_iter().map(|it| (it.url.into(), it.bytes))),
            Err(_) if sample.files.iter().any(|it| it.name == shown_name(&file.to_string_lossy())) => {
                listed.push((file.clone(), None))
            }
            Err(error) => return Err(error),
        }
    }
    let (earlier, mut uncompared, stated) = (sample.files.clone(), stated.clone(), stated.clone());
    let (related, unlisted) = tokio::task::spawn_blocking(move || relate(listed, earlier, &stated)).await??;
    let step = step(sample, &related, &unlisted, *keep_input)?;
    for (file, _) in related.iter().filter(|(_, relation)| *relation == Relation::Changed) {
        eprintln!(
            "warning: {} has changed, and takes the place of the file that {} had. If it is a further lane, list both.",
            file.display(),
            sample.name
        );
    }
    for (file, _) in related.iter().filter(|(_, it)| matches!(it, Relation::Same | Relation::New)) {
        uncompared.remove(file);
    }
    Ok((step, uncompared.into_keys().collect()))
}

/// Whether a URL among `files` now has another size than when it was `counted`.
pub(super) async fn has_changed_url(
    session: &Session<'_>,
    files: &[PathBuf],
    counted: &[InputSummary],
) -> anyhow::Result<bool> {
    for file in files.iter().filter(|file| names::is_url(file)) {
        let differs = |RemoteFile { url, bytes, .. }: &RemoteFile| {
            counted
                .iter()
                .any(|it| it.name == shown_name(url) && bytes.is_some_and(|bytes| bytes != it.bytes))
        };
        if measure(session, file).await?.iter().any(differs) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A pattern or a result's folder may stand for more files than it did.
async fn measure(session: &Session<'_>, name: &Path) -> anyhow::Result<Vec<RemoteFile>> {
    let mut given = GivenInput::of_files(&[name.into()])?;
    given.inspect(session.grid, None).await?;
    let urls = Vec::from_iter(given.names.iter().map(|name| name.display().to_string()));
    Ok(session.client.measure(&urls).await?.files)
}

/// Whether two paths may be one, as seen from two working folders.
fn may_be_one_path(one: &str, other: &str) -> bool {
    let folders =
        |path| Path::new(path).components().rev().take_while(|it| matches!(it, Component::Normal(_)));
    folders(one).zip(folders(other)).all(|(one, other)| one == other)
}

/// Each file comes with its size, if a server has told that. Also returns the earlier files that none stands for. Checksums are matched first, since two lanes' files may have one name.
fn relate(
    files: Vec<(PathBuf, Option<u64>)>,
    mut unlisted: Vec<InputSummary>,
    stated: &StatedChecksums,
) -> anyhow::Result<(Vec<Related>, Vec<InputSummary>)> {
    let (mut related, mut others) = (Vec::new(), Vec::new());
    for (file, served_bytes) in files {
        let local = LocalFile::inspect(&file).ok();
        let bytes = local.as_ref().and_then(|it| it.bytes);
        let may_be_known = unlisted.iter().any(|it| Some(it.bytes) == bytes && it.sha256.is_some());
        let checksum_of = |local: LocalFile| local.input_file().clone().held_to(stated.get(&file)).sha256();
        let checksum = local.filter(|_| may_be_known).map(checksum_of).transpose()?;
        match unlisted.iter().position(|it| checksum.is_some() && it.sha256 == checksum) {
            Some(at) => {
                unlisted.remove(at);
                related.push((file, Relation::Same));
            }
            None => others.push((file, bytes.or(served_bytes))),
        }
    }
    // Those that are where an earlier one was come first, so that no other is taken for it.
    others.sort_by_cached_key(|(file, _)| {
        unlisted.iter().all(|it| it.name != shown_name(&file.to_string_lossy()))
    });
    for (file, bytes) in others {
        let name = shown_name(&file.to_string_lossy());
        let is_remote = names::is_remote(&file);
        let is_namesake = |it: &InputSummary| without_folders(&it.name) == without_folders(&name);
        let at =
            unlisted.iter().position(|it| it.name == name).or_else(|| unlisted.iter().position(is_namesake));
        let Some(earlier) = at.map(|at| unlisted.remove(at)) else {
            related.push((file, Relation::New));
            continue;
        };
        let relation = match bytes {
            Some(bytes) if earlier.bytes != bytes || earlier.sha256.is_some() && !is_remote => {
                Relation::Changed
            }
            None if !(is_remote || file.exists() || name == names::STDIN) => Relation::Gone,
            _ => Relation::Alike,
        };
        // A sequencer gives a later run's files the same names, in another folder.
        let is_elsewhere = !may_be_one_path(&earlier.name, &name);
        let doubt = match relation {
            Relation::Changed if earlier.name != name => Some("other reads"),
            Relation::Alike if is_elsewhere => Some("no checksum to compare"),
            _ => None,
        };
        if let Some(doubt) = doubt {
            bail!(
                "{name} has the name of its {}, and {doubt}. If it is a further lane, list both files. If it takes that one's place, \
                 give --replace",
                earlier.name
            );
        }
        if relation == Relation::Gone && is_elsewhere {
            eprintln!(
                "warning: there is no {name}, so it is taken for {}, which is counted already.",
                earlier.name
            );
        }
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
            Ok(Step::CountKept([names::of_dataset(kept)].into_iter().chain(new).collect()))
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
