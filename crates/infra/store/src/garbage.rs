//! Deleting what ended jobs no longer need. Only the ledger's explicit word deletes: silence never does.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::{JobId, Listing};
use futures::future::BoxFuture;

use crate::{Error, Kind, Store};

/// For deleted results, for jobs whose end we were not told of, and for writes that landed after it.
const COLLECT_EVERY: Duration = Duration::from_secs(15);

/// What the store must hold for a job. It only ever shrinks, so acting on an old answer is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Needed {
    Everything,
    /// The listing, and the files that it names.
    Result {
        listing: PieceRef,
    },
    Nothing,
}

/// The ledger, as the store sees it.
pub trait Needs: Send + Sync {
    /// What one job needs.
    fn of(&self, job: JobId) -> BoxFuture<'_, Result<Needed, Error>>;

    /// Every job and upload that needs anything.
    fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>>;

    /// The parts and attachments of a running job, and nothing for any other.
    fn input(&self, job: JobId) -> BoxFuture<'_, Result<Vec<PieceRef>, Error>>;
}

impl Store {
    /// Brings the next collection forward.
    pub fn a_job_ended(&self) {
        self.job_ended.notify_one();
    }

    pub(crate) async fn keep_collecting(&self, needs: &dyn Needs) {
        loop {
            if let Err(error) = self.collect(needs).await {
                tracing::debug!(%error, "garbage is left for later");
            }
            tokio::time::timeout(COLLECT_EVERY, self.job_ended.notified()).await.ok();
        }
    }

    /// One round of garbage collection on our own volume. One job's trouble does not hold up the others.
    pub async fn collect(&self, needs: &dyn Needs) -> Result<(), Error> {
        let (mut outcome, here) = (Ok(()), self.volume.jobs().await?);
        let lost: Vec<_> = self.health().lost.into_keys().collect();
        if here.is_empty() && lost.is_empty() {
            return outcome;
        }
        // A tidy result may have been deleted since. Absence from this list only makes us ask about it.
        let listed: BTreeSet<_> = needs
            .jobs()
            .await?
            .into_iter()
            .filter(|(_, needed)| *needed != Needed::Nothing)
            .map(|(job, _)| job)
            .collect();
        if lost.iter().any(|job| !listed.contains(job)) {
            self.volume.damage.look_again();
        }
        for job in here.into_iter().filter(|job| !self.volume.is_tidy(*job) || !listed.contains(job)) {
            outcome = outcome.and(self.collect_job(job, needs).await);
        }
        outcome
    }

    async fn collect_job(&self, job: JobId, needs: &dyn Needs) -> Result<(), Error> {
        let kept = match needs.of(job).await? {
            Needed::Everything => return Ok(()),
            Needed::Nothing => return self.volume.erase(job).await,
            Needed::Result { listing } => self.result_files(job, listing).await?,
        };
        self.volume.prune(job, |key| key.kind == Kind::Result && kept.contains_key(&key.name)).await
    }

    /// The names and sizes of a result's files, and of the listing itself.
    pub(crate) async fn result_files(
        &self,
        job: JobId,
        listing: PieceRef,
    ) -> Result<BTreeMap<Hash, u64>, Error> {
        let key = Kind::Result.key(job, listing.hash);
        let files = Listing::decode(&self.load(key).await?).ok_or(Error::Rotten(key))?;
        let names = files.files().iter().map(|file| file.piece).chain([listing]);
        Ok(names.map(|name| (name.hash, name.bytes)).collect())
    }
}
