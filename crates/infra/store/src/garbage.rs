//! Garbage collection: deleting what ended jobs no longer need.
//!
//! An object is deleted only when the ledger explicitly says that its job does not need it. If the ledger cannot be
//! reached, or a backup is under way, nothing is deleted. A ledger can go back in time, so a result that was once finalized
//! goes only when its job is deleted: see [`crate::finalizations`].

use std::{collections::BTreeMap, time::Duration};

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, Listing};
use assay_protocol::{Fate, Finalization};
use futures::future::BoxFuture;
use tokio::sync::OnceCell;

use crate::{Error, Key, Kind, Store, volume::Objects};

/// Periodic collection covers deleted results, jobs whose end was not announced, and writes that landed after the
/// end.
const COLLECT_EVERY: Duration = Duration::from_secs(15);

/// What the store must hold for a job. It only shrinks, unless the ledger is restored, so acting on an old answer is safe.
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

    /// What has become of a job's result.
    fn fate(&self, job: JobId) -> BoxFuture<'_, Result<Fate, Error>>;

    /// Hands back a record that the ledger has forgotten.
    fn finalize_again(&self, record: Finalization) -> BoxFuture<'_, Result<(), Error>>;

    /// Whether a coordinator may have another ledger, which the operator can still choose over this one.
    fn is_contested(&self) -> BoxFuture<'_, bool>;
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
        let given_up = self.volume.given_up.jobs();
        let lost: Vec<_> = self.health().lost.into_keys().collect();
        if here.is_empty() && lost.is_empty() {
            return outcome;
        }
        // A collected job's result may have been deleted since. Absence from this list deletes nothing: it only
        // makes us ask about that job.
        let mut listed: BTreeMap<_, _> = ledger.jobs().await?.into_iter().collect();
        listed.retain(|_, needed| *needed != Needed::Nothing);
        let has_result = |job: &JobId| matches!(listed.get(job), Some(Needed::Result { .. }));
        let has_one_ended = self.health().lost_while_running.iter().any(has_result);
        let wanted: Vec<_> = lost.iter().filter_map(|job| Some((*job, *listed.get(job)?))).collect();
        if has_one_ended || wanted.len() < lost.len() || self.has_any_come_back(wanted, ledger).await {
            self.volume.repair_trigger.look_again();
        }
        // A dead coordinator makes this question slow, so it is put once a round at most.
        let is_contested = OnceCell::new();
        for job in here {
            if !self.volume.is_collected(job) || !has_result(&job) || given_up.contains(&job) {
                outcome = outcome.and(self.collect_job(job, ledger, &is_contested).await);
            }
        }
        outcome
    }

    async fn collect_job(
        &self,
        job: JobId,
        ledger: &dyn LedgerQueries,
        is_contested: &OnceCell<bool>,
    ) -> Result<(), Error> {
        let needed = ledger.of(job).await?;
        // In this order: a backup that begins after these two answers has a ledger that needs no more than the first says.
        if needed != Needed::Everything && ledger.is_backing_up().await? {
            return Ok(());
        }
        match needed {
            Needed::Everything => {
                self.volume.forget_collection(job);
                self.remind_ledger(job, ledger).await
            }
            Needed::Result { listing } => self.keep_only_result(job, listing, ledger).await,
            Needed::Nothing if *is_contested.get_or_init(|| ledger.is_contested()).await => Ok(()),
            Needed::Nothing if self.may_hold_forgotten_result(job, ledger).await? => {
                self.volume.prune(job, |key| key.kind == Kind::Result).await
            }
            Needed::Nothing => self.volume.erase(job).await,
        }
    }

    async fn keep_only_result(
        &self,
        job: JobId,
        listing: PieceRef,
        ledger: &dyn LedgerQueries,
    ) -> Result<(), Error> {
        let kept = self.result_files(job, listing).await?;
        let Fate::Finalized(record) = ledger.fate(job).await? else { return Ok(()) };
        // An upload that a restore opened again may have had another result.
        let has_older = self.volume.finalizations(job).await?.iter().any(|older| older.listing != listing);
        let keep = |key: Key| kept.contains_key(&key) || has_older && key.kind == Kind::Result;
        match self.volume.put_finalization(record).await {
            // Only pruning makes room.
            Err(Error::Full) => {
                self.volume.prune(job, keep).await?;
                self.volume
                    .put_finalization(record)
                    .await
                    .inspect_err(|_| self.volume.forget_collection(job))?;
            }
            stored => {
                stored?;
                self.volume.prune(job, keep).await?;
            }
        }
        Ok(())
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
