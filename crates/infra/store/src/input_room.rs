//! Keeping input from taking the room that jobs need in order to finish.
//!
//! Input is freed only when its job ends, and a job ends only once its result is stored. So uploads that had filled a disk
//! would keep every job waiting. The room that they must leave follows from their own size, and not from the disk's, most
//! of which may hold results or other programs' files. Open uploads also leave room for the results that running
//! jobs have declared.

use std::{collections::BTreeMap, sync::Mutex};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;

/// A disk keeps one byte free for this many of input. So input takes at most four fifths of the room that there was.
const INPUT_PER_FREE_BYTE: u64 = 4;

/// A notary that has run a task holds its output until the job ends, beside the copy in the store.
const ROOM_PER_RESULT_BYTE: u64 = 2;
/// Declared results hold back at most this many bytes for each byte of open uploads. A declaration costs nothing, and is
/// often far too high, so it must not be able to keep all uploads out: they can still have about a quarter of the room.
const DUE_PER_OPEN_BYTE_MAX: u64 = 3;

/// The input on one disk, as far as it has been written or listed since the start.
#[derive(Default)]
pub(crate) struct InputRoom(Mutex<Held>);

#[derive(Default)]
struct Held {
    inputs: BTreeMap<JobId, Input>,
    /// What running jobs may still add to their results, as the ledger last said.
    results_due_bytes: u64,
}

#[derive(Default)]
struct Input {
    parts: BTreeMap<Hash, u64>,
    bytes: u64,
    is_acknowledged: bool,
}

impl Held {
    fn open_bytes(&self) -> u64 {
        let open = self.inputs.values().filter(|input| !input.is_acknowledged);
        open.map(|input| input.bytes).fold(0, u64::saturating_add)
    }
}

impl InputRoom {
    /// What open uploads hold.
    pub fn open_bytes(&self) -> u64 {
        self.0.lock().unwrap().open_bytes()
    }

    /// How much must be free for a new part of this size to be taken.
    pub fn needed_for(&self, bytes: u64) -> u64 {
        let held = self.0.lock().unwrap();
        let all = held.inputs.values().map(|input| input.bytes).fold(bytes, u64::saturating_add);
        let open = held.open_bytes().saturating_add(bytes);
        let due = held
            .results_due_bytes
            .saturating_mul(ROOM_PER_RESULT_BYTE)
            .min(open.saturating_mul(DUE_PER_OPEN_BYTE_MAX));
        bytes.saturating_add(all / INPUT_PER_FREE_BYTE).saturating_add(due)
    }

    pub fn note(&self, job: JobId, parts: &[PieceRef]) {
        let held = &mut *self.0.lock().unwrap();
        for part in parts {
            let input = held.inputs.entry(job).or_default();
            let before = input.parts.insert(part.hash, part.bytes);
            input.bytes = input.bytes + part.bytes - before.unwrap_or(0);
        }
    }

    pub fn note_open(&self, job: JobId, results_due_bytes: u64) {
        let held = &mut *self.0.lock().unwrap();
        held.results_due_bytes = results_due_bytes;
        held.inputs.entry(job).and_modify(|input| input.is_acknowledged = false);
    }

    pub fn note_acknowledged(&self, job: JobId) {
        self.0.lock().unwrap().inputs.entry(job).and_modify(|input| input.is_acknowledged = true);
    }

    pub fn forget(&self, job: JobId) {
        self.0.lock().unwrap().inputs.remove(&job);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_uploads_leave_room_for_declared_results_and_no_declaration_keeps_a_small_one_out() {
        let (room, job) = (InputRoom::default(), JobId(1));
        room.note(job, &[PieceRef { hash: Hash([1; 32]), bytes: 396 }]);
        assert_eq!(room.needed_for(4), 4 + 100);
        room.note_open(job, 500);
        assert_eq!(room.needed_for(4), 4 + 100 + 2 * 500);
        room.note_open(job, u64::MAX);
        assert_eq!(room.needed_for(4), 4 + 100 + 3 * 400);
        room.note_acknowledged(job);
        assert_eq!(room.needed_for(4), 4 + 100 + 3 * 4);
    }
}
