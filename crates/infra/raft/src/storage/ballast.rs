//! Room on the disk that a coordinator holds back for a bad day.
//!
//! A notary leaves the ledger a [reserve](assay_limits::DiskReserve), but another program may not. The ledger must then still
//! record the deletions that free the disk. So a coordinator holds a file of no use, and lets go of it when the disk is full.
//! The file has no name: no backup copies it, and a coordinator that is killed finds that room at its next start.
//!
//! If that room is taken too, writes wait. To the rest of the member the disk is then merely slow, so nothing has to be restarted.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use fs4::FileExt;

use super::blocking;
use crate::params::{BALLAST_CHECK_EVERY, SHORTAGE_PAUSE};

/// Besides twice the ledger's files. It is less than any reserve, so a notary does not take it once it is let go.
const BALLAST_BYTES_MIN: u64 = 16 << 20;

#[derive(Debug, Default)]
pub struct Ballast(Mutex<State>);

#[derive(Debug, Default)]
enum State {
    /// The member has not started, or is stopping. Nothing may wait for room.
    #[default]
    Unkept,
    Spent,
    Held(File),
}

impl Ballast {
    /// Holds the ballast while the disk of `dir` has room. It never returns, and dropping it ends every wait for room.
    pub fn keep(self: Arc<Self>, dir: PathBuf) -> impl Future<Output = ()> {
        struct Keeper(Arc<Ballast>);
        impl Drop for Keeper {
            fn drop(&mut self) {
                *self.0.0.lock().unwrap() = State::Unkept;
            }
        }
        *self.0.lock().unwrap() = State::Spent;
        let keeper = Keeper(self);
        async move {
            loop {
                let (ballast, dir) = (keeper.0.clone(), dir.clone());
                blocking(move || ballast.adjust(&dir)).await;
                tokio::time::sleep(BALLAST_CHECK_EVERY).await;
            }
        }
    }

    /// Gives the ballast's room back, and says whether there was any.
    pub fn spend(&self) -> bool {
        let was_held = self.take().is_some();
        if was_held {
            tracing::warn!("the ledger's disk is full: delete jobs, or other files");
        }
        was_held
    }

    /// What a write does when it finds the disk full. It blocks, and says whether to try again.
    pub fn spend_or_wait(&self) -> bool {
        if matches!(*self.0.lock().unwrap(), State::Unkept) {
            return false;
        }
        if !self.spend() {
            std::thread::sleep(SHORTAGE_PAUSE);
        }
        true
    }

    /// The file is taken out to be resized or closed, so that a hung disk never holds the lock.
    fn take(&self) -> Option<File> {
        let mut state = self.0.lock().unwrap();
        match std::mem::replace(&mut *state, State::Spent) {
            State::Held(file) => return Some(file),
            other => *state = other,
        }
        None
    }

    fn adjust(&self, dir: &Path) {
        let (Ok(free_bytes), Ok(ledger_bytes)) = (fs4::available_space(dir), files_bytes(dir)) else {
            return;
        };
        let Some(file) = resize(dir, self.take(), free_bytes, BALLAST_BYTES_MIN + 2 * ledger_bytes) else {
            return;
        };
        let mut state = self.0.lock().unwrap();
        if matches!(*state, State::Spent) {
            *state = State::Held(file);
        }
    }
}

pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn resize(dir: &Path, ballast: Option<File>, free_bytes: u64, wanted_bytes: u64) -> Option<File> {
    if free_bytes < wanted_bytes / 2 {
        if ballast.is_some() {
            tracing::warn!(free_bytes, "the ledger's disk is nearly full: delete jobs, or other files");
        }
        return None;
    }
    let ballast = ballast.or_else(|| tempfile::tempfile_in(dir).ok())?;
    if let Ok(held) = ballast.metadata() {
        // A disk that a notary fills never has much more free than the reserve, so the ballast grows by what can be spared.
        let bytes = wanted_bytes.min(held.len() + free_bytes.saturating_sub(wanted_bytes));
        if bytes > held.len() {
            // Some file systems cannot set room aside. The ledger then does without.
            ballast.allocate(bytes).ok();
        }
    }
    Some(ballast)
}

fn files_bytes(dir: &Path) -> io::Result<u64> {
    Ok(fs::read_dir(dir)?.filter_map(|entry| entry.ok()?.metadata().ok()).map(|file| file.len()).sum())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_ballast_that_was_spent_is_taken_again_while_a_notary_keeps_the_disk_nearly_full() {
        let (dir, mut ballast) = (tempfile::tempdir().unwrap(), None);
        let held_mib = [100, 2, 16, 24, 24, 24].map(|free_mib: u64| {
            ballast = resize(dir.path(), ballast.take(), free_mib << 20, 16 << 20);
            ballast.as_ref().map_or(0, |file| file.metadata().unwrap().len() >> 20)
        });
        assert_eq!(held_mib, [16, 0, 0, 8, 16, 16]);
    }
}
