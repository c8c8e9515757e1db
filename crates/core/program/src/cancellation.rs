//! Telling a thread that its work is no longer wanted.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

/// A flag that long computations poll. Clones share it. The default is never set unless somebody cancels it.
#[derive(Clone, Default)]
pub struct Cancellation(Arc<AtomicBool>);

impl Cancellation {
    /// Sets the flag for good.
    pub fn cancel(&self) {
        self.0.store(true, Relaxed);
    }

    /// Whether the work should stop.
    pub fn is_cancelled(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// Returns a guard that cancels when it is dropped. A future that holds one stops its thread's work when it is aborted.
    #[must_use]
    pub fn on_drop(&self) -> impl Send + use<> {
        struct Guard(Cancellation);
        impl Drop for Guard {
            fn drop(&mut self) {
                self.0.cancel();
            }
        }
        Guard(self.clone())
    }
}
