//! Keeping input from taking the room that jobs need in order to finish.
//!
//! Input is freed only when its job ends, and a job ends only once its result is stored. So uploads that had filled a disk
//! would keep every job waiting. The room that they must leave follows from their own size, and not from the disk's, most
//! of which may hold results or other programs' files.

use std::{collections::BTreeMap, sync::Mutex};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;

/// A disk keeps one byte free for this many of input. So input takes at most four fifths of the room that there was.
const INPUT_PER_FREE_BYTE: u64 = 4;

/// The input on one disk, as far as it has been written or listed since the start.
#[derive(Default)]
pub(crate) struct InputRoom(Mutex<Held>);

#[derive(Default)]
struct Held {
    parts: BTreeMap<JobId, BTreeMap<Hash, u64>>,
    bytes: u64,
}

impl InputRoom {
    /// How much must be free for a new part of this size to be taken.
    pub fn needed_for(&self, bytes: u64) -> u64 {
        bytes.saturating_add(self.0.lock().unwrap().bytes.saturating_add(bytes) / INPUT_PER_FREE_BYTE)
    }

    pub fn note(&self, job: JobId, parts: &[PieceRef]) {
        let held = &mut *self.0.lock().unwrap();
        for part in parts {
            let before = held.parts.entry(job).or_default().insert(part.hash, part.bytes);
            held.bytes = held.bytes + part.bytes - before.unwrap_or(0);
        }
    }

    pub fn forget(&self, job: JobId) {
        let held = &mut *self.0.lock().unwrap();
        held.bytes -= held.parts.remove(&job).map_or(0, |parts| parts.values().sum());
    }
}
