//! Room on the disk that a coordinator holds back for a bad day.
//!
//! A notary leaves the ledger a [reserve](assay_limits::DiskReserve), but another program may not. The ledger must then still
//! record the deletions that free the disk. So a coordinator holds a file of no use, and lets go of it when the disk is full.
//! The file has no name: no backup copies it, and a coordinator that dies of a full disk finds that room at its next start.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use fs4::FileExt;

/// Besides twice the ledger's files. It is less than any reserve, so a notary does not take it once it is let go.
const BALLAST_BYTES_MIN: u64 = 16 << 20;
/// The ballast is taken only out of this many times as much.
const FREE_OVER_BALLAST: u64 = 4;
const CHECK_EVERY: Duration = Duration::from_millis(500);

/// Holds the ballast while the disk of `dir` has room. It never returns.
pub(crate) async fn keep(dir: PathBuf) {
    let mut ballast = None;
    loop {
        let dir = dir.clone();
        ballast = tokio::task::spawn_blocking(move || adjust(&dir, ballast)).await.ok().flatten();
        tokio::time::sleep(CHECK_EVERY).await;
    }
}

fn adjust(dir: &Path, ballast: Option<File>) -> Option<File> {
    let (Ok(free_bytes), Ok(ledger_bytes)) = (fs4::available_space(dir), files_bytes(dir)) else {
        return ballast;
    };
    let wanted_bytes = BALLAST_BYTES_MIN + 2 * ledger_bytes;
    if free_bytes < wanted_bytes / 2 {
        if ballast.is_some() {
            tracing::warn!(free_bytes, "the ledger's disk is nearly full: delete jobs, or other files");
        }
        return None;
    }
    if free_bytes < FREE_OVER_BALLAST * wanted_bytes {
        return ballast;
    }
    let ballast = ballast.or_else(|| tempfile::tempfile_in(dir).ok())?;
    if ballast.metadata().is_ok_and(|held| held.len() < wanted_bytes) {
        // Some file systems cannot set room aside. The ledger then does without.
        ballast.allocate(wanted_bytes).ok();
    }
    Some(ballast)
}

fn files_bytes(dir: &Path) -> io::Result<u64> {
    Ok(fs::read_dir(dir)?.filter_map(|entry| entry.ok()?.metadata().ok()).map(|file| file.len()).sum())
}
