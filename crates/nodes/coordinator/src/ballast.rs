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
    resize(dir, ballast, free_bytes, BALLAST_BYTES_MIN + 2 * ledger_bytes)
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
