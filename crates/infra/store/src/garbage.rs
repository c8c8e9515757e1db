//! Garbage collection: deleting what ended jobs no longer need.
//!
//! An object is deleted only when the ledger explicitly says that its job does not need it. If the ledger cannot be
//! reached, or a backup is under way, nothing is deleted.

use std::{collections::BTreeSet, time::Duration};

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, Listing};
use futures::future::BoxFuture;

use crate::{Error, Key, Kind, Store, volume::Objects};

/// Periodic collection covers deleted results, jobs whose end was not announced, and writes that landed after the
/// end.
const COLLECT_EVERY: Duration = Duration::from_secs(15);

/// What the store must hold for a job. It only ever shrinks, so acting on an old answer is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Needed {
    /// Every object: the job is being uploaded or is running.
    Everything,
    /// Only the result: the job is finalized.
    Result {
        /// The listing, which is kept with the files that it names.
        listing: PieceRef,
    },
    /// No object: the job failed, or was deleted.
    Nothing,
}

/// The questions that the store puts to the ledger.
pub trait LedgerQueries: Send + Sync {
    /// What one job needs.
    fn of(&self, job: JobId) -> BoxFuture<'_, Result<Needed, Error>>;

    /// Every job and upload that needs anything.
    fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>>;

    /// The parts and attachments of a running job, and nothing for any other.
    fn input(&self, job: JobId) -> BoxFuture<'_, Result<Vec<PieceRef>, Error>>;

    /// Whether a backup is under way. Its ledgers may rely on what the present one no longer needs.
    fn is_backing_up(&self) -> BoxFuture<'_, Result<bool, Error>>;
}

impl Store {
    /// Brings the next collection forward.
    pub fn collect_garbage_soon(&self) {
        self.collection_wanted.notify_one();
    }

    pub(crate) async fn keep_collecting_garbage(&self, ledger: &dyn LedgerQueries) {
        loop {
            match self.collect(ledger).await {
                Ok(()) => {}
                Err(error @ Error::Full) => tracing::warn!(%error, "garbage is left until there is room"),
                Err(error) => tracing::debug!(%error, "garbage is left for later"),
            }
            tokio::time::timeout(COLLECT_EVERY, self.collection_wanted.notified()).await.ok();
        }
    }

    /// One round of garbage collection on our own volume. One job's trouble does not hold up the others.
    pub async fn collect(&self, ledger: &dyn LedgerQueries) -> Result<(), Error> {
        let (mut outcome, here) = (Ok(()), self.volume.jobs().await?);
        let lost: Vec<_> = self.health().lost.into_keys().collect();
        if here.is_empty() && lost.is_empty() {
            return outcome;
        }
        // A collected job's result may have been deleted since. Absence from this list deletes nothing: it only
        // makes us ask about that job.
        let listed: BTreeSet<_> = ledger
            .jobs()
            .await?
            .into_iter()
            .filter(|(_, needed)| *needed != Needed::Nothing)
            .map(|(job, _)| job)
            .collect();
        if lost.iter().any(|job| !listed.contains(job)) {
            self.volume.repair_trigger.look_again();
        }
        for job in here.into_iter().filter(|job| !self.volume.is_collected(*job) || !listed.contains(job)) {
            outcome = outcome.and(self.collect_job(job, ledger).await);
        }
        outcome
    }

    async fn collect_job(&self, job: JobId, ledger: &dyn LedgerQueries) -> Result<(), Error> {
        let needed = ledger.of(job).await?;
        // In this order: a backup that begins after these two answers has a ledger that needs no more than the first says.
        if needed != Needed::Everything && ledger.is_backing_up().await? {
            return Ok(());
        }
        let kept = match needed {
            Needed::Everything => return Ok(()),
            Needed::Nothing => return self.volume.erase(job).await,
            Needed::Result { listing } => self.result_files(job, listing).await?,
        };
        self.volume.prune(job, |key| kept.contains_key(&key)).await
    }

    /// Whether the ledger, asked now, still has a use for this object.
    pub(crate) async fn is_needed(&self, key: Key, ledger: &dyn LedgerQueries) -> Result<bool, Error> {
        Ok(match ledger.of(key.job).await? {
            Needed::Everything => true,
            Needed::Result { listing } if key.kind == Kind::Result => {
                self.result_files(key.job, listing).await?.contains_key(&key)
            }
            Needed::Result { .. } | Needed::Nothing => false,
        })
    }

    /// A result's files, and the listing itself.
    pub(crate) async fn result_files(&self, job: JobId, listing: PieceRef) -> Result<Objects, Error> {
        let key = Kind::Result.key(job, listing.hash);
        let files = Listing::decode(&self.load(key).await?).ok_or(Error::Corrupt(key))?;
        let names = files.files().iter().map(|file| file.piece).chain([listing]);
        Ok(names.map(|name| (Kind::Result.key(job, name.hash), name.bytes)).collect())
    }
}
