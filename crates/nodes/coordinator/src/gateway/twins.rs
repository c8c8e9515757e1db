//! Noticing that several PCs have one key, as copies of a worker's folder or of a disk's image do.
//!
//! A key has one session, so each of them would displace the other for ever, and neither would finish a task.
//!
//! A lone worker displaces its own session too, but only one that it has stopped reading, so a refusal there costs it nothing.
//! Rarely, a late message makes the leader evict its newer session. So only a key that is displaced again and again is refused.

use std::{collections::HashMap, sync::Mutex, time::Duration};

use assay_commitment::NodeId;
use tokio::time::Instant;

const DISPLACEMENTS_TOLERATED: u32 = 3;
/// Twins displace each other at least every four seconds, which at each of five gateways is six times in this period.
const COUNTED_FOR: Duration = Duration::from_secs(120);

/// How often each key's session has been displaced at this gateway, and since when that has been counted.
pub(super) struct Displacements(Mutex<(Instant, HashMap<NodeId, u32>)>);

impl Displacements {
    pub fn new() -> Self {
        Self(Mutex::new((Instant::now(), HashMap::new())))
    }

    /// Counts one more, and returns whether the key seems to be on several PCs.
    pub fn count(&self, worker: NodeId) -> bool {
        let (since, counts) = &mut *self.0.lock().unwrap();
        if since.elapsed() > COUNTED_FOR {
            (*since, *counts) = (Instant::now(), HashMap::new());
        }
        let count = counts.entry(worker).or_default();
        *count += 1;
        *count > DISPLACEMENTS_TOLERATED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_worker_that_is_displaced_now_and_then_has_no_twin() {
        let (displacements, [lone, twin]) =
            (Displacements::new(), [1, 2].map(|it| NodeId::from_bytes([it; 32])));
        assert_eq!([(); 4].map(|()| displacements.count(twin)), [false, false, false, true]);
        for _ in 0..20 {
            assert!(!displacements.count(lone));
            tokio::time::sleep(Duration::from_secs(60)).await;
        }
    }
}
