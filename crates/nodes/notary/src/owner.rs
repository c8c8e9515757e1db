//! The name of the grid that a notary's folder belongs to.
//!
//! Nothing in the store says so. A notary on another grid's disk would mix its objects with that grid's, and keep those for
//! ever, since its own ledger has never heard of them.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use anyhow::ensure;
use assay_commitment::NodeId;

/// Holds the grid's first key.
pub(crate) const FILE_NAME: &str = "GRID";

/// Fails if the folder is another grid's. One that names no grid is new, or of release 0.3, or its name is damaged. It is taken
/// to be ours.
pub(crate) fn claim(dir: &Path, grid: NodeId) -> anyhow::Result<()> {
    let path = dir.join(FILE_NAME);
    let text = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        found => found?,
    };
    if let Ok(owner) = String::from_utf8_lossy(&text).trim().parse::<NodeId>() {
        ensure!(
            owner == grid,
            "it holds the store of another grid, {owner}, and these settings are for {grid}. If that grid is no longer \
             needed, empty the folder. Otherwise use another"
        );
        return Ok(());
    }
    let named =
        File::create(path).and_then(|mut file| writeln!(file, "{grid}").and_then(|()| file.sync_all()));
    // A notary whose disk is full must still start, and serve what it has. The next start tries again.
    if let Err(error) = named {
        tracing::warn!(%error, "cannot write the grid's name into the notary's folder");
    }
    Ok(())
}
