//! Copying a whole store: out of a bucket for a backup, and from a folder into this notary's volume.
//!
//! A copy of a bucket is a disk's store without packs. So one mechanism restores a bucket, takes in the backup of a host that has
//! retired since, and moves a store between disks and a bucket.
//!
//! The other notaries may be serving from a bucket while one copies into it. So that one leaves a mark there, `taking-in/NOTARY`,
//! and while there is any, nothing is called lost and the bucket is not backed up.

use std::{
    collections::BTreeSet,
    io::{self, Read},
    path::Path,
    sync::Arc,
};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_protocol::stamp;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::{ObjectStore, ObjectStoreExt, path::Path as ObjectPath};
use tokio::runtime::Handle;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::{Bucket, Error, Key, Kind, OpenError, Store, volume::Volume};

const COPIES_AT_ONCE: usize = 16;
/// How often an object is asked for that is listed, and yet is not found.
const READS_MAX: usize = 4;
const MARKS: &str = "taking-in";

impl Bucket {
    /// Gives `save` the path, the size and the bytes of each of the store's objects. It blocks, so call it through
    /// `spawn_blocking`.
    pub fn read_all(
        &self,
        mut save: impl FnMut(&str, u64, &mut dyn Read) -> io::Result<()>,
    ) -> io::Result<()> {
        let runtime = Handle::current();
        let volume = Volume::in_bucket(runtime.block_on(self.connect())?);
        runtime.block_on(volume.check_nobody_takes_in())?;
        let mut read = |path: &ObjectPath| -> io::Result<bool> {
            let found = match runtime.block_on(volume.objects.get(path)) {
                Err(object_store::Error::NotFound { .. }) => return Ok(false),
                found => found?,
            };
            let bytes = found.meta.size;
            save(path.as_ref(), bytes, &mut SyncIoBridge::new(StreamReader::new(found.into_stream())))?;
            Ok(true)
        };
        let not_found = |path: &ObjectPath| io::Error::other(format!("the server does not find {path}"));
        let stamp = stamp::FILE_NAME.into();
        if !read(&stamp)? {
            return Err(not_found(&stamp));
        }
        for job in runtime.block_on(volume.jobs())? {
            let list = || runtime.block_on(volume.paths_in(&job.to_string()));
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
        Ok(runtime.block_on(volume.check_nobody_takes_in())?)
    }
}

impl Volume {
    async fn paths_in(&self, folder: &str) -> Result<BTreeSet<ObjectPath>, Error> {
        Ok(self.objects.list(Some(&folder.into())).map_ok(|object| object.location).try_collect().await?)
    }

    /// A disk has no marks: its notary is silent while it takes a store in, which has the same effect.
    async fn marks(&self) -> Result<BTreeSet<ObjectPath>, Error> {
        if self.is_on_disk() { Ok(BTreeSet::new()) } else { self.paths_in(MARKS).await }
    }

    /// Fails while what the bucket lacks may still be in some notary's folder.
    pub async fn check_nobody_takes_in(&self) -> Result<(), Error> {
        match self.marks().await?.first().and_then(ObjectPath::filename) {
            Some(notary) => Err(Error::Unavailable(format!(
                "notary {notary} has not finished copying its folder `incoming` into the bucket"
            ))),
            None => Ok(()),
        }
    }
}

fn mark(notary: NodeId) -> ObjectPath {
    format!("{MARKS}/{notary}").into()
}

impl Store {
    /// Tells the notaries that share our bucket that more is to come. The mark outlasts a crash.
    pub async fn begin_taking_in(&self) -> Result<(), Error> {
        if !self.volume.is_on_disk() {
            self.volume.objects.put(&mark(self.me), "".into()).await?;
        }
        Ok(())
    }

    /// Removes our mark, and that of any notary which is no longer one of the grid's `notaries`.
    pub async fn end_taking_in(&self, notaries: &[NodeId]) -> Result<(), Error> {
        for found in self.volume.marks().await? {
            if !notaries.iter().any(|&other| other != self.me && found == mark(other)) {
                self.volume.objects.delete(&found).await?;
            }
        }
        Ok(())
    }

    /// Copies all that this notary's volume lacks from the store in the folder `dir`, and returns how many of that one's objects
    /// are damaged. Repair then spreads the copies, and those that the ledger does not need are collected.
    pub async fn take_in(&self, dir: &Path) -> Result<u64, OpenError> {
        let source = Arc::new(Volume::on_disk(dir)?);
        let (jobs, mut damaged) = (source.jobs().await?, 0);
        stamp::check(source.read_stamp().await?.as_deref(), !jobs.is_empty())?;
        for job in jobs {
            damaged += self.take_in_job(&source, job).await?;
        }
        Ok(damaged)
    }

    async fn take_in_job(&self, source: &Arc<Volume>, job: JobId) -> Result<u64, Error> {
        for record in source.finalizations(job).await? {
            self.volume.put_finalization(record).await?;
        }
        let mut keys = Vec::new();
        for kind in Kind::ALL {
            keys.extend(source.names(job, kind).await?.into_iter().map(|name| kind.key(job, name.hash)));
        }
        let copies = stream::iter(keys).map(|key| self.take_in_object(source, key));
        copies
            .buffer_unordered(COPIES_AT_ONCE)
            .try_fold(0, |sum, is_ours| future::ok(sum + u64::from(!is_ours)))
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
            copied => copied.map(|()| true),
        }
    }
}
