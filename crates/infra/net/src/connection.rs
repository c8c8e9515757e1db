//! One connection, and the streams on it.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use assay_commitment::NodeId;
use iroh::{
    TransportAddr,
    endpoint::{RecvStream, SendStream},
};
use tokio::sync::watch;

use crate::Error;

/// The flow-control window of one stream. 2 MiB in flight fills 100 Mbit/s at a round trip of 160 ms.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// The flow-control window of a whole connection: all that a peer can make us buffer, or that we buffer for it.
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// A peer has two seconds in all to acknowledge a probe. They are counted in short steps, so that if our own process is
/// paused for a while, the pause uses up only one step.
const LIVENESS_CHECKS: u32 = 20;
const LIVENESS_CHECK_PERIOD: Duration = Duration::from_millis(100);

/// A connection to a peer that has proven its key. It closes when its last clone and stream are dropped.
#[derive(Clone, Debug)]
pub struct Connection {
    pub(crate) quic: iroh::endpoint::Connection,
    pub(crate) accounted: Arc<Accounted>,
    /// Tells a [`TwoWay`](crate::TwoWay) that this clone still exists.
    pub(crate) _in_use: Option<watch::Receiver<()>>,
}

/// The bytes that the application accounts for. The clones of a connection share it.
#[derive(Debug, Default)]
pub(crate) struct Accounted {
    pub read: AtomicU64,
    pub expected: AtomicU64,
}

impl Connection {
    pub(crate) fn new(quic: iroh::endpoint::Connection) -> Self {
        Self { quic, accounted: Arc::default(), _in_use: None }
    }

    /// The peer's public key, which it proved in the handshake.
    pub fn remote(&self) -> NodeId {
        NodeId::from_bytes(*self.quic.remote_id().as_bytes())
    }

    /// Opens a stream. The peer learns of it with the first bytes written.
    pub async fn open(&self) -> Result<(SendStream, RecvStream), Error> {
        Ok(self.quic.open_bi().await.map_err(io::Error::from)?)
    }

    /// Waits for the next stream that the peer opens.
    pub async fn accept(&self) -> Result<(SendStream, RecvStream), Error> {
        Ok(self.quic.accept_bi().await.map_err(io::Error::from)?)
    }

    /// Bounds what the peer may send ahead of our reading. A smaller window takes effect only once the peer has used up
    /// the one that it was already given.
    pub fn set_receive_window(&self, bytes: u32) {
        self.quic.set_receive_window(bytes.into());
    }

    /// Whether one of its open paths goes through the relay, in use or as a backup.
    #[cfg(feature = "testing")]
    pub fn has_relay_path(&self) -> bool {
        self.quic.paths().iter().any(|path| path.is_relay())
    }

    /// Whether any of the connection's paths goes to one of these addresses.
    pub(crate) fn leads_to(&self, addresses: &[SocketAddr]) -> bool {
        let is_listed = |at: &TransportAddr| matches!(at, TransportAddr::Ip(at) if addresses.contains(at));
        self.quic.paths().iter().any(|path| is_listed(path.remote_addr()))
    }

    /// Closes at once. Whatever is not yet delivered is lost.
    pub fn close(&self, reason: &str) {
        self.quic.close(0u32.into(), reason.as_bytes());
    }

    /// Probes the peer, and closes the connection if no packet comes back within two seconds.
    ///
    /// A restarted peer ignores its old connections, and QUIC alone takes half a minute to give up on one. A live peer
    /// acknowledges a packet however busy its application is. The probe can be sent only once on each connection.
    pub(crate) async fn close_if_unresponsive(self) {
        let received = || self.quic.stats().udp_rx.datagrams;
        let before = received();
        // iroh has no ping, but a new stream limit is announced in a frame that must be acknowledged.
        self.quic.set_max_concurrent_uni_streams(1u32.into());
        for _ in 0..LIVENESS_CHECKS {
            tokio::time::sleep(LIVENESS_CHECK_PERIOD).await;
            if received() > before {
                return;
            }
        }
        self.close("the peer acknowledges nothing");
    }

    /// Whether either end has closed the connection, or it has timed out.
    pub fn is_closed(&self) -> bool {
        self.quic.close_reason().is_some()
    }

    /// Waits until [`is_closed`](Self::is_closed).
    pub async fn closed(&self) {
        self.quic.closed().await;
    }
}

impl PartialEq for Connection {
    fn eq(&self, other: &Self) -> bool {
        self.quic.stable_id() == other.quic.stable_id()
    }
}
