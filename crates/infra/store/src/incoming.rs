//! Copying a whole store: out of a bucket for a backup, and from a folder into this notary's volume.
//!
//! A copy of a bucket is a disk's store without packs. So one mechanism restores a bucket, takes in the backup of a host that has
//! retired since, and moves a store between disks and a bucket.
//!
//! The other notaries may be serving from a bucket before one has copied into it, or has even been started. So a bucket follows
//! the rule of the disks: nothing is called lost unless every notary has answered, here that it has nothing left to copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use assay_commitment::SecretKey;
use assay_dataflow::JobId;
use assay_https::{Client, Postcard, only_for};
use assay_protocol::{Member, Need, stamp};
use axum::{Router, routing::post};
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::{ObjectStoreExt, path::Path as ObjectPath};
use tokio::{runtime::Handle, time::timeout};
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::{
    Bucket, Error, Key, Kind, Object, OpenError, Store, Withdrawal, backup_needs::objects_of,
    bucket_probe::REACHES_BUCKET, params::SUSPECT_AFTER, volume::Volume, wire::OLD_SETTINGS,
};

const COPIES_AT_ONCE: usize = 16;
/// How often an object is asked for that is listed, and yet is not found.
const READS_MAX: usize = 4;
/// Where a notary asks another whether all that it has is in the bucket. The question is the revision of the asker's settings.
const TAKEN_IN: &str = "/store/taken-in";

/// Who may have objects that a bucket has yet to get. It is empty for a disk, whose notary is silent until it has copied them.
#[derive(Default)]
pub(crate) struct Takers {
    pub others: Vec<(Member, Client)>,
    pub is_ours_unfinished: AtomicBool,
}

#[derive(serde::Serialize, serde::Deserialize)]
enum Answer {
    Finished,
    Unfinished,
    /// Its roster may lack a notary.
    AskerIsOutdated,
    InAnotherBucket,
}

impl Bucket {
    /// The contents of the store's [`stamp`], if it has one.
    pub async fn read_stamp(&self) -> Result<Option<Vec<u8>>, Error> {
        Ok(Volume::in_bucket(self.connect().await?).read_stamp().await?.map(Vec::from))
    }

    /// Gives `save` the path, the size and the bytes of each of the store's objects. Reading a damaged one fails, and so does
    /// the lack of one that any of these `needs` stands for. It blocks, so call it through `spawn_blocking`.
    pub fn read_all(
        &self,
        needs: &BTreeSet<Need>,
        mut save: impl FnMut(&str, u64, &mut dyn Read) -> io::Result<()>,
    ) -> io::Result<()> {
        let runtime = Handle::current();
        let volume = Arc::new(Volume::in_bucket(runtime.block_on(self.connect())?));
        let not_found = |path: &ObjectPath| io::Error::other(format!("the server does not find {path}"));
        let stamp =
            runtime.block_on(volume.read_stamp())?.ok_or_else(|| not_found(&stamp::FILE_NAME.into()))?;
        save(stamp::FILE_NAME, stamp.len() as u64, &mut &stamp[..])?;
        let mut read = |path: &ObjectPath| -> io::Result<bool> {
            let found = match runtime.block_on(volume.objects.get(path)) {
                Err(object_store::Error::NotFound { .. }) => return Ok(false),
                found => found?,
            };
            let mut object =
                Object { bytes: found.meta.size, chunks: found.into_stream().err_into().boxed() };
            match Key::from_path(path.as_ref()) {
                Some(key) => object = object.verified(key),
                None => runtime.block_on(volume.check_is_listed_as(path, object.bytes))?,
            }
            let mut contents = SyncIoBridge::new(StreamReader::new(object.chunks));
            save(path.as_ref(), object.bytes, &mut contents)?;
            // An object that was cut to nothing has not been read yet.
            io::copy(&mut contents, &mut io::sink())?;
            Ok(true)
        };
        let mut jobs =
            BTreeMap::from_iter(runtime.block_on(volume.jobs())?.into_iter().map(|job| (job, Vec::new())));
        needs.iter().for_each(|need| jobs.entry(need.job).or_default().push(need));
        for (job, needs) in jobs {
            let (load, mut relied_on) = (async |key| volume.get(key).await?.gather().await, BTreeSet::new());
            for need in needs {
                relied_on.extend(runtime.block_on(objects_of(need, load))?.into_iter().map(Key::path));
            }
            let list =
                || runtime.block_on(volume.paths_in(&job.to_string())).map(|listed| &listed | &relied_on);
            let mut unread = list()?;
            for _ in 0..READS_MAX {
                let mut absent = BTreeSet::new();
                for path in unread {
                    if !read(&path)? {
                        absent.insert(path);
                    }
                }
                // Garbage from before the backup may have been deleted meanwhile. But a proxy whose server is away says 404
                // too, so only a listing is believed.
                unread = if absent.is_empty() { absent } else { &absent & &list()? };
            }
            if let Some(path) = unread.first() {
                return Err(not_found(path));
            }
        }
        Ok(())
    }
}

impl Store {
    /// Names the `notaries` that share this bucket. Ours has this `key`.
    pub fn shared_with(mut self, key: &SecretKey, notaries: &[Member]) -> Self {
        let client = Client::new(key, Default::default());
        let others = notaries.iter().filter(|notary| notary.peer.id != self.me);
        self.takers.others = others.map(|notary| (notary.clone(), client.clone())).collect();
        self
    }

    /// Says that this notary serves although some of what it has is not in the store.
    pub fn note_unfinished_take_in(&self) {
        self.takers.is_ours_unfinished.store(true, Relaxed);
    }

    /// Fails while what the bucket lacks may still be in some notary's folder. Only what is missed after this is lost.
    pub(crate) async fn check_all_is_taken_in(&self) -> Result<(), Error> {
        let unfinished = |who: &str| format!("{who} has not finished copying its store into the bucket");
        if self.takers.is_ours_unfinished.load(Relaxed) {
            return Err(Error::Unavailable(unfinished("this notary")));
        }
        let ask = async |(Member { name, peer, .. }, client): &(Member, Client)| {
            let why = match timeout(SUSPECT_AFTER, client.call(peer, TAKEN_IN, &self.revision, 1)).await {
                Ok(Ok(Answer::Finished)) => return Ok(()),
                Ok(Ok(Answer::Unfinished)) => unfinished(name),
                Ok(Ok(Answer::AskerIsOutdated)) => OLD_SETTINGS.into(),
                Ok(Ok(Answer::InAnotherBucket) | Err(_)) | Err(_) => {
                    format!(
                        "{name} may have more to copy into the bucket: start it, with its newest settings"
                    )
                }
            };
            Err(Error::Unavailable(why))
        };
        future::try_join_all(self.takers.others.iter().map(ask)).await.map(drop)
    }

    /// A notary whose store is still on its disk knows no other takers, and so answers none.
    pub(crate) fn bucket_routes(self: &Arc<Self>) -> Router {
        let (store, probed, callers) = (self.clone(), self.clone(), self.clone());
        let answer = async move |Postcard(revision): Postcard<u64>| {
            Postcard(if revision < store.revision {
                Answer::AskerIsOutdated
            } else if store.withdrawal() == Some(Withdrawal::StoreLeft) {
                Answer::InAnotherBucket
            } else if store.takers.is_ours_unfinished.load(Relaxed) {
                Answer::Unfinished
            } else {
                Answer::Finished
            })
        };
        let is_taker = move |caller| callers.takers.others.iter().any(|(it, _)| it.peer.id == caller);
        let reaches = async move |_: Postcard<()>| probed.reaches_bucket();
        only_for(is_taker, Router::new().route(TAKEN_IN, post(answer)).route(REACHES_BUCKET, post(reaches)))
    }

    /// Copies all that this notary's volume lacks from the store in the folder `dir`, and returns how many of that one's objects
    /// are damaged. Repair then spreads the copies, and those that the ledger does not need are collected.
    pub async fn take_in(&self, dir: &Path) -> Result<u64, OpenError> {
        let source = Arc::new(Volume::read_only(dir)?);
        let (jobs, mut damaged) = (source.jobs().await?, 0);
        stamp::check(source.read_stamp().await?.as_deref(), !jobs.is_empty())?;
        for job in jobs {
            damaged += self.take_in_job(&source, job).await?;
            // A disk that has dropped out looks like an empty folder.
            if source.read_stamp().await?.is_none() {
                return Err(Error::Unavailable("the folder has gone while it was being copied".into()).into());
            }
        }
        // What could not be read may be sound, and the only copy.
        if damaged > 0 && source.has_failed_a_read.load(Relaxed) {
            self.note_unfinished_take_in();
        }
        Ok(damaged)
    }

    async fn take_in_job(&self, source: &Arc<Volume>, job: JobId) -> Result<u64, Error> {
        let (mut keys, mut unread) = (Vec::new(), 0);
        for name in source.finalization_names(job).await? {
            match source.read_finalization(&name).await? {
                Some(record) => self.volume.put_finalization(record).await?,
                None if self.volume.read_finalization(&name).await?.is_some() => {}
                None => {
                    // Its name alone keeps the result from being erased.
                    self.volume.objects.put(&name, "".into()).await?;
                    unread += 1;
                }
            }
        }
        for mark in source.kept_marks(job).await? {
            self.volume.objects.put(&mark, "".into()).await?;
        }
        for kind in Kind::ALL {
            // The fault may come or pass at any time, and the folder may have the only copies.
            let was_unread = source.is_pack_partly_unread(job, kind).await?;
            keys.extend(source.names(job, kind).await?.into_iter().map(|name| kind.key(job, name.hash)));
            if was_unread || source.is_pack_partly_unread(job, kind).await? {
                source.has_failed_a_read.store(true, Relaxed);
                unread += 1;
            }
        }
        let copies = stream::iter(keys).map(|key| self.take_in_object(source, key));
        copies
            .buffer_unordered(COPIES_AT_ONCE)
            .try_fold(unread, |sum, is_ours| future::ok(sum + u64::from(!is_ours)))
            .await
    }

    /// Returns whether we have the object now.
    async fn take_in_object(&self, source: &Arc<Volume>, key: Key) -> Result<bool, Error> {
        // A bucket confirms an object without reading it, and the copy that could mend it is about to be deleted.
        let is_here = match self.volume.is_on_disk() {
            true => self.volume.confirm(key).await.is_ok(),
            false => self.volume.check(key).await.is_ok(),
        };
        if is_here {
            return Ok(true);
        }
        match async { self.volume.put(key, source.get(key).await?).await }.await {
            Err(Error::Missing(_) | Error::Corrupt(_)) => Ok(false),
            Ok(()) if !self.volume.is_on_disk() => {
                self.volume.check(key).await.map(|()| true).map_err(|_| Error::not_stored(&key))
            }
            copied => copied.map(|()| true),
        }
    }
}
