//! A job's parts and attachments, as pieces that can be served and read without being held in memory.

use std::{io::Write, time::Duration};

use assay_commit::{Extent, Mismatch, Piece, PieceRef, PieceWriter};
use assay_dataflow::JobId;
use assay_store::{Key, Kind};
use futures::TryStreamExt;

use crate::{
    cache::Cache,
    error::Error,
    notary::{Notary, blocking},
};

/// A piece costs 0.6% of its size in memory, for its hash tree, and its whole size in scratch space if another
/// notary holds it. This is 64 of the largest parts.
const CACHED_BYTES_MAX: u64 = 8 << 30;
/// Smaller pieces stay in memory, and count for 32 times this, so they take 256 MB at the most.
const IN_MEMORY_BYTES_MAX: usize = 256 << 10;
/// Long enough for a mapper's auditors to follow it. After this a file is checked afresh, which is also how one
/// that has rotted in the meantime comes to be repaired.
const LIFETIME: Duration = Duration::from_secs(60);

pub(crate) type Inputs = Cache<PieceRef, Piece>;

pub(crate) fn cache() -> Inputs {
    Cache::new(CACHED_BYTES_MAX, LIFETIME, |piece| {
        (piece.name().bytes as usize).max(32 * IN_MEMORY_BYTES_MAX)
    })
}

impl Notary {
    pub async fn open_input(&self, job: JobId, name: PieceRef) -> Result<Piece, Error> {
        let key = Kind::Input.key(job, name.hash);
        let open = async {
            match self.own_copy(key, name).await {
                Some(piece) => Ok(piece),
                None => self.copy_from_store(key, name).await,
            }
        };
        self.inputs.get(job, name, open).await
    }

    async fn own_copy(&self, key: Key, name: PieceRef) -> Option<Piece> {
        let file = Extent::start_of(self.store.file(key)?);
        let verified = tokio::task::spawn_blocking(move || Piece::verify_file(name, file)).await.ok()?;
        if let Err(cause) = &verified
            && Mismatch::caused(cause)
        {
            self.store.distrust(key, cause);
        }
        verified.ok()
    }

    async fn copy_from_store(&self, key: Key, name: PieceRef) -> Result<Piece, Error> {
        let mut writer = PieceWriter::new(&self.scratch, IN_MEMORY_BYTES_MAX).expecting(name);
        let mut chunks = self.store.read(key).await?.chunks;
        while let Some(chunk) = chunks.try_next().await? {
            writer = blocking(move || Ok(writer.write_all(&chunk).map(|()| writer)?)).await?;
        }
        blocking(move || Ok(writer.finish()?)).await
    }
}
