//! The store's own memory that a job was finalized, which outlasts a restore of the ledger.
//!
//! Before a volume gives up a job's input, it stores the ledger's [`Finalization`] as `JOB/finalized/HASH`. If the ledger later
//! says that the job is running, it is handed the record back. If it says that the job has failed, the result is kept.

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use assay_protocol::{Fate, Finalization};
use futures::{TryStreamExt, future::join_all};
use object_store::{ObjectStoreExt, path::Path};

use crate::{Error, Kind, LedgerQueries, Store, folders::FINALIZED_FOLDER, volume::Volume};

impl Store {
    /// Whether our files of a job that has no result in the ledger may be those of one that it has forgotten.
    pub(crate) async fn may_hold_forgotten_result(
        &self,
        job: JobId,
        ledger: &dyn LedgerQueries,
    ) -> Result<bool, Error> {
        let has_record = !self.volume.finalization_names(job).await?.is_empty();
        let has_no_files = self.volume.names(job, Kind::Result).await.is_ok_and(|names| names.is_empty());
        if !has_record && has_no_files || ledger.fate(job).await? == Fate::Deleted {
            return Ok(false);
        }
        // We may have missed the job's end. Any notary that has given up its input has not.
        let others = self.peers.iter().filter(|peer| !peer.presence.is_written_off());
        Ok(has_record
            || others.clone().any(|peer| peer.is_silent())
            || join_all(others.map(|peer| peer.knows_finalized(job)))
                .await
                .into_iter()
                .any(|knows| knows != Ok(false)))
    }

    /// Has a running job finalized again, if it was before.
    pub(crate) async fn remind_ledger(&self, job: JobId, ledger: &dyn LedgerQueries) -> Result<(), Error> {
        let records = self.volume.finalizations(job).await?;
        if records.is_empty() {
            return Ok(());
        }
        let fate = ledger.fate(job).await?;
        let Some(record) = records.into_iter().find(|it| fate == Fate::Awaited(it.plan)) else {
            return Ok(());
        };
        // A result that is not whole must not cost the job an input that was restored too.
        let files = self.result_files(job, record.listing).await?.into_iter();
        let files = files.map(|(key, bytes)| PieceRef { hash: key.name, bytes }).collect();
        if self.shortfall(job, &files).await?.gone.is_empty() {
            tracing::warn!(%job, "the ledger has forgotten that this job was finalized, and is reminded");
            ledger.finalize_again(record).await?;
            self.collect_garbage_soon();
        }
        Ok(())
    }
}

impl Volume {
    pub async fn put_finalization(&self, record: Finalization) -> Result<(), Error> {
        if !self.finalizations(record.job).await?.contains(&record) {
            let bytes = postcard::to_stdvec(&record).expect("a record has a fixed shape");
            self.objects.put(&path(&record), bytes.into()).await?;
            self.checklist.forget(record.job);
        }
        Ok(())
    }

    /// The job's records, without those that are damaged. They are written again while the ledger knows the result.
    pub async fn finalizations(&self, job: JobId) -> Result<Vec<Finalization>, Error> {
        let mut records = Vec::new();
        for name in self.finalization_names(job).await? {
            let read = async { self.objects.get(&name).await?.bytes().await };
            let bytes = match read.await {
                Err(_) if self.is_on_disk() => continue,
                bytes => bytes?,
            };
            records.extend(postcard::from_bytes(&bytes).ok().filter(|record| path(record) == name));
        }
        Ok(records)
    }

    pub async fn finalization_names(&self, job: JobId) -> Result<Vec<Path>, Error> {
        Ok(self.objects.list(Some(&folder(job))).map_ok(|meta| meta.location).try_collect().await?)
    }

    pub async fn delete_finalizations(&self, job: JobId) -> Result<(), Error> {
        for name in self.finalization_names(job).await? {
            match self.objects.delete(&name).await {
                Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

fn folder(job: JobId) -> Path {
    Path::from(format!("{job}/{FINALIZED_FOLDER}"))
}

fn path(record: &Finalization) -> Path {
    folder(record.job).join(Hash::of_value("assay finalization", record).to_string())
}
