//! A copy that its disk cannot read may be sound, since such a fault can pass.
//!
//! It is passed over and replaced like a corrupt one. But a search that has met one does not show that anything is lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use assay_dataflow::JobId;
use futures::future::try_join_all;

use crate::{Error, Store, surplus::SHED_KINDS};

/// How many reads of each job's files have failed on this disk. Clones share the counts.
#[derive(Clone, Default)]
pub(crate) struct FailedReads(Arc<Mutex<BTreeMap<JobId, u64>>>);

impl FailedReads {
    pub fn note(&self, job: JobId) {
        *self.0.lock().unwrap().entry(job).or_default() += 1;
    }

    pub fn forget(&self, job: JobId) {
        self.0.lock().unwrap().remove(&job);
    }

    fn count(&self, job: JobId) -> u64 {
        self.0.lock().unwrap().get(&job).copied().unwrap_or(0)
    }
}

impl Error {
    /// What is said in place of a loss, after a search that could not read everything.
    pub fn unread() -> Self {
        Self::Unavailable("a notary's disk cannot read what may be the only good copy of a file".into())
    }

    /// Whether every notary has answered and none has a copy that it can read, though one may yet prove sound.
    pub fn is_unread(&self) -> bool {
        *self == Self::unread()
    }
}

impl Store {
    /// Runs a `search` for objects of these jobs. It also returns those of them of which some disk has failed to read something.
    pub(crate) async fn with_unread_jobs<T>(
        &self,
        jobs: &[JobId],
        search: impl Future<Output = Result<T, Error>>,
    ) -> Result<(T, BTreeSet<JobId>), Error> {
        let before = self.failed_reads_everywhere(jobs).await?;
        let found = search.await?;
        let after = self.failed_reads_everywhere(jobs).await?;
        let counts = before.iter().zip(&after).flat_map(|(before, after)| before.iter().zip(after).zip(jobs));
        let unread = counts.filter(|((before, after), _)| before.is_none() || before != after);
        Ok((found, unread.map(|(_, &job)| job).collect()))
    }

    async fn failed_reads_everywhere(&self, jobs: &[JobId]) -> Result<Vec<Vec<Option<u64>>>, Error> {
        let mut counts = try_join_all(self.peers.iter().map(|peer| peer.failed_reads(jobs))).await?;
        counts.push(self.own_failed_reads(jobs).await?);
        Ok(counts)
    }

    /// The count for each job. It is `None` while a pack is partly unread, since a search does not read that again.
    pub(crate) async fn own_failed_reads(&self, jobs: &[JobId]) -> Result<Vec<Option<u64>>, Error> {
        let mut counts = Vec::new();
        for &job in jobs {
            let mut count = Some(self.volume.failed_reads.count(job));
            for kind in SHED_KINDS {
                if self.volume.is_pack_partly_unread(job, kind).await? {
                    count = None;
                }
            }
            counts.push(count);
        }
        Ok(counts)
    }
}
