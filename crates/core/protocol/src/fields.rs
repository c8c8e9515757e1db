//! The fields of the records that an operator can change one at a time. Two changes are in each other's way only if they name
//! the same field.

use serde::{Deserialize, Serialize};

/// One of a submitter's limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QuotaField {
    /// The most that they may store.
    BytesMax,
    /// The most jobs that they may have at once.
    JobsMax,
    /// Whether they may submit heavy tasks.
    HeavyTasks,
}

impl QuotaField {
    /// The whole quota.
    pub const ALL: [Self; 3] = [Self::BytesMax, Self::JobsMax, Self::HeavyTasks];
}

/// The field of that name in a [`Project`](crate::Project).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum ProjectField {
    Name,
    Description,
    Website,
    Releases,
    SignUpOpen,
}

impl ProjectField {
    /// The whole description.
    pub const ALL: [Self; 5] =
        [Self::Name, Self::Description, Self::Website, Self::Releases, Self::SignUpOpen];
}
