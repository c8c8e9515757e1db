//! How much fuel a user's seal gets on a notary.
//!
//! A *finding* here is one answer that a notary needs from a seal, such as whether one output is right. It may take several runs.
//!
//! Fuel is mostly earned by the bytes that a seal is shown, which somebody had to upload. But a seal also needs some to
//! start: to set up its tables, and to open a piece however short that is. If each task and each piece got a fixed amount,
//! a wide job on one byte of input would buy hours of the notaries' time. So a *job* gets a fixed amount, and its tasks and
//! pieces share it. The shares follow from the pipeline alone, so every notary, and `assay pipeline check`, gives the same.
//! A stage whose seal needs more declares `seal_fuel`, which the scheduler can see, and the operator can refuse.
//!
//! The times below are for ordinary code. Fuel counts instructions, and a seal that misses the cache with each one takes
//! hundreds of times as long. That delays its own job, and other jobs still get their share of the notaries' cores
//! (`journal/fair-cpu.md`).

use assay_dataflow::{Pipeline, TaskId};

/// Enough for an item of every byte. Side inputs earn nothing: one upload would buy that much again for every task.
const BYTE_FUEL: u64 = 1000;
/// What all of a job's tasks share, and what all of its pieces share: about half a minute of one core for each.
const JOB_FUEL: u64 = 1 << 36;
/// For tables that a seal sets up: about a tenth of a second. A job of up to 256 tasks gets all of it.
const TASK_FUEL_MAX: u64 = 1 << 28;
/// Enough to start a run for a piece, and to turn to it a few times. A job of up to 16,384 pieces gets all of it. In a wider
/// one, pieces must pay their own way, which takes about a kilobyte each on average.
const PIECE_FUEL_MAX: u64 = 1 << 22;

/// The fuel that one job's seals get without earning it.
#[derive(Clone, Copy)]
pub struct FuelAllowance {
    /// What one finding starts with. All the runs that it takes share this.
    pub base: u64,
    piece: u64,
}

impl FuelAllowance {
    /// For an input part. It is tallied during the upload, when nobody knows how many will follow.
    pub const PART: Self = Self { base: TASK_FUEL_MAX, piece: PIECE_FUEL_MAX };

    /// For the outputs of `pipeline`'s tasks.
    pub fn of(pipeline: &Pipeline) -> Self {
        let pieces_of = |(at, stage): (u8, &assay_dataflow::Stage)| {
            u64::from(stage.tasks) * u64::from(pipeline.pieces(TaskId::new(at, 0)))
        };
        let pieces: u64 = (0..).zip(&pipeline.stages).map(pieces_of).sum();
        Self {
            base: TASK_FUEL_MAX.min(JOB_FUEL / pipeline.task_count().max(1)),
            piece: PIECE_FUEL_MAX.min(JOB_FUEL / pieces.max(1)),
        }
    }

    /// What a run adds to its finding's fuel, if it is shown so many pieces with so many bytes in all.
    pub fn earned_by(self, pieces: usize, bytes: u64) -> u64 {
        (self.piece * pieces as u64).saturating_add(BYTE_FUEL.saturating_mul(bytes))
    }
}
