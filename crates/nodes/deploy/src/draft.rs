//! Changing many files of the operator's folder, all or none.
//!
//! They are written to a subfolder, where a failure leaves no trace. One rename then commits them, and they are moved to their
//! places, which needs next to no room. If that is cut short, the next command finishes it.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// No host has such a name.
const DRAFT: &str = "+draft";
const COMMITTED: &str = "+committed";
const HOSTS: &str = "+hosts.toml";

/// Files that are not yet part of the folder. Dropping it discards them.
pub struct Draft {
    folder: PathBuf,
    /// Committed with the files.
    pub hosts: ChangedHosts,
}

/// The hosts that a change adds and removes, by the names of their folders.
#[derive(Default, Serialize, Deserialize)]
pub struct ChangedHosts {
    pub added: Vec<String>,
    pub removed: Vec<String>,
}

impl Draft {
    /// Discards any draft that a crash has left.
    pub fn begin(folder: &Path) -> Result<Self> {
        let old = folder.join(DRAFT);
        match fs::remove_dir_all(&old) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(error).with_context(|| format!("nothing was changed: cannot delete {}", old.display()))
            }
            _ => Ok(Self { folder: folder.to_owned(), hosts: ChangedHosts::default() }),
        }
    }

    /// Only its owner can read the file.
    pub fn write(&self, name: &str, text: &str) -> Result<()> {
        let path = self.folder.join(DRAFT).join(name);
        let write = |dir: &Path| -> io::Result<()> {
            fs::create_dir_all(dir)?;
            let mut file = tempfile::NamedTempFile::new_in(dir)?;
            file.write_all(text.as_bytes())?;
            file.persist(&path)?.sync_all()?;
            sync(dir)
        };
        write(&path.with_file_name("")).with_context(|| {
            format!("nothing was changed: cannot write {}", self.folder.join(name).display())
        })
    }

    /// Makes the change.
    pub fn commit(self) -> Result<()> {
        self.write(HOSTS, &toml::to_string(&self.hosts)?)?;
        fs::rename(self.folder.join(DRAFT), self.folder.join(COMMITTED))
            .with_context(|| format!("nothing was changed: cannot write in {}", self.folder.display()))?;
        finish(&self.folder).map(drop)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(self.folder.join(DRAFT));
    }
}

/// Puts the files of a committed change in their places, if there is one, and returns what it did to the hosts.
pub fn finish(folder: &Path) -> Result<Option<ChangedHosts>> {
    let committed = folder.join(COMMITTED);
    // The list of hosts goes last, so without it nothing is left to do.
    if !committed.join(HOSTS).try_exists()? {
        _ = fs::remove_dir(&committed);
        return Ok(None);
    }
    let finish = || {
        sync(folder)?;
        let hosts: ChangedHosts = toml::from_str(&fs::read_to_string(committed.join(HOSTS))?)?;
        move_files(&committed, folder)?;
        for host in hosts.removed.iter().map(|host| folder.join(host)).filter(|host| host.exists()) {
            fs::remove_dir_all(&host).with_context(|| format!("cannot delete {}", host.display()))?;
        }
        fs::remove_dir_all(&committed)?;
        sync(folder)?;
        anyhow::Ok(Some(hosts))
    };
    finish().context(
        "the change is made, but not all its files are in place. Install nothing, and run the command again",
    )
}

fn move_files(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to).with_context(|| format!("cannot make {}", to.display()))?;
    for entry in fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()? {
        let place = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            move_files(&entry.path(), &place)?;
            fs::remove_dir(entry.path())?;
        } else if entry.file_name() != HOSTS {
            fs::rename(entry.path(), &place).with_context(|| format!("cannot write {}", place.display()))?;
        }
    }
    Ok(sync(to)?)
}

fn sync(dir: &Path) -> io::Result<()> {
    // Windows cannot open a folder, and journals names by itself.
    if cfg!(unix) { File::open(dir)?.sync_all() } else { Ok(()) }
}
