//! The public summary and the ranking of accounts, computed at most once a second however many ask.

use std::sync::Arc;

use assay_raft::Unavailable;
use assay_website::Ranking;
use bytes::Bytes;
use tokio::{sync::Mutex, task::spawn_blocking, time::Instant};

use crate::{params::PUBLIC_CACHE_LIFETIME, shared::Shared};

/// Clones share what is cached.
#[derive(Clone, Default)]
pub(crate) struct PublicCache(Arc<Mutex<Option<Arc<PublicSnapshot>>>>);

pub(crate) struct PublicSnapshot {
    /// An [`assay_api::PublicSummary`], ready to send.
    pub json: Bytes,
    /// An [`assay_api::Published`], ready to send.
    pub published: Bytes,
    pub ranking: Ranking,
    taken: Instant,
}

impl PublicCache {
    /// It is made from this node's own copy of the ledger, so strangers cost the leader nothing.
    pub async fn snapshot(&self, shared: &Shared) -> Result<Arc<PublicSnapshot>, Unavailable> {
        if !shared.replica.health().is_ready() || shared.barred.check_is_logged().is_err() {
            return Err(Unavailable::CatchingUp);
        }
        let mut cached = self.0.clone().lock_owned().await;
        if let Some(fresh) =
            cached.as_ref().filter(|snapshot| snapshot.taken.elapsed() < PUBLIC_CACHE_LIFETIME)
        {
            return Ok(fresh.clone());
        }
        let (ledger, fleet) = (shared.replica.peek(Clone::clone), shared.view().fleet);
        // The lock goes with the work, so a caller that hangs up cannot make it start again.
        let computing = spawn_blocking(move || {
            let ranking = Ranking::of_accounts(ledger.members());
            let summary = assay_website::summary(&ledger, &ranking, fleet);
            let [json, published] =
                [serde_json::to_vec(&summary), serde_json::to_vec(&assay_website::published(&ledger))]
                    .map(|json| json.expect("our own types always serialize").into());
            cached
                .insert(Arc::new(PublicSnapshot { json, published, ranking, taken: Instant::now() }))
                .clone()
        });
        computing.await.map_err(|_shutting_down| Unavailable::CatchingUp)
    }
}
