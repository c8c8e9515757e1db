//! Taking in the other stores that lie in a notary's folder, before it starts.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use assay_protocol::stamp;
use assay_store::{Error, OpenError, Store};

use crate::Config;

/// A store gets this name while it is being deleted, so that a crash leaves no half of it under its own.
const DONE: &str = "taken-in.deleting";

impl Config {
    /// What lies in [`INCOMING`](Self::INCOMING). With a bucket, also the disk's own store, as a backup from before the move has it.
    pub fn stores_to_take_in(&self) -> anyhow::Result<Vec<PathBuf>> {
        let (mut stores, own) = (entries(&self.dir.join(Self::INCOMING))?, self.dir.join("store"));
        if self.store.is_some()
            && own.join(stamp::FILE_NAME).exists()
            && entries(&own)?.iter().any(|job| job.is_dir())
        {
            stores.push(own);
        }
        Ok(stores)
    }
}

fn entries(dir: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let listed = fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> = match listed {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        listed => listed.with_context(|| format!("cannot read {}", dir.display()))?,
    };
    // The folder may be a disk of its own.
    paths.retain(|path| !path.ends_with("lost+found") && !path.ends_with(DONE));
    Ok(paths)
}

/// Copies those stores into ours, and deletes each once that is done.
pub(crate) async fn take_in(store: &Store, config: &Config) -> anyhow::Result<()> {
    for parent in [config.dir.clone(), config.dir.join(Config::INCOMING)] {
        fs::remove_dir_all(parent.join(DONE)).ok();
    }
    let stores = config.stores_to_take_in()?;
    if !stores.is_empty() {
        match store.begin_taking_in().await {
            Ok(()) | Err(Error::Full) => {}
            Err(error) => return Err(error).context("cannot tell the other notaries that a store is coming"),
        }
    }
    for dir in stores {
        let failed = || format!("cannot copy {} into the store", dir.display());
        // Whatever else lies there is not ours to delete.
        ensure!(
            dir.join(stamp::FILE_NAME).try_exists().with_context(failed)?,
            "{} is no store, since it has no FORMAT file. Unpack it again, or move it away",
            dir.display()
        );
        tracing::info!(?dir, "copying a store into this notary's, before it starts");
        match store.take_in(&dir).await {
            Ok(0) => delete(&dir),
            Ok(damaged) => tracing::error!(
                ?dir,
                damaged,
                "some objects are damaged, so the folder is kept; the rest are copied. Move it away before the next backup"
            ),
            // Only a notary that runs can free a bucket. Our mark stays, since what it lacks may be here.
            Err(OpenError::Unavailable(Error::Full)) if config.store.is_some() => {
                tracing::error!(
                    ?dir,
                    "the bucket is full, so the folder is kept. Make room, or move the folder away if the bucket has lost \
                     nothing, and restart this notary"
                );
                return Ok(());
            }
            Err(error) => return Err(error).with_context(failed),
        }
    }
    let notaries: Vec<_> = config.roster.notaries.iter().map(|member| member.peer.id).collect();
    store.end_taking_in(&notaries).await.context("cannot use the store")
}

fn delete(dir: &Path) {
    let done = dir.with_file_name(DONE);
    if let Err(error) = fs::rename(dir, &done).and_then(|()| fs::remove_dir_all(&done)) {
        tracing::error!(?dir, %error, "the folder is copied, but cannot be deleted. Remove it before the next backup");
    }
}
