//! A notary's part in granting room: it says how large its disk is, and asks before it stores anything that has no grant yet.

use std::{
    fs::Metadata,
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, TaskId};
use assay_limits::DiskReserve;
use assay_protocol::{Ask, Assignment, DISK_BLOCK_BYTES, Denial, Reply};
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};
use walkdir::{DirEntry, WalkDir};

use crate::{
    Config,
    error::Error,
    jobs::{CLIENT_WAIT_MAX, OpenUpload, coordinator_timeout, unexpected_reply},
    notary::{Notary, blocking},
};

const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// A large store is measured less often: that takes at most one part in this many of the time.
const MEASURING_ONE_IN: u32 = 200;

impl Notary {
    /// Has the ledger grant the room for a piece of an upload. It must not be stored unless this succeeds.
    pub async fn charge(&self, upload: &OpenUpload, piece: PieceRef) -> Result<(), Error> {
        let ask = Ask::Charge { upload: upload.job, piece };
        timeout(CLIENT_WAIT_MAX, self.ask_for_room(ask)).await.map_err(coordinator_timeout)?
    }

    /// Likewise, for `bytes` of an output that has been proven.
    pub async fn claim_room(&self, assignment: &Assignment, task: TaskId, bytes: u64) -> Result<(), Error> {
        if bytes <= assignment.granted_bytes {
            return Ok(());
        }
        self.ask_for_room(Ask::Grow { job: assignment.job, task, bytes }).await
    }

    async fn ask_for_room(&self, ask: Ask) -> Result<(), Error> {
        match self.asker.ask(&ask).await? {
            Reply::Granted(Ok(())) => Ok(()),
            Reply::Granted(Err(Denial::ForNow(why))) => Err(Error::RoomTaken(why)),
            Reply::Granted(Err(Denial::Final(why))) => Err(Error::Refused(why)),
            _ => Err(unexpected_reply()),
        }
    }

    /// Keeps the ledger told of the size of the disk under `dir`, this notary's folder. It never returns.
    pub async fn keep_measuring(&self, dir: PathBuf) {
        loop {
            let began = Instant::now();
            let disk_bytes = self.measure(&dir).await;
            let took = began.elapsed();
            if let Ok(disk_bytes) = disk_bytes {
                let written_off = self.store.written_off().choose(&mut rand::rng());
                let ask = Ask::Measured { disk_bytes, copies: self.store.all_copies(), written_off };
                if self.asker.ask(&ask).await.is_ok() {
                    self.is_measured.store(true, Relaxed);
                }
            }
            sleep(MEASURE_EVERY.max(took.saturating_sub(MEASURE_EVERY / 10) * MEASURING_ONE_IN)).await;
        }
    }

    /// What this notary's files take, and what it could still write. Its own writes leave that sum as it is.
    async fn measure(&self, dir: &Path) -> Result<Option<u64>, Error> {
        let Some(disk) = self.store.disk_reserve() else { return Ok(None) };
        let store = dir.join("store");
        let dir = if disk.is_on_same_disk(&self.disk) { dir.into() } else { store.clone() };
        let (forgotten, volume) = (self.forgotten.jobs(), self.store.clone());
        blocking(move || {
            // A file that is written or deleted during the walk is counted twice rather than not at all, so that a busy disk never
            // seems to shrink.
            let unclaimed = DiskReserve::of(&dir);
            let free_before = unclaimed.room_bytes();
            let walk = WalkDir::new(&dir).follow_links(true).same_file_system(true);
            let mut known = 0;
            let known_bytes = |entry: &DirEntry| {
                let job = entry.path().parent().filter(|&parent| parent == store);
                let job = job.and_then(|_| JobId::parse_whole(entry.file_name().to_str()?));
                job.and_then(|job| volume.known_disk_bytes(job))
            };
            let is_to_walk = |entry: &DirEntry| {
                is_own(entry, &store, &forgotten)
                    && known_bytes(entry).inspect(|bytes| known += bytes).is_none()
            };
            let entries = walk.into_iter().filter_entry(is_to_walk).flatten();
            let files = entries.filter_map(|entry| entry.metadata().ok()).filter(Metadata::is_file);
            let own: u64 = files.map(|file| file.len().next_multiple_of(DISK_BLOCK_BYTES)).sum();
            Ok(Some((own + known).saturating_add(free_before.max(unclaimed.room_bytes()))))
        })
        .await
    }
}

/// The ledger has no grant for forgotten jobs, for what a restore has replaced, or for strangers on the store's disk. None of those
/// gives way, so they count as another program's files.
fn is_own(entry: &DirEntry, store: &Path, forgotten: &[JobId]) -> bool {
    let name = entry.file_name().to_string_lossy();
    if entry.path().parent() == Some(store) {
        return JobId::parse_whole(&name).is_some_and(|job| !forgotten.contains(&job));
    }
    !name.starts_with(Config::BEFORE_RESTORE)
}
