//! What each account has had passed through notaries in one job, and what the leader has asked of it.

use std::time::Duration;

use assay_dataflow::TaskId;
use assay_protocol::{AttemptKind, Passed};

use crate::params::MEASUREMENT_LIFETIME;

/// One account's figures, for [`caps`](crate::policy::caps).
#[derive(Default)]
pub(crate) struct Passing {
    /// Every attempt that this leader has given it, or found it with.
    pub assigned: Vec<(TaskId, AttemptKind)>,
    pub read_bytes: u64,
    pub sent_bytes: u64,
    /// Its caps, and when they were worked out.
    pub caps: Option<(Caps, Duration)>,
    pub over_cap_since: Option<Duration>,
}

/// The most that may pass to an account's workers, and from them.
#[derive(Clone, Copy)]
pub(crate) struct Caps {
    pub read_bytes: u64,
    pub sent_bytes: u64,
}

impl Passing {
    /// Adds a notary's count. An account that has been stopped for long enough starts afresh.
    pub fn charge(&mut self, passed: Passed, now: Duration) {
        if self.over_cap_since.take_if(|since| now >= *since + MEASUREMENT_LIFETIME).is_some() {
            (self.read_bytes, self.sent_bytes) = (0, 0);
        }
        self.read_bytes = self.read_bytes.saturating_add(passed.other_bytes);
        self.sent_bytes = self.sent_bytes.saturating_add(passed.sent_bytes);
    }

    pub fn is_within(&self, caps: Caps) -> bool {
        self.read_bytes <= caps.read_bytes && self.sent_bytes <= caps.sent_bytes
    }
}
