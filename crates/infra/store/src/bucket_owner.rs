//! The name of the grid that a bucket belongs to: an empty object `GRID-KEY`.
//!
//! A grid takes another's jobs for ones that its ledger has forgotten, and advises its operator to delete them.

use assay_commitment::NodeId;
use assay_protocol::{OLDEST_WRITTEN_FORMAT, stamp};
use object_store::{ObjectStoreExt, path::Path};

use crate::{OpenError, Store};

const PREFIX: &str = "GRID-";

impl Store {
    /// Gives a bucket that has lost its stamp, and names no other grid, the stamp of its backup. It could not be opened otherwise, to
    /// put back the rest.
    pub async fn put_back_stamp(&self, grid: NodeId, saved: Vec<u8>) -> Result<(), OpenError> {
        let names = self.volume.first_listed(PREFIX).await?;
        if names.iter().all(|name| name.location == name_of(grid))
            && !self.volume.jobs().await?.is_empty()
            && self.volume.read_stamp().await?.is_none()
        {
            tracing::warn!("the bucket has lost its stamp, and gets that of the backup");
            self.volume
                .objects
                .put(&stamp::FILE_NAME.into(), saved.into())
                .await
                .map_err(crate::Error::from)?;
        }
        Ok(())
    }

    /// Fails if the bucket is another grid's. One that names no grid is taken to be ours, unless its jobs are in a format from
    /// before this grid's `first_format`. Call it before [`check_format`](Self::check_format).
    pub async fn claim_bucket(&self, grid: NodeId, first_format: Option<u32>) -> Result<(), OpenError> {
        let (ours, mut names) = (name_of(grid), self.volume.first_listed(PREFIX).await?);
        names.retain(|name| {
            name.location.as_ref().strip_prefix(PREFIX).is_some_and(|key| key.parse::<NodeId>().is_ok())
        });
        if names.iter().any(|name| name.location == ours) {
            return Ok(());
        }
        let found = self.volume.read_stamp().await?;
        let format = stamp::check(found.as_deref(), false)?
            .or(stamp::format_of(found.as_deref()))
            .unwrap_or(OLDEST_WRITTEN_FORMAT);
        if !names.is_empty() || first_format > Some(format) && !self.volume.jobs().await?.is_empty() {
            return Err(OpenError::OtherGrid(ours.to_string()));
        }
        // A bucket that is full must still serve. The next start tries again.
        if let Err(error) = self.volume.objects.put(&ours, "".into()).await {
            tracing::warn!(%error, "cannot write the grid's name into the bucket");
        }
        Ok(())
    }
}

fn name_of(grid: NodeId) -> Path {
    Path::from(format!("{PREFIX}{grid}"))
}
