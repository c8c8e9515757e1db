//! Sharing a runner's cores between submitters, and between each submitter's jobs.
//!
//! Workers and notaries run code that users wrote: their kernels and their seals. Fuel bounds the
//! instructions of such code but not its time, since one instruction that misses the cache takes as long as hundreds
//! that do not. So cores are shared by the time that is really used:
//!
//! **A core goes to the submitter who has used the least time lately, and among that submitter's jobs to the one that has
//! used the least.** A user's code is paused after every [`TIME_SLICE`], and its core is given out again by that rule.
//! A built-in program is never paused, because it takes little longer than reading its input does. It may borrow
//! cores that are idle ([`loans`]).
//!
//! Time decides the order of computations, and when a worker gives one up. That signs nothing, and a notary never does it,
//! so no verdict depends on a clock.
//! [`queue`] has the policy, and this module blocks and wakes the threads. `journal/fair-cpu.md` has the measurements.

mod loans;
mod queue;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_dataflow::JobId;
use assay_program::{Preemptor, Program};
use tokio::sync::oneshot;
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

pub(crate) use self::loans::Lender;
use self::queue::{ComputationId, RunQueue};
use crate::{error::StepError, params::TIME_SLICE};

/// A fair-share scheduler for computations that block a thread. Clones share the same cores.
#[derive(Clone)]
pub struct FairCpu(Arc<Mutex<State>>);

/// What a user's code may take. A built-in program has no bounds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bounds {
    /// Set aside for it from its start to its end.
    pub memory_bytes: u64,
    /// It is stopped once it has had a core for this long.
    pub time: Option<Duration>,
}

impl Bounds {
    fn check_time(&self, used: Duration) -> Result<(), StepError> {
        self.time.filter(|&limit| used > limit).map_or(Ok(()), |limit| Err(StepError::TimeLimit(limit)))
    }
}

struct State {
    /// Has a token for each computation.
    computations: TaskTracker,
    queue: RunQueue,
    /// A worker's computations are never displaced: their limit of time gives each slot back.
    has_time_limits: bool,
    /// For each computation that is still wanted, how to wake it if it is waiting. Dropping the sender cancels it.
    wakers: BTreeMap<ComputationId, Option<oneshot::Sender<()>>>,
    /// The computations that no further task of their job is going to follow.
    abandoned: BTreeSet<ComputationId>,
}

/// One computation's place in the queue. Its core and its memory slot are freed when this is dropped.
struct Computation {
    cpu: FairCpu,
    id: ComputationId,
    bounds: Bounds,
    clock: Mutex<CoreClock>,
    _token: TaskTrackerToken,
}

/// How long a computation has had a core.
#[derive(Default)]
struct CoreClock {
    /// `None` while it has none.
    slice_start: Option<Instant>,
    earlier_slices: Duration,
}

impl FairCpu {
    /// A scheduler that lets this many computations run at once.
    pub fn new(cores: u32) -> Self {
        let queue = RunQueue::new(cores.max(1), Instant::now());
        Self(Arc::new(Mutex::new(State {
            computations: TaskTracker::new(),
            queue,
            has_time_limits: false,
            wakers: BTreeMap::new(),
            abandoned: BTreeSet::new(),
        })))
    }

    /// Changes the cores, and the memory that one submitter's kernels may hold. A lower limit is reached as they end.
    pub(crate) fn resize(&self, cores: u32, memory_bytes: u64) {
        self.update(|state| state.queue.resize(cores.max(1), memory_bytes));
    }

    /// The memory that is set aside for users' kernels now.
    pub(crate) fn held_bytes(&self) -> u64 {
        self.0.lock().unwrap().queue.held_bytes()
    }

    /// Stops what is being compiled for these jobs.
    ///
    /// The end of an attempt does not do that, since the job's next task needs the same module. If each began again, a
    /// machine whose tasks are overtaken while it compiles would never finish one.
    pub fn stop_compiling(&self, is_over: impl Fn(JobId) -> bool) {
        let State { queue, abandoned, .. } = &mut *self.0.lock().unwrap();
        abandoned.extend(queue.computations().filter(|&(_, job)| is_over(job)).map(|(id, _)| id));
    }

    /// Waits until no computation is left.
    pub(crate) fn emptied(&self) -> impl Future<Output = ()> + use<> {
        let computations = self.0.lock().unwrap().computations.clone();
        computations.close();
        async move { computations.wait().await }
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
        self.computation(Bounds::default()).execute(job, priority, false, work).await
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
        self.run_within(Bounds::default(), job, priority, program, |program, _| work(program)).await
    }

    /// Like [`run_program`](Self::run_program), with bounds on a user's code. `work` is also given a lender of idle cores.
    pub(crate) async fn run_within<R: Send + 'static>(
        &self,
        bounds: Bounds,
        job: JobId,
        priority: Instant,
        program: Arc<dyn Program>,
        work: impl FnOnce(&dyn Program, Lender) -> R + Send + 'static,
    ) -> io::Result<R> {
        let computation = self.computation(bounds);
        let preemptible = program.preemptible(computation.clone());
        let can_pause = preemptible.is_some();
        let lender = Lender::new(&computation);
        computation
            .execute(job, priority, can_pause, move || work(&*preemptible.unwrap_or(program), lender))
            .await
    }

    fn computation(&self, bounds: Bounds) -> Arc<Computation> {
        let (id, _token) = self.update(|state| (state.queue.new_id(), state.computations.token()));
        Arc::new(Computation { cpu: self.clone(), id, bounds, clock: Mutex::default(), _token })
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
        if !state.has_time_limits
            && let Some(displaced) = state.queue.displace()
        {
            state.wakers.remove(&displaced);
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
            state.queue.insert(self.id, job, priority, can_pause.then_some(self.bounds.memory_bytes));
            state.wakers.insert(self.id, Some(waker));
            state.has_time_limits |= self.bounds.time.is_some();
        });
        woken.await.map_err(|_| cancelled())?;
        let thread = tokio::task::spawn_blocking(move || {
            self.clock.lock().unwrap().slice_start = Some(Instant::now());
            work()
        });
        Ok(thread.await?)
    }
}

impl Preemptor for Computation {
    fn yield_point(&self) -> io::Result<()> {
        let mut clock = self.clock.lock().unwrap();
        if let Some(slice) = clock.slice_start.map(|start| start.elapsed()) {
            if slice < TIME_SLICE {
                return Ok(());
            }
            clock.earlier_slices += slice;
        }
        self.bounds.check_time(clock.earlier_slices)?;
        let (waker, woken) = oneshot::channel();
        self.cpu.update(|state| {
            if let Some(slot) = state.wakers.get_mut(&self.id) {
                *slot = Some(waker);
                state.queue.requeue(self.id);
            } else {
                drop(waker);
            }
        });
        if woken.blocking_recv().is_err() {
            let is_displaced = self.cpu.0.lock().unwrap().queue.is_displaced(self.id);
            return Err(if is_displaced { StepError::Displaced.into() } else { cancelled() });
        }
        clock.slice_start = Some(Instant::now());
        Ok(())
    }

    fn release_core(&self) {
        // Where time is limited, all of it must count, and a volunteer's PC must use no more cores than it was lent.
        if self.bounds.time.is_none() {
            self.clock.lock().unwrap().slice_start = None;
            self.cpu.update(|state| state.queue.run_without_core(self.id));
        }
    }

    fn check_compiling(&self) -> io::Result<()> {
        let CoreClock { slice_start, earlier_slices } = *self.clock.lock().unwrap();
        self.bounds
            .check_time(earlier_slices + slice_start.map_or(Duration::ZERO, |start| start.elapsed()))?;
        let state = self.cpu.0.lock().unwrap();
        if state.queue.is_displaced(self.id) {
            return Err(StepError::Displaced.into());
        }
        if state.abandoned.contains(&self.id) {
            return Err(cancelled());
        }
        Ok(())
    }
}

impl Drop for Computation {
    fn drop(&mut self) {
        self.cpu.update(|state| {
            state.queue.remove(self.id);
            state.abandoned.remove(&self.id);
        });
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
    StepError::Cancelled.into()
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
    async fn endless_code_is_stopped_at_its_time_limit_with_a_fault_that_is_never_signed() {
        let (cpu, bounds) = (FairCpu::new(1), Bounds { memory_bytes: 0, time: Some(5 * TIME_SLICE) });
        let workspace = Workspace { memory_bytes: 0, scratch: Scratch::unlimited("") };
        let run =
            cpu.run_within(bounds, JobId(1), Instant::now(), Arc::new(Endless(None)), move |program, _| {
                program.run(TaskId::new(0, 0), &[], &mut Vec::new(), &workspace)
            });
        let outcome = tokio::time::timeout(Duration::from_secs(60), run).await.expect("it was never stopped");
        assert!(matches!(outcome, Ok(Err(Fault::Local(error))) if error.to_string().contains("limit")));
        cpu.emptied().await;
    }

    /// Compiles on `cpu` until it is stopped. Returns its attempt and its preemptor.
    async fn compile_for_ever(
        cpu: &FairCpu,
        time: Option<Duration>,
    ) -> (tokio::task::JoinHandle<io::Result<()>>, Arc<Computation>) {
        let computation = cpu.computation(Bounds { memory_bytes: 0, time });
        let ((started, has_started), compiling) = (oneshot::channel(), computation.clone());
        let compile = move || {
            started.send(()).unwrap();
            while compiling.check_compiling().is_ok() {
                std::thread::sleep(TIME_SLICE);
            }
        };
        let attempt = tokio::spawn(computation.clone().execute(JobId(1), Instant::now(), true, compile));
        has_started.await.unwrap();
        (attempt, computation)
    }

    #[tokio::test]
    async fn compiling_outlasts_its_attempt_but_not_its_job_or_its_time_limit() {
        let cpu = FairCpu::new(1);
        let (attempt, computation) = compile_for_ever(&cpu, None).await;
        attempt.abort();
        attempt.await.unwrap_err();
        cpu.stop_compiling(|job| job == JobId(2));
        assert!(computation.check_compiling().is_ok(), "the job's next task would have to begin again");
        cpu.stop_compiling(|job| job == JobId(1));
        assert!(computation.check_compiling().is_err());
        drop(computation);

        let (awaited, computation) = compile_for_ever(&cpu, None).await;
        cpu.stop_compiling(|job| job == JobId(1));
        let is_stopped = computation.check_compiling().is_err();
        awaited.abort();
        assert!(is_stopped, "a client that waits keeps a deleted upload's seal compiling");
        drop(computation);

        let (attempt, computation) = compile_for_ever(&cpu, Some(TIME_SLICE)).await;
        attempt.await.unwrap().unwrap();
        assert!(computation.check_compiling().unwrap_err().to_string().contains("limit"));
    }

    #[tokio::test]
    async fn three_submitters_with_endless_code_do_not_keep_out_a_fourth() {
        let (cpu, mut hostile) = (FairCpu::new(1), tokio::task::JoinSet::new());
        for (number, submitter) in (1..).zip([1, 1, 1, 1, 2, 2, 3]) {
            let ((started, has_started), cpu) = (oneshot::channel(), cpu.clone());
            let endless = move |program: &dyn Program| {
                started.send(()).unwrap();
                let workspace = Workspace { memory_bytes: 0, scratch: Scratch::unlimited("") };
                program.run(TaskId::new(0, 0), &[], &mut Vec::new(), &workspace)
            };
            let job = JobId::new(number, submitter, 0);
            hostile.spawn(async move {
                cpu.run_program(job, Instant::now(), Arc::new(Endless(None)), endless).await
            });
            has_started.await.unwrap();
        }
        let honest = cpu.run_program(JobId::new(8, 4, 0), Instant::now(), Arc::new(Endless(None)), |_| ());
        tokio::time::timeout(Duration::from_secs(60), honest).await.expect("it never got a slot").unwrap();
        let displaced = hostile.join_next().await.unwrap().unwrap();
        assert!(
            matches!(displaced, Ok(Err(Fault::Local(error))) if error.to_string().contains("another submitter"))
        );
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
