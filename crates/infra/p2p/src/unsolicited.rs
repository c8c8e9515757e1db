//! An estimate of the *unsolicited bytes* of a connection: what the peer has sent, and QUIC still holds, although we
//! did not ask for it.
//!
//! A runner needs this to bound its memory, but QUIC does not report it. The receive windows are no use as a bound:
//! counting each as full would allow a worker only a few dozen connections. So the estimate is what has crossed the
//! wire, less what the application has read or has asked for.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use crate::{Connection, connection::Shared, quic::STREAM_WINDOW_BYTES};

/// A packet's header and tag, at their shortest.
const ENVELOPE_BYTES: u64 = 26;
/// A frame keeps its whole packet in memory.
const PACKET_BYTES: u64 = 1500;
/// QUIC's note of one frame, which matters only if frames are far smaller than packets.
const FRAME_NOTE_BYTES: u64 = 64;
/// Frames' headers and acknowledgements add under 1% to a long reply.
const REPLY_BYTES_PER_HEADER_BYTE: usize = 64;

/// A reply that may arrive ahead of our reading, for as long as this lives.
pub struct ExpectedReply {
    shared: Arc<Shared>,
    bytes: u64,
}

impl Drop for ExpectedReply {
    fn drop(&mut self) {
        self.shared.expected.fetch_sub(self.bytes, Relaxed);
    }
}

impl Connection {
    /// Counts bytes that have been read from one of the streams. Bytes that are never counted seem unsolicited for
    /// ever.
    pub fn count_read(&self, bytes: usize) {
        self.shared.read.fetch_add(bytes as u64, Relaxed);
    }

    /// Like [`count_read`](Self::count_read), with an allowance for the reply's frame headers. Without it, the headers
    /// of a few gigabytes would get an honest sender disconnected.
    pub fn count_reply(&self, bytes: usize) {
        self.count_read(bytes + bytes / REPLY_BYTES_PER_HEADER_BYTE);
    }

    /// Says that we have asked for a reply of this size. Up to one window of it may arrive before we read it.
    pub fn expect_reply(&self, bytes: u64) -> ExpectedReply {
        let bytes = bytes.min(STREAM_WINDOW_BYTES.into());
        self.shared.expected.fetch_add(bytes, Relaxed);
        ExpectedReply { shared: self.shared.clone(), bytes }
    }

    /// Whether any [`ExpectedReply`] of this connection is alive.
    pub fn expects_reply(&self) -> bool {
        self.shared.expected.load(Relaxed) > 0
    }

    /// The bytes that have arrived, and are neither read nor expected. It errs high, by retransmissions and the headers
    /// of requests.
    pub fn unsolicited_bytes(&self) -> usize {
        let (stats, read) = (self.quic.stats(), self.shared.read.load(Relaxed));
        let (wire, frames) = (stats.udp_rx, stats.frame_rx.stream);
        // The cap by frames leaves out packets that hold only acknowledgements, which are all that a pure reader sends.
        let content = wire.bytes.saturating_sub(wire.datagrams * ENVELOPE_BYTES).min(frames * PACKET_BYTES);
        let notes = frames.saturating_sub(read / 1024) * FRAME_NOTE_BYTES;
        let unsolicited = (content + notes).saturating_sub(read + self.shared.expected.load(Relaxed));
        usize::try_from(unsolicited).unwrap_or(usize::MAX)
    }
}
