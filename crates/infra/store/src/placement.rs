//! Which notaries hold an object, and how to get enough of them to act without waiting for the slowest.
//!
//! [Rendezvous hashing](assay_protocol::placement) ranks the notaries for each name. The first few are its *owners*, and
//! the rest stand in when an owner is down.

use std::{sync::Arc, time::Duration};

use assay_commitment::{Hash, NodeId};
use assay_protocol::placement::{INPUT_COPIES, score};
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};

use crate::{Error, Key, Kind, Object, Store, peer::Peer, volume::Volume};

/// How many notaries keep an object that is not input.
const COPIES: usize = 3;
/// How many copies make an object saved.
pub(crate) const SYNCED_COPIES: usize = 2;
/// With no news for this long, one more notary is tried beside those that are slow.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// A write waits a second longer for each of these. Large writes are slow when links or disks are full, and one more
/// copy would only fill them further. A notary that is gone is found out by its pings instead.
const HEDGE_BYTES_PER_SECOND: u64 = 256 << 10;

impl Kind {
    /// How many notaries own each object of this kind.
    pub(crate) fn copies(self) -> usize {
        if self == Self::Input { INPUT_COPIES } else { COPIES }
    }
}

#[derive(Clone)]
pub(crate) enum Holder {
    Here(Arc<Volume>),
    There(Arc<Peer>),
}

impl Holder {
    pub fn peer(&self) -> Option<&Peer> {
        match self {
            Self::Here(_) => None,
            Self::There(peer) => Some(peer),
        }
    }

    pub fn is_silent(&self) -> bool {
        self.peer().is_some_and(Peer::is_silent)
    }

    /// How often it has restarted, as far as we have heard. Each time, its disk may have been swapped.
    pub fn restarts(&self) -> u64 {
        self.peer().map_or(0, Peer::restarts)
    }

    pub async fn put(&self, key: Key, object: Object) -> Result<(), Error> {
        match self {
            Self::Here(volume) => volume.put(key, object).await,
            Self::There(peer) => peer.put(key, object).await,
        }
    }

    pub async fn get(&self, key: Key) -> Result<Object, Error> {
        match self {
            Self::Here(volume) => volume.get(key).await,
            Self::There(peer) => peer.get(key).await,
        }
    }

    pub async fn confirm(&self, key: Key, bytes: u64) -> Result<(), Error> {
        match self {
            Self::Here(volume) => volume.confirm(key, bytes).await,
            Self::There(peer) => peer.confirm(key, bytes).await,
        }
    }

    /// Sees to it that this holder goes looking for what it lacks.
    pub fn missed_a_write(&self) {
        match self {
            Self::Here(volume) => volume.damage.report(),
            Self::There(peer) => peer.missed_a_write(),
        }
    }
}

impl Store {
    /// Every notary, owners first. Those that are written off or draining own nothing, and come last.
    pub(crate) fn ranked(&self, name: Hash) -> Vec<Holder> {
        let peers = self.peers.iter().cloned().map(Holder::There);
        let mut holders: Vec<_> = peers.chain([Holder::Here(self.volume.clone())]).collect();
        holders.sort_by_cached_key(|holder| {
            (
                self.is_draining(holder),
                holder.peer().is_some_and(Peer::is_gone),
                score(self.id_of(holder), name),
            )
        });
        holders
    }

    /// The same, without those whose copies would not count for long.
    pub(crate) fn writable(&self, name: Hash) -> Vec<Holder> {
        self.ranked(name).into_iter().filter(|holder| !self.is_draining(holder)).collect()
    }

    pub(crate) fn owns(&self, key: Key) -> bool {
        self.writable(key.name).iter().take(key.kind.copies()).any(|holder| holder.peer().is_none())
    }

    fn id_of(&self, holder: &Holder) -> NodeId {
        holder.peer().map_or(self.me, |peer| peer.id)
    }

    fn is_draining(&self, holder: &Holder) -> bool {
        self.draining.contains(&self.id_of(holder))
    }

    pub(crate) fn quorum(&self) -> usize {
        SYNCED_COPIES.min(self.peers.len() + 1)
    }
}

/// One request, put to holders in order until enough have met it.
pub(crate) struct Canvass<T, F> {
    waiting: std::vec::IntoIter<Holder>,
    request: F,
    pub running: FuturesUnordered<BoxFuture<'static, Result<T, Error>>>,
    failure: Option<Error>,
    hedge_after: Duration,
}

impl<T, F: FnMut(Holder) -> BoxFuture<'static, Result<T, Error>>> Canvass<T, F> {
    pub fn start(holders: Vec<Holder>, at_once: usize, request: F) -> Self {
        let mut canvass = Self {
            waiting: holders.into_iter(),
            request,
            running: FuturesUnordered::new(),
            failure: None,
            hedge_after: HEDGE_AFTER,
        };
        (0..at_once).for_each(|_| canvass.widen());
        canvass
    }

    /// Allows for a request that moves or reads this many bytes before it is answered.
    pub fn of_size(self, bytes: u64) -> Self {
        Self { hedge_after: HEDGE_AFTER + Duration::from_secs(bytes / HEDGE_BYTES_PER_SECOND), ..self }
    }

    pub fn widen(&mut self) {
        self.running.extend(self.waiting.next().map(&mut self.request));
    }

    /// The next success, or the gravest failure once nobody is left to ask.
    pub async fn next(&mut self) -> Result<T, Error> {
        loop {
            match tokio::time::timeout(self.hedge_after, self.running.next()).await {
                Ok(Some(Ok(success))) => return Ok(success),
                Ok(Some(Err(error))) => self.failed(error),
                Ok(None) if self.waiting.len() == 0 => {
                    return Err(self.failure.take().unwrap_or(Error::Unavailable("too few notaries".into())));
                }
                Ok(None) | Err(_) => self.widen(),
            }
        }
    }

    pub fn failed(&mut self, error: Error) {
        self.failure = Some(match self.failure.take() {
            Some(earlier) => earlier.worse(error),
            None => error,
        });
        self.widen();
    }
}
