//! The uploads that wait at the door, in the order in which they came.
//!
//! A later upload passes the first only if that one still fits beside all that have passed it, as in a batch scheduler's backfilling. So the
//! first waits only for those that had their room before it was first, and each gets to be first in turn.

use std::time::Duration;

use assay_dataflow::JobId;
use imbl::{OrdSet, Vector};
use serde::{Deserialize, Serialize};

use super::Footprint;
use crate::{Command, Ledger, Outcome, Upload, dataset::DatasetId};

/// However often a client asks, that is logged only this often. Ours ask every 5 s.
const RENEW_AFTER: Duration = Duration::from_secs(4);
/// A client that has not asked for this long has gone.
const PLACE_LIFETIME: Duration = Duration::from_secs(20);
/// So that the two above are measured well enough.
const TICK_PERIOD: Duration = Duration::from_secs(2);
/// A submitter's further uploads wait without a place, so that another's is never far from the front.
const PLACES_PER_OWNER: usize = 8;

/// An upload that waits for room. It is known by its key, since it may not be open yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiter {
    owner: String,
    key: String,
    /// What it needs beyond its lasting grant.
    #[serde(with = "super::whole")]
    wanted: Footprint,
    /// The ledger's clock when it last asked.
    asked: Duration,
}

impl Waiter {
    fn is(&self, owner: &str, key: &str) -> bool {
        self.owner == owner && self.key == key
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Queue {
    waiters: Vector<Waiter>,
    /// The uploads that were admitted while the first was first.
    passed: OrdSet<JobId>,
}

impl Queue {
    pub fn tick_period(&self) -> Option<Duration> {
        (!self.waiters.is_empty()).then_some(TICK_PERIOD)
    }

    pub fn leave(&mut self, upload: &Upload) {
        self.retain(|waiter| !waiter.is(&upload.owner, &upload.key));
    }

    /// `from` is the clock before a tick, so that one long tick takes nobody's place.
    pub fn expire(&mut self, from: Duration) {
        self.retain(|waiter| from.saturating_sub(waiter.asked) < PLACE_LIFETIME);
    }

    fn retain(&mut self, stays: impl Fn(&Waiter) -> bool) {
        if !self.waiters.front().is_some_and(&stays) {
            self.passed.clear();
        }
        self.waiters.retain(stays);
    }

    fn join(&mut self, waiter: Waiter) {
        if let Some(at) = self.waiters.iter().position(|it| it.is(&waiter.owner, &waiter.key)) {
            self.waiters[at] = waiter;
        } else if self.waiters.iter().filter(|it| it.owner == waiter.owner).count() < PLACES_PER_OWNER {
            self.waiters.push_back(waiter);
        }
    }

    fn place_of(&self, upload: &Upload) -> Option<&Waiter> {
        self.waiters.iter().find(|it| it.is(&upload.owner, &upload.key))
    }
}

impl Ledger {
    pub(super) fn queue_up(&mut self, upload: &Upload, wanted: Footprint) {
        if self.format() >= 6 {
            let (owner, key) = (upload.owner.clone(), upload.key.clone());
            self.added.queue.join(Waiter { owner, key, wanted, asked: self.clock() });
        }
    }

    /// The command that gives an upload the place which it has got in a `trial` copy of this ledger, unless it has a recent one.
    pub(crate) fn due_place(&self, upload: &Upload, trial: &Self) -> Option<Command> {
        let is_recent = |place: &Waiter| self.clock().saturating_sub(place.asked) < RENEW_AFTER;
        if self.added.queue.place_of(upload).is_some_and(is_recent) {
            return None;
        }
        trial.added.queue.place_of(upload).map(|waiter| Command::Wait(Box::new(waiter.clone())))
    }

    pub(crate) fn wait(&mut self, waiter: Waiter) -> Outcome {
        let id = self.id_of_key(&waiter.owner, &waiter.key);
        let is_admitted = id.is_some_and(|id| self.open_upload(id).map_or(true, |(_, open)| open.has_claim));
        if self.format() < 6 || is_admitted {
            return Outcome::Stale;
        }
        self.added.queue.join(Waiter { asked: self.clock(), ..waiter });
        Outcome::Done
    }

    /// The room that must be left beside an upload's grant and all that lasts: that of the first waiter, and of the others that have passed it.
    pub(super) fn reserved_against(&self, upload: &Upload, has_claim: bool) -> Option<Footprint> {
        let Queue { waiters, passed } = &self.added.queue;
        let first = waiters.front().filter(|first| !first.is(&upload.owner, &upload.key))?;
        if has_claim && !passed.contains(&upload.job) {
            return None;
        }
        let others = passed.iter().filter(|&&id| id != upload.job);
        let datasets = others.flat_map(|&id| [DatasetId::Input(id), DatasetId::Result(id)]);
        let passing = datasets.filter_map(|id| self.datasets.get(id)).filter(|it| !it.is_lasting());
        Some(passing.fold(first.wanted, |sum, dataset| sum.with(dataset.grant, u64::saturating_add)))
    }

    /// What has been left for an upload beyond its lasting grant, if it is the first and others have passed it.
    pub(super) fn left_for(&self, upload: &Upload) -> Option<Footprint> {
        let first = self.added.queue.waiters.front().filter(|first| first.is(&upload.owner, &upload.key))?;
        self.live_passers().next().map(|_| first.wanted)
    }

    pub(super) fn note_passed(&mut self, id: JobId) {
        self.added.queue.passed = self.live_passers().chain([id]).collect();
    }

    fn live_passers(&self) -> impl Iterator<Item = JobId> {
        let is_live = |id: &JobId| self.running.contains(id) || self.datasets.uploads().contains(id);
        self.added.queue.passed.iter().copied().filter(is_live)
    }
}
