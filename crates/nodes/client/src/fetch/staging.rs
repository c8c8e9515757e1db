//! The hidden folder into which a result is downloaded.
//!
//! Its files are moved into place at the end, and the receipt last, so a folder that has a receipt is complete. The
//! folder is locked: otherwise a second fetch would delete the first one's files, taking them for the remains of a
//! killed fetch.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use assay_api::{RECEIPT_FILE, SignedReceipt};
use assay_dataflow::ResultFile;

const STAGING: &str = ".assay-partial";

/// The hidden folder. If it is dropped before [`publish`](Self::publish), everything that it created is removed.
pub(super) struct Staging {
    pub dir: PathBuf,
    out: PathBuf,
    made_out: bool,
    _lock: File,
}

impl Staging {
    pub fn create(out: &Path, files: &[ResultFile]) -> io::Result<Self> {
        let (made_out, hidden) = (!out.exists(), out.join(STAGING));
        let staging = Self { _lock: lock(&hidden)?, dir: hidden.join("files"), out: out.into(), made_out };
        let _left_by_a_killed_fetch = fs::remove_dir_all(&staging.dir);
        fs::create_dir_all(&staging.dir)?;
        let mut folders: Vec<_> = files.iter().flat_map(|file| Path::new(&file.path).parent()).collect();
        folders.dedup();
        folders.into_iter().try_for_each(|folder| fs::create_dir_all(staging.dir.join(folder)))?;
        Ok(staging)
    }

    pub fn publish(self, receipt: &SignedReceipt) -> io::Result<()> {
        let names: Vec<_> =
            fs::read_dir(&self.dir)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
        fs::write(self.dir.join(RECEIPT_FILE), receipt.encode())?;
        let mut names = names.into_iter().chain([RECEIPT_FILE.into()]);
        names.try_for_each(|name| fs::rename(self.dir.join(&name), self.out.join(&name)))
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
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
        Err(TryLockError::WouldBlock) => Err(io::Error::other("another fetch is writing there")),
        // Some network file systems have no locks. Fetching to them is allowed anyway.
        Ok(()) | Err(TryLockError::Error(_)) => Ok(file),
    }
}

/// Whether `dir` holds nothing, apart from what a killed fetch left.
pub(super) fn is_empty_folder(dir: &Path) -> io::Result<bool> {
    match fs::read_dir(dir) {
        Ok(mut entries) => Ok(entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == STAGING))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
        Err(error) => Err(error),
    }
}
