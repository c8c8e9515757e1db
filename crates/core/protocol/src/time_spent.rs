//! What a runner says of an attempt's time, for `job profile`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The rest of an attempt's time went into waiting for a core, and into messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeSpent {
    /// Until it had its inputs.
    pub fetching: Duration,
    /// On a core.
    pub computing: Duration,
}

impl TimeSpent {
    /// A job may have 400,000 tasks that take next to no time, and they must not cost the leader a second message each.
    pub fn is_worth_reporting(self) -> bool {
        self.fetching + self.computing >= Duration::from_millis(100)
    }
}
