//! What anybody may see or do without a token, and the operator's side of signing up.

use std::net::IpAddr;

use assay_commitment::Hash;
use assay_protocol::Project;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// All that the public page shows. It has nothing about any one job, and nothing about convictions or suspensions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublicSummary {
    /// Its `name`, `description`, `website`, `releases` and `sign_up_open`.
    #[schema(value_type = Object)]
    pub project: Project,
    pub progress: PublicProgress,
    /// The accounts with the most credit, best first.
    pub leaderboard: Vec<RankedAccount>,
    /// The teams with the most credit, best first.
    pub teams: Vec<RankedTeam>,
    /// Empty until the operator says where the releases are.
    pub downloads: Vec<Download>,
}

/// Totals for the whole grid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublicProgress {
    /// Accounts that have credit.
    pub volunteers: u64,
    pub workers_online: u64,
    pub cores_online: u64,
    pub jobs_finalized: u64,
    /// The credit of all accounts together.
    pub tasks_credited: u64,
    pub jobs_running: u64,
    /// The tasks of the running jobs, and how many of those have been computed.
    pub running_tasks: u64,
    pub running_tasks_computed: u64,
}

/// A row of the leaderboard. Accounts with equal credit have the same rank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RankedAccount {
    pub rank: u64,
    /// Null for an anonymous account.
    pub name: Option<String>,
    pub team: Option<String>,
    /// Credit: runs whose output went into a finalized result.
    pub tasks: u64,
}

/// A team has the credit of its present members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RankedTeam {
    pub rank: u64,
    pub name: String,
    pub members: u64,
    pub tasks: u64,
}

/// One file of a release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Download {
    /// What it is for, in words.
    pub title: String,
    pub file: String,
    pub url: String,
}

/// Asks for an account.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewAccountRequest {
    /// 32 random bytes in hex, which the applicant keeps. They become the secret of the invitation.
    #[schema(value_type = String)]
    pub secret: Hash,
    /// Shown on the leaderboard. If it is taken at approval, a number is added.
    pub name: String,
    #[serde(default)]
    pub team: Option<String>,
    /// Anything that helps the operator to decide. Nobody else sees it.
    #[serde(default)]
    pub note: String,
}

/// Asks what became of a request. The secret is sent as a body, since URLs end up in logs.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RequestSecret {
    #[schema(value_type = String)]
    pub secret: Hash,
}

/// What became of a request. One that was declined is forgotten, and so not found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "kebab-case")]
pub enum RequestStatus {
    Pending { name: String },
    Approved { name: String, invitation: String },
}

/// A request that waits for the operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingRequest {
    #[schema(value_type = String)]
    pub id: Hash,
    pub name: String,
    pub team: Option<String>,
    pub note: String,
    /// Where it came from: an IPv4 address, or an IPv6 /48.
    #[schema(value_type = String)]
    pub address: IpAddr,
    /// How many earlier requests from that address were approved.
    pub approved_from_address: u32,
    /// Unix time.
    pub requested_at: u64,
}

impl PendingRequest {
    /// The most that one call approves or declines.
    pub const BATCH_MAX: usize = 1000;
}

/// The account that a request became.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApprovedRequest {
    #[schema(value_type = String)]
    pub id: Hash,
    pub account: String,
}
