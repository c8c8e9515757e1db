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
/// In a store on disk: how often the grid's store had moved when this one was last in use.
const MOVES: &str = "MOVES";

impl Config {
    /// What lies in [`INCOMING`](Self::INCOMING). With a bucket, also the disk's own store, as a backup from before the move has it.
    pub fn stores_to_take_in(&self) -> anyhow::Result<Vec<PathBuf>> {
        let (mut stores, own) = (entries(&self.dir.join(Self::INCOMING))?, self.dir.join("store"));
        if self.store.is_some()
            && moves_of(&own)? <= self.store_moves.unwrap_or(0)
            && own.join(stamp::FILE_NAME).exists()
            && entries(&own)?.iter().any(|job| job.is_dir())
        {
            stores.push(own);
        }
        Ok(stores)
    }
}

/// Settings that know of fewer moves are old, and their bucket is one that the grid has left for this very store.
fn moves_of(store: &Path) -> anyhow::Result<u32> {
    match fs::read_to_string(store.join(MOVES)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        // A crash may have cut it short, and then the store is best left alone.
        text => Ok(text.context("cannot read the store")?.parse().unwrap_or(u32::MAX)),
    }
}

fn note_moves(config: &Config) -> anyhow::Result<()> {
    let (own, moves) = (config.dir.join("store"), config.store_moves.unwrap_or(0));
    let noted = moves_of(&own)?;
    if config.store.is_none() && moves > 0 && (noted < moves || noted == u32::MAX) {
        fs::write(own.join(MOVES), moves.to_string())?;
        fs::File::options().write(true).open(own.join(MOVES))?.sync_all()?;
    }
    Ok(())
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
    // A notary whose disk is full must still start.
    if let Err(error) = note_moves(config) {
        tracing::warn!(%error, "cannot note in the store how often it has moved");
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

#[cfg(test)]
mod tests {
    use assay_commitment::{Hash, SecretKey};
    use assay_protocol::Roster;

    use super::*;

    #[test]
    fn a_disks_store_goes_to_a_bucket_only_if_the_settings_are_newer_than_its_last_use() {
        let (dir, key) = (tempfile::tempdir().unwrap(), SecretKey::from_bytes([0; 32]));
        let (roster, address) = (Roster::new(key.id(), Vec::new(), Vec::new()), ([127, 0, 0, 1], 1).into());
        let on_disk = Config {
            store_moves: Some(2),
            ..Config::new(key, Hash([0; 32]), dir.path().into(), address, address, roster)
        };
        fs::create_dir_all(dir.path().join("store/job")).unwrap();
        fs::write(dir.path().join("store").join(stamp::FILE_NAME), "").unwrap();
        note_moves(&on_disk).unwrap();
        let taken_in = |moves| {
            let config =
                Config { store: Some(Default::default()), store_moves: Some(moves), ..on_disk.clone() };
            config.stores_to_take_in().unwrap().len()
        };
        assert_eq!([1, 3].map(taken_in), [0, 1]);
    }
}
