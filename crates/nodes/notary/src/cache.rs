//! A bounded cache whose entries belong to jobs. Callers that miss the same entry at the same time share one load.

use std::{hash::Hash, time::Duration};

use assay_dataflow::JobId;
use moka::{future, policy::EvictionPolicy};

use crate::error::Error;

pub(crate) struct JobCache<K, V>(future::Cache<(JobId, K), V>);

impl<K: Hash + Eq + Clone + Send + Sync + 'static, V: Clone + Send + Sync + 'static> JobCache<K, V> {
    pub fn new(bytes_max: u64, lifetime: Duration, bytes: fn(&V) -> usize) -> Self {
        let builder = future::Cache::builder()
            .max_capacity(bytes_max)
            .weigher(move |_, value| bytes(value).try_into().unwrap_or(u32::MAX))
            .eviction_policy(EvictionPolicy::lru())
            .time_to_live(lifetime)
            .support_invalidation_closures();
        Self(builder.build())
    }

    /// Returns the entry, and runs `load` if there is none. Failures are not cached.
    pub async fn get(
        &self,
        job: JobId,
        key: K,
        load: impl Future<Output = Result<V, Error>>,
    ) -> Result<V, Error> {
        Ok(self.0.try_get_with((job, key), Box::pin(load)).await?)
    }

    /// Returns the entry if there is one.
    pub async fn peek(&self, job: JobId, key: K) -> Option<V> {
        self.0.get(&(job, key)).await
    }

    pub fn clear(&self) {
        self.0.invalidate_all();
    }

    pub async fn insert(&self, job: JobId, key: K, value: V) {
        self.0.insert((job, key), value).await;
    }
}

/// What can be done to a cache without knowing what it holds.
pub(crate) trait Evict: Sync {
    fn evict(&self, job: JobId);
    /// Frees what has expired or been evicted.
    fn sweep(&self) -> futures::future::BoxFuture<'_, ()>;
}

impl<K: Hash + Eq + Clone + Send + Sync + 'static, V: Clone + Send + Sync + 'static> Evict
    for JobCache<K, V>
{
    fn evict(&self, job: JobId) {
        self.0.invalidate_entries_if(move |key, _| key.0 == job).expect("the cache was built to allow it");
    }

    fn sweep(&self) -> futures::future::BoxFuture<'_, ()> {
        Box::pin(self.0.run_pending_tasks())
    }
}
