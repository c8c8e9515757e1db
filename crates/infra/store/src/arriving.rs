//! Copies that a survey finds missing while they are still on their way.
//!
//! On a slow link a copy takes minutes. Fetching it as well would fill the link further, and keep this notary unready. So it is
//! *awaited*: its writer answers for it, as for any write, and reports it if it fails. Until it has arrived, this notary does not
//! confirm that it has all its copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Mutex,
};

use futures::future::join_all;
use tokio::time::timeout;

use crate::{Key, Store, object::Objects, params::FIND_TIMEOUT};

const KEYS_MAX: usize = 4096;
/// A key has fewer than 64 bytes.
pub(crate) const ANSWER_BYTES_MAX: usize = 64 * KEYS_MAX;

/// How many writes of each object are under way to one other notary, or waiting for their turn.
#[derive(Default)]
pub(crate) struct Sending(Mutex<BTreeMap<Key, usize>>);

/// One of those writes, until it is dropped.
pub(crate) struct Write<'a>(&'a Sending, Key);

impl Sending {
    pub fn begin(&self, key: Key) -> Write<'_> {
        *self.0.lock().unwrap().entry(key).or_default() += 1;
        Write(self, key)
    }

    pub fn has(&self, key: Key) -> bool {
        self.0.lock().unwrap().contains_key(&key)
    }

    pub fn keys(&self) -> Vec<Key> {
        self.0.lock().unwrap().keys().copied().take(KEYS_MAX).collect()
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        let mut writes = self.0.0.lock().unwrap();
        if let Some(count @ 2..) = writes.remove(&self.1) {
            writes.insert(self.1, count - 1);
        }
    }
}

impl Store {
    /// Moves what other notaries are sending just now from `missing` to the awaited copies, and returns it.
    ///
    /// A notary that has yet to catch up, as on a new disk, awaits nothing: it is ready only once it holds all that it has seen.
    pub(crate) async fn await_arriving(&self, missing: &mut Objects) -> BTreeSet<Key> {
        if missing.is_empty() || !self.repair_state.lock().unwrap().has_caught_up {
            return BTreeSet::new();
        }
        let answering = self.peers.iter().filter(|peer| !peer.is_silent());
        let answers = join_all(answering.map(|peer| timeout(FIND_TIMEOUT, peer.on_their_way_here()))).await;
        let mut arriving: BTreeSet<_> = answers.into_iter().flatten().flatten().flatten().collect();
        arriving.retain(|&key| !self.volume.is_corrupt(key) && missing.remove(&key).is_some());
        self.volume.awaited.lock().unwrap().extend(&arriving);
        // One that has arrived since its writer answered would be awaited for ever.
        for &key in &arriving {
            if self.volume.has(key).await {
                self.volume.awaited.lock().unwrap().remove(&key);
            }
        }
        arriving
    }
}
