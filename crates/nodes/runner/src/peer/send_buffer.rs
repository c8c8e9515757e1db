//! Encoding pieces for QUIC, which copies them and holds at most its send window.

use std::io;

use assay_commitment::{CHUNK_BYTES, Encoder};
use assay_net::SendStream;
use tokio::sync::OwnedSemaphorePermit;

/// One write's worth of pieces, which never outgrows its capacity.
pub struct Draft {
    pub bytes: Vec<u8>,
    /// An encoder may pass this by less than a chunk.
    bytes_wanted: usize,
    _buffer: OwnedSemaphorePermit,
}

impl Draft {
    pub fn new(capacity: usize, buffer: OwnedSemaphorePermit) -> Self {
        Self { bytes: Vec::with_capacity(capacity), bytes_wanted: capacity - CHUNK_BYTES, _buffer: buffer }
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= self.bytes_wanted
    }

    /// Returns whether the piece has ended.
    pub fn fill_from(&mut self, encoder: &mut Encoder) -> io::Result<bool> {
        encoder.fill(&mut self.bytes, self.bytes_wanted)
    }
}

/// A reply's stream, with its claim on the connection's send window.
pub struct SendBuffer {
    pub stream: SendStream,
    pub window: Option<std::sync::Arc<OwnedSemaphorePermit>>,
}

impl SendBuffer {
    pub fn new(stream: SendStream) -> Self {
        Self { stream, window: None }
    }

    /// Ends once the reader has all of it.
    pub async fn deliver(&mut self) {
        if self.stream.finish().is_ok() {
            let _ = self.stream.stopped().await;
        }
    }
}
