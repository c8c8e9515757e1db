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

use iroh::metrics::SocketMetrics;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Limiter,
    limiter::{Direction, Meter},
    stale_path::OpenConnections,
};

const TALLY_PERIOD: Duration = Duration::from_secs(1);
/// Ethernet, IP and UDP.
const IPV4_HEADER_BYTES: u64 = 14 + 20 + 8;
const IPV6_HEADER_BYTES: u64 = 14 + 40 + 8;
/// Ethernet, IP, TCP, TLS, WebSocket and the relay's own frame.
const RELAY_HEADER_BYTES: u64 = 14 + 20 + 32 + 22 + 8 + 34;
/// At a home's rates segments come one by one, and TCP acknowledges nearly each with a packet of its own.
const RELAY_ACK_BYTES: u64 = 14 + 20 + 32;

/// An endpoint's rate limits, which hold for all that it puts on the wire or is sent.
pub struct Wire {
    pub up: Limiter,
    pub down: Limiter,
    counters: Arc<Counters>,
    _tallying: AbortOnDropHandle<()>,
}

struct Counters {
    socket: Arc<SocketMetrics>,
    headers_sent: AtomicU64,
    headers_received: AtomicU64,
}

/// One direction's totals so far.
#[derive(Clone, Copy, Default)]
struct Reading {
    datagrams: u64,
    /// Over IPv4, IPv6 and the relay.
    bytes: [u64; 3],
}

impl Wire {
    pub(crate) fn new(
        socket: Arc<SocketMetrics>,
        open: Arc<OpenConnections>,
        up: Option<u64>,
        down: Option<u64>,
    ) -> Self {
        let counters = Arc::new(Counters { socket, headers_sent: 0.into(), headers_received: 0.into() });
        let limiter = |rate, direction| {
            let counters = counters.clone();
            Limiter::metered(rate, Meter { direction, read: Box::new(move || counters.total(direction)) })
        };
        let (up, down) = (limiter(up, Direction::Up), limiter(down, Direction::Down));
        let tallying = tokio::spawn(counters.clone().tally(open, up.clone(), down.clone()));
        Self { up, down, counters, _tallying: AbortOnDropHandle::new(tallying) }
    }

    pub fn sent_bytes(&self) -> u64 {
        self.counters.total(Direction::Up)
    }

    pub fn received_bytes(&self) -> u64 {
        self.counters.total(Direction::Down)
    }
}

impl Counters {
    fn bytes(&self, direction: Direction) -> [u64; 3] {
        let socket = &self.socket;
        match direction {
            Direction::Up => [&socket.send_ipv4, &socket.send_ipv6, &socket.send_relay],
            Direction::Down => [&socket.recv_data_ipv4, &socket.recv_data_ipv6, &socket.recv_data_relay],
        }
        .map(|counter| counter.get())
    }

    fn total(&self, direction: Direction) -> u64 {
        let headers = if direction == Direction::Up { &self.headers_sent } else { &self.headers_received };
        self.bytes(direction).iter().sum::<u64>() + headers.load(Relaxed)
    }

    async fn tally(self: Arc<Self>, open: Arc<OpenConnections>, up: Limiter, down: Limiter) {
        let (mut sent, mut received) = (Reading::default(), Reading::default());
        loop {
            tokio::time::sleep(TALLY_PERIOD).await;
            let out = sent.advance(open.datagrams_sent(), self.bytes(Direction::Up));
            let back = received.advance(self.socket.recv_datagrams.get(), self.bytes(Direction::Down));
            self.headers_sent.fetch_add(header_bytes(out, back), Relaxed);
            self.headers_received.fetch_add(header_bytes(back, out), Relaxed);
            tokio::join!(up.settle(), down.settle());
        }
    }
}

impl Reading {
    /// Moves on to these totals, and shares out the new datagrams among the three ways by their new bytes.
    fn advance(&mut self, datagrams: u64, bytes: [u64; 3]) -> [u64; 3] {
        // A connection that is just closing is missing from the count for a moment.
        let now = Self { datagrams: datagrams.max(self.datagrams), bytes };
        let before = std::mem::replace(self, now);
        let new_bytes = [0, 1, 2].map(|way| now.bytes[way] - before.bytes[way]);
        let all_bytes = new_bytes.iter().sum::<u64>().max(1) as f64;
        new_bytes.map(|bytes| ((now.datagrams - before.datagrams) as f64 * bytes as f64 / all_bytes) as u64)
    }
}

fn header_bytes([ipv4, ipv6, relayed]: [u64; 3], [.., relayed_back]: [u64; 3]) -> u64 {
    ipv4 * IPV4_HEADER_BYTES
        + ipv6 * IPV6_HEADER_BYTES
        + relayed * RELAY_HEADER_BYTES
        + relayed_back * RELAY_ACK_BYTES
}
