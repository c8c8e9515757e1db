//! Bounds on how fast a worker dials new peers, and on how many it dials at once.
//!
//! Each peer takes an entry in the home router's table of flows, for minutes after the connection has closed. Small
//! routers have room for some thousands, and one that is full breaks the whole household's connections.
//!
//! And a dial that is answered too late is made again. With no bound on those under way, a busy line or host would be
//! sent the more of them, the slower it got.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use assay_commitment::NodeId;
use assay_limits::TokenBucket;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};

use crate::params::ROUTERS_REMEMBER;

/// So our dials fill at most 2,900 entries, and a reducer of 2,000 mappers needs 75 s at the least.
const NEW_PEERS_PER_SECOND: f64 = 20.0;
const NEW_PEERS_AT_ONCE: f64 = 500.0;
/// A dial on a full line takes about a second, so this keeps up with [`NEW_PEERS_PER_SECOND`].
const DIALS_AT_ONCE: usize = 32;

/// The right to dial. Drop it once the dial has ended.
pub type DialTurn = OwnedSemaphorePermit;

pub(crate) struct DialPacer {
    turns: Arc<Semaphore>,
    dialled_at: Mutex<HashMap<NodeId, Instant>>,
    /// The lock is first come, first served.
    bucket: tokio::sync::Mutex<TokenBucket>,
}

impl DialPacer {
    pub fn new() -> Self {
        Self {
            turns: Arc::new(Semaphore::new(DIALS_AT_ONCE)),
            dialled_at: Mutex::default(),
            bucket: TokenBucket::new(NEW_PEERS_PER_SECOND, NEW_PEERS_AT_ONCE).into(),
        }
    }

    pub fn is_busy(&self) -> bool {
        self.turns.available_permits() == 0
    }

    /// Waits until `peer` may be dialled. A caller that gives up has used nothing.
    pub async fn admit(&self, peer: NodeId) -> DialTurn {
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        let is_recent = |at: &Instant| at.elapsed() < ROUTERS_REMEMBER;
        if !self.dialled_at.lock().unwrap().get(&peer).is_some_and(is_recent) {
            let mut bucket = self.bucket.lock().await;
            let mut after = *bucket;
            after.spend(1.0);
            if let Some(paid_at) = after.debt_ends() {
                sleep_until(paid_at).await;
            }
            *bucket = after;
            self.dialled_at.lock().unwrap().retain(|_, at| is_recent(at));
        }
        self.dialled_at.lock().unwrap().insert(peer, Instant::now());
        turn
    }
}

#[cfg(test)]
mod tests {
    use assay_commitment::Hash;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_peers_that_the_router_has_forgotten_are_paced() {
        let pacer = DialPacer::new();
        let seconds_for = async |peers: std::ops::Range<u32>| {
            let start = Instant::now();
            for peer in peers {
                drop(pacer.admit(NodeId::from_bytes(Hash::of(&peer.to_le_bytes()).0)).await);
            }
            start.elapsed().as_secs()
        };
        assert_eq!(seconds_for(0..2000).await, 75);
        assert_eq!(seconds_for(0..2000).await, 0);
        tokio::time::sleep(ROUTERS_REMEMBER).await;
        assert_eq!(seconds_for(0..1000).await, 25);
        assert_eq!(pacer.dialled_at.lock().unwrap().len(), 1000);
    }

    #[tokio::test(start_paused = true)]
    async fn dials_that_take_long_hold_up_the_next() {
        let (pacer, peer) = (DialPacer::new(), NodeId::from_bytes([0; 32]));
        let mut turns = futures::future::join_all((0..DIALS_AT_ONCE).map(|_| pacer.admit(peer))).await;
        assert!(pacer.is_busy() && tokio::time::timeout(ROUTERS_REMEMBER, pacer.admit(peer)).await.is_err());
        turns.pop();
        drop(pacer.admit(peer).await);
    }
}
