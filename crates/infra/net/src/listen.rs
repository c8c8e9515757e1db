//! Accepting connections, and sorting them by protocol.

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
/// A dial comes by all of its paths at once. Challenged on two, its caller answers the first challenge on the second
/// path, where the answer is void and ends the dial. So the first copy waits this long, while QUIC adds the rest to it.
const COPIES_WAIT: Duration = Duration::from_millis(50);

/// The connections that arrive for one protocol.
pub struct Listener(mpsc::Receiver<Connection>);

impl Listener {
    /// `None` once the endpoint is gone. Cancel-safe.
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

type Admits = Box<dyn Fn(NodeId) -> bool + Send + Sync>;

#[derive(Default)]
pub(crate) struct Routes {
    by_alpn: Mutex<BTreeMap<Vec<u8>, Arc<Route>>>,
    pub dials_ignored: AtomicU64,
}

struct Route {
    admits: Option<Admits>,
    /// The receive window that an admitted connection gets.
    window_bytes: u32,
    places: Arc<Semaphore>,
    listener: mpsc::Sender<Connection>,
}

impl Routes {
    pub fn add(
        &self,
        iroh: &iroh::Endpoint,
        alpn: &[u8],
        connections_max: usize,
        admits: Option<Admits>,
        window_bytes: u32,
    ) -> Listener {
        let (listener, connections) = mpsc::channel(connections_max);
        let places = Arc::new(Semaphore::new(connections_max));
        let mut routes = self.by_alpn.lock().unwrap();
        routes.insert(alpn.to_vec(), Arc::new(Route { admits, window_bytes, places, listener }));
        iroh.set_alpns(routes.keys().cloned().collect());
        Listener(connections)
    }

    /// Hands a connection to its listener, and returns the place that it takes up there.
    fn deliver(&self, connection: Connection) -> Option<OwnedSemaphorePermit> {
        let route = self.by_alpn.lock().unwrap().get(connection.quic.alpn())?.clone();
        if route.admits.as_ref().is_some_and(|admits| !admits(connection.remote())) {
            connection.close("this node does not know your key");
            return None;
        }
        let Ok(place) = route.places.clone().try_acquire_owned() else {
            connection.close("this node has too many connections");
            return None;
        };
        connection.set_receive_window(route.window_bytes);
        route.listener.try_send(connection).ok().map(|()| place)
    }
}

pub(crate) async fn accept(
    iroh: iroh::Endpoint,
    mut handshakes: HandshakeLimiter,
    routes: Arc<Routes>,
    open: Arc<OpenConnections>,
) {
    while let Some(incoming) = iroh.accept().await {
        match handshakes.decide(origin_of(incoming.remote_addr()), incoming.remote_addr_validated()) {
            HandshakeDecision::Accept(origin) => {
                handshakes.spawn(origin, admit(incoming, routes.clone(), open.clone()))
            }
            HandshakeDecision::Retry => drop(tokio::spawn(challenge(incoming))),
            HandshakeDecision::Ignore => {
                routes.dials_ignored.fetch_add(1, Relaxed);
                incoming.ignore();
            }
        }
    }
    routes.by_alpn.lock().unwrap().clear();
}

async fn challenge(incoming: Incoming) {
    tokio::time::sleep(COPIES_WAIT).await;
    let _ = incoming.retry();
}

async fn admit(incoming: Incoming, routes: Arc<Routes>, open: Arc<OpenConnections>) {
    let Ok(Ok(connection)) = tokio::time::timeout(HANDSHAKE_TIMEOUT, incoming).await else { return };
    let connection = Connection::new(connection);
    let closed = open.track(&connection);
    let place = routes.deliver(connection);
    tokio::spawn(async move {
        closed.await;
        drop(place);
    });
}
