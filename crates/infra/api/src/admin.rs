//! Who may join the grid, and who may use it.
//!
//! The caller may choose each secret, so that a request sent twice issues one invitation or token. The ledger
//! keeps only the secret's hash, which also serves as its id.

use assay_commitment::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A request for an invitation, with which a volunteer's workers join an account.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewInvitation {
    /// The account's name. It is created if it is new. Auditors are drawn by account, so give each person one.
    pub account: String,
    /// Seconds from now, after which no new worker can join with it. Null means never.
    pub expires_in_s: Option<u64>,
    /// 32 random bytes. The coordinator draws them if this is absent.
    #[schema(value_type = Option<String>)]
    pub secret: Option<Hash>,
    /// Confirms that an account which was asked for on the public page is this person's. Without it, that is refused.
    #[serde(default)]
    pub existing: bool,
}

impl NewInvitation {
    /// The most in one request. A fleet of 25,000 is invited in 25.
    pub const BATCH_MAX: usize = 1000;
}

/// An invitation that has just been made.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IssuedInvitation {
    /// The hash of its secret, by which it is listed and revoked.
    #[schema(value_type = String)]
    pub id: Hash,
    /// The account that its workers join.
    pub account: String,
    /// What the volunteer pastes. It cannot be shown again.
    pub invitation: String,
}

/// An invitation as the operator's list shows it, without its secret.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct InvitationInfo {
    /// The hash of its secret.
    #[schema(value_type = String)]
    pub id: Hash,
    /// Its place in the order in which invitations were issued, from 1.
    pub number: u32,
    /// The account that its workers join.
    pub account: String,
    /// The Unix time after which no new worker can join with it. Null means never.
    pub expires_at: Option<u64>,
    /// How many workers it has admitted.
    pub workers: u32,
    /// Whether the operator has revoked it.
    pub revoked: bool,
}

/// What an API token allows. Each scope allows all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Scope {
    /// Watch jobs and the fleet, and fetch results.
    Read,
    /// Submit, cancel and delete jobs.
    Submit,
    /// Invite, pardon, and manage tokens.
    Admin,
}

impl Scope {
    /// The scope as it is written in JSON and on the command line.
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Submit => "submit",
            Self::Admin => "admin",
        }
    }
}

/// A request for an API token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    /// Who or what it is for. Tokens with the same name share their jobs and their quota.
    pub name: String,
    /// What it allows.
    pub scope: Scope,
    /// 32 random bytes. The coordinator draws them if this is absent.
    #[schema(value_type = Option<String>)]
    pub secret: Option<Hash>,
}

/// An API token that has just been made.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IssuedToken {
    /// The hash of its secret, by which it is listed and revoked.
    #[schema(value_type = String)]
    pub id: Hash,
    /// What a client sends as `Authorization: Bearer`. It cannot be shown again.
    pub token: String,
}

/// An API token as the operator's list shows it, without its secret.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenInfo {
    /// The hash of its secret.
    #[schema(value_type = String)]
    pub id: Hash,
    /// Who or what it is for.
    pub name: String,
    /// What it allows.
    pub scope: Scope,
    /// Whether the operator has revoked it.
    pub revoked: bool,
}

/// Lifts an account's suspension. The convictions stay on record.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Pardon {
    /// The name of the suspended account.
    pub account: String,
}

/// Turns away every worker of an account, until a [`Pardon`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Suspension {
    /// The name of the account to suspend.
    pub account: String,
}

/// Changes how an account appears on the public page. What is absent stays as it is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AccountEdit {
    /// The name of the account to change.
    pub account: String,
    /// The team to join, or an empty string to leave the present one.
    pub team: Option<String>,
    /// Whether the page leaves out the account's name.
    pub anonymous: Option<bool>,
}
