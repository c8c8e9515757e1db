//! Opens the folders of k-mer results that a command is given.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::ensure;

use super::connect::GridKeyArgs;
use crate::verify::KmerResultChecker;

pub(super) fn open_graph(dir: &Path, pin: &GridKeyArgs) -> anyhow::Result<KmerResultChecker> {
    ensure!(dir.is_dir(), "there is no folder {}; `assay job fetch` writes one", dir.display());
    let checker = KmerResultChecker::open(dir, pin.grid_key()?)?;
    ensure!(
        dir.join("summary.json").exists() && dir.join("graph").exists(),
        "{} lacks summary.json or graph/. This needs a whole k-mer result: fetch one without --only, into a new folder",
        dir.display()
    );
    checker.check_all_of("summary.json")?;
    Ok(checker)
}

/// Refuses a folder that is named twice, by whatever path.
pub(super) fn open_each(dirs: &[PathBuf], pin: &GridKeyArgs) -> anyhow::Result<Vec<KmerResultChecker>> {
    let mut seen = BTreeSet::new();
    let mut checkers = Vec::new();
    for dir in dirs {
        checkers.push(open_graph(dir, pin)?);
        ensure!(seen.insert(dir.canonicalize()?), "{} is given twice", dir.display());
    }
    Ok(checkers)
}
