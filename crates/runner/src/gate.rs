//! A semaphore whose waiters pass in order of urgency.
//!
//! A runner has more attempts than cores. Sharing evenly would make all of them late, and every
//! reducer waits for the mappers, so the most urgent attempt takes all that it can use.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_protocol::Duty;
use tokio::sync::oneshot;

/// How long newer work may overtake an attempt that no consumer waits for. It is finite so that audits are
/// answered even by a runner that is never idle.
const HANDICAP: Duration = Duration::from_secs(10);

/// Less is sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn(Instant);

impl Turn {
    pub fn of(duty: Duty, assigned: Instant) -> Self {
        Self(if matches!(duty, Duty::Audit | Duty::Copy) { assigned + HANDICAP } else { assigned })
    }
}

#[derive(Clone)]
pub struct Gate(Arc<Mutex<Queue>>);

struct Queue {
    free: usize,
    arrivals: u64,
    waiting: BTreeMap<(Turn, u64), oneshot::Sender<Permit>>,
}

pub struct Permit(Option<Gate>);

impl Gate {
    pub fn new(permits: usize) -> Self {
        Self(Arc::new(Mutex::new(Queue { free: permits.max(1), arrivals: 0, waiting: BTreeMap::new() })))
    }

    /// Takes a place in the queue at once. Dropping the future gives it up.
    pub fn enter(&self, turn: Turn) -> impl Future<Output = Permit> + Unpin + use<> {
        let (grant, granted) = oneshot::channel();
        let mut queue = self.0.lock().unwrap();
        match self.take_free(&mut queue) {
            Some(permit) => drop(grant.send(permit)),
            None => {
                queue.arrivals += 1;
                let place = (turn, queue.arrivals);
                queue.waiting.insert(place, grant);
            }
        }
        futures::FutureExt::map(granted, |permit| permit.expect("a gate with waiters has permits out"))
    }

    fn take_free(&self, queue: &mut Queue) -> Option<Permit> {
        queue.free = queue.free.checked_sub(1)?;
        Some(Permit(Some(self.clone())))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some(gate) = self.0.take() else { return };
        loop {
            let mut queue = gate.0.lock().unwrap();
            let Some((_, waiter)) = queue.waiting.pop_first() else {
                queue.free += 1;
                return;
            };
            drop(queue);
            match waiter.send(Permit(Some(gate.clone()))) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn older_work_goes_first_and_an_audit_waits_but_not_for_ever() {
        let (gate, start) = (Gate::new(1), Instant::now());
        let enter = |duty, second| gate.enter(Turn::of(duty, start + Duration::from_secs(second)));
        let mut running = gate.enter(Turn(start)).now_or_never().unwrap();
        let (much_later, audit) = (enter(Duty::Produce, 60), enter(Duty::Audit, 0));
        let (newer, older) = (enter(Duty::Produce, 2), enter(Duty::Produce, 1));
        drop(enter(Duty::Produce, 0));

        for mut next in [older, newer, audit, much_later] {
            assert!((&mut next).now_or_never().is_none());
            drop(running);
            running = next.now_or_never().unwrap();
        }
        assert!(gate.enter(Turn(start)).now_or_never().is_none());
        drop(running);
        assert!(gate.enter(Turn(start)).now_or_never().is_some());
    }
}
