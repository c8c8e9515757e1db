//! Which notaries hold an object, and how to get enough of them to act without waiting for the slowest.
//!
//! Rendezvous hashing ranks the notaries for each name. The first [`COPIES`] are its *owners*, and the rest stand
//! in when an owner is down. Adding or removing a notary changes only that notary's share.

use std::{sync::Arc, time::Duration};

use assay_commit::{Hash, NodeId};
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};

use crate::{Error, Key, Object, Store, peer::Peer, volume::Volume};

pub(crate) const COPIES: usize = 3;
/// How many copies make an object saved.
pub(crate) const SYNCED_COPIES: usize = 2;
/// With no news for this long, one more notary is tried beside those that are slow.
const HEDGE_AFTER: Duration = Duration::from_secs(1);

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
    /// Every notary, owners first. Those written off own nothing, and come last.
    pub(crate) fn ranked(&self, name: Hash) -> Vec<Holder> {
        let score = |id: NodeId| Hash::from(blake3::keyed_hash(id.as_bytes(), &name.0));
        let peers = self.peers.iter().cloned().map(Holder::There);
        let mut holders: Vec<_> = peers.chain([Holder::Here(self.volume.clone())]).collect();
        holders.sort_by_cached_key(|holder| match holder.peer() {
            Some(peer) => (peer.is_gone(), score(peer.id)),
            None => (false, score(self.me)),
        });
        holders
    }

    pub(crate) fn owns(&self, key: Key) -> bool {
        self.peers.len() < COPIES
            || self.ranked(key.name)[..COPIES].iter().any(|holder| holder.peer().is_none())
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
}

impl<T, F: FnMut(Holder) -> BoxFuture<'static, Result<T, Error>>> Canvass<T, F> {
    pub fn start(holders: Vec<Holder>, at_once: usize, request: F) -> Self {
        let mut canvass =
            Self { waiting: holders.into_iter(), request, running: FuturesUnordered::new(), failure: None };
        (0..at_once).for_each(|_| canvass.widen());
        canvass
    }

    pub fn widen(&mut self) {
        self.running.extend(self.waiting.next().map(&mut self.request));
    }

    /// The next success, or the gravest failure once nobody is left to ask.
    pub async fn next(&mut self) -> Result<T, Error> {
        loop {
            match tokio::time::timeout(HEDGE_AFTER, self.running.next()).await {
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
