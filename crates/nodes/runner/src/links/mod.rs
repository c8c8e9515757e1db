//! How a runner shares its bandwidth among other runners.

mod downlink;
mod download_pacer;
mod places;
mod uplink;

use std::{collections::HashMap, sync::Mutex, time::Instant};

use assay_commitment::NodeId;
use assay_limits::RateLimiter;
use assay_liveness::LEASE;

pub use self::{
    downlink::{AwaitedReply, Downlink, DownlinkShare},
    places::{Download, Place, Places, Prospect},
    uplink::{Uplink, UplinkReply},
};

/// The rate limiters that all of a runner's attempts share.
pub struct PeerLinks {
    /// For traffic that counts against the runner's limits.
    pub metered: PeerLink,
    /// For traffic between two notaries, which has the same limits and is not counted.
    pub unmetered: PeerLink,
    /// Only a notary's downloads need one.
    pub places: Places,
    deprioritised_at: Mutex<HashMap<NodeId, Instant>>,
}

/// Both directions of a link.
pub struct PeerLink {
    pub up: Uplink,
    pub down: Downlink,
}

impl PeerLinks {
    pub fn new(up: RateLimiter, down: RateLimiter) -> Self {
        Self {
            places: Places::new(up.clone()),
            unmetered: PeerLink { up: up.counted_apart().into(), down: down.counted_apart().into() },
            metered: PeerLink { up: up.into(), down: down.into() },
            deprioritised_at: Mutex::default(),
        }
    }

    /// Runs the [dispatcher](Uplink::dispatch) of each uplink, for ever. Under a limit, one without it would acknowledge requests
    /// and never serve them, and a request that is acknowledged has no deadline.
    pub async fn dispatch(&self) {
        tokio::join!(self.metered.up.dispatch(), self.unmetered.up.dispatch());
    }

    /// Bytes sent and received.
    pub fn traffic(&self) -> (u64, u64) {
        (self.metered.up.limiter.bytes(), self.metered.down.limiter.bytes())
    }

    /// Notes that a notary has failed to answer, so that it is asked last for one lease. Nobody tells a runner that a
    /// notary has died.
    pub fn deprioritise(&self, notary: NodeId) {
        self.deprioritised_at.lock().unwrap().insert(notary, Instant::now());
    }

    pub fn is_deprioritised(&self, notary: NodeId) -> bool {
        self.deprioritised_at.lock().unwrap().get(&notary).is_some_and(|since| since.elapsed() < LEASE)
    }
}
