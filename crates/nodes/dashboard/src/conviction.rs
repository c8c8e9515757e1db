//! A conviction, as the page shows it.

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_ledger::{CaughtBy, Conviction, Ledger, UnixTime};
use serde::Serialize;

/// A conviction, without its signed evidence.
#[derive(Serialize)]
pub(crate) struct ConvictionView {
    /// Its index among all the grid's convictions.
    number: usize,
    account: String,
    worker: NodeId,
    job: JobId,
    stage: String,
    task: u32,
    caught_by: CaughtBy,
    at: UnixTime,
}

impl ConvictionView {
    pub(crate) fn of(ledger: &Ledger, number: usize) -> Self {
        let Conviction { account, lie, caught_by, at, stage, .. } = &ledger.convictions()[number];
        let (job, task) = (lie.body.job, lie.body.task);
        Self {
            number,
            account: ledger.members().account(*account).name.clone(),
            worker: lie.signer,
            job,
            stage: stage.clone(),
            task: task.index,
            caught_by: *caught_by,
            at: *at,
        }
    }
}
