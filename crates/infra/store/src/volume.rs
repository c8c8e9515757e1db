//! One place that holds one copy of each object: this notary's disk, or the grid's bucket.
//!
//! On a disk, small objects lie in [packs](crate::pack), and each of the others is a file.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use assay_commitment::PieceRef;
use assay_dataflow::JobId;
use assay_limits::DiskReserve;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::{
    GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt, PutPayload, WriteMultipart, aws::AmazonS3,
    local::LocalFileSystem,
};
use tokio::sync::{Notify, Semaphore, oneshot};

use crate::{
    Error, Excerpt, Key, Kind, Needed, Object,
    checklist::Checklist,
    departures::Departures,
    error::is_shortage,
    failed_reads::FailedReads,
    folders::{LOCK_FILE, files_in, sync_folders},
    given_up::GivenUp,
    health::RepairTrigger,
    multipart::UploadNotes,
    object::{CHUNK_BYTES, Objects},
    pack::{PACKED_BYTES_MAX, Pack},
    packs::{PackOpener, Packs},
    shared_lists::SharedLists,
    unfinished::remove_unfinished,
};

/// Larger objects go to a bucket in parts of this size, or in 10,000 parts, which is as many as S3 takes.
const UPLOAD_PART_BYTES: u64 = 8 << 20;
const UPLOAD_PARTS_MAX: u64 = 10_000;
const UPLOAD_PARTS_AT_ONCE: usize = 2;
/// Creating a file locks its folder. More writers than this only spin on that lock, each on a thread of its own.
const DISK_WRITES_AT_ONCE: usize = 8;
/// Each hashes on a core of its own.
const DISK_READS_AT_ONCE: usize = 4;
const BUCKET_WRITES_AT_ONCE: usize = 256;

/// A disk folder or a bucket, with what this process knows about the objects in it.
pub(crate) struct Volume {
    pub objects: Arc<dyn ObjectStore>,
    /// These two are `None` for a disk.
    pub bucket: Option<Arc<AmazonS3>>,
    pub uploads: Option<UploadNotes>,
    /// These two are `None` for a bucket.
    dir: Option<PathBuf>,
    packs: Option<Packs>,
    /// What no write may take of the disk.
    reserve: DiskReserve,
    writes: Semaphore,
    /// The job and the size of each write for which the disk has had no room.
    pub refused_writes: tokio::sync::broadcast::Sender<(JobId, u64)>,
    /// Copies that failed a read. They are overwritten, never deleted: a deletion could race a fresh save.
    corrupt: Mutex<BTreeSet<Key>>,
    /// Whether a read has failed, as opposed to giving wrong bytes. Such a fault may pass.
    pub has_failed_a_read: AtomicBool,
    pub failed_reads: FailedReads,
    /// Copies that the last survey found [on their way](crate::arriving), and that have yet to arrive.
    pub awaited: Mutex<BTreeSet<Key>>,
    /// Ended jobs whose garbage has been collected here. A late write removes its job from the set.
    collected: Mutex<BTreeSet<JobId>>,
    /// What each of them needed then. That shrinks when its result or its kept input is deleted.
    pub collected_for: Mutex<BTreeMap<JobId, Needed>>,
    pub given_up: GivenUp,
    pub departures: Departures,
    pub shared_lists: SharedLists,
    pub checklist: Checklist,
    /// Prefixes whose own directory entries are known to be on disk.
    synced: Mutex<BTreeSet<(JobId, Kind)>>,
    pub repair_trigger: Arc<RepairTrigger>,
    pub replaced: Notify,
    /// Whether this process found the folder empty, as on a new disk.
    pub is_new: bool,
}

impl Volume {
    pub fn on_disk(dir: &Path, checklist: Option<&Path>) -> Result<Self, Error> {
        fs::create_dir_all(dir)?;
        let dir = dir.canonicalize()?;
        let is_new = fs::read_dir(&dir)?
            .flatten()
            .map(|entry| entry.file_name())
            .all(|name| name == "lost+found" || name == LOCK_FILE);
        sync_folders(&dir.join("JOB"))?;
        let checklist = Checklist::open(&dir, checklist);
        remove_unfinished(&dir, &checklist)?;
        Ok(Self { is_new, ..Self::in_folder(dir, Pack::open, checklist)? })
    }

    /// A store that is only read, and may be on a disk that we cannot write to.
    pub fn read_only(dir: &Path) -> Result<Self, Error> {
        Self::in_folder(dir.canonicalize()?, Pack::read, Checklist::default())
    }

    fn in_folder(dir: PathBuf, open_pack: PackOpener, checklist: Checklist) -> Result<Self, Error> {
        // By default `object_store` syncs nothing. With this it syncs the file, renames it, and syncs the folder.
        let objects = LocalFileSystem::new_with_prefix(&dir)?.with_fsync(true).with_automatic_cleanup(true);
        let volume = Self::new(Arc::new(objects));
        Ok(Self {
            packs: Some(Packs::new(
                &dir,
                open_pack,
                volume.repair_trigger.clone(),
                checklist.clone(),
                volume.failed_reads.clone(),
            )),
            checklist,
            reserve: DiskReserve::of(&dir),
            dir: Some(dir),
            writes: Semaphore::new(DISK_WRITES_AT_ONCE),
            ..volume
        })
    }

    pub fn in_bucket(bucket: Arc<AmazonS3>) -> Self {
        Self { bucket: Some(bucket.clone()), ..Self::new(bucket) }
    }

    fn new(objects: Arc<dyn ObjectStore>) -> Self {
        let (corrupt, collected, synced, repair_trigger) = Default::default();
        Self {
            objects,
            bucket: None,
            uploads: None,
            dir: None,
            packs: None,
            reserve: DiskReserve::default(),
            writes: Semaphore::new(BUCKET_WRITES_AT_ONCE),
            refused_writes: tokio::sync::broadcast::Sender::new(DISK_WRITES_AT_ONCE),
            corrupt,
            has_failed_a_read: AtomicBool::new(false),
            failed_reads: FailedReads::default(),
            awaited: Mutex::default(),
            collected,
            collected_for: Mutex::default(),
            given_up: GivenUp::default(),
            departures: Departures::default(),
            shared_lists: SharedLists::default(),
            checklist: Checklist::default(),
            synced,
            repair_trigger,
            replaced: Notify::new(),
            is_new: false,
        }
    }

    /// Stores an object durably. If its stream fails, nothing is left.
    pub async fn put(self: &Arc<Self>, key: Key, object: Object) -> Result<(), Error> {
        let write = self.given_up.begin(key.job);
        match (self.reserve.claim(object.bytes), self.packs_for(object.bytes)) {
            (Ok(_claim), Some(packs)) => packs.add(key, object.gather().await?).await?,
            (Ok(_claim), None) => self.put_alone(key, object).await?,
            // A save that missed its quorum is made again, and needs no room where it succeeded.
            (Err(_), _) if self.confirm(key).await == Ok(object.bytes) => {}
            (Err(full), _) => {
                let _ = self.refused_writes.send((key.job, object.bytes));
                return Err(full.into());
            }
        }
        // A disk that could not read the last copy may not read this one, which would be called lost and saved again with no pause.
        if self.is_corrupt(key) && !self.is_good(key).await? {
            return Err(Error::not_stored(&key));
        }
        write.finish();
        self.checklist.forget(key.job);
        self.corrupt.lock().unwrap().remove(&key);
        self.awaited.lock().unwrap().remove(&key);
        self.collected.lock().unwrap().remove(&key.job);
        Ok(())
    }

    pub fn reserve(&self) -> Option<DiskReserve> {
        self.dir.as_ref().map(|_| self.reserve.clone())
    }

    fn packs_for(&self, bytes: u64) -> Option<&Packs> {
        self.packs.as_ref().filter(|_| bytes <= PACKED_BYTES_MAX as u64)
    }

    async fn put_alone(&self, key: Key, object: Object) -> Result<(), Error> {
        // A disk takes each chunk as it comes, while it is still in the processor's cache, and its memory is used again.
        let part_bytes = match self.dir {
            Some(_) => CHUNK_BYTES,
            None => UPLOAD_PART_BYTES.max(object.bytes.div_ceil(UPLOAD_PARTS_MAX)),
        };
        if object.bytes <= part_bytes {
            let payload: PutPayload = object.chunks.try_collect::<Vec<_>>().await?.into_iter().collect();
            let _turn = self.writes.acquire().await;
            self.objects.put(&key.path(), payload).await?;
        } else {
            self.put_in_parts(key, object, part_bytes).await?;
        }
        // A concurrent writer may have made the folders, and not yet synced them.
        if !self.synced.lock().unwrap().contains(&(key.job, key.kind)) {
            self.sync_folders(key).await?;
        }
        Ok(())
    }

    async fn put_in_parts(&self, key: Key, mut object: Object, part_bytes: u64) -> Result<(), Error> {
        // Opening an upload makes its folders, and a mere claim of a size should leave no trace.
        let first = object.chunks.try_next().await?;
        // A bucket keeps the parts of an upload, and bills for them, until that is finished or aborted. So one or the other
        // must happen even if our caller has gone.
        let (objects, (_caller, caller_gone)) = (self.objects.clone(), oneshot::channel::<()>());
        let notes = self.uploads.clone();
        let uploading = tokio::spawn(async move {
            let upload = match notes {
                Some(notes) => notes.begin(key.path()).await?,
                None => objects.put_multipart(&key.path()).await?,
            };
            let mut upload = WriteMultipart::new_with_chunk_size(upload, part_bytes as usize);
            upload.put(first.unwrap_or_default());
            let sending = async {
                while let Some(chunk) = object.chunks.try_next().await? {
                    upload.wait_for_capacity(UPLOAD_PARTS_AT_ONCE).await?;
                    upload.put(chunk);
                }
                Ok(())
            };
            let sent = tokio::select! {
                sent = sending => sent,
                _ = caller_gone => Err(Error::Unavailable("the write was given up".into())),
            };
            match sent {
                Ok(()) => Ok(upload.finish().await.map(drop)?),
                Err(error) => {
                    upload.abort().await.ok();
                    Err(error)
                }
            }
        });
        uploading.await.map_err(io::Error::other)?
    }

    async fn sync_folders(&self, key: Key) -> Result<(), Error> {
        let Some(file) = self.file(key) else { return Ok(()) };
        tokio::task::spawn_blocking(move || sync_folders(&file)).await.map_err(io::Error::other)??;
        self.synced.lock().unwrap().insert((key.job, key.kind));
        Ok(())
    }

    pub async fn get(self: &Arc<Self>, key: Key) -> Result<Object, Error> {
        self.get_of(key, None).await
    }

    /// An excerpt of our copy, or else all of it.
    pub async fn get_of(self: &Arc<Self>, key: Key, excerpt: Option<Excerpt>) -> Result<Object, Error> {
        // A copy that failed once is checked in full before it is sent, so that no reader fails halfway through it
        // again.
        if self.is_corrupt(key) {
            self.check(key).await?;
        }
        self.open(key, excerpt).await
    }

    /// Reads our copy through, and marks it as corrupt or clears that mark. Unless it succeeds or the copy is missing or
    /// marked, it has learned nothing.
    pub async fn check(self: &Arc<Self>, key: Key) -> Result<(), Error> {
        self.open(key, None).await?.drain().await?;
        if self.corrupt.lock().unwrap().remove(&key) {
            tracing::info!(%key, "a stored copy is good after all");
            self.repair_trigger.look_again();
        }
        Ok(())
    }

    /// Like [`check`](Self::check), but fails only if it has learned nothing.
    pub async fn is_good(self: &Arc<Self>, key: Key) -> Result<bool, Error> {
        match self.check(key).await {
            Ok(()) => Ok(true),
            Err(Error::Missing(_) | Error::Corrupt(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    pub async fn has(self: &Arc<Self>, key: Key) -> bool {
        self.open(key, None).await.is_ok()
    }

    async fn open(self: &Arc<Self>, key: Key, excerpt: Option<Excerpt>) -> Result<Object, Error> {
        let packed = match &self.packs {
            Some(packs) => packs.get(key).await,
            None => Ok(None),
        };
        let (whole_bytes, object) = match packed {
            Ok(Some(read)) => {
                let whole = read.map_err(|error| match error.kind() {
                    // The pack has gone, or been cut short, since it was indexed. That is an answer, and no fault of the disk.
                    io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => {
                        self.has_failed_a_read.store(true, Relaxed);
                        self.bad_copy(key, &error)
                    }
                    _ => self.failed_read(key, error),
                })?;
                (whole.len() as u64, Object::from_chunk(whole))
            }
            Ok(None) => self.open_alone(key, excerpt).await?,
            Err(unopened) => self.open_alone(key, excerpt).await.map_err(|error| error.worse(unopened))?,
        };
        let object = object.verified_for(key, excerpt);
        let (volume, bytes) = (self.clone(), object.bytes);
        let chunks = object.chunks.or_else(move |error| {
            let volume = volume.clone();
            async move {
                let Error::Corrupt(_) = error else { return Err(volume.failed_read(key, error)) };
                volume.check_was_the_object(&key.path(), whole_bytes).await?;
                Err(volume.bad_copy(key, &error))
            }
        });
        Ok(Object { bytes, chunks: chunks.boxed() })
    }

    /// A file that its disk cannot read is a bad copy. A connection to a bucket that breaks, or a process that is short of
    /// descriptors, says nothing of the copy.
    fn failed_read(&self, key: Key, cause: impl std::error::Error + Into<Error> + 'static) -> Error {
        self.has_failed_a_read.store(true, Relaxed);
        if !self.is_on_disk() || is_shortage(&cause) {
            return cause.into();
        }
        self.failed_reads.note(key.job);
        self.bad_copy(key, &cause)
    }

    fn bad_copy(&self, key: Key, cause: &dyn std::error::Error) -> Error {
        self.mark_corrupt(key, cause);
        Error::Corrupt(key)
    }

    /// It also returns the size of the whole copy.
    async fn open_alone(&self, key: Key, excerpt: Option<Excerpt>) -> Result<(u64, Object), Error> {
        let options = GetOptions::new().with_range(excerpt.map(Excerpt::range));
        let found = match self.get_doubting_absence(&key.path(), options).await? {
            Err(object_store::Error::NotFound { .. }) => return Err(Error::Missing(key)),
            found => found.map_err(|error| self.failed_read(key, error))?,
        };
        let bytes = found.range.end - found.range.start;
        let object = match found.payload {
            // The library would read it 8 KiB at a time, with a trip to another thread for each.
            GetResultPayload::File(mut file, _) => {
                io::Seek::seek(&mut file, io::SeekFrom::Start(found.range.start))?;
                Object::from_reader(bytes, file)
            }
            GetResultPayload::Stream(chunks) => Object { bytes, chunks: chunks.err_into().boxed() },
        };
        Ok((found.meta.size, object))
    }

    /// The size of our copy, if it is good and would outlast a power cut.
    pub async fn confirm(self: &Arc<Self>, key: Key) -> Result<u64, Error> {
        // A bucket looks after its objects, and reading them all back would take as long as their upload did.
        if !self.is_on_disk() && !self.is_corrupt(key) {
            return match self.objects.head(&key.path()).await {
                Err(object_store::Error::NotFound { .. }) => Err(Error::Missing(key)),
                found => Ok(found?.size),
            };
        }
        let object = self.get(key).await?;
        let bytes = object.bytes;
        match self.packs_for(bytes) {
            Some(packs) => packs.add(key, object.gather().await?).await?,
            None => {
                object.drain().await?;
                self.sync_folders(key).await?;
            }
        }
        Ok(bytes)
    }

    pub fn mark_corrupt(&self, key: Key, cause: &dyn std::error::Error) {
        if self.corrupt.lock().unwrap().insert(key) {
            tracing::warn!(%key, %cause, "a stored copy is bad");
            self.checklist.forget(key.job);
            self.repair_trigger.report();
        }
    }

    pub fn is_corrupt(&self, key: Key) -> bool {
        self.corrupt.lock().unwrap().contains(&key)
    }

    pub fn has_corrupt(&self, job: JobId) -> bool {
        self.corrupt.lock().unwrap().iter().any(|key| key.job == job)
    }

    pub fn file(&self, key: Key) -> Option<PathBuf> {
        self.dir.as_ref().map(|dir| dir.join(key.path().as_ref()))
    }

    pub async fn names(&self, job: JobId, kind: Kind) -> Result<Vec<PieceRef>, Error> {
        let mut names = self.names_alone(job, kind).await?;
        if let Some(packs) = &self.packs {
            names.extend(packs.names(job, kind).await?);
        }
        Ok(names)
    }

    /// Like [`names`](Self::names), without the copies that are corrupt. Those that are marked so are read again, since a
    /// fault may have passed, and what is left out here may be called lost.
    pub async fn good_copies(self: &Arc<Self>, job: JobId, kind: Kind) -> Result<Objects, Error> {
        let names = self.names(job, kind).await?.into_iter();
        let mut copies: Objects = names.map(|name| (kind.key(job, name.hash), name.bytes)).collect();
        let marked: Vec<Key> =
            self.corrupt.lock().unwrap().iter().copied().filter(|key| copies.contains_key(key)).collect();
        for key in marked {
            if !self.is_good(key).await? {
                copies.remove(&key);
            }
        }
        Ok(copies)
    }

    pub async fn is_pack_partly_unread(&self, job: JobId, kind: Kind) -> Result<bool, Error> {
        match &self.packs {
            Some(packs) => packs.has_unread(job, kind).await,
            None => Ok(false),
        }
    }

    /// Whether the pack still has records that were given up. Any [deletion](Self::delete) tries again to drop them.
    pub async fn has_dead_records(&self, job: JobId, kind: Kind) -> Result<bool, Error> {
        match &self.packs {
            Some(packs) => packs.has_dead_records(job, kind).await,
            None => Ok(false),
        }
    }

    pub async fn read_pack_again(&self, job: JobId, kind: Kind) -> Result<(), Error> {
        match &self.packs {
            Some(packs) => packs.read_again(job, kind).await,
            None => Ok(()),
        }
    }

    /// Reads each copy that is a file of its own, and marks the bad ones. A bucket looks after its objects.
    pub async fn read_files_again(self: &Arc<Self>, job: JobId, kind: Kind) -> Result<(), Error> {
        if !self.is_on_disk() {
            return Ok(());
        }
        let names = stream::iter(self.names_alone(job, kind).await?).map(Ok);
        let read = |name: PieceRef| async move { self.is_good(kind.key(job, name.hash)).await.map(drop) };
        names.try_for_each_concurrent(DISK_READS_AT_ONCE, read).await
    }

    /// Forgets what is known of the folders, because they have been removed or replaced.
    pub fn was_replaced(&self) {
        self.checklist.retain(|_| false);
        self.synced.lock().unwrap().clear();
        self.collected.lock().unwrap().clear();
        self.repair_trigger.report();
        self.replaced.notify_one();
    }

    pub fn is_on_disk(&self) -> bool {
        self.dir.is_some()
    }

    pub fn dir(&self) -> Option<&Path> {
        self.dir.as_deref()
    }

    /// The objects that are in no pack.
    pub async fn names_alone(&self, job: JobId, kind: Kind) -> Result<Vec<PieceRef>, Error> {
        // The library takes several times as long for each file.
        if let Some(folder) = self.dir.as_ref().map(|dir| dir.join(kind.prefix(job).as_ref())) {
            return Ok(tokio::task::spawn_blocking(move || files_in(&folder))
                .await
                .map_err(io::Error::other)??);
        }
        let listed = self.objects.list(Some(&kind.prefix(job)));
        let names = listed.try_filter_map(|meta| {
            let hash = meta.location.filename().and_then(|name| name.parse().ok());
            future::ok(hash.map(|hash| PieceRef { hash, bytes: meta.size }))
        });
        Ok(names.try_collect().await?)
    }

    /// Deletes the job's objects, except those that `keep` picks, and marks the job as collected.
    pub async fn prune(&self, job: JobId, keep: impl Fn(Key) -> bool) -> Result<(), Error> {
        // Marked before the listing, so that a write which the listing misses removes the mark again.
        self.collected.lock().unwrap().insert(job);
        // Results go last. Only their pack is rewritten, which takes room, and the others have made some by then.
        let (mut kinds, mut outcome) = (Kind::ALL, Ok(()));
        kinds.sort_by_key(|&kind| kind == Kind::Result);
        for kind in kinds {
            outcome = outcome.and(self.prune_kind(job, kind, &keep).await);
            self.synced.lock().unwrap().remove(&(job, kind));
        }
        outcome.inspect_err(|_| _ = self.collected.lock().unwrap().remove(&job))?;
        self.corrupt.lock().unwrap().retain(|&key| key.job != job || keep(key));
        Ok(())
    }

    /// Deletes all that is here of a job, even a pack that is too damaged to be listed.
    pub async fn erase(&self, job: JobId) -> Result<(), Error> {
        self.prune(job, |_| false).await?;
        self.forget_collection(job);
        self.failed_reads.forget(job);
        self.delete_finalizations(job).await?;
        let Some(folder) = self.dir.as_ref().map(|dir| dir.join(job.to_string())) else { return Ok(()) };
        match tokio::task::spawn_blocking(|| fs::remove_dir_all(folder)).await.map_err(io::Error::other)? {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    async fn prune_kind(&self, job: JobId, kind: Kind, keep: impl Fn(Key) -> bool) -> Result<(), Error> {
        let keys = self.names_alone(job, kind).await?.into_iter().map(|name| kind.key(job, name.hash));
        self.delete_files(job, keys.filter(|&key| !keep(key)).collect()).await?;
        self.prune_pack(job, kind, keep).await
    }

    /// Deletes these copies, which are all of this job and kind.
    pub async fn delete(&self, job: JobId, kind: Kind, keys: BTreeSet<Key>) -> Result<(), Error> {
        let deleted = async {
            self.delete_files(job, keys.iter().copied().collect()).await?;
            self.prune_pack(job, kind, |key| !keys.contains(&key)).await
        };
        let deleted = deleted.await;
        // The folder goes with its last file.
        self.synced.lock().unwrap().remove(&(job, kind));
        deleted
    }

    async fn delete_files(&self, job: JobId, keys: Vec<Key>) -> Result<(), Error> {
        let mut deletions = self.objects.delete_stream(stream::iter(keys).map(|key| Ok(key.path())).boxed());
        while let Some(deletion) = deletions.next().await {
            match deletion {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => self.checklist.forget(job),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    async fn prune_pack(&self, job: JobId, kind: Kind, keep: impl Fn(Key) -> bool) -> Result<(), Error> {
        if let Some(packs) = &self.packs {
            let names = packs.names(job, kind).await?.into_iter().map(|name| name.hash);
            let garbage: BTreeSet<_> = names.filter(|&name| !keep(kind.key(job, name))).collect();
            let is_changed = !garbage.is_empty();
            packs.remove(job, kind, garbage, self.reserve.clone()).await?;
            if is_changed {
                self.checklist.forget(job);
            }
        }
        Ok(())
    }

    /// Says that an earlier process has collected the job's garbage.
    pub fn note_collected(&self, job: JobId, needed: Needed) {
        self.collected.lock().unwrap().insert(job);
        self.collected_for.lock().unwrap().insert(job, needed);
    }

    pub fn forget_collection(&self, job: JobId) {
        self.collected.lock().unwrap().remove(&job);
    }

    pub fn is_collected(&self, job: JobId) -> bool {
        self.collected.lock().unwrap().contains(&job)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use assay_commitment::Piece;

    use super::*;

    #[tokio::test]
    async fn a_full_disk_acknowledges_what_it_holds_already_and_nothing_else() {
        for bytes in [100, 2 * PACKED_BYTES_MAX] {
            let dir = tempfile::tempdir().unwrap();
            let put = async |volume: &Arc<Volume>, byte: u8| {
                let piece = Piece::from_bytes(vec![byte; bytes]);
                volume.put(Kind::Result.key(JobId(1), piece.name().hash), Object::from_piece(&piece)).await
            };
            put(&Arc::new(Volume::on_disk(dir.path(), None).unwrap()), 1).await.unwrap();
            // That file system has no room at all.
            let reserve = DiskReserve::of(Path::new("/proc"));
            let full = Arc::new(Volume { reserve, ..Volume::on_disk(dir.path(), None).unwrap() });
            assert_eq!([put(&full, 1).await, put(&full, 2).await], [Ok(()), Err(Error::Full)]);
        }
    }
}
