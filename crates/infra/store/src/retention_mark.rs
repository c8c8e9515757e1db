//! The store's own memory of the latest change to what expires, which outlasts a restore of the ledger.
//!
//! It is one small object beside the stamp. No backup needs it, and none that is taken in brings it along.

use assay_commitment::Hash;
use assay_protocol::RetentionMark;
use object_store::{ObjectStoreExt, path::Path};

use crate::{Error, Store};

impl Store {
    /// The name of the object that holds the mark.
    pub const RETENTION_FILE: &str = "RETENTION";

    /// The mark that was stored last, unless it is damaged.
    pub async fn read_retention_mark(&self) -> Result<Option<RetentionMark>, Error> {
        // A proxy whose server is away says 404 too, so only a listing is believed.
        let (objects, path) = (&self.volume.objects, Path::from(Self::RETENTION_FILE));
        if !objects.list_with_delimiter(None).await?.objects.iter().any(|it| it.location == path) {
            return Ok(None);
        }
        let bytes = match async { objects.get(&path).await?.bytes().await }.await {
            Err(_) if self.volume.is_on_disk() => return Ok(None),
            bytes => bytes?,
        };
        Ok(postcard::from_bytes(&bytes).ok().filter(|(mark, sum)| checksum(mark) == *sum).map(|it| it.0))
    }

    /// Replaces that mark.
    pub async fn write_retention_mark(&self, mark: RetentionMark) -> Result<(), Error> {
        let bytes = postcard::to_stdvec(&(mark, checksum(&mark))).expect("a mark has a fixed shape");
        self.volume.objects.put(&Self::RETENTION_FILE.into(), bytes.into()).await?;
        Ok(())
    }
}

fn checksum(mark: &RetentionMark) -> Hash {
    Hash::of_value("assay retention mark", mark)
}
