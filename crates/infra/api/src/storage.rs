//! Quotas, and how long results are kept.

use assay_dataflow::JobId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The limits of all tokens that have one name. Null means no limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quota {
    /// The tokens' name.
    pub owner: String,
    /// One copy of all their uploads, running jobs and results.
    pub bytes_max: Option<u64>,
    /// Running jobs and unfinished uploads together.
    pub jobs_max: Option<u32>,
}

/// A submitter's limits, and what counts against them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QuotaUsage {
    #[serde(flatten)]
    pub quota: Quota,
    /// Unfinished uploads are in this figure only if there is a limit on bytes.
    pub bytes: u64,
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
}

/// A new retention period.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewRetention {
    /// Null turns retention off.
    pub seconds: Option<u64>,
    /// Without this, a period is refused if some results are already older.
    #[serde(default)]
    pub delete_older: bool,
}
