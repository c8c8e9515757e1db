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
use assay_protocol::stamp;

/// Holds the grid's first key: twice, so that damage does not look like another grid.
pub(crate) const FILE_NAME: &str = "GRID";

/// Fails if the folder is another grid's. One that names no grid is new, or of release 0.3, or its name is damaged. It is taken
/// to be ours, unless it is older than the grid.
pub(crate) fn claim(dir: &Path, grid: NodeId, first_format: Option<u32>) -> anyhow::Result<()> {
    let path = dir.join(FILE_NAME);
    let text = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        found => found?,
    };
    let lines = str::from_utf8(&text).ok().and_then(|text| text.trim().split_once('\n'));
    if let Some(owner) = lines.and_then(|(key, again)| key.parse::<NodeId>().ok().filter(|_| key == again)) {
        ensure!(
            owner == grid,
            "it holds the store of another grid, {owner}, and these settings are for {grid}. If that grid is no longer \
             needed, move this folder away, and start again"
        );
        return Ok(());
    }
    let stamp = fs::read(dir.join("store").join(stamp::FILE_NAME)).ok();
    ensure!(
        first_format.is_none() || !stamp::is_of_release_0_3(stamp.as_deref()),
        "it holds the store of another grid: release 0.3 wrote it, and a later one created this grid. If that grid is no \
         longer needed, move this folder away, and start again"
    );
    let named = File::create(path)
        .and_then(|mut file| writeln!(file, "{grid}\n{grid}").and_then(|()| file.sync_all()));
    // A notary whose disk is full must still start, and serve what it has. The next start tries again.
    if let Err(error) = named {
        tracing::warn!(%error, "cannot write the grid's name into the notary's folder");
    }
    Ok(())
}
