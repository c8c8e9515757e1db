//! A worker's one UDP socket, which QUIC shares with the signals, and the count of all that crosses it.

pub(crate) mod quic;

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    sync::{Arc, RwLock},
    time::Duration,
};

use assay_limits::WireBytes;
use quinn::{AsyncUdpSocket, Runtime, TokioRuntime, udp::RecvMeta};
use socket2::SockRef;
use tokio::time::Instant;

use crate::{junk::JunkMeter, signal::Signal};

/// Enough for the first packets of 2,000 dials. The system may allow less.
const BUFFER_BYTES: usize = 4 << 20;
/// Ethernet, IP and UDP.
const IPV4_HEADER_BYTES: usize = 14 + 20 + 8;
const IPV6_HEADER_BYTES: usize = 14 + 40 + 8;

pub(crate) fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address).map_err(|why| {
        io::Error::new(
            why.kind(),
            format!("cannot use the UDP address {address}: {why}. Is another node running there?"),
        )
    })?;
    let _ = SockRef::from(&socket).set_recv_buffer_size(BUFFER_BYTES);
    let _ = SockRef::from(&socket).set_send_buffer_size(BUFFER_BYTES);
    Ok(socket)
}

/// The datagrams in one receive buffer. The system may have joined several from the same sender.
pub(crate) fn datagrams<'a>(buffer: &'a [u8], meta: &RecvMeta) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    buffer[..meta.len.min(buffer.len())].chunks(meta.stride.max(1))
}

/// The socket's sending side.
#[derive(Debug)]
pub(crate) struct Socket {
    quic: Arc<dyn AsyncUdpSocket>,
    /// The same socket. A hop limit can portably be set only for a whole socket, so that takes this lock for writing.
    plain: RwLock<UdpSocket>,
    pub address: SocketAddr,
    wire: Arc<WireBytes>,
    pub junk: Arc<JunkMeter>,
}

impl Socket {
    pub fn bind(address: SocketAddr, wire: Arc<WireBytes>) -> io::Result<Self> {
        let plain = bind(address)?;
        let quic = TokioRuntime.wrap_udp_socket(plain.try_clone()?).map_err(|why| {
            let advice = "With --relay-only, a worker needs no UDP";
            io::Error::new(
                why.kind(),
                format!("this system lacks a socket option that QUIC needs: {why}. {advice}"),
            )
        })?;
        let address = plain.local_addr()?;
        plain.set_nonblocking(true)?;
        Ok(Self { quic, plain: plain.into(), address, wire, junk: Arc::default() })
    }

    /// A signal that cannot be sent is as one that was lost.
    pub fn send(&self, to: SocketAddr, signal: Signal) {
        self.send_on(&self.plain.read().unwrap(), to, signal);
    }

    /// Sends a signal that only `hops` routers will see.
    pub fn send_nearby(&self, to: SocketAddr, signal: Signal, hops: u32) {
        #[allow(clippy::readonly_write_lock, reason = "it keeps other packets from leaving with this limit")]
        let plain = self.plain.write().unwrap();
        let options = SockRef::from(&*plain);
        let set =
            |hops| if to.is_ipv4() { options.set_ttl_v4(hops) } else { options.set_unicast_hops_v6(hops) };
        let Ok(usual) = (if to.is_ipv4() { options.ttl_v4() } else { options.unicast_hops_v6() }) else {
            return;
        };
        let _ = set(hops);
        self.send_on(&plain, to, signal);
        let _ = set(usual);
    }

    /// When the datagram that was last read arrived.
    pub fn last_arrival(&self) -> Instant {
        let (waited, now) = (time_since_arrival(&self.plain.read().unwrap()), Instant::now());
        now.checked_sub(waited).unwrap_or(now)
    }

    fn send_on(&self, plain: &UdpSocket, to: SocketAddr, signal: Signal) {
        if let Ok(bytes) = plain.send_to(&signal.encode(), to) {
            self.wire.add(self.with_headers(bytes, bytes), 0);
        }
    }

    /// What a router counts for these bytes, in datagrams of that length.
    fn with_headers(&self, bytes: usize, datagram_bytes: usize) -> u64 {
        let header_bytes = if self.address.is_ipv4() { IPV4_HEADER_BYTES } else { IPV6_HEADER_BYTES };
        (bytes + bytes.div_ceil(datagram_bytes.max(1)).max(1) * header_bytes) as u64
    }
}

/// How long ago the datagram that was last read from this socket arrived. Without it, a busy CPU would be taken for a
/// queue on the line. Only Linux tells, and only from the first call on.
pub(crate) fn time_since_arrival(_socket: &UdpSocket) -> Duration {
    #[cfg(target_os = "linux")]
    if let Some(arrived) = crate::arrival::of_last_datagram(_socket) {
        return arrived.elapsed().unwrap_or_default();
    }
    Duration::ZERO
}
