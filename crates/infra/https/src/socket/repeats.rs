//! The bytes that TCP has delivered twice. They cross the owner's line, but no read shows them.
//!
//! A reader that keeps to a limit acknowledges late, and the sender then repeats its last segment. That has been 6% of all
//! traffic. Linux says how many segments have come, but not which were repeats, so those are estimated.

#[cfg(target_os = "linux")]
use std::os::fd::AsRawFd;

#[cfg(target_os = "linux")]
use libc::{IPPROTO_TCP, TCP_INFO, getsockopt, socklen_t, tcp_info};
use tokio::net::TcpStream;

/// The kernel's count of what one socket has received.
#[derive(Clone, Copy, Default)]
pub(super) struct Arrivals {
    /// Each byte of the stream counts once.
    bytes: u64,
    /// All that had data, new or not. It wraps around.
    segments: u32,
    /// The same with bare acknowledgements.
    packets: u32,
    full_segment_bytes: u64,
}

/// What has come between two counts, beside the stream's own bytes.
#[derive(Clone, Copy)]
pub(super) struct Overhead {
    pub packets: u32,
    pub repeated_bytes: usize,
}

impl Arrivals {
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "neither socket2 nor rustix has TCP_INFO")]
    pub fn at(socket: &TcpStream) -> Option<Self> {
        let socket = socket.as_raw_fd();
        // SAFETY: it consists of integers.
        let mut info: tcp_info = unsafe { std::mem::zeroed() };
        let (place, mut length) = ((&raw mut info).cast(), size_of::<tcp_info>() as socklen_t);
        // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes.
        let is_known = unsafe { getsockopt(socket, IPPROTO_TCP, TCP_INFO, place, &raw mut length) } == 0;
        // An old kernel leaves the counts at zero.
        (is_known && info.tcpi_segs_in > 0).then_some(Self {
            bytes: info.tcpi_bytes_received,
            segments: info.tcpi_data_segs_in,
            packets: info.tcpi_segs_in,
            full_segment_bytes: info.tcpi_rcv_mss.into(),
        })
    }

    #[cfg(not(target_os = "linux"))]
    pub fn at(_: &TcpStream) -> Option<Self> {
        None
    }
}

/// Follows one socket's [`Arrivals`].
#[derive(Default)]
pub(super) struct Repeats(Arrivals);

impl Repeats {
    /// The overhead since the last call. Segments beyond those that the new bytes needed may only have been short,
    /// or out of order. So they are taken for repeats, of the mean size, only while unread bytes make the acknowledgements late.
    pub fn advance(&mut self, now: Arrivals, has_backlog: bool) -> Overhead {
        let before = std::mem::replace(&mut self.0, now);
        let needed = now.bytes.saturating_sub(before.bytes).div_ceil(now.full_segment_bytes.max(1));
        let surplus = u64::from(now.segments.wrapping_sub(before.segments)).saturating_sub(needed);
        let mean_bytes = (now.bytes / u64::from(now.segments.max(1))).min(now.full_segment_bytes);
        let repeated_bytes = if has_backlog { (surplus * mean_bytes) as usize } else { 0 };
        Overhead { packets: now.packets.wrapping_sub(before.packets), repeated_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_that_comes_twice_counts_twice_and_short_messages_do_not() {
        let arrivals =
            |bytes, segments| Arrivals { bytes, segments, packets: segments, full_segment_bytes: 1000 };
        let mut download = Repeats::default();
        assert_eq!(download.advance(arrivals(90_000, 90), true).repeated_bytes, 0);
        assert_eq!(download.advance(arrivals(99_000, 100), true).repeated_bytes, 990);
        assert_eq!(download.advance(arrivals(99_001, 101), true).repeated_bytes, 0);
        assert_eq!(download.advance(arrivals(99_091, 104), false).repeated_bytes, 0);
    }
}
