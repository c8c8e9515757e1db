//! Pausing and stopping a running module from outside. Neither can change the outcome of a run that finishes.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use assay_program::{Fault, Preemptor};

use crate::fault::ended;

/// A module can be interrupted each time that it has used this much fuel. That takes ordinary code a tenth of a
/// millisecond, and code that misses the cache with every instruction about 50 ms.
///
/// Fuel is used because every loop checks it anyway. A second check, as wasmtime's epochs need, cost a ninth of the time.
pub const FUEL_BETWEEN_CHECKS: u64 = 1 << 18;

/// The ways to interrupt one run. Clones act on the same run.
#[derive(Clone)]
pub struct Interrupts {
    is_stopped: Arc<AtomicBool>,
    preemptor: Option<Arc<dyn Preemptor>>,
}

impl Interrupts {
    pub fn new(preemptor: Option<Arc<dyn Preemptor>>) -> Self {
        Self { is_stopped: Arc::default(), preemptor }
    }

    /// Makes every later [`check`](Self::check) fail.
    pub fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
    }

    /// Blocks while the run is paused, and fails if it has been stopped.
    pub fn check(&self) -> Result<(), Fault> {
        if self.is_stopped.load(Relaxed) {
            return Err(ended());
        }
        Ok(self.preemptor.as_ref().map_or(Ok(()), |preemptor| preemptor.yield_point())?)
    }
}
