//! A worker's connections with other workers, which either end may ask over, whoever dialled.
//!
//! A connection with no request on it is *kept* until the job of its latest request ends, since reducers come back to the same
//! holders all through a shuffle. Where there is no room, the one that fell idle last is closed: readers visit holders in a cycle, so
//! the least recently used is the next to be wanted. A key earns a place only through an attempt, its own or ours. See
//! journal/kept-connections.md.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_p2p::Connection;
use assay_protocol::Peer;
use tokio::time::Instant;

use crate::{Limits, params::CONNECTION_IDLE_MAX, setup::CONNECTION_BYTES_MAX};

/// A peer has one connection. It may also have older ones that are still finishing, or that it lost in a crash.
const CONNECTIONS_PER_PEER_MAX: usize = 4;

/// Clones share them.
#[derive(Clone)]
pub struct Connections(Arc<Mutex<Table>>);

struct Table {
    own: NodeId,
    kept_max: usize,
    /// What all connections may make us buffer. Kept ones give way, so they keep no caller out.
    bytes_max: u64,
    /// Oldest first.
    entries: Vec<Entry>,
}

struct Entry {
    peer: NodeId,
    connection: Connection,
    state: State,
    /// The job of its latest request, until that job ends.
    job: Option<JobId>,
    asking: Asking,
    /// What our open requests may be sent ahead of our reading, and the most that this has been. QUIC cannot take credit back.
    awaited_bytes: u64,
    window_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// It has carried no good request.
    New,
    /// It has this many open, in both directions.
    Busy(usize),
    /// Since this time.
    Kept(Instant),
}

/// Whether our requests go over a connection.
#[derive(PartialEq)]
enum Asking {
    NotYet,
    /// Those for a peer at these addresses do. One that has moved ignores its old connections.
    At(Vec<SocketAddr>),
    /// One of them has failed.
    NoMore,
}

/// One request's use of a connection, until this is dropped.
pub struct InUse {
    pub connection: Connection,
    connections: Connections,
    awaited_bytes: u64,
}

impl Connections {
    pub fn new(own: NodeId) -> Self {
        Self(Arc::new(Mutex::new(Table { own, kept_max: 0, bytes_max: 0, entries: Vec::new() })))
    }

    pub fn set_limits(&self, limits: &Limits) {
        let mut table = self.0.lock().unwrap();
        table.kept_max = limits.kept_connections;
        table.bytes_max = limits.connections as u64 * CONNECTION_BYTES_MAX;
        table.make_room();
    }

    /// Lists a connection that has just been opened.
    pub fn add(&self, connection: &Connection) {
        let (mut table, peer) = (self.0.lock().unwrap(), connection.remote());
        let same_peer = table.entries.iter().enumerate().filter(|(_, entry)| entry.peer == peer);
        if let Some((oldest, _)) = same_peer.rev().nth(CONNECTIONS_PER_PEER_MAX - 1) {
            table.close(oldest, "you have newer connections");
        }
        table.entries.push(Entry {
            peer,
            connection: connection.clone(),
            state: State::New,
            job: None,
            asking: Asking::NotYet,
            awaited_bytes: 0,
            window_bytes: 0,
        });
        table.close_unwanted(peer);
    }

    /// Forgets a connection that has been closed.
    pub fn remove(&self, connection: &Connection) {
        self.0.lock().unwrap().entries.retain(|entry| entry.connection != *connection);
    }

    /// Whether a request to this peer would need no dial.
    pub fn has(&self, peer: &Peer) -> bool {
        self.0.lock().unwrap().entries.iter().any(|entry| entry.can_ask(peer))
    }

    /// Begins a request of ours on the newest connection with the peer, and makes room there for this much of the reply.
    pub fn ask(&self, peer: &Peer, job: JobId, awaited_bytes: u64) -> Option<InUse> {
        let mut table = self.0.lock().unwrap();
        let entry = table.entries.iter_mut().rfind(|entry| entry.can_ask(peer))?;
        entry.asking = Asking::At(peer.addresses.clone());
        entry.awaited_bytes += awaited_bytes;
        if entry.awaited_bytes > entry.window_bytes {
            entry.window_bytes = entry.connection.widen_receive_window(entry.awaited_bytes);
        }
        entry.begin(job);
        Some(InUse { connection: entry.connection.clone(), connections: self.clone(), awaited_bytes })
    }

    /// Begins a request of the peer's, whose capability for this job has been verified.
    pub fn answer(&self, connection: &Connection, job: JobId) -> InUse {
        if let Some(entry) = self.0.lock().unwrap().entry(connection) {
            entry.begin(job);
        }
        InUse { connection: connection.clone(), connections: self.clone(), awaited_bytes: 0 }
    }

    /// A request to this peer has failed, so the next must not use the same connection. Those that are open go on.
    pub fn retire(&self, peer: &Peer) {
        let (mut table, used) = (self.0.lock().unwrap(), Asking::At(peer.addresses.clone()));
        for entry in table.entries.iter_mut().filter(|entry| entry.peer == peer.id && entry.asking == used) {
            entry.asking = Asking::NoMore;
        }
        table.close_unwanted(peer.id);
    }

    pub fn forget(&self, job: JobId) {
        let mut table = self.0.lock().unwrap();
        for at in (0..table.entries.len()).rev() {
            let entry = &mut table.entries[at];
            if entry.job.take_if(|its| *its == job).is_some() && entry.kept_since().is_some() {
                table.close(at, "its job is over");
            }
        }
    }

    /// Whether it has never carried a good request, or none for very long.
    pub fn is_unused(&self, connection: &Connection) -> bool {
        self.0.lock().unwrap().entry(connection).is_none_or(|entry| match entry.state {
            State::New => true,
            State::Busy(_) => false,
            State::Kept(since) => since.elapsed() > CONNECTION_IDLE_MAX,
        })
    }
}

impl Table {
    fn entry(&mut self, connection: &Connection) -> Option<&mut Entry> {
        self.entries.iter_mut().find(|entry| entry.connection == *connection)
    }

    fn close(&mut self, at: usize, reason: &str) {
        self.entries.remove(at).connection.close(reason);
    }

    /// Closes those of a peer's idle connections that are of no more use, and then any for which there is no room.
    fn close_unwanted(&mut self, peer: NodeId) {
        let mut has_newer = false;
        for at in (0..self.entries.len()).rev() {
            let entry = &self.entries[at];
            if entry.peer != peer {
                continue;
            }
            // Two workers may dial each other at once. If both chose between the connections, each might close another.
            let is_spare = has_newer && self.own > peer;
            let is_wanted = entry.job.is_some() && entry.asking != Asking::NoMore && !is_spare;
            if entry.kept_since().is_some() && !is_wanted {
                self.close(at, "it is no longer needed");
            } else {
                has_newer = true;
            }
        }
        self.make_room();
    }

    fn make_room(&mut self) {
        loop {
            let bytes: u64 = self.entries.iter().map(|entry| CONNECTION_BYTES_MAX + entry.window_bytes).sum();
            let kept = self.entries.iter().enumerate().filter_map(|(at, it)| Some((it.kept_since()?, at)));
            if kept.clone().count() <= self.kept_max && bytes <= self.bytes_max {
                return;
            }
            let Some((_, latest)) = kept.max() else { return };
            self.close(latest, "this worker keeps no more connections");
        }
    }
}

impl Entry {
    fn can_ask(&self, peer: &Peer) -> bool {
        let is_for_it = || match &self.asking {
            Asking::NotYet => true,
            Asking::At(addresses) => *addresses == peer.addresses,
            Asking::NoMore => false,
        };
        self.peer == peer.id && is_for_it() && !self.connection.is_closed()
    }

    fn begin(&mut self, job: JobId) {
        self.connection.vouch();
        self.job = Some(job);
        self.state = match self.state {
            State::Busy(requests) => State::Busy(requests + 1),
            State::New | State::Kept(_) => State::Busy(1),
        };
    }

    fn kept_since(&self) -> Option<Instant> {
        match self.state {
            State::Kept(since) => Some(since),
            State::New | State::Busy(_) => None,
        }
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        let mut table = self.connections.0.lock().unwrap();
        let Some(entry) = table.entry(&self.connection) else { return };
        entry.awaited_bytes -= self.awaited_bytes;
        if let State::Busy(requests @ 2..) = entry.state {
            entry.state = State::Busy(requests - 1);
        } else {
            entry.state = State::Kept(Instant::now());
            table.close_unwanted(self.connection.remote());
        }
    }
}
