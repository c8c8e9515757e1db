//! Accepting connections, and sorting them by protocol.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commit::NodeId;
use iroh::endpoint::Incoming;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
};

use crate::{Connection, connection::CONNECTION_WINDOW_BYTES, moved::OpenConnections};

/// At about 1,300 handshakes a CPU-second, this is under two seconds of work. More are refused, and dial again.
const HANDSHAKES_MAX: usize = 2048;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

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
pub(crate) struct Routes(Mutex<BTreeMap<Vec<u8>, Arc<Route>>>);

struct Route {
    admits: Option<Admits>,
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
    ) -> Listener {
        let (listener, connections) = mpsc::channel(connections_max);
        let places = Arc::new(Semaphore::new(connections_max));
        let mut routes = self.0.lock().unwrap();
        routes.insert(alpn.to_vec(), Arc::new(Route { admits, places, listener }));
        iroh.set_alpns(routes.keys().cloned().collect());
        Listener(connections)
    }

    /// Hands a connection to its listener, and returns the place that it takes up there.
    fn deliver(&self, connection: Connection) -> Option<OwnedSemaphorePermit> {
        let route = self.0.lock().unwrap().get(connection.quic.alpn())?.clone();
        if let Some(admits) = &route.admits {
            if !admits(connection.remote()) {
                connection.close("this node does not know your key");
                return None;
            }
            connection.set_receive_window(CONNECTION_WINDOW_BYTES);
        }
        let Ok(place) = route.places.clone().try_acquire_owned() else {
            connection.close("this node has too many connections");
            return None;
        };
        route.listener.try_send(connection).ok().map(|()| place)
    }
}

pub(crate) async fn accept(iroh: iroh::Endpoint, routes: Arc<Routes>, open: Arc<OpenConnections>) {
    let handshakes = Arc::new(Semaphore::new(HANDSHAKES_MAX));
    while let Some(incoming) = iroh.accept().await {
        // Under pressure, packets with forged source addresses must not hold the remaining places.
        if handshakes.available_permits() < HANDSHAKES_MAX / 2 && !incoming.remote_addr_validated() {
            let _ = incoming.retry();
            continue;
        }
        match handshakes.clone().try_acquire_owned() {
            Ok(turn) => drop(tokio::spawn(admit(incoming, turn, routes.clone(), open.clone()))),
            Err(_) => incoming.refuse(),
        }
    }
    routes.0.lock().unwrap().clear();
}

async fn admit(
    incoming: Incoming,
    turn: OwnedSemaphorePermit,
    routes: Arc<Routes>,
    open: Arc<OpenConnections>,
) {
    let handshake = Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, incoming));
    let Ok(Ok(connection)) = handshake.await else { return };
    let connection = Connection::new(connection);
    let closed = open.track(&connection);
    let _place = routes.deliver(connection);
    drop((turn, routes));
    closed.await;
}
