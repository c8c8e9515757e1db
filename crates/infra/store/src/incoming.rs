//! Copying a whole store: out of a bucket for a backup, and from a folder into this notary's volume.
//!
//! A copy of a bucket is a disk's store without packs. So one mechanism restores a bucket, takes in the backup of a host that has
//! retired since, and moves a store between disks and a bucket.

use std::{
    io::{self, Read},
    path::Path,
    sync::Arc,
};

use assay_dataflow::JobId;
use assay_protocol::stamp;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::Handle;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::{Bucket, Error, Key, Kind, OpenError, Store, volume::Volume};

const COPIES_AT_ONCE: usize = 16;

impl Bucket {
    /// Gives `save` the path, the size and the bytes of each of the store's objects. It blocks, so call it through
    /// `spawn_blocking`.
    pub fn read_all(
        &self,
        mut save: impl FnMut(&str, u64, &mut dyn Read) -> io::Result<()>,
    ) -> io::Result<()> {
        let runtime = Handle::current();
        let volume = Volume::in_bucket(runtime.block_on(self.connect())?);
        let mut read = |path: &object_store::path::Path| match runtime.block_on(volume.objects.get(path)) {
            // It was garbage before the backup began, and was being deleted.
            Err(object_store::Error::NotFound { .. }) if runtime.block_on(volume.is_stamped()) => Ok(()),
            found => {
                let found = found?;
                let bytes = found.meta.size;
                save(path.as_ref(), bytes, &mut SyncIoBridge::new(StreamReader::new(found.into_stream())))
            }
        };
        read(&stamp::FILE_NAME.into())?;
        for job in runtime.block_on(volume.jobs())? {
            let listed = volume.objects.list(Some(&job.to_string().into())).try_collect::<Vec<_>>();
            runtime.block_on(listed)?.iter().try_for_each(|object| read(&object.location))?;
        }
        Ok(())
    }
}

impl Store {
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
        if self.volume.confirm(key).await.is_ok() {
            return Ok(true);
        }
        match async { self.volume.put(key, source.get(key).await?).await }.await {
            Err(Error::Missing(_) | Error::Corrupt(_)) => Ok(false),
            copied => copied.map(|()| true),
        }
    }
}
