//! What a command that reads a whole result may use, and how it shares its work among threads.

use std::{
    num::NonZero,
    panic::resume_unwind,
    path::PathBuf,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{SyncSender, sync_channel},
    },
    thread,
};

use assay_program::{Fault, Scratch, Workspace, in_parallel};

use crate::{Error, Resources};

/// The program itself takes this much memory before it reads anything.
const PROGRAM_BYTES: u64 = 24_000_000;
/// The least that a thread gets for sorting, or for text that waits to be written.
const SPARE_BYTES_MIN: u64 = 4 << 20;

/// The threads, memory and disk with which a result is exported or merged. None of them shows in the output.
#[derive(Clone)]
pub struct Machine<'a> {
    /// Fewer threads run if the memory is too little for all of them.
    pub resources: Resources,
    /// The folder for scratch files. They have no names, so not even a crash leaves them behind.
    pub scratch: PathBuf,
    /// Is told, from any thread, what is being done and which share of that is finished.
    pub progress: &'a (dyn Fn(&'static str, f64) + Sync),
}

impl Default for Machine<'_> {
    fn default() -> Self {
        Self {
            resources: Resources::with_threads(thread::available_parallelism().map_or(1, NonZero::get)),
            scratch: std::env::temp_dir(),
            progress: &|_, _| (),
        }
    }
}

impl Machine<'_> {
    /// The least memory that can be kept to.
    pub const MEMORY_BYTES_MIN: u64 = 32_000_000;

    /// As many threads as can have `thread_bytes_min` each.
    pub(super) fn pool(&self, thread_bytes_min: usize) -> Pool<'_> {
        let bytes = self.resources.memory_bytes.saturating_sub(PROGRAM_BYTES);
        let bytes = usize::try_from(bytes).unwrap_or(usize::MAX);
        let threads = self.resources.threads.min(bytes / thread_bytes_min).max(1);
        Pool { machine: self, threads, thread_bytes: bytes / threads }
    }

    /// Threads that cannot do without `held_bytes` each, and the memory that they have besides.
    pub(super) fn pool_besides(&self, held_bytes: u64) -> Result<Pool<'_>, Error> {
        let thread_bytes = held_bytes + SPARE_BYTES_MIN;
        if self.resources.memory_bytes < PROGRAM_BYTES + thread_bytes {
            return Err(Error::TooLittleMemory(PROGRAM_BYTES + thread_bytes));
        }
        let pool = self.pool(thread_bytes as usize);
        Ok(Pool { thread_bytes: pool.thread_bytes - held_bytes as usize, ..pool })
    }
}

/// Some threads, and the memory of each.
#[derive(Clone, Copy)]
pub struct Pool<'a> {
    pub machine: &'a Machine<'a>,
    pub threads: usize,
    pub thread_bytes: usize,
}

/// How far threads may run ahead of the task whose messages are being received.
#[derive(Clone, Copy)]
pub struct Backlog {
    pub tasks: usize,
    /// For each task.
    pub messages: usize,
}

impl Backlog {
    /// For tasks that each send one small message. A huge bucket then holds up no other thread.
    pub const DIGESTS: Self = Self { tasks: 512, messages: 2 };
}

/// Takes one task's messages. It blocks if that task is too far ahead of the earlier ones.
pub struct OrderedSender<M>(SyncSender<Option<M>>);

impl<M> OrderedSender<M> {
    pub fn send(&self, message: M) {
        // If the receiver has left, it has an error to report, and no further task starts.
        let _ = self.0.send(Some(message));
    }
}

impl Pool<'_> {
    /// Room for one thread's sorting.
    pub fn workspace(self) -> Workspace {
        Workspace { memory_bytes: self.thread_bytes / 2, scratch: Scratch::unlimited(&self.machine.scratch) }
    }

    /// Shares out the tasks, in order. Each thread calls `worker` once, and gives its tasks to what that returns.
    pub fn run<T, W: FnMut(T) -> Result<(), Error>>(
        self,
        step: &'static str,
        tasks: impl ExactSizeIterator<Item = Result<T, Error>> + Send,
        worker: impl Fn() -> W + Sync,
    ) -> Result<(), Error> {
        self.share(step, tasks.len(), tasks, worker)
    }

    /// As [`run`](Self::run), but `receive` gets all messages of the first task, then all of the second, and so on. It
    /// gets none from beyond a task that failed.
    pub fn run_in_order<T, M: Send, W: FnMut(T, &OrderedSender<M>) -> Result<(), Error>>(
        self,
        step: &'static str,
        tasks: impl ExactSizeIterator<Item = Result<T, Error>> + Send,
        backlog: Backlog,
        worker: impl Fn() -> W + Sync,
        mut receive: impl FnMut(M) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (announce, started) = sync_channel(backlog.tasks);
        let count = tasks.len();
        let tasks = tasks.map_while(move |task| {
            let (sender, messages) = sync_channel(backlog.messages);
            announce.send(messages).ok()?;
            Some(task.map(|task| (task, OrderedSender(sender))))
        });
        let worker = || {
            let mut work = worker();
            move |(task, sender): (T, OrderedSender<M>)| {
                work(task, &sender)?;
                let _marks_the_end = sender.0.send(None);
                Ok(())
            }
        };
        let receive_all = move || {
            for messages in started {
                loop {
                    match messages.recv() {
                        Ok(Some(message)) => receive(message)?,
                        Ok(None) => break,
                        Err(_its_task_failed) => return Ok(()),
                    }
                }
            }
            Ok(())
        };
        thread::scope(|scope| {
            let working = scope.spawn(|| self.share(step, count, tasks, worker));
            let received = receive_all();
            received.and(working.join().unwrap_or_else(|panic| resume_unwind(panic)))
        })
    }

    fn share<T, W: FnMut(T) -> Result<(), Error>>(
        self,
        step: &'static str,
        count: usize,
        tasks: impl Iterator<Item = Result<T, Error>> + Send,
        worker: impl Fn() -> W + Sync,
    ) -> Result<(), Error> {
        let tasks = Mutex::new(Some(tasks));
        let finished = AtomicU64::new(0);
        let next = || tasks.lock().unwrap().as_mut()?.next();
        let threads = self.threads.min(count);
        let outcome = in_parallel(threads as u32, threads, |_| {
            let mut work = worker();
            let outcome = std::iter::from_fn(next).try_for_each(|task| {
                work(task?)?;
                (self.machine.progress)(step, (finished.fetch_add(1, Relaxed) + 1) as f64 / count as f64);
                Ok(())
            });
            outcome.inspect_err(|_| *tasks.lock().unwrap() = None)
        });
        match outcome {
            // Errors of the result's own files name those files, so only scratch files fail in this way.
            Err(Error::Kernel(Fault::Local(cause))) => {
                Err(Error::Scratch(self.machine.scratch.clone(), cause))
            }
            outcome => outcome.map(drop),
        }
    }
}
