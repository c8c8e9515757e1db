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

/// The most connections that a pool keeps. An idle one costs about 100 kB at each end.
const POOLED_MAX: usize = 256;
/// The most requests of one connection that [`serve_requests`] works on at once.
const REQUESTS_AT_ONCE_MAX: usize = 128;

/// Connections that are kept open for reuse: at most one to each peer, all for one protocol. Clones share them.
#[derive(Clone)]
pub struct ConnectionPool {
    endpoint: Endpoint,
    alpn: &'static [u8],
    entries: Arc<Mutex<HashMap<NodeId, PoolEntry>>>,
    /// In a two-way pool, where each new connection is sent to have the peer's requests answered.
    dialled: Option<mpsc::UnboundedSender<TwoWay>>,
}

/// The pool's connection to one peer, or the dial that will make it.
struct PoolEntry {
    /// The addresses that it was asked for at. A peer with new ones has probably restarted, and would ignore the old
    /// connection. It is `None` for an adopted connection that nobody has asked for yet.
    addresses: Option<Vec<SocketAddr>>,
    connection: Arc<OnceCell<Connection>>,
    used: Instant,
}

impl PoolEntry {
    /// Such an entry is not dropped for being idle. A request may be queued for minutes, and keeps its connection open
    /// anyway, so other requests should share it.
    fn expects_reply(&self) -> bool {
        self.connection.get().is_some_and(Connection::expects_reply)
    }

    fn reaches(&self, peer: &Peer) -> bool {
        let connection = self.connection.get();
        let has_same_address = match &self.addresses {
            Some(addresses) => *addresses == peer.addresses,
            None => connection.is_some_and(|connection| connection.leads_to(&peer.addresses)),
        };
        has_same_address && !connection.is_some_and(Connection::is_closed)
    }
}

impl ConnectionPool {
    /// An empty pool that dials from `endpoint`, for the protocol `alpn`.
    pub fn new(endpoint: Endpoint, alpn: &'static [u8]) -> Self {
        Self { endpoint, alpn, entries: Arc::default(), dialled: None }
    }

    /// A pool for a protocol whose peers may [`adopt`](Self::adopt) our connections. The channel yields each connection
    /// that the pool dials, and the caller must answer the peer's requests on it.
    pub fn two_way(endpoint: Endpoint, alpn: &'static [u8]) -> (Self, mpsc::UnboundedReceiver<TwoWay>) {
        let (dialled, to_answer) = mpsc::unbounded_channel();
        (Self { dialled: Some(dialled), ..Self::new(endpoint, alpn) }, to_answer)
    }

    /// Lets our own requests use a connection that the peer dialled, unless the pool already has a better one. Call it
    /// only after the peer has made a valid request there.
    pub fn adopt(&self, two_way: &TwoWay) {
        let (peer, mut entries) = (two_way.connection.remote(), self.entries.lock().unwrap());
        if let Some(entry) = entries.get_mut(&peer) {
            match entry.connection.get() {
                Some(kept) if *kept == two_way.connection => {
                    entry.used = Instant::now();
                    return;
                }
                Some(kept) if kept.is_closed() || entry.addresses.is_none() => {}
                _ => return,
            }
        } else if entries.len() >= POOLED_MAX {
            return;
        }
        let connection = Arc::new(OnceCell::from(two_way.handle()));
        entries.insert(peer, PoolEntry { addresses: None, connection, used: Instant::now() });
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

    /// The pooled connection to `peer`, or a new one. Callers that arrive together share one dial.
    pub async fn connection(&self, peer: &Peer) -> Result<Connection, Error> {
        let cell = self.connection_cell(peer);
        cell.get_or_try_init(|| Box::pin(self.dial(peer))).await.cloned()
    }

    async fn dial(&self, peer: &Peer) -> Result<Connection, Error> {
        let connection = self.endpoint.connect(peer, self.alpn).await?;
        let Some(dialled) = &self.dialled else { return Ok(connection) };
        let two_way = TwoWay::dialled(connection);
        let handle = two_way.handle();
        // If nobody answers any more, the node is stopping.
        let _ = dialled.send(two_way);
        Ok(handle)
    }

    /// Stops handing out this connection. Streams already open on it carry on if the peer is merely slow, and fail
    /// within two seconds if it has died or restarted.
    pub fn forget(&self, connection: &Connection) {
        let (peer, mut entries) = (connection.remote(), self.entries.lock().unwrap());
        if entries.get(&peer).is_some_and(|entry| entry.connection.get() == Some(connection)) {
            entries.remove(&peer);
            tokio::spawn(connection.clone().close_if_unresponsive());
        }
    }

    /// Drops the connections that nobody has asked for in this long, unless a reply is expected on them.
    pub fn forget_idle(&self, idle: Duration) {
        self.entries.lock().unwrap().retain(|_, entry| entry.used.elapsed() < idle || entry.expects_reply());
    }

    /// Finds or makes the entry for `peer`. If the pool is full, it drops the least recently used one.
    fn connection_cell(&self, peer: &Peer) -> Arc<OnceCell<Connection>> {
        let mut entries = self.entries.lock().unwrap();
        let kept = entries.remove(&peer.id).filter(|entry| entry.reaches(peer));
        if let Some(PoolEntry { addresses: None, connection, .. }) = &kept {
            // It was accepted with the small initial window. It now replaces a dial, so it gets a dial's window.
            connection.get().inspect(|adopted| adopted.set_receive_window(CONNECTION_WINDOW_BYTES));
        }
        let connection = kept.map(|entry| entry.connection).unwrap_or_default();
        if entries.len() >= POOLED_MAX
            && let Some((&oldest, _)) =
                entries.iter().min_by_key(|(_, entry)| (entry.expects_reply(), entry.used))
        {
            entries.remove(&oldest);
        }
        entries.insert(
            peer.id,
            PoolEntry {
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
