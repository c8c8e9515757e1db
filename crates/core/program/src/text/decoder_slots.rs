//! Bounds the memory of the decoders of one input.
//!
//! A zstd or xz decoder may take 130 MiB, and a machine of 64 cores would read 128 files at once. Any frame of a file may
//! ask for that much, whatever its first does, so every such file takes a slot.

use std::sync::{Arc, Condvar, Mutex};

/// About 1 GB. Eight zstd decoders give more text than a line of 10 Gbit/s takes.
pub const SLOTS: usize = 8;

#[derive(Default)]
pub struct DecoderSlots {
    taken: Mutex<usize>,
    freed: Condvar,
}

/// It is freed when it is dropped.
pub struct DecoderSlot(Arc<DecoderSlots>);

impl DecoderSlots {
    /// Waits for a slot. A thread reads one file at a time, so none waits while it has one.
    pub fn take(self: Arc<Self>) -> DecoderSlot {
        *self.freed.wait_while(self.taken.lock().unwrap(), |taken| *taken == SLOTS).unwrap() += 1;
        DecoderSlot(self)
    }
}

impl Drop for DecoderSlot {
    fn drop(&mut self) {
        *self.0.taken.lock().unwrap() -= 1;
        self.0.freed.notify_one();
    }
}
