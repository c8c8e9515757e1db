//! Requests that any notary can answer: reading and storing piece tables. A notary answers its own, without the
//! network.

use std::{io, sync::Arc, time::Duration};

use assay_commitment::{PieceRef, PieceTable, Root, Signed};
use assay_dataflow::JobId;
use assay_limits::failover::{Round, try_in_rounds};
use assay_net::{Error, encode_frame, read_frame_bytes};
use assay_protocol::{Peer, TableAck};
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::{PeerClient, PeerQuery, TABLE_BYTES_MAX};
use crate::{NotaryService, error::StepError};

/// The time given to each notary is short at first, to get past a dead one, and doubles every round.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(500);
/// The pauses alone outlast a notary's restart. After that the attempt is given up.
const ROUNDS: u32 = 6;
/// Tables that a notary has not seen yet come from another's disk, so several are read at once.
const TABLES_AT_ONCE: usize = 16;

impl PeerClient<'_> {
    /// The name of this piece in each of these tables.
    pub async fn column(self, piece: u32, roots: Vec<Root>) -> io::Result<Vec<PieceRef>> {
        match self.node.notary_service() {
            Some(notary_service) => column(notary_service, self.capability.body.job, piece, roots).await,
            None => self.ask(&encode_frame(&PeerQuery::Column { piece, roots })).await,
        }
    }

    pub async fn table(self, root: Root) -> io::Result<Arc<PieceTable>> {
        let table: Arc<PieceTable> = match self.node.notary_service() {
            Some(notary_service) => notary_service.table(self.capability.body.job, root).await?,
            None => self.ask(&encode_frame(&PeerQuery::Table(root))).await?,
        };
        if table.root() == root { Ok(table) } else { Err(StepError::WrongTable.into()) }
    }

    pub async fn store_table(
        self,
        table: &PieceTable,
        replaces: Option<Root>,
    ) -> io::Result<Signed<TableAck>> {
        match self.node.notary_service() {
            Some(notary_service) => {
                notary_service.store_table(&self.capability.body, table.clone(), replaces).await
            }
            None => {
                self.ask(&[encode_frame(&PeerQuery::StoreTable { replaces }), encode_frame(table)].concat())
                    .await
            }
        }
    }

    async fn ask<R: DeserializeOwned>(self, frames: &[u8]) -> io::Result<R> {
        let rounds = (0..ROUNDS).map(|round| Round {
            timeout: FIRST_TIMEOUT * (1 << round),
            pause: (FIRST_PAUSE * (1 << round)).mul_f64(0.5 + rand::random::<f64>()),
        });
        let ask_one = |notary: Peer, limit| async move {
            let answer = self.ask_one(&notary, frames, limit).await.unwrap_or_else(|error| {
                self.node.peers.deprioritise(notary.id);
                Err(error.to_string())
            });
            answer.inspect_err(|why| tracing::debug!(notary = ?notary.id, why, "a notary did not answer"))
        };
        try_in_rounds(rounds, || self.notaries(), ask_one).await.map_err(|why| {
            let last_cause = why.unwrap_or_else(|| "the grid has none".to_owned());
            StepError::NotariesUnavailable { last_cause }.into()
        })
    }

    /// Each worker has its own order, which spreads the load and keeps it to one connection.
    fn notaries(self) -> Vec<Peer> {
        let mut notaries: Vec<_> =
            self.node.roster().notaries.iter().map(|member| member.peer.clone()).collect();
        let own =
            u16::from_le_bytes(*self.node.key.id().as_bytes().first_chunk().expect("an id is 32 bytes"));
        let first = usize::from(own).checked_rem(notaries.len()).unwrap_or(0);
        notaries.rotate_left(first);
        notaries.sort_by_key(|notary| self.node.peers.is_deprioritised(notary.id));
        notaries
    }

    /// Sending is not held to `wait_max`, since it shares our uplink with everything that we serve.
    async fn ask_one<R: DeserializeOwned>(
        self,
        notary: &Peer,
        frames: &[u8],
        wait_max: Duration,
    ) -> Result<Result<R, String>, Error> {
        let (pool, late) = (&self.node.peers.pool, |_| Error::Timeout(wait_max));
        let connection = timeout(wait_max, pool.connection(notary)).await.map_err(late)??;
        let exchange = async {
            let (mut send, mut stream) = connection.open().await?;
            self.node
                .link_with(notary.id)
                .up
                .limiter
                .write_all(&mut send, &self.with_capability(frames))
                .await?;
            drop(send);
            timeout(wait_max, read_frame_bytes(&mut stream, TABLE_BYTES_MAX)).await.map_err(late)?
        };
        let reply = exchange.await.inspect_err(|_| pool.forget(&connection))?;
        self.node.link_with(notary.id).down.limiter.take(reply.len()).await;
        Ok(postcard::from_bytes(&reply)?)
    }
}

pub(super) async fn column(
    notary_service: &dyn NotaryService,
    job: JobId,
    piece: u32,
    roots: Vec<Root>,
) -> io::Result<Vec<PieceRef>> {
    let row = |root| async move {
        let table = notary_service.table(job, root).await?;
        io::Result::Ok(*table.0.get(piece as usize).ok_or(StepError::ShortTable)?)
    };
    stream::iter(roots).map(row).buffered(TABLES_AT_ONCE).try_collect().await
}
