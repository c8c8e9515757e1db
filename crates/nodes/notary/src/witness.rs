//! Remembering the ledger's latest change to what expires, and telling the coordinators, who may have been restored since.

use std::time::Duration;

use assay_protocol::{Ask, Reply};
use tokio::time::sleep;

use crate::notary::Notary;

/// How long a change goes without a witness, and how long expiry waits after a coordinator's start.
const ASK_EVERY: Duration = Duration::from_secs(1);

impl Notary {
    /// It never returns. A notary that cannot read its store says nothing, and one that cannot write to it still remembers.
    pub async fn keep_witnessing(&self) {
        let mut stored = loop {
            match self.store.read_retention_mark().await {
                Ok(mark) => break mark,
                Err(error) => tracing::debug!(%error, "cannot read the retention mark yet"),
            }
            sleep(ASK_EVERY).await;
        };
        let mut latest = stored;
        loop {
            // Any of them may lead next. The greatest mark is kept, since the same snapshot may be restored again.
            for reply in self.asker.ask_each(&Ask::RetentionMark(latest)).await {
                if let Some(Reply::RetentionMark(theirs)) = reply {
                    latest = latest.max(theirs);
                }
            }
            if let Some(mark) = latest.filter(|_| latest != stored) {
                match self.store.write_retention_mark(mark).await {
                    Ok(()) => stored = latest,
                    Err(error) => tracing::debug!(%error, "cannot store the retention mark yet"),
                }
            }
            sleep(ASK_EVERY).await;
        }
    }
}
