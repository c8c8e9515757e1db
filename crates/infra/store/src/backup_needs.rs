//! What a backup must have, by the ledger's word. A listing shows only what is there, and not what should be.

use std::collections::BTreeSet;

use assay_dataflow::JobId;
use assay_protocol::StorageState;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Error, Key, Kind, Object, Store, garbage::files_of_result, store::ReadScope};

/// Each hashes on a core of its own.
const READS_AT_ONCE: usize = 4;

impl Store {
    /// Fails if any object of this notary's share that these `states` of the jobs rely on has no good copy anywhere. One that
    /// another notary has will be in that host's file.
    pub async fn check_share_for_backup(&self, states: &[(JobId, StorageState)]) -> Result<(), Error> {
        let mut states = Vec::from_iter(states);
        states.sort_by_key(|(job, _)| *job);
        for states in states.chunk_by(|one, other| one.0 == other.0) {
            let keys =
                relied_on(states[0].0, states.iter().map(|(_, state)| state), |key| self.load(key)).await?;
            let read = |key| self.first_good(key, ReadScope::Everywhere, Object::drain);
            let share = stream::iter(keys.into_iter().filter(|&key| self.owns(key)));
            share.map(Ok).try_for_each_concurrent(READS_AT_ONCE, read).await?;
        }
        Ok(())
    }
}

/// The objects that any of these states of one job names. `load` reads a listing.
pub(crate) async fn relied_on<F: Future<Output = Result<Bytes, Error>>>(
    job: JobId,
    states: impl IntoIterator<Item = &StorageState>,
    load: impl Fn(Key) -> F,
) -> Result<BTreeSet<Key>, Error> {
    let (mut keys, mut listings) = (BTreeSet::new(), BTreeSet::new());
    for state in states {
        keys.extend(state.own_input().into_iter().map(|part| Kind::Input.key(job, part.hash)));
        listings.extend(state.needed().listing());
    }
    for listing in listings {
        let bytes = load(Kind::Result.key(job, listing.hash)).await?;
        keys.extend(files_of_result(job, listing, &bytes)?.into_keys());
    }
    Ok(keys)
}
