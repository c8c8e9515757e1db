//! Running one task on the cores that its host has to spare, with the same output on any number of them.
//!
//! A kernel divides its work into numbered *units*, which depend on its input alone. Threads take units in order, and
//! what they [put](Units::put) reaches one consumer in that order. The kernel's own thread always works. Each other
//! thread has a borrowed core, and gives it back between two units if the host asks for it.

mod fixed;
#[cfg(test)]
mod tests;

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    io,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{Condvar, Mutex, MutexGuard},
    thread,
};

pub use self::fixed::FixedCores;
use crate::Fault;

/// The cores of a host that no task is using.
pub trait IdleCores: Send + Sync {
    /// One of them, which comes with as much memory as the task's own [`Workspace`](crate::Workspace). It never blocks.
    fn borrow(&self) -> Option<Box<dyn BorrowedCore>>;
}

/// A core that goes back to the host when this is dropped.
pub trait BorrowedCore: Send {
    /// Called first on the new thread that is to use the core.
    fn prepare_thread(&self) {}

    /// Whether the host needs the core again.
    fn is_due_back(&self) -> bool;
}

/// How a kernel's work is shared among threads.
#[derive(Clone, Copy)]
pub struct Sharing<'a> {
    /// With none, everything runs on the calling thread.
    pub idle_cores: Option<&'a dyn IdleCores>,
    /// How much of later units' output may wait for an earlier unit to end.
    pub backlog_bytes: usize,
}

impl Sharing<'_> {
    /// Calls `work` once on each thread, to do whichever of the `units` it can [take](Units::take). What it puts goes to
    /// `consume`, unit by unit. The first fault stops all threads, and is returned.
    pub fn run<T: Send>(
        self,
        units: u32,
        mut consume: impl FnMut(T) -> Result<(), Fault> + Send,
        work: impl Fn(&Units<T>) -> Result<(), Fault> + Sync,
    ) -> Result<(), Fault> {
        let state = State {
            taken: 0,
            consumed: 0,
            backlog: BTreeMap::new(),
            backlog_bytes: 0,
            consume: Some(&mut consume),
            fault: None,
            waiting: Vec::new(),
        };
        let shared = Shared { sharing: self, units, state: Mutex::new(state), changed: Condvar::new() };
        thread::scope(|scope| work_on(scope, &shared, &work, None));
        shared.state.into_inner().unwrap().fault.map_or(Ok(()), Err)
    }
}

type Consume<'a, T> = dyn FnMut(T) -> Result<(), Fault> + Send + 'a;
type Work<'a, T> = dyn Fn(&Units<T>) -> Result<(), Fault> + Sync + 'a;

struct Shared<'a, T> {
    sharing: Sharing<'a>,
    units: u32,
    state: Mutex<State<'a, T>>,
    changed: Condvar,
}

struct State<'a, T> {
    /// The units before these have been taken, and have been consumed to their ends.
    taken: u32,
    consumed: u32,
    /// Each unit's items with their sizes. `None` marks its end.
    backlog: BTreeMap<u32, VecDeque<(Option<T>, usize)>>,
    backlog_bytes: usize,
    /// `None` while a thread is calling it.
    consume: Option<&'a mut Consume<'a, T>>,
    fault: Option<Fault>,
    /// The units whose threads wait, and have not been woken yet.
    waiting: Vec<u32>,
}

fn work_on<'scope, T: Send>(
    scope: &'scope thread::Scope<'scope, '_>,
    shared: &'scope Shared<'_, T>,
    work: &'scope Work<'_, T>,
    core: Option<Box<dyn BorrowedCore>>,
) {
    let start_thread = |core: Box<dyn BorrowedCore>| {
        // If the system has no thread to give, the core goes back, and the others do the work.
        let _ = thread::Builder::new().spawn_scoped(scope, move || {
            core.prepare_thread();
            work_on(scope, shared, work, Some(core));
        });
    };
    let units = Units { shared, core: core.as_deref(), start_thread: &start_thread, unit: Cell::new(0) };
    match catch_unwind(AssertUnwindSafe(|| work(&units))) {
        Ok(Ok(())) => {}
        Ok(Err(fault)) => drop(units.fail(fault)),
        Err(panic) => {
            // The others may be waiting for this thread's unit.
            units.fail(stopped());
            resume_unwind(panic)
        }
    }
}

/// One thread's access to the units.
pub struct Units<'a, 'shared, T> {
    shared: &'a Shared<'shared, T>,
    core: Option<&'a dyn BorrowedCore>,
    start_thread: &'a dyn Fn(Box<dyn BorrowedCore>),
    unit: Cell<u32>,
}

impl<'shared, T> Units<'_, 'shared, T> {
    /// The next unit, or `None` if this thread should stop. While more are left, it starts another thread if it can.
    pub fn take(&self) -> Option<u32> {
        if self.core.is_some_and(BorrowedCore::is_due_back) {
            return None;
        }
        let (unit, left) = {
            let mut state = self.state();
            if state.fault.is_some() || state.taken == self.shared.units {
                return None;
            }
            state.taken += 1;
            (state.taken - 1, self.shared.units - state.taken)
        };
        self.unit.set(unit);
        if let Some(core) = self.shared.sharing.idle_cores.filter(|_| left > 0).and_then(IdleCores::borrow) {
            (self.start_thread)(core);
        }
        Some(unit)
    }

    /// Adds an item, which takes so many `bytes`, to the output of this thread's unit. It waits while the backlog is full.
    pub fn put(&self, item: T, bytes: usize) -> Result<(), Fault> {
        self.push(Some(item), bytes)
    }

    /// Ends this thread's unit. Until then, nothing of a later unit is consumed.
    pub fn end(&self) -> Result<(), Fault> {
        self.push(None, 0)
    }

    /// Stops all threads before this one has returned its fault, for one that has left shared state half changed.
    pub fn fail(&self, fault: Fault) -> Fault {
        self.state().fault.get_or_insert(fault);
        self.shared.changed.notify_all();
        stopped()
    }

    /// Fails if any thread has.
    pub fn check(&self) -> Result<(), Fault> {
        self.state().fault.as_ref().map_or(Ok(()), |_| Err(stopped()))
    }

    /// Whichever thread finds the consumer free calls it, for as long as there are items whose turn has come.
    fn push(&self, item: Option<T>, bytes: usize) -> Result<(), Fault> {
        let (unit, mut state) = (self.unit.get(), self.state());
        // The earliest unit waits only for a consumer that is at work, so some thread can always go on.
        while state.fault.is_none()
            && state.backlog_bytes > self.shared.sharing.backlog_bytes
            && (unit != state.consumed || state.consume.is_none())
        {
            state.waiting.push(unit);
            state = self.shared.changed.wait(state).unwrap();
        }
        if state.fault.is_some() {
            return Err(stopped());
        }
        state.backlog.entry(unit).or_default().push_back((item, bytes));
        state.backlog_bytes += bytes;
        let Some(consume) = state.consume.take() else { return Ok(()) };
        while let Some(item) = state.pop() {
            // Waking is dear, so the others sleep until they can put many items.
            let has_room = state.backlog_bytes <= self.shared.sharing.backlog_bytes / 2;
            self.unlock(state, has_room);
            consume(item)?;
            state = self.state();
        }
        state.consume = Some(consume);
        let may_go_on = state.backlog_bytes <= self.shared.sharing.backlog_bytes / 2
            || state.waiting.contains(&state.consumed);
        self.unlock(state, may_go_on);
        Ok(())
    }

    fn state(&self) -> MutexGuard<'_, State<'shared, T>> {
        self.shared.state.lock().unwrap()
    }

    fn unlock(&self, mut state: MutexGuard<State<T>>, wakes: bool) {
        if wakes && !state.waiting.is_empty() {
            state.waiting.clear();
            drop(state);
            self.shared.changed.notify_all();
        }
    }
}

impl<T> State<'_, T> {
    /// The next item, if it has been put.
    fn pop(&mut self) -> Option<T> {
        loop {
            let (item, bytes) = self.backlog.get_mut(&self.consumed)?.pop_front()?;
            self.backlog_bytes -= bytes;
            if item.is_some() {
                return item;
            }
            self.backlog.remove(&self.consumed);
            self.consumed += 1;
        }
    }
}

/// What a thread is told once another has failed. It never takes the place of that fault.
fn stopped() -> Fault {
    io::Error::other("another thread of the task has failed").into()
}
