//! A notary's part in granting room: it says how large its disk is, and asks before it stores anything that has no grant yet.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, TaskId};
use assay_limits::DiskReserve;
use assay_protocol::{Ask, Assignment, DISK_BLOCK_BYTES, Denial, Reply};
use rand::seq::IteratorRandom;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};
use walkdir::{DirEntry, WalkDir};

use crate::{
    Config,
    error::Error,
    jobs::{CLIENT_WAIT_MAX, OpenUpload, coordinator_timeout, unexpected_reply},
    notary::Notary,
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
        let mut disk_bytes = None;
        let mut took_before = Duration::ZERO;
        loop {
            let began = Instant::now();
            let disk = self.store.disk_reserve();
            if let Some(disk) = &disk {
                disk_bytes = revised(disk_bytes, || self.measure(disk, &dir)).await;
            }
            // One slow walk may be a stall of the machine, which says nothing of the store's size.
            let took = began.elapsed().min(std::mem::replace(&mut took_before, began.elapsed()));
            if disk_bytes.is_some() || disk.is_none() {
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
    async fn measure(&self, disk: &DiskReserve, dir: &Path) -> Option<Measure> {
        let store = dir.join("store");
        let dir = if disk.is_on_same_disk(&self.disk) { dir.into() } else { store.clone() };
        let (forgotten, volume) = (self.forgotten.jobs(), self.store.clone());
        let measure = move || {
            let unclaimed = DiskReserve::of(&dir);
            let free_before = unclaimed.room_bytes()?;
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
            let (mut own, mut is_whole) = (0, true);
            for entry in walk.into_iter().filter_entry(is_to_walk) {
                match entry.and_then(|entry| entry.metadata()) {
                    Ok(file) if file.is_file() => own += file.len().next_multiple_of(DISK_BLOCK_BYTES),
                    Ok(_) => {}
                    Err(error) => is_whole &= !may_hide_own_files(&error),
                }
            }
            let free_after = unclaimed.room_bytes()?;
            Some(Measure {
                least_bytes: (own + known).saturating_add(free_before.min(free_after)),
                most_bytes: (own + known).saturating_add(free_before.max(free_after)),
                is_whole,
            })
        };
        spawn_blocking(measure).await.ok()?
    }
}

/// What one walk shows of a disk's size. A file that is written or deleted meanwhile may be counted twice, or not at all.
#[derive(Clone, Copy)]
struct Measure {
    least_bytes: u64,
    most_bytes: u64,
    /// Whether every file could be counted.
    is_whole: bool,
}

impl Measure {
    /// The size nearest to `bytes` that agrees with this measure.
    fn nearest(self, bytes: u64) -> u64 {
        bytes.clamp(self.least_bytes, if self.is_whole { self.most_bytes } else { u64::MAX })
    }
}

/// Moves the `known` size of a disk only as far as two measures in a row demand. Room that seems to come and go would be granted
/// though it is not there, or refused though it is.
async fn revised<F: Future<Output = Option<Measure>>>(
    known: Option<u64>,
    mut measure: impl FnMut() -> F,
) -> Option<u64> {
    let Some(known) = known else { return Some(measure().await?.most_bytes) };
    let nearest = |measure: Option<Measure>| measure.map_or(known, |measure| measure.nearest(known));
    let first = nearest(measure().await);
    if first == known {
        return Some(known);
    }
    Some(nearest(measure().await).clamp(known.min(first), known.max(first)))
}

/// A file that has gone takes no room, and one that we may not see, as in `lost+found`, is another's.
fn may_hide_own_files(error: &walkdir::Error) -> bool {
    error
        .io_error()
        .is_some_and(|error| !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied))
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

#[cfg(test)]
mod tests {
    use super::*;

    fn between(least_bytes: u64, most_bytes: u64) -> Option<Measure> {
        Some(Measure { least_bytes, most_bytes, is_whole: true })
    }

    async fn after(known: Option<u64>, measures: [Option<Measure>; 2]) -> Option<u64> {
        let mut measures = measures.into_iter();
        revised(known, || std::future::ready(measures.next().unwrap())).await
    }

    #[tokio::test]
    async fn a_measure_that_fails_changes_nothing() {
        assert_eq!(DiskReserve::of(Path::new("/no/such/disk")).room_bytes(), None);
        assert_eq!(after(None, [None; 2]).await, None);
        assert_eq!(after(Some(50), [None; 2]).await, Some(50));
        let partial = Some(Measure { least_bytes: 10, most_bytes: 10, is_whole: false });
        assert_eq!(after(Some(50), [partial; 2]).await, Some(50));
    }

    #[tokio::test]
    async fn a_busy_disk_keeps_its_size_and_a_resized_one_does_not() {
        assert_eq!(after(Some(50), [between(40, 70); 2]).await, Some(50));
        assert_eq!(after(Some(50), [between(70, 70), between(30, 30)]).await, Some(50));
        assert_eq!(after(Some(50), [between(900, 910), between(890, 900)]).await, Some(890));
        assert_eq!(after(Some(50), [between(10, 20), between(10, 10)]).await, Some(20));
    }
}
