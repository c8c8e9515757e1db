//! The simulation's events.

use assay_protocol::AttemptId;

use crate::NodeIndex;

/// Something that is to happen at a set time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Due {
    Fetched { who: NodeIndex, attempt: AttemptId, input: u32, request: u32 },
    Crawling { who: NodeIndex, attempt: AttemptId, input: u32, request: u32 },
    Computed { who: NodeIndex, attempt: AttemptId },
    Impatient { who: NodeIndex, attempt: AttemptId },
    Connect(NodeIndex),
    Missed(NodeIndex),
}
