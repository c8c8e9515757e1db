//! The count of what strangers send to a worker's socket, so that the worker can shed a flood before its data cap is spent.
//!
//! Anybody can send well-formed QUIC, and finish a handshake. So a datagram is wanted only if it answers a signal of ours, or
//! comes from a holder that we have dialled, or from a caller that has shown its right to call.

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::{Arc, Mutex},
};

/// What is forgiven when a connection turns out to be wanted: twice its signals, its handshake and its last packets.
const CONNECTION_BYTES: i64 = 6 << 10;

#[derive(Debug, Default)]
pub(crate) struct JunkMeter(Mutex<Counts>);

#[derive(Debug, Default)]
struct Counts {
    /// How many wanted connections each address has.
    wanted: HashMap<SocketAddr, usize>,
    bytes: i64,
}

/// While it lives, nothing from its address is junk.
#[derive(Debug)]
pub(crate) struct Wanted(Arc<JunkMeter>, SocketAddr);

impl JunkMeter {
    pub fn count(&self, from: SocketAddr, bytes: u64) {
        let mut counts = self.0.lock().unwrap();
        if !counts.wanted.contains_key(&from) {
            counts.bytes += bytes as i64;
        }
    }

    pub fn want(self: &Arc<Self>, address: SocketAddr) -> Wanted {
        let mut counts = self.0.lock().unwrap();
        *counts.wanted.entry(address).or_default() += 1;
        counts.bytes -= CONNECTION_BYTES;
        Wanted(self.clone(), address)
    }

    pub fn take_bytes(&self) -> i64 {
        std::mem::take(&mut self.0.lock().unwrap().bytes)
    }
}

impl Drop for Wanted {
    fn drop(&mut self) {
        let wanted = &mut self.0.0.lock().unwrap().wanted;
        if let Some(count @ 2..) = wanted.remove(&self.1) {
            wanted.insert(self.1, count - 1);
        }
    }
}
