//! A worker's role: it dials other workers over QUIC, lets them dial it, and uploads to a notary when it is summoned.
//!
//! A connection is dialled for a request, shared by any others to the same holder, and closed a few seconds after
//! the last. So what a pair of workers costs follows its bytes, and not the length of the job.

mod accept;
mod line;
mod upload;

use std::{
    collections::{HashMap, HashSet},
    io,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll},
};

use assay_commitment::NodeId;
use assay_https::Error;
use assay_p2p::{Connection, Endpoint, RecvStream, SendStream};
use assay_protocol::{DIAL_BYTES, INTRODUCERS_MAX, Peer, Report, ToRunner, can_connect};
use async_trait::async_trait;
use tokio::{
    io::{AsyncRead, ReadBuf},
    sync::OnceCell,
};

pub use self::line::CLOCK_PATH;
use crate::{
    Role, RunnerNode,
    transfer::{CreditWriter, Lingering, Reply},
};

/// The leader is told of a holder once this many dials to it have failed in a row. One failure may be a busy moment.
const DIALS_FAILED_MIN: u8 = 2;
/// Most such holders have left for good, so they are forgotten when there are this many: twice a full-size shuffle's.
const FAILED_HOLDERS_MAX: usize = 4096;

/// The [`Role`] of a worker.
pub struct Peers {
    endpoint: Endpoint,
    /// By the holder's addresses as well as its key, since one that has moved ignores its old connections.
    dialled: Lingering<Peer, OnceCell<Connection>>,
    /// Dials pay the upload limiter one at a time. Dozens at once would take as many shares of it, and leave one to the pieces.
    paying_for_dial: tokio::sync::Mutex<()>,
    /// The summonses that are being answered. A notary repeats one until it has a connection.
    summonses: Arc<Mutex<HashSet<(NodeId, u64)>>>,
    /// How many dials to each holder have failed in a row.
    failed_dials: Mutex<HashMap<NodeId, u8>>,
}

impl Peers {
    /// For a worker that has this socket.
    pub fn new(endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            dialled: Lingering::default(),
            paying_for_dial: Default::default(),
            summonses: Arc::default(),
            failed_dials: Mutex::default(),
        }
    }

    /// Tells the leader of a holder that cannot be dialled, whose outputs a notary must then forward.
    fn note_dial(&self, node: &RunnerNode, holder: NodeId, is_connected: bool) {
        let mut failed = self.failed_dials.lock().unwrap();
        let mut failures = failed.remove(&holder).unwrap_or(0);
        if !is_connected {
            if failed.len() >= FAILED_HOLDERS_MAX {
                failed.clear();
            }
            failures = failures.saturating_add(1);
            failed.insert(holder, failures);
        }
        drop(failed);
        if failures >= DIALS_FAILED_MIN {
            node.report(Report::Dialled { holder, is_connected });
        }
    }

    /// Follows the notaries, whose introducers and clocks this worker needs, and tells the leader when it has moved.
    async fn keep_up(&self, node: &RunnerNode) {
        let (mut roster, mut own) = (node.roster.subscribe(), self.endpoint.watch_peer());
        loop {
            let notaries = roster.borrow_and_update().notaries.clone().into_iter();
            let notaries: Vec<_> = notaries.map(|member| member.peer).take(INTRODUCERS_MAX).collect();
            self.endpoint
                .set_introducers(notaries.iter().filter_map(|notary| notary.addresses.first().copied()));
            // What has been learned of one line is no use on another.
            let until_on_another_line = async {
                let mut address = own.borrow().addresses.first().copied();
                while own.changed().await.is_ok() {
                    let peer = own.borrow_and_update().clone();
                    let before = std::mem::replace(&mut address, peer.addresses.first().copied());
                    node.report(Report::Moved(peer));
                    if before.is_some_and(|before| Some(before.ip()) != address.map(|now| now.ip())) {
                        break;
                    }
                }
            };
            tokio::select! {
                () = line::govern(&node.peers.metered, &self.endpoint, node.https.apart(), &notaries) => {}
                () = until_on_another_line => {}
                _ = roster.changed() => {}
            }
        }
    }
}

#[async_trait]
impl Role for Peers {
    fn peer(&self) -> Peer {
        self.endpoint.peer()
    }

    async fn serve(&self, node: Arc<RunnerNode>) {
        let listener = self.endpoint.listen(node.limits().connections);
        tokio::join!(accept::serve(node.clone(), listener), self.dialled.sweep(), self.keep_up(&node));
    }

    fn reaches(&self, worker: &Peer) -> bool {
        tracing::trace!(?worker, "a holder is listed");
        can_connect(self.endpoint.peer().reach, worker.reach)
    }

    async fn until_free_to_dial(&self, worker: &Peer) {
        if self.dialled.get(worker).is_none() {
            drop(self.endpoint.dial_turn(worker).await);
            drop(self.paying_for_dial.lock().await);
        }
    }

    fn is_busy_dialling(&self) -> bool {
        self.endpoint.is_busy_dialling() || self.paying_for_dial.try_lock().is_err()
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
            // All requests to a worker share this turn, or those to one that is dead could take them all.
            let _turn = self.endpoint.dial_turn(worker).await;
            // A handshake cannot wait once it has begun, so dozens at once would overflow the line.
            let paying = self.paying_for_dial.lock().await;
            node.link_with(worker.id).up.limiter.take(DIAL_BYTES as usize).await;
            drop(paying);
            tracing::debug!(holder = ?worker.id, "dialling");
            let connection = self.endpoint.connect(worker).await;
            self.note_dial(node, worker.id, connection.is_ok());
            let connection = connection?;
            #[cfg(feature = "lab")]
            node.fault_hooks.iter().for_each(|fault_hooks| fault_hooks.connected(worker.id, true));
            io::Result::Ok(connection)
        };
        let connection = shared.get_or_try_init(dial).await?;
        let (mut send, stream) = connection.open().await?;
        send.write_all(request).await.map_err(io::Error::from)?;
        Ok(Box::new(PeerReply { stream, request: Some(send), _connection: shared }))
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
    request: Option<SendStream>,
    _connection: Arc<OnceCell<Connection>>,
}

impl AsyncRead for PeerReply {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl Reply for PeerReply {
    fn take_credit_writer(&mut self) -> Option<CreditWriter> {
        Some(Box::new(self.request.take()?))
    }
}
