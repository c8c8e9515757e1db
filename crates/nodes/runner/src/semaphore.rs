//! A semaphore whose waiters pass in order of urgency.
//!
//! A runner has more attempts than cores. Sharing evenly would make all of them late, and every
//! reducer waits for the mappers, so the most urgent attempt takes all that it can use.
//! A notary uses [`FairCpu`](crate::FairCpu) instead, which keeps that order only within each job.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_protocol::AttemptKind;
use tokio::sync::oneshot;

/// How long newer work may overtake an attempt that no consumer waits for. It is finite so that audits are
/// answered even by a runner that is never idle.
const BACKGROUND_DELAY: Duration = Duration::from_secs(10);

/// An attempt's place in the order: the time of its assignment, or a little later for background work. The earliest
/// goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Urgency(pub Instant);

impl Urgency {
    pub fn of(kind: AttemptKind, assigned: Instant) -> Self {
        Self(if matches!(kind, AttemptKind::Audit | AttemptKind::Copy) {
            assigned + BACKGROUND_DELAY
        } else {
            assigned
        })
    }
}

/// A worker's cores. Clones share them.
#[derive(Clone)]
pub struct PrioritySemaphore(Arc<Mutex<Waiters>>);

struct Waiters {
    permits: usize,
    /// More than `permits` for a while, after those are reduced.
    taken: usize,
    arrivals: u64,
    waiting: BTreeMap<(Urgency, u64), oneshot::Sender<CorePermit>>,
}

/// The right to use one core, until this is dropped.
pub struct CorePermit(Option<PrioritySemaphore>);

impl PrioritySemaphore {
    pub fn new(permits: usize) -> Self {
        Self(Arc::new(Mutex::new(Waiters {
            permits: permits.max(1),
            taken: 0,
            arrivals: 0,
            waiting: BTreeMap::new(),
        })))
    }

    /// Takes a place in the queue at once. Dropping the future gives it up.
    pub fn enter(&self, urgency: Urgency) -> impl Future<Output = CorePermit> + Unpin + use<> {
        let (grant, granted) = oneshot::channel();
        let mut queue = self.0.lock().unwrap();
        match self.take_free(&mut queue) {
            Some(permit) => drop(grant.send(permit)),
            None => {
                queue.arrivals += 1;
                let place = (urgency, queue.arrivals);
                queue.waiting.insert(place, grant);
            }
        }
        futures::FutureExt::map(granted, |permit| permit.expect("a semaphore with waiters has permits out"))
    }

    /// Changes the number of permits. Those that are out stay valid.
    pub fn resize(&self, permits: usize) {
        self.0.lock().unwrap().permits = permits.max(1);
        self.admit_waiters();
    }

    /// Waits until every permit that is out now has come back.
    pub fn emptied(&self) -> impl Future<Output = ()> + use<> {
        self.resize(1);
        futures::FutureExt::map(self.enter(Urgency(Instant::now())), drop)
    }

    fn take_free(&self, queue: &mut Waiters) -> Option<CorePermit> {
        (queue.taken < queue.permits && queue.waiting.is_empty()).then(|| {
            queue.taken += 1;
            CorePermit(Some(self.clone()))
        })
    }

    fn admit_waiters(&self) {
        let mut queue = self.0.lock().unwrap();
        while queue.taken < queue.permits
            && let Some((_, waiter)) = queue.waiting.pop_first()
        {
            queue.taken += 1;
            // Not under the lock, since a waiter that gives up at this moment drops its permit inside `send`.
            drop(queue);
            let refused = waiter.send(CorePermit(Some(self.clone()))).err();
            queue = self.0.lock().unwrap();
            if let Some(mut unwanted) = refused {
                unwanted.0 = None;
                queue.taken -= 1;
            }
        }
    }
}

impl Drop for CorePermit {
    fn drop(&mut self) {
        let Some(semaphore) = self.0.take() else { return };
        semaphore.0.lock().unwrap().taken -= 1;
        semaphore.admit_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn older_work_goes_first_and_an_audit_waits_but_not_for_ever() {
        let (semaphore, start) = (PrioritySemaphore::new(1), Instant::now());
        let enter = |kind, second| semaphore.enter(Urgency::of(kind, start + Duration::from_secs(second)));
        let mut running = semaphore.enter(Urgency(start)).now_or_never().unwrap();
        let (much_later, audit) = (enter(AttemptKind::Produce, 60), enter(AttemptKind::Audit, 0));
        let (newer, older) = (enter(AttemptKind::Produce, 2), enter(AttemptKind::Produce, 1));
        drop(enter(AttemptKind::Produce, 0));

        for mut next in [older, newer, audit, much_later] {
            assert!((&mut next).now_or_never().is_none());
            drop(running);
            running = next.now_or_never().unwrap();
        }
        assert!(semaphore.enter(Urgency(start)).now_or_never().is_none());
        drop(running);
        assert!(semaphore.enter(Urgency(start)).now_or_never().is_some());
    }

    #[test]
    fn more_permits_admit_waiters_at_once_and_fewer_take_effect_as_they_come_back() {
        let semaphore = PrioritySemaphore::new(1);
        let enter = || semaphore.enter(Urgency(Instant::now()));
        let (first, second, mut third) = (enter().now_or_never().unwrap(), enter(), enter());
        semaphore.resize(2);
        let second = second.now_or_never().unwrap();

        semaphore.resize(1);
        drop(first);
        assert!((&mut third).now_or_never().is_none());
        drop(second);
        assert!(third.now_or_never().is_some());
    }
}
