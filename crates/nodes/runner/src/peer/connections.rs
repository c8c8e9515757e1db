//! Every open connection, and who must go when they take up too much.
//!
//! Nobody is cut off while there is room. When there is none, those who hold the most go first, and no more of them
//! than it takes. To an honest peer that costs a dial, and the piece that was under way.

use std::{
    cmp::Reverse,
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_net::{Connection, TwoWay};

use super::budget::{Account, Budget, OWN_BYTES};
use crate::Limits;

/// What arrives unasked is found by looking, so its bound can be passed by this long of the downlink.
pub const SWEEP_EVERY: Duration = Duration::from_millis(500);
/// A caller has one connection, or two if we dialled each other at once. It may also have older ones that are
/// still finishing, or that it lost in a crash.
const CONNECTIONS_PER_CALLER_MAX: usize = 5;
/// As many as the pool keeps for later.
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

pub struct PeerConnections {
    /// Oldest first.
    open: Mutex<HashMap<NodeId, Vec<PeerConnection>>>,
    /// Half of the buffers are for answers, and half for what arrives before we want it.
    answers: Budget,
    unasked_bytes_max: usize,
    connections_max: usize,
}

#[derive(Clone)]
struct PeerConnection {
    connection: Connection,
    was_dialled: bool,
    account: Arc<Account>,
}

impl PeerConnections {
    pub fn new(limits: &Limits) -> Self {
        Self {
            open: Mutex::default(),
            answers: Budget::new(limits.buffer_bytes / 2),
            unasked_bytes_max: usize::try_from(limits.buffer_bytes / 2).unwrap_or(usize::MAX),
            connections_max: limits.connections + DIALLED_IDLE_MAX,
        }
    }

    pub fn arrive(&self, TwoWay { connection, was_dialled, .. }: &TwoWay) -> Arc<Account> {
        let (account, mut connections) = (self.answers.account(), self.open.lock().unwrap());
        let open = connections.entry(connection.remote()).or_default();
        open.push(PeerConnection {
            connection: connection.clone(),
            was_dialled: *was_dialled,
            account: account.clone(),
        });
        if open.len() > CONNECTIONS_PER_CALLER_MAX {
            open.remove(0).connection.close("you have newer connections");
        }
        account
    }

    pub fn depart(&self, connection: &Connection) {
        let (caller, mut connections) = (connection.remote(), self.open.lock().unwrap());
        let open = connections.entry(caller).or_default();
        open.retain(|line| line.connection != *connection);
        if open.is_empty() {
            connections.remove(&caller);
        }
    }

    /// Makes room where it is short. The `trusted` are neither counted nor cut off.
    pub fn sweep(&self, trusted: impl Fn(NodeId) -> bool) {
        let mut lines = Vec::new();
        for (_, open) in self.open.lock().unwrap().iter().filter(|(caller, _)| !trusted(**caller)) {
            lines.extend_from_slice(open);
        }
        lines.iter().for_each(|line| line.account.age());

        let overdue = |line: &PeerConnection| line.account.overdue_bytes();
        cut_off(&lines, overdue, self.answers.shortfall(), "you read too slowly, and others need the room");

        let unasked = |line: &PeerConnection| line.connection.unasked_bytes();
        let excess = lines.iter().map(unasked).sum::<usize>().saturating_sub(self.unasked_bytes_max);
        cut_off(&lines, unasked, excess, "you sent more than was asked for");

        // The listener counts only those that it accepts, but a peer can also keep open one that we dialled.
        let is_idle_dial =
            |line: &PeerConnection| usize::from(line.was_dialled && !line.connection.awaits_reply());
        let excess = lines.len().saturating_sub(self.connections_max);
        cut_off(&lines, is_idle_dial, excess, "this node has too many connections");
    }
}

/// Closes the heaviest, until they add up to the excess.
fn cut_off(lines: &[PeerConnection], weigh: impl Fn(&PeerConnection) -> usize, mut excess: usize, why: &str) {
    if excess == 0 {
        return;
    }
    let mut weighed: Vec<_> = lines.iter().map(|line| (weigh(line), &line.connection)).collect();
    weighed.sort_by_key(|&(weight, _)| Reverse(weight));
    for (weight, connection) in weighed {
        if weight == 0 || excess == 0 {
            return;
        }
        tracing::debug!(caller = ?connection.remote(), weight, why, "cut off a peer");
        connection.close(why);
        excess = excess.saturating_sub(weight);
    }
}
