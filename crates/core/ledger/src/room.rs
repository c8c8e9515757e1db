//! Durable bytes are granted before they are written, so no two jobs can each hold the room that the other waits for.
//!
//! 1. A grant is made only if it fits the notaries' stores beside all others (`stores`).
//! 2. An upload gets room for its input and a *claim* for its result, or else it waits or is refused, unacknowledged (`door`).
//!    Nobody delays the one that has waited longest (`queue`).
//! 3. A job that outgrows its claim gets more if there is any. It waits only while another job that has all its room runs, and
//!    nobody is admitted meanwhile. Otherwise the latest job that waits fails, and keeps its input (`claim`).
//! 4. So does a job whose files lie too unevenly for the disks to take the rest (`crowding`).
//!
//! So a job that keeps within its claim waits for room only then, or if one output is larger than a notary's scratch. While any job
//! waits, another is running or fails, and no new one comes, so the wait ends. The exception is an outage: stores that have shrunk
//! since a job was acknowledged fail nobody.
//!
//! A notary's own run of a task has no grant. One that settles a lie waits for room for what it reads.

mod claim;
mod crowding;
mod door;
mod found_outputs;
mod held;
mod just_freed;
mod large_outputs;
mod queue;
mod stores;

use std::collections::BTreeMap;

use assay_dataflow::{JobId, Pipeline, ProofMethod, TaskId};
use assay_protocol::{DISK_BLOCK_BYTES, INLINE_PIECES_MAX, in_whole_blocks};
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    claim::Claim,
    crowding::Crowding,
    found_outputs::FoundOutputs,
    held::HeldForBackup,
    just_freed::JustFreed,
    large_outputs::LargeOutputs,
    queue::Queue,
    stores::{Placements, Stores},
};
pub use self::{
    claim::RoomWait,
    queue::Waiter,
    stores::{DiskFacts, StoreMeasure, scratch_bytes},
};
use crate::{Ledger, dataset::DatasetId};

/// No grant is larger. So their sums can wrap only where stores have no limit, and nothing depends on them.
pub(crate) const GRANT_BYTES_MAX: u64 = 1 << 50;
/// The size of a line in a piece table, and of one tally.
const ENTRY_BYTES: u64 = 40;
/// What a small object takes besides its bytes, in its pack and in a listing.
const OBJECT_BYTES: u64 = 256;

/// An amount of room, in one copy. The input is counted apart, since it may have fewer copies than the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Footprint {
    input: u64,
    other: u64,
    /// The [`unevenness`] of the input. It is stored only by way of [`whole`]. A dataset's is worked out again from its parts.
    #[serde(skip)]
    pub unevenness: u64,
}

/// How the tables of format 6 store a [`Footprint`].
mod whole {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Footprint;

    pub fn serialize<S: Serializer>(footprint: &Footprint, to: S) -> Result<S::Ok, S::Error> {
        (footprint, footprint.unevenness).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Footprint, D::Error> {
        let (footprint, unevenness) = Deserialize::deserialize(from)?;
        Ok(Footprint { unevenness, ..footprint })
    }
}

impl Footprint {
    pub fn new(input: u64, other: u64) -> Self {
        Self { input: input.min(GRANT_BYTES_MAX), other: other.min(GRANT_BYTES_MAX), unevenness: 0 }
    }

    /// That of a result of this size.
    pub fn of_result(pipeline: &Pipeline, bytes: u64) -> Self {
        Self::new(0, outputs_in_whole_blocks(pipeline, bytes))
    }

    pub fn with(self, more: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            input: combine(self.input, more.input),
            other: combine(self.other, more.other),
            unevenness: combine(self.unevenness, more.unevenness),
        }
    }

    fn bytes(self) -> u64 {
        self.input.saturating_add(self.other)
    }

    fn covers(self, wanted: Self) -> bool {
        self.input >= wanted.input && self.other >= wanted.other
    }
}

/// How the store's room is used, in bytes of one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// Results, kept inputs, uploads that have been left, and what a backup keeps from being deleted.
    pub kept_bytes: u64,
    /// The inputs and claims of running jobs and live uploads.
    pub granted_bytes: u64,
    /// What could still be granted. It is below zero if the stores have shrunk, and `None` if they have no limit.
    pub free_bytes: Option<i64>,
}

impl Ledger {
    /// What is kept, granted and free.
    pub fn room(&self) -> Room {
        let lasting_bytes = self.datasets.lasting().bytes();
        Room {
            kept_bytes: lasting_bytes.saturating_add(self.added.held.total().bytes()),
            granted_bytes: self.datasets.total().grant.bytes().saturating_sub(lasting_bytes),
            free_bytes: self.stores.capacity().map(|capacity| {
                let least = self.spare(capacity, self.taken()).min(0);
                self.spare_at_door(capacity, self.taken()).max(least)
            }),
        }
    }

    /// The most that one disk should hold under each id. It is `u64::MAX` for those that are still being written.
    pub fn grants(&self) -> BTreeMap<JobId, u64> {
        let mut grants = BTreeMap::from_iter(self.added.held.bytes_by_job());
        for (DatasetId::Input(job) | DatasetId::Result(job), dataset) in self.datasets.iter() {
            let bytes = grants.entry(job).or_default();
            *bytes =
                bytes.saturating_add(if dataset.is_lasting() { dataset.grant.bytes() } else { u64::MAX });
        }
        grants
    }

    /// A job's end passes no door, so what it keeps must fit what it was `granted`. A result's allowance for whole blocks is a worst
    /// case, while each of its files has asked for its own.
    pub(crate) fn keep_within(&mut self, job: JobId, granted: Footprint) {
        let left = granted.bytes().saturating_sub(self.grant_of(DatasetId::Input(job)).bytes());
        if self.format() >= 6 && self.datasets.get(DatasetId::Result(job)).is_some() {
            self.datasets.update(DatasetId::Result(job), |result| {
                result.grant.other = result.grant.other.min(left.max(result.bytes));
            });
        }
    }

    /// All the room that cannot be granted now.
    fn taken(&self) -> Footprint {
        self.datasets.total().grant.with(self.added.held.total(), u64::saturating_add)
    }
}

/// The sum of the squares of these objects' sizes in blocks. The variance of what hashing puts on one disk is in proportion to it.
pub(crate) fn unevenness(sizes: impl IntoIterator<Item = u64>, so_far: u64) -> u64 {
    let squares = sizes.into_iter().map(|bytes| (bytes / DISK_BLOCK_BYTES).saturating_pow(2));
    squares.fold(so_far, u64::saturating_add).min(GRANT_BYTES_MAX)
}

/// The most room that a job's stored outputs take, if they are of this size.
fn outputs_in_whole_blocks(pipeline: &Pipeline, bytes: u64) -> u64 {
    let stored = (0..).zip(&pipeline.stages).filter(|&(at, _)| pipeline.must_store(at));
    let pieces =
        stored.map(|(at, stage)| u64::from(stage.tasks) * u64::from(pipeline.pieces(TaskId::new(at, 0))));
    in_whole_blocks(bytes, pieces.sum())
}

/// What a job stores only while it runs, its piece tables and tallies, and what lists its files. `draft` is what its `parts` are
/// tallied for. Until it has a `plan`, only they count.
fn working_bytes(draft: &Pipeline, plan: Option<&Pipeline>, parts: u64) -> u64 {
    let tallied_width = draft.shuffled_to(0).map_or(1, |reducers| draft.stage(reducers).tasks);
    let mut bytes = parts * (DISK_BLOCK_BYTES + u64::from(tallied_width) * ENTRY_BYTES);
    let Some(pipeline) = plan else { return bytes };
    for (at, stage) in (0..).zip(&pipeline.stages) {
        let pieces = pipeline.pieces(TaskId::new(at, 0));
        let has_table = pieces > INLINE_PIECES_MAX;
        let has_tallies = matches!(stage.proof_method, ProofMethod::NextSeal | ProofMethod::Seal);
        let lists = u64::from(has_table) + u64::from(has_tallies);
        let each = lists * (OBJECT_BYTES + u64::from(pieces) * ENTRY_BYTES)
            + stage.extras.len() as u64 * OBJECT_BYTES;
        bytes += u64::from(stage.tasks) * each;
    }
    bytes
}
