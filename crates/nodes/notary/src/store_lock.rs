//! One notary to a store. Two whose `store` leads to one folder would count each file as two copies.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, bail};
use assay_protocol::stamp;
use assay_store::LOCK_FILE;
use tokio::{task::spawn_blocking, time::sleep};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The lock on a store's folder.
pub struct StoreLock {
    dir: PathBuf,
    file: Option<File>,
    stamped: Option<SystemTime>,
}

impl StoreLock {
    /// Fails if another notary has it.
    pub fn new(dir: PathBuf) -> anyhow::Result<Self> {
        fs::create_dir_all(&dir).ok();
        Ok(Self { stamped: stamped(&dir), file: take(&dir)?, dir })
    }

    /// Returns only if the store has been replaced, and another notary has got there first.
    pub async fn keep(mut self) -> anyhow::Result<()> {
        loop {
            sleep(LOOK_EVERY).await;
            self.follow_stamp().await?;
        }
    }

    /// A store that is emptied or mounted over has lost its lock, and shows that by another stamp. Waiting for that stamp keeps us
    /// from writing to a folder that is still being deleted.
    async fn follow_stamp(&mut self) -> anyhow::Result<()> {
        let dir = self.dir.clone();
        let (stamped, dir) = spawn_blocking(move || (stamped(&dir), dir)).await?;
        if stamped.is_some() && stamped != self.stamped {
            self.stamped = stamped;
            let old = self.file.take();
            let take_again = move || {
                // It may be the same file, which we could not lock twice.
                old.map(|old| old.unlock());
                take(&dir)
            };
            self.file = spawn_blocking(take_again).await??;
        }
        Ok(())
    }
}

/// Keeps notaries out of the store in `dir` while it is replaced or emptied, until the file is dropped. It fails if one is at work
/// there. It writes nothing, since it may run as root.
pub fn lock_idle_store(dir: &Path) -> anyhow::Result<Option<File>> {
    let file = match File::open(dir.join(LOCK_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file.with_context(|| format!("cannot read {}", dir.join(LOCK_FILE).display()))?,
    };
    if let Err(fs::TryLockError::WouldBlock) = file.try_lock_shared() {
        bail!(
            "another notary keeps its store in {}, and would lose it: stop that one, or give this one a folder of its own",
            dir.canonicalize().as_deref().unwrap_or(dir).display()
        );
    }
    Ok(Some(file))
}

fn stamped(dir: &Path) -> Option<SystemTime> {
    fs::metadata(dir.join(stamp::FILE_NAME)).and_then(|stamp| stamp.modified()).ok()
}

/// A disk that is full, or has no locks, must not keep a notary from working.
fn take(dir: &Path) -> anyhow::Result<Option<File>> {
    let Ok(file) = File::options().append(true).create(true).open(dir.join(LOCK_FILE)) else {
        return Ok(None);
    };
    if let Err(fs::TryLockError::WouldBlock) = file.try_lock() {
        bail!(
            "another notary keeps its store in {}, so their copies would be one: give this one an empty folder of its own",
            dir.canonicalize().as_deref().unwrap_or(dir).display()
        );
    }
    Ok(Some(file))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_store_that_was_emptied_is_locked_again_once_it_has_a_stamp() {
        let folder = tempfile::tempdir().unwrap();
        let dir = folder.path();
        let mut lock = StoreLock::new(dir.into()).unwrap();
        fs::remove_file(dir.join(LOCK_FILE)).unwrap();
        lock.follow_stamp().await.unwrap();
        assert!(!dir.join(LOCK_FILE).exists());
        fs::write(dir.join(stamp::FILE_NAME), "").unwrap();
        lock.follow_stamp().await.unwrap();
        assert!(StoreLock::new(dir.into()).is_err());

        // A migration changes the stamp alone.
        lock.stamped = None;
        lock.follow_stamp().await.unwrap();
        assert!(StoreLock::new(dir.into()).is_err());
    }
}
