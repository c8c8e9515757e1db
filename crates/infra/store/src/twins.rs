//! Mending a lost result from its *twin*: another job whose result has the very same files.
//!
//! Whoever still has the input can run the job again. But people may have cited the first job, or a study that lists it, so that one
//! must get its files back. Files are named by their hashes, so a twin's are as good as its own.

use std::collections::BTreeMap;

use assay_dataflow::JobId;

use crate::{Key, Needed, ShareHealth, Store, store::ReadScope, survey::Survey};

/// The other jobs that have this one's listing.
fn twins_of(job: JobId, listed: &BTreeMap<JobId, Needed>) -> impl Iterator<Item = JobId> {
    let listing = listed.get(&job).and_then(|needed| needed.listing());
    let others = listed.iter().filter(move |&(&other, _)| other != job);
    others.filter(move |(_, it)| listing.is_some() && it.listing() == listing).map(|(&twin, _)| twin)
}

impl Store {
    /// Whether a lost result has a twin that is not known to have lost anything.
    pub(crate) fn has_twin_to_mend_from(&self, listed: &BTreeMap<JobId, Needed>) -> bool {
        let ShareHealth { lost, lost_input, .. } = self.health();
        let lacks_files = |job: &JobId| lost.get(job) != lost_input.get(job);
        lost.keys()
            .filter(|job| lacks_files(job))
            .any(|&job| twins_of(job, listed).any(|twin| !lacks_files(&twin)))
    }

    /// Copies our share of the lost files from their twins. The next survey finds out whether anything is still lost.
    pub(crate) async fn mend_from_twins(&self, survey: &Survey) {
        let Some(listed) = &survey.listed else { return };
        for &job in survey.lost.keys() {
            let twins = Vec::from_iter(twins_of(job, listed));
            for &key in survey.gone.get(&job).into_iter().flatten() {
                for &twin in &twins {
                    let (source, put) = (Key { job: twin, ..key }, |object| self.volume.put(key, object));
                    if self.first_good(source, ReadScope::SkipSilent, put).await.is_ok() {
                        tracing::info!(%key, %twin, "a lost file is back, from a job with the same result");
                        self.volume.repair_trigger.look_again();
                        break;
                    }
                }
            }
        }
    }
}
