//! What a worker has prefetched of jobs' attachments. The notaries have them too, so they give way to anything that needs the disk.

use std::sync::Arc;

use assay_commitment::PieceRef;
use assay_dataflow::JobId;
use assay_protocol::{AttemptId, Prefetch};

use super::{InputCache, OutputStore};

/// The pieces of one prefetch.
pub(super) struct Prefetched {
    pub job: JobId,
    attempt: AttemptId,
    input_cache: Arc<InputCache>,
}

impl OutputStore {
    /// A place for a prefetch's pieces, which is kept until the prefetch or its job ends.
    pub fn begin_prefetch(&self, prefetch: &Prefetch) -> Arc<InputCache> {
        let (&Prefetch { job, attempt, .. }, input_cache) = (prefetch, Arc::new(InputCache::on_disk()));
        self.prefetched.lock().unwrap().push(Prefetched { job, attempt, input_cache: input_cache.clone() });
        input_cache
    }

    /// Deletes what this attempt prefetched, if it was a prefetch.
    pub fn end_prefetch(&self, attempt: AttemptId) {
        self.drop_prefetches(|prefetched| prefetched.attempt == attempt);
    }

    /// The input cache into which this attachment was prefetched.
    pub fn prefetched(&self, job: JobId, name: PieceRef) -> Option<Arc<InputCache>> {
        let all = self.prefetched.lock().unwrap();
        let found = all.iter().find(|it| it.job == job && it.input_cache.get(name).is_some());
        found.map(|it| it.input_cache.clone())
    }

    /// Deletes the oldest prefetch that no attempt is using. Returns whether there was one.
    pub(super) fn evict_prefetched(&self) -> bool {
        let mut all = self.prefetched.lock().unwrap();
        let evicted =
            all.iter().position(|it| Arc::strong_count(&it.input_cache) == 1).map(|at| all.remove(at));
        drop(all);
        evicted.is_some()
    }

    pub(super) fn drop_prefetches(&self, is_over: impl Fn(&Prefetched) -> bool) {
        let over: Vec<_> = self.prefetched.lock().unwrap().extract_if(.., |it| is_over(it)).collect();
        if !over.is_empty() {
            // Deleting a large file blocks.
            tokio::task::spawn_blocking(move || drop(over));
        }
    }
}
