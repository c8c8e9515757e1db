//! Asking the coordinators about jobs. A notary decides nothing about a job's state by itself.
//!
//! The answers say whether an upload is still open, what a running job's pipeline is, and where a finalized job's listing
//! is. Through [`LedgerQueries`] they also tell the store what it must keep, and what it may delete.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::{JobId, Listing, Pipeline, TaskId};
use assay_program::Program;
use assay_protocol::{Ask, Fate, Finalization, Reply, StorageState};
use assay_store::{Kind, LedgerQueries, Needed};
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use tokio::time::{error::Elapsed, timeout};

use crate::{error::Error, job::RunningJob, notary::Notary};

/// How long a client waits here for the coordinators. It outlasts an election, and another notary may reach them.
pub(crate) const CLIENT_WAIT_MAX: Duration = Duration::from_secs(5);
/// How long a worker waits here for them, if this notary has no session with any. Another notary may have one.
const CUT_OFF_WAIT_MAX: Duration = Duration::from_secs(1);
const ATTACHMENTS_AT_ONCE: usize = 4;

/// An upload that was open when we last asked.
pub(crate) struct OpenUpload {
    pub job: JobId,
    /// The pipeline as it was planned before the input was read. Parts are tallied for it as they arrive.
    pub draft: Arc<Pipeline>,
}

impl Notary {
    async fn storage_state(&self, job: JobId) -> Result<StorageState, Error> {
        let Reply::Job(state) = self.asker.ask(&Ask::Job(job)).await? else { return Err(unexpected_reply()) };
        if self.caches.jobs.peek(job, None).await.is_some_and(|cached| cached.is_undone_by(&state)) {
            self.caches.evict(job);
        }
        Ok(state)
    }

    /// Asked afresh each time, so that no storage acknowledgement is signed for an upload that was abandoned.
    pub async fn open_upload(&self, job: JobId) -> Result<OpenUpload, Error> {
        match timeout(CLIENT_WAIT_MAX, self.storage_state(job)).await.map_err(coordinator_timeout)?? {
            StorageState::Uploading { draft } => Ok(OpenUpload { job, draft }),
            _ => Err(Error::Phase { job, expected: "taking input any more: submit it again" }),
        }
    }

    /// Fails unless the ledger still has a use for an input under this id.
    pub async fn check_has_input(&self, job: JobId) -> Result<(), Error> {
        match timeout(CLIENT_WAIT_MAX, self.storage_state(job)).await.map_err(coordinator_timeout)?? {
            StorageState::Uploading { .. } | StorageState::Running { .. } | StorageState::Kept { .. } => {
                Ok(())
            }
            _ => Err(Error::Phase { job, expected: "taking input any more: submit it again" }),
        }
    }

    /// Gives a question to the coordinators up if this notary seems cut off from them. A worker would take the wait for a queue,
    /// and not turn to the notaries that hold no copy.
    pub async fn unless_cut_off<T>(
        &self,
        asking: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut asking = std::pin::pin!(asking);
        loop {
            match timeout(CUT_OFF_WAIT_MAX, &mut asking).await {
                Err(_) if self.has_session.load(Relaxed) => {}
                answer => return answer.map_err(coordinator_timeout)?,
            }
        }
    }

    /// A running job that has been acknowledged. The answer is cached, so the job may have ended since.
    pub async fn job(&self, id: JobId) -> Result<Arc<RunningJob>, Error> {
        let load = async {
            let StorageState::Running { pipeline, draft, splits, included } = self.storage_state(id).await?
            else {
                return Err(Error::Phase { job: id, expected: "running" });
            };
            Ok(Arc::new(RunningJob::new(id, pipeline, draft, splits, &included)))
        };
        self.caches.jobs.get(id, None, load).await
    }

    /// As much of a running job as one of its tasks needs. A mapper's job may be an early one. If that is begun afresh at the
    /// close, the split that was cached is out of date, and nothing else is.
    pub async fn job_of(&self, id: JobId, task: TaskId) -> Result<Arc<RunningJob>, Error> {
        if task.stage > 0 || self.caches.jobs.peek(id, None).await.is_some() {
            return self.job(id).await;
        }
        self.caches.jobs.get(id, Some(task.index), self.job_of_mapper(id, task.index)).await
    }

    /// Like [`job_of`](Self::job_of), with the split that the mapper has now.
    pub async fn job_of_mapper(&self, id: JobId, index: u32) -> Result<Arc<RunningJob>, Error> {
        if let Some(acknowledged) = self.caches.jobs.peek(id, None).await {
            return Ok(acknowledged);
        }
        match self.asker.ask(&Ask::EarlyMapper { job: id, index }).await? {
            Reply::EarlyMapper(Some(mapper)) => Ok(Arc::new(RunningJob::early(id, index, mapper))),
            Reply::EarlyMapper(None) => self.job(id).await,
            _ => Err(unexpected_reply()),
        }
    }

    /// The names and hashes of a finalized job's files. The answer is cached.
    pub async fn listing(&self, job: JobId) -> Result<Arc<Listing>, Error> {
        let load = async {
            let listing = match self.storage_state(job).await? {
                StorageState::Finalized { listing } | StorageState::Kept { listing: Some(listing), .. } => {
                    listing
                }
                StorageState::Discarded | StorageState::Kept { listing: None, .. } => {
                    return Err(discarded(job));
                }
                _ => return Err(Error::Phase { job, expected: "finalized" }),
            };
            let bytes = match self.store.load(Kind::Result.key(job, listing.hash)).await {
                Ok(bytes) => bytes,
                Err(error) => {
                    return Err(self
                        .check_not_deleted(job)
                        .await
                        .err()
                        .unwrap_or_else(|| self.lost_or(error)));
                }
            };
            let undecodable =
                || Error::Local("the result's listing is in a form that this build cannot read".into());
            self.compute(job, move || Listing::decode(&bytes).map(Arc::new).ok_or_else(undecodable)).await
        };
        self.caches.listings.get(job, (), load).await
    }

    /// Asks the ledger whether the job was deleted. A client's capability and our caches can both outlive a deletion, so
    /// this comes before any missing file of a result is reported as lost.
    pub async fn check_not_deleted(&self, job: JobId) -> Result<(), Error> {
        match timeout(CLIENT_WAIT_MAX, self.storage_state(job)).await.map_err(coordinator_timeout)?? {
            StorageState::Discarded | StorageState::Kept { listing: None, .. } => Err(discarded(job)),
            _ => Ok(()),
        }
    }

    /// Converts a failure to read something that the ledger relies on. The store calls an object missing or corrupt only
    /// when every notary has answered, so either means that it is lost.
    pub fn lost_or(&self, error: assay_store::Error) -> Error {
        match error {
            assay_store::Error::Missing(key) | assay_store::Error::Corrupt(key) => {
                self.store.survey_soon();
                Error::Lost(key)
            }
            other => other.into(),
        }
    }

    /// Gives up the memory and the cores that a job still has, which has ended.
    pub fn drop_job(&self, job: JobId) {
        self.caches.evict(job);
        self.cpu.stop_compiling(|other| other == job);
    }

    /// The job's program, loaded for `pipeline`, which may still be a draft.
    pub async fn program(&self, job: JobId, pipeline: &Arc<Pipeline>) -> Result<Arc<dyn Program>, Error> {
        let load = async {
            let names = pipeline.program.attachments.clone();
            let opening = stream::iter(names).map(|name| self.open_input(job, name));
            let attachments: Vec<_> = opening.buffered(ATTACHMENTS_AT_ONCE).try_collect().await?;
            let (catalog, pipeline) = (self.catalog.clone(), pipeline.clone());
            self.compute(job, move || Ok(catalog.load(&pipeline, &attachments)?)).await
        };
        self.caches.programs.get(job, Hash::of_value("assay pipeline", pipeline), load).await
    }
}

impl LedgerQueries for Notary {
    /// What the store must keep of a job. If the job has ended, this also drops it from the notary's caches.
    fn of(&self, job: JobId) -> BoxFuture<'_, Result<Needed, assay_store::Error>> {
        Box::pin(async move {
            let state = self.storage_state(job).await.map_err(store_unavailable)?;
            self.forgotten.note(job, matches!(state, StorageState::Unknown));
            let needed = state.needed();
            if needed != Needed::Everything {
                self.drop_job(job);
            }
            Ok(needed)
        })
    }

    fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, assay_store::Error>> {
        Box::pin(async move {
            let Reply::StoredJobs(jobs) =
                self.asker.ask(&Ask::StoredJobs).await.map_err(store_unavailable)?
            else {
                return Err(store_unavailable(unexpected_reply()));
            };
            Ok(jobs)
        })
    }

    fn is_backing_up(&self) -> BoxFuture<'_, Result<bool, assay_store::Error>> {
        Box::pin(async move {
            match self.asker.ask(&Ask::Backup).await.map_err(store_unavailable)? {
                Reply::Backup(backup) => Ok(backup.is_some()),
                _ => Err(store_unavailable(unexpected_reply())),
            }
        })
    }

    fn fate(&self, job: JobId) -> BoxFuture<'_, Result<Fate, assay_store::Error>> {
        Box::pin(async move {
            match self.asker.ask(&Ask::Fate(job)).await.map_err(store_unavailable)? {
                Reply::Fate(fate) => Ok(fate),
                _ => Err(store_unavailable(unexpected_reply())),
            }
        })
    }

    fn finalize_again(&self, record: Finalization) -> BoxFuture<'_, Result<(), assay_store::Error>> {
        Box::pin(async move {
            self.asker.ask(&Ask::FinalizeAgain(record)).await.map(drop).map_err(store_unavailable)
        })
    }

    fn is_contested(&self) -> BoxFuture<'_, bool> {
        Box::pin(async move { self.standings.is_contested(self.asker.ask_each(&Ask::Standing).await) })
    }

    fn input(&self, job: JobId) -> BoxFuture<'_, Result<(Needed, Vec<PieceRef>), assay_store::Error>> {
        Box::pin(async move {
            let state = self.storage_state(job).await.map_err(store_unavailable)?;
            Ok((state.needed(), state.own_input()))
        })
    }
}

/// The coordinators' answer does not say in which of these ways the job ended.
fn discarded(job: JobId) -> Error {
    Error::Refused(format!("job {job} has no result: it failed, was cancelled, or was deleted"))
}

pub(crate) fn coordinator_timeout(_: Elapsed) -> Error {
    Error::Local("no coordinator answers this notary".into())
}

pub(crate) fn unexpected_reply() -> Error {
    Error::Local("a coordinator answered another question than was asked".into())
}

fn store_unavailable(why: impl ToString) -> assay_store::Error {
    assay_store::Error::Unavailable(why.to_string())
}
