//! The machine as readers see it, and the changes that led there.
//!
//! Commands are applied to a private copy, which is then published whole. So no reader holds up the log, and a
//! subscriber always gets a machine together with exactly the changes that it has not yet seen.

use std::sync::{Arc, Mutex};

use tokio::sync::{Notify, watch};

use crate::{
    StateMachine,
    recovery::{History, LogPosition},
};

/// A subscriber this far behind is better off starting afresh. It is ten changes for each of 400,000 tasks.
const CHANGES_MAX: usize = 4 << 20;

/// The latest machine that readers may see, and the changes that the subscriber has yet to take.
pub(crate) struct Published<M: StateMachine> {
    latest: Mutex<Latest<M>>,
    applied: watch::Sender<Option<LogPosition>>,
    history: watch::Sender<History>,
}

struct Latest<M: StateMachine> {
    machine: Arc<M>,
    subscriber: Option<Subscriber<M>>,
}

struct Subscriber<M: StateMachine> {
    changes: Vec<M::Change>,
    wake: Arc<Notify>,
}

impl<M: StateMachine> Drop for Subscriber<M> {
    fn drop(&mut self) {
        self.wake.notify_one();
    }
}

impl<M: StateMachine> Published<M> {
    pub fn new() -> Self {
        let latest = Mutex::new(Latest { machine: Arc::default(), subscriber: None });
        Self { latest, applied: watch::Sender::new(None), history: watch::Sender::default() }
    }

    pub fn machine(&self) -> Arc<M> {
        self.latest.lock().unwrap().machine.clone()
    }

    /// Never ahead of [`machine`](Self::machine).
    pub fn applied(&self) -> watch::Receiver<Option<LogPosition>> {
        self.applied.subscribe()
    }

    /// All that this member has applied, also before it restarted. So it may be ahead of the machine.
    pub fn history(&self) -> watch::Receiver<History> {
        self.history.subscribe()
    }

    /// Records that `history` has been applied, unless more has.
    pub fn remember(&self, history: &History) {
        if history.last() > self.history.borrow().last() {
            self.history.send_replace(history.clone());
        }
    }

    /// `changes` is `None` for a machine that came from a snapshot.
    pub fn publish(&self, machine: M, applied: &History, changes: Option<Vec<M::Change>>) {
        self.remember(applied);
        let mut latest = self.latest.lock().unwrap();
        let replaced = std::mem::replace(&mut latest.machine, Arc::new(machine));
        match (&mut latest.subscriber, changes) {
            (_, Some(changes)) if changes.is_empty() => {}
            (Some(subscriber), Some(changes)) if subscriber.changes.len() < CHANGES_MAX => {
                subscriber.changes.extend(changes);
                subscriber.wake.notify_one();
            }
            _ => latest.subscriber = None,
        }
        drop(latest);
        self.applied.send_replace(applied.last());
        // Freeing a whole machine takes long, so not under the lock.
        drop(replaced);
    }

    pub fn subscribe(self: &Arc<Self>) -> (Arc<M>, Feed<M>) {
        let wake = Arc::new(Notify::new());
        let mut latest = self.latest.lock().unwrap();
        latest.subscriber = Some(Subscriber { changes: Vec::new(), wake: wake.clone() });
        (latest.machine.clone(), Feed { published: self.clone(), wake })
    }
}

/// Every change since [`Replica::subscribe`](crate::Replica::subscribe), in order. Dropping it unsubscribes.
pub struct Feed<M: StateMachine> {
    published: Arc<Published<M>>,
    wake: Arc<Notify>,
}

/// The error of a [`Feed`] that has missed changes, and will give no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("changes were missed, through a snapshot, a backlog or a newer subscriber; subscribe afresh")]
pub struct Lagged;

impl<M: StateMachine> Feed<M> {
    /// The newest machine, and the changes between the one handed out last and it.
    pub fn take(&mut self) -> Result<(Arc<M>, Vec<M::Change>), Lagged> {
        let mut latest = self.published.latest.lock().unwrap();
        let changes = std::mem::take(self.changes(&mut latest).ok_or(Lagged)?);
        Ok((latest.machine.clone(), changes))
    }

    /// Waits until [`take`](Self::take) has changes to give, or has lagged. Cancel-safe.
    pub async fn ready(&self) {
        while self
            .changes(&mut self.published.latest.lock().unwrap())
            .is_some_and(|changes| changes.is_empty())
        {
            self.wake.notified().await;
        }
    }

    fn changes<'a>(&self, latest: &'a mut Latest<M>) -> Option<&'a mut Vec<M::Change>> {
        let ours = latest.subscriber.as_mut().filter(|subscriber| Arc::ptr_eq(&subscriber.wake, &self.wake));
        ours.map(|subscriber| &mut subscriber.changes)
    }
}

impl<M: StateMachine> Drop for Feed<M> {
    fn drop(&mut self) {
        let mut latest = self.published.latest.lock().unwrap();
        if self.changes(&mut latest).is_some() {
            latest.subscriber = None;
        }
    }
}
