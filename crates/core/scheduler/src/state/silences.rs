//! How long to wait for a worker that has fallen silent.
//!
//! A worker that has left and one that is overloaded look the same at first. Giving up quickly is right for the first,
//! and for the second it adds work to a fleet that already has too much. So the timeout adapts, as in Chandra and Toueg's
//! failure detector (1996): it is nothing while silent workers stay away, and grows when they turn out to come back.
//! One timeout serves the whole fleet, because what silences one worker, such as congestion, soon silences others.

use std::{collections::BTreeMap, time::Duration};

use assay_commitment::NodeId;

use crate::params::{PATIENCE_LIFETIME, PATIENCE_MAX, SILENCE_TOLERATED_MAX};

/// The workers that are silent now, and what has been learned from those that came back.
#[derive(Default)]
pub(crate) struct Silences {
    began: BTreeMap<NodeId, Duration>,
    patience: Duration,
    patience_ends: Duration,
}

impl Silences {
    /// When the worker lost its session, if that was lately and it has not come back.
    pub fn began(&self, worker: NodeId) -> Option<Duration> {
        self.began.get(&worker).copied()
    }

    /// How long a silent worker's outputs are waited for: twice the longest of the recent short silences.
    pub fn patience(&self, now: Duration) -> Duration {
        if now < self.patience_ends { self.patience } else { Duration::ZERO }
    }

    pub fn begin(&mut self, worker: NodeId, now: Duration) {
        self.began.entry(worker).or_insert(now);
    }

    pub fn end(&mut self, worker: NodeId, now: Duration) {
        let silence = self.began.remove(&worker).map(|began| now - began);
        // A longer one teaches nothing, since no allowed patience would have outlasted it.
        if let Some(silence) = silence.filter(|&silence| silence <= PATIENCE_MAX) {
            self.patience = self.patience(now).max(2 * silence).min(PATIENCE_MAX);
            self.patience_ends = now + PATIENCE_LIFETIME;
        }
    }

    /// Forgets the workers that have been silent for longer than anything waits.
    pub fn forget_old(&mut self, now: Duration) {
        self.began.retain(|_, began| now - *began <= SILENCE_TOLERATED_MAX);
    }
}
