//! A runner's open connections with peers, and which to close when they take up too much memory.
//!
//! Nobody is disconnected while there is room. When there is none, the peers that hold the most go first, and no more
//! of them than it takes. That costs an honest peer a dial, and the piece that was under way.

use std::{
    cmp::Reverse,
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_net::{Connection, TwoWay};

use super::buffer_pool::{BufferPool, ConnectionQuota, OWN_BYTES};
use crate::Limits;

/// How often the limits are checked. Unsolicited bytes can pass their bound by what the downlink delivers in this time.
pub const SWEEP_EVERY: Duration = Duration::from_millis(500);
/// A caller has one connection, or two if we dialled each other at once. It may also have older ones that are
/// still finishing, or that it lost in a crash.
const CONNECTIONS_PER_CALLER_MAX: usize = 5;
/// As many as the connection pool keeps for later.
const DIALLED_IDLE_MAX: usize = 256;
/// QUIC's own state: each of 1,500 slow readers took 160 kB, with its buffers.
const CONNECTION_BYTES: u64 = 120_000;

impl Limits {
    /// The most memory that peers can take up, beyond the pieces that we ask them for.
    pub fn peers_bytes_max(&self) -> u64 {
        let connections = (self.connections + DIALLED_IDLE_MAX) as u64;
        self.buffer_bytes + connections * (CONNECTION_BYTES + OWN_BYTES as u64)
    }
}

/// Every open connection of the peer protocol, and the memory that they share.
pub struct PeerConnections {
    /// Oldest first.
    open: Mutex<HashMap<NodeId, Vec<PeerConnection>>>,
    /// Half of [`Limits::buffer_bytes`], for requests and replies. The other half bounds unsolicited bytes.
    pool: BufferPool,
    unsolicited_bytes_max: usize,
    connections_max: usize,
}

#[derive(Clone)]
struct PeerConnection {
    connection: Connection,
    was_dialled: bool,
    quota: Arc<ConnectionQuota>,
}

impl PeerConnections {
    pub fn new(limits: &Limits) -> Self {
        Self {
            open: Mutex::default(),
            pool: BufferPool::new(limits.buffer_bytes / 2),
            unsolicited_bytes_max: usize::try_from(limits.buffer_bytes / 2).unwrap_or(usize::MAX),
            connections_max: limits.connections + DIALLED_IDLE_MAX,
        }
    }

    /// Adds a new connection, and returns its quota.
    pub fn register(&self, TwoWay { connection, was_dialled, .. }: &TwoWay) -> Arc<ConnectionQuota> {
        let (quota, mut connections) = (self.pool.quota(), self.open.lock().unwrap());
        let open = connections.entry(connection.remote()).or_default();
        open.push(PeerConnection {
            connection: connection.clone(),
            was_dialled: *was_dialled,
            quota: quota.clone(),
        });
        if open.len() > CONNECTIONS_PER_CALLER_MAX {
            open.remove(0).connection.close("you have newer connections");
        }
        quota
    }

    pub fn unregister(&self, connection: &Connection) {
        let (caller, mut connections) = (connection.remote(), self.open.lock().unwrap());
        let open = connections.entry(caller).or_default();
        open.retain(|peer| peer.connection != *connection);
        if open.is_empty() {
            connections.remove(&caller);
        }
    }

    /// Closes connections until every limit is kept. The `trusted` are neither counted nor disconnected.
    pub fn sweep(&self, trusted: impl Fn(NodeId) -> bool) {
        let mut peers = Vec::new();
        for (_, open) in self.open.lock().unwrap().iter().filter(|(caller, _)| !trusted(**caller)) {
            peers.extend_from_slice(open);
        }
        peers.iter().for_each(|peer| peer.quota.decay_credit());

        let (overdue, excess) = (|peer: &PeerConnection| peer.quota.overdue_bytes(), self.pool.shortfall());
        disconnect_heaviest(&peers, overdue, excess, "you read too slowly, and others need the room");

        let unsolicited = |peer: &PeerConnection| peer.connection.unsolicited_bytes();
        let excess = peers.iter().map(unsolicited).sum::<usize>().saturating_sub(self.unsolicited_bytes_max);
        disconnect_heaviest(&peers, unsolicited, excess, "you sent more than was asked for");

        // The listener counts only those that it accepts, but a peer can also keep open one that we dialled.
        let is_idle_dial =
            |peer: &PeerConnection| usize::from(peer.was_dialled && !peer.connection.expects_reply());
        let excess = peers.len().saturating_sub(self.connections_max);
        disconnect_heaviest(&peers, is_idle_dial, excess, "this node has too many connections");
    }
}

/// Closes the heaviest connections, until their weights add up to `excess`.
fn disconnect_heaviest(
    peers: &[PeerConnection],
    weigh: impl Fn(&PeerConnection) -> usize,
    mut excess: usize,
    why: &str,
) {
    if excess == 0 {
        return;
    }
    let mut weighed: Vec<_> = peers.iter().map(|peer| (weigh(peer), &peer.connection)).collect();
    weighed.sort_by_key(|&(weight, _)| Reverse(weight));
    for (weight, connection) in weighed {
        if weight == 0 || excess == 0 {
            return;
        }
        tracing::debug!(caller = ?connection.remote(), weight, why, "disconnected a peer");
        connection.close(why);
        excess = excess.saturating_sub(weight);
    }
}
