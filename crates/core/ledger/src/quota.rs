//! Limits on what one submitter may have on the grid. A submitter is a token's name, so a token that replaces another
//! inherits its quota along with its jobs.

use assay_dataflow::{JobId, Pipeline, ResultSize};
use assay_protocol::QuotaField;
use serde::{Deserialize, Serialize};

use crate::{Change, Ending, Job, Ledger, Outcome, Refusal, UnixTime, dataset::DatasetId};

/// One submitter's limits. The default has none, but allows no heavy tasks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// One copy of all their datasets: uploads, inputs and results.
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

impl Job {
    /// What the notaries hold of a running job's outputs, as far as that counts against a quota.
    fn charged_output_bytes(&self) -> u64 {
        let is_counted = self.ending.is_none() && self.can_write_without_bound();
        self.stages.iter().filter(|_| is_counted).map(|stage| stage.held_bytes).fold(0, u64::saturating_add)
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
        self.quotas.get(owner).copied().unwrap_or(Quota { heavy_tasks: owner.is_empty(), ..Quota::default() })
    }

    /// What the submitter with this name has on the grid.
    pub fn usage(&self, owner: &str) -> Usage {
        let sums = self.datasets.of_owner(owner);
        let outputs = self.running_jobs().filter(|job| job.owner == owner).map(Job::charged_output_bytes);
        Usage { bytes: outputs.fold(sums.bytes(), u64::saturating_add), jobs: sums.jobs }
    }

    /// What the job counts for: its input for as long as that is kept, and its result until that is deleted.
    pub fn charged_bytes(&self, job: &Job) -> u64 {
        let result = self.datasets.get(DatasetId::Result(job.id)).map_or(0, |dataset| dataset.bytes);
        self.input_bytes(job.id).saturating_add(result).saturating_add(job.charged_output_bytes())
    }

    /// What the store holds of the input that was uploaded under this id.
    pub fn input_bytes(&self, id: JobId) -> u64 {
        self.datasets.get(DatasetId::Input(id)).map_or(0, |dataset| dataset.bytes)
    }

    pub(crate) fn set_quota(&mut self, owner: String, quota: Quota) -> Outcome {
        if !self.members.tokens().values().any(|token| token.name == owner) {
            return Outcome::Refused(Refusal::UnknownToken);
        }
        self.quotas.insert(owner, quota);
        Outcome::Done
    }

    /// Whether `owner` may open another upload, which is expected to take at least `bytes`.
    pub(crate) fn check_quota_for_job(&self, owner: &str, bytes: u64) -> Result<(), Refusal> {
        match self.quota(owner).jobs {
            Some(limit) if self.usage(owner).jobs >= limit => Err(Refusal::OverJobQuota { limit }),
            _ => self.check_quota(owner, bytes.max(1)),
        }
    }

    /// Whether `owner` may submit tasks as heavy as this pipeline's.
    pub(crate) fn check_weight(&self, owner: &str, pipeline: &Pipeline) -> Result<(), Refusal> {
        if pipeline.is_heavy() && !self.quota(owner).heavy_tasks { Err(Refusal::HeavyTasks) } else { Ok(()) }
    }

    /// Whether `owner` may store `wanted` more bytes.
    pub(crate) fn check_quota(&self, owner: &str, wanted: u64) -> Result<(), Refusal> {
        let Some(limit) = self.quota(owner).bytes.filter(|_| wanted > 0) else { return Ok(()) };
        match self.usage(owner).bytes {
            used if used.saturating_add(wanted) > limit => {
                Err(Refusal::OverByteQuota { used, wanted, limit })
            }
            _ => Ok(()),
        }
    }

    /// Whether the upload `id` may claim this size for its result, beside the sizes that its owner has given for other jobs.
    /// Estimates err on the high side, so they refuse nothing.
    pub(crate) fn check_claim(&self, owner: &str, id: JobId, result: ResultSize) -> Result<(), Refusal> {
        let (ResultSize::Given(wanted), Some(limit), 7..) = (result, self.quota(owner).bytes, self.format())
        else {
            return Ok(());
        };
        let of_upload = |&other: &JobId| {
            let (dataset, open) = self.open_upload(other).ok()?;
            let ResultSize::Given(bytes) = open.terms.result else { return None };
            (other != id && open.has_claim && dataset.owner == owner).then_some(bytes)
        };
        let of_job = |(&other, &bytes): (&JobId, &u64)| {
            let job = self.running_job(other).filter(|job| job.owner == owner)?;
            Some(bytes.saturating_sub(job.charged_output_bytes()))
        };
        let uploads = self.datasets.uploads().iter().filter_map(of_upload);
        let claimed =
            uploads.chain(self.added_in_7.given_sizes.iter().filter_map(of_job)).fold(0, u64::saturating_add);
        let used = self.usage(owner).bytes;
        // Inputs may grow beside a claim, so what is stored cannot be held against one that only lapsed in a pause.
        let is_regained = self.open_upload(id).is_ok_and(|(_, open)| open.terms.result == result);
        let counted = if is_regained { 0 } else { used };
        if claimed > 0 && counted.saturating_add(claimed).saturating_add(wanted) > limit {
            return Err(Refusal::QuotaClaimed { used, claimed, wanted, limit });
        }
        Ok(())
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
            && excess
                > self.jobs().filter(is_excused).map(|job| job.result_bytes).fold(0, u64::saturating_add)
    }
}
