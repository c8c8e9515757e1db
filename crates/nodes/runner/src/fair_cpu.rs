//! Sharing a notary's cores between submitters, and between each submitter's jobs.
//!
//! A notary runs code that users wrote: their seals, and their kernels when it settles a dispute. Fuel bounds the
//! instructions of such code but not its time, since one instruction that misses the cache takes as long as hundreds
//! that do not. So cores are shared by the time that is really used:
//!
//! **A core goes to the submitter who has used the least time lately, and among that submitter's jobs to the one that has
//! used the least.** A user's code is paused after every [`TIME_SLICE`], and its core is given out again by that rule.
//! A built-in program is never paused, because it takes little longer than reading its input does.
//!
//! Time decides only the order of computations. None is ever failed for being slow, so no verdict depends on a clock.
//! [`queue`] has the policy, and this module blocks and wakes the threads. `journal/fair-cpu.md` has the measurements.

mod queue;

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_dataflow::JobId;
use assay_program::{Preemptor, Program};
use tokio::sync::oneshot;

use self::queue::{ComputationId, RunQueue};

/// How long a user's code runs before its core is given out again. A switch of threads costs a thousandth of this.
const TIME_SLICE: Duration = Duration::from_millis(10);

/// A fair-share scheduler for computations that block a thread. Clones share the same cores.
#[derive(Clone)]
pub struct FairCpu(Arc<Mutex<State>>);

struct State {
    queue: RunQueue,
    /// For each computation that is still wanted, how to wake it if it is waiting. Dropping the sender cancels it.
    wakers: BTreeMap<ComputationId, Option<oneshot::Sender<()>>>,
}

/// One computation's place in the queue. Its core and its memory slot are freed when this is dropped.
struct Computation {
    cpu: FairCpu,
    id: ComputationId,
    /// `None` while it has no core.
    slice_end: Mutex<Option<Instant>>,
}

impl FairCpu {
    /// A scheduler that lets this many computations run at once.
    pub fn new(cores: u32) -> Self {
        let queue = RunQueue::new(cores.max(1), Instant::now());
        Self(Arc::new(Mutex::new(State { queue, wakers: BTreeMap::new() })))
    }

    /// Runs `work`, which must contain no user's code, on a blocking thread once `job` is due a core. Within a job, the
    /// computation with the earliest `priority` goes first. A panic is an error.
    ///
    /// Work that has begun keeps its core until it ends, even if the future is dropped.
    pub async fn run<R: Send + 'static>(
        &self,
        job: JobId,
        priority: Instant,
        work: impl FnOnce() -> R + Send + 'static,
    ) -> io::Result<R> {
        self.computation().execute(job, priority, false, work).await
    }

    /// Like [`run`](Self::run), for work that calls `program`. If that is a user's code, it is paused whenever another
    /// job is due its core, and stopped when the future is dropped.
    pub async fn run_program<R: Send + 'static>(
        &self,
        job: JobId,
        priority: Instant,
        program: Arc<dyn Program>,
        work: impl FnOnce(&dyn Program) -> R + Send + 'static,
    ) -> io::Result<R> {
        let computation = self.computation();
        let preemptible = program.preemptible(computation.clone());
        let can_pause = preemptible.is_some();
        computation.execute(job, priority, can_pause, move || work(&*preemptible.unwrap_or(program))).await
    }

    fn computation(&self) -> Arc<Computation> {
        let id = self.update(|state| state.queue.new_id());
        Arc::new(Computation { cpu: self.clone(), id, slice_end: Mutex::default() })
    }

    /// Makes a change, and then gives out any cores that are free.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.lock().unwrap();
        state.queue.advance(Instant::now());
        let changed = change(&mut state);
        while let Some(next) = state.queue.dispatch() {
            if let Some(waker) = state.wakers.get_mut(&next).and_then(Option::take) {
                // If nobody is listening, the computation is being dropped, which frees the core.
                let _ = waker.send(());
            }
        }
        changed
    }
}

impl Computation {
    async fn execute<R: Send + 'static>(
        self: Arc<Self>,
        job: JobId,
        priority: Instant,
        can_pause: bool,
        work: impl FnOnce() -> R + Send + 'static,
    ) -> io::Result<R> {
        let _cancel_when_dropped = CancelOnDrop(self.cpu.clone(), self.id);
        let (waker, woken) = oneshot::channel();
        self.cpu.update(|state| {
            state.queue.insert(self.id, job, priority, can_pause);
            state.wakers.insert(self.id, Some(waker));
        });
        woken.await.map_err(|_| cancelled())?;
        let thread = tokio::task::spawn_blocking(move || {
            *self.slice_end.lock().unwrap() = Some(Instant::now() + TIME_SLICE);
            work()
        });
        Ok(thread.await?)
    }
}

impl Preemptor for Computation {
    fn yield_point(&self) -> io::Result<()> {
        let mut slice_end = self.slice_end.lock().unwrap();
        if slice_end.is_some_and(|end| Instant::now() < end) {
            return Ok(());
        }
        let (waker, woken) = oneshot::channel();
        self.cpu.update(|state| {
            if let Some(slot) = state.wakers.get_mut(&self.id) {
                *slot = Some(waker);
                state.queue.requeue(self.id);
            } else {
                drop(waker);
            }
        });
        woken.blocking_recv().map_err(|_| cancelled())?;
        *slice_end = Some(Instant::now() + TIME_SLICE);
        Ok(())
    }

    fn release_core(&self) {
        *self.slice_end.lock().unwrap() = None;
        self.cpu.update(|state| state.queue.release_core(self.id));
    }
}

impl Drop for Computation {
    fn drop(&mut self) {
        self.cpu.update(|state| state.queue.remove(self.id));
    }
}

/// Wakes a paused computation with an error, or makes a running one fail at the end of its time slice.
struct CancelOnDrop(FairCpu, ComputationId);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.update(|state| state.wakers.remove(&self.1));
    }
}

fn cancelled() -> io::Error {
    crate::error::StepError::Cancelled.into()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use assay_commitment::Piece;
    use assay_dataflow::TaskId;
    use assay_program::{
        CutError, CutOptions, Emit, Fault, InputFile, InputSummary, Scratch, Sink, Workspace,
    };

    use super::*;

    /// A user's kernel that runs until it is stopped.
    struct Endless(Option<Arc<dyn Preemptor>>);

    impl Program for Endless {
        fn cut(&self, _: &[InputFile], _: &CutOptions, _: &Emit) -> Result<Vec<InputSummary>, CutError> {
            unimplemented!()
        }

        fn run(&self, _: TaskId, _: &[Piece], _: &mut dyn Sink, _: &Workspace) -> Result<(), Fault> {
            loop {
                self.0.as_ref().unwrap().yield_point()?;
            }
        }

        fn preemptible(&self, preemptor: Arc<dyn Preemptor>) -> Option<Arc<dyn Program>> {
            Some(Arc::new(Self(Some(preemptor))))
        }
    }

    #[tokio::test]
    async fn endless_code_is_paused_for_another_job_and_can_be_stopped_while_it_is_paused() {
        let (cpu, now) = (FairCpu::new(1), Instant::now());
        let ((started, has_started), (stopped, has_stopped)) = (oneshot::channel(), mpsc::channel());
        let endless = move |program: &dyn Program| {
            started.send(()).unwrap();
            let workspace = Workspace { memory_bytes: 0, scratch: Scratch::unlimited("") };
            stopped.send(program.run(TaskId::new(0, 0), &[], &mut Vec::new(), &workspace)).unwrap();
        };
        let shared = cpu.clone();
        let hostile =
            tokio::spawn(
                async move { shared.run_program(JobId(1), now, Arc::new(Endless(None)), endless).await },
            );
        has_started.await.unwrap();

        // This holds the only core, so the endless kernel is paused when it is aborted.
        let honest = cpu.run(JobId(2), now, move || {
            hostile.abort();
            has_stopped.recv_timeout(Duration::from_secs(60))
        });
        let outcome =
            tokio::time::timeout(Duration::from_secs(120), honest).await.expect("it was never paused");
        assert!(matches!(outcome.unwrap(), Ok(Err(Fault::Local(_)))));
    }
}
