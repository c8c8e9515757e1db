//! The simulation's events.

use assay_protocol::AttemptId;

use crate::{NodeIndex, network::TransferId};

/// Something that is to happen at a set time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Due {
    /// A request reaches its holder.
    Requested(TransferId),
    /// A chunk has left an uplink, and maybe has arrived `with_it`.
    Sent {
        holder: u32,
        with_it: Option<TransferId>,
    },
    /// A chunk has come through its reader's downlink.
    Arrived(TransferId),
    /// A reader finds that its holder is gone.
    Broken(TransferId),
    /// A reader's plan asked to be woken.
    Wake {
        who: NodeIndex,
        attempt: AttemptId,
    },
    Computed {
        who: NodeIndex,
        attempt: AttemptId,
    },
    Connect(NodeIndex),
    /// The coordinator would by now have missed a runner's heartbeats.
    Missed(NodeIndex),
}
