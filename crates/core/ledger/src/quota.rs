//! Limits on what one submitter may have on the grid. A submitter is a token's name, so a token that replaces another
//! inherits its quota along with its jobs.
//!
//! A client is not believed about sizes. Before a notary stores a part for a submitter with a limit on bytes, it has
//! the ledger charge for it. So the limit holds for uploads that are never acknowledged, and however many run at once.

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, PARTS_MAX, Pipeline};
use assay_protocol::QuotaField;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::{Change, Ending, Job, Ledger, Outcome, Refusal, UnixTime};

/// The most parts and attachments that one upload is charged for. It leaves room for all that a job may have.
const CHARGES_MAX: usize = 2 * PARTS_MAX as usize;

/// One submitter's limits. The default has none, but allows no heavy tasks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// One copy of all their uploads, running jobs and results.
    pub bytes: Option<u64>,
    /// Running jobs and open uploads together. An upload takes its place at once, so that it is not refused at its end.
    pub jobs: Option<u32>,
    /// Whether they may submit [heavy](Pipeline::is_heavy) pipelines.
    pub heavy_tasks: bool,
}

impl Quota {
    /// This quota, with these limits taken from `new`.
    pub(crate) fn with(self, new: Self, fields: &[QuotaField]) -> Self {
        let source = |field| if fields.contains(&field) { new } else { self };
        Self {
            bytes: source(QuotaField::BytesMax).bytes,
            jobs: source(QuotaField::JobsMax).jobs,
            heavy_tasks: source(QuotaField::HeavyTasks).heavy_tasks,
        }
    }
}

/// What counts against a [`Quota`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The size of the submitter's uploads, running jobs and results.
    pub bytes: u64,
    /// How many running jobs and open uploads the submitter has.
    pub jobs: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Quotas {
    limits: OrdMap<String, Quota>,
    /// The size of each submitter's results, so that a charge need not visit every job that they have kept.
    result_bytes: OrdMap<String, u64>,
    charges: OrdMap<JobId, Charges>,
}

/// What notaries have been allowed to store for one upload. A part that is sent again is charged once.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Charges {
    pieces: OrdSet<PieceRef>,
    bytes: u64,
}

impl Quotas {
    pub fn add_result(&mut self, owner: &str, bytes: u64) {
        let total = self.result_bytes.entry(owner.into()).or_default();
        *total = total.saturating_add(bytes);
    }

    pub fn free_result(&mut self, owner: &str, bytes: u64) {
        let total = self.result_bytes.entry(owner.into()).or_default();
        *total = total.saturating_sub(bytes);
    }

    /// Ends an upload's charges, and returns their sum.
    pub fn close_upload(&mut self, id: JobId) -> u64 {
        self.charges.remove(&id).map_or(0, |charges| charges.bytes)
    }
}

impl Job {
    /// What the job counts for: its input while it runs, and then its result until that is deleted.
    pub fn charged_bytes(&self) -> u64 {
        let is_counted = self.ending.is_none() && self.can_write_without_bound();
        let held = self.stages.iter().filter(|_| is_counted).map(|stage| stage.held_bytes);
        held.fold(self.stored_bytes, u64::saturating_add)
    }

    /// A built-in program's output is bounded by its input. A submitter's own code can make terabytes of one byte, so
    /// what the notaries hold of its outputs counts while it runs.
    fn can_write_without_bound(&self) -> bool {
        !self.pipeline.program.attachments.is_empty()
    }
}

impl Ledger {
    /// The limits of the submitter with this name.
    pub fn quota(&self, owner: &str) -> Quota {
        // The root token, whose name is empty, is the operator's own.
        self.quotas
            .limits
            .get(owner)
            .copied()
            .unwrap_or(Quota { heavy_tasks: owner.is_empty(), ..Quota::default() })
    }

    /// What the submitter with this name has on the grid.
    pub fn usage(&self, owner: &str) -> Usage {
        let uploads =
            self.uploads().filter(|upload| upload.owner == owner).map(|it| self.upload_bytes(it.job));
        let running =
            self.running_jobs().filter(|job| job.owner == owner && !job.is_open()).map(Job::charged_bytes);
        let results = Usage { bytes: self.quotas.result_bytes.get(owner).copied().unwrap_or(0), jobs: 0 };
        let add = |sum: Usage, bytes| Usage { bytes: sum.bytes.saturating_add(bytes), jobs: sum.jobs + 1 };
        uploads.chain(running).fold(results, add)
    }

    /// What an open upload has been charged. It is 0 if its submitter has no limit on bytes.
    pub fn upload_bytes(&self, id: JobId) -> u64 {
        self.quotas.charges.get(&id).map_or(0, |charges| charges.bytes)
    }

    pub(crate) fn set_quota(&mut self, owner: String, quota: Quota) -> Outcome {
        if !self.members.tokens().values().any(|token| token.name == owner) {
            return Outcome::Refused(Refusal::UnknownToken);
        }
        self.quotas.limits.insert(owner, quota);
        Outcome::Done
    }

    /// Whether `owner` may open another upload, which is expected to take at least `bytes`.
    pub(crate) fn check_room_for_job(&self, owner: &str, bytes: u64) -> Result<(), Refusal> {
        match self.quota(owner).jobs {
            Some(limit) if self.usage(owner).jobs >= limit => Err(Refusal::OverJobQuota { limit }),
            _ => self.check_room(owner, bytes.max(1)),
        }
    }

    /// Whether `owner` may submit tasks as heavy as this pipeline's.
    pub(crate) fn check_weight(&self, owner: &str, pipeline: &Pipeline) -> Result<(), Refusal> {
        if pipeline.is_heavy() && !self.quota(owner).heavy_tasks { Err(Refusal::HeavyTasks) } else { Ok(()) }
    }

    /// Whether `owner` may store `wanted` more bytes.
    pub(crate) fn check_room(&self, owner: &str, wanted: u64) -> Result<(), Refusal> {
        let Some(limit) = self.quota(owner).bytes.filter(|_| wanted > 0) else { return Ok(()) };
        match self.usage(owner).bytes {
            used if used.saturating_add(wanted) > limit => {
                Err(Refusal::OverByteQuota { used, wanted, limit })
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn charge(&mut self, id: JobId, piece: PieceRef) -> Outcome {
        let Some(upload) = self.upload(id) else { return Outcome::Refused(Refusal::UnknownJob) };
        let mut charges = self.quotas.charges.get(&id).cloned().unwrap_or_default();
        if charges.pieces.insert(piece).is_some() {
            return Outcome::Done;
        }
        if charges.pieces.len() > CHARGES_MAX {
            return Outcome::Refused(Refusal::InvalidJob(format!("it has over {PARTS_MAX} parts")));
        }
        if let Err(refusal) = self.check_room(&upload.owner, piece.bytes) {
            return Outcome::Refused(refusal);
        }
        charges.bytes = charges.bytes.saturating_add(piece.bytes);
        self.quotas.charges.insert(id, charges);
        Outcome::Done
    }

    /// Fails a job whose own code has just had the notaries store more than its submitter has room for. Only proven
    /// outputs count, so no worker can bring this about by lying.
    pub(crate) fn fail_if_over_quota(&mut self, id: JobId, at: UnixTime, changes: &mut Vec<Change>) {
        if self.running_job(id).is_some_and(|job| job.can_write_without_bound() && self.has_no_room(job)) {
            let reason = "its outputs passed the submitter's quota of stored bytes; see `assay quota list`";
            self.on_job(id, changes, |work| work.fail(reason.into(), at));
        }
    }

    /// A built-in job's result may pass the limit. That takes no room from the jobs that were accepted before it.
    fn has_no_room(&self, job: &Job) -> bool {
        let Some(limit) = self.quota(&job.owner).bytes else { return false };
        let excess = self.usage(&job.owner).bytes.saturating_sub(limit);
        let is_excused = |other: &&Job| {
            self.format() >= 3
                && other.owner == job.owner
                && !other.can_write_without_bound()
                && !other.is_deleted
                && matches!(other.ending, Some(Ending::Finalized { at, .. }) if at >= job.submitted)
        };
        excess > 0
            && excess > self.jobs().filter(is_excused).map(Job::charged_bytes).fold(0, u64::saturating_add)
    }
}
