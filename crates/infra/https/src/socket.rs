//! The TCP socket under a node's connection: how it is tuned, and what it counts.

mod repeats;

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use assay_limits::WireBytes;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
};

use self::repeats::{Arrivals, Repeats};
use crate::params::DEAD_AFTER;

/// What one segment carries on an Ethernet path, and the Ethernet, IP and TCP headers around it.
const SEGMENT_BYTES: usize = 1448;
const HEADER_BYTES: u64 = 14 + 20 + 32;
/// Linux checks its bound on unsent bytes only when it begins a new buffer, and those have 64 KiB. So each write ends one.
#[cfg(target_os = "linux")]
const SEND_FLAGS: i32 = libc::MSG_EOR | libc::MSG_NOSIGNAL;
#[cfg(not(target_os = "linux"))]
const SEND_FLAGS: i32 = 0;

/// Sets the options that every connection between nodes has.
pub(crate) fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(DEAD_AFTER))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(DEAD_AFTER).with_interval(DEAD_AFTER / 6))
}

/// A socket that adds its traffic to a count, as a router would see it.
///
/// No portable call says how many packets a socket has sent, so the headers are estimated, but for those that Linux receives.
/// At a home's rates segments come one by one, and nearly each draws an acknowledgement of its own.
pub(crate) struct CountedSocket {
    socket: TcpStream,
    wire: Arc<WireBytes>,
    /// Bytes that waited in the kernel at the last read. They have crossed the line, so they are counted already.
    unread_bytes: usize,
    repeats: Repeats,
}

impl CountedSocket {
    pub fn new(socket: TcpStream, wire: Arc<WireBytes>) -> Self {
        Self { socket, wire, unread_bytes: 0, repeats: Repeats::default() }
    }

    /// Counts what has just been written, and all that has arrived since the last call, whether or not it has been read.
    fn count(&mut self, read_bytes: usize, written_bytes: usize) {
        let unread_bytes = unread_bytes(&self.socket);
        let counted_bytes = std::mem::replace(&mut self.unread_bytes, unread_bytes);
        let has_backlog = counted_bytes + unread_bytes > 0;
        let new = Arrivals::at(&self.socket).map(|now| self.repeats.advance(now, has_backlog));
        let bytes =
            (read_bytes + unread_bytes).saturating_sub(counted_bytes) + new.map_or(0, |it| it.repeated_bytes);
        let estimated_headers = headers_of(bytes) + headers_of(written_bytes);
        let headers = new.map_or(estimated_headers, |it| u64::from(it.packets) * HEADER_BYTES);
        self.wire.add(written_bytes as u64 + estimated_headers, bytes as u64 + headers);
    }
}

impl Drop for CountedSocket {
    fn drop(&mut self) {
        self.count(0, 0);
    }
}

fn unread_bytes(_socket: &TcpStream) -> usize {
    #[cfg(unix)]
    return rustix::io::ioctl_fionread(_socket).unwrap_or(0) as usize;
    #[cfg(not(unix))]
    0
}

fn headers_of(bytes: usize) -> u64 {
    bytes.div_ceil(SEGMENT_BYTES) as u64 * HEADER_BYTES
}

impl AsyncRead for CountedSocket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.count(buffer.filled().len() - before, 0);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for CountedSocket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let send = || SockRef::from(&self.socket).send_vectored_with_flags(slices, SEND_FLAGS);
        loop {
            ready!(self.socket.poll_write_ready(cx))?;
            match self.socket.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => {
                    let bytes = written?;
                    self.get_mut().count(0, bytes);
                    return Poll::Ready(Ok(bytes));
                }
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
