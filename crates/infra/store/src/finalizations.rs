//! The store's own memory that a job was finalized, which outlasts a restore of the ledger.
//!
//! Before a volume gives up a job's input, it stores the ledger's [`Finalization`] as `JOB/finalized/HASH`. If the ledger later
//! says that the job is running, it is handed the record back. If it says that the job has ended in another way, the result and the
//! input are kept. That goes by the records' names, so a record that cannot be read guards as much as one that can.

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use assay_protocol::{Fate, Finalization};
use futures::future::join_all;
use object_store::{ObjectStoreExt, path::Path};

use crate::{
    Error, Kind, LedgerQueries, Store, error::is_shortage, folders::FINALIZED_FOLDER, volume::Volume,
};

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
    /// It is read back, since the input or the last other copy is about to be deleted.
    pub async fn put_finalization(&self, record: Finalization) -> Result<(), Error> {
        let name = path(&record);
        if self.read_finalization(&name).await?.is_none() {
            let bytes = postcard::to_stdvec(&record).expect("a record has a fixed shape");
            self.objects.put(&name, bytes.into()).await?;
            self.checklist.forget(record.job);
            self.read_finalization(&name).await?.ok_or_else(|| Error::not_stored(&name))?;
        }
        Ok(())
    }

    pub async fn has_finalization(&self, record: Finalization) -> Result<bool, Error> {
        Ok(self.finalization_names(record.job).await?.contains(&path(&record)))
    }

    /// The job's records, without those that are damaged. They are written again while the ledger knows the result.
    async fn finalizations(&self, job: JobId) -> Result<Vec<Finalization>, Error> {
        let mut records = Vec::new();
        for name in self.finalization_names(job).await? {
            records.extend(self.read_finalization(&name).await?);
        }
        Ok(records)
    }

    /// `None` if it is absent or damaged.
    pub async fn read_finalization(&self, name: &Path) -> Result<Option<Finalization>, Error> {
        match async { self.objects.get(name).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) if self.is_on_disk() && !is_shortage(&error) => Ok(None),
            bytes => Ok(postcard::from_bytes(&bytes?).ok().filter(|record| path(record) == *name)),
        }
    }

    /// Whether the job may once have been finalized with another input or result, as an upload that a restore has opened again.
    pub async fn has_other_finalization(&self, present: Finalization) -> Result<bool, Error> {
        let is_alike = |other: Finalization| (other.plan, other.listing) == (present.plan, present.listing);
        for name in self.finalization_names(present.job).await? {
            if name != path(&present) && !self.read_finalization(&name).await?.is_some_and(is_alike) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub async fn finalization_names(&self, job: JobId) -> Result<Vec<Path>, Error> {
        Ok(Vec::from_iter(self.paths_in(folder(job).as_ref()).await?))
    }

    /// Deletes the job's records, and its [marks](crate::kept_marks).
    pub async fn delete_finalizations(&self, job: JobId) -> Result<(), Error> {
        for name in self.finalization_names(job).await?.into_iter().chain(self.kept_marks(job).await?) {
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
