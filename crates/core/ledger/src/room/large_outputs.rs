//! Large files of results. With more notaries than copies, they lie as unevenly as large parts of an input.
//!
//! Their sizes are known only once they are proven, and then their job has its room. So they count against those who come to the door later.

use assay_dataflow::JobId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Footprint, unevenness};
use crate::{Ledger, dataset::DatasetId};

/// The outputs that have asked for room, for as long as they are stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LargeOutputs {
    by_job: OrdMap<JobId, Sum>,
    total: Sum,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Sum(#[serde(with = "super::whole")] Footprint);

impl LargeOutputs {
    pub fn total(&self) -> Footprint {
        self.total.0
    }

    pub fn unevenness_of(&self, job: JobId) -> u64 {
        self.by_job.get(&job).map_or(0, |sum| sum.0.unevenness)
    }

    pub fn add(&mut self, job: JobId, bytes: u64) {
        let output = Footprint { unevenness: unevenness([bytes], 0), ..Footprint::new(0, bytes) };
        for Sum(sum) in [self.by_job.entry(job).or_default(), &mut self.total] {
            *sum = sum.with(output, u64::saturating_add);
        }
    }
}

impl Ledger {
    /// Forgets this job's, unless it has a result, or a backup keeps that.
    pub(crate) fn forget_large_outputs(&mut self, job: JobId) {
        let is_stored = self.backup.is_some() || self.datasets.get(DatasetId::Result(job)).is_some();
        let large = &mut self.added.large_outputs;
        if !is_stored && let Some(Sum(gone)) = large.by_job.remove(&job) {
            large.total.0 = large.total.0.with(gone, u64::saturating_sub);
        }
    }
}
