//! Which chores have been done for each job, so that none is done again while nothing has changed.
//!
//! A survey, a collection or a reading of a job costs in proportion to its files, and a year's results have millions. So each is
//! recorded with a digest of all that it went by: the caller's inputs, and what the file system says of the job's folders. That takes
//! a few system calls, and changes when any file is added, removed or restored. A file that rots in place is left to the
//! [scrub](crate::scrub).
//!
//! The list is kept in one file, whose loss costs only time.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use assay_commitment::Hash;
use assay_dataflow::JobId;
use serde::{Deserialize, Serialize};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{Key, folder_digest::folder_digest, params::CHECKLIST_SAVE_EVERY};

/// Whatever the list says, as much work as reading this many bytes is done afresh. So a small store is always looked at whole.
const AFRESH_BYTES: u64 = 1 << 30;
/// A file is as much work as this many bytes.
pub(crate) const FILE_AS_BYTES: u64 = 64 << 10;
/// A long list is saved less often: that takes at most one part in this many of the time.
const SAVING_ONE_IN: u32 = 200;
/// A file that begins with another checksum is ignored, so this must change with the file's form.
const CHECKSUM_CONTEXT: &str = "assay checklist 1";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Chore {
    /// Nothing of this notary's share is missing.
    Survey,
    /// No garbage is left.
    Collect,
    /// No copy is left that belongs elsewhere.
    Shed,
    /// No write is unfinished, and every copy was good when it was last written or read.
    Vouch,
}

/// How large a job was.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Size {
    /// What the chore costs, as bytes to read.
    pub work_bytes: u64,
    /// What the files take of the disk, if the chore has measured that.
    pub disk_bytes: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Record {
    digest: Hash,
    /// Later records have higher numbers.
    number: u64,
    size: Size,
}

#[derive(Default, Serialize, Deserialize)]
struct JobRecords {
    /// The number at which all were last struck out.
    since: u64,
    done: Vec<(Chore, Record)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Contents {
    jobs: BTreeMap<JobId, JobRecords>,
    last_number: u64,
    scrub: Option<ScrubPlace>,
    #[serde(skip)]
    is_unsaved: bool,
}

/// The default is a bucket's, on which nothing is ever recorded.
#[derive(Clone, Default)]
pub(crate) struct Checklist {
    store: Option<Arc<Path>>,
    file: Option<Arc<Path>>,
    contents: Arc<Mutex<Contents>>,
}

/// One chore, with the state of its job when it began.
pub(crate) struct Check {
    list: Checklist,
    job: JobId,
    chore: Chore,
    since: u64,
    /// `None` while the job's folders are changing.
    digest: Option<Hash>,
}

impl Checklist {
    /// That of the `store` folder. Without a `file` it lasts only as long as the process.
    pub fn open(store: &Path, file: Option<&Path>) -> Self {
        let contents = file.and_then(|file| decode(&fs::read(file).ok()?)).unwrap_or_default();
        Self {
            store: Some(store.into()),
            file: file.map(Into::into),
            contents: Arc::new(Mutex::new(contents)),
        }
    }

    /// Looks at the job's folders, before a chore that depends on them and on `inputs`.
    pub async fn begin(&self, job: JobId, chore: Chore, inputs: impl Serialize + Send + 'static) -> Check {
        let list = self.clone();
        let blank = Check { list: self.clone(), job, chore, since: 0, digest: None };
        spawn_blocking(move || list.begin_blocking(job, chore, inputs)).await.unwrap_or(blank)
    }

    pub fn begin_blocking(&self, job: JobId, chore: Chore, inputs: impl Serialize) -> Check {
        let mut check = Check { list: self.clone(), job, chore, since: 0, digest: None };
        let Some(store) = &self.store else { return check };
        check.since = {
            let contents = &mut *self.contents.lock().unwrap();
            let since = contents.next_number();
            contents.jobs.entry(job).or_insert(JobRecords { since, done: Vec::new() }).since
        };
        let folder = folder_digest(&store.join(job.to_string()));
        check.digest = folder.map(|folder| Hash::of_value("assay chore", &(folder, inputs)));
        if check.done().is_none() {
            self.contents.lock().unwrap().strike(job, chore);
        }
        check
    }

    /// Whether there is a record, which may no longer hold.
    pub fn has(&self, job: JobId, chore: Chore) -> bool {
        self.contents.lock().unwrap().record(job, chore).is_some()
    }

    /// Has all of a job's chores done again, also those that are under way.
    pub fn forget(&self, job: JobId) {
        let contents = &mut *self.contents.lock().unwrap();
        let since = contents.next_number();
        if let Some(records) = contents.jobs.get_mut(&job) {
            contents.is_unsaved |= !records.done.is_empty();
            *records = JobRecords { since, done: Vec::new() };
        }
    }

    pub fn forget_chore(&self, job: JobId, chore: Chore) {
        self.contents.lock().unwrap().strike(job, chore);
    }

    /// Has a chore done again for the jobs that have waited longest, as far as [`AFRESH_BYTES`] allows.
    pub fn forget_oldest(&self, chore: Chore) {
        let contents = &mut *self.contents.lock().unwrap();
        let record = |&job| contents.record(job, chore).map(|it| (it.number, job, it.size.work_bytes));
        let mut records: Vec<_> = contents.jobs.keys().filter_map(record).collect();
        records.sort_unstable();
        let mut allowed = AFRESH_BYTES;
        for (_, job, work_bytes) in records {
            if let Some(left) = allowed.checked_sub(work_bytes.max(FILE_AS_BYTES)) {
                allowed = left;
                contents.strike(job, chore);
            }
        }
    }

    pub fn retain(&self, keep: impl Fn(JobId) -> bool) {
        let contents = &mut *self.contents.lock().unwrap();
        let count = contents.jobs.len();
        contents.jobs.retain(|&job, _| keep(job));
        contents.is_unsaved |= contents.jobs.len() < count;
    }

    pub fn scrub_place(&self) -> Option<ScrubPlace> {
        self.contents.lock().unwrap().scrub
    }

    pub fn set_scrub_place(&self, place: ScrubPlace) {
        let contents = &mut *self.contents.lock().unwrap();
        (contents.scrub, contents.is_unsaved) = (Some(place), true);
    }

    /// It never returns, unless there is no file.
    pub async fn keep_saving(&self) {
        let Some(file) = &self.file else { return };
        let mut took = Duration::ZERO;
        loop {
            sleep(CHECKLIST_SAVE_EVERY.max(took * SAVING_ONE_IN)).await;
            let (began, list, file) = (Instant::now(), self.clone(), file.to_path_buf());
            if let Ok(Err(error)) = spawn_blocking(move || list.save(file)).await {
                tracing::debug!(%error, "the checklist is not saved");
                self.contents.lock().unwrap().is_unsaved = true;
            }
            took = began.elapsed();
        }
    }

    fn save(&self, file: PathBuf) -> io::Result<()> {
        let bytes = {
            let contents = &mut *self.contents.lock().unwrap();
            if !std::mem::take(&mut contents.is_unsaved) {
                return Ok(());
            }
            postcard::to_stdvec(contents).expect("it always encodes")
        };
        let unfinished = file.with_extension("new");
        fs::write(&unfinished, [&blake3::derive_key(CHECKSUM_CONTEXT, &bytes)[..], &bytes].concat())?;
        fs::rename(unfinished, file)
    }
}

fn decode(file: &[u8]) -> Option<Contents> {
    let (checksum, bytes) = file.split_first_chunk()?;
    (*checksum == blake3::derive_key(CHECKSUM_CONTEXT, bytes)).then(|| postcard::from_bytes(bytes).ok())?
}

impl Contents {
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn record(&self, job: JobId, chore: Chore) -> Option<Record> {
        self.jobs.get(&job)?.done.iter().find_map(|&(done, record)| (done == chore).then_some(record))
    }

    fn strike(&mut self, job: JobId, chore: Chore) {
        self.is_unsaved |= self.record(job, chore).is_some();
        self.jobs
            .get_mut(&job)
            .into_iter()
            .for_each(|records| records.done.retain(|&(done, _)| done != chore));
    }
}

impl Check {
    /// What was recorded, if the chore has been done with all as it is now.
    pub fn done(&self) -> Option<Size> {
        let record = self.list.contents.lock().unwrap().record(self.job, self.chore)?;
        (Some(record.digest) == self.digest).then_some(record.size)
    }

    /// Whether [`finish`](Self::finish) could record anything.
    pub fn is_at_rest(&self) -> bool {
        self.digest.is_some()
    }

    /// Records that the chore found nothing left to do. If the job has changed since it began, the record will never hold.
    pub fn finish(self, size: Size) {
        let contents = &mut *self.list.contents.lock().unwrap();
        let number = contents.next_number();
        let records = contents.jobs.get_mut(&self.job).filter(|records| records.since == self.since);
        if let Some((records, digest)) = records.zip(self.digest) {
            records.done.retain(|&(done, _)| done != self.chore);
            records.done.push((self.chore, Record { digest, number, size }));
            contents.is_unsaved = true;
        }
    }
}

/// How far the weekly pass has come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ScrubPlace {
    pub began: SystemTime,
    /// All before this has been read. `None` once the pass has ended.
    pub next: Option<Key>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_outlasts_a_restart_but_no_other_input_no_damage_and_no_news_during_its_chore() {
        let (dir, job) = (tempfile::tempdir().unwrap(), JobId(1));
        let file = dir.path().join("checklist");
        let open = || Checklist::open(dir.path(), Some(&file));
        let is_done =
            |list: &Checklist, inputs: u8| list.begin_blocking(job, Chore::Survey, inputs).done().is_some();
        let list = open();
        let overtaken = list.begin_blocking(job, Chore::Survey, 1u8);
        list.forget(job);
        overtaken.finish(Size::default());
        assert!(!is_done(&list, 1));
        list.begin_blocking(job, Chore::Survey, 1u8).finish(Size::default());
        list.save(file.clone()).unwrap();
        assert_eq!([is_done(&open(), 1), is_done(&open(), 2)], [true, false]);
        let mut damaged = fs::read(&file).unwrap();
        *damaged.last_mut().unwrap() ^= 1;
        fs::write(&file, damaged).unwrap();
        assert!(!is_done(&open(), 1));
    }

    #[test]
    fn small_jobs_are_looked_at_afresh_in_turn() {
        let dir = tempfile::tempdir().unwrap();
        let list = Checklist::open(dir.path(), None);
        let round = || {
            list.forget_oldest(Chore::Survey);
            let due = [1, 2, 3, 4].into_iter().filter(|&job| !list.has(JobId(job), Chore::Survey));
            let due: Vec<_> = due.collect();
            for &job in &due {
                let work_bytes = if job == 1 { 2 * AFRESH_BYTES } else { AFRESH_BYTES / 2 };
                list.begin_blocking(JobId(job), Chore::Survey, ()).finish(Size { work_bytes, disk_bytes: 0 });
            }
            due
        };
        assert_eq!([round(), round(), round()], [vec![1, 2, 3, 4], vec![2, 3], vec![2, 4]]);
    }
}
