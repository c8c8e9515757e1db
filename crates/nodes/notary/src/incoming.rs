//! Taking in the other stores that lie in a notary's folder, before it starts.
//!
//! A copy of the bucket may lack what a notary took in later. So a host is not saved while it has such a store, and the notary
//! deletes that only once it has ended any backup that is open.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use anyhow::{Context, ensure};
use assay_protocol::{Ask, Reply, stamp};
use assay_store::{Error, OpenError, Store};

use crate::{Config, lock_idle_store, notary::Notary};

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A store gets this name while it is being deleted, so that a crash leaves no half of it under its own.
const DONE: &str = "taken-in.deleting";
/// In `incoming`: the bucket's copy, for a move to disks. Settings that still name the bucket must not use it up.
const TO_DISKS: &str = "to-disks";
/// In a store on disk: how often the grid's store had moved when this one was last in use.
const MOVES: &str = "MOVES";

impl Config {
    /// What lies in [`INCOMING`](Self::INCOMING). With a bucket, also the disk's own store, as a backup from before the move has it.
    pub fn stores_to_take_in(&self) -> anyhow::Result<Vec<PathBuf>> {
        let (mut stores, own) = (entries(&self.dir.join(Self::INCOMING))?, self.dir.join("store"));
        stores.retain(|dir| self.store.is_none() || !dir.ends_with(TO_DISKS));
        if self.store.is_some()
            && moves_of(&own)? <= self.store_moves.unwrap_or(0)
            && own.join(stamp::FILE_NAME).try_exists()?
            && entries(&own)?.iter().any(|entry| is_job(entry))
        {
            stores.push(own);
        }
        Ok(stores)
    }
}

fn is_job(entry: &Path) -> bool {
    entry.file_name().is_some_and(assay_store::is_job_folder)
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
    paths.retain(|path| {
        !path.ends_with("lost+found") && !path.ends_with(DONE) && !path.ends_with(Config::RESTORE_DRAFT)
    });
    let is_replaced = |name: &std::ffi::OsStr| name.to_string_lossy().starts_with(Config::BEFORE_RESTORE);
    paths.retain(|path| !path.file_name().is_some_and(is_replaced));
    Ok(paths)
}

/// The stores that have gone into the bucket whole, and are still to be deleted.
pub(crate) struct TakenIn {
    whole: Vec<PathBuf>,
    own: PathBuf,
    /// Keeps other notaries out of `own`, if that is to be emptied.
    own_lock: Option<fs::File>,
}

/// Copies those stores into ours. On a disk, each is deleted at once. With a bucket, [`Notary::finish_take_in`] must follow.
pub(crate) async fn take_in(store: &Store, config: &Config) -> anyhow::Result<Option<TakenIn>> {
    for parent in [config.dir.clone(), config.dir.join(Config::INCOMING)] {
        fs::remove_dir_all(parent.join(DONE)).ok();
    }
    // We hold the folder's lock, so a draft is that of a restore which was interrupted.
    for parent in ["", "store", Config::INCOMING] {
        let draft = config.dir.join(parent).join(Config::RESTORE_DRAFT);
        if fs::remove_dir_all(&draft).is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            tracing::warn!(
                ?draft,
                "an interrupted restore has left this folder, which takes room; delete it as root"
            );
        }
    }
    // A notary whose disk is full must still start.
    if let Err(error) = note_moves(config) {
        tracing::warn!(%error, "cannot note in the store how often it has moved");
    }
    let stores = config.stores_to_take_in()?;
    let own = config.dir.join("store");
    let own_lock = if stores.contains(&own) { lock_idle_store(&own)? } else { None };
    let mut taken_in =
        (config.store.is_some() && !stores.is_empty()).then(|| TakenIn { whole: Vec::new(), own, own_lock });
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
            Ok(0) => match &mut taken_in {
                Some(taken_in) => taken_in.whole.push(dir),
                None => report(&dir, delete(&dir)),
            },
            Ok(damaged) => tracing::error!(
                ?dir,
                damaged,
                "some objects are damaged, so the folder is kept; the rest are copied. Move it away before the next backup. \
                 If its disk gave read errors, nothing is called lost until you have mended or moved it, and restarted this notary"
            ),
            // Only a notary that runs can free a bucket.
            Err(OpenError::Unavailable(Error::Full)) if config.store.is_some() => {
                tracing::error!(
                    ?dir,
                    "the bucket is full, so the folder is kept. Make room, or move the folder away if the bucket has lost \
                     nothing, and restart this notary"
                );
                store.note_unfinished_take_in();
                break;
            }
            Err(error) => return Err(error).with_context(failed),
        }
    }
    Ok(taken_in)
}

impl Notary {
    /// Ends the backup that is open, if any, and then deletes the stores.
    pub async fn finish_take_in(&self, taken_in: Option<TakenIn>) {
        let Some(TakenIn { whole, own, own_lock }) = taken_in else { return };
        loop {
            match self.asker.ask(&Ask::Backup).await {
                Ok(Reply::Backup(None)) => break,
                Ok(Reply::Backup(Some(open))) => {
                    if let Ok(Reply::Noted) = self.asker.ask(&Ask::SpoiledBackup(open.id)).await {
                        tracing::warn!(open.id, "the backup may lack what was just copied, and is given up");
                        break;
                    }
                }
                _ => {}
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
        let delete_all = move || {
            for dir in whole {
                report(&dir, if dir == own { empty(&dir) } else { delete(&dir) });
            }
            drop(own_lock);
        };
        tokio::task::spawn_blocking(delete_all).await.ok();
        self.is_finishing_take_in.store(false, Relaxed);
    }
}

/// Of a link, only the link goes. It may lead to the operator's backup.
fn delete(dir: &Path) -> anyhow::Result<()> {
    if let Ok(target) = fs::read_link(dir) {
        tracing::warn!(?target, "this store is copied, and is kept, since `incoming` had only a link to it");
    }
    let done = dir.with_file_name(DONE);
    Ok(fs::rename(dir, &done).and_then(|()| fs::remove_dir_all(&done))?)
}

/// The notary's own store may be a link or a mount point, and its disk may hold other files. What a crash leaves is still a store.
fn empty(own: &Path) -> anyhow::Result<()> {
    for job in entries(own)?.into_iter().filter(|entry| is_job(entry)) {
        fs::remove_dir_all(job)?;
    }
    fs::remove_file(own.join(MOVES)).ok();
    fs::remove_file(own.join(assay_store::LOCK_FILE)).ok();
    // Format 3 kept this file.
    fs::remove_file(own.join("RETENTION")).ok();
    fs::remove_file(own.join(stamp::FILE_NAME))?;
    // Only a plain folder goes.
    fs::remove_dir(own).ok();
    Ok(())
}

fn report(dir: &Path, deleted: anyhow::Result<()>) {
    if let Err(error) = deleted {
        tracing::error!(?dir, %error, "the folder is copied, but cannot be deleted. Remove it before the next backup");
    }
}

#[cfg(test)]
mod tests {
    use assay_commitment::{Hash, SecretKey};
    use assay_dataflow::JobId;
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
        fs::create_dir_all(dir.path().join(format!("store/{}", JobId(1)))).unwrap();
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
