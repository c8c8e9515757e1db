//! Answers that a liar holds back, and sends in bursts.

use std::{collections::BTreeSet, sync::Mutex};

use assay_dataflow::{JobId, TaskId};
use tokio::sync::Notify;

/// More than the scheduler keeps samples of a stage's times.
const BURST: usize = 32;

#[derive(Default)]
pub struct Hoard {
    /// The tasks that it has answered.
    pub produced: Mutex<BTreeSet<(JobId, TaskId)>>,
    release: Notify,
}

/// Sends a burst if it is dropped, as it is when a rival has won and the attempt is ended.
struct BurstWhenEnded<'a>(&'a Notify);

impl Hoard {
    /// Returns when this answer is part of a burst.
    pub async fn hold(&self) {
        let guard = BurstWhenEnded(&self.release);
        self.release.notified().await;
        std::mem::forget(guard);
    }
}

impl Drop for BurstWhenEnded<'_> {
    fn drop(&mut self) {
        (0..BURST).for_each(|_| self.0.notify_one());
    }
}
