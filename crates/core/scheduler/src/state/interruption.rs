//! An attempt whose worker has hung up, and is expected back with what it had fetched.

use std::time::Duration;

use assay_commitment::NodeId;
use assay_protocol::AttemptKind;

/// What the worker's next attempt at the task takes over. That includes its clock, so leaving buys no time.
#[derive(Clone, Copy)]
pub(crate) struct Interruption {
    pub worker: NodeId,
    pub kind: AttemptKind,
    /// Nobody else gets the task before then.
    pub awaited_until: Duration,
    pub started: Duration,
    pub clock_start: Duration,
    pub has_waited_for_repair: bool,
    pub is_overtaken: bool,
}
