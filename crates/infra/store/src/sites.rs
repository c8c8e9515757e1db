//! Notaries that share a site: a network of their own, and one link to the internet.
//!
//! Copies within a site do not use that link, but a site can be lost as a whole. So an object is
//! [kept at two sites](assay_protocol::placement::spread_over_sites), and is sent to each only once. A notary whose operator has
//! named no site is a site by itself. `journal/sites.md` has the alternatives.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{Arc, Mutex},
};

use assay_commitment::{NodeId, Piece};
use assay_limits::Link;

use crate::{
    Error, Key, Store,
    horizon::Horizon,
    peer::{OWN_SITE, PeerStore},
    placement::Location,
};

impl Store {
    /// Says which notaries share each site.
    pub fn at_sites(mut self, sites: &[Vec<NodeId>]) -> Self {
        let first_unused = self.peers.len() + 1;
        for peer in &mut self.peers {
            let peer = Arc::get_mut(peer).expect("the store is not in use yet");
            match sites.iter().position(|site| site.contains(&peer.id())) {
                Some(at) if sites[at].contains(&self.me) => {
                    (peer.site, peer.link) = (OWN_SITE, Link::default())
                }
                Some(at) => peer.site = first_unused + at,
                None => {}
            }
        }
        self
    }

    /// Whether synced copies at these sites, one entry for each, make an object saved. They must be a quorum, and at two sites
    /// unless no other site can take one.
    pub(crate) fn is_enough(&self, sites: &[usize]) -> bool {
        let is_elsewhere = |site: usize| site != sites[0];
        let could_take = |peer: &Arc<PeerStore>| {
            is_elsewhere(peer.site)
                && !peer.is_silent()
                && !peer.presence.share().is_full()
                && !self.draining.contains(&peer.id())
        };
        let could_take_here = || is_elsewhere(OWN_SITE) && !self.draining.contains(&self.me);
        sites.len() >= self.quorum()
            && (sites.iter().copied().any(is_elsewhere)
                || !could_take_here() && !self.peers.iter().any(could_take))
    }

    /// It has all that this notary owns, and all for which it stands in while others are silent or full.
    pub(crate) fn horizon(&self) -> Horizon {
        let mut sites = BTreeMap::<usize, usize>::new();
        for peer in &self.peers {
            let can_take =
                !peer.is_silent() && !peer.presence.share().is_full() && !self.draining.contains(&peer.id());
            *sites.entry(peer.site).or_default() += usize::from(can_take);
        }
        // Within a site, copies go by score. One that is alone at its site may be the best outside any one other.
        let outside_largest = sites.values().sum::<usize>() - sites.values().max().unwrap_or(&0);
        Horizon::among(self.me, sites.get(&OWN_SITE).copied().unwrap_or(outside_largest))
    }
}

/// For one save, the notary at each other site that has been sent the object. Its lock is held while the object is crossing.
#[derive(Default)]
pub(crate) struct Crossings(Mutex<BTreeMap<usize, Arc<tokio::sync::Mutex<Option<NodeId>>>>>);

impl Crossings {
    /// Returns once the object is synced at `location`, which gets it from within its own site if it can.
    pub fn put(
        &self,
        location: Location,
        key: Key,
        piece: Piece,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let crossing = self.0.lock().unwrap().entry(location.site()).or_default().clone();
        async move {
            let Some(peer) = location.peer().filter(|peer| peer.site != OWN_SITE) else {
                return location.put(key, &piece).await;
            };
            let _write = peer.sending.begin(key);
            let mut holder = crossing.lock().await;
            if let Some(from) = *holder {
                drop(holder);
                return match peer.copy_from(key, from).await {
                    copied @ (Ok(()) | Err(Error::Full)) => copied,
                    Err(_) => location.put(key, &piece).await,
                };
            }
            let mut sending = pin!(location.put(key, &piece));
            tokio::select! {
                sent = &mut sending => return sent.inspect(|()| *holder = Some(peer.id())),
                () = peer.presence.until_silent_or_slow() => drop(holder),
            }
            sending.await
        }
    }
}
