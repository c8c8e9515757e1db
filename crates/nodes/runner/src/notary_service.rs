//! What a notary adds to a runner.

use std::{io, sync::Arc};

use assay_commitment::{Piece, PieceRef, PieceTable, Root, Signed};
use assay_dataflow::JobId;
use assay_protocol::{FetchCapability, Finding, TableAck};
use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::Attempt;

/// The work that only a notary does, and its access to the store.
///
/// The notary's own attempts call these methods directly. A peer's request reaches them only with a fetch capability
/// that allows it.
#[async_trait]
pub trait NotaryService: Send + Sync {
    /// Makes an attempt of a kind that only notaries get: adjudicating, spot-checking, sealing, persisting or
    /// publishing. An error gives the attempt up. The future is dropped if the attempt is ended first.
    async fn perform(&self, attempt: &mut Attempt) -> io::Result<Finding>;

    /// One of the job's input parts or attachments, and nothing else that the store holds.
    async fn input(&self, job: JobId, kind: UploadKind, name: PieceRef) -> io::Result<Piece>;

    /// A part or attachment of an upload that may not be a job yet. The name of a part is one that the grid has signed.
    async fn uploaded(&self, job: JobId, kind: UploadKind, name: PieceRef) -> io::Result<Piece>;

    /// A stored table. One request may ask for thousands, so keep them at hand.
    async fn table(&self, job: JobId, root: Root) -> io::Result<Arc<PieceTable>>;

    /// Saves a table, which is still only the bearer's claim, and compares it with the one that it replaces.
    async fn store_table(
        &self,
        capability: &FetchCapability,
        table: PieceTable,
        replaces: Option<Root>,
    ) -> io::Result<Signed<TableAck>>;

    /// The job is over, so whatever is cached for it may go.
    fn forget(&self, job: JobId);
}

/// The two kinds of file that a client uploads for a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadKind {
    /// A stretch of the job's input.
    Part,
    /// A file that the job's program is loaded from, such as its WebAssembly module.
    Attachment,
}
