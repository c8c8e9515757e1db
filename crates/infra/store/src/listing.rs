//! Listing a volume's jobs, and their records and marks.
//!
//! What a listing leaves out may be erased, so one that cannot be whole fails. On a disk `object_store` would pass over any entry
//! that it fails to `lstat`.

use std::{collections::BTreeSet, fs, io, path::PathBuf};

use assay_dataflow::JobId;
use futures::TryStreamExt;
use object_store::{ObjectStore, path::Path};

use crate::{Error, volume::Volume};

impl Volume {
    pub async fn jobs(&self) -> Result<Vec<JobId>, Error> {
        if let Some(dir) = self.dir() {
            let folders = names_in(dir.into(), |kind| !kind.is_file()).await?;
            return Ok(folders.iter().filter_map(|name| name.parse().ok()).collect());
        }
        let prefixes = self.objects.list_with_delimiter(None).await?.common_prefixes;
        Ok(prefixes.iter().filter_map(|prefix| prefix.filename()?.parse().ok()).collect())
    }

    /// On a disk, `folder` must have no folders of its own.
    pub async fn paths_in(&self, folder: &str) -> Result<BTreeSet<Path>, Error> {
        if let Some(dir) = self.dir() {
            let files = names_in(dir.join(folder), |kind| !kind.is_dir()).await?;
            // `NAME#1` is a write that has not finished.
            let whole = files.iter().filter(|name| !name.contains('#'));
            return Ok(whole.map(|name| format!("{folder}/{name}").into()).collect());
        }
        Ok(self.objects.list(Some(&folder.into())).map_ok(|object| object.location).try_collect().await?)
    }
}

async fn names_in(folder: PathBuf, is_wanted: fn(fs::FileType) -> bool) -> io::Result<BTreeSet<String>> {
    let list = move || {
        let mut names = BTreeSet::new();
        let entries = match fs::read_dir(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(names),
            entries => entries?,
        };
        for entry in entries {
            match entry.and_then(|entry| Ok((entry.file_type()?, entry.file_name()))) {
                Ok((kind, name)) => names.extend(name.into_string().ok().filter(|_| is_wanted(kind))),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(names)
    };
    tokio::task::spawn_blocking(list).await.map_err(io::Error::other)?
}
