//! The notary as a runner: the kinds of attempt that only it is trusted with.
//!
//! An error here is a fault of this notary, and gives the attempt up. It is never a finding against a worker.

mod adjudicate;
mod mappers;
mod proven_inputs;
mod publish;
mod seal;

use std::{io, sync::Arc, time::Instant};

use assay_commitment::{Piece, PieceRef, PieceTable, Root, Signed};
use assay_dataflow::JobId;
use assay_protocol::{AttemptKind, FetchCapability, Finding, TableAck};
use assay_runner::{Attempt, LocalStore, async_trait, transfer::UploadKind};
use futures::{StreamExt, stream};

use crate::{NotaryService, error::Error, notary::Notary};

const TABLES_AT_ONCE: usize = 16;

#[async_trait]
impl NotaryService for Notary {
    async fn perform(&self, attempt: &mut Attempt) -> io::Result<Finding> {
        let (kind, began) = (attempt.assignment().kind, Instant::now());
        let finding = match kind {
            AttemptKind::Adjudicate => self.adjudicate(attempt).await,
            AttemptKind::SpotCheck => self.spot_check(attempt).await,
            AttemptKind::Seal => self.seal(attempt).await,
            AttemptKind::Persist => self.persist(attempt).await,
            AttemptKind::Publish => self.publish(attempt.assignment()).await,
            other => Err(Error::Invalid(format!("{other:?} is not a notary's own kind of attempt"))),
        };
        tracing::debug!(?kind, ms = began.elapsed().as_millis(), "an attempt has ended");
        match finding {
            Err(Error::OutputsLost(tasks)) => {
                let job = attempt.assignment().job;
                tracing::warn!(%job, tasks = tasks.len(), "stored outputs are lost, and will be made again");
                Ok(Finding::Lost { tasks })
            }
            finding => Ok(finding?),
        }
    }

    fn meet_leader(&self) {
        self.caches.jobs.clear();
    }

    /// This is only a hint to the store, which asks the ledger before it deletes anything.
    fn forget(&self, job: JobId) {
        self.drop_job(job);
        self.store.collect_garbage_soon();
    }
}

#[async_trait]
impl LocalStore for Notary {
    async fn input(&self, reader: &FetchCapability, kind: UploadKind, name: PieceRef) -> io::Result<Piece> {
        let mut job = self.unless_cut_off(self.job_of(reader.job, reader.task)).await?;
        if kind == UploadKind::Part && !job.has_part(name) {
            // An early mapper may have been given another split at the close.
            job = self.unless_cut_off(self.job(job.id)).await?;
        }
        let is_listed = match kind {
            UploadKind::Part => job.has_part(name),
            UploadKind::Attachment => job.pipeline.program.attachments.contains(&name),
        };
        // Otherwise a worker could keep every notary searching for names of its own invention.
        if !is_listed {
            return Err(Error::Invalid(format!("job {} has no such input as {}", job.id, name.hash)).into());
        }
        Ok(self.open_input(job.stored_under(name), name).await?)
    }

    async fn uploaded_attachment(&self, job: JobId, name: PieceRef) -> io::Result<Piece> {
        if !self.open_upload(job).await?.draft.program.attachments.contains(&name) {
            return Err(
                Error::Invalid(format!("upload {job} has no such attachment as {}", name.hash)).into()
            );
        }
        Ok(self.open_input(job, name).await?)
    }

    async fn table(&self, job: JobId, root: Root) -> io::Result<Arc<PieceTable>> {
        Ok(self.load_table(job, root).await?)
    }

    /// It goes on past a table that is lost, so that all which are lost are made again at once. Any other failure ends it, a
    /// root of the worker's own invention included.
    async fn column(&self, job: JobId, piece: u32, roots: Vec<Root>) -> io::Result<Vec<PieceRef>> {
        let mut tables = stream::iter(roots).map(|root| self.load_table(job, root)).buffered(TABLES_AT_ONCE);
        let (mut names, mut loss) = (Vec::new(), None);
        while let Some(table) = tables.next().await {
            match table {
                Err(lost @ Error::TableLost(_)) => loss = Some(lost),
                table => names.push(
                    *table?.0.get(piece as usize).ok_or(Error::Invalid("an output lacks a piece".into()))?,
                ),
            }
        }
        loss.map_or(Ok(names), |lost| Err(lost.into()))
    }

    async fn pieces_of(&self, capability: &FetchCapability) -> io::Result<u32> {
        let pipeline = &self.job_of(capability.job, capability.task).await?.pipeline;
        Ok(if pipeline.contains(capability.task) { pipeline.pieces(capability.task) } else { 0 })
    }

    async fn store_table(
        &self,
        capability: &FetchCapability,
        table: PieceTable,
        replaces: Option<Root>,
    ) -> io::Result<Signed<TableAck>> {
        Ok(self.save_table(capability, table, replaces).await?)
    }
}
