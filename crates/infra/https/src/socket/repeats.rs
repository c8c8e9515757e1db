//! The bytes that TCP has delivered twice. They cross the owner's line, but no read shows them.
//!
//! A reader that keeps to a limit acknowledges late, and the sender then repeats its last segment. That has been 6% of all
//! traffic. Linux says how many segments have come, but not which were repeats, so those are estimated.

use tokio::net::TcpStream;

/// The kernel's count of what one socket has received.
#[derive(Clone, Copy, Default)]
pub(super) struct Arrivals {
    /// Each byte of the stream counts once.
    bytes: u64,
    /// All that had data, new or not. It wraps around.
    segments: u32,
    full_segment_bytes: u64,
}

impl Arrivals {
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "neither socket2 nor rustix has TCP_INFO")]
    pub fn at(socket: &TcpStream) -> Option<Self> {
        let socket = std::os::fd::AsRawFd::as_raw_fd(socket);
        // SAFETY: it consists of integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let (place, mut length) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as libc::socklen_t);
        // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes.
        let is_known =
            unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length) }
                == 0;
        is_known.then_some(Self {
            bytes: info.tcpi_bytes_received,
            segments: info.tcpi_data_segs_in,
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
    /// The repeated bytes since the last call. Segments beyond those that the new bytes needed may only have been short,
    /// or out of order. So one at most is taken for a repeat, and only while unread bytes make the acknowledgements late.
    pub fn bytes_by(&mut self, now: Arrivals, has_backlog: bool) -> usize {
        let before = std::mem::replace(&mut self.0, now);
        let needed = now.bytes.saturating_sub(before.bytes).div_ceil(now.full_segment_bytes.max(1));
        let has_surplus = u64::from(now.segments.wrapping_sub(before.segments)) > needed;
        let mean_bytes = (now.bytes / u64::from(now.segments.max(1))).min(now.full_segment_bytes);
        if has_surplus && has_backlog { mean_bytes as usize } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_that_comes_twice_counts_twice_and_short_messages_do_not() {
        let arrivals = |bytes, segments| Arrivals { bytes, segments, full_segment_bytes: 1000 };
        let mut download = Repeats::default();
        assert_eq!(download.bytes_by(arrivals(90_000, 90), true), 0);
        assert_eq!(download.bytes_by(arrivals(99_000, 100), true), 990);
        assert_eq!(download.bytes_by(arrivals(99_001, 101), true), 0);
        assert_eq!(download.bytes_by(arrivals(99_091, 104), false), 0);
    }
}
