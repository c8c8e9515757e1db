//! Strangers' look-ups. Each costs a notary far more work than its answer has bytes, so they run one at a time, and
//! addresses take turns. The answer then travels like any download.

use std::{net::IpAddr, sync::Arc};

use assay_api::{Cause, Problem};
use assay_dataflow::JobId;
use assay_ledger::Ledger;
use assay_liveness::LEASE;
use axum::body::Body;
use serde::Serialize;

use super::{PublishedResults, unreadable};

impl PublishedResults {
    /// Posts `question` to a notary's `path`.
    pub async fn look_up(
        self: Arc<Self>,
        ledger: &Ledger,
        job: JobId,
        path: String,
        question: &impl Serialize,
        from: IpAddr,
    ) -> Result<Body, Problem> {
        let question = serde_json::to_vec(question).expect("our own types always serialize");
        let slot = self.slot(from)?;
        if !self.contents(ledger, job, from).await?.is_of_kmers() {
            return Err(
                Cause::Conflict.because("this is the result of a user's pipeline, and not of the k-mer job")
            );
        }
        let turn = self.lookups.turn(from).await;
        let results = self.clone();
        // The turn goes with the work, so a caller that hangs up does not make way for more of it.
        let asking = tokio::spawn(async move {
            let _turn = turn;
            // The same notary each time, and the one that clients choose, so that only one has to index the result.
            let mut notaries = results.peers();
            notaries.sort_by_key(|notary| notary.id);
            let first = job.0 as usize % notaries.len().max(1);
            notaries.rotate_left(first);
            results.ask(notaries, job, &path, Some(question.into()), LEASE).await
        });
        let answer = asking.await.map_err(unreadable)??;
        Ok(self.start(job, slot, async move |download| download.copy(answer).await))
    }
}
