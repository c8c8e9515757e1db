//! The worker's folder, which is also how commands reach the running daemon.
//!
//! A command leaves a [`Note`] there, and the daemon looks several times a second. That needs no port or socket,
//! works alike on every system, and lets a pause outlast a restart.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use assay_commit::{Hash, SecretKey};
use assay_protocol::Invitation;
use tempfile::NamedTempFile;

use crate::report::Report;

pub struct Home(PathBuf);

#[derive(Clone, Copy)]
pub enum Note {
    Paused,
    Leave,
    /// The daemon takes it down once it has written a fresh report.
    StatusWanted,
}

impl Home {
    pub fn new(dir: &Path) -> Self {
        Self(dir.to_owned())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Holds the folder until the file is dropped or the process dies. `None` if a daemon holds it already.
    pub fn lock(&self) -> io::Result<Option<File>> {
        fs::create_dir_all(&self.0)?;
        let file = File::options().create(true).write(true).truncate(false).open(self.0.join("lock"))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    pub fn is_running(&self) -> io::Result<bool> {
        Ok(self.0.join("lock").exists() && self.lock()?.is_none())
    }

    pub fn key(&self) -> io::Result<SecretKey> {
        key_at(&self.0.join("key"))
    }

    pub fn invitation(&self) -> Option<Invitation> {
        fs::read_to_string(self.0.join("invitation")).ok()?.parse().ok()
    }

    pub fn save_invitation(&self, invitation: &Invitation) -> io::Result<()> {
        save(&self.0.join("invitation"), format!("{invitation}\n").as_bytes(), false)
    }

    pub fn report(&self) -> io::Result<Report> {
        Ok(serde_json::from_slice(&fs::read(self.0.join("status.json"))?)?)
    }

    pub fn save_report(&self, report: &Report) -> io::Result<()> {
        save(&self.0.join("status.json"), &serde_json::to_vec(report)?, false)
    }

    pub fn has(&self, note: Note) -> bool {
        self.note(note).exists()
    }

    pub fn post(&self, note: Note) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        File::create(self.note(note)).map(drop)
    }

    pub fn take_down(&self, note: Note) -> io::Result<()> {
        unless_absent(fs::remove_file(self.note(note)))
    }

    /// Deletes all job data. The key stays, and with it the worker's standing.
    pub fn clear(&self) -> io::Result<()> {
        ["shelf", "scratch"].iter().try_for_each(|name| unless_absent(fs::remove_dir_all(self.0.join(name))))
    }

    fn note(&self, note: Note) -> PathBuf {
        self.0.join(match note {
            Note::Paused => "paused",
            Note::Leave => "leave",
            Note::StatusWanted => "status-wanted",
        })
    }
}

/// The key in this file, in hexadecimal. It is made if there is none.
pub fn key_at(path: &Path) -> io::Result<SecretKey> {
    let damaged = |_| io::Error::other(format!("{} is damaged; delete it to get a new key", path.display()));
    match fs::read(path) {
        Ok(text) => Ok(SecretKey::from_bytes(
            String::from_utf8_lossy(&text).trim().parse::<Hash>().map_err(damaged)?.0,
        )),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let seed = Hash(rand::random());
            save(path, format!("{seed}\n").as_bytes(), true).map(|()| SecretKey::from_bytes(seed.0))
        }
        Err(error) => Err(error),
    }
}

/// Replaces a file in one step, with one that only its owner can read.
fn save(path: &Path, bytes: &[u8], durably: bool) -> io::Result<()> {
    let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
    fs::create_dir_all(dir)?;
    let mut file = NamedTempFile::new_in(dir)?;
    file.write_all(bytes)?;
    if durably {
        file.as_file().sync_all()?;
    }
    Ok(file.persist(path).map(drop)?)
}

fn unless_absent(removed: io::Result<()>) -> io::Result<()> {
    removed.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_keeps_its_key_and_admits_one_daemon() {
        let dir = tempfile::tempdir().unwrap();
        let home = Home::new(&dir.path().join("worker"));
        assert!(!home.is_running().unwrap());
        let (lock, key) = (home.lock().unwrap().unwrap(), home.key().unwrap());
        assert!(home.is_running().unwrap());
        drop(lock);
        assert!(!home.is_running().unwrap());

        home.clear().unwrap();
        assert_eq!(home.key().unwrap().id(), key.id());
    }
}
