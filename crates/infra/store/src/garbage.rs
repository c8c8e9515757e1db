//! Garbage collection: deleting what ended jobs no longer need.
//!
//! An object is deleted only when the ledger explicitly says that its job does not need it. If the ledger cannot be
//! reached, or a backup is under way, nothing is deleted. A ledger can go back in time, so a result that was once finalized,
//! and any input that was kept with it, goes only when its job is deleted: see [`crate::finalizations`].
//! It can also be ahead of the disks, after a restore from copies of different hours. So no input goes until its result has been seen,
//! unless it was kept as a dataset, and that has been deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering::Relaxed,
};

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, Listing};
use assay_protocol::{Fate, Finalization, Needed};
use futures::future::BoxFuture;
use tokio::{sync::OnceCell, time::Instant};

use crate::{
    Error, Key, Kind, Store,
    checklist::{Chore, Size},
    object::Objects,
    params::COLLECT_EVERY,
};

/// The ledger's answer about a running job names all its parts, in megabytes. So in a larger grid each notary asks less often.
const ASKERS_A_ROUND: usize = 16;

/// The questions that the store puts to the ledger.
pub trait LedgerQueries: Send + Sync {
    /// What one job needs.
    fn of(&self, job: JobId) -> BoxFuture<'_, Result<Needed, Error>>;

    /// Every job and upload that needs anything.
    fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>>;

    /// What one job needs, and from the same reading of the ledger, its [own input](assay_protocol::StorageState::own_input).
    fn input(&self, job: JobId) -> BoxFuture<'_, Result<(Needed, Vec<PieceRef>), Error>>;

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
        let (mut outcome, here) = (Ok(()), BTreeSet::from_iter(self.volume.jobs().await?));
        let lost: Vec<_> = self.health().lost.into_keys().collect();
        if here.is_empty() && lost.is_empty() {
            self.volume.checklist.retain(|_| false);
            return outcome;
        }
        // A collected job's result may have been deleted since. Absence from this list deletes nothing: it only
        // makes us ask about that job.
        let listed = jobs_with_needs(ledger).await?;
        let given_up = self.volume.given_up.due_jobs(|job| listed.contains_key(job));
        self.volume.collected_for.lock().unwrap().retain(|job, needed| listed.get(job) == Some(needed));
        self.volume.checklist.retain(|job| here.contains(&job) || listed.contains_key(&job));
        let has_ended = |job: &JobId| listed.get(job).is_some_and(|needed| needed.is_kept());
        let has_one_ended = self.health().lost_while_running.iter().any(has_ended);
        let wanted: Vec<_> = lost.iter().filter_map(|job| Some((*job, *listed.get(job)?))).collect();
        if has_one_ended
            || self.has_twin_to_mend_from(&listed)
            || wanted.len() < lost.len()
            || self.has_any_come_back(wanted, ledger).await
        {
            self.volume.repair_trigger.look_again();
        }
        // A dead coordinator makes this question slow, so it is put once for each list at most.
        let mut is_contested = OnceCell::new();
        let is_turn =
            self.collections.fetch_add(1, Relaxed).is_multiple_of(1 + self.peers.len() / ASKERS_A_ROUND);
        outcome = self.collect_unlisted(here.iter().copied(), &listed, ledger, &is_contested).await;
        let mut unlisted_due = Instant::now() + COLLECT_EVERY;
        for job in here.into_iter().filter(|job| listed.contains_key(job)) {
            // Looking through a restored disk takes minutes or hours, and no deletion should wait for that.
            if Instant::now() >= unlisted_due {
                let (here, listed) = (self.volume.jobs().await?, jobs_with_needs(ledger).await?);
                is_contested = OnceCell::new();
                outcome = outcome.and(self.collect_unlisted(here, &listed, ledger, &is_contested).await);
                unlisted_due = Instant::now() + COLLECT_EVERY;
            }
            if !is_turn && listed.get(&job) == Some(&Needed::Everything) {
                self.volume.forget_collection(job);
                outcome = outcome.and(self.remind_ledger(job, ledger).await);
                continue;
            }
            if given_up.contains(&job) || !self.has_no_garbage(job, listed.get(&job).copied()).await {
                outcome = outcome.and(self.collect_job(job, ledger, &is_contested).await);
            }
        }
        outcome
    }

    /// Collects the jobs that are `here` and seem to need nothing. Each is asked about again.
    async fn collect_unlisted(
        &self,
        here: impl IntoIterator<Item = JobId>,
        listed: &BTreeMap<JobId, Needed>,
        ledger: &dyn LedgerQueries,
        is_contested: &OnceCell<bool>,
    ) -> Result<(), Error> {
        let mut outcome = Ok(());
        for job in here {
            if !listed.contains_key(&job) {
                outcome = outcome.and(self.collect_job(job, ledger, is_contested).await);
            }
        }
        outcome
    }

    /// Whether this process or an earlier one has collected the job as it is now.
    async fn has_no_garbage(&self, job: JobId, needed: Option<Needed>) -> bool {
        let volume = &self.volume;
        let is_collected =
            || volume.is_collected(job) && volume.collected_for.lock().unwrap().contains_key(&job);
        let Some(needed) = needed.filter(|needed| needed.is_kept()) else { return false };
        if is_collected() && volume.checklist.has(job, Chore::Collect) {
            return true;
        }
        let check = volume.checklist.begin(job, Chore::Collect, needed).await;
        if check.done().is_some() {
            volume.note_collected(job, needed);
            // A write has come between.
            if check.done().is_none() {
                volume.forget_collection(job);
            }
        } else if is_collected() {
            check.finish(Size::default());
        }
        is_collected()
    }

    async fn collect_job(
        &self,
        job: JobId,
        ledger: &dyn LedgerQueries,
        is_contested: &OnceCell<bool>,
    ) -> Result<(), Error> {
        let needed = ledger.of(job).await?;
        let parts = self.kept_input(job, needed, ledger).await?;
        // In this order: a backup that begins after these answers has a ledger that needs no more than the first two say.
        if needed != Needed::Everything && ledger.is_backing_up().await? {
            return Ok(());
        }
        if needed == Needed::Everything {
            self.volume.forget_collection(job);
            return self.remind_ledger(job, ledger).await;
        }
        // The other ledger may keep what this one has deleted. That cannot be an input which was never to be kept.
        let is_first_collection =
            !self.volume.is_collected(job) && self.volume.finalization_names(job).await?.is_empty();
        let may_be_deletion = needed.listing().is_none() || !is_first_collection;
        if may_be_deletion && *is_contested.get_or_init(|| ledger.is_contested()).await {
            return Ok(());
        }
        let mut input = parts.clone();
        if self.must_spare_other_input(job, needed, &parts, ledger).await? {
            let names = self.volume.names(job, Kind::Input).await?;
            input.extend(names.into_iter().map(|name| Kind::Input.key(job, name.hash)));
        }
        match needed.listing() {
            Some(listing) => self.keep_only_result(job, listing, &input, ledger).await?,
            None if self.may_hold_forgotten_result(job, ledger).await? => {
                self.keep_for_another_ledger(job, &input).await?;
                return self.mark_if_kept(job, needed, &parts).await;
            }
            None if needed == Needed::Nothing && input.is_empty() => return self.volume.erase(job).await,
            // The records stay, since they guard the input too.
            None => self.volume.prune(job, |key| input.contains(&key)).await?,
        }
        self.mark_if_kept(job, needed, &parts).await?;
        self.volume.collected_for.lock().unwrap().insert(job, needed);
        Ok(())
    }

    /// Call it after pruning, since the job may have failed for room.
    async fn mark_if_kept(&self, job: JobId, needed: Needed, parts: &BTreeSet<Key>) -> Result<(), Error> {
        match needed {
            Needed::Input { listing: None } => self.volume.put_kept_mark(job, parts).await,
            _ => Ok(()),
        }
    }

    /// The parts that an ended job's kept input has, if it is kept.
    async fn kept_input(
        &self,
        job: JobId,
        needed: Needed,
        ledger: &dyn LedgerQueries,
    ) -> Result<BTreeSet<Key>, Error> {
        if !matches!(needed, Needed::Input { .. }) {
            return Ok(BTreeSet::new());
        }
        let (now, parts) = ledger.input(job).await?;
        if now != needed {
            return Err(Error::Unavailable(format!("what job {job} needs has just changed")));
        }
        Ok(parts.into_iter().map(|part| Kind::Input.key(job, part.hash)).collect())
    }

    /// Only a record of our own spares the input. Otherwise a silent notary would keep every cancelled job's input on the disks.
    async fn keep_for_another_ledger(&self, job: JobId, input: &BTreeSet<Key>) -> Result<(), Error> {
        match self.volume.finalization_names(job).await?.is_empty() {
            true => self.volume.prune(job, |key| key.kind == Kind::Result || input.contains(&key)).await,
            false => self.volume.prune(job, is_irreplaceable).await,
        }
    }

    async fn keep_only_result(
        &self,
        job: JobId,
        listing: PieceRef,
        input: &BTreeSet<Key>,
        ledger: &dyn LedgerQueries,
    ) -> Result<(), Error> {
        let Fate::Finalized(record) = ledger.fate(job).await? else { return Ok(()) };
        if record.listing != listing {
            return Err(Error::Unavailable(format!("the result of job {job} has just changed")));
        }
        let parts = self.volume.names(job, Kind::Input).await?;
        let has_spare_input = parts.iter().any(|part| !input.contains(&Kind::Input.key(job, part.hash)));
        let has_older = self.volume.has_other_finalization(record).await?;
        // Beside a record that we stored earlier, that is a dataset which has since been deleted. It goes even if the result is lost.
        let is_deleted_dataset =
            has_spare_input && !has_older && self.volume.has_finalization(record).await?;
        if is_deleted_dataset {
            self.volume.prune(job, |key| key.kind != Kind::Input || input.contains(&key)).await?;
            self.volume.forget_collection(job);
        }
        let kept = self.result_files(job, listing).await?;
        if has_spare_input && !is_deleted_dataset {
            self.check_has_copies(job, &kept).await?;
        }
        let keep =
            |key: Key| kept.contains_key(&key) || input.contains(&key) || has_older && is_irreplaceable(key);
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
        let needed = ledger.of(key.job).await?;
        Ok(match (key.kind, needed.listing()) {
            _ if needed == Needed::Everything => true,
            (Kind::Input, _) => matches!(needed, Needed::Input { .. }),
            (Kind::Result, Some(listing)) => self.result_files(key.job, listing).await?.contains_key(&key),
            _ => false,
        })
    }

    /// A result's files, and the listing itself.
    pub(crate) async fn result_files(&self, job: JobId, listing: PieceRef) -> Result<Objects, Error> {
        files_of_result(job, listing, &self.load(Kind::Result.key(job, listing.hash)).await?)
    }
}

async fn jobs_with_needs(ledger: &dyn LedgerQueries) -> Result<BTreeMap<JobId, Needed>, Error> {
    Ok(ledger.jobs().await?.into_iter().filter(|&(_, needed)| needed != Needed::Nothing).collect())
}

/// The files that these `bytes` of a listing name, and the listing itself.
pub(crate) fn files_of_result(job: JobId, listing: PieceRef, bytes: &[u8]) -> Result<Objects, Error> {
    let files = Listing::decode(bytes).ok_or(Error::Corrupt(Kind::Result.key(job, listing.hash)))?;
    let names = files.files().iter().map(|file| file.piece).chain([listing]);
    Ok(names.map(|name| (Kind::Result.key(job, name.hash), name.bytes)).collect())
}

/// Whether another ledger may have this as part of a result or a dataset.
fn is_irreplaceable(key: Key) -> bool {
    matches!(key.kind, Kind::Result | Kind::Input)
}
