//! A job's state in plain sentences, with the figures behind them.

use assay_commitment::NodeId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    pub headline: String,
    /// Each thing that still stands between the job and its finalization.
    pub waiting_for: Vec<String>,
    pub convictions: Vec<Taint>,
}

/// What one conviction cost this job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Taint {
    #[schema(value_type = String)]
    pub worker: NodeId,
    pub story: String,
    pub stages: Vec<StageTaint>,
    /// The account's own outputs that stood, because a seal, a notary or another worker had confirmed them.
    pub confirmed: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageTaint {
    pub stage: String,
    pub tainted: u32,
    pub spared: u32,
    /// The indexes of the first few tainted tasks: enough for a picture.
    pub sample: Vec<u32>,
}
