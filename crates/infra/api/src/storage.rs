//! Quotas, how long results are kept, and backups.

use assay_dataflow::JobId;
use assay_protocol::QuotaField;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The limits of all tokens that have one name. Null means no limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quota {
    /// The tokens' name.
    pub owner: String,
    /// The most that they may store: one copy of all their uploads, running jobs and results.
    pub bytes_max: Option<u64>,
    /// The most running jobs and unfinished uploads that they may have together.
    pub jobs_max: Option<u32>,
    /// Whether their tasks may compute for up to an hour in 4 GiB, and not just for 10 minutes in 448 MiB.
    #[serde(default)]
    pub heavy_tasks: bool,
}

/// New limits for a submitter.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewQuota {
    /// The limits.
    #[serde(flatten)]
    pub quota: Quota,
    /// The names of the limits to set. The others stay as they are. Null sets all.
    #[serde(default)]
    #[schema(value_type = Option<Vec<String>>)]
    pub only: Option<Vec<QuotaField>>,
}

/// A submitter's limits, and what counts against them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QuotaUsage {
    /// The limits.
    #[serde(flatten)]
    pub quota: Quota,
    /// What counts against `bytes_max`. Unfinished uploads are included only if that limit is set.
    pub bytes: u64,
    /// What counts against `jobs_max`.
    pub jobs: u32,
    /// The unfinished uploads among `jobs`. No other list shows them.
    #[schema(value_type = Vec<String>)]
    pub uploads: Vec<JobId>,
}

/// How long results are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Retention {
    /// Counted from a job's finalization. Null keeps results until somebody deletes them.
    pub seconds: Option<u64>,
    /// After a cold start nothing expires until an operator confirms the ledger, at `/v1/cluster/confirm`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub paused: bool,
}

/// An operator's word, after a cold start, that results and uploads may expire again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct LedgerConfirmation {
    /// Go ahead even if some results are past the retention period, and delete them.
    #[serde(default)]
    pub delete_older: bool,
}

/// A new retention period.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewRetention {
    /// How long to keep a result after its job is finalized. Null keeps results until somebody deletes them.
    pub seconds: Option<u64>,
    /// Confirms that results which are already older may be deleted. Without it, such a period is refused.
    #[serde(default)]
    pub delete_older: bool,
}

/// A backup that is under way. Until it ends, nothing is deleted from the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Backup {
    /// As it was given at the beginning.
    pub id: u64,
    /// The coordinators that have yet to set their ledgers aside, by name. No host can be saved before they have.
    pub ledgers_due: Vec<String>,
    /// The notaries whose hosts have yet to be saved, by name.
    pub stores_due: Vec<String>,
}

/// What the hosts have saved for a backup, held against all that its ledgers need.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupCheck {
    /// The backup's.
    pub id: u64,
    /// The jobs of whose input or result some object is in no host's file.
    #[schema(value_type = Vec<String>)]
    pub jobs_lacking: Vec<assay_dataflow::JobId>,
    /// Whether the store is in a bucket that every host has left out, so that only the operator's own copy can have those.
    pub leaves_bucket_out: bool,
}

/// Names a backup.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct BackupId {
    /// Any number that no earlier backup of this grid has had.
    pub id: u64,
}
