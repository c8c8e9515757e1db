//! Trying the relay only when a peer does not answer directly.
//!
//! Once iroh knows that a peer can be reached through the relay, it keeps that path open beside the direct one, and pings
//! it every five seconds from both ends. The relay's load would then grow with the number of connections in the grid,
//! even if none needed it. So a dial gives the peer's own addresses a head start, as Happy Eyeballs (RFC 8305) does for
//! IPv6. A peer behind a NAT cannot answer there, and is reached about 300 ms later than it would have been.

use std::{fmt, sync::Arc, time::Duration};

use assay_commitment::NodeId;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use iroh::{
    EndpointId, RelayUrl,
    address_lookup::{AddressLookup, EndpointInfo, Error, Item},
};

use crate::stale_path::OpenConnections;

/// Longer than most round trips. It ends just before QUIC's second try at a handshake, which then takes both paths.
const DIRECT_HEAD_START: Duration = Duration::from_millis(250);

/// An address lookup, which iroh starts beside each dial. It finds the grid's relay, but takes its time.
pub(crate) struct RelayFallback {
    pub url: RelayUrl,
    pub open: Arc<OpenConnections>,
}

impl AddressLookup for RelayFallback {
    fn resolve(&self, peer: EndpointId) -> Option<BoxStream<'static, Result<Item, Error>>> {
        let (url, open) = (self.url.clone(), self.open.clone());
        let found = stream::once(tokio::time::sleep(DIRECT_HEAD_START)).filter_map(move |()| {
            let is_connected = !open.to(NodeId::from_bytes(*peer.as_bytes())).is_empty();
            let relay = Item::new(EndpointInfo::new(peer).with_relay_url(url.clone()), "relay", None);
            std::future::ready((!is_connected).then_some(Ok(relay)))
        });
        Some(found.boxed())
    }
}

impl fmt::Debug for RelayFallback {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "RelayFallback({})", self.url)
    }
}
