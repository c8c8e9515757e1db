//! How large QUIC's packets are.
//!
//! A packet costs about the same CPU whatever its size, so large ones save most of a shuffle's cost on a network with jumbo frames. A
//! connection uses the smaller of its two ends' sizes from its first byte. So nothing is probed, and a home neither sends nor is sent a
//! large packet. If the path between drops them, QUIC notices within a few round trips, and goes on with small ones. See
//! journal/large-packets.md.

use std::net::SocketAddr;

/// Every path carries this. Those of Ethernet's usual size would save 1%, and many home lines drop them.
const SMALL_BYTES: u16 = 1200;
/// quinn fails on packets of 16 KiB.
const LARGE_BYTES: std::ops::RangeInclusive<u64> = 4000..=16_000;
/// IPv6 and UDP.
const HEADER_BYTES: u64 = 48;
/// Under an upload limit, a packet takes at most 5 ms of it, since the owner's own packets wait behind it.
const PACKETS_PER_SECOND_MIN: u64 = 200;
/// The most that the system sends or receives in one call.
const BATCH_BYTES_MAX: usize = 65_000;

/// The most that one of an endpoint's UDP packets carries. The default suits any network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PacketSize(u16);

impl Default for PacketSize {
    fn default() -> Self {
        Self(SMALL_BYTES)
    }
}

impl PacketSize {
    /// For the interface by which this machine reaches `server`, under an upload limit in bytes a second. Nothing is sent.
    pub fn towards(server: SocketAddr, upload_limit: Option<u64>) -> Self {
        let bytes = (route_mtu(server).unwrap_or(0).saturating_sub(HEADER_BYTES))
            .min(upload_limit.unwrap_or(u64::MAX) / PACKETS_PER_SECOND_MIN)
            .min(*LARGE_BYTES.end());
        if LARGE_BYTES.contains(&bytes) { Self(bytes as u16) } else { Self::default() }
    }

    /// In bytes.
    pub fn bytes(self) -> u16 {
        self.0
    }

    pub(crate) fn is_large(self) -> bool {
        self != Self::default()
    }

    /// How many fit in one call to the system.
    pub(crate) fn per_batch(self) -> usize {
        BATCH_BYTES_MAX / usize::from(self.0)
    }
}

#[cfg(target_os = "linux")]
fn route_mtu(to: SocketAddr) -> Option<u64> {
    use rustix::net::sockopt::{ip_mtu, ipv6_mtu};
    let socket = socket2::Socket::new(socket2::Domain::for_address(to), socket2::Type::DGRAM, None).ok()?;
    socket.connect(&to.into()).ok()?;
    let mtu = if to.is_ipv4() { ip_mtu(&socket) } else { ipv6_mtu(&socket) };
    mtu.ok().map(u64::from)
}

#[cfg(not(target_os = "linux"))]
fn route_mtu(_: SocketAddr) -> Option<u64> {
    None
}
