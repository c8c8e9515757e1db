//! What anybody may see or do without a token, and the operator's side of signing up.

use std::net::IpAddr;

use assay_commitment::Hash;
use assay_protocol::Project;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ResultLink;

/// All that the public page shows. It has nothing about a job that is not published, and nothing about convictions or suspensions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublicSummary {
    /// The project's `name`, `description`, `website`, `releases` and `sign_up_open`.
    #[schema(value_type = Object)]
    pub project: Project,
    /// Totals for the whole grid.
    pub progress: PublicProgress,
    /// The accounts with the most credit, best first.
    pub leaderboard: Vec<RankedAccount>,
    /// The teams with the most credit, best first.
    pub teams: Vec<RankedTeam>,
    /// The latest published results, newest first.
    pub results: Vec<ResultLink>,
    /// The latest published studies, newest first.
    #[serde(default)]
    pub studies: Vec<ResultLink>,
    /// How many results and studies are published. `/v1/public/results` lists them all.
    #[serde(default)]
    pub published_total: u64,
    /// Empty until the operator says where the releases are.
    pub downloads: Vec<Download>,
}

/// Totals for the whole grid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublicProgress {
    /// Accounts that have credit.
    pub volunteers: u64,
    /// Workers that are connected now.
    pub workers_online: u64,
    /// The cores that those workers offer.
    pub cores_online: u64,
    /// Jobs that have ended with a proven result.
    pub jobs_finalized: u64,
    /// The runs of all accounts whose output went into a finalized result.
    pub tasks_credited: u64,
    /// Jobs that have been accepted and have not ended.
    pub jobs_running: u64,
    /// All the tasks of the running jobs.
    pub running_tasks: u64,
    /// How many of those have been computed.
    pub running_tasks_computed: u64,
}

/// A row of the leaderboard. Accounts with equal credit have the same rank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RankedAccount {
    /// Its place, from 1.
    pub rank: u64,
    /// The account's name, or null if it is anonymous.
    pub name: Option<String>,
    /// Its team, if any.
    pub team: Option<String>,
    /// Credit: what its work on finalized results was worth.
    pub points: u64,
    /// Its runs whose output went into a finalized result.
    pub tasks: u64,
}

/// A row of the teams' leaderboard. A team has the credit of its present members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RankedTeam {
    /// Its place, from 1.
    pub rank: u64,
    /// The team's name.
    pub name: String,
    /// How many accounts count for it.
    pub members: u64,
    /// The credit of those accounts together.
    pub points: u64,
    /// Their runs whose output went into a finalized result.
    pub tasks: u64,
}

/// One file of a release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Download {
    /// What it is for, in words.
    pub title: String,
    /// The file's name.
    pub file: String,
    /// Where to download it.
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
    /// The team to join, if any.
    #[serde(default)]
    pub team: Option<String>,
    /// Anything that helps the operator to decide. Nobody else sees it.
    #[serde(default)]
    pub note: String,
}

/// Asks what became of a request. The secret is sent as a body, since URLs end up in logs.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RequestSecret {
    /// The secret that was sent with the request.
    #[schema(value_type = String)]
    pub secret: Hash,
}

/// What became of a request. One that was declined is forgotten, and so not found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "kebab-case")]
pub enum RequestStatus {
    /// The operator has not decided yet.
    Pending {
        /// The account name that was asked for.
        name: String,
    },
    /// The account exists.
    Approved {
        /// The account's name, which has a number added if the one asked for was taken.
        name: String,
        /// What the volunteer pastes into a worker.
        invitation: String,
    },
}

/// A request that waits for the operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingRequest {
    /// The hash of its secret, by which it is approved or declined.
    #[schema(value_type = String)]
    pub id: Hash,
    /// The account name that it asks for.
    pub name: String,
    /// The team that it asks to join, if any.
    pub team: Option<String>,
    /// The applicant's message to the operator.
    pub note: String,
    /// Where it came from: an IPv4 address, or an IPv6 /48.
    #[schema(value_type = String)]
    pub address: IpAddr,
    /// How many earlier requests from that address were approved.
    pub approved_from_address: u32,
    /// When it was made, in Unix time.
    pub requested_at: u64,
}

impl PendingRequest {
    /// The most that one call approves or declines.
    pub const BATCH_MAX: usize = 1000;
}

/// The account that a request became.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApprovedRequest {
    /// The request's id.
    #[schema(value_type = String)]
    pub id: Hash,
    /// The new account's name.
    pub account: String,
}
