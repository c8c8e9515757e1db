//! The store's own memory that the input of a job with no result was kept as a dataset, which outlasts a restore of the ledger.
//!
//! Such a job has no [finalization record](crate::finalizations) to guard its input. It gets an empty file `JOB/kept/HASH` instead,
//! which is named for its parts. Within one history a job ends only once, so a mark of any other ending is another ledger's.

use std::collections::BTreeSet;

use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_protocol::Fate;
use object_store::{ObjectStoreExt, path::Path};

use crate::{Error, Key, LedgerQueries, Needed, Store, volume::Volume};

const FOLDER: &str = "kept";

impl Volume {
    pub async fn kept_marks(&self, job: JobId) -> Result<BTreeSet<Path>, Error> {
        self.paths_in(&format!("{job}/{FOLDER}")).await
    }

    /// Does nothing for a job whose finalization record guards its `parts`.
    pub async fn put_kept_mark(&self, job: JobId, parts: &BTreeSet<Key>) -> Result<(), Error> {
        let mark = path(job, parts);
        if !self.kept_marks(job).await?.contains(&mark) && self.finalization_names(job).await?.is_empty() {
            self.objects.put(&mark, "".into()).await?;
            self.checklist.forget(job);
        }
        Ok(())
    }
}

impl Store {
    /// Whether another ledger may keep an input of a job for which this one has only `needed`, with these `parts`.
    pub(crate) async fn must_spare_other_input(
        &self,
        job: JobId,
        needed: Needed,
        parts: &BTreeSet<Key>,
        ledger: &dyn LedgerQueries,
    ) -> Result<bool, Error> {
        let mut others = self.volume.kept_marks(job).await?;
        if needed != Needed::Nothing {
            others.remove(&path(job, parts));
        }
        if others.is_empty() {
            return Ok(false);
        }
        let is_one_deleted = match ledger.fate(job).await? {
            Fate::Deleted => return Ok(false),
            fate => needed == Needed::Nothing && fate == Fate::InputDeleted,
        };
        Ok(others.len() > usize::from(is_one_deleted))
    }
}

fn path(job: JobId, parts: &BTreeSet<Key>) -> Path {
    format!("{job}/{FOLDER}/{}", Hash::of_value("assay kept input", parts)).into()
}
