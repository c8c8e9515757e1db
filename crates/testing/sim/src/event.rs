//! The simulation's events.

use assay_protocol::AttemptId;

use crate::{NodeIndex, network::TransferId};

/// Something that is to happen at a set time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SimEvent {
    /// A request reaches its holder.
    Requested(TransferId),
    /// A holder that has not begun to serve a request says that it is queued.
    Acknowledged(TransferId),
    /// A chunk has left an uplink, and maybe has arrived `with_it`.
    Sent { holder: u32, with_it: Option<TransferId> },
    /// A chunk has come through its reader's downlink.
    Arrived(TransferId),
    /// A reader finds that its holder is gone.
    Broken(TransferId),
    /// A reader's plan asked to be woken.
    Wake { who: NodeIndex, attempt: AttemptId },
    /// An attempt may report its progress.
    Report { who: NodeIndex, attempt: AttemptId },
    /// An attempt's kernel or check has finished.
    Computed { who: NodeIndex, attempt: AttemptId },
    /// A notary has timed a worker's uplink.
    Timed { notary: NodeIndex, worker: NodeIndex },
    /// A runner that was suspended wakes.
    Resume(NodeIndex),
    /// A runner opens a session.
    Connect(NodeIndex),
    /// The coordinator's failure detector for a silent runner is due.
    CheckSilence(NodeIndex),
}

impl SimEvent {
    /// The runner that has to be awake for it.
    pub fn actor(self) -> Option<NodeIndex> {
        match self {
            Self::Wake { who, .. } | Self::Report { who, .. } | Self::Computed { who, .. } => Some(who),
            Self::Resume(who) | Self::Connect(who) => Some(who),
            _ => None,
        }
    }
}
