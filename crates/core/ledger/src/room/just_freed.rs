//! Room that was given up so lately that its files may still be on the disks. A backup that begins now keeps them there.

use std::time::Duration;

use assay_dataflow::JobId;
use imbl::Vector;
use serde::{Deserialize, Serialize};

use super::Footprint;

/// Two rounds of a notary's garbage collection. What a slower one spares, it leaves out of its measure.
const COLLECTED_WITHIN: Duration = Duration::from_secs(30);
const TICK_PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct JustFreed(Vector<Freed>);

#[derive(Clone, Serialize, Deserialize)]
struct Freed {
    job: JobId,
    #[serde(with = "super::whole")]
    room: Footprint,
    /// The ledger's clock at the first tick after it was given up, once that tick has come.
    since: Option<Duration>,
}

impl JustFreed {
    pub fn add(&mut self, job: JobId, room: Footprint) {
        self.0.push_back(Freed { job, room, since: None });
    }

    pub fn take(&mut self) -> impl Iterator<Item = (JobId, Footprint)> + use<> {
        std::mem::take(&mut self.0).into_iter().map(|freed| (freed.job, freed.room))
    }

    pub fn tick_period(&self) -> Option<Duration> {
        (!self.0.is_empty()).then_some(TICK_PERIOD)
    }

    pub fn tick(&mut self, now: Duration) {
        self.0.iter_mut().for_each(|freed| _ = freed.since.get_or_insert(now));
        self.0.retain(|freed| freed.since.is_some_and(|since| now - since < COLLECTED_WITHIN));
    }
}
