//! Bounds the tasks that run at once, and so their memory, in a way that lets no slow import keep another waiting.
//!
//! A task runs in a *lane*. Each import has one lane to itself, and competes with the others only for more.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, Weak},
};

use assay_dataflow::JobId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A task often waits for its server or the store, so there are more of them than cores.
const LANES_PER_CORE: usize = 2;
/// A task takes up to 450 MB, with the largest parts and the largest decoder. This many can fill a line of 20 Gbit/s.
const LANES_PER_IMPORT_MAX: usize = 16;
const SHARED_LANES: usize = 16;
/// One submitter's further imports use only the shared lanes.
const OWN_LANES_PER_SUBMITTER: usize = 3;

pub struct Lanes {
    lanes_per_import: usize,
    shared: Arc<Semaphore>,
    submitters: Mutex<BTreeMap<String, Weak<Semaphore>>>,
    imports: Mutex<BTreeMap<JobId, Weak<ImportLanes>>>,
}

struct ImportLanes {
    all: Arc<Semaphore>,
    own: Arc<Semaphore>,
}

/// The right to run one task. Dropping it frees the lane.
pub struct Lane {
    _permits: Vec<OwnedSemaphorePermit>,
    _import: Arc<ImportLanes>,
}

impl Lanes {
    pub fn new(cores: usize) -> Self {
        Self {
            lanes_per_import: (LANES_PER_CORE * cores).min(LANES_PER_IMPORT_MAX),
            shared: semaphore(SHARED_LANES),
            submitters: Mutex::default(),
            imports: Mutex::default(),
        }
    }

    /// Waits for a lane. A listing has no upload yet, and counts as an import by itself.
    pub async fn take(&self, submitter: String, upload: Option<JobId>) -> Lane {
        let new = || Arc::new(ImportLanes { all: semaphore(self.lanes_per_import), own: semaphore(1) });
        let import = upload.map_or_else(new, |upload| in_use(&self.imports, upload, new));
        let submitter = in_use(&self.submitters, submitter, || semaphore(OWN_LANES_PER_SUBMITTER));
        let mut permits = vec![acquire(&import.all).await];
        let own = async { [acquire(&import.own).await, acquire(&submitter).await] };
        tokio::select! {
            biased;
            own = own => permits.extend(own),
            shared = acquire(&self.shared) => permits.push(shared),
        }
        Lane { _permits: permits, _import: import }
    }
}

/// The entry for `key`, which lasts for as long as somebody holds it.
fn in_use<K: Ord, T>(entries: &Mutex<BTreeMap<K, Weak<T>>>, key: K, new: impl FnOnce() -> Arc<T>) -> Arc<T> {
    let mut entries = entries.lock().unwrap();
    entries.retain(|_, entry| entry.strong_count() > 0);
    let entry = entries.get(&key).and_then(Weak::upgrade).unwrap_or_else(new);
    entries.insert(key, Arc::downgrade(&entry));
    entry
}

fn semaphore(permits: usize) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(permits))
}

async fn acquire(semaphore: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_owned().await.expect("it is never closed")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// All the lanes that an import can have just now.
    fn take_all(lanes: &Lanes, submitter: &str, upload: u64) -> Vec<Lane> {
        std::iter::from_fn(|| lanes.take(submitter.into(), Some(JobId(upload))).now_or_never()).collect()
    }

    #[test]
    fn two_slow_imports_do_not_keep_a_third_waiting() {
        let lanes = Lanes::new(64);
        let slow = [take_all(&lanes, "eve", 1), take_all(&lanes, "mallory", 2)];
        assert_eq!(take_all(&lanes, "ada", 3).len(), 1);
        assert_eq!(take_all(&lanes, "eve", 4).len(), 1);
        drop(slow);
        assert_eq!(take_all(&lanes, "ada", 3).len(), LANES_PER_IMPORT_MAX);
    }

    #[test]
    fn many_uploads_of_one_submitter_get_few_lanes_and_leave_others_theirs() {
        let lanes = Lanes::new(64);
        let held: Vec<_> = (1..100).flat_map(|upload| take_all(&lanes, "eve", upload)).collect();
        assert_eq!(held.len(), SHARED_LANES + OWN_LANES_PER_SUBMITTER);
        assert_eq!(take_all(&lanes, "ada", 100).len(), 1);
    }
}
