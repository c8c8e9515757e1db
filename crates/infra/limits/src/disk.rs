//! The room that a notary leaves on its disk, so that the ledger beside it can always be written.
//!
//! A host's coordinator and notary share one disk, and all hosts fill up together. A ledger that cannot be written
//! cannot even record a deletion. So whatever a notary writes is [claimed](DiskReserve::claim) first.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

/// The reserve is one part in this many of what a disk has beyond [`SMALL_DISK_BYTES`], within the two bounds.
const RESERVE_ONE_IN: u64 = 32;
/// A disk of this size holds only small jobs, whose ledger is a few megabytes.
const SMALL_DISK_BYTES: u64 = 10_000_000_000;
const RESERVE_BYTES_MIN: u64 = 24 << 20;
/// Room for the log and one more snapshot of a ledger with a million tasks.
const RESERVE_BYTES_MAX: u64 = 2 << 30;

/// Keeps the writers that share it out of the last part of a disk. Clones share it. The default reserves nothing.
#[derive(Clone, Default)]
pub struct DiskReserve(Option<Arc<Disk>>);

struct Disk {
    dir: PathBuf,
    /// What writers have been promised, and the file system may not show yet.
    claimed_bytes: AtomicU64,
    refusals: AtomicU64,
    cache: Mutex<Option<Weak<dyn DiskCache>>>,
}

/// Files that use room which nobody else wants yet.
pub trait DiskCache: Send + Sync {
    /// Deletes files for as long as the disk `is_short`, and there are any.
    fn give_way(&self, is_short: &dyn Fn() -> bool);
}

/// Room for a write that is under way. Drop it once the bytes are written.
#[derive(Default)]
#[must_use]
pub struct DiskClaim(Option<(Arc<Disk>, u64)>);

impl DiskReserve {
    /// The reserve of the file system that holds `dir`.
    pub fn of(dir: &Path) -> Self {
        Self(Some(Arc::new(Disk {
            dir: dir.into(),
            claimed_bytes: AtomicU64::new(0),
            refusals: AtomicU64::new(0),
            cache: Mutex::default(),
        })))
    }

    /// Has `cache` give way before any [`claim`](Self::claim) fails. Its own writes must use [`claim_spare`](Self::claim_spare).
    pub fn share_with(&self, cache: Weak<dyn DiskCache>) {
        if let Some(disk) = &self.0 {
            *disk.cache.lock().unwrap() = Some(cache);
        }
    }

    /// Sets room aside for a write. It fails just as a full disk does, if the write would reach into the reserve.
    pub fn claim(&self, bytes: u64) -> io::Result<DiskClaim> {
        let claimed = self.claim_spare(bytes).or_else(|full| {
            let cache = self.0.as_ref().and_then(|disk| disk.cache.lock().unwrap().as_ref()?.upgrade());
            cache.ok_or(full)?.give_way(&|| !self.has_room(bytes));
            self.claim_spare(bytes)
        });
        if let (Err(_), Some(disk)) = (&claimed, &self.0) {
            disk.refusals.fetch_add(1, SeqCst);
        }
        claimed
    }

    /// How often a [`claim`](Self::claim) has failed so far. What takes time to give way watches this.
    pub fn refusals(&self) -> u64 {
        self.0.as_ref().map_or(0, |disk| disk.refusals.load(SeqCst))
    }

    /// Like [`claim`](Self::claim), but nothing is deleted to make the room.
    pub fn claim_spare(&self, bytes: u64) -> io::Result<DiskClaim> {
        let Some(disk) = self.0.as_ref().filter(|_| bytes > 0) else { return Ok(DiskClaim(None)) };
        // Claims are counted before the disk is read, so a write that ends in between counts twice, and never not at all.
        let counted = bytes.min(u64::MAX >> 20);
        let claimed_bytes = disk.claimed_bytes.fetch_add(counted, SeqCst) + counted;
        let claim = DiskClaim(Some((disk.clone(), counted)));
        // If the system cannot say, the write itself will.
        let Ok(stats) = fs4::statvfs(&disk.dir) else { return Ok(claim) };
        let reserve_bytes = reserve_bytes(stats.total_space());
        if claimed_bytes + reserve_bytes > stats.available_space() {
            let why = format!(
                "the disk is full: {bytes} more bytes would leave less than the {} MB that are kept for the ledger",
                reserve_bytes / 1_000_000
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        Ok(claim)
    }

    /// Whether this much could be claimed now. Asking takes no room from other writers.
    pub fn has_room(&self, bytes: u64) -> bool {
        let Some((disk, Ok(stats))) = self.0.as_ref().map(|disk| (disk, fs4::statvfs(&disk.dir))) else {
            return true;
        };
        bytes.saturating_add(disk.claimed_bytes.load(SeqCst) + reserve_bytes(stats.total_space()))
            <= stats.available_space()
    }

    /// How much could be claimed now, if the system can say.
    pub fn room_bytes(&self) -> Option<u64> {
        let disk = self.0.as_ref()?;
        let stats = fs4::statvfs(&disk.dir).ok()?;
        let taken_bytes = disk.claimed_bytes.load(SeqCst) + reserve_bytes(stats.total_space());
        Some(stats.available_space().saturating_sub(taken_bytes))
    }

    /// Whether the two are known to be of one file system.
    pub fn is_on_same_disk(&self, other: &Self) -> bool {
        let device = |reserve: &Self| device_of(&reserve.0.as_ref()?.dir);
        device(self).is_some_and(|own| Some(own) == device(other))
    }

    /// What could be written if the disk were empty. It is `u64::MAX` for the default.
    pub fn usable_bytes(&self) -> io::Result<u64> {
        let Some(disk) = &self.0 else { return Ok(u64::MAX) };
        let size = fs4::total_space(&disk.dir)?;
        Ok(size.saturating_sub(reserve_bytes(size)))
    }
}

impl Drop for DiskClaim {
    fn drop(&mut self) {
        if let Some((disk, bytes)) = &self.0 {
            disk.claimed_bytes.fetch_sub(*bytes, SeqCst);
        }
    }
}

#[cfg(unix)]
fn device_of(dir: &Path) -> Option<u64> {
    dir.metadata().ok().as_ref().map(std::os::unix::fs::MetadataExt::dev)
}

#[cfg(not(unix))]
fn device_of(_: &Path) -> Option<u64> {
    None
}

fn reserve_bytes(disk_bytes: u64) -> u64 {
    (disk_bytes.saturating_sub(SMALL_DISK_BYTES) / RESERVE_ONE_IN).clamp(RESERVE_BYTES_MIN, RESERVE_BYTES_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_cannot_be_measured_is_not_endless() {
        assert!(DiskReserve::of(Path::new("/no/such/disk")).usable_bytes().is_err());
    }

    #[test]
    fn writes_that_are_under_way_cannot_be_promised_the_same_room() {
        let dir = std::env::temp_dir();
        let (reserve, stats) = (DiskReserve::of(&dir), fs4::statvfs(&dir).unwrap());
        let most = (stats.available_space() - reserve_bytes(stats.total_space())) / 3 * 2;
        let first = reserve.claim(most).unwrap();
        assert_eq!(reserve.claim(most).err().map(|error| error.kind()), Some(io::ErrorKind::StorageFull));
        drop(first);
        assert!(reserve.claim(most).is_ok() && reserve.claim(u64::MAX).is_err());
    }
}
