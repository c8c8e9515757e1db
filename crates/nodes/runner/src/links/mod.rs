//! A runner's connections to others, and how it shares its own line among them.

mod downlink;
mod uplink;

use std::{
    collections::HashMap,
    sync::Mutex,
    time::{Duration, Instant},
};

use assay_commitment::NodeId;
use assay_limits::RateLimiter;
use assay_net::ConnectionPool;

pub use self::{
    downlink::{Downlink, Share},
    uplink::{COPIED_BYTES_MAX, Reply, Uplink},
};

/// How long a notary that failed us is asked last. Nobody tells a runner that a notary has died.
const DOUBT: Duration = Duration::from_secs(30);

pub struct Peers {
    pub pool: ConnectionPool,
    pub metered: Link,
    pub unmetered: Link,
    doubted: Mutex<HashMap<NodeId, Instant>>,
}

pub struct Link {
    pub up: Uplink,
    pub down: Downlink,
}

impl Peers {
    pub fn new(pool: ConnectionPool, up: RateLimiter, down: RateLimiter) -> Self {
        Self {
            pool,
            metered: Link { up: up.into(), down: down.into() },
            unmetered: Link { up: RateLimiter::default().into(), down: RateLimiter::default().into() },
            doubted: Mutex::default(),
        }
    }

    /// Bytes sent and received.
    pub fn traffic(&self) -> (u64, u64) {
        (self.metered.up.limiter.bytes(), self.metered.down.limiter.bytes())
    }

    pub fn doubt(&self, notary: NodeId) {
        self.doubted.lock().unwrap().insert(notary, Instant::now());
    }

    pub fn doubts(&self, notary: NodeId) -> bool {
        self.doubted.lock().unwrap().get(&notary).is_some_and(|since| since.elapsed() < DOUBT)
    }
}
