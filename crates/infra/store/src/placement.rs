//! Which notaries hold an object.
//!
//! [Rendezvous hashing](assay_protocol::placement) ranks the notaries for each name. The first few are the object's
//! *owners*. When an owner is down, the next in rank is a *stand-in*, and takes its copy (a sloppy quorum).

use std::{collections::BTreeSet, sync::Arc};

use assay_commitment::{Hash, NodeId, Piece};
use assay_protocol::{
    Copies,
    placement::{INPUT_COPIES_MIN, score, spread_over_sites},
};

use crate::{
    Error, Key, Kind, Object, Store,
    peer::{OWN_SITE, PeerStore},
    volume::Volume,
};

/// How many notaries keep an object that is not input.
const COPIES: usize = 3;

/// How many notaries keep each part of the input, unless the operator chooses. Five hosts are meant to carry on with any
/// two down, and with two copies each pair would hold the only ones of a tenth of the parts. Fewer hosts stop when two
/// are down in any case, so they are spared the third copy, which doubles the input's traffic between notaries.
pub fn default_input_copies(notaries: usize) -> usize {
    if notaries >= 5 { COPIES } else { INPUT_COPIES_MIN }
}

/// A place where a copy can be: this notary's volume, or another notary's.
#[derive(Clone)]
pub(crate) enum Location {
    Local(Arc<Volume>),
    Remote(Arc<PeerStore>),
}

impl Location {
    pub fn peer(&self) -> Option<&PeerStore> {
        match self {
            Self::Local(_) => None,
            Self::Remote(peer) => Some(peer),
        }
    }

    pub fn site(&self) -> usize {
        self.peer().map_or(OWN_SITE, |peer| peer.site)
    }

    pub fn is_silent(&self) -> bool {
        self.peer().is_some_and(PeerStore::is_silent)
    }

    /// Whether new objects should go elsewhere, since it is silent or [lags](crate::laggards).
    pub fn is_absent(&self) -> bool {
        self.peer().is_some_and(|peer| peer.is_silent() || peer.presence.is_slow())
    }

    /// How often it has restarted, as far as we have heard. Each time, its disk may have been swapped.
    pub fn restarts(&self) -> u64 {
        self.peer().map_or(0, |peer| peer.presence.restarts())
    }

    pub async fn put(&self, key: Key, piece: &Piece) -> Result<(), Error> {
        match self {
            Self::Local(volume) => volume.put(key, Object::from_piece(piece)).await,
            Self::Remote(peer) => peer.put(key, piece).await,
        }
    }

    pub async fn get(&self, key: Key, excerpt: Option<crate::Excerpt>) -> Result<Object, Error> {
        match self {
            Self::Local(volume) => volume.get_of(key, excerpt).await,
            Self::Remote(peer) => peer.get_of(key, excerpt).await,
        }
    }

    /// Succeeds if a good copy of this size is there, and would outlast a power cut.
    pub async fn confirm(&self, key: Key, bytes: u64) -> Result<(), Error> {
        let found = match self {
            Self::Local(volume) => volume.confirm(key).await?,
            Self::Remote(peer) => peer.confirm(key).await?,
        };
        if found == bytes { Ok(()) } else { Err(Error::Missing(key)) }
    }

    /// Makes this notary survey its volume for objects that it lacks.
    pub fn missed_a_write(&self) {
        match self {
            Self::Local(volume) => volume.repair_trigger.report(),
            Self::Remote(peer) => peer.presence.missed_a_write(),
        }
    }
}

impl Store {
    /// Every notary, owners first. Those that are draining, or have been written off, own nothing and come last.
    pub(crate) fn ranked(&self, name: Hash) -> Vec<Location> {
        let peers = self.peers.iter().cloned().map(Location::Remote);
        let rank = |location: Location| {
            let is_written_off = location.peer().is_some_and(|peer| peer.presence.is_written_off());
            (((self.is_draining(&location), is_written_off), score(self.id_of(&location), name)), location)
        };
        let mut ranked: Vec<_> = peers.chain([Location::Local(self.volume.clone())]).map(rank).collect();
        ranked.sort_unstable_by_key(|&(rank, _)| rank);
        let in_service = ranked.partition_point(|((absence, _), _)| *absence == (false, false));
        spread_over_sites(&mut ranked[..in_service], |(_, location)| location.site());
        ranked.into_iter().map(|(_, location)| location).collect()
    }

    /// Like [`ranked`](Self::ranked), without the draining notaries, whose disks are about to be removed.
    pub(crate) fn writable(&self, name: Hash) -> Vec<Location> {
        self.ranked(name).into_iter().filter(|location| !self.is_draining(location)).collect()
    }

    pub(crate) fn owns(&self, key: Key) -> bool {
        self.stands_in(key, &BTreeSet::new())
    }

    /// Whether a save would put a copy here, if the notaries in `passed_over` took none.
    pub(crate) fn stands_in(&self, key: Key, passed_over: &BTreeSet<NodeId>) -> bool {
        if self.is_plainly_outranked(key.name, passed_over) {
            return false;
        }
        let taking = self.writable(key.name).into_iter().filter(|it| !passed_over.contains(&self.id_of(it)));
        taking.take(self.copies(key.kind)).any(|location| location.peer().is_none())
    }

    /// Whether enough others come before this notary, whatever the rest score. In a large grid that is so for most names, and a few
    /// hashes show it.
    fn is_plainly_outranked(&self, name: Hash, passed_over: &BTreeSet<NodeId>) -> bool {
        let own = score(self.me, name);
        // Spreading over sites keeps the order within each. It brings forward one that is alone only if all before it share a site.
        let is_alone = self.peers.iter().all(|peer| peer.site != OWN_SITE);
        let is_better = |peer: &&Arc<PeerStore>| {
            (is_alone || peer.site == OWN_SITE)
                && score(peer.id(), name) < own
                && !passed_over.contains(&peer.id())
                && !peer.presence.is_written_off()
                && !self.draining.contains(&peer.id())
        };
        let mut better = self.peers.iter().filter(is_better).map(|peer| peer.site);
        let Some(first) = better.next() else { return false };
        let (mut count, mut is_spread) = (1, false);
        better.any(|site| {
            (count, is_spread) = (count + 1, is_spread || site != first);
            count >= COPIES && (is_spread || !is_alone)
        })
    }

    /// A digest of all that decides which objects this notary owns.
    pub(crate) fn placement_digest(&self) -> Hash {
        let peers = self.peers.iter().map(|peer| (peer.id(), peer.site, peer.presence.is_written_off()));
        Hash::of_value(
            "assay placement",
            &(self.me, Vec::from_iter(peers), &self.draining, self.input_copies),
        )
    }

    fn id_of(&self, location: &Location) -> NodeId {
        location.peer().map_or(self.me, PeerStore::id)
    }

    fn is_draining(&self, location: &Location) -> bool {
        self.draining.contains(&self.id_of(location))
    }

    /// How many notaries own each object of this kind.
    pub(crate) fn copies(&self, kind: Kind) -> usize {
        match kind {
            Kind::Input => self.input_copies_among(self.staying(&self.draining)),
            _ => COPIES,
        }
    }

    /// How many copies the store makes, as the ledger needs to know in order to grant room.
    pub fn all_copies(&self) -> Copies {
        let [input, other] = [Kind::Input, Kind::Result].map(|kind| self.copies(kind) as u8);
        Copies { quorum: self.quorum() as u8, input, other }
    }

    /// The notaries that have been silent for so long that the others hold their shares.
    pub fn written_off(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|peer| peer.presence.is_written_off()).map(|peer| peer.id())
    }

    fn input_copies_among(&self, notaries: usize) -> usize {
        self.input_copies.unwrap_or_else(|| default_input_copies(notaries))
    }

    /// How many synced copies make an object saved: as many as the input has, since a job that cannot read a table
    /// stops as surely as one that cannot read a part. But a majority of the notaries is always enough to save.
    pub(crate) fn quorum(&self) -> usize {
        self.quorum_without(&self.draining)
    }

    pub(crate) fn quorum_without(&self, draining: &[NodeId]) -> usize {
        let staying = self.staying(draining);
        self.input_copies_among(staying).min(staying / 2 + 1)
    }

    /// How many notaries are not draining.
    fn staying(&self, draining: &[NodeId]) -> usize {
        let is_notary = |&&id: &&NodeId| id == self.me || self.peers.iter().any(|peer| peer.id() == id);
        self.peers.len() + 1 - BTreeSet::from_iter(draining.iter().filter(is_notary)).len()
    }
}
