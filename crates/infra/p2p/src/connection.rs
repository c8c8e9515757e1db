//! One connection, and the streams on it.

use std::{
    io,
    sync::{Arc, Mutex, OnceLock},
};

use assay_commitment::NodeId;
use assay_https::tls::node_of;
use quinn::{RecvStream, SendStream, VarInt, rustls::pki_types::CertificateDer};

use crate::{
    junk::{JunkMeter, Wanted},
    quic::{REPLIES_WINDOW_BYTES, REQUESTS_WINDOW_BYTES, SEND_WINDOW_BYTES},
    slots::Slot,
};

/// A connection to a worker that has proven its key. Either end can open streams. It closes when its last
/// clone and stream are dropped.
#[derive(Clone, Debug)]
pub struct Connection {
    quic: quinn::Connection,
    shared: Arc<Shared>,
}

/// What the clones of a connection share.
#[derive(Debug)]
struct Shared {
    remote: NodeId,
    send_window_bytes: Mutex<u64>,
    /// Its place among the listener's connections.
    slot: Option<Slot>,
    junk: Arc<JunkMeter>,
    wanted: OnceLock<Wanted>,
}

impl Connection {
    pub(crate) fn new(quic: quinn::Connection, junk: Arc<JunkMeter>, slot: Option<Slot>) -> Option<Self> {
        let remote = node_of(quic.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?.first()?)?;
        Some(Self {
            quic,
            shared: Arc::new(Shared {
                remote,
                send_window_bytes: SEND_WINDOW_BYTES.into(),
                slot,
                junk,
                wanted: OnceLock::new(),
            }),
        })
    }

    /// Says that the caller has shown its right to call. Until then, it may lose its connection to another caller, and
    /// what it sends counts as [junk](crate::Endpoint::take_junk_bytes).
    pub fn vouch(&self) {
        self.shared.wanted.get_or_init(|| {
            self.shared.slot.iter().for_each(Slot::keep);
            self.shared.junk.want(self.quic.remote_address())
        });
    }

    /// Whether it has been [vouched for](Self::vouch). One that we dialled always has.
    pub fn is_vouched_for(&self) -> bool {
        self.shared.wanted.get().is_some()
    }

    /// The peer's public key, which it proved in the handshake.
    pub fn remote(&self) -> NodeId {
        self.shared.remote
    }

    /// Opens a stream. The peer learns of it with the first bytes written, which overtake our replies to it.
    pub async fn open(&self) -> io::Result<(SendStream, RecvStream)> {
        let (send, receive) = self.quic.open_bi().await?;
        send.set_priority(1)?;
        Ok((send, receive))
    }

    /// Waits for the next stream that the peer opens.
    pub async fn accept(&self) -> io::Result<(SendStream, RecvStream)> {
        Ok(self.quic.accept_bi().await?)
    }

    /// Lets the peer send about this many bytes of replies ahead of our reading, from now on. Returns how many exactly.
    pub fn widen_receive_window(&self, bytes: u64) -> u64 {
        let bytes = bytes.clamp(*REPLIES_WINDOW_BYTES.start(), *REPLIES_WINDOW_BYTES.end());
        self.quic.set_receive_window(VarInt::from_u32((REQUESTS_WINDOW_BYTES + bytes) as u32));
        bytes
    }

    /// Lets this many more bytes wait for the peer's acknowledgement, for as long as the result lives. The window is small
    /// at first, so that thousands of connections can be open.
    pub fn widen_send_window(&self, bytes: usize) -> WiderWindow {
        self.change_send_window(|window| window + bytes as u64);
        WiderWindow { connection: self.clone(), bytes }
    }

    fn change_send_window(&self, change: impl FnOnce(u64) -> u64) {
        let mut window = self.shared.send_window_bytes.lock().unwrap();
        *window = change(*window);
        self.quic.set_send_window(*window);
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

/// See [`Connection::widen_send_window`].
pub struct WiderWindow {
    connection: Connection,
    bytes: usize,
}

impl Drop for WiderWindow {
    fn drop(&mut self) {
        self.connection.change_send_window(|window| window - self.bytes as u64);
    }
}

impl PartialEq for Connection {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }
}
