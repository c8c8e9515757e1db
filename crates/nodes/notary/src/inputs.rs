//! A job's parts and attachments, as pieces that can be served and read without being held in memory.

use std::{io::Write, time::Duration};

use assay_commitment::{Extent, Mismatch, Piece, PieceRef, PieceWriter};
use assay_dataflow::JobId;
use assay_store::{Key, Kind, Object};
use futures::TryStreamExt;

use crate::{
    cache::Evict,
    caches::SMALL_INPUT_BYTES_MAX,
    error::Error,
    notary::{Notary, blocking},
};

const REFUSALS_LOOK_EVERY: Duration = Duration::from_millis(250);

impl Notary {
    /// Frees what has no grant whenever a disk has refused a write: cached parts, and then the store's surplus copies, which
    /// stay for as long as they are cached. It never returns.
    pub async fn keep_giving_way(&self) {
        let (store, mut seen) = (self.store.disk_reserve().unwrap_or_default(), [0; 2]);
        loop {
            tokio::time::sleep(REFUSALS_LOOK_EVERY).await;
            let refusals = [self.disk.refusals(), store.refusals()];
            if std::mem::replace(&mut seen, refusals) != refusals {
                self.caches.inputs.clear();
                self.caches.inputs.sweep().await;
                self.store.shed_soon();
            }
        }
    }

    pub async fn open_input(&self, job: JobId, name: PieceRef) -> Result<Piece, Error> {
        self.open_stored(job, Kind::Input, name).await
    }

    /// Any object of the job, verified.
    pub async fn open_stored(&self, job: JobId, kind: Kind, name: PieceRef) -> Result<Piece, Error> {
        let key = kind.key(job, name.hash);
        let open = async {
            match self.own_copy(key, name).await {
                Some(piece) => Ok(piece),
                None => {
                    self.copy_from_store(name, SMALL_INPUT_BYTES_MAX, self.store.read(key, name.bytes)).await
                }
            }
        };
        self.caches.inputs.get(job, (kind, name), open).await
    }

    async fn own_copy(&self, key: Key, name: PieceRef) -> Option<Piece> {
        let file = Extent::start_of(self.store.file(key)?);
        let _permit = self.verifications.acquire().await;
        let verified = tokio::task::spawn_blocking(move || Piece::verify_file(name, file)).await.ok()?;
        if let Err(cause) = &verified
            && Mismatch::caused(cause)
        {
            self.store.mark_corrupt(key, cause);
        }
        verified.ok().map(Piece::sent_unchecked)
    }

    /// What `read` gives: in memory up to `memory_bytes_max`, and else in scratch space.
    pub async fn copy_from_store(
        &self,
        name: PieceRef,
        memory_bytes_max: usize,
        read: impl Future<Output = Result<Object, assay_store::Error>>,
    ) -> Result<Piece, Error> {
        let _permit = self.fetches.acquire().await;
        let _claim = self.disk.claim(if name.bytes > memory_bytes_max as u64 { name.bytes } else { 0 })?;
        let mut writer = PieceWriter::new(&self.scratch, memory_bytes_max).expecting(name);
        let mut chunks = read.await.map_err(|error| self.lost_or(error))?.chunks;
        while let Some(chunk) = chunks.try_next().await? {
            writer = blocking(move || Ok(writer.write_all(&chunk).map(|()| writer)?)).await?;
        }
        blocking(move || Ok(writer.finish()?)).await
    }
}
