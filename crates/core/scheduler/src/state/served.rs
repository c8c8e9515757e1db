//! How workers have served the notaries' reads of one job.

use std::{collections::VecDeque, time::Duration};

use assay_commitment::NodeId;

use crate::meter::RecentMedian;

/// What the reads that have ended show. `policy::redo::withheld` judges the others by it.
#[derive(Default)]
pub(crate) struct Served {
    /// In bytes a second.
    pub rate: RecentMedian<u64>,
    /// When the latest ended.
    pub last_at: Duration,
    /// The workers whose latest read went well, oldest first.
    pub senders: VecDeque<NodeId>,
    pub has_met_withholders: bool,
}
