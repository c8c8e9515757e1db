//! The store's format: its [stamp], and the migrations from each format to the next.
//!
//! A notary migrates only once the grid's operator has activated the new format. Until then it can go back to the
//! previous release, and notaries of both releases can share a bucket.

use std::sync::atomic::Ordering::Relaxed;

use assay_protocol::{FORMATS, OLDEST_WRITTEN_FORMAT, stamp};
use object_store::ObjectStoreExt;

use crate::{Error, Store, volume::Volume};

/// Why a store cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It was written by a release that this one cannot follow.
    #[error(transparent)]
    Unsupported(#[from] stamp::Unsupported),
    /// The bucket is another grid's. It lacks the object of this name.
    #[error(
        "its bucket belongs to another grid: give each grid its own. If it does hold this grid's jobs, create the empty object {0} in it"
    )]
    OtherGrid(String),
    /// The disk or the bucket failed.
    #[error(transparent)]
    Unavailable(#[from] Error),
}

impl Store {
    /// Makes sure that this release can read what is stored, and stamps an empty store. Call it before any other use.
    pub async fn check_format(&self) -> Result<(), OpenError> {
        // In this order, since another notary may stamp an empty bucket and then fill it.
        let holds_data = !self.volume.jobs().await?.is_empty();
        let found = self.volume.read_stamp().await?;
        match stamp::check(found.as_deref(), holds_data)? {
            Some(format) => self.format.store(format, Relaxed),
            // The way back stays open until the ledger is migrated too.
            None if stamp::is_of_earlier_release(found.as_deref()) => {
                self.format.store(OLDEST_WRITTEN_FORMAT, Relaxed)
            }
            None => self.write_stamp(OLDEST_WRITTEN_FORMAT).await?,
        }
        Ok(())
    }

    /// The format that everything in this notary's share is in.
    pub fn format(&self) -> u32 {
        self.format.load(Relaxed)
    }

    /// Migrates up to the grid's `active` format, while the store stays in use. It also replaces a stamp that has gone,
    /// as when the disk is emptied under a running notary.
    pub async fn migrate(&self, active: u32) -> Result<(), Error> {
        for format in self.format().max(OLDEST_WRITTEN_FORMAT) + 1..=active {
            self.migrate_one_step(format).await?;
            self.write_stamp(format).await?;
            tracing::info!(format, "the store has been migrated");
        }
        let found = self.volume.read_stamp().await?;
        if found.is_none() {
            tracing::warn!("the store's stamp has gone, and its objects may have too");
            self.volume.was_replaced();
        }
        if found.is_none()
            || stamp::is_of_earlier_release(found.as_deref()) && active >= OLDEST_WRITTEN_FORMAT
        {
            self.write_stamp(self.format()).await?;
        }
        Ok(())
    }

    /// Each step must be safe to interrupt and to repeat, and reads must work at any point of it.
    async fn migrate_one_step(&self, format: u32) -> Result<(), Error> {
        match format {
            // It changed none of the store's files.
            8 | 9 => Ok(()),
            _ => Err(Error::Unavailable(format!("this release has no migration to format {format}"))),
        }
    }

    async fn write_stamp(&self, format: u32) -> Result<(), Error> {
        self.volume.objects.put(&stamp::FILE_NAME.into(), stamp::encode(format).into()).await?;
        self.format.store(format, Relaxed);
        Ok(())
    }
}

impl Volume {
    pub async fn read_stamp(&self) -> Result<Option<bytes::Bytes>, Error> {
        let path = stamp::FILE_NAME.into();
        let found = match self.get_doubting_absence(&path, Default::default()).await? {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found?.bytes().await?,
        };
        // A damaged stamp is overwritten, which a later release's must not be.
        if stamp::check(Some(&found), true) == Ok(None) && !stamp::is_of_earlier_release(Some(&found)) {
            self.check_is_listed_as(&path, found.len() as u64).await?;
        }
        Ok(Some(found))
    }

    /// Whether there is a file of a stamp's size. A proxy's page is empty, or longer.
    pub async fn is_stamped(&self) -> bool {
        let sizes = 1..=stamp::encode(FORMATS.newest).len() as u64;
        self.objects.head(&stamp::FILE_NAME.into()).await.is_ok_and(|found| sizes.contains(&found.size))
    }
}
