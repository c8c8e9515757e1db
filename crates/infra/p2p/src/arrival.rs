//! Linux's record of when a datagram arrived.

use std::{
    net::UdpSocket,
    os::fd::AsRawFd,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

const SIOCGSTAMP_OLD: libc::Ioctl = 0x8906;

/// When the datagram that was last read from this socket arrived.
#[expect(unsafe_code, reason = "QUIC reads the socket, and has no room for a timestamp among its messages")]
pub(crate) fn of_last_datagram(socket: &UdpSocket) -> Option<SystemTime> {
    let mut stamp: [libc::c_long; 2] = [0; 2];
    // SAFETY: the descriptor is open, and the kernel writes two longs, for seconds and microseconds.
    let is_known = unsafe { libc::ioctl(socket.as_raw_fd(), SIOCGSTAMP_OLD, stamp.as_mut_ptr()) } == 0;
    is_known
        .then(|| UNIX_EPOCH + Duration::from_secs(stamp[0] as u64) + Duration::from_micros(stamp[1] as u64))
}
