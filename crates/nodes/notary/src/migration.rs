//! Keeping the store in the format that the grid has activated.

use std::time::Duration;

use assay_protocol::{Ask, Reply};

use crate::notary::Notary;

/// How long after an activation a notary may take to begin migrating.
const CHECK_EVERY: Duration = Duration::from_secs(2);

impl Notary {
    /// It never returns. A migration that fails is tried again, and the store is in use meanwhile.
    pub async fn keep_store_migrated(&self) {
        let mut last_error = None;
        loop {
            if let Ok(Reply::Format(active)) = self.asker.ask(&Ask::Format).await {
                let error = self.store.migrate(active).await.err();
                if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                    tracing::warn!(%error, active, "cannot bring the store to the grid's format yet");
                }
                last_error = error;
            }
            tokio::time::sleep(CHECK_EVERY).await;
        }
    }
}
