//! Requests to notaries, over HTTPS: for pieces, and to read and store piece tables.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use assay_commitment::{PieceRef, PieceTable, Root, Signed};
use assay_fetch::params::HEDGE_DELAY;
use assay_https::{Body, Error, Multiplexed, Request, body_reader, encode_frame, read_frame_bytes};
use assay_liveness::{LEASE, backoff};
use assay_protocol::{Peer, TableAck};
use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncRead, ReadBuf},
    sync::OnceCell,
    time::{Instant, sleep, timeout},
};
use tokio_util::io::ReaderStream;

use super::{
    COLUMN_PATH, ColumnQuery, CreditWriter, PIECES_PATH, Partition, PeerClient, Reply, STORE_TABLE_PATH,
    TABLE_PATH,
};
use crate::error::StepError;

/// The longest piece table is 2.7 MB.
const TABLE_BYTES_MAX: usize = 3 << 20;
const CREDITS_BUFFERED: usize = 64;

impl PeerClient<'_> {
    /// Sends a request for pieces. A notary that says "later" counts as having queued it, so that the reader waits for
    /// it, and does not move on to notaries that would first have to fetch the pieces from this one.
    pub(super) async fn ask_notary_for_pieces(
        self,
        notary: &Peer,
        request: Vec<u8>,
        is_paced: bool,
        queued: impl Fn(),
    ) -> Result<Box<dyn Reply>, Error> {
        let (request, mut refusals) = (Bytes::from(request), 0);
        loop {
            let (body, credit) =
                if is_paced { open_ended(request.clone()) } else { (request.clone().into(), None) };
            match self.node.https.send(notary, post(PIECES_PATH, body)).await {
                Ok(response) => {
                    return Ok(Box::new(NotaryReply {
                        body: Box::new(body_reader(response.into_body())),
                        credit,
                        _stream: None,
                    }));
                }
                Err(Error::Later(pause)) => {
                    drop(credit);
                    queued();
                    sleep(pause + jitter(backoff(refusals))).await;
                    refusals += 1;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// The name of this piece in each of these tables, which are all of one partition.
    ///
    /// A worker's queries take turns. Each that was under way beside another would need a connection of its own, and a batch of
    /// tiny tasks would cost a handshake for each.
    pub async fn column(
        self,
        partition: Partition,
        piece: u32,
        roots: Vec<Root>,
    ) -> io::Result<Vec<PieceRef>> {
        let query = encode_frame(&ColumnQuery { piece, roots: roots.clone() });
        let Some(store) = self.node.role.store() else {
            return self.ask(partition, COLUMN_PATH, &query).await;
        };
        // A notary that runs a reducer asks once, and then loads the tables itself.
        let own_place = self.node.roster().notaries.iter().position(|it| it.peer.id == self.node.key.id());
        if own_place.is_some_and(|place| !partition.is_kept_by(place))
            && let Some(keeper) = self.notaries(partition).first().filter(|it| it.id != self.node.key.id())
            && let Ok(names) = self.ask_one(keeper, COLUMN_PATH, &query, Patience::default().wait()).await
        {
            return Ok(names);
        }
        store.column(self.capability.body.job, piece, roots).await
    }

    pub async fn table(self, root: Root) -> io::Result<Arc<PieceTable>> {
        let table: Arc<PieceTable> = match self.node.role.store() {
            Some(store) => store.table(self.capability.body.job, root).await?,
            None => self.ask(Partition::WHOLE, TABLE_PATH, &encode_frame(&root)).await?,
        };
        if table.root() == root { Ok(table) } else { Err(StepError::WrongTable.into()) }
    }

    pub async fn store_table(
        self,
        table: &PieceTable,
        replaces: Option<Root>,
    ) -> io::Result<Signed<TableAck>> {
        match self.node.role.store() {
            Some(store) => store.store_table(&self.capability.body, table.clone(), replaces).await,
            None => {
                self.ask(
                    Partition::WHOLE,
                    STORE_TABLE_PATH,
                    &[encode_frame(&replaces), encode_frame(table)].concat(),
                )
                .await
            }
        }
    }

    /// Asks one notary after another, for a whole lease, which outlasts a restart.
    async fn ask<R: DeserializeOwned>(
        self,
        partition: Partition,
        path: &str,
        frames: &[u8],
    ) -> io::Result<R> {
        let (began, mut last_cause) = (Instant::now(), "the grid has none".to_owned());
        let mut patience = Patience::default();
        'asking: for round in 0.. {
            let turn = if path == COLUMN_PATH { Some(self.node.column_turn.lock().await) } else { None };
            for notary in self.notaries(partition) {
                match self.ask_one(&notary, path, frames, patience.wait()).await {
                    Ok(answer) => return Ok(answer),
                    Err(error) => {
                        tracing::debug!(notary = ?notary.id, %error, "a notary did not answer");
                        self.node.peers.deprioritise(notary.id);
                        last_cause = error.to_string();
                        if matches!(error, Error::Timeout(_)) && !patience.grow() {
                            break 'asking;
                        }
                    }
                }
            }
            drop(turn);
            if began.elapsed() > LEASE {
                break;
            }
            sleep(jitter(backoff(round))).await;
        }
        Err(StepError::NotariesUnavailable { last_cause }.into())
    }

    /// Each worker has its own order, which spreads the load and keeps it to one connection for each partition.
    fn notaries(self, partition: Partition) -> Vec<Peer> {
        let roster = self.node.roster();
        let own =
            u16::from_le_bytes(*self.node.key.id().as_bytes().first_chunk().expect("an id is 32 bytes"));
        let order = partition.order(roster.notaries.len(), own.into());
        let mut notaries: Vec<_> = order.map(|place| roster.notaries[place].peer.clone()).collect();
        notaries.sort_by_key(|notary| self.node.peers.is_deprioritised(notary.id));
        notaries
    }

    /// The time that our own upload limit takes is not held against the notary.
    async fn ask_one<R: DeserializeOwned>(
        self,
        notary: &Peer,
        path: &str,
        frames: &[u8],
        wait_max: Duration,
    ) -> Result<R, Error> {
        let (link, request) = (self.node.link_with(notary.id), Bytes::from(self.with_capability(frames)));
        let limiter = link.up.limiter.clone();
        let quanta: Vec<_> =
            request.chunks(limiter.quantum()).map(|quantum| request.slice_ref(quantum)).collect();
        let (paying, mut is_paying) = tokio::sync::watch::channel(false);
        let paced = stream::iter(quanta).then(move |quantum| {
            let (limiter, paying) = (limiter.clone(), paying.clone());
            async move {
                paying.send_replace(true);
                limiter.take(quantum.len()).await;
                paying.send_replace(false);
                io::Result::Ok(quantum)
            }
        });
        let exchange = async {
            let response = self.node.https.send(notary, post(path, Body::from_stream(paced))).await?;
            let mut body = body_reader(response.into_body());
            let answer = read_frame_bytes(&mut body, TABLE_BYTES_MAX).await?;
            Box::new(NotaryReply { body: Box::new(body), credit: None, _stream: None }).finish();
            Ok::<_, Error>(answer)
        };
        let overdue = async {
            while let Ok(Ok(())) = timeout(wait_max, is_paying.changed()).await {
                let _ = is_paying.wait_for(|&is_paying| !is_paying).await;
            }
            // The body has been sent, unless the time has run out before that.
            if is_paying.has_changed().is_err() {
                sleep(wait_max).await;
            }
        };
        let answer = tokio::select! {
            biased;
            answer = exchange => answer?,
            () = overdue => return Err(Error::Timeout(wait_max)),
        };
        link.down.limiter.take(answer.len()).await;
        assay_https::decode(&answer)
    }
}

/// How long a notary gets to answer. That is short at first, to get past a dead one, and doubles whenever it runs out.
///
/// Where notaries are merely busy, many short tries would all fail, and each would leave another notary with work that nobody waits for.
#[derive(Default)]
struct Patience {
    timeouts: u32,
}

impl Patience {
    fn wait(&self) -> Duration {
        LEASE.min((2 * HEDGE_DELAY) * (1 << self.timeouts))
    }

    /// Returns whether there is a longer wait to try.
    fn grow(&mut self) -> bool {
        let can_grow = self.wait() < LEASE;
        self.timeouts += u32::from(can_grow);
        can_grow
    }
}

fn post(path: &str, body: Body) -> Request<Body> {
    Request::post(path).body(body).expect("our paths are valid")
}

/// A body that goes on after the request, with whatever is written to it.
pub(crate) fn open_ended(request: Bytes) -> (Body, Option<CreditWriter>) {
    let (credit, written) = tokio::io::duplex(CREDITS_BUFFERED);
    let rest = ReaderStream::with_capacity(written, CREDITS_BUFFERED);
    (Body::from_stream(stream::iter([Ok(request)]).chain(rest)), Some(Box::new(credit)))
}

fn jitter(most: Duration) -> Duration {
    most.mul_f64(rand::random())
}

/// The body of a notary's answer.
pub(crate) struct NotaryReply {
    pub body: Box<dyn AsyncRead + Send + Unpin>,
    pub credit: Option<CreditWriter>,
    /// The stream that it shares with other answers, which this keeps in use.
    pub _stream: Option<Arc<OnceCell<Multiplexed>>>,
}

impl AsyncRead for NotaryReply {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.body).poll_read(cx, buffer)
    }
}

impl Reply for NotaryReply {
    fn take_credit_writer(&mut self) -> Option<CreditWriter> {
        self.credit.take()
    }

    /// A connection is kept for the next request only once its body has been read to the very end.
    fn finish(mut self: Box<Self>) {
        tokio::spawn(
            async move { timeout(LEASE, tokio::io::copy(&mut self.body, &mut tokio::io::sink())).await },
        );
    }
}
