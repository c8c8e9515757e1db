//! One connection, and the streams on it.

use std::{
    io,
    sync::{Arc, atomic::AtomicU64},
};

use assay_commitment::NodeId;
use assay_https::tls::node_of;
use quinn::{RecvStream, SendStream, rustls::pki_types::CertificateDer};
use tokio::sync::OwnedSemaphorePermit;

/// A connection to a worker that has proven its key. Only the end that dialled can open streams. It closes when its last
/// clone and stream are dropped.
#[derive(Clone, Debug)]
pub struct Connection {
    pub(crate) quic: quinn::Connection,
    pub(crate) shared: Arc<Shared>,
}

/// What the clones of a connection share.
#[derive(Debug)]
pub(crate) struct Shared {
    remote: NodeId,
    /// The bytes that the application accounts for: see `unsolicited`.
    pub read: AtomicU64,
    pub expected: AtomicU64,
    /// Its place among the listener's connections.
    _slot: Option<OwnedSemaphorePermit>,
}

impl Connection {
    pub(crate) fn new(quic: quinn::Connection, _slot: Option<OwnedSemaphorePermit>) -> Option<Self> {
        let remote = node_of(quic.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?.first()?)?;
        Some(Self { quic, shared: Arc::new(Shared { remote, read: 0.into(), expected: 0.into(), _slot }) })
    }

    /// The peer's public key, which it proved in the handshake.
    pub fn remote(&self) -> NodeId {
        self.shared.remote
    }

    /// Opens a stream. The peer learns of it with the first bytes written.
    pub async fn open(&self) -> io::Result<(SendStream, RecvStream)> {
        Ok(self.quic.open_bi().await?)
    }

    /// Waits for the next stream that the peer opens.
    pub async fn accept(&self) -> io::Result<(SendStream, RecvStream)> {
        Ok(self.quic.accept_bi().await?)
    }

    /// Closes at once. Whatever is not yet delivered is lost.
    pub fn close(&self, reason: &str) {
        self.quic.close(0u32.into(), reason.as_bytes());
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
        Arc::ptr_eq(&self.shared, &other.shared)
    }
}
