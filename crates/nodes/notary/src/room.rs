//! A notary's part in granting room: it says how large its disk is, and asks before it stores anything that has no grant yet.

mod crowding;

use std::{
    collections::BTreeMap,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Mutex, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, TaskId};
use assay_limits::DiskReserve;
use assay_protocol::{Ask, Assignment, DISK_BLOCK_BYTES, Denial, Reply};
use assay_store::Withdrawal;
use rand::seq::IteratorRandom;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};
use walkdir::{DirEntry, WalkDir};

use self::crowding::Refusals;
use crate::{
    error::Error,
    jobs::{CLIENT_WAIT_MAX, OpenUpload, coordinator_timeout, unexpected_reply},
    notary::Notary,
    ungranted::Excesses,
};

pub(crate) const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// A large store is measured less often: that takes at most one part in this many of the time.
const MEASURING_ONE_IN: u32 = 200;
/// Less than this comes and goes on a full disk all the time.
const FREED_BYTES_MIN: u64 = 1 << 20;
/// The folders beside the store whose files give way to it.
const YIELDING_FOLDERS: [&str; 4] = ["spool", "scratch", "shelf", "imports"];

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

    pub async fn ask_for_room(&self, ask: Ask) -> Result<(), Error> {
        match self.asker.ask(&ask).await? {
            Reply::Granted(Ok(())) => Ok(()),
            Reply::Granted(Err(Denial::ForNow(why))) => Err(Error::RoomTaken(why)),
            Reply::Granted(Err(Denial::Final(why))) => Err(Error::Refused(why)),
            _ => Err(unexpected_reply()),
        }
    }

    /// Keeps the ledger told of the size of the disk under `dir`, this notary's folder. It never returns.
    pub async fn keep_measuring(&self, dir: PathBuf) {
        let (mut disk_bytes, mut excesses) = (None, Excesses::default());
        let mut took_before = Duration::ZERO;
        // The round of garbage collection from which to try again, until every stored part has been charged.
        let mut charge_from = Some(0);
        let mut refusals = Refusals::of(&self.store);
        loop {
            let (suspicion, began) = (refusals.take_ripe(&self.store), Instant::now());
            let (disk, folders) = (self.store.disk_reserve(), Mutex::default());
            if let Some(disk) = &disk {
                disk_bytes = revised(disk_bytes, || self.measure(disk, &dir, &excesses, &folders)).await;
            }
            // One slow walk may be a stall of the machine, which says nothing of the store's size.
            let took = began.elapsed().min(std::mem::replace(&mut took_before, began.elapsed()));
            let folders = folders.into_inner().unwrap();
            if (disk_bytes.is_some() || disk.is_none()) && self.report_measure(disk_bytes).await {
                self.is_measured.store(true, Relaxed);
                // In this order: if another program has filled the disk, the ledger knows that by now.
                if let Some((suspicion, disk_bytes)) = suspicion.zip(disk_bytes) {
                    self.report_if_filled(suspicion, disk_bytes, &folders).await;
                }
            }
            if disk.is_some() && self.is_measured.load(Relaxed) {
                let round = self.store.collections();
                if charge_from.is_some_and(|from| round >= from) {
                    charge_from = (!self.charge_stored_parts().await).then_some(round + 1);
                }
                self.find_excesses(&mut excesses, &folders).await;
                self.follow_refusals(&mut refusals).await;
            }
            let longest = took.saturating_sub(MEASURE_EVERY / 10) * MEASURING_ONE_IN;
            rest(longest, || disk.as_ref()?.room_bytes()).await;
        }
    }

    /// Returns whether the ledger knows what it should. A store that the grid has left says nothing of the present one.
    async fn report_measure(&self, disk_bytes: Option<u64>) -> bool {
        let (copies, written_off) =
            (self.store.all_copies(), self.store.written_off().choose(&mut rand::rng()));
        let empty_bytes = self.store.disk_reserve().and_then(|disk| disk.usable_bytes().ok());
        let ask = match disk_bytes.zip(empty_bytes) {
            Some((disk_bytes, empty_bytes)) => Ask::MeasuredAt {
                disk_bytes,
                copies,
                written_off,
                site: self.store.first_of_site(),
                empty_bytes,
            },
            None => Ask::Measured { disk_bytes, copies, written_off },
        };
        self.store.withdrawal() == Some(Withdrawal::StoreLeft) || self.asker.ask(&ask).await.is_ok()
    }

    /// What this notary could still write, and what its files take that are granted or give way. Its own writes leave that sum as it is.
    /// The size of each job's folder is left in `folders`.
    async fn measure(
        &self,
        disk: &DiskReserve,
        dir: &Path,
        excesses: &Excesses,
        folders: &Mutex<BTreeMap<JobId, u64>>,
    ) -> Option<Measure> {
        let (store, volume) = (dir.join("store"), self.store.clone());
        let beside =
            YIELDING_FOLDERS.iter().filter(|_| disk.is_on_same_disk(&self.disk)).map(|name| dir.join(name));
        let yielding = Vec::from_iter(beside);
        let walk = move || {
            let (unclaimed, mut is_whole) = (DiskReserve::of(&store), true);
            let free_before = unclaimed.room_bytes()?;
            let mut jobs = BTreeMap::new();
            for entry in
                entries(WalkDir::new(&store).min_depth(1).max_depth(1), &mut is_whole).collect::<Vec<_>>()
            {
                if let Some(job) = entry.file_name().to_str().and_then(JobId::parse_whole) {
                    let known = volume.known_disk_bytes(job);
                    jobs.insert(job, known.unwrap_or_else(|| bytes_under(entry.path(), &mut is_whole)));
                }
            }
            let yielding = yielding.iter().filter(|dir| DiskReserve::of(dir).is_on_same_disk(&unclaimed));
            let yielding_bytes: u64 = yielding.map(|dir| bytes_under(dir, &mut is_whole)).sum();
            Some(([free_before, unclaimed.room_bytes()?], jobs, yielding_bytes, is_whole))
        };
        let ([free_before, free_after], jobs, yielding_bytes, is_whole) =
            spawn_blocking(walk).await.ok()??;
        let forgotten = self.forgotten.jobs();
        let known = jobs.iter().filter(|(job, _)| !forgotten.contains(job));
        let own = yielding_bytes
            + known.map(|(&job, &bytes)| bytes - excesses.lasting_bytes(job, bytes)).sum::<u64>();
        *folders.lock().unwrap() = jobs;
        Some(Measure {
            least_bytes: own.saturating_add(free_before.min(free_after)),
            most_bytes: own.saturating_add(free_before.max(free_after)),
            is_whole,
        })
    }
}

/// Waits for the next measure. If a disk's free room has doubled, somebody may have made it for a job that is about to ask.
async fn rest(longest: Duration, free_bytes: impl Fn() -> Option<u64>) {
    let doubled = free_bytes().map_or(u64::MAX, |bytes| bytes.saturating_mul(2).max(FREED_BYTES_MIN));
    for _ in 0..longest.div_duration_f64(MEASURE_EVERY).max(1.0) as u64 {
        sleep(MEASURE_EVERY).await;
        if free_bytes() > Some(doubled) {
            return;
        }
    }
}

fn entries(walk: WalkDir, is_whole: &mut bool) -> impl Iterator<Item = DirEntry> {
    let walk = walk.follow_links(true).same_file_system(true).into_iter();
    walk.filter_map(|entry| entry.inspect_err(|error| *is_whole &= !may_hide_own_files(error)).ok())
}

fn bytes_under(dir: &Path, is_whole: &mut bool) -> u64 {
    let (mut bytes, mut are_sizes_known) = (0, true);
    for entry in entries(WalkDir::new(dir), is_whole).filter(|entry| entry.file_type().is_file()) {
        match entry.metadata() {
            Ok(file) => bytes += file.len().next_multiple_of(DISK_BLOCK_BYTES),
            Err(error) => are_sizes_known &= !may_hide_own_files(&error),
        }
    }
    *is_whole &= are_sizes_known;
    bytes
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

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_seldom_measured_is_measured_at_once_when_room_has_been_made() {
        for (later_bytes, rest_s) in [(11 << 20, 600), (21 << 20, 3)] {
            let began = tokio::time::Instant::now();
            let free_bytes = || Some(if began.elapsed().as_secs() < 3 { 10 << 20 } else { later_bytes });
            rest(Duration::from_secs(600), free_bytes).await;
            assert_eq!(began.elapsed().as_secs(), rest_s);
        }
    }
}
