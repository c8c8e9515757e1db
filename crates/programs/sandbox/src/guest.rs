//! One run of a module, and whose fault it is if it stops early.
//!
//! A rejection is signed, so only a failure that is known to happen on every machine becomes one. Any other failure,
//! including any that we did not foresee, is a local fault, which is not signed.

use std::{
    panic,
    pin::pin,
    sync::mpsc::{Receiver, RecvTimeoutError},
    task::{Context, Poll, Waker},
    thread,
    time::Duration,
};

use assay_program::{Fault, Sink};
use wasmtime::{Error, Instance, Store, Trap};

use crate::{
    abi::{self, GuestRole, HostState},
    compiler::CompiledModule,
    fault::{OUT_OF_FUEL, ended, local, rejected},
    interrupt::{FUEL_BETWEEN_CHECKS, Interrupts},
    params::{START, in_seconds},
    rewrite,
    streams::{Inputs, OutputBatch},
    wasi::Exit,
};

/// How soon a module that writes nothing is stopped, once its attempt has ended.
const STOP_CHECK_PERIOD: Duration = Duration::from_millis(50);

/// A call of one of a module's functions, in fresh memory.
pub struct Guest<'a> {
    pub module: &'a CompiledModule,
    pub function: &'a str,
    /// `task`, `tasks`, `inputs` and `consumers`. A command takes none.
    pub arguments: (u32, u32, u32, u32),
    pub fuel: u64,
}

/// What is left of a run that returned.
pub struct FinishedRun {
    pub inputs: Inputs,
    pub fuel_left: u64,
    pub memory_bytes: u64,
    /// The most that its scratch files took at once.
    pub scratch_bytes: u64,
    /// A seal's. A kernel has none.
    pub tallies: Vec<assay_program::Tally>,
}

impl Guest<'_> {
    /// Runs a kernel, whose `host` sends what it writes to `batches`.
    pub fn run_kernel(
        &self,
        host: HostState,
        batches: Receiver<OutputBatch>,
        sink: &mut dyn Sink,
    ) -> Result<FinishedRun, Fault> {
        let interrupts = host.interrupts.clone();
        thread::scope(|scope| {
            let running =
                thread::Builder::new().name("sandbox".into()).spawn_scoped(scope, || self.call(host))?;
            let delivered = deliver(batches, sink).inspect_err(|_| interrupts.stop());
            delivered.and(running.join().unwrap_or_else(|panic| panic::resume_unwind(panic)))
        })
    }

    /// Runs the function on this thread, but on a stack of its own.
    pub fn call(&self, host: HostState) -> Result<FinishedRun, Fault> {
        let interrupts = host.interrupts.clone();
        let mut store = Store::new(self.module.code.module().engine(), host);
        store.limiter(|host| &mut host.memory_limit);
        // Setting up memory is free: whether it is copied or mapped depends on the operating system.
        store.set_fuel(u64::MAX).map_err(local)?;
        let instance = self.module.code.instantiate(&mut store).map_err(|error| self.classify(error))?;
        store.data_mut().memory = instance.get_memory(&mut store, abi::MEMORY);
        store.fuel_async_yield_interval(Some(FUEL_BETWEEN_CHECKS)).map_err(local)?;
        store.set_fuel(self.fuel).map_err(local)?;
        let outcome = if self.function == START {
            let start = instance.get_typed_func(&mut store, self.function).map_err(local)?;
            drive(start.call_async(&mut store, ()), &interrupts)?
        } else {
            let function = instance.get_typed_func(&mut store, self.function).map_err(local)?;
            drive(function.call_async(&mut store, self.arguments), &interrupts)?
        };
        store.data_mut().log.end_line();
        match outcome {
            Ok(()) => {}
            Err(error) if matches!(error.downcast_ref(), Some(Exit(0))) => {}
            Err(_) if is_stack_spent(&instance, &mut store) => {
                return Err(with_log(&store, rejected("nested its calls too deeply")));
            }
            Err(error) => return Err(with_log(&store, self.classify(error))),
        }
        let fuel_left = store.get_fuel().map_err(local)?;
        let memory_bytes = store.data().memory.map_or(0, |memory| memory.data_size(&store) as u64);
        let HostState { inputs, role, process, .. } = store.into_data();
        let scratch_bytes = process.scratch.map_or(0, |files| files.peak_bytes());
        let tallies = match role {
            GuestRole::Kernel(mut outputs) => outputs.flush().map(|()| Vec::new())?,
            GuestRole::Seal(accounts) => accounts.finish(),
        };
        Ok(FinishedRun { inputs, fuel_left, memory_bytes, scratch_bytes, tallies })
    }

    /// Decides whether an error is the module's fault or this machine's.
    fn classify(&self, error: Error) -> Fault {
        if let Some(exit) = error.downcast_ref::<Exit>() {
            return rejected(exit);
        }
        match error.downcast_ref::<Trap>() {
            Some(Trap::OutOfFuel) => rejected(format!(
                "{OUT_OF_FUEL}: it had {} units, or about {:.2} s of a desktop core",
                self.fuel,
                in_seconds(self.fuel)
            )),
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
fn deliver(batches: Receiver<OutputBatch>, sink: &mut dyn Sink) -> Result<(), Fault> {
    while sink.is_wanted() {
        match batches.recv_timeout(STOP_CHECK_PERIOD) {
            Ok(batch) => batch.deliver(sink)?,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
    Err(ended())
}

/// Runs a module to its end, checking for interrupts each time that it yields.
fn drive<T>(running: impl Future<Output = T>, interrupts: &Interrupts) -> Result<T, Fault> {
    let mut running = pin!(running);
    loop {
        interrupts.check()?;
        if let Poll::Ready(outcome) = running.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return Ok(outcome);
        }
    }
}

/// Whether the counter that [`rewrite`] inserted has run out.
fn is_stack_spent(instance: &Instance, store: &mut Store<HostState>) -> bool {
    let counter = instance.get_global(&mut *store, rewrite::STACK_COUNTER_EXPORT);
    counter.and_then(|counter| counter.get(store).i32()).is_some_and(|left| left < 0)
}

fn with_log(store: &Store<HostState>, fault: Fault) -> Fault {
    match fault {
        Fault::Rejected(reason) => Fault::Rejected(store.data().log.append_to(reason)),
        local => local,
    }
}
