//! Memory for uploads, used again from one part to the next.
//!
//! The allocator gives a block as large as a part straight back to the system, and touching fresh pages cost a notary
//! more than receiving the bytes did. Spare buffers live only as long as some other upload holds one, so an idle notary
//! keeps none.

use std::sync::{Arc, Mutex, Weak};

/// A new part usually begins as soon as another ends, so few buffers are ever spare.
const SPARES_MAX: usize = 2;

type Spares = Mutex<Vec<Vec<u8>>>;

/// Where [`ReusableBuffer`]s come from.
#[derive(Default)]
pub struct SpareBuffers(Mutex<Weak<Spares>>);

/// A vector that becomes a spare when it is dropped.
#[derive(Default)]
pub struct ReusableBuffer {
    pub bytes: Vec<u8>,
    spares: Arc<Spares>,
}

impl SpareBuffers {
    /// An empty buffer with room for `bytes`, and for less than twice as many.
    pub fn take(&self, bytes: usize) -> ReusableBuffer {
        let mut current = self.0.lock().unwrap();
        let spares = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&spares);
        let spare =
            spares.lock().unwrap().pop().filter(|spare| (bytes..2 * bytes).contains(&spare.capacity()));
        // The next part may be a little longer, and room that is never touched takes no memory.
        ReusableBuffer { bytes: spare.unwrap_or_else(|| Vec::with_capacity(bytes + bytes / 8)), spares }
    }
}

impl AsRef<[u8]> for ReusableBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for ReusableBuffer {
    fn drop(&mut self) {
        let mut spares = self.spares.lock().unwrap();
        if spares.len() < SPARES_MAX {
            self.bytes.clear();
            spares.push(std::mem::take(&mut self.bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_used_again_empty_and_only_while_another_is_out() {
        let buffers = SpareBuffers::default();
        let (other, mut first) = (buffers.take(10), buffers.take(800));
        first.bytes.extend(b"one submitter's reads");
        drop(first);
        let second = buffers.take(850);
        assert_eq!((second.bytes.capacity(), second.bytes.len()), (900, 0));
        drop((other, second));
        assert_ne!(buffers.take(850).bytes.capacity(), 900);
    }
}
