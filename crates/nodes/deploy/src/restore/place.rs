//! Replacing the contents of a node's folder.
//!
//! The folder itself stays, since it may be a link or a mount point. So may a notary's `store` and `incoming`. Each disk therefore
//! gets its own draft, and keeps its own earlier files, and nothing is copied between disks.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use assay_protocol::stamp;
use tempfile::TempDir;

use super::NOT_RESTORED;
use crate::host_settings::is_there;

const DRAFT: &str = assay_notary::Config::RESTORE_DRAFT;
const NO_FILE: &str = "restoring.probe";
const KEPT_PREFIX: &str = assay_notary::Config::BEFORE_RESTORE;
/// The notary's lock, which we hold.
const LOCK: &str = "lock";
const STORE: &str = "store";
/// What a store has beside its jobs' folders. Format 3 kept the last.
const STORE_FILES: [&str; 3] = [stamp::FILE_NAME, "MOVES", "RETENTION"];
const INCOMING: &str = assay_notary::Config::INCOMING;

/// Whether this names a restore's draft, or the files that one has replaced.
pub(crate) fn is_restores_own(name: &OsStr) -> bool {
    name == DRAFT || name.as_encoded_bytes().starts_with(KEPT_PREFIX.as_bytes())
}

/// Whether this path in a notary's folder is of another's file. A store's disk may hold those, and they are neither saved nor restored.
pub(crate) fn is_foreign(path: &Path) -> bool {
    let name = path.strip_prefix(STORE).ok().and_then(|within| within.iter().next());
    name.is_some_and(|name| !assay_store::is_job_folder(name) && !STORE_FILES.iter().any(|it| name == *it))
}

fn stays(name: &OsStr) -> bool {
    is_restores_own(name)
        || [NOT_RESTORED, LOCK, "lost+found"]
            .iter()
            .chain(&assay_coordinator::BARRED_FILES)
            .any(|it| name == *it)
}

/// A node's folder, in which no node can start meanwhile. Dropping it deletes the drafts.
pub(super) struct NodeFolder {
    main: Place,
    /// Those of its folders that are elsewhere, by name.
    elsewhere: Vec<(&'static str, Place)>,
    /// Says whose the folder is. The new files get the same owner.
    owner: fs::Metadata,
    _locks: [Option<File>; 2],
}

/// A folder on one disk, and the draft of its new contents.
struct Place {
    dir: PathBuf,
    draft: TempDir,
}

impl NodeFolder {
    pub fn lock(dir: &Path, lock: impl FnOnce(&Path) -> Result<Option<File>>) -> Result<Self> {
        let dir = std::path::absolute(dir)?;
        let owner = make_folder(&dir)?;
        for name in [".", LOCK, STORE, INCOMING] {
            check_link(&dir.join(name).components().collect::<PathBuf>())?;
        }
        let lock =
            lock(&dir).with_context(|| format!("cannot lock {}: stop this host first", dir.display()))?;
        let _locks = [lock, assay_notary::lock_idle_store(&dir.join(STORE))?];
        if is_there(&dir.join(LOCK))? {
            give(&dir.join(LOCK), &owner)?;
        }
        let mut elsewhere = Vec::new();
        for name in [STORE, INCOMING] {
            if is_elsewhere(&dir.join(name)) {
                elsewhere.push((name, Place::new(dir.join(name))?));
            }
        }
        Ok(Self { main: Place::new(dir)?, elsewhere, owner, _locks })
    }

    /// For a coordinator's folder. It may get a new file, which its coordinator must be able to read.
    pub fn keep_barred(&self) -> Result<()> {
        assay_coordinator::keep_barred(self.dir())?;
        for file in assay_coordinator::BARRED_FILES.map(|name| self.dir().join(name)) {
            if is_there(&file)? {
                give(&file, &self.owner)?;
            }
        }
        Ok(())
    }

    pub fn dir(&self) -> &Path {
        &self.main.dir
    }

    pub fn draft(&self) -> &Path {
        self.main.draft.path()
    }

    /// Where to unpack what is to have this `name` in the folder, if anywhere.
    pub fn draft_of(&self, name: &Path) -> Option<PathBuf> {
        if name.iter().any(stays) || is_foreign(name) {
            return None;
        }
        let elsewhere =
            self.elsewhere.iter().find_map(|(folder, place)| Some((place, name.strip_prefix(folder).ok()?)));
        let (place, name) = elsewhere.unwrap_or((&self.main, name));
        Some(place.draft.path().join(name))
    }

    /// Discards what has been unpacked for a folder that lies on one disk.
    pub fn empty_draft(&self) -> io::Result<()> {
        fs::remove_dir_all(self.draft())?;
        fs::create_dir(self.draft())
    }

    /// Gives the drafts to the node's user, and syncs them.
    pub fn finish_draft(&self) -> io::Result<()> {
        self.places().try_for_each(|place| finish(place.draft.path(), &self.owner))
    }

    /// Keeps the node from starting, also after a crash, until [`unbar`](Self::unbar).
    pub fn bar(&self) -> io::Result<()> {
        match File::create_new(self.dir().join(NOT_RESTORED)) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => sync(self.dir()),
        }
    }

    pub fn unbar(&self) -> io::Result<()> {
        fs::remove_file(self.dir().join(NOT_RESTORED))?;
        sync(self.dir())
    }

    /// Fails if a part of a draft could not be put in place, since another disk is mounted there.
    pub fn check_can_replace(&self) -> Result<()> {
        for (name, place) in &self.elsewhere {
            for entry in fs::read_dir(place.draft.path())? {
                let entry = entry?.file_name();
                anyhow::ensure!(
                    place.can_move(name, &entry),
                    "{} is a mount point or a link, so the backup's files cannot take its place. Unmount it or move it away, and run \
                     this again",
                    place.dir.join(entry).display()
                );
            }
        }
        Ok(())
    }

    /// Puts the drafts in place, and returns the folders that have what was there.
    pub fn replace(&self) -> io::Result<Vec<PathBuf>> {
        let mut kept = Vec::new();
        for (name, place) in &self.elsewhere {
            let moves =
                |entry: &OsStr| !is_foreign(&Path::new(name).join(entry)) && place.can_move(name, entry);
            kept.extend(place.replace(&self.owner, moves)?);
        }
        kept.extend(self.main.replace(&self.owner, |entry| !is_elsewhere(&self.dir().join(entry)))?);
        Ok(kept)
    }

    fn places(&self) -> impl Iterator<Item = &Place> {
        self.elsewhere.iter().map(|(_, place)| place).chain([&self.main])
    }
}

impl Place {
    fn new(dir: PathBuf) -> Result<Self> {
        // A restore that was killed has left it.
        fs::remove_dir_all(dir.join(DRAFT)).ok();
        let draft = tempfile::Builder::new().prefix(DRAFT).rand_bytes(0).tempdir_in(&dir);
        Ok(Self { draft: draft.with_context(|| format!("cannot write to {}", dir.display()))?, dir })
    }

    /// A link among a store's own files is set aside like any of them, or the saved one could not take its name.
    fn can_move(&self, own_name: &str, entry: &OsStr) -> bool {
        let path = self.dir.join(entry);
        own_name == STORE && path.is_symlink() || !is_elsewhere(&path)
    }

    fn replace(&self, owner: &fs::Metadata, moves: impl Fn(&OsStr) -> bool) -> io::Result<Option<PathBuf>> {
        let kept = tempfile::Builder::new().prefix(KEPT_PREFIX).tempdir_in(&self.dir)?.keep();
        give(&kept, owner)?;
        for (from, to) in [(self.dir.as_path(), &kept), (self.draft.path(), &self.dir)] {
            for entry in fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()? {
                let name = entry.file_name();
                if !stays(&name) && moves(&name) {
                    fs::rename(entry.path(), to.join(name))?;
                }
            }
            sync(to)?;
        }
        // Only an empty folder goes.
        Ok(fs::remove_dir(&kept).is_err().then_some(kept))
    }
}

/// Makes the folder if it is missing, for the owner of the one above it. Returns what says whose it is.
fn make_folder(dir: &Path) -> Result<fs::Metadata> {
    if !is_there(dir)? {
        let above = dir.parent().and_then(|above| fs::metadata(above).ok());
        let above = above
            .with_context(|| format!("the folder above {} is missing: run install.sh", dir.display()))?;
        fs::create_dir(dir)?;
        give(dir, &above)?;
    }
    Ok(fs::metadata(dir)?)
}

fn finish(path: &Path, owner: &fs::Metadata) -> io::Result<()> {
    if fs::symlink_metadata(path)?.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| finish(&entry?.path(), owner))?;
    }
    give(path, owner)?;
    sync(path)
}

/// Windows cannot open a folder, and runs no server.
fn sync(path: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(path)?.sync_all() } else { Ok(()) }
}

/// The node's user can make links, and must not be able to aim root at files that are not its own.
#[cfg(unix)]
fn check_link(path: &Path) -> Result<()> {
    use std::os::unix::fs::MetadataExt;
    if path.is_symlink() {
        let target = fs::metadata(path)
            .with_context(|| format!("cannot follow {}: is its disk mounted?", path.display()))?;
        let maker = fs::symlink_metadata(path)?.uid();
        anyhow::ensure!(
            [0, target.uid()].contains(&maker),
            "{} is a link to another user's files",
            path.display()
        );
    }
    Ok(())
}

#[cfg(not(unix))]
fn check_link(_: &Path) -> Result<()> {
    Ok(())
}

/// Makes it the `owner`'s alone.
#[cfg(unix)]
fn give(path: &Path, owner: &fs::Metadata) -> io::Result<()> {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown};
    let found = fs::symlink_metadata(path)?;
    fs::set_permissions(path, fs::Permissions::from_mode(found.mode() & 0o700))?;
    if found.uid() == owner.uid() {
        return Ok(());
    }
    lchown(path, Some(owner.uid()), Some(owner.gid()))
}

#[cfg(not(unix))]
fn give(_: &Path, _: &fs::Metadata) -> io::Result<()> {
    Ok(())
}

/// Whether it is a link, or a folder on which a disk is mounted.
fn is_elsewhere(path: &Path) -> bool {
    // Devices' numbers do not show a bind mount. A rename does, even of a name that does not exist.
    let probe = fs::rename(path.join(NO_FILE), path.with_file_name(NO_FILE));
    path.is_symlink() || probe.is_err_and(|error| error.kind() == io::ErrorKind::CrossesDevices)
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_jobs_folder_that_is_a_link_in_a_linked_store_is_replaced() {
        let top = tempfile::tempdir().unwrap();
        let [node, disk, other] = ["node", "disk", "other"].map(|name| top.path().join(name));
        [&node, &disk, &other].into_iter().try_for_each(fs::create_dir).unwrap();
        let job = assay_dataflow::JobId(7).to_string();
        fs::write(other.join("part"), "old").unwrap();
        std::os::unix::fs::symlink(&disk, node.join(STORE)).unwrap();
        std::os::unix::fs::symlink(&other, disk.join(&job)).unwrap();

        let folder = NodeFolder::lock(&node, |_| Ok(None)).unwrap();
        let part = Path::new(STORE).join(&job).join("part");
        let draft = folder.draft_of(&part).unwrap();
        fs::create_dir(draft.parent().unwrap()).and_then(|()| fs::write(&draft, "saved")).unwrap();
        folder.replace().unwrap();
        assert_eq!(fs::read_to_string(node.join(part)).unwrap(), "saved");
        assert_eq!(fs::read_to_string(other.join("part")).unwrap(), "old");
    }
}
