//! A task's inputs, for a seal that reads them.
//!
//! They come from the store and never from a worker. An output that such a seal will read is saved before it counts as
//! proven, so a holder that leaves or withholds cannot hold the check up.

use assay_commitment::{Piece, PieceRef};
use assay_dataflow::TaskId;
use assay_protocol::{Ask, PersistedOutput, Reply};
use assay_store::Kind;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{error::Error, job::RunningJob, notary::Notary};

const OPENS_AT_ONCE: usize = 8;

impl Notary {
    pub(super) async fn proven_inputs(&self, job: &RunningJob, task: TaskId) -> Result<Vec<Piece>, Error> {
        if job.pipeline.producer_stage(task.stage).is_none() {
            let open = |name: PieceRef| self.open_input(job.stored_under(name), name);
            return stream::iter(job.split(task.index)?.to_vec())
                .map(open)
                .buffered(OPENS_AT_ONCE)
                .try_collect()
                .await;
        }
        let piece = job.pipeline.reads(task).piece as usize;
        let open = |output: PersistedOutput| async move {
            let producer = output.task;
            let name = self.table_of(job.id, output).await?.0.get(piece).copied();
            let name = name.ok_or(Error::Invalid("an output lacks a piece".into()))?;
            self.open_stored(job.id, Kind::Result, name).await.map_err(|error| error.in_output_of(producer))
        };
        stream::iter(self.proven_producers(job, task).await?)
            .map(open)
            .buffered(OPENS_AT_ONCE)
            .try_collect()
            .await
    }

    async fn proven_producers(&self, job: &RunningJob, task: TaskId) -> Result<Vec<PersistedOutput>, Error> {
        let mut all = Vec::new();
        while all.len() < job.pipeline.reads(task).producers.len() {
            match self.asker.ask(&Ask::Producers { job: job.id, task, skip: all.len() as u64 }).await? {
                Reply::Producers(Some(page)) if !page.is_empty() => all.extend(page),
                _ => return Err(Error::Local("the task's inputs are no longer all proven".into())),
            }
        }
        Ok(all)
    }
}
