//! A worker's role: it dials other workers over QUIC, lets them dial it, and uploads to a notary when it is summoned.
//!
//! A connection is dialled for a request, shared by any others to the same holder, and closed when they are done. So
//! what a pair of workers costs follows its bytes, and not the length of the job.

mod accept;
mod line;
mod upload;

use std::{
    collections::HashSet,
    io,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll},
};

use assay_commitment::NodeId;
use assay_https::Error;
use assay_net::{Connection, Endpoint, RecvStream};
use assay_protocol::{Peer, ToRunner, can_connect};
use async_trait::async_trait;
use tokio::{
    io::{AsyncRead, ReadBuf},
    sync::OnceCell,
};

pub use self::line::CLOCK_PATH;
use crate::{
    Role, RunnerNode,
    transfer::{Lingering, Reply},
};

/// The name of the protocol between workers. Each stream is one request for pieces.
pub const PEER_ALPN: &[u8] = b"assay/peer";

/// The [`Role`] of a worker.
pub struct Peers {
    endpoint: Endpoint,
    /// By the holder's addresses as well as its key, since one that has moved ignores its old connections.
    dialled: Lingering<Peer, OnceCell<Connection>>,
    /// The summonses that are being answered. A notary repeats one until it has a connection.
    summonses: Arc<Mutex<HashSet<(NodeId, u64)>>>,
}

impl Peers {
    /// For a worker that has this socket.
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, dialled: Lingering::default(), summonses: Arc::default() }
    }
}

#[async_trait]
impl Role for Peers {
    fn peer(&self) -> Peer {
        self.endpoint.peer()
    }

    async fn serve(&self, node: Arc<RunnerNode>) {
        let listener = self.endpoint.listen_for_short_requests(PEER_ALPN, node.limits().connections);
        let govern = async {
            let mut roster = node.roster.subscribe();
            loop {
                let notaries = roster.borrow_and_update().notaries.clone().into_iter();
                let notaries: Vec<_> = notaries.map(|member| member.peer).take(3).collect();
                tokio::select! {
                    () = line::govern(&node.peers.metered.up.limiter, node.https.apart(), &notaries) => {}
                    _ = roster.changed() => {}
                }
            }
        };
        tokio::join!(accept::serve(node.clone(), listener), self.dialled.sweep(), govern);
    }

    fn reaches(&self, worker: &Peer) -> bool {
        can_connect(self.endpoint.peer().reach, worker.reach)
    }

    async fn ask_worker(
        &self,
        node: &RunnerNode,
        worker: &Peer,
        request: &[u8],
        _queued: &(dyn Fn() + Sync),
    ) -> Result<Box<dyn Reply>, Error> {
        if self.dialled.get(worker).is_some_and(|shared| shared.get().is_some_and(Connection::is_closed)) {
            self.start_afresh(worker);
        }
        let shared = self.dialled.get_or_default(worker.clone());
        let dial = async || {
            node.link_with(worker.id).up.limiter.take(assay_protocol::DIAL_BYTES as usize).await;
            let connection = self.endpoint.connect(worker, PEER_ALPN).await?;
            #[cfg(feature = "lab")]
            node.fault_hooks.iter().for_each(|fault_hooks| fault_hooks.connected(worker.id, true));
            Ok::<_, assay_net::Error>(connection)
        };
        let connection = shared.get_or_try_init(dial).await.map_err(io::Error::other)?;
        let (mut send, stream) = connection.open().await.map_err(io::Error::other)?;
        send.write_all(request).await.map_err(io::Error::from)?;
        Ok(Box::new(PeerReply { stream, _connection: shared }))
    }

    fn start_afresh(&self, worker: &Peer) {
        self.dialled.remove(worker);
    }

    fn hear(&self, node: &Arc<RunnerNode>, message: &ToRunner) {
        let &ToRunner::Summoned { notary, id } = message else { return };
        if self.summonses.lock().unwrap().insert((notary, id)) {
            let (summonses, uploading) = (self.summonses.clone(), upload::serve(node.clone(), notary));
            node.spawn(async move {
                if let Err(why) = uploading.await {
                    tracing::debug!(?notary, %why, "an upload ended");
                }
                summonses.lock().unwrap().remove(&(notary, id));
            });
        }
    }
}

/// A stream from a holder, which keeps its connection open.
struct PeerReply {
    stream: RecvStream,
    _connection: Arc<OnceCell<Connection>>,
}

impl AsyncRead for PeerReply {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl Reply for PeerReply {}
