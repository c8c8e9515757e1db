//! Lending idle cores to a built-in kernel, so that a large task ends sooner (`journal/idle-cores.md`).
//!
//! A loan counts as a core in use, so the owner's limit holds. It brings that core's memory. It is due back when the
//! [queue](super::queue) needs the core, and when the attempt has ended, as it does at a pause.

use assay_program::{BorrowedCore, IdleCores};
use thread_priority::{ThreadPriority, get_current_thread_priority, set_current_thread_priority};

use super::{Computation, FairCpu, State, queue::ComputationId};

/// Lends cores to one computation.
#[derive(Clone)]
pub(crate) struct Lender {
    cpu: FairCpu,
    borrower: ComputationId,
    /// What users' kernels held when the borrower was given its memory. If they hold more, a core's share is less than that.
    held_bytes: u64,
}

struct Loan {
    lender: Lender,
    id: ComputationId,
    /// Of the thread that borrowed. Only on Windows does a new thread not inherit it.
    priority: Option<ThreadPriority>,
}

impl Lender {
    pub(super) fn new(borrower: &Computation) -> Self {
        Self { cpu: borrower.cpu.clone(), borrower: borrower.id, held_bytes: borrower.cpu.held_bytes() }
    }

    fn may_lend(&self, state: &State) -> bool {
        state.wakers.contains_key(&self.borrower) && state.queue.held_bytes() <= self.held_bytes
    }
}

impl IdleCores for Lender {
    fn borrow(&self) -> Option<Box<dyn BorrowedCore>> {
        let id = self.cpu.update(|state| self.may_lend(state).then(|| state.queue.lend(self.borrower)))??;
        let priority = if cfg!(windows) { get_current_thread_priority().ok() } else { None };
        Some(Box::new(Loan { lender: self.clone(), id, priority }))
    }
}

impl BorrowedCore for Loan {
    fn prepare_thread(&self) {
        let _ = self.priority.map(set_current_thread_priority);
    }

    fn is_due_back(&self) -> bool {
        let state = self.lender.cpu.0.lock().unwrap();
        !self.lender.may_lend(&state) || state.queue.is_due_back(self.lender.borrower)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.lender.cpu.update(|state| state.queue.remove(self.id));
    }
}

#[cfg(test)]
mod tests {
    use std::{
        iter,
        sync::Arc,
        time::{Duration, Instant},
    };

    use assay_dataflow::JobId;

    use super::{super::Bounds, *};

    /// Queues a built-in kernel, or a user's that needs `memory_bytes`. It runs, or waits, until it is dropped.
    fn start(cpu: &FairCpu, delay_s: u64, memory_bytes: Option<u64>) -> (Arc<Computation>, Lender) {
        let (computation, priority) =
            (cpu.computation(Bounds::default()), Instant::now() + Duration::from_secs(delay_s));
        cpu.update(|state| {
            state.queue.insert(computation.id, JobId(1), priority, memory_bytes);
            state.wakers.insert(computation.id, None);
        });
        (computation.clone(), Lender::new(&computation))
    }

    fn borrow_all(lender: &Lender) -> Vec<Box<dyn BorrowedCore>> {
        iter::from_fn(|| lender.borrow()).collect()
    }

    #[test]
    fn only_idle_cores_are_lent_and_one_is_due_back_for_a_task_that_waits() {
        let cpu = FairCpu::new(4);
        let ((_large, lender), _other) = (start(&cpu, 0, None), start(&cpu, 0, None));
        let mut loans = borrow_all(&lender);
        assert_eq!(loans.len(), 2);
        assert!(!loans[0].is_due_back());

        let waiting = start(&cpu, 0, None);
        assert!(loans.pop().unwrap().is_due_back());
        assert!(!loans[0].is_due_back() && lender.borrow().is_none());
        drop(waiting);
        assert_eq!(borrow_all(&lender).len(), 1);
    }

    #[test]
    fn a_background_task_leaves_idle_cores_to_a_more_urgent_one() {
        let cpu = FairCpu::new(4);
        let (_audit, background) = start(&cpu, 100, None);
        let loans = [background.borrow().unwrap(), background.borrow().unwrap()];
        let (urgent, lender) = start(&cpu, 0, None);
        assert!(lender.borrow().is_none());
        assert!(loans.into_iter().all(|loan| loan.is_due_back()));
        assert!(background.borrow().is_none());
        assert_eq!(borrow_all(&lender).len(), 2);
        drop(urgent);
        assert_eq!(borrow_all(&background).len(), 3);
    }

    #[test]
    fn loans_end_with_the_attempt_with_a_lower_limit_and_when_a_users_kernel_takes_their_memory() {
        let changes: [fn(&FairCpu, &Lender) -> Option<_>; 3] = [
            |cpu, lender| cpu.update(|state| state.wakers.remove(&lender.borrower)).and(None),
            |cpu, _| {
                cpu.resize(1, u64::MAX);
                None
            },
            |cpu, _| Some(start(cpu, 0, Some(1 << 30))),
        ];
        for change in changes {
            let cpu = FairCpu::new(4);
            let (_large, lender) = start(&cpu, 0, None);
            let loan = lender.borrow().unwrap();
            let _kept = change(&cpu, &lender);
            assert!(loan.is_due_back());
            drop(loan);
            assert!(lender.borrow().is_none());
        }
    }
}
