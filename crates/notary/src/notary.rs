//! What every part of a notary shares. All that it keeps in memory is a cache of the ledger or of the store.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use assay_commit::SecretKey;
use assay_dataflow::JobId;
use assay_kernel::Catalog;
use assay_net::Asker;
use assay_store::Store;
use tokio::sync::Semaphore;

use crate::{
    Config, TallySecret, cache::Evict, error::Error, inputs, jobs, metrics::Metrics, tables, tallies,
    vault::Vault,
};

const SWEEP_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct Notary {
    pub key: SecretKey,
    pub store: Arc<Store>,
    pub asker: Asker,
    pub catalog: Arc<dyn Catalog>,
    /// For pieces read from elsewhere that are too large for memory. The runner makes and empties it.
    pub scratch: PathBuf,
    pub metrics: Metrics,
    pub jobs: jobs::Jobs,
    pub programs: jobs::Programs,
    pub listings: jobs::Listings,
    pub inputs: inputs::Inputs,
    pub tables: tables::Tables,
    pub tallies: tallies::Tallies,
    tally_secret: TallySecret,
    cores: Arc<Semaphore>,
}

impl Notary {
    pub fn new(config: &Config, store: Arc<Store>, asker: Asker, catalog: Arc<dyn Catalog>) -> Self {
        Self {
            key: config.key.clone(),
            store,
            asker,
            catalog,
            scratch: config.dir.join("scratch"),
            metrics: Metrics::new(config.link_mbit),
            jobs: jobs::jobs(),
            programs: jobs::programs(),
            listings: jobs::listings(),
            inputs: inputs::cache(),
            tables: tables::cache(),
            tallies: tallies::cache(),
            tally_secret: config.tally_secret.clone(),
            cores: Arc::new(Semaphore::new(config.cores() as usize)),
        }
    }

    pub fn vault(&self, job: JobId, round: u8) -> Vault {
        Vault::new(&self.tally_secret, job, round)
    }

    /// Runs `work` on a thread of its own once a core is free. The core stays taken even if the caller leaves.
    pub async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let core = self.cores.clone().acquire_owned().await;
        blocking(move || (work(), core).0).await
    }

    /// Lets go of an ended job's memory.
    pub fn evict(&self, job: JobId) {
        self.caches().iter().for_each(|cache| cache.evict(job));
    }

    /// The caches free memory only while they are used, and an idle notary should shrink too.
    pub async fn keep_sweeping(&self) {
        loop {
            tokio::time::sleep(SWEEP_EVERY).await;
            futures::future::join_all(self.caches().map(Evict::sweep)).await;
        }
    }

    fn caches(&self) -> [&dyn Evict; 6] {
        [&self.jobs, &self.programs, &self.listings, &self.inputs, &self.tables, &self.tallies]
    }
}

pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(work).await.map_err(io::Error::other)?
}
