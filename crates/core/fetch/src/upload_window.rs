//! How many parts of an upload may be in flight.
//!
//! A notary tallies each part on one core, so it takes many parts to keep all the notaries busy. But on a slow line,
//! more parts only share it more thinly: each is saved later, and more is lost if the client is killed. So the window
//! is wide only for as long as parts are saved quickly.

use std::time::Duration;

/// A part that is saved within this time is quick. It is below the 5 s after which a notary spills a part to a
/// scratch file.
pub const QUICK_SAVE: Duration = Duration::from_secs(4);
/// Small parts may be many for as long as they are saved within this time. With few, some notaries' links stand idle while parts
/// queue at the others.
pub const STEADY_SAVE: Duration = Duration::from_secs(30);
/// The narrow window. A wide window allows this much for each notary.
const NARROW_PARTS: usize = 16;
const NARROW_BYTES: usize = 256 << 20;
/// At 64 MiB a part this keeps 32 cores busy, which tally 20 Gbit/s.
const NOTARIES_COUNTED_MAX: usize = 8;

/// The parts that a client has begun to send, and that are not yet saved.
#[derive(Clone, Debug)]
pub struct UploadWindow {
    notaries: usize,
    parts: usize,
    bytes: usize,
    last_took: Option<Duration>,
}

impl UploadWindow {
    /// An empty window, for a grid with so many notaries.
    pub fn new(notaries: usize) -> Self {
        Self { notaries: notaries.clamp(1, NOTARIES_COUNTED_MAX), parts: 0, bytes: 0, last_took: None }
    }

    /// Whether another part may be sent now.
    pub fn has_room(&self) -> bool {
        let times = |limit| if self.last_took.is_some_and(|took| took < limit) { self.notaries } else { 1 };
        self.parts < NARROW_PARTS * times(STEADY_SAVE) && self.bytes < NARROW_BYTES * times(QUICK_SAVE)
    }

    /// A part of this size is being sent.
    pub fn begin(&mut self, bytes: usize) {
        self.parts += 1;
        self.bytes += bytes;
    }

    /// It was saved, or given up, after so long.
    pub fn end(&mut self, bytes: usize, took: Duration) {
        self.parts -= 1;
        self.bytes -= bytes;
        self.last_took = Some(took);
    }
}
