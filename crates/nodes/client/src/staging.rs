//! The hidden folder into which a result is downloaded, or computed.
//!
//! Its files are moved into place at the end, and the receipt last, so a folder that has a receipt is complete. Each
//! step is on the disk before the next, since a job may be deleted as soon as it is fetched. The folder is locked: otherwise a second fetch would delete the first one's files, taking them for the remains of a
//! killed fetch.
//!
//! A download that is cut off leaves its files here. The next one keeps those that have the right hash, and trusts nothing else.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use assay_api::{RECEIPT_FILE, SignedReceipt};
use assay_dataflow::ResultFile;
use assay_program::in_parallel;
use walkdir::WalkDir;

use crate::result_folder::{name_of, on_every_core};

const STAGING: &str = ".assay-partial";
const FILES: &str = "files";
/// Syncs that overlap share the file system's commits, and a result may have 400,000 files.
const SYNCS_AT_ONCE: usize = 32;

/// The hidden folder. If it is dropped before [`publish`](Self::publish), everything that it created is removed, but for a download's files.
pub(crate) struct Staging {
    pub dir: PathBuf,
    out: PathBuf,
    made_out: bool,
    /// Whether the next fetch can use the files that are here.
    pub is_kept: bool,
    _lock: File,
}

impl Staging {
    pub fn create(out: &Path) -> io::Result<Self> {
        Ok(Self::resume(out, &[])?.0)
    }

    /// For a download of `files`. Also returns those that no earlier download has left here.
    pub fn resume(out: &Path, files: &[ResultFile]) -> io::Result<(Self, Vec<ResultFile>)> {
        let staging = Self::lock_in(out)?;
        // Another process may have put a whole result there since the caller looked.
        if !is_empty_folder(out)? {
            return Err(io::Error::other("it is not empty: name a new folder, or empty this one"));
        }
        staging.prepared_for(files)
    }

    /// Likewise, for further files of the result whose receipt is in `out`. See [`add_files`](Self::add_files).
    pub fn beside_receipt(out: &Path, files: &[ResultFile]) -> io::Result<(Self, Vec<ResultFile>)> {
        Self::lock_in(out)?.prepared_for(files)
    }

    /// Keeps other fetches out of a study's folder, whose samples have hidden folders of their own.
    pub fn for_study(out: &Path) -> io::Result<Self> {
        // A killed fetch of release 0.9.0 leaves a file of this name.
        let _seldom_there = fs::remove_file(out.join(STAGING));
        let staging = Self::lock_in(out)?;
        fs::create_dir_all(&staging.dir).map(|()| staging)
    }

    /// Writes one file so that a power cut leaves all of it, or what was there before.
    pub fn replace_file(self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = File::create(self.dir.join(name))?;
        file.write_all(bytes).and_then(|()| file.sync_all())?;
        fs::rename(self.dir.join(name), self.out.join(name))?;
        sync_way_to(&self.out)
    }

    fn lock_in(out: &Path) -> io::Result<Self> {
        let (made_out, hidden) = (!out.exists(), out.join(STAGING));
        Ok(Self { _lock: lock(&hidden)?, dir: hidden.join(FILES), out: out.into(), made_out, is_kept: false })
    }

    /// All that is here will be moved out, so whatever is not one of `files`, with its hash, is removed.
    fn prepared_for(mut self, files: &[ResultFile]) -> io::Result<(Self, Vec<ResultFile>)> {
        fs::create_dir_all(&self.dir)?;
        let mut lacking =
            BTreeMap::from_iter(files.iter().map(|file| (self.dir.join(&file.path), file.piece)));
        let walk = WalkDir::new(&self.dir).follow_root_links(false).contents_first(true);
        let left = walk.into_iter().collect::<Result<Vec<_>, _>>()?;
        let are_right = on_every_core(&left, |entry| {
            let wanted = lacking.get(entry.path()).filter(|_| entry.file_type().is_file());
            io::Result::Ok(wanted.is_some_and(|&piece| name_of(entry.path()).is_ok_and(|name| name == piece)))
        })?;
        for (entry, is_right) in left.iter().zip(are_right) {
            if is_right {
                lacking.remove(entry.path());
            } else if entry.file_type().is_dir() {
                let _fails_unless_empty = fs::remove_dir(entry.path());
            } else {
                fs::remove_file(entry.path())?;
            }
        }
        fs::create_dir_all(&self.dir)?;
        create_folders(&self.dir, files)?;
        let lacking =
            files.iter().filter(|file| lacking.contains_key(&self.dir.join(&file.path))).cloned().collect();
        self.is_kept = !files.is_empty();
        Ok((self, lacking))
    }

    /// Each file is whole before it is moved, so a kill leaves a larger part of the result, which the next fetch completes.
    pub fn add_files(mut self, files: &[ResultFile]) -> io::Result<()> {
        self.is_kept = false;
        sync_tree(&self.dir)?;
        create_folders(&self.out, files)?;
        files.iter().try_for_each(|file| fs::rename(self.dir.join(&file.path), self.out.join(&file.path)))?;
        make_durable(&self.out)
    }

    pub fn publish(mut self, receipt: Option<&SignedReceipt>) -> io::Result<()> {
        self.is_kept = false;
        if let Some(receipt) = receipt {
            fs::write(self.dir.join(RECEIPT_FILE), receipt.encode())?;
        }
        // If some files have been moved into place, the next fetch needs the rest.
        move_out(&self.dir, &self.out)
            .inspect_err(|_| self.is_kept = !is_empty_folder(&self.out).unwrap_or(false))
    }
}

fn create_folders(dir: &Path, files: &[ResultFile]) -> io::Result<()> {
    let mut folders: Vec<_> = files.iter().flat_map(|file| Path::new(&file.path).parent()).collect();
    folders.dedup();
    folders.into_iter().try_for_each(|folder| fs::create_dir_all(dir.join(folder)))
}

/// Finishes a fetch of this result that was killed while it moved its files into `out`, if there was one.
pub(crate) fn finish_killed_fetch(out: &Path, signed: &SignedReceipt) -> io::Result<()> {
    let (hidden, dir) = (out.join(STAGING), out.join(STAGING).join(FILES));
    if !hidden.exists() {
        return Ok(());
    }
    let _lock = lock(&hidden)?;
    // The receipt is written when all files are there, and moved last.
    let receipt = fs::read(dir.join(RECEIPT_FILE)).ok();
    let receipt = receipt.and_then(|bytes| SignedReceipt::decode(&bytes, None).ok());
    if let Some(staged) = receipt.filter(|staged| staged.by.signature == signed.by.signature) {
        let was_moved = |name: &OsString| {
            staged.files.iter().any(|file| Path::new(&file.path).starts_with(name))
                && !dir.join(name).exists()
        };
        if names_in(out)?.iter().all(|name| name == STAGING || was_moved(name)) {
            move_out(&dir, out)?;
        }
    }
    Ok(())
}

/// Removes what an earlier fetch has left beside a result that lacks nothing.
pub(crate) fn discard(out: &Path) -> io::Result<()> {
    if out.join(STAGING).exists() { Staging::lock_in(out).map(drop) } else { Ok(()) }
}

/// Whether this is the name of what a killed fetch leaves.
pub(crate) fn is_partial(name: &Path) -> bool {
    name == Path::new(STAGING)
}

fn move_out(dir: &Path, out: &Path) -> io::Result<()> {
    let mut names = names_in(dir)?;
    // In the order of the alphabet, so that a k-mer result with no receipt is complete once it has its summary.
    names.sort_by_key(|name| (name == RECEIPT_FILE, name.clone()));
    sync_tree(dir)?;
    let move_one = |name| fs::rename(dir.join(name), out.join(name));
    if let Some((last, others)) = names.split_last() {
        others.iter().try_for_each(move_one)?;
        sync_folder(out)?;
        move_one(last)?;
    }
    sync_way_to(out)
}

fn names_in(dir: &Path) -> io::Result<Vec<OsString>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name())).collect()
}

/// Returns once all that is in `dir` would outlast a power cut.
pub(crate) fn make_durable(dir: &Path) -> io::Result<()> {
    sync_tree(dir).and_then(|()| sync_way_to(dir))
}

fn sync_tree(dir: &Path) -> io::Result<()> {
    let entries = WalkDir::new(dir).into_iter().collect::<Result<Vec<_>, _>>()?;
    let sync = |at: u32| match &entries[at as usize] {
        entry if entry.file_type().is_dir() => sync_folder(entry.path()),
        // Windows syncs only a file that is open for writing.
        entry if entry.file_type().is_file() => {
            File::options().read(true).write(cfg!(windows)).open(entry.path())?.sync_all()
        }
        _ => Ok(()),
    };
    in_parallel(entries.len() as u32, SYNCS_AT_ONCE.min(entries.len()), sync).map(drop)
}

/// Any folder on the way may be as new as `dir`. One that we may not read is not of our making.
fn sync_way_to(dir: &Path) -> io::Result<()> {
    fs::canonicalize(dir)?.ancestors().try_for_each(|folder| match sync_folder(folder) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        synced => synced,
    })
}

/// Windows, and some network file systems, cannot sync a folder.
fn sync_folder(dir: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, ReadOnlyFilesystem, Unsupported};
    if cfg!(windows) {
        return Ok(());
    }
    match File::open(dir)?.sync_all() {
        Err(error) if matches!(error.kind(), InvalidInput | ReadOnlyFilesystem | Unsupported) => Ok(()),
        synced => synced,
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        if self.is_kept && WalkDir::new(&self.dir).into_iter().flatten().any(|it| it.file_type().is_file()) {
            return;
        }
        let _ = fs::remove_dir_all(self.out.join(STAGING));
        if self.made_out {
            let _fails_unless_empty = fs::remove_dir(&self.out);
        }
    }
}

fn lock(hidden: &Path) -> io::Result<File> {
    fs::create_dir_all(hidden)?;
    let file = File::create(hidden.join("lock"))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::other("another fetch, or `reference`, is writing there"))
        }
        // Some network file systems have no locks. Fetching to them is allowed anyway.
        Ok(()) | Err(TryLockError::Error(_)) => Ok(file),
    }
}

/// Whether `dir` holds nothing, apart from what a killed fetch left.
pub(crate) fn is_empty_folder(dir: &Path) -> io::Result<bool> {
    match fs::read_dir(dir) {
        Ok(mut entries) => Ok(entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == STAGING))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_that_fails_halfway_leaves_the_other_files_for_the_next_fetch() {
        let out = tempfile::tempdir().unwrap();
        let staging = Staging::create(out.path()).unwrap();
        let [first, second] = ["a", "b"].map(|name| staging.dir.join(name));
        fs::write(first, "1").and(fs::write(&second, "2")).unwrap();
        fs::create_dir_all(out.path().join("b/in the way")).unwrap();
        staging.publish(None).unwrap_err();
        assert!(out.path().join("a").exists() && second.exists());
    }

    #[test]
    fn a_folder_that_was_filled_since_it_was_found_empty_is_refused() {
        let out = tempfile::tempdir().unwrap();
        assert!(is_empty_folder(out.path()).unwrap());
        let quicker = Staging::create(out.path()).unwrap();
        fs::write(quicker.dir.join("spectrum.histo"), "1 1").unwrap();
        quicker.publish(None).unwrap();

        assert!(Staging::create(out.path()).is_err());
        assert_eq!(fs::read(out.path().join("spectrum.histo")).unwrap(), b"1 1");
    }
}
