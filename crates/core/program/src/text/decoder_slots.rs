//! Bounds the memory of the decoders of one input.
//!
//! A zstd or xz decoder may take 130 MiB, and a machine of 64 cores would read 128 files at once. Any frame of a file may
//! ask for that much, whatever its first does, so every such file takes a slot.

use std::sync::{Arc, Condvar, Mutex};

/// About 1 GB. Eight zstd decoders give more text than a line of 10 Gbit/s takes.
pub const DECODERS_MAX: usize = 8;
/// The most that one takes.
pub const DECODER_BYTES_MAX: u64 = 132 << 20;

pub struct DecoderSlots {
    free: Mutex<usize>,
    freed: Condvar,
}

/// It is freed when it is dropped.
pub struct DecoderSlot(Arc<DecoderSlots>);

impl DecoderSlots {
    pub fn new(slots: usize) -> Arc<Self> {
        Arc::new(Self { free: Mutex::new(slots.max(1)), freed: Condvar::new() })
    }

    /// Waits for a slot. A thread reads one file at a time, so none waits while it has one.
    pub fn take(self: Arc<Self>) -> DecoderSlot {
        *self.freed.wait_while(self.free.lock().unwrap(), |free| *free == 0).unwrap() -= 1;
        DecoderSlot(self)
    }
}

impl Drop for DecoderSlot {
    fn drop(&mut self) {
        *self.0.free.lock().unwrap() += 1;
        self.0.freed.notify_one();
    }
}
