//! Accepting connections.
//!
//! A dial is ignored unless its connection id holds the token that this worker sent to the same address, in answer to a
//! knock. So a forged dial costs no cryptography and draws no reply, and a port scan finds nothing. It is QUIC's address
//! validation (RFC 9000, 8.1), in a round trip that punching a hole takes anyway.
//!
//! A worker that begins more handshakes than it can finish spends its CPU on callers who have already given up. So
//! handshakes run in a [`ConnectionLimiter`], and a dial that finds no slot is ignored too. Its caller repeats it. So is one for
//! which the [`Census`] has no room.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use assay_limits::ConnectionLimiter;
use quinn::{Incoming, ServerConfig};
use tokio::{sync::mpsc, task::JoinSet, time::timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Connection,
    census::Census,
    junk::JunkMeter,
    params::HANDSHAKE_TIMEOUT,
    rendezvous::Rendezvous,
    slots::{FULL, Slots},
};

/// All 2,000 reducers may dial a new mapper together. At 1,300 handshakes a CPU-second, that is under two seconds.
pub(crate) const HANDSHAKES_MAX: usize = 2048;

/// The connections that other workers dial.
pub struct Listener {
    connections: mpsc::Receiver<Connection>,
    dials_ignored: Arc<AtomicU64>,
    _accepting: AbortOnDropHandle<()>,
}

impl Listener {
    /// Without `quic`, nothing ever arrives.
    pub(crate) fn new(
        quic: Option<(quinn::Endpoint, Arc<Rendezvous>)>,
        config: ServerConfig,
        handshakes_max: usize,
        connections_max: usize,
    ) -> Self {
        let ((deliver, connections), dials_ignored) =
            (mpsc::channel(connections_max), Arc::<AtomicU64>::default());
        let (slots, ignored) = (Slots::new(connections_max), dials_ignored.clone());
        let accepting = tokio::spawn(async move {
            let Some((quic, rendezvous)) = quic else { return std::future::pending().await };
            let mut handshakes = ConnectionLimiter::new(handshakes_max);
            let census = Census::new(config, handshakes_max + connections_max, connections_max);
            while let Some(dial) = quic.accept().await {
                let origin = dial.remote_address().ip().into();
                if rendezvous.is_expected(dial.remote_address(), &dial.orig_dst_cid())
                    && handshakes.has_room_for(origin)
                    && let Some(config) = census.admit(origin)
                {
                    let junk = rendezvous.socket.junk.clone();
                    handshakes.spawn(origin, shake_hands(dial, config, slots.clone(), junk, deliver.clone()));
                } else {
                    ignored.fetch_add(1, Relaxed);
                    dial.ignore();
                }
            }
        });
        Self { connections, dials_ignored, _accepting: AbortOnDropHandle::new(accepting) }
    }

    /// Waits for the next connection, or returns `None` once the endpoint has closed. It is cancel-safe.
    pub async fn accept(&mut self) -> Option<Connection> {
        self.connections.recv().await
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

    /// How many first packets of a dial had no token, or found no slot. It rises only under attack or overload.
    pub fn dials_ignored(&self) -> u64 {
        self.dials_ignored.load(Relaxed)
    }
}

async fn shake_hands(
    dial: Incoming,
    config: Arc<ServerConfig>,
    slots: Arc<Slots>,
    junk: Arc<JunkMeter>,
    deliver: mpsc::Sender<Connection>,
) {
    let Ok(dial) = dial.accept_with(config) else { return };
    let Ok(Ok(quic)) = timeout(HANDSHAKE_TIMEOUT, dial).await else { return };
    let Some(slot) = slots.take(&quic) else {
        return quic.close(0u32.into(), FULL);
    };
    if let Some(connection) = Connection::new(quic, junk, Some(slot)) {
        let _ = deliver.try_send(connection);
    }
}
