//! A worker's role: it dials other workers over QUIC, lets them dial it, and uploads to a notary when it is summoned.
//!
//! A pair of workers has one connection, which `connections` keeps while their job lasts. Each request on it shows its own capability.

mod accept;
mod connections;
mod line;
mod through;
mod upload;

use std::{
    collections::{BTreeMap, HashSet},
    io,
    pin::Pin,
    sync::{Arc, Mutex, Weak},
    task::{Context, Poll},
};

use assay_commitment::NodeId;
use assay_https::Error;
use assay_p2p::{Connection, Endpoint, RecvStream, SendStream};
use assay_protocol::{DIAL_BYTES, INTRODUCERS_MAX, Peer, Report, ToRunner};
use async_trait::async_trait;
use tokio::{
    io::{AsyncRead, ReadBuf},
    sync::mpsc,
};

use self::connections::{Connections, InUse};
pub use self::line::CLOCK_PATH;
use crate::{
    Limits, Role, RunnerNode,
    transfer::{CreditWriter, PieceRequest, Reply},
};

/// The [`Role`] of a worker.
pub struct Peers {
    endpoint: Endpoint,
    connections: Connections,
    /// Requests take turns here to dial a holder, so that one dial serves them all.
    dialling: Mutex<BTreeMap<Peer, Weak<tokio::sync::Mutex<()>>>>,
    /// Passes each connection that we have dialled to `accept`, which answers the other end's requests.
    dialled: mpsc::UnboundedSender<Connection>,
    to_answer: tokio::sync::Mutex<mpsc::UnboundedReceiver<Connection>>,
    /// Dials pay the upload limiter one at a time. Dozens at once would take as many shares of it, and leave one to the pieces.
    paying_for_dial: tokio::sync::Mutex<()>,
    /// The summonses that are being answered. A notary repeats one until it has a connection.
    summonses: Arc<Mutex<HashSet<(NodeId, u64)>>>,
    through: through::ThroughNotaries,
}

impl Peers {
    /// For a worker that has this socket.
    pub fn new(endpoint: Endpoint) -> Self {
        let (dialled, to_answer) = mpsc::unbounded_channel();
        Self {
            connections: Connections::new(endpoint.id()),
            endpoint,
            dialling: Mutex::default(),
            dialled,
            to_answer: to_answer.into(),
            paying_for_dial: Default::default(),
            summonses: Arc::default(),
            through: Default::default(),
        }
    }

    /// Begins a request on the connection with this worker, which is dialled if there is none.
    async fn connection_with(
        &self,
        node: &RunnerNode,
        worker: &Peer,
        request: PieceRequest<'_>,
    ) -> io::Result<InUse> {
        let awaited_bytes = request.reply_bytes.min(self.endpoint.stream_window_bytes());
        let ask = || self.connections.ask(worker, request.job, awaited_bytes);
        if let Some(in_use) = ask() {
            return Ok(in_use);
        }
        // All requests to a worker share one turn, or those to one that is dead could take them all.
        let dialling = self.dialling(worker);
        let _dialling = dialling.lock().await;
        if let Some(in_use) = ask() {
            return Ok(in_use);
        }
        let _turn = self.endpoint.dial_turn(worker).await;
        // A handshake cannot wait once it has begun, so dozens at once would overflow the line.
        let paying = self.paying_for_dial.lock().await;
        // The other end may have dialled us meanwhile.
        if let Some(in_use) = ask() {
            return Ok(in_use);
        }
        node.link_with(worker.id).up.limiter.take(DIAL_BYTES as usize).await;
        drop(paying);
        tracing::debug!(holder = ?worker.id, "dialling");
        let connection = self.endpoint.connect(worker).await;
        let connection = connection.inspect_err(|_| self.through.note_failed_dial(worker.id))?;
        #[cfg(feature = "lab")]
        node.fault_hooks.iter().for_each(|fault_hooks| fault_hooks.connected(worker.id, true));
        self.connections.add(&connection);
        let in_use = ask();
        self.dialled.send(connection).expect("the receiver is ours too");
        in_use.ok_or(io::ErrorKind::ConnectionAborted.into())
    }

    fn dialling(&self, worker: &Peer) -> Arc<tokio::sync::Mutex<()>> {
        let mut dialling = self.dialling.lock().unwrap();
        dialling.retain(|_, turn| turn.strong_count() > 0);
        let turn = dialling.get(worker).and_then(Weak::upgrade).unwrap_or_default();
        dialling.insert(worker.clone(), Arc::downgrade(&turn));
        turn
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
            let link = &node.peers.metered;
            tokio::select! {
                () = line::govern(link, &self.endpoint, node.https.apart(), &notaries, || node.heartbeat()) => {}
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
        self.follow_limits(&node.limits());
        let listener = self.endpoint.listen(node.limits().connections);
        let dialled = &mut *self.to_answer.lock().await;
        tokio::join!(
            accept::serve(&node, &self.connections, listener, dialled),
            self.through.sweep(),
            self.keep_up(&node)
        );
    }

    fn follow_limits(&self, limits: &Limits) {
        self.connections.set_limits(limits);
    }

    fn reaches(&self, worker: &Peer) -> bool {
        tracing::trace!(?worker, "a holder is listed");
        self.connections.has(worker) || !self.through.is_only_way(&self.endpoint.peer(), worker)
    }

    async fn until_free_to_dial(&self, worker: &Peer) {
        if !self.connections.has(worker) && self.reaches(worker) {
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
        request: PieceRequest<'_>,
        _queued: &(dyn Fn() + Sync),
    ) -> Result<Box<dyn Reply>, Error> {
        if !self.reaches(worker) {
            return self.through.ask(node, worker.id, request.encoded).await;
        }
        let in_use = self.connection_with(node, worker, request).await?;
        let (mut send, stream) = in_use.connection.open().await?;
        send.write_all(request.encoded).await.map_err(io::Error::from)?;
        Ok(Box::new(PeerReply { stream, request: Some(send), _in_use: in_use }))
    }

    fn forget_failures(&self, worker: NodeId) {
        self.through.forget_failures(worker);
    }

    fn start_afresh(&self, worker: &Peer) {
        self.connections.retire(worker);
        self.through.note_failed_request(worker.id);
    }

    fn hear(&self, node: &Arc<RunnerNode>, message: &ToRunner) {
        if let &ToRunner::Forget(job) = message {
            self.connections.forget(job);
        }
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
    _in_use: InUse,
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
