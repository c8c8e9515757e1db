//! What an endpoint really sends and receives, as a router would count it.
//!
//! iroh counts the bytes of every datagram, whatever it is for. The headers around them are added here, once a
//! second, because the datagrams sent are counted only connection by connection.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_limits::{LinkDirection, RateLimiter, WireBytes, WireCounter};
use iroh::metrics::SocketMetrics;
use tokio_util::task::AbortOnDropHandle;

use crate::stale_path::OpenConnections;

const HEADER_COUNT_PERIOD: Duration = Duration::from_secs(1);
/// Ethernet, IP and UDP.
const IPV4_HEADER_BYTES: u64 = 14 + 20 + 8;
const IPV6_HEADER_BYTES: u64 = 14 + 40 + 8;
/// Ethernet, IP, TCP, TLS, WebSocket and the relay's own frame.
const RELAY_HEADER_BYTES: u64 = 14 + 20 + 32 + 22 + 8 + 34;
/// At a home's rates segments come one by one, and TCP acknowledges nearly each with a packet of its own.
const RELAY_ACK_BYTES: u64 = 14 + 20 + 32;

/// Counts all that an endpoint sends and receives, and holds it to the endpoint's rate limits.
pub struct TrafficMeter {
    /// The upload limit. Streams that pass through it make room for all else that is sent.
    pub up: RateLimiter,
    /// The download limit, likewise.
    pub down: RateLimiter,
    counters: Arc<TrafficCounters>,
    _counting: AbortOnDropHandle<()>,
}

struct TrafficCounters {
    socket: Arc<SocketMetrics>,
    /// What the node's other sockets have counted.
    others: Arc<WireBytes>,
    headers_sent: AtomicU64,
    headers_received: AtomicU64,
}

/// One direction's totals so far.
#[derive(Clone, Copy, Default)]
struct Totals {
    datagrams: u64,
    /// Over IPv4, IPv6 and the relay.
    bytes: [u64; 3],
}

impl TrafficMeter {
    pub(crate) fn new(
        socket: Arc<SocketMetrics>,
        open: Arc<OpenConnections>,
        others: Arc<WireBytes>,
        up: Option<u64>,
        down: Option<u64>,
    ) -> Self {
        let counters =
            Arc::new(TrafficCounters { socket, others, headers_sent: 0.into(), headers_received: 0.into() });
        let limiter = |rate, direction| {
            let counters = counters.clone();
            RateLimiter::metered(
                rate,
                WireCounter { direction, read: Box::new(move || counters.total(direction)) },
            )
        };
        let (up, down) = (limiter(up, LinkDirection::Up), limiter(down, LinkDirection::Down));
        let counting = tokio::spawn(counters.clone().count_headers(open, up.clone(), down.clone()));
        Self { up, down, counters, _counting: AbortOnDropHandle::new(counting) }
    }

    /// All bytes sent so far, with the headers of their packets.
    pub fn sent_bytes(&self) -> u64 {
        self.counters.total(LinkDirection::Up)
    }

    /// All bytes received so far, with the headers of their packets.
    pub fn received_bytes(&self) -> u64 {
        self.counters.total(LinkDirection::Down)
    }
}

impl TrafficCounters {
    fn bytes(&self, direction: LinkDirection) -> [u64; 3] {
        let socket = &self.socket;
        match direction {
            LinkDirection::Up => [&socket.send_ipv4, &socket.send_ipv6, &socket.send_relay],
            LinkDirection::Down => [&socket.recv_data_ipv4, &socket.recv_data_ipv6, &socket.recv_data_relay],
        }
        .map(|counter| counter.get())
    }

    fn total(&self, direction: LinkDirection) -> u64 {
        let rest = match direction {
            LinkDirection::Up => self.headers_sent.load(Relaxed) + self.others.sent(),
            LinkDirection::Down => self.headers_received.load(Relaxed) + self.others.received(),
        };
        self.bytes(direction).iter().sum::<u64>() + rest
    }

    async fn count_headers(self: Arc<Self>, open: Arc<OpenConnections>, up: RateLimiter, down: RateLimiter) {
        let (mut sent, mut received) = (Totals::default(), Totals::default());
        loop {
            tokio::time::sleep(HEADER_COUNT_PERIOD).await;
            let out = sent.advance(open.datagrams_sent(), self.bytes(LinkDirection::Up));
            let back = received.advance(self.socket.recv_datagrams.get(), self.bytes(LinkDirection::Down));
            self.headers_sent.fetch_add(header_bytes(out, back), Relaxed);
            self.headers_received.fetch_add(header_bytes(back, out), Relaxed);
            tokio::join!(up.settle(), down.settle());
        }
    }
}

impl Totals {
    /// Moves on to these totals, and shares out the new datagrams among the three paths by their new bytes.
    fn advance(&mut self, datagrams: u64, bytes: [u64; 3]) -> [u64; 3] {
        // A connection that is just closing is missing from the count for a moment.
        let now = Self { datagrams: datagrams.max(self.datagrams), bytes };
        let before = std::mem::replace(self, now);
        let new_bytes = [0, 1, 2].map(|path| now.bytes[path] - before.bytes[path]);
        let all_bytes = new_bytes.iter().sum::<u64>().max(1) as f64;
        new_bytes.map(|bytes| ((now.datagrams - before.datagrams) as f64 * bytes as f64 / all_bytes) as u64)
    }
}

/// The headers of one direction's datagrams, and the TCP acknowledgements of those relayed the other way.
fn header_bytes([ipv4, ipv6, relayed]: [u64; 3], [.., relayed_back]: [u64; 3]) -> u64 {
    ipv4 * IPV4_HEADER_BYTES
        + ipv6 * IPV6_HEADER_BYTES
        + relayed * RELAY_HEADER_BYTES
        + relayed_back * RELAY_ACK_BYTES
}
