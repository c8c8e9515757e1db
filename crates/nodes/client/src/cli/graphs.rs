//! Opens the folders of k-mer results that a command is given.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use assay_api::{SAMPLES_FOLDER, StudyManifest, StudySample};
use assay_commitment::NodeId;

use super::{connect::GridKeyArgs, output::count};
use crate::{study_folder::is_study, verify::KmerResultChecker};

#[derive(clap::Args, Clone, Copy)]
pub struct FolderArgs {
    /// Read a folder that has neither receipt.json nor origin.json, so that damage would not be noticed
    #[arg(long)]
    unchecked: bool,
}

impl FolderArgs {
    pub(super) fn admit(self, checker: KmerResultChecker) -> anyhow::Result<KmerResultChecker> {
        ensure!(
            self.unchecked || checker.has_listing(),
            "{} has neither receipt.json nor origin.json, so its counts cannot be checked. Fetch or make it again. To read it as \
             it is, give --unchecked",
            checker.dir.display()
        );
        Ok(checker)
    }
}

#[derive(clap::Args)]
pub(super) struct LackingArgs {
    /// For a study, leave out the samples that have no result. Without this, such a study is refused
    #[arg(long)]
    allow_lacking: bool,
}

impl LackingArgs {
    /// A sample that is left out must not be taken for one that has nothing.
    pub fn check(&self, study: &StudyManifest) -> anyhow::Result<()> {
        ensure!(!study.samples.is_empty(), "no sample of this study has a result");
        if !study.lacking.is_empty() {
            let names = Vec::from_iter(study.lacking.iter().map(|sample| format!("{:?}", sample.name)));
            let lacking =
                format!("{} with no result: {}", count(names.len() as u64, "sample"), names.join(", "));
            ensure!(
                self.allow_lacking,
                "this would leave out {lacking}. If that is meant, give --allow-lacking"
            );
            eprintln!("warning: this leaves out {lacking}");
        }
        Ok(())
    }
}

pub(super) fn open_graph(
    dir: &Path,
    pinned: Option<NodeId>,
    folders: FolderArgs,
) -> anyhow::Result<KmerResultChecker> {
    ensure!(
        !is_study(dir),
        "{0} is a study, and not one result. Its samples are in {0}/{SAMPLES_FOLDER}",
        dir.display()
    );
    ensure!(dir.is_dir(), "there is no folder {}; `assay job fetch` writes one", dir.display());
    let checker = KmerResultChecker::open(dir, pinned)?;
    ensure!(
        dir.join("summary.json").exists() && dir.join("graph").exists(),
        "{} lacks summary.json or graph/. This needs a whole k-mer result: fetch one without --only, into a new folder",
        dir.display()
    );
    checker.check_all_of("summary.json")?;
    folders.admit(checker)
}

/// Refuses a folder that is named twice, by whatever path.
pub(super) fn open_each(
    dirs: &[PathBuf],
    pin: &GridKeyArgs,
    folders: FolderArgs,
) -> anyhow::Result<Vec<KmerResultChecker>> {
    let pinned = pin.grid_key()?;
    let mut seen = BTreeSet::new();
    let mut checkers = Vec::new();
    for dir in dirs {
        checkers.push(open_graph(dir, pinned, folders)?);
        ensure!(seen.insert(dir.canonicalize()?), "{} is given twice", dir.display());
    }
    Ok(checkers)
}

/// Refuses any result but the one that the study in `dir` lists for this sample.
pub(super) fn open_sample(
    dir: &Path,
    sample: &StudySample,
    pinned: Option<NodeId>,
) -> anyhow::Result<KmerResultChecker> {
    let folder = dir.join(sample.folder());
    // A folder with no receipt is refused below, whatever the flags.
    let checker = open_graph(&folder, pinned, FolderArgs { unchecked: true })?;
    ensure!(
        checker.signed_as == Some((sample.job, sample.root)),
        "{} is not the result that the study lists for that sample; fetch the study again, into a new folder",
        folder.display()
    );
    Ok(checker)
}

/// A name that a stranger may have signed must stay in its cell, and must not be able to control a terminal.
pub(super) fn as_cell(name: &str) -> String {
    name.replace(char::is_control, " ")
}

/// R, pandas and spreadsheets would take a bare quotation mark for the start of a cell that runs on over tabs and lines.
pub(super) fn quoted_for_tsv(cell: &str) -> String {
    if cell.contains('"') { format!("\"{}\"", cell.replace('"', "\"\"")) } else { cell.into() }
}
