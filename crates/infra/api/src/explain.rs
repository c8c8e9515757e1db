//! A job's state in plain sentences, with the figures behind them.

use assay_commitment::NodeId;
use assay_dataflow::{JobId, ProofTerms};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Ancestor, Limit, RemainingRisk};

/// Why a job is not final yet, and what lies have cost it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The job's state in one sentence.
    pub headline: String,
    /// Why the scheduler gives it no new work, if it does not.
    #[serde(default)]
    pub held_back: Option<HeldBack>,
    /// Each thing that still stands between the job and its finalization.
    pub waiting_for: Vec<String>,
    /// One entry for each conviction that affected this job.
    pub convictions: Vec<Taint>,
    /// The audits and seals of its own stages.
    #[schema(value_type = Object)]
    pub proof: ProofTerms,
    /// The jobs whose results it depends on, its parents first.
    pub ancestors: Vec<Ancestor>,
    /// The chance that its result is wrong once it is finalized, by a fault in it or in them.
    pub risk: RemainingRisk,
}

/// Why a job is not admitted to the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeldBack {
    /// What it waits for: `turn`, `workers_disks`, `notaries_scratch` or `store_room`.
    pub reason: Limit,
    /// The job that has the turn, if that is the reason and the job is known.
    #[schema(value_type = Option<String>)]
    pub behind: Option<JobId>,
}

/// What one conviction cost this job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Taint {
    /// The worker that was convicted.
    #[schema(value_type = String)]
    pub worker: NodeId,
    /// The lie, how it was caught and what it cost, in sentences.
    pub story: String,
    /// The cost to each stage, in pipeline order.
    pub stages: Vec<StageTaint>,
    /// How many of the account's own outputs were kept, because a seal, a notary or another worker had confirmed them.
    pub confirmed: u32,
}

/// What one conviction cost one stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageTaint {
    /// The stage's name.
    pub stage: String,
    /// How many of its tasks had to be run again.
    pub tainted: u32,
    /// How many of its tasks were unaffected.
    pub spared: u32,
    /// The indexes of the first few tainted tasks: enough for a picture.
    pub sample: Vec<u32>,
}
