//! The copies that this notary is about to give up, and what it says of them meanwhile.
//!
//! A copy is marked as *departing* before any other notary is asked about its own, and until it is deleted or kept after all. A
//! departing copy is no witness for another's departure. So of two notaries that give up the same object, the one that began later
//! cannot have relied on the other. `journal/shedding-surplus-copies.md` has the whole argument.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, RandomState},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use assay_dataflow::JobId;

use crate::Key;

/// One volume's departing copies. Clones share them. Nothing is saved, since a restart ends every departure.
#[derive(Clone, Default)]
pub(crate) struct Departures(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    departing: BTreeSet<Key>,
    /// How many [`OwnFile`]s there are of each copy.
    in_use: BTreeMap<Key, usize>,
    deletions: BTreeMap<JobId, Deletions>,
    /// It differs in each process, whose counts begin at zero again.
    hasher: RandomState,
}

#[derive(Clone, Copy, Default, Hash)]
struct Deletions {
    begun: u64,
    ended: u64,
}

/// Some copies of one job, which are departing until this is dropped.
pub(crate) struct Departure {
    all: Departures,
    keys: BTreeSet<Key>,
    deleting: Option<JobId>,
}

/// The path of a notary's own copy. The copy is not given up as surplus until this is dropped.
pub struct OwnFile {
    all: Departures,
    key: Key,
    path: PathBuf,
}

impl Departures {
    /// Marks those of the `keys` that are neither in use nor departing already.
    pub fn begin(&self, keys: impl IntoIterator<Item = Key>) -> Departure {
        let state = &mut *self.0.lock().unwrap();
        let mark = |key: &Key| !state.in_use.contains_key(key) && state.departing.insert(*key);
        Departure { all: self.clone(), keys: keys.into_iter().filter(mark).collect(), deleting: None }
    }

    pub fn has(&self, key: Key) -> bool {
        self.0.lock().unwrap().departing.contains(&key)
    }

    /// Keeps the copy at `path` from departing, unless it is too late for that.
    pub fn hold(&self, key: Key, path: PathBuf) -> Option<OwnFile> {
        let state = &mut *self.0.lock().unwrap();
        if state.departing.contains(&key) {
            return None;
        }
        *state.in_use.entry(key).or_default() += 1;
        Some(OwnFile { all: self.clone(), key, path })
    }

    /// A number that changes whenever a copy of one of these jobs is given up. `None` while one is being deleted.
    pub fn digest(&self, jobs: &[JobId]) -> Option<u64> {
        let state = self.0.lock().unwrap();
        let counts =
            Vec::from_iter(jobs.iter().map(|job| state.deletions.get(job).copied().unwrap_or_default()));
        counts.iter().all(|count| count.begun == count.ended).then(|| state.hasher.hash_one(&counts))
    }
}

impl Departure {
    pub fn has(&self, key: Key) -> bool {
        self.keys.contains(&key)
    }

    /// Says that its copies, which are of this job, may vanish from now on.
    pub fn deleting(mut self, job: JobId) -> Self {
        self.all.0.lock().unwrap().deletions.entry(job).or_default().begun += 1;
        self.deleting = Some(job);
        self
    }
}

impl Drop for Departure {
    fn drop(&mut self) {
        let state = &mut *self.all.0.lock().unwrap();
        state.departing.retain(|key| !self.keys.contains(key));
        if let Some(job) = self.deleting {
            state.deletions.entry(job).or_default().ended += 1;
        }
    }
}

impl AsRef<Path> for OwnFile {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}

impl Drop for OwnFile {
    fn drop(&mut self) {
        let in_use = &mut self.all.0.lock().unwrap().in_use;
        if let Some(count @ 2..) = in_use.remove(&self.key) {
            in_use.insert(self.key, count - 1);
        }
    }
}
