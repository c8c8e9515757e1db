//! What stands between QUIC and the socket: it hands signals to the rendezvous, and shapes what is sent.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};

use crate::{
    PacketSize,
    rendezvous::Rendezvous,
    shaper::{ShapedPoller, Shaper},
    signal::Signal,
    socket::datagrams,
};

/// The socket as QUIC sees it. QUIC gets the signals too, and drops them as malformed.
#[derive(Debug)]
pub(crate) struct QuicSocket {
    pub rendezvous: Arc<Rendezvous>,
    pub shaper: Arc<Shaper>,
    pub packet_size: PacketSize,
}

impl AsyncUdpSocket for QuicSocket {
    fn poll_recv(
        &self,
        cx: &mut Context,
        buffers: &mut [IoSliceMut],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let socket = &self.rendezvous.socket;
        // Only the last datagram's time of arrival is known, so they are read singly while an answer is awaited.
        let at_once = if self.rendezvous.is_waiting() { 1 } else { buffers.len() };
        let filled = ready!(socket.quic.poll_recv(cx, &mut buffers[..at_once], metas))?;
        for (buffer, meta) in buffers.iter().zip(metas).take(filled) {
            let bytes = socket.with_headers(meta.len, meta.stride);
            socket.wire.add(0, bytes);
            let signals = datagrams(buffer, meta).filter_map(Signal::decode);
            let answers = signals.filter(|&signal| self.rendezvous.receive(meta.addr, signal)).count();
            socket.junk.count(
                meta.addr,
                bytes.saturating_sub(socket.with_headers(meta.stride, meta.stride) * answers as u64),
            );
        }
        Poll::Ready(Ok(filled))
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let (socket, bytes) = (&self.rendezvous.socket, transmit.contents.len());
        let _usual_hop_limit = socket.plain.read().unwrap();
        socket.quic.try_send(transmit)?;
        let sent_bytes = socket.with_headers(bytes, transmit.segment_size.unwrap_or(bytes));
        socket.wire.add(sent_bytes, 0);
        self.shaper.charge(sent_bytes);
        Ok(())
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        let socket = self.rendezvous.socket.quic.clone().create_io_poller();
        Box::pin(ShapedPoller { shaper: self.shaper.clone(), socket, turn: None.into() })
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.rendezvous.socket.address)
    }

    fn max_transmit_segments(&self) -> usize {
        let in_one_turn = self.shaper.turn_bytes().div_ceil(self.packet_size.bytes().into());
        self.rendezvous.socket.quic.max_transmit_segments().min(self.packet_size.per_batch()).min(in_one_turn)
    }

    /// QUIC's buffer has room for this many of the largest packets. It must hold any batch that the system joins, of up to 64 KiB.
    fn max_receive_segments(&self) -> usize {
        self.rendezvous.socket.quic.max_receive_segments().min(self.packet_size.per_batch() + 2)
    }

    fn may_fragment(&self) -> bool {
        self.rendezvous.socket.quic.may_fragment()
    }
}
