//! The store's own memory that the input of a job with no result was kept as a dataset, which outlasts a restore of the ledger.
//!
//! Such a job has no [finalization record](crate::finalizations) to guard its input. It gets an empty file `JOB/kept/HASH` instead,
//! which is named for its parts. Within one history a job ends only once, so a mark of any other ending is another ledger's.

use std::collections::BTreeSet;

use assay_commitment::Hash;
use assay_dataflow::JobId;
use object_store::{ObjectStoreExt, path::Path};

use crate::{Error, Key, Needed, volume::Volume};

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

    /// Whether another ledger has kept an input of a job for which this one has only `needed`, with these `parts`.
    pub async fn has_other_kept_input(
        &self,
        job: JobId,
        needed: Needed,
        parts: &BTreeSet<Key>,
    ) -> Result<bool, Error> {
        let marks = self.kept_marks(job).await?;
        Ok(match needed {
            // One is that of the dataset which has just been deleted.
            Needed::Nothing => marks.len() > 1,
            _ => marks.iter().any(|mark| *mark != path(job, parts)),
        })
    }
}

fn path(job: JobId, parts: &BTreeSet<Key>) -> Path {
    format!("{job}/{FOLDER}/{}", Hash::of_value("assay kept input", parts)).into()
}
