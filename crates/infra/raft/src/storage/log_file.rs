//! The file under redb. After one failed write redb takes no other, so a full disk is dealt with here, where it cannot see it.

use std::{fs::File, io, ops::Bound, path::Path, sync::Arc};

use redb::{BackendError, StorageBackend, backends::FileBackend};

use super::ballast::{Ballast, is_disk_full};

type Result<T> = std::result::Result<T, BackendError>;

#[derive(Debug)]
pub struct LogFile {
    file: FileBackend,
    ballast: Arc<Ballast>,
}

impl LogFile {
    pub fn open(path: &Path, ballast: Arc<Ballast>) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Self { file: FileBackend::new(file), ballast })
    }

    /// `write` must be safe to repeat.
    fn once_there_is_room(&self, write: impl Fn() -> Result<()>) -> Result<()> {
        loop {
            match write() {
                Err(BackendError::Io(error)) if is_disk_full(&error) && self.ballast.spend_or_wait() => {}
                done => return done,
            }
        }
    }
}

impl StorageBackend for LogFile {
    fn write(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.once_there_is_room(|| self.file.write(offset, data))
    }

    fn set_len(&self, len: u64) -> Result<()> {
        self.once_there_is_room(|| self.file.set_len(len))
    }

    /// A sync that failed is never repeated: the system may have dropped the pages, and would then report success.
    fn sync_data(&self) -> Result<()> {
        self.file.sync_data()
    }

    fn len(&self) -> Result<u64> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<()> {
        self.file.read(offset, out)
    }

    fn close(&self) -> Result<()> {
        self.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool> {
        self.file.try_lock_range(start, end)
    }

    fn try_lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool> {
        self.file.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<()> {
        self.file.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<()> {
        self.file.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<()> {
        self.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool> {
        self.file.query_lock_range(start, end)
    }
}
