//! How much QUIC may be holding of what a peer has sent.
//!
//! QUIC does not say, and a window once granted cannot be taken back. Counting every window as full would allow a
//! worker a few dozen connections. So this goes by what has crossed the wire, less what the application accounts for.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use crate::{
    Connection,
    connection::{Accounted, STREAM_WINDOW_BYTES},
};

/// A packet's header and tag, at their shortest.
const ENVELOPE_BYTES: u64 = 26;
/// A frame keeps its whole packet in memory.
const PACKET_BYTES: u64 = 1500;
/// QUIC's note of one frame, which matters only if frames are far smaller than packets.
const FRAME_NOTE_BYTES: u64 = 64;
/// Frames' headers and acknowledgements add under 1% to a long reply.
const REPLY_BYTES_PER_HEADER_BYTE: usize = 64;

/// A reply that may arrive ahead of our reading, for as long as this lives.
pub struct Awaited {
    accounted: Arc<Accounted>,
    bytes: u64,
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.accounted.awaited.fetch_sub(self.bytes, Relaxed);
    }
}

impl Connection {
    /// Call it for all that is read from the connection's streams, or that will seem to be there still.
    pub fn count_read(&self, bytes: usize) {
        self.accounted.read.fetch_add(bytes as u64, Relaxed);
    }

    /// The same for part of a reply, with its headers. Or those of a few gigabytes would get an honest sender cut off.
    pub fn count_reply(&self, bytes: usize) {
        self.count_read(bytes + bytes / REPLY_BYTES_PER_HEADER_BYTE);
    }

    pub fn await_reply(&self, bytes: u64) -> Awaited {
        let bytes = bytes.min(STREAM_WINDOW_BYTES.into());
        self.accounted.awaited.fetch_add(bytes, Relaxed);
        Awaited { accounted: self.accounted.clone(), bytes }
    }

    pub fn awaits_reply(&self) -> bool {
        self.accounted.awaited.load(Relaxed) > 0
    }

    /// What has arrived, and is neither read nor awaited. It errs high, by repeats and the headers of requests.
    pub fn unasked_bytes(&self) -> usize {
        let (stats, read) = (self.quic.stats(), self.accounted.read.load(Relaxed));
        let (wire, frames) = (stats.udp_rx, stats.frame_rx.stream);
        // The second leaves out the acknowledgements of one who only reads.
        let content = wire.bytes.saturating_sub(wire.datagrams * ENVELOPE_BYTES).min(frames * PACKET_BYTES);
        let notes = frames.saturating_sub(read / 1024) * FRAME_NOTE_BYTES;
        let unasked = (content + notes).saturating_sub(read + self.accounted.awaited.load(Relaxed));
        usize::try_from(unasked).unwrap_or(usize::MAX)
    }
}
