//! Fetching a program's large attachments ahead of its tasks, while the job's input is still being uploaded.
//!
//! A prefetch is an attempt that stays open for as long as the worker is to keep what it fetched. So its fetch
//! capability is in every inventory, which proves to a new leader who was given what, and [`End`](crate::ToRunner::End)
//! deletes it.

use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::{JobId, TaskId};
use serde::{Deserialize, Serialize};

use crate::{AttemptId, AttemptKind, FetchCapability, Grant, Peer};

/// An order to fetch an upload's large attachments, keep them, and serve them to other workers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefetch {
    /// The id that the upload's job will have.
    pub job: JobId,
    /// Names the prefetch in reports, and when it is ended.
    pub attempt: AttemptId,
    /// The attachments. They are mostly side inputs.
    pub names: Vec<PieceRef>,
    /// Workers that have them, best first. The notaries are the last resort.
    pub holders: Vec<Peer>,
}

impl Prefetch {
    /// The capability for this prefetch, issued at the Unix time `time`. An upload has no tasks yet, so the task that
    /// it names means nothing.
    pub fn capability(&self, bearer: NodeId, time: u64) -> FetchCapability {
        FetchCapability {
            job: self.job,
            plan: Default::default(),
            task: TaskId::new(0, 0),
            attempt: self.attempt,
            kind: AttemptKind::Prefetch,
            bearer,
            grant: Grant::Attachments,
            is_background: true,
            expires: time + FetchCapability::LIFETIME_SECONDS,
        }
    }
}

/// Whether workers get this attachment from each other. A smaller one costs the notaries too little to be worth a dial
/// to a stranger: 25 GB for 25,000 workers.
pub fn is_shared_attachment(name: &PieceRef) -> bool {
    name.bytes >= 1 << 20
}
