//! A fetched study: its signed manifest, and an ordinary result's folder for each sample.
//!
//! The manifest is written last, so a folder that has one is complete. A fetch that was cut off, or that of a later version which only
//! adds samples, downloads only those that are missing.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use assay_api::{Receipt, SAMPLES_FOLDER, STUDY_FILE, SignedStudy, StudySample};
use assay_commitment::NodeId;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tokio::{task::JoinSet, time::sleep};

use crate::{
    Client, Selection,
    params::RECHECK_EVERY,
    result_folder::on_every_core,
    staging::{self, Staging},
    submit::is_outage,
    verify_selection,
};

/// A small sample's time goes to round trips and to waiting for the disk.
const SAMPLES_IN_FLIGHT: usize = 8;

/// Whether `dir` is a study's folder, and not one result's. A pipeline's result may have a file of any name, but has a receipt too.
pub fn is_study(dir: &Path) -> bool {
    dir.join(STUDY_FILE).exists() && !dir.join(assay_api::RECEIPT_FILE).exists()
}

/// The genuine manifest of the study in `dir`. It says nothing yet of the samples' folders.
pub fn read_study(dir: &Path, pinned: Option<NodeId>) -> anyhow::Result<SignedStudy> {
    let path = dir.join(STUDY_FILE);
    let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    SignedStudy::decode(&bytes, pinned).with_context(|| format!("{STUDY_FILE} is not genuine"))
}

/// What a check of a study's folder found.
pub struct VerifiedStudy {
    /// The genuine manifest.
    pub signed: SignedStudy,
    /// Whether every file of every sample was there. Only a [`Selection`] lets some be absent.
    pub is_complete: bool,
    /// The files beside the study and its results, for which nothing vouches.
    pub unrelated: Vec<PathBuf>,
}

/// Checks the manifest, and each sample's result against it.
pub fn verify_study(
    dir: &Path,
    selection: &Selection,
    pinned: Option<NodeId>,
) -> anyhow::Result<VerifiedStudy> {
    let signed = read_study(dir, pinned)?;
    // A fetch may span a rotation of the grid's key. But no other grid may vouch for a sample.
    let grid =
        pinned.or(signed.by.key_changes.0.first().map(|change| change.signer)).unwrap_or(signed.by.grid_key);
    if let Some(added) = unlisted_samples(dir, &signed)?.first() {
        bail!("{} is not part of the study", added.display());
    }
    let verified = on_every_core(&signed.manifest.samples, |sample| {
        let check = || {
            let folder = dir.join(sample.folder());
            ensure!(!folder.is_symlink(), "its folder is a link, whose target could change");
            let verified = verify_selection(&folder, selection, Some(grid))?;
            check_is_of(sample, &verified.receipt.receipt)?;
            let unrelated = Vec::from_iter(verified.unrelated.iter().map(|it| sample.folder().join(it)));
            Ok((verified.files == verified.receipt.files.len(), unrelated))
        };
        check().with_context(|| format!("sample {}", sample.name))
    })?;
    let is_complete = verified.iter().all(|(is_complete, _)| *is_complete);
    let unrelated = beside_study(dir)?.into_iter().chain(verified.into_iter().flat_map(|(_, paths)| paths));
    Ok(VerifiedStudy { signed, is_complete, unrelated: unrelated.collect() })
}

fn check_is_of(sample: &StudySample, receipt: &Receipt) -> anyhow::Result<()> {
    ensure!(
        (receipt.job, receipt.root) == (sample.job, sample.root),
        "the study lists job {} with root {}, but this is job {} with root {}",
        sample.job,
        sample.root,
        receipt.job,
        receipt.root
    );
    Ok(())
}

/// What `samples/*` would take for a sample, although the manifest does not list it. That leaves hidden files out, and no sample's is.
fn unlisted_samples(dir: &Path, signed: &SignedStudy) -> anyhow::Result<Vec<PathBuf>> {
    let listed = BTreeSet::from_iter(signed.manifest.samples.iter().map(StudySample::folder));
    let folder = dir.join(SAMPLES_FOLDER);
    ensure!(!folder.is_symlink(), "{SAMPLES_FOLDER} is a link, whose target could change");
    let shown = names_in(&folder)?.into_iter().filter(|name| !name.to_string_lossy().starts_with('.'));
    Ok(shown.map(|name| Path::new(SAMPLES_FOLDER).join(name)).filter(|path| !listed.contains(path)).collect())
}

fn beside_study(dir: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let is_ours = |name: &PathBuf| [STUDY_FILE, SAMPLES_FOLDER].map(Path::new).contains(&&**name);
    Ok(names_in(dir)?.into_iter().filter(|name| !is_ours(name)).collect())
}

fn names_in(dir: &Path) -> anyhow::Result<BTreeSet<PathBuf>> {
    let names = match fs::read_dir(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        entries => entries.and_then(|entries| entries.map(|entry| Ok(entry?.file_name().into())).collect()),
    };
    names.with_context(|| format!("cannot read {}", dir.display()))
}

impl Client {
    /// Writes a study's samples, and then its manifest, to `out`. It returns the size of their files. `progress` counts samples.
    pub async fn fetch_study(
        &self,
        signed: &SignedStudy,
        selection: &Selection,
        out: &Path,
        pinned: Option<NodeId>,
        progress: &ProgressBar,
    ) -> anyhow::Result<u64> {
        let cannot_write = || format!("cannot write the study to {}", out.display());
        let staging = Staging::for_study(out).with_context(cannot_write)?;
        check_can_hold(out, signed).with_context(cannot_write)?;
        progress.set_length(signed.manifest.samples.len() as u64);
        let fetch = |sample: StudySample| {
            let (client, selection, folder) = (self.clone(), selection.clone(), out.join(sample.folder()));
            let progress = progress.clone();
            // A task of its own, since it waits for the disk. A set stops its tasks when it is dropped.
            let mut task = JoinSet::new();
            task.spawn(async move {
                let fetch = async {
                    let hidden = ProgressBar::hidden();
                    // Only a fetch that has not begun gives up in an outage.
                    let signed = loop {
                        match client.fetch_selection(sample.job, &selection, &folder, pinned, &hidden).await {
                            Err(why) if is_outage(&why) && progress.position() > 0 => {
                                sleep(RECHECK_EVERY).await
                            }
                            fetched => break fetched?,
                        }
                    };
                    check_is_of(&sample, &signed.receipt)?;
                    anyhow::Ok(
                        selection.apply(&signed.files)?.iter().map(|file| file.piece.bytes).sum::<u64>(),
                    )
                };
                fetch.await.with_context(|| format!("sample {}", sample.name))
            });
            async move { task.join_next().await.expect("it has one task")? }
        };
        let fetched =
            stream::iter(signed.manifest.samples.clone()).map(fetch).buffer_unordered(SAMPLES_IN_FLIGHT);
        let sizes: Vec<u64> = fetched.inspect_ok(|_| progress.inc(1)).try_collect().await?;
        staging.replace_file(STUDY_FILE, &signed.encode()).with_context(cannot_write)?;
        Ok(sizes.iter().sum())
    }
}

/// Nothing that is there already is ever replaced, apart from the manifest of a version that this one only adds to.
fn check_can_hold(out: &Path, signed: &SignedStudy) -> anyhow::Result<()> {
    let (new, advice) = (&signed.manifest, "name a new folder, or empty this one");
    if is_study(out) {
        let old = read_study(out, None)?.manifest;
        let jobs = BTreeSet::from_iter(new.samples.iter().map(|sample| (&sample.name, sample.job)));
        ensure!(old.id == new.id, "it has another study: {advice}");
        if let Some(sample) = old.samples.iter().find(|it| !jobs.contains(&(&it.name, it.job))) {
            bail!(
                "it has version {}, whose sample {} is not that of version {}: {advice}",
                old.version,
                sample.name,
                new.version
            );
        }
    } else {
        ensure!(beside_study(out)?.iter().all(|name| staging::is_partial(name)), "it is not empty: {advice}");
    }
    ensure!(unlisted_samples(out, signed)?.is_empty(), "it has samples that this version lacks: {advice}");
    Ok(())
}
