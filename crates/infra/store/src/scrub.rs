//! Reading copies back, so that the corrupt ones are noticed before they are the last.
//!
//! A crash or a restore may have damaged whatever it changed. So at its start a notary reads each job that it has not
//! [vouched](Chore::Vouch) for as it lies now, and confirms nothing until then. Everything is read once a week besides, at a
//! pace that jobs do not feel, and that pass goes on from its place after a restart.
//!
//! A drain ends with a disk being wiped, which may have the last good copy of something. So during one, each notary that stays reads
//! all that it has before it confirms anything.

use std::{fs, io, path::Path, time::SystemTime};

use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_liveness::backoff;
use assay_protocol::DISK_BLOCK_BYTES;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    Error, Key, Kind, Store,
    checklist::{Chore, FILE_AS_BYTES, ScrubPlace, Size},
    pack,
    params::{SCRUB_EVERY, SCRUB_REST_MIN, SURVEY_REST_MIN, VOUCH_EVERY},
    unfinished::is_unfinished,
};

/// A pass reads for one part in this many of the time. At 200 MB/s that is 12 TB in a week.
const READING_ONE_IN: u32 = 10;
/// A byte of the smallest packed objects is this many times the work of a large file's.
const PACKED_WORK_FACTOR: u64 = 16;

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    WhatHasChanged,
    All,
}

/// A pass that is under way.
struct Pace {
    began: SystemTime,
    busy_since: Instant,
}

impl Store {
    pub(crate) async fn keep_scrubbing(&self) {
        // A bucket looks after itself.
        if !self.volume.is_on_disk() {
            return;
        }
        self.repair_state.lock().unwrap().is_unread = true;
        self.volume.checklist.forget_oldest(Chore::Vouch);
        self.read_until_done(Reading::WhatHasChanged).await;
        if !self.draining.is_empty() && !self.draining.contains(&self.me) {
            // The copies that it takes over are read too.
            while !self.repair_state.lock().unwrap().has_caught_up {
                sleep(SURVEY_REST_MIN).await;
            }
            self.read_until_done(Reading::All).await;
        }
        self.repair_state.lock().unwrap().is_unread = false;
        tokio::join!(self.keep_vouching(), self.keep_making_passes());
    }

    async fn read_until_done(&self, reading: Reading) {
        let mut failures = 0;
        while let (began, Err(error)) = (Instant::now(), self.read_at_once(reading).await) {
            tracing::warn!(%error, "cannot check the stored copies");
            failures += 1;
            sleep(backoff(failures).max(began.elapsed())).await;
        }
    }

    async fn read_at_once(&self, reading: Reading) -> Result<(), Error> {
        let mut outcome = Ok(());
        for job in self.volume.jobs().await? {
            if reading == Reading::All
                || self.volume.checklist.begin(job, Chore::Vouch, ()).await.done().is_none()
            {
                let read = self.read_job(first_key(job), None).await;
                if read.is_ok() {
                    self.vouch_for(job).await;
                }
                outcome = outcome.and(read);
            }
        }
        outcome
    }

    /// What this process has written was checked on its way to the disk.
    async fn keep_vouching(&self) {
        loop {
            sleep(VOUCH_EVERY).await;
            for job in self.volume.jobs().await.unwrap_or_default() {
                if !self.volume.checklist.has(job, Chore::Vouch) {
                    self.vouch_for(job).await;
                }
            }
        }
    }

    async fn vouch_for(&self, job: JobId) {
        let check = self.volume.checklist.begin(job, Chore::Vouch, ()).await;
        if check.is_at_rest()
            && !self.volume.has_corrupt(job)
            && let Some(folder) = self.volume.dir().map(|dir| dir.join(job.to_string()))
            && let Ok(Ok(size)) = spawn_blocking(move || size_of_finished(&folder)).await
        {
            check.finish(size);
        }
    }

    /// What a job's files take of the disk, in whole blocks, if that is known without listing them. It blocks.
    pub fn known_disk_bytes(&self, job: JobId) -> Option<u64> {
        Some(self.volume.checklist.begin_blocking(job, Chore::Vouch, ()).done()?.disk_bytes)
    }

    async fn keep_making_passes(&self) {
        let checklist = &self.volume.checklist;
        // Without a list, all has just been read.
        let mut place =
            checklist.scrub_place().unwrap_or(ScrubPlace { began: SystemTime::now(), next: None });
        let mut failures = 0;
        loop {
            checklist.set_scrub_place(place);
            match place.next {
                None => {
                    sleep(SCRUB_EVERY.saturating_sub(place.began.elapsed().unwrap_or_default())).await;
                    place = ScrubPlace { began: SystemTime::now(), next: Some(first_key(JobId(0))) };
                }
                Some(from) => match self.read_slowly(place.began, from).await {
                    Ok(()) => (place.next, failures) = (None, 0),
                    Err(error) => {
                        tracing::warn!(%error, "cannot list the stored jobs");
                        failures += 1;
                        sleep(backoff(failures)).await;
                    }
                },
            }
        }
    }

    async fn read_slowly(&self, began: SystemTime, from: Key) -> Result<(), Error> {
        let (checklist, mut jobs) = (&self.volume.checklist, self.volume.jobs().await?);
        jobs.retain(|&job| job >= from.job);
        jobs.sort_unstable();
        let mut pace = Pace { began, busy_since: Instant::now() };
        for job in jobs {
            match self.read_job(from.max(first_key(job)), Some(&mut pace)).await {
                // Not every file system shows in a folder that a file has gone.
                Ok(()) => checklist.forget_chore(job, Chore::Survey),
                Err(error) => {
                    tracing::warn!(%job, %error, "cannot check the stored copies");
                    checklist.forget(job);
                }
            }
        }
        Ok(())
    }

    async fn rest_before(&self, next: Key, pace: &mut Option<&mut Pace>) {
        let Some(Pace { began, busy_since }) = pace else { return };
        let rest = busy_since.elapsed() * (READING_ONE_IN - 1);
        if rest >= SCRUB_REST_MIN {
            self.volume.checklist.set_scrub_place(ScrubPlace { began: *began, next: Some(next) });
            sleep(rest).await;
            *busy_since = Instant::now();
        }
    }

    /// Reads a job's copies in the order of their keys. The volume takes note of the bad ones.
    async fn read_job(&self, from: Key, mut pace: Option<&mut Pace>) -> Result<(), Error> {
        let (job, mut kinds, mut outcome) = (from.job, Kind::ALL, Ok(()));
        kinds.sort_unstable();
        for kind in kinds.into_iter().filter(|&kind| kind >= from.kind) {
            let reading = async {
                let pack = kind.key(job, FIRST_NAME);
                if pack >= from {
                    self.rest_before(pack, &mut pace).await;
                    self.volume.read_pack_again(job, kind).await?;
                }
                let names = self.volume.names_alone(job, kind).await?.into_iter();
                let mut keys: Vec<_> = names.map(|name| kind.key(job, name.hash)).collect();
                keys.sort_unstable();
                for key in keys.into_iter().filter(|&key| key >= from) {
                    self.rest_before(key, &mut pace).await;
                    self.volume.is_good(key).await?;
                }
                Ok(())
            };
            outcome = outcome.and(reading.await);
        }
        outcome
    }
}

const FIRST_NAME: Hash = Hash([0; 32]);

fn first_key(job: JobId) -> Key {
    Kind::Input.key(job, FIRST_NAME)
}

/// The size of all that is in a folder. It fails if any write there is unfinished.
fn size_of_finished(folder: &Path) -> io::Result<Size> {
    let mut sum = Size::default();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (name, mut found) = (entry.file_name(), entry.metadata()?);
        if found.is_symlink() {
            found = fs::metadata(entry.path())?;
        }
        let size = if is_unfinished(&name) {
            return Err(io::ErrorKind::ResourceBusy.into());
        } else if found.is_dir() {
            size_of_finished(&entry.path())?
        } else {
            let factor = if name == pack::FILE_NAME { PACKED_WORK_FACTOR } else { 1 };
            let disk_bytes = found.len().next_multiple_of(DISK_BLOCK_BYTES);
            Size { work_bytes: FILE_AS_BYTES + factor * found.len(), disk_bytes }
        };
        sum.work_bytes += size.work_bytes;
        sum.disk_bytes += size.disk_bytes;
    }
    Ok(sum)
}

#[cfg(test)]
mod tests {
    use assay_commitment::{Piece, SecretKey};
    use tokio::time::timeout;

    use super::*;
    use crate::Object;

    #[tokio::test]
    async fn during_a_drain_nothing_is_confirmed_before_a_copy_that_rotted_in_place_is_found() {
        let (dir, piece) =
            (tempfile::tempdir().unwrap(), Piece::from_bytes(vec![1; 2 * pack::PACKED_BYTES_MAX]));
        let [staying, leaving] = [1, 2].map(|seed| SecretKey::from_bytes([seed; 32]));
        let store = Store::on_disks(dir.path(), &staying, &[]).unwrap().without(&[leaving.id()]);
        let key = Kind::Input.key(JobId(1), piece.name().hash);
        store.volume.put(key, Object::from_piece(&piece)).await.unwrap();
        fs::write(store.file(key).unwrap(), "rot").unwrap();
        // The job is vouched for as it lies, and is too large to be read afresh at every start.
        while !store.volume.checklist.has(key.job, Chore::Vouch) {
            let check = store.volume.checklist.begin(key.job, Chore::Vouch, ()).await;
            check.finish(Size { work_bytes: u64::MAX, disk_bytes: 0 });
            sleep(SCRUB_REST_MIN).await;
        }
        store.repair_state.lock().unwrap().has_caught_up = true;
        let until_read = async {
            while store.health().is_unread {
                sleep(SCRUB_REST_MIN).await;
            }
        };
        tokio::select! {
            biased;
            () = store.keep_scrubbing() => unreachable!(),
            () = until_read => assert!(store.volume.is_corrupt(key)),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_pass_goes_on_from_its_place_and_the_next_one_reads_the_rest() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::on_disks(dir.path(), &SecretKey::from_bytes([1; 32]), &[]).unwrap();
        let mut keys = Vec::new();
        for (job, byte) in [(1, 1), (2, 2), (2, 3), (3, 4)] {
            let piece = Piece::from_bytes(vec![byte; 2 * pack::PACKED_BYTES_MAX]);
            let key = Kind::Result.key(JobId(job), piece.name().hash);
            store.volume.put(key, Object::from_piece(&piece)).await.unwrap();
            fs::write(store.file(key).unwrap(), "rot").unwrap();
            keys.push(key);
        }
        keys.sort();
        let found = || keys.iter().map(|&key| store.volume.is_corrupt(key)).collect::<Vec<_>>();
        store.volume.checklist.set_scrub_place(ScrubPlace { began: SystemTime::now(), next: Some(keys[2]) });
        timeout(SCRUB_EVERY / 2, store.keep_making_passes()).await.unwrap_err();
        assert_eq!(found(), [false, false, true, true]);
        timeout(SCRUB_EVERY * 3 / 2, store.keep_making_passes()).await.unwrap_err();
        assert_eq!(found(), [true; 4]);
    }
}
