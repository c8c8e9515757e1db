//! What every part of a notary shares.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
    time::Instant,
};

use assay_commitment::SecretKey;
use assay_dataflow::JobId;
use assay_https::Asker;
use assay_limits::DiskReserve;
use assay_program::Catalog;
use assay_runner::FairCpu;
use assay_store::Store;
use tokio::sync::{Semaphore, broadcast};

use crate::{Config, TallySecret, caches::Caches, error::Error, metrics::Metrics, tally_keys::TallyKeys};

/// How many saved parts may wait to be announced. Any beyond that are left out.
const UNANNOUNCED_MAX: usize = 1024;

/// Opening an object reads all of it. Only so many are opened at once, so that under a rush of requests the first are
/// served soon, and those whose readers have turned elsewhere meanwhile cost nothing.
const OPENS_PER_CORE: usize = 2;

/// The state of one notary. Its methods are spread over the modules that use them.
pub(crate) struct Notary {
    pub key: SecretKey,
    pub store: Arc<Store>,
    pub asker: Asker,
    pub catalog: Arc<dyn Catalog>,
    /// For slow uploads, and pieces that are too large for memory. It is emptied at each start.
    pub scratch: PathBuf,
    /// Whatever this notary writes is claimed here first.
    pub disk: DiskReserve,
    pub confirmations: crate::confirmations::Confirmations,
    pub revoked_tokens: crate::http::RevokedTokens,
    pub metrics: Metrics,
    pub caches: Caches,
    pub indexing: crate::result_index::IndexingWatch,
    pub signing_keys: crate::signing_keys::SigningKeys,
    pub standings: crate::standings::Standings,
    pub forgotten: crate::forgotten::ForgottenJobs,
    /// Whether its runner is in touch with a coordinator.
    pub has_session: AtomicBool,
    /// Whether the ledger has been told the size of its disk since it started.
    pub is_measured: AtomicBool,
    /// Whether it has copied stores into the bucket, and has yet to end the open backup and delete them.
    pub is_finishing_take_in: AtomicBool,
    /// Each part as it is saved, for the runner to announce to the leader.
    pub saved_parts: broadcast::Sender<JobId>,
    /// How many cores it was told to use.
    pub core_count: usize,
    /// The revision of the roster in its configuration.
    pub revision: u64,
    pub revision_id: Option<u32>,
    /// Bounds how many stored objects are being verified before they are read.
    pub verifications: Semaphore,
    /// Bounds how many objects are being fetched from other notaries.
    pub fetches: Semaphore,
    tally_secrets: Vec<TallySecret>,
    /// The cores for all that is not an attempt, which is mostly tallying uploads. Attempts share cores by the same rule,
    /// in a queue of their own, so that an upload never waits for a built-in kernel, which cannot be paused.
    pub cpu: FairCpu,
}

impl Notary {
    pub fn new(config: &Config, store: Arc<Store>, asker: Asker, catalog: Arc<dyn Catalog>) -> Self {
        for direction in [&store.link.up, &store.link.down] {
            direction.set_bytes_per_second(config.link_mbit.map(|mbit| (mbit * 1e6 / 8.0) as u64));
        }
        Self {
            key: config.key.clone(),
            metrics: Metrics::new(&store.link),
            disk: notary_disk(config, &store),
            store,
            asker,
            catalog,
            scratch: config.dir.join("spool"),
            confirmations: Default::default(),
            revoked_tokens: Default::default(),
            caches: Caches::new(),
            indexing: Default::default(),
            signing_keys: Default::default(),
            standings: Default::default(),
            forgotten: Default::default(),
            is_measured: AtomicBool::new(false),
            has_session: AtomicBool::new(false),
            is_finishing_take_in: AtomicBool::new(false),
            saved_parts: broadcast::Sender::new(UNANNOUNCED_MAX),
            core_count: config.cores() as usize,
            revision: config.roster.changes.revision,
            revision_id: config.revision_ids.last().copied(),
            verifications: Semaphore::new(OPENS_PER_CORE * config.cores() as usize),
            fetches: Semaphore::new(OPENS_PER_CORE * config.cores() as usize),
            tally_secrets: config.tally_secrets(),
            cpu: FairCpu::new(config.cores()),
        }
    }

    /// Fails if the job is newer than this notary's settings. Another notary then does the work.
    pub fn tally_keys(&self, job: JobId, round: u8) -> Result<TallyKeys, Error> {
        let secret = self.tally_secrets.get(usize::from(job.tally_generation())).ok_or_else(|| {
            Error::Local(
                "this notary has old settings, without the job's tally secret: install its folder".into(),
            )
        })?;
        Ok(TallyKeys::new(secret, job, round))
    }

    /// Runs `work`, which contains no user's code, on a blocking thread once `job` is due a core.
    pub async fn compute<T: Send + 'static>(
        &self,
        job: JobId,
        work: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.cpu.run(job, Instant::now(), work).await?
    }
}

/// The store's own reserve, so that each knows of the other's writes, unless the store was given a disk of its own.
fn notary_disk(config: &Config, store: &Store) -> DiskReserve {
    let own = DiskReserve::of(&config.dir);
    store.disk_reserve().filter(|store| store.is_on_same_disk(&own)).unwrap_or(own)
}

pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(work).await.map_err(io::Error::other)?
}
