//! Noticing that a store has gone away while it is being saved, as when its disk drops out.
//!
//! A file that is listed and then not found is taken for garbage. That holds only while the store is there, which its stamp shows.

use std::{
    fs::{self, File, Metadata},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use assay_protocol::stamp;

/// The default watches nothing.
#[derive(Default)]
pub(crate) struct StoreWatch {
    /// It is kept open, so that no new file gets its number.
    stamp: Option<(PathBuf, File)>,
    has_been_away: bool,
}

impl StoreWatch {
    pub fn begin(store: &Path) -> Result<Self> {
        let path = store.join(stamp::FILE_NAME);
        let file = File::open(&path)
            .with_context(|| format!("cannot read {}: is its disk mounted?", path.display()))?;
        Ok(Self { stamp: Some((path, file)), has_been_away: false })
    }

    /// Call it after each file and folder, since a disk may be back by the end.
    pub fn look(&mut self) {
        if let Some((path, file)) = &self.stamp {
            let is_there =
                matches!((file.metadata(), fs::metadata(path)), (Ok(then), Ok(now)) if is_same(&then, &now));
            self.has_been_away |= !is_there;
        }
    }

    pub fn check(&self) -> Result<()> {
        ensure!(
            !self.has_been_away,
            "the store went away, or was replaced, while it was being saved. Check its disk, let the grid settle, and try again"
        );
        Ok(())
    }
}

#[cfg(unix)]
fn is_same(one: &Metadata, other: &Metadata) -> bool {
    use std::os::unix::fs::MetadataExt;
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

#[cfg(not(unix))]
fn is_same(one: &Metadata, other: &Metadata) -> bool {
    one.modified().ok() == other.modified().ok()
}
