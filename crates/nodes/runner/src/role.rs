//! What differs between the two kinds of node that run attempts.

use std::{io, sync::Arc};

use assay_commitment::{NodeId, Piece, PieceRef, PieceTable, Root, Signed};
use assay_dataflow::JobId;
use assay_https::Error;
use assay_protocol::{FetchCapability, Peer, Report, TableAck, ToRunner};
use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Attempt, Limits, RunnerNode,
    error::StepError,
    transfer::{PieceRequest, Reply, UploadKind},
};

/// Tables that a notary has not seen yet come from another's disk, so several are read at once.
const TABLES_AT_ONCE: usize = 16;

/// How a runner is reached, how it reaches workers, and what else it can do. Workers have the role [`Peers`](crate::Peers).
#[async_trait]
pub trait Role: Send + Sync {
    /// How others reach this runner.
    fn peer(&self) -> Peer;

    /// Answers others' requests, until the future is dropped with the runner.
    async fn serve(&self, node: Arc<RunnerNode>);

    /// The runner's limits have changed.
    fn follow_limits(&self, _limits: &Limits) {}

    /// Whether a request to this worker goes straight to it, and not through a notary.
    fn reaches(&self, worker: &Peer) -> bool;

    /// Waits until a request to this worker would not have to wait for its turn to dial.
    async fn until_free_to_dial(&self, _worker: &Peer) {}

    /// Whether a request that takes a dial would have to wait for its turn.
    fn is_busy_dialling(&self) -> bool {
        false
    }

    /// Sends a request for pieces to a worker. It calls `queued` if the request must wait for our own earlier ones.
    async fn ask_worker(
        &self,
        node: &RunnerNode,
        worker: &Peer,
        request: PieceRequest<'_>,
        queued: &(dyn Fn() + Sync),
    ) -> Result<Box<dyn Reply>, Error>;

    /// This worker has left, so our failed dials say nothing of whether it can be dialled once it is back.
    fn forget_failures(&self, _worker: NodeId) {}

    /// A request to this worker has failed, so the next must not use the same connection.
    fn start_afresh(&self, worker: &Peer);

    /// Is shown each message from the coordinator, once the runner has acted on it.
    fn hear(&self, node: &Arc<RunnerNode>, message: &ToRunner);

    /// Makes an attempt that neither produces an answer nor copies one. An error gives the attempt up.
    async fn perform(&self, attempt: &mut Attempt) -> io::Result<Report> {
        Err(StepError::UnsupportedKind(attempt.assignment().kind).into())
    }

    /// The grid's store, if this runner has it at hand. Otherwise it asks the notaries.
    fn store(&self) -> Option<&dyn LocalStore> {
        None
    }
}

/// What runners need of the grid's store. Another node's request reaches it only with a fetch capability that allows it.
#[async_trait]
pub trait LocalStore: Send + Sync {
    /// One of the input parts or attachments of the reader's job, and nothing else that the store holds.
    async fn input(&self, reader: &FetchCapability, kind: UploadKind, name: PieceRef) -> io::Result<Piece>;

    /// An attachment of an upload that is not a job yet.
    async fn uploaded_attachment(&self, job: JobId, name: PieceRef) -> io::Result<Piece>;

    /// A stored table. One request may ask for thousands, so keep them at hand.
    async fn table(&self, job: JobId, root: Root) -> io::Result<Arc<PieceTable>>;

    /// How many pieces the capability's task writes.
    async fn pieces_of(&self, capability: &FetchCapability) -> io::Result<u32>;

    /// Saves a table, which is still only the bearer's claim, and compares it with the one that it replaces.
    async fn store_table(
        &self,
        capability: &FetchCapability,
        table: PieceTable,
        replaces: Option<Root>,
    ) -> io::Result<Signed<TableAck>>;

    /// What uploads that are still open hold of this runner's share of the store.
    fn open_upload_bytes(&self) -> u64 {
        0
    }

    /// The name of this piece in each of these tables.
    async fn column(&self, job: JobId, piece: u32, roots: Vec<Root>) -> io::Result<Vec<PieceRef>> {
        let row = |root| async move {
            let table = self.table(job, root).await?;
            io::Result::Ok(*table.0.get(piece as usize).ok_or(StepError::ShortTable)?)
        };
        stream::iter(roots).map(row).buffered(TABLES_AT_ONCE).try_collect().await
    }
}
