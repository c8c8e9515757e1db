//! Requests and replies, one stream each, over connections that are kept for the next.

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_protocol::Peer;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::{OnceCell, mpsc},
    task::JoinSet,
    time::Instant,
};

use crate::{
    Connection, Endpoint, Error, TwoWay, connection::CONNECTION_WINDOW_BYTES, read_frame, write_frame,
};

/// An idle connection costs about 100 kB at each end.
const POOLED_MAX: usize = 256;
const REQUESTS_AT_ONCE_MAX: usize = 128;

/// At most one connection to each peer, for one protocol. Clones share them.
#[derive(Clone)]
pub struct ConnectionPool {
    endpoint: Endpoint,
    alpn: &'static [u8],
    slots: Arc<Mutex<HashMap<NodeId, Slot>>>,
    dialled: Option<mpsc::UnboundedSender<TwoWay>>,
}

struct Slot {
    /// A peer at new addresses has probably restarted, and would ignore the old connection. `None` for an
    /// adopted connection that nobody has asked for yet.
    addresses: Option<Vec<SocketAddr>>,
    connection: Arc<OnceCell<Connection>>,
    used: Instant,
}

impl Slot {
    /// A request may be queued for minutes. Its connection stays open anyway, so others should share it.
    fn expects_reply(&self) -> bool {
        self.connection.get().is_some_and(Connection::expects_reply)
    }

    fn reaches(&self, peer: &Peer) -> bool {
        let connection = self.connection.get();
        let is_there = match &self.addresses {
            Some(addresses) => *addresses == peer.addresses,
            None => connection.is_some_and(|connection| connection.leads_to(&peer.addresses)),
        };
        is_there && !connection.is_some_and(Connection::is_closed)
    }
}

impl ConnectionPool {
    pub fn new(endpoint: Endpoint, alpn: &'static [u8]) -> Self {
        Self { endpoint, alpn, slots: Arc::default(), dialled: None }
    }

    /// For a protocol whose peers may [`adopt`](Self::adopt) our connections. Each one that is dialled comes out
    /// of the channel, to have its requests answered.
    pub fn two_way(endpoint: Endpoint, alpn: &'static [u8]) -> (Self, mpsc::UnboundedReceiver<TwoWay>) {
        let (dialled, to_answer) = mpsc::unbounded_channel();
        (Self { dialled: Some(dialled), ..Self::new(endpoint, alpn) }, to_answer)
    }

    /// A peer has made a good request on this connection. Ours may go the same way, unless we have another.
    pub fn adopt(&self, line: &TwoWay) {
        let (peer, mut slots) = (line.connection.remote(), self.slots.lock().unwrap());
        if let Some(slot) = slots.get_mut(&peer) {
            match slot.connection.get() {
                Some(kept) if *kept == line.connection => {
                    slot.used = Instant::now();
                    return;
                }
                Some(kept) if kept.is_closed() || slot.addresses.is_none() => {}
                _ => return,
            }
        } else if slots.len() >= POOLED_MAX {
            return;
        }
        let connection = Arc::new(OnceCell::from(line.lend()));
        slots.insert(peer, Slot { addresses: None, connection, used: Instant::now() });
    }

    /// Sends one frame and reads one. The time allowed includes dialling.
    ///
    /// A peer that restarted ignores its old connections, so a failure drops ours and the next request dials.
    pub async fn request<Q: Serialize + ?Sized, R: DeserializeOwned>(
        &self,
        peer: &Peer,
        request: &Q,
        reply_bytes_max: usize,
        timeout: Duration,
    ) -> Result<R, Error> {
        let mut used = None;
        let exchange = async {
            let (mut send, mut receive) = used.insert(self.connection(peer).await?).open().await?;
            write_frame(&mut send, request).await?;
            drop(send);
            read_frame(&mut receive, reply_bytes_max).await
        };
        let reply = tokio::time::timeout(timeout, exchange).await.unwrap_or(Err(Error::Timeout(timeout)));
        if let (Err(_), Some(connection)) = (&reply, &used) {
            self.forget(connection);
        }
        reply
    }

    /// The kept connection, or a new one. Callers that arrive together share one dial.
    pub async fn connection(&self, peer: &Peer) -> Result<Connection, Error> {
        let cell = self.slot(peer);
        cell.get_or_try_init(|| Box::pin(self.dial(peer))).await.cloned()
    }

    async fn dial(&self, peer: &Peer) -> Result<Connection, Error> {
        let connection = self.endpoint.connect(peer, self.alpn).await?;
        let Some(dialled) = &self.dialled else { return Ok(connection) };
        let line = TwoWay::dialled(connection);
        let lent = line.lend();
        // If nobody answers any more, the node is stopping.
        let _ = dialled.send(line);
        Ok(lent)
    }

    /// Stops handing out this connection. Streams already open on it carry on if the peer is merely slow, and fail
    /// within two seconds if it has died or restarted.
    pub fn forget(&self, connection: &Connection) {
        let (peer, mut slots) = (connection.remote(), self.slots.lock().unwrap());
        if slots.get(&peer).is_some_and(|slot| slot.connection.get() == Some(connection)) {
            slots.remove(&peer);
            tokio::spawn(connection.clone().close_if_unresponsive());
        }
    }

    /// Lets go of the connections that nobody has asked for in this long, unless a reply is expected on them.
    pub fn forget_idle(&self, idle: Duration) {
        self.slots.lock().unwrap().retain(|_, slot| slot.used.elapsed() < idle || slot.expects_reply());
    }

    fn slot(&self, peer: &Peer) -> Arc<OnceCell<Connection>> {
        let mut slots = self.slots.lock().unwrap();
        let kept = slots.remove(&peer.id).filter(|slot| slot.reaches(peer));
        if let Some(Slot { addresses: None, connection, .. }) = &kept {
            // It was accepted with a stranger's window, and now stands in for a dial.
            connection.get().inspect(|adopted| adopted.set_receive_window(CONNECTION_WINDOW_BYTES));
        }
        let connection = kept.map(|slot| slot.connection).unwrap_or_default();
        if slots.len() >= POOLED_MAX
            && let Some((&oldest, _)) = slots.iter().min_by_key(|(_, slot)| (slot.expects_reply(), slot.used))
        {
            slots.remove(&oldest);
        }
        slots.insert(
            peer.id,
            Slot {
                addresses: Some(peer.addresses.clone()),
                connection: connection.clone(),
                used: Instant::now(),
            },
        );
        connection
    }
}

/// Answers a connection's requests concurrently, until it closes.
pub async fn serve_requests<Q, R, F>(
    connection: Connection,
    request_bytes_max: usize,
    answer: impl FnOnce(Q) -> F + Clone + Send + 'static,
) where
    Q: DeserializeOwned + Send,
    R: Serialize + Send + Sync,
    F: Future<Output = R> + Send,
{
    let mut requests = JoinSet::new();
    while let Ok((mut send, mut receive)) = connection.accept().await {
        let answer = answer.clone();
        requests.spawn(async move {
            let request = read_frame(&mut receive, request_bytes_max).await?;
            write_frame(&mut send, &answer(request).await).await
        });
        while requests.try_join_next().is_some() {}
        // QUIC's own limit is not enough: a peer can reset a stream and leave its answer being worked on.
        if requests.len() >= REQUESTS_AT_ONCE_MAX {
            requests.join_next().await;
        }
    }
}
