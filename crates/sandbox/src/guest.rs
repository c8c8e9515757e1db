//! One run of a module, and whose fault it is if it stops early.
//!
//! Only an outcome known to be the same everywhere becomes a rejection, which is signed. Anything else, including
//! any error we did not foresee, is this machine's fault and is not.

use std::{
    io, panic,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use assay_commit::Piece;
use assay_dataflow::{Pipeline, TaskId};
use assay_kernel::{Fault, Room, Sink};
use wasmtime::{Error, Instance, Store, Trap, UpdateDeadline};

use crate::{
    abi::{self, Batch, Host, Inputs, Outputs},
    depth,
    engine::Compiled,
    fault::{local, rejected},
    memory::MemoryLimit,
    params::Kernel,
};

/// For our own frames, under and over the module's.
const HOST_STACK_BYTES: usize = 2 << 20;
const BATCHES_QUEUED_MAX: usize = 4;
/// How soon a module that writes nothing is stopped, once its attempt has ended.
const STOP_CHECK_PERIOD: Duration = Duration::from_millis(50);

pub struct Guest<'a> {
    pub module: &'a Compiled,
    pub kernel: &'a Kernel,
    pub pipeline: &'a Pipeline,
    pub task: TaskId,
}

impl Guest<'_> {
    /// The module gets a thread of its own, because the caller's stack is of unknown size.
    pub fn run(&self, inputs: &[Piece], sink: &mut dyn Sink, room: &Room) -> Result<(), Fault> {
        let (to_sink, batches) = mpsc::sync_channel(BATCHES_QUEUED_MAX);
        let bytes_max = self.pipeline.stage(self.task.stage).output_bytes_max;
        let host = Host {
            memory: None,
            memory_limit: MemoryLimit { job: self.kernel.memory_bytes, machine: room.memory_bytes },
            params: self.kernel.params.clone(),
            inputs: Inputs::new(inputs),
            outputs: Outputs::new(self.pipeline.pieces(self.task), bytes_max, to_sink),
        };
        let stopped = Arc::new(AtomicBool::new(false));
        thread::scope(|scope| {
            let thread = thread::Builder::new().stack_size(depth::NATIVE_STACK_BYTES + HOST_STACK_BYTES);
            let running =
                thread.name("sandbox".into()).spawn_scoped(scope, || self.call(host, stopped.clone()))?;
            let delivered = deliver(batches, sink);
            // One epoch is not enough: it may pass just before the module's next deadline is set.
            while delivered.is_err() && !running.is_finished() {
                stopped.store(true, Relaxed);
                self.module.code.module().engine().increment_epoch();
                thread::sleep(Duration::from_millis(1));
            }
            delivered.and(running.join().unwrap_or_else(|panic| panic::resume_unwind(panic)))
        })
    }

    fn call(&self, host: Host, stopped: Arc<AtomicBool>) -> Result<(), Fault> {
        let mut store = Store::new(self.module.code.module().engine(), host);
        store.limiter(|host| &mut host.memory_limit);
        stop_when(&mut store, stopped);
        // Setting up memory is free: whether it is copied or mapped depends on the operating system.
        store.set_fuel(u64::MAX).map_err(local)?;
        let instance = self.module.code.instantiate(&mut store).map_err(|error| self.blame(error))?;
        store.data_mut().memory = instance.get_memory(&mut store, abi::MEMORY);
        store.set_fuel(self.kernel.fuel).map_err(local)?;
        let function = instance.get_typed_func(&mut store, &self.kernel.function).map_err(local)?;
        match function.call(&mut store, self.arguments()) {
            Ok(()) => Ok(store.data_mut().outputs.flush()?),
            Err(_) if is_too_deep(&instance, &mut store) => Err(rejected("nested its calls too deeply")),
            Err(error) => Err(self.blame(error)),
        }
    }

    fn arguments(&self) -> (u32, u32, u32, u32) {
        let Self { pipeline, task, .. } = *self;
        let inputs = pipeline.reads(task).producers.len() as u32;
        (task.index, pipeline.stage(task.stage).tasks, inputs, pipeline.consumers(task).len() as u32)
    }

    fn blame(&self, error: Error) -> Fault {
        match error.downcast_ref::<Trap>() {
            Some(Trap::OutOfFuel) => rejected(format!("used all {} units of its fuel", self.kernel.fuel)),
            Some(
                trap @ (Trap::UnreachableCodeReached
                | Trap::MemoryOutOfBounds
                | Trap::TableOutOfBounds
                | Trap::IndirectCallToNull
                | Trap::BadSignature
                | Trap::IntegerOverflow
                | Trap::IntegerDivisionByZero),
            ) => rejected(format!("trapped: {}", trap.to_string().trim_start_matches("wasm trap: "))),
            // Among the rest is the native stack's overflow, which another processor might not have met.
            _ => error.downcast::<Fault>().unwrap_or_else(local),
        }
    }
}

/// Passes on what the module writes, until it ends or the sink wants no more.
fn deliver(batches: Receiver<Batch>, sink: &mut dyn Sink) -> Result<(), Fault> {
    while sink.is_wanted() {
        match batches.recv_timeout(STOP_CHECK_PERIOD) {
            Ok(batch) => batch.deliver(sink)?,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
    Err(ended())
}

/// A new epoch interrupts every module of the engine. Those that were not meant go on, and cannot tell.
fn stop_when(store: &mut Store<Host>, stopped: Arc<AtomicBool>) {
    store.set_epoch_deadline(1);
    store.epoch_deadline_callback(move |_| {
        if stopped.load(Relaxed) { Err(ended().into()) } else { Ok(UpdateDeadline::Continue(1)) }
    });
}

fn ended() -> Fault {
    io::Error::other("the attempt was ended").into()
}

fn is_too_deep(instance: &Instance, store: &mut Store<Host>) -> bool {
    let counter = instance.get_global(&mut *store, depth::ROOM_EXPORT);
    counter.and_then(|counter| counter.get(store).i32()).is_some_and(|room| room < 0)
}
