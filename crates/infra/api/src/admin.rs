//! Who may join the grid, and who may use it.
//!
//! The caller may choose each secret, so that a request sent twice issues one invitation or token. The ledger
//! keeps only the secret's hash, which also serves as its id.

use assay_commitment::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewInvitation {
    /// Created if it is new. Auditors are drawn by account, so give each person one.
    pub account: String,
    /// After this, no new worker can join with it.
    pub expires_in_s: Option<u64>,
    /// 32 random bytes. The coordinator draws them if this is absent.
    #[schema(value_type = Option<String>)]
    pub secret: Option<Hash>,
}

impl NewInvitation {
    /// The most in one request. A fleet of 25,000 is invited in 25.
    pub const BATCH_MAX: usize = 1000;
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IssuedInvitation {
    #[schema(value_type = String)]
    pub id: Hash,
    pub account: String,
    /// What the volunteer pastes. It cannot be shown again.
    pub invitation: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct InvitationInfo {
    #[schema(value_type = String)]
    pub id: Hash,
    pub account: String,
    /// Unix time.
    pub expires_at: Option<u64>,
    /// How many workers it has admitted.
    pub workers: u32,
    pub revoked: bool,
}

/// Each scope allows all that those before it do.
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
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Submit => "submit",
            Self::Admin => "admin",
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    /// Who or what it is for.
    pub name: String,
    pub scope: Scope,
    /// 32 random bytes. The coordinator draws them if this is absent.
    #[schema(value_type = Option<String>)]
    pub secret: Option<Hash>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IssuedToken {
    #[schema(value_type = String)]
    pub id: Hash,
    /// It cannot be shown again.
    pub token: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenInfo {
    #[schema(value_type = String)]
    pub id: Hash,
    pub name: String,
    pub scope: Scope,
    pub revoked: bool,
}

/// Lifts an account's suspension. The convictions stay on record.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Pardon {
    pub account: String,
}

/// Turns away every worker of an account, until a [`Pardon`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Suspension {
    pub account: String,
}

/// Changes how an account appears on the public page. What is absent stays as it is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AccountEdit {
    pub account: String,
    /// Empty to leave the team.
    pub team: Option<String>,
    /// Whether the page leaves out the account's name.
    pub anonymous: Option<bool>,
}
