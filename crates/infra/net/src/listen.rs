//! Accepting connections, and handing each to the listener for its protocol (its ALPN name).

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::NodeId;
use iroh::endpoint::Incoming;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
};

use crate::{
    Connection,
    handshakes::{HandshakeDecision, HandshakeLimiter, origin_of},
    stale_path::OpenConnections,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a dial waits before it is sent a Retry.
///
/// A dial arrives over all of its paths at once, such as directly and through the relay. If each copy got a Retry, the
/// caller would send the first token on the second path, where it is invalid, and the dial would fail. During this
/// wait, QUIC merges the later copies into the first.
const COPIES_WAIT: Duration = Duration::from_millis(50);

/// The connections that arrive for one protocol.
pub struct Listener(mpsc::Receiver<Connection>);

impl Listener {
    /// Waits for the next connection, or returns `None` once the endpoint is gone. It is cancel-safe.
    pub async fn accept(&mut self) -> Option<Connection> {
        self.0.recv().await
    }

    /// Runs `handle` in a task of its own for each connection. Dropping this future ends those tasks.
    pub async fn serve<F>(mut self, mut handle: impl FnMut(Connection) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut handlers = JoinSet::new();
        loop {
            tokio::select! {
                connection = self.accept() => match connection {
                    Some(connection) => drop(handlers.spawn(handle(connection))),
                    None => return,
                },
                Some(_) = handlers.join_next() => {}
            }
        }
    }
}

/// Decides by its key whether a peer may connect.
type Admits = Box<dyn Fn(NodeId) -> bool + Send + Sync>;

/// An endpoint's listeners, by protocol.
#[derive(Default)]
pub(crate) struct Listeners {
    by_alpn: Mutex<BTreeMap<Vec<u8>, Arc<Registration>>>,
    pub dials_ignored: AtomicU64,
}

/// The endpoint's side of one [`Listener`].
struct Registration {
    admits: Option<Admits>,
    /// The receive window that an admitted connection gets.
    window_bytes: u32,
    /// One permit for each connection that may be open.
    slots: Arc<Semaphore>,
    listener: mpsc::Sender<Connection>,
}

impl Listeners {
    pub fn add(
        &self,
        iroh: &iroh::Endpoint,
        alpn: &[u8],
        connections_max: usize,
        admits: Option<Admits>,
        window_bytes: u32,
    ) -> Listener {
        let (listener, connections) = mpsc::channel(connections_max);
        let slots = Arc::new(Semaphore::new(connections_max));
        let mut listeners = self.by_alpn.lock().unwrap();
        listeners.insert(alpn.to_vec(), Arc::new(Registration { admits, window_bytes, slots, listener }));
        iroh.set_alpns(listeners.keys().cloned().collect());
        Listener(connections)
    }

    /// Hands a connection to its listener, and returns the slot that it takes up there.
    fn deliver(&self, connection: Connection) -> Option<OwnedSemaphorePermit> {
        let registration = self.by_alpn.lock().unwrap().get(connection.quic.alpn())?.clone();
        if registration.admits.as_ref().is_some_and(|admits| !admits(connection.remote())) {
            connection.close("this node does not know your key");
            return None;
        }
        let Ok(slot) = registration.slots.clone().try_acquire_owned() else {
            connection.close("this node has too many connections");
            return None;
        };
        connection.set_receive_window(registration.window_bytes);
        registration.listener.try_send(connection).ok().map(|()| slot)
    }
}

/// The endpoint's accept loop. It ends when the endpoint closes.
pub(crate) async fn accept(
    iroh: iroh::Endpoint,
    mut handshakes: HandshakeLimiter,
    listeners: Arc<Listeners>,
    open: Arc<OpenConnections>,
) {
    while let Some(incoming) = iroh.accept().await {
        match handshakes.decide(origin_of(incoming.remote_addr()), incoming.remote_addr_validated()) {
            HandshakeDecision::Accept(origin) => {
                handshakes.spawn(origin, complete_handshake(incoming, listeners.clone(), open.clone()))
            }
            HandshakeDecision::Retry => drop(tokio::spawn(send_retry(incoming))),
            HandshakeDecision::Ignore => {
                listeners.dials_ignored.fetch_add(1, Relaxed);
                incoming.ignore();
            }
        }
    }
    listeners.by_alpn.lock().unwrap().clear();
}

async fn send_retry(incoming: Incoming) {
    tokio::time::sleep(COPIES_WAIT).await;
    let _ = incoming.retry();
}

async fn complete_handshake(incoming: Incoming, listeners: Arc<Listeners>, open: Arc<OpenConnections>) {
    let Ok(Ok(connection)) = tokio::time::timeout(HANDSHAKE_TIMEOUT, incoming).await else { return };
    let connection = Connection::new(connection);
    let closed = open.track(&connection);
    let slot = listeners.deliver(connection);
    tokio::spawn(async move {
        closed.await;
        drop(slot);
    });
}
