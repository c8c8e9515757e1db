//! Stopping a compilation that is no longer wanted, or takes too much memory.
//!
//! Wasmtime offers no way to. But it compiles on the calling thread, and tells that thread's profiler of each pass over each
//! function. So a profiler asks whether to go on, and if not, unwinds the stack, which frees all that the compiler holds.
//! Admission bounds a function, and so what one pass can take.

use std::{
    any::Any,
    panic::{self, AssertUnwindSafe},
    sync::Arc,
};

use assay_program::{Fault, Preemptor, TooLargeToCompile};
use cranelift_codegen::timing::{Pass, Profiler, set_thread_profiler};

use super::heap;

/// What is checked before each pass of one compilation.
pub struct Checkpoints {
    preemptor: Option<Arc<dyn Preemptor>>,
    bytes_max: u64,
    balance_at_start: isize,
}

impl Checkpoints {
    pub fn new(preemptor: Option<Arc<dyn Preemptor>>, bytes_max: u64) -> Self {
        Self { preemptor, bytes_max, balance_at_start: heap::balance() }
    }

    /// Runs `compile` until a check fails. That is a local fault, also for memory: the count differs between processors.
    pub fn run<T>(self, compile: impl FnOnce() -> Result<T, Fault>) -> Result<T, Fault> {
        let before = set_thread_profiler(Box::new(self));
        // The engine lends a function its buffers by value, and holds no lock during a pass. So nothing is left half done.
        let outcome = panic::catch_unwind(AssertUnwindSafe(compile));
        set_thread_profiler(before);
        outcome
            .map_err(|payload| *payload.downcast::<Fault>().unwrap_or_else(|bug| panic::resume_unwind(bug)))?
    }

    fn check(&self) -> Result<(), Fault> {
        if heap::balance().wrapping_sub(self.balance_at_start) as i64 > self.bytes_max as i64 {
            return Err(TooLargeToCompile { bytes_max: self.bytes_max }.into());
        }
        Ok(self.preemptor.as_ref().map_or(Ok(()), |preemptor| preemptor.check_compiling())?)
    }
}

impl Profiler for Checkpoints {
    fn start_pass(&self, _: Pass) -> Box<dyn Any> {
        if let Err(fault) = self.check() {
            // Unlike a panic, this prints nothing.
            panic::resume_unwind(Box::new(fault));
        }
        Box::new(())
    }
}
